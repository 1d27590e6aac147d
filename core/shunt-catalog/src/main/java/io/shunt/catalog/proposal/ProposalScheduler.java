package io.shunt.catalog.proposal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicaContext;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.ProposalStatus;
import io.shunt.protocol.wire.SettleProposal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * On the leader, settles each proposal that is due, may have come to conflict, or is out of date. It keeps nothing that a new
 * leader would need, and it polls the wall clock, which may be stepped.
 */
public final class ProposalScheduler {
    private static final long MAX_TICK_MILLIS = 1_000;

    /** The requests share the leader's capacity with the clients' rule changes. */
    private static final int MAX_UNFINISHED_COUNT = 8;

    /** A check can wait behind a large change, so it starts only below this count, and leaves the rest to activations. */
    private static final int MAX_UNFINISHED_COUNT_FOR_CHECKS = 2;

    private final ReplicaContext replica;
    private final Submitter submitter;
    private final Set<Long> unfinishedIds = new HashSet<>();

    /** The newest version that does not conflict with each scheduled proposal. */
    private final Map<Long, Long> checkedVersionById = new HashMap<>();

    private boolean isTickScheduled;

    /** Whether a limit has kept a proposal from being settled since the last pass began. */
    private boolean hasBacklog;

    public interface Submitter {
        /** {@code onFinished} runs exactly once, with whether the request succeeded. */
        void submitRequest(CatalogRequest request, Consumer<Boolean> onFinished);
    }

    public ProposalScheduler(ReplicaContext replica, Submitter submitter) {
        this.replica = replica;
        this.submitter = submitter;
        Metrics metrics = replica.node().metrics();
        metrics.registerGauge(
                "proposals_open",
                () -> streamProposals(ProposalStatus.PROPOSAL_STATUS_OPEN)
                        .mapToDouble(_ -> 1)
                        .sum());
        metrics.registerGauge(
                "proposals_scheduled",
                () -> streamProposals(ProposalStatus.PROPOSAL_STATUS_SCHEDULED)
                        .mapToDouble(_ -> 1)
                        .sum());
        metrics.registerGauge(
                "proposals_conflicted",
                () -> streamProposals(ProposalStatus.PROPOSAL_STATUS_CONFLICTED)
                        .mapToDouble(_ -> 1)
                        .sum());
        metrics.registerGauge(
                "proposals_held",
                () -> streamProposals(ProposalStatus.PROPOSAL_STATUS_OPEN)
                        .filter(proposal -> !proposal.getReason().isEmpty())
                        .mapToDouble(_ -> 1)
                        .sum());
        metrics.registerGauge("proposals_overdue", () -> (double) replica.getState().proposals().listPending().stream()
                .filter(proposal -> proposal.getStatus() != ProposalStatus.PROPOSAL_STATUS_CONFLICTED
                        && proposal.hasActivateAtMillis()
                        && isDue(proposal))
                .count());
    }

    /** Called after each change of the state or of the leader. */
    public void update() {
        CatalogState state = replica.getState();
        if (!replica.canPropose()) {
            checkedVersionById.clear();
        } else if (!isTickScheduled
                && (state.topology().getPendingProposalsCount() > 0
                        || !ProposalRepairs.listOutdatedIds(state).isEmpty())) {
            isTickScheduled = true;
            long delayMillis = streamProposals(ProposalStatus.PROPOSAL_STATUS_SCHEDULED)
                    .mapToLong(proposal ->
                            proposal.getActivateAtMillis() - replica.getLoop().wallTimeMillis())
                    .filter(millis -> millis > 0)
                    .reduce(MAX_TICK_MILLIS, Math::min);
            replica.getLoop().schedule(MILLISECONDS.toNanos(delayMillis), () -> {
                isTickScheduled = false;
                settleProposals();
                update();
            });
        }
    }

    private void settleProposals() {
        CatalogState state = replica.getState();
        if (!replica.canPropose() || state.restoring()) {
            return;
        }
        List<ProposalRecord> scheduled = streamProposals(ProposalStatus.PROPOSAL_STATUS_SCHEDULED)
                .sorted(Proposals.ACTIVATION_ORDER)
                .toList();
        checkedVersionById
                .keySet()
                .retainAll(scheduled.stream().map(ProposalRecord::getId).toList());
        hasBacklog = false;
        ProposalRepairs.listOutdatedIds(state).forEach(id -> submitSettlement(id, MAX_UNFINISHED_COUNT));
        scheduled.stream()
                .filter(this::isDue)
                .forEach(proposal -> submitSettlement(proposal.getId(), MAX_UNFINISHED_COUNT));
        scheduled.stream()
                .filter(proposal -> getCheckedVersion(proposal.getId()) < state.headVersion())
                .sorted(Comparator.comparingLong(proposal -> getCheckedVersion(proposal.getId())))
                .forEach(proposal -> submitSettlement(proposal.getId(), MAX_UNFINISHED_COUNT_FOR_CHECKS));
    }

    private void submitSettlement(long id, int maxUnfinishedCount) {
        hasBacklog |= unfinishedIds.size() >= maxUnfinishedCount;
        if (unfinishedIds.size() >= maxUnfinishedCount || !unfinishedIds.add(id)) {
            return;
        }
        long headVersion = replica.getState().headVersion();
        CatalogRequest request = CatalogRequest.newBuilder()
                .setSettleProposal(SettleProposal.newBuilder().setId(id).setCheckedVersion(getCheckedVersion(id)))
                .build();
        submitter.submitRequest(request, hasSucceeded -> {
            unfinishedIds.remove(id);
            if (hasSucceeded) {
                checkedVersionById.put(id, headVersion);
            }
            if (hasSucceeded && hasBacklog) {
                replica.getLoop().execute(this::settleProposals);
            }
        });
    }

    private long getCheckedVersion(long id) {
        return checkedVersionById.getOrDefault(id, 0L);
    }

    private boolean isDue(ProposalRecord proposal) {
        return proposal.getActivateAtMillis() <= replica.getLoop().wallTimeMillis();
    }

    private Stream<ProposalRecord> streamProposals(ProposalStatus status) {
        return replica.getState().proposals().records().stream().filter(proposal -> proposal.getStatus() == status);
    }
}
