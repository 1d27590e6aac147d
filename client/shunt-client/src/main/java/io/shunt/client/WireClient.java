package io.shunt.client;

import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.PackageChunk;
import io.shunt.protocol.wire.PackageStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a {@link ShuntClient} in wire messages, for Shunt's own HTTP server and command line. It is no part of the
 * public API: the messages change between releases.
 */
public final class WireClient {
    private final ClientEngine engine;

    WireClient(ClientEngine engine) {
        this.engine = engine;
    }

    /** Connects a client whose dependent actions never block. They run on its event loop, which saves a thread wake-up for each call. */
    public static ShuntClient connectWithInlineActions(
            List<String> seedAddresses, String token, @Nullable Path caCertificate) {
        return ShuntClient.connect(seedAddresses, token, caCertificate, _ -> new ActionExecutor.Inline());
    }

    /** Returns a view that shares the connections of {@code client}. */
    public static WireClient of(ShuntClient client) {
        return client.getWireClient();
    }

    /**
     * Sends any catalog request, such as a change of members or tokens. A failure in the response fails the future. A
     * change other than a rule change is never repeated once it may have arrived, and ends in {@code OUTCOME_UNKNOWN}.
     * The client first reads the {@code base_epoch} of a change that has none, so that such a change cannot undo a later
     * one to the same member or token.
     */
    public CompletableFuture<CatalogResponse> callCatalog(CatalogRequest request, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        if (!CatalogCodec.isTopologyChange(request) || request.getBaseEpoch() != 0) {
            return submitCatalogCall(request, deadline);
        }
        return CallFutures.composeResult(
                submitCatalogCall(
                        CatalogRequest.newBuilder().setGetTopology(true).build(), deadline),
                base -> submitCatalogCall(
                        request.toBuilder()
                                .setBaseEpoch(base.getTopology().getEpoch())
                                .build(),
                        deadline));
    }

    /**
     * Reads rules for an HTTP server, which promises no order among overlapping responses. Unlike {@link ShuntClient#getRules}, it can
     * return a version below one that an overlapping call has delivered.
     */
    public CompletableFuture<CatalogResponse> readEncodedRules(GetRules selection, Duration timeout) {
        return submitRuleRead(
                CatalogRequest.newBuilder().setGetRules(selection).build(), Deadline.after(engine.nanoTime(), timeout));
    }

    /** Reads status, metrics or traces. */
    public CompletableFuture<AdminResponse> callAdmin(AdminRequest request, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        return engine.submit(context -> ReadCall.createForAdmin(context, request, deadline));
    }

    /** Reads the coordinators, replica groups and scorer names. */
    public CompletableFuture<ClusterState> discover(Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        return engine.submit(context -> ReadCall.createForDiscovery(context, deadline));
    }

    /**
     * Uploads {@code part}, whose data may have any size, and publishes its package once that is whole. The status has the
     * published version, or else the offset of the next part.
     */
    public CompletableFuture<PackageStatus> uploadScorerPart(PackageChunk part, Duration timeout) {
        long startOffset = part.getOffset();
        return new ScorerUpload(
                        this,
                        part.getSha256(),
                        part.getByteCount(),
                        startOffset,
                        startOffset + part.getData().size(),
                        (offset, length) -> part.getData()
                                .substring((int) (offset - startOffset), (int) (offset - startOffset) + length))
                .start(timeout);
    }

    long nanoTime() {
        return engine.nanoTime();
    }

    CompletableFuture<CatalogResponse> submitCatalogCall(CatalogRequest request, Deadline deadline) {
        return engine.submit(context -> new CatalogCall(context, request, deadline));
    }

    CompletableFuture<CatalogResponse> submitRuleRead(CatalogRequest request, Deadline deadline) {
        return engine.submit(context -> new CatalogCall(context, request, deadline, /* repeatsOutdatedRead= */ false));
    }
}
