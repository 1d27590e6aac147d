package io.shunt.bench.peer;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.client.ClientEngine;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.Workload;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes the load generator's requests to another system. The {@link ClientEngine} above it only encodes requests,
 * decodes results and enforces deadlines. Rules live in the adapter that changes them, and the first version is
 * acknowledged only after the warm-up. Only the event loop calls it.
 */
public abstract class PeerAdapter implements Peer {
    protected final NettyEventLoop loop;
    private final Workload workload;
    private final long warmUpNanos;
    private final ClientEngine engine;
    private final Map<String, ByteString> encodedRuleById = new TreeMap<>();
    private long publishedVersion;
    private long newestSeenVersion;

    protected PeerAdapter(NettyEventLoop loop, Metrics metrics, Workload workload, long warmUpNanos) {
        this.loop = loop;
        this.workload = workload;
        this.warmUpNanos = warmUpNanos;
        engine = ClientEngine.createForLocalCoordinator(loop, metrics, this);
    }

    /** Sends a screen or a sweep. */
    protected abstract void sendQuery(Request request);

    /** {@code delta} is an encoded {@link RuleDelta}. The future completes on the event loop. */
    protected abstract CompletableFuture<?> publishVersion(long version, ByteString delta);

    public final ClientEngine getEngine() {
        return engine;
    }

    protected final long getNewestSeenVersion() {
        return newestSeenVersion;
    }

    @Override
    public final void send(Envelope envelope) {
        Request request = envelope.getClient().getRequest();
        if (request.hasScreen() || request.hasSweep()) {
            sendQuery(request);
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

    private void publishRules(Request request) {
        ByteString payload = request.getCatalog().getPayload();
        RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), payload);
        delta.getDeletedIdsList().forEach(encodedRuleById::remove);
        delta.getUpsertsList()
                .forEach(rule ->
                        encodedRuleById.put(CatalogCodec.decodeRule(rule).id(), rule));
        long version = ++publishedVersion;
        var _ = publishVersion(version, payload)
                .thenCompose(_ -> version == 1
                        ? new PeerWarmUp(loop, new ShuntClient(engine), workload, warmUpNanos).start()
                        : CompletableFuture.allOf())
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        deliverCatalogResponse(request, CatalogResponse.newBuilder());
                    } else {
                        deliverFailure(request, ErrorCode.INVALID_ARGUMENT, failure.toString());
                    }
                });
    }

    private void deliverCatalogResponse(Request request, CatalogResponse.Builder response) {
        deliverResponse(Response.newBuilder()
                .setRequestId(request.getId())
                .setCatalog(response.setVersion(publishedVersion))
                .build());
    }

    protected final void deliverFailure(Request request, ErrorCode code, String message) {
        deliverResponse(Response.newBuilder()
                .setRequestId(request.getId())
                .setFailure(Failures.create(code, message))
                .build());
    }

    protected final void deliverResponse(Response response) {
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
        return "peer";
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
