package io.shunt.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.shunt.api.ErrorCode;
import io.shunt.client.ClientEngine;
import io.shunt.client.ShuntClient;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.MemberConfig;
import io.shunt.peer.wire.Publication;
import io.shunt.peer.wire.QueryBatch;
import io.shunt.peer.wire.ResponseBatch;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the load generator's requests over gRPC. The {@link ClientEngine} above it only encodes requests, decodes results
 * and enforces deadlines. Rules live in the client that changes them: it sends a version to every worker, and then tells
 * every coordinator to use it. The first version is acknowledged only after the warm-up.
 */
final class PeerClient implements Peer {
    private final NettyEventLoop loop;
    private final ClusterConfig config;
    private final Workload workload;
    private final Channels channels;
    private final ClientEngine engine;
    private final ManagedChannel coordinators;
    private final Map<Address, ManagedChannel> channelByAddress = new HashMap<>();
    private final Batcher<Request> screens;
    private final AdaptiveThrottle sweepThrottle;
    private final Map<String, ByteString> encodedRuleById = new TreeMap<>();
    private long publishedVersion;
    private long newestSeenVersion;

    PeerClient(NettyEventLoop loop, Metrics metrics, ClusterConfig config, Workload workload) {
        this.loop = loop;
        this.workload = workload;
        this.config = config;
        channels = new Channels(loop, _ -> 0);
        coordinators = channels.connectBalanced(
                findAddresses(config, NodeRole.COORDINATOR), Map.of(Methods.SCREEN, PeerTuning.CLIENT_SCREEN_HEDGE_MS));
        screens = new Batcher<>(
                loop,
                PeerTuning.CLIENT_BATCH_MS.getNanos(),
                requests -> sendQueries(Methods.SCREEN, requests, _ -> {}));
        sweepThrottle = new AdaptiveThrottle(loop.random(), PeerTuning.SWEEP_THROTTLE_PERCENT.getValue() / 100.0);
        engine = ClientEngine.createForLocalCoordinator(loop, metrics, this);
    }

    static List<Address> findAddresses(ClusterConfig config, NodeRole... roles) {
        return Stream.of(roles)
                .flatMap(role -> config.getMembers(role).stream())
                .map(MemberConfig::address)
                .toList();
    }

    ClientEngine getEngine() {
        return engine;
    }

    void close() {
        coordinators.shutdownNow();
        channelByAddress.values().forEach(ManagedChannel::shutdownNow);
    }

    @Override
    public void send(Envelope envelope) {
        Request request = envelope.getClient().getRequest();
        if (request.hasScreen()) {
            screens.add(request);
        } else if (request.hasSweep()) {
            sendSweep(request);
        } else if (request.getCatalog().hasChangeRules()) {
            publishRules(request);
        } else if (request.getCatalog().hasGetRules()) {
            ByteString rules = RuleDelta.newBuilder()
                    .addAllUpserts(encodedRuleById.values())
                    .build()
                    .toByteString();
            loop.execute(() ->
                    deliverCatalogResponse(request, CatalogResponse.newBuilder().setPayload(rules)));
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
                .setMinRuleVersion(newestSeenVersion)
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

    private void publishRules(Request request) {
        ByteString payload = request.getCatalog().getPayload();
        RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), payload);
        delta.getDeletedIdsList().forEach(encodedRuleById::remove);
        delta.getUpsertsList()
                .forEach(rule ->
                        encodedRuleById.put(CatalogCodec.decodeRule(rule).id(), rule));
        Publication activation =
                Publication.newBuilder().setVersion(++publishedVersion).build();
        var _ = broadcast(activation.toBuilder().setDelta(payload).build(), NodeRole.RULE, NodeRole.MIXED)
                .thenCompose(_ -> broadcast(activation, NodeRole.COORDINATOR))
                .thenCompose(_ -> activation.getVersion() == 1
                        ? new PeerWarmUp(loop, new ShuntClient(engine), workload).start()
                        : CompletableFuture.allOf())
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        deliverCatalogResponse(request, CatalogResponse.newBuilder());
                    } else {
                        deliverFailure(request, ErrorCode.INVALID_ARGUMENT, failure.toString());
                    }
                });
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

    private void deliverCatalogResponse(Request request, CatalogResponse.Builder response) {
        deliverResponse(Response.newBuilder()
                .setRequestId(request.getId())
                .setCatalog(response.setVersion(publishedVersion))
                .build());
    }

    private void deliverFailure(Request request, ErrorCode code, String message) {
        deliverResponse(Response.newBuilder()
                .setRequestId(request.getId())
                .setFailure(Failures.create(code, message))
                .build());
    }

    private void deliverResponse(Response response) {
        newestSeenVersion = Math.max(newestSeenVersion, response.getResult().getRuleVersion());
        engine.onMessage(
                this,
                Envelope.newBuilder()
                        .setClient(ClientMessage.newBuilder().setResponse(response))
                        .build(),
                0);
    }

    @Override
    public String getId() {
        return "grpc";
    }

    @Override
    public @Nullable ByteString getTokenHash() {
        return null;
    }

    @Override
    public boolean isWritable() {
        return true;
    }
}
