package io.shunt.peer;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.shunt.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Unary calls as futures. A call takes its deadline and its cancellation from a {@link Context}. */
final class Calls {
    private Calls() {}

    /** The future completes on {@code loop}. */
    static <Q, R> CompletableFuture<R> start(
            EventLoop loop, Context context, Channel channel, MethodDescriptor<Q, R> method, Q request) {
        var response = new CompletableFuture<R>();
        context.run(() -> ClientCalls.asyncUnaryCall(
                channel.newCall(method, CallOptions.DEFAULT), request, new StreamObserver<>() {
                    @Override
                    public void onNext(R message) {
                        loop.execute(() -> response.complete(message));
                    }

                    @Override
                    public void onError(Throwable failure) {
                        loop.execute(() -> response.completeExceptionally(failure));
                    }

                    @Override
                    public void onCompleted() {}
                }));
        return response;
    }

    /** {@code handler} runs in the call's context. */
    static <Q, R> ServerCallHandler<Q, R> createHandler(Function<Q, CompletableFuture<R>> handler) {
        return ServerCalls.asyncUnaryCall((request, observer) -> {
            // Without a handler, a response to a cancelled call throws.
            ((ServerCallStreamObserver<R>) observer).setOnCancelHandler(() -> {});
            var _ = CompletableFuture.completedFuture(request)
                    .thenCompose(handler)
                    .whenComplete((response, failure) -> {
                        if (failure == null) {
                            observer.onNext(response);
                            observer.onCompleted();
                        } else {
                            observer.onError(Status.fromThrowable(failure)
                                    .augmentDescription(failure.toString())
                                    .asException());
                        }
                    });
        });
    }

    /** Returns the results in order, once all are there. */
    static <T> CompletableFuture<List<T>> gatherAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
