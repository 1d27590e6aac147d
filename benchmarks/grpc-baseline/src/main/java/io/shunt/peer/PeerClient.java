package io.shunt.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.shunt.api.ErrorCode;
import io.shunt.bench.peer.PeerAdapter;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.MemberConfig;
import io.shunt.peer.wire.Publication;
import io.shunt.peer.wire.QueryBatch;
import io.shunt.peer.wire.ResponseBatch;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.Request;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Sends requests over gRPC. It sends a rule version to every worker, and then tells every coordinator to use it. */
final class PeerClient extends PeerAdapter {
    private final ClusterConfig config;
    private final Channels channels;
    private final ManagedChannel coordinators;
    private final Map<Address, ManagedChannel> channelByAddress = new HashMap<>();
    private final Batcher<Request> screens;
    private final AdaptiveThrottle sweepThrottle;

    PeerClient(NettyEventLoop loop, Metrics metrics, ClusterConfig config, Workload workload) {
        super(loop, metrics, workload, PeerTuning.WARM_UP_MS.getNanos());
        this.config = config;
        channels = new Channels(loop, _ -> 0);
        coordinators = channels.connectBalanced(
                findAddresses(config, NodeRole.COORDINATOR), Map.of(Methods.SCREEN, PeerTuning.CLIENT_SCREEN_HEDGE_MS));
        screens = new Batcher<>(
                loop,
                PeerTuning.CLIENT_BATCH_MS.getNanos(),
                requests -> sendQueries(Methods.SCREEN, requests, _ -> {}));
        sweepThrottle = new AdaptiveThrottle(loop.random(), PeerTuning.SWEEP_THROTTLE_PERCENT.getValue() / 100.0);
    }

    static List<Address> findAddresses(ClusterConfig config, NodeRole... roles) {
        return Stream.of(roles)
                .flatMap(role -> config.getMembers(role).stream())
                .map(MemberConfig::address)
                .toList();
    }

    void close() {
        coordinators.shutdownNow();
        channelByAddress.values().forEach(ManagedChannel::shutdownNow);
    }

    @Override
    protected void sendQuery(Request request) {
        if (request.hasScreen()) {
            screens.add(request);
        } else {
            sendSweep(request);
        }
    }

    private void sendSweep(Request request) {
        if (sweepThrottle.tryAdmit()) {
            sendQueries(Methods.SWEEP, List.of(request), sweepThrottle::recordOutcome);
        } else {
            loop.execute(() -> deliverFailure(
                    request, ErrorCode.OVERLOADED, "the client throttles sweeps, because recent ones failed"));
        }
    }

    private void sendQueries(
            MethodDescriptor<QueryBatch, ResponseBatch> method, List<Request> requests, Consumer<Boolean> onOutcome) {
        long timeoutMicros =
                requests.stream().mapToLong(Request::getTimeoutMicros).max().orElseThrow();
        Context.CancellableContext context =
                Context.ROOT.withDeadlineAfter(timeoutMicros, MICROSECONDS, loop.getIoLoop());
        QueryBatch batch = QueryBatch.newBuilder()
                .addAllRequests(requests)
                .setMinRuleVersion(getNewestSeenVersion())
                .build();
        var _ = Calls.start(loop, context, coordinators, method, batch).whenComplete((responses, failure) -> {
            context.close();
            onOutcome.accept(failure == null);
            if (failure == null) {
                responses.getResponsesList().forEach(this::deliverResponse);
            } else {
                ErrorCode code = Status.fromThrowable(failure).getCode() == Status.Code.RESOURCE_EXHAUSTED
                        ? ErrorCode.OVERLOADED
                        : ErrorCode.DEADLINE_EXCEEDED;
                requests.forEach(request -> deliverFailure(request, code, failure.toString()));
            }
        });
    }

    @Override
    protected CompletableFuture<?> publishVersion(long version, ByteString delta) {
        Publication activation = Publication.newBuilder().setVersion(version).build();
        return broadcast(activation.toBuilder().setDelta(delta).build(), NodeRole.RULE, NodeRole.MIXED)
                .thenCompose(_ -> broadcast(activation, NodeRole.COORDINATOR));
    }

    private CompletableFuture<?> broadcast(Publication publication, NodeRole... roles) {
        return Calls.gatherAll(findAddresses(config, roles).stream()
                .map(address -> Calls.start(
                        loop,
                        Context.ROOT,
                        channelByAddress.computeIfAbsent(address, channels::connect),
                        Methods.PUBLISH,
                        publication))
                .toList());
    }
}
