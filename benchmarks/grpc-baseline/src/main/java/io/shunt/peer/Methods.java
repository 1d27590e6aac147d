package io.shunt.peer;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.protobuf.ProtoUtils;
import io.shunt.peer.wire.JoinResponse;
import io.shunt.peer.wire.Publication;
import io.shunt.peer.wire.QueryBatch;
import io.shunt.peer.wire.ResponseBatch;
import io.shunt.peer.wire.StoreMessage;
import io.shunt.peer.wire.Task;
import io.shunt.peer.wire.TaskOutput;

/** The gRPC methods. Screens and sweeps have their own, because a hedging policy belongs to a method. */
final class Methods {
    static final String SERVICE_NAME = "shunt.peer.Peer";

    static final MethodDescriptor<QueryBatch, ResponseBatch> SCREEN =
            define("Screen", MethodType.UNARY, QueryBatch.getDefaultInstance(), ResponseBatch.getDefaultInstance());
    static final MethodDescriptor<QueryBatch, ResponseBatch> SWEEP =
            define("Sweep", MethodType.UNARY, QueryBatch.getDefaultInstance(), ResponseBatch.getDefaultInstance());
    static final MethodDescriptor<Task, JoinResponse> JOIN_SCREEN = defineJoin("JoinScreen");
    static final MethodDescriptor<Task, JoinResponse> JOIN_SWEEP = defineJoin("JoinSweep");
    static final MethodDescriptor<Task, TaskOutput> READ =
            define("Read", MethodType.UNARY, Task.getDefaultInstance(), TaskOutput.getDefaultInstance());
    static final MethodDescriptor<Publication, Publication> PUBLISH =
            define("Publish", MethodType.UNARY, Publication.getDefaultInstance(), Publication.getDefaultInstance());
    static final MethodDescriptor<StoreMessage, StoreMessage> STORE = define(
            "Store", MethodType.BIDI_STREAMING, StoreMessage.getDefaultInstance(), StoreMessage.getDefaultInstance());

    private Methods() {}

    private static MethodDescriptor<Task, JoinResponse> defineJoin(String name) {
        return define(name, MethodType.UNARY, Task.getDefaultInstance(), JoinResponse.getDefaultInstance());
    }

    private static <Q extends Message, R extends Message> MethodDescriptor<Q, R> define(
            String name, MethodType type, Q request, R response) {
        return MethodDescriptor.newBuilder(ProtoUtils.marshaller(request), ProtoUtils.marshaller(response))
                .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, name))
                .setType(type)
                .build();
    }
}
