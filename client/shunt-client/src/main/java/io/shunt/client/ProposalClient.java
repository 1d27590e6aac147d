package io.shunt.client;

import static java.util.Objects.requireNonNullElse;

import io.shunt.api.ErrorCode;
import io.shunt.api.OnScoreError;
import io.shunt.api.Proposal;
import io.shunt.api.ProposedChange;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.RuleChange;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ProposalCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.DecideProposal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a {@link ShuntClient} for proposals. Each needs the role {@code analyst}. The client adds an idempotency key to a
 * write that has none, so its own retries apply it once. Supply one in order to repeat it after {@code OUTCOME_UNKNOWN}.
 */
public final class ProposalClient {
    private final ShuntClient client;
    private final ClientEngine engine;
    private final Executor decodeExecutor;

    ProposalClient(ShuntClient client, ClientEngine engine, Executor decodeExecutor) {
        this.client = client;
        this.engine = engine;
        this.decodeExecutor = decodeExecutor;
    }

    /**
     * Checks {@code change} as {@link ShuntClient#changeRules} does, and stores its diff. No verdict changes.
     *
     * @param activateAt null applies the change at its approval
     */
    public CompletableFuture<Proposal> proposeChange(
            RuleChange change, @Nullable Instant activateAt, Duration timeout) {
        return changeProposal(
                () -> ProposalCodec.toProposalRequest(CatalogCodec.encodeChange(change), activateAt), timeout);
    }

    /**
     * Approves another token's open proposal, and returns it as applied or scheduled. The version of an applied one is
     * acknowledged as by {@link ShuntClient#changeRules}. It fails with {@code VERSION_CONFLICT} if the proposal is not open, or conflicts.
     */
    public CompletableFuture<Proposal> approveProposal(long id, @Nullable String idempotencyKey, Duration timeout) {
        return changeProposal(
                () -> CatalogRequest.newBuilder()
                        .setApproveProposal(createDecision(id, idempotencyKey))
                        .build(),
                timeout);
    }

    /** Closes a pending proposal without applying it. Its proposer may do so too. */
    public CompletableFuture<Proposal> rejectProposal(
            long id, String reason, @Nullable String idempotencyKey, Duration timeout) {
        return changeProposal(
                () -> CatalogRequest.newBuilder()
                        .setRejectProposal(createDecision(id, idempotencyKey).setReason(reason))
                        .build(),
                timeout);
    }

    /** Lists the proposals in one of {@code states}, or all if that is empty, newest first. */
    public CompletableFuture<List<Proposal>> listProposals(Set<Proposal.State> states, Duration timeout) {
        return CallFutures.mapResult(
                WireClient.of(client).callCatalog(ProposalCodec.encodeListRequest(states), timeout),
                ProposalCodec::decodeProposals);
    }

    /** Reads a proposal with its rules. The future completes on the common pool, which decodes them. */
    public CompletableFuture<ProposedChange> getChange(long id, Duration timeout) {
        var call = WireClient.of(client)
                .callCatalog(CatalogRequest.newBuilder().setGetProposal(id).build(), timeout);
        return CallFutures.propagateCancellation(
                call.thenApplyAsync(ProposalCodec::decodeChange, decodeExecutor), call);
    }

    /**
     * Lists the stored scans whose outcome a pending proposal would alter, as a recall does. It also needs the role {@code controller}.
     *
     * @param from null covers the whole retention
     */
    public CompletableFuture<QueryResult> previewEffect(long id, @Nullable Instant from, Duration timeout) {
        long startNanos = engine.nanoTime();
        Supplier<Duration> remaining =
                () -> Duration.ofNanos(Math.max(1, timeout.toNanos() - (engine.nanoTime() - startNanos)));
        return CallFutures.composeResult(getChange(id, timeout), change -> {
            if (!change.proposal().state().isPending()) {
                throw new ShuntException(
                        ErrorCode.VERSION_CONFLICT,
                        "proposal_id=%d is %s, expected a pending one"
                                .formatted(id, change.proposal().state().name().toLowerCase(Locale.ROOT)));
            }
            return Previews.previewChange(
                    client,
                    (version, recallTimeout) -> new RecallRequest(
                            version,
                            from,
                            /* to= */ null,
                            /* stations= */ null,
                            recallTimeout,
                            /* explain= */ false,
                            /* includeScans= */ false,
                            OnScoreError.FAIL,
                            RuleChange.of(change.upsert(), change.delete())),
                    remaining.get());
        });
    }

    private static DecideProposal.Builder createDecision(long id, @Nullable String idempotencyKey) {
        return DecideProposal.newBuilder().setId(id).setIdempotencyKey(requireNonNullElse(idempotencyKey, ""));
    }

    private CompletableFuture<Proposal> changeProposal(Supplier<CatalogRequest> encoder, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        return CallFutures.mapResult(
                engine.submit(context -> new CatalogCall(context, encoder.get(), deadline)),
                response -> ProposalCodec.decodeProposal(response.getProposal()));
    }
}
