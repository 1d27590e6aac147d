package io.shunt.catalog;

import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.RetentionIncreases;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.IntakeHealth;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RetentionIncrease;
import io.shunt.protocol.wire.RetentionReport;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** On the catalog leader, completes an increase of the retention, and confirms a recovered one, from the intake nodes' reports. */
public final class RetentionReports {
    /** The number of rounds of probes for which an increase waits for every intake node. Half of them then suffice. */
    private static final int MAX_ROUND_COUNT = 5;

    /** A report can be this many rounds old. */
    private static final int MAX_REPORT_AGE_ROUNDS = 3;

    /** A round takes a second, on a clock that may be 10% fast. */
    private static final long MIN_ROUND_MILLIS = 900;

    private long pendingEpoch;
    private long roundCount;

    public void advanceRound(Topology topology) {
        long epoch = topology.getState().getRetentionIncrease().getPending().getEpoch();
        roundCount = epoch == pendingEpoch ? roundCount + 1 : 0;
        pendingEpoch = epoch;
    }

    /** {@code replies} has at most one item for each intake node. */
    public Optional<ClusterState> planNextTopology(Topology topology, Collection<IntakeHealth> replies) {
        ClusterState state = topology.getState();
        RetentionIncrease increase = state.getRetentionIncrease();
        long epoch = increase.getPending().getEpoch();
        List<RetentionReport> reports = replies.stream()
                .filter(reply -> reply.hasRetention() && reply.getRetention().getTopologyEpoch() >= epoch)
                .map(IntakeHealth::getRetention)
                .toList();
        if (reports.isEmpty()) {
            return Optional.empty();
        }
        int intakeCount = topology.getMembers(NodeRole.INTAKE).size();
        boolean hasSilentNodes = reports.size() < intakeCount;
        boolean hasTimedOut = epoch == pendingEpoch && roundCount >= MAX_ROUND_COUNT;
        long recordedMillis = reports.stream()
                .mapToLong(RetentionReport::getRecordedRetentionMillis)
                .max()
                .orElseThrow();
        ClusterState.Builder next = state.toBuilder();
        if (state.getIsRetentionUnconfirmed() && recordedMillis > state.getRetentionMillis()) {
            SettingChanges.recordPreviousValue(next, ClusterSetting.RETENTION.encodeValue(state));
            next.setRetentionMillis(recordedMillis).setRetentionIncrease(RetentionIncreases.startIncrease(state));
        } else if (increase.hasPending() && (!hasSilentNodes || (hasTimedOut && 2 * reports.size() >= intakeCount))) {
            next.setRetentionIncrease(RetentionIncreases.completeIncrease(
                    state, reports, hasSilentNodes, (roundCount - MAX_REPORT_AGE_ROUNDS) * MIN_ROUND_MILLIS));
        } else if (state.getIsRetentionUnconfirmed() && !hasSilentNodes) {
            next.clearIsRetentionUnconfirmed();
        } else {
            return Optional.empty();
        }
        return Optional.of(next.setEpoch(state.getEpoch() + 1).build());
    }
}
