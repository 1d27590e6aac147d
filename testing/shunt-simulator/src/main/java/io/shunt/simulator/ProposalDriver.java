package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.Action;
import io.shunt.api.AuditPage;
import io.shunt.api.Conditions;
import io.shunt.api.Proposal;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleVersion;
import io.shunt.checker.ProposalChecker;
import io.shunt.client.ProposalClient;
import io.shunt.client.WireClient;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.workload.load.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the workload's rule changes under {@code require_approval}, as proposals that are approved at once or scheduled, and
 * sometimes rejected just as they are due. It also tries to publish a rule that blocks every parcel, in ways that must all fail.
 */
final class ProposalDriver {
    private static final String PROPOSER = "admin";
    private static final String APPROVER = "approver";
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final long RETRY_TIMEOUT_NANOS = SECONDS.toNanos(90);
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final int MAX_SCHEDULE_DELAY_MILLIS = 600;
    private static final int MAX_LISTED_COUNT = 1_000;

    private final Simulation simulation;
    private final SimulatedCluster.Client client;
    private final ProposalClient approver;
    private final RandomGenerator random;
    private final ProposalChecker checker;
    private final List<String> failures = new ArrayList<>();
    private int keyCount;

    /** Creates the approver's token and turns the setting on, before any fault. */
    ProposalDriver(Simulation simulation, SimulatedCluster.Client client, long firstVersion, RandomGenerator random) {
        this.simulation = simulation;
        this.client = client;
        this.random = random;
        checker = new ProposalChecker(firstVersion);
        TokenGrant grant = TokenGrant.newBuilder()
                .setName(APPROVER)
                .setTokenHash(Tokens.hashToken(APPROVER))
                .addRoles(TokenRole.ANALYST)
                .build();
        simulation.await(WireClient.of(client.api())
                .callCatalog(CatalogCodec.encodeTokenCreation(grant).build(), TIMEOUT.multipliedBy(5)));
        simulation.await(client.api().getAdmin().changeSettings(Map.of("require_approval", "true"), false, TIMEOUT));
        approver = simulation.getCluster().startClient(APPROVER).api().getProposals();
    }

    /** Completes with the version of {@code change} once a later query must use it. */
    CompletableFuture<Long> publishChange(RuleChange change) {
        if (change.upsert().isEmpty() || random.nextBoolean()) {
            return publishProposal(change);
        }
        RuleChange forbidden = RuleChange.of(
                List.of(new Rule(
                        change.upsert().getFirst().id(),
                        Action.BLOCK,
                        "",
                        Conditions.builder().minWeightG(0L).build())),
                List.of());
        expectRefusal("a direct change", client.api().changeRules(forbidden, TIMEOUT));
        return proposeChange(forbidden, null).thenCompose(stale -> {
            checker.addSentApproval(stale.id(), PROPOSER);
            expectRefusal("a self-approval", client.api().getProposals().approveProposal(stale.id(), null, TIMEOUT));
            return publishProposal(change)
                    .whenComplete((_, _) -> expectRefusal("the approval of a conflict", approveProposal(stale.id())));
        });
    }

    /** A proposal that ends rejected or conflicted is made again. */
    private CompletableFuture<Long> publishProposal(RuleChange change) {
        int delayMillis = random.nextInt(MAX_SCHEDULE_DELAY_MILLIS);
        Instant activateAt = random.nextBoolean() ? null : getTime().plusMillis(delayMillis);
        return proposeChange(change, activateAt)
                .thenCompose(proposal -> {
                    if (random.nextInt(4) == 0) {
                        client.loop().schedule(MILLISECONDS.toNanos(delayMillis), () -> rejectProposal(proposal.id()));
                    }
                    return approveProposal(proposal.id())
                            .handle((approved, _) -> approved)
                            .thenCompose(approved -> approved != null && approved.version() != null
                                    ? CompletableFuture.completedFuture(approved)
                                    : awaitOutcome(proposal.id()));
                })
                .thenCompose(outcome -> outcome.version() != null
                        ? CompletableFuture.completedFuture(outcome.version())
                        : publishProposal(change));
    }

    private CompletableFuture<Proposal> proposeChange(RuleChange change, @Nullable Instant activateAt) {
        RuleChange keyed = change.withIdempotencyKey(createKey());
        return retryCall(() -> client.api().getProposals().proposeChange(keyed, activateAt, TIMEOUT))
                .thenApply(proposal -> {
                    checker.addAcknowledgedProposal(proposal.id(), activateAt);
                    return proposal;
                });
    }

    private CompletableFuture<Proposal> approveProposal(long id) {
        String key = createKey();
        checker.addSentApproval(id, APPROVER);
        return retryCall(() -> approver.approveProposal(id, key, TIMEOUT)).thenApply(proposal -> {
            checker.addAcknowledgedApproval(id);
            return proposal;
        });
    }

    private void rejectProposal(long id) {
        String key = createKey();
        Futures.listen(
                retryCall(() -> approver.rejectProposal(id, "", key, TIMEOUT)),
                _ -> checker.addAcknowledgedRejection(id),
                _ -> {});
    }

    /** Completes once the proposal is applied, rejected or conflicted. */
    private CompletableFuture<Proposal> awaitOutcome(long id) {
        return listProposals().thenCompose(proposals -> {
            Proposal proposal = proposals.stream()
                    .filter(other -> other.id() == id)
                    .findFirst()
                    .orElse(null);
            if (proposal != null
                    && proposal.state() != Proposal.State.OPEN
                    && proposal.state() != Proposal.State.SCHEDULED) {
                return CompletableFuture.completedFuture(proposal);
            }
            var delay = new CompletableFuture<Long>();
            client.loop().schedule(POLL_INTERVAL_NANOS, () -> delay.complete(id));
            return delay.thenCompose(this::awaitOutcome);
        });
    }

    private CompletableFuture<List<Proposal>> listProposals() {
        return retryCall(() -> approver.listProposals(Set.of(), TIMEOUT));
    }

    private void expectRefusal(String description, CompletableFuture<?> call) {
        Futures.listen(call, outcome -> failures.add("P2: " + description + " succeeded: " + outcome), _ -> {});
    }

    /** Reads the final state of the repaired cluster, and returns the violations. */
    List<String> finish() {
        Instant now = getTime();
        List<Proposal> proposals = simulation.await(listProposals());
        List<RuleVersion> versions = simulation.await(client.api().getRuleHistory(0, MAX_LISTED_COUNT, TIMEOUT));
        AuditPage trail = simulation.await(client.api().getAdmin().readAuditTrail(null, MAX_LISTED_COUNT, TIMEOUT));
        checker.finish(proposals, versions, trail.events(), now)
                .forEach(violation -> failures.add(violation.toString()));
        if (proposals.stream().noneMatch(proposal -> proposal.state() == Proposal.State.APPLIED)) {
            failures.add("liveness: no proposal was applied");
        }
        return failures;
    }

    private <T> CompletableFuture<T> retryCall(Supplier<CompletableFuture<T>> attempt) {
        return Futures.retry(client.loop(), client.loop().nanoTime() + RETRY_TIMEOUT_NANOS, attempt);
    }

    private String createKey() {
        return "key-" + keyCount++;
    }

    private Instant getTime() {
        return Instant.ofEpochMilli(client.loop().wallTimeMillis());
    }
}
