package io.shunt.protocol;

import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.PendingIncrease;
import io.shunt.protocol.wire.RetentionIncrease;
import io.shunt.protocol.wire.RetentionReport;
import java.util.List;

/**
 * The catalog's two steps of an increase of the retention. Between them, writes and reads treat the previous retention as the
 * one that has expired scans. The second takes the final bound from the intake nodes' purges, so it trusts no single clock.
 */
public final class RetentionIncreases {
    private RetentionIncreases() {}

    /** Returns the record for the successor of {@code previous}, whose retention may be longer. */
    public static RetentionIncrease startIncrease(ClusterState previous) {
        RetentionIncrease earlier = previous.getRetentionIncrease();
        long retentionMillis = previous.getRetentionMillis();
        return earlier.toBuilder()
                .setShortestRetentionMillis(selectShorter(retentionMillis, earlier.getShortestRetentionMillis()))
                .setPending(PendingIncrease.newBuilder()
                        .setEpoch(previous.getEpoch() + 1)
                        .setPreviousRetentionMillis(selectShorter(
                                retentionMillis, earlier.getPending().getPreviousRetentionMillis())))
                .build();
    }

    /** Makes the intake nodes keep the retention that they record. {@code topology} must have an epoch that no node has seen. */
    public static void markUnconfirmed(ClusterState.Builder topology) {
        if (FeatureGate.V0_6.isOpen(topology.build())) {
            ClusterState previous =
                    topology.clone().setEpoch(topology.getEpoch() - 1).build();
            topology.setIsRetentionUnconfirmed(true).setRetentionIncrease(startIncrease(previous));
        }
    }

    /**
     * Returns the record with the final bound.
     *
     * @param reports not empty, and each from a node that knows of the pending increase of {@code state}
     * @param hasSilentNodes whether some intake node is not among them. It may have purged whatever had expired at the increase
     * @param pendingMillis a lower bound on the time from the commit of the increase to each report
     */
    public static RetentionIncrease completeIncrease(
            ClusterState state, List<RetentionReport> reports, boolean hasSilentNodes, long pendingMillis) {
        RetentionIncrease increase = state.getRetentionIncrease();
        long estimatedMillis = estimateExpiryAtIncrease(state, reports, pendingMillis);
        long expiredBeforeMillis = hasSilentNodes ? estimatedMillis : 0;
        long shortestRetentionMillis = increase.getShortestRetentionMillis();
        for (RetentionReport report : reports) {
            expiredBeforeMillis = Math.max(expiredBeforeMillis, report.getPurgedBeforeMillis());
            // A purge without a pin may have followed the increase.
            long unpinnedMillis = report.getUnpinnedBeforeMillis();
            if (unpinnedMillis <= estimatedMillis || (!hasSilentNodes && !hasIntactCopy(reports, unpinnedMillis))) {
                expiredBeforeMillis = Math.max(expiredBeforeMillis, unpinnedMillis);
            }
            shortestRetentionMillis = selectShorter(shortestRetentionMillis, report.getShortestRetentionMillis());
        }
        return RetentionIncrease.newBuilder()
                .setExpiredBeforeMillis(expiredBeforeMillis)
                .setShortestRetentionMillis(shortestRetentionMillis)
                .build();
    }

    /** Returns whether a disk that has purged only with a pin has a scan before {@code beforeMillis}. */
    private static boolean hasIntactCopy(List<RetentionReport> reports, long beforeMillis) {
        return reports.stream()
                .anyMatch(report ->
                        report.getUnpinnedBeforeMillis() == 0 && report.getFirstRowSecond() < beforeMillis / 1_000);
    }

    /** A purge needs a pin, so none by the previous retention follows the increase. After a recovery, that retention may be a guess. */
    private static long estimateExpiryAtIncrease(
            ClusterState state, List<RetentionReport> reports, long pendingMillis) {
        RetentionIncrease increase = state.getRetentionIncrease();
        // A disk that has missed an increase records the retention before it.
        long recordedMillis = reports.stream()
                .mapToLong(RetentionReport::getRecordedRetentionMillis)
                .max()
                .orElseThrow();
        long excessMillis = state.getIsRetentionUnconfirmed()
                ? Math.max(0, recordedMillis - increase.getPending().getPreviousRetentionMillis())
                : 0;
        long reportedMillis = reports.stream()
                .mapToLong(RetentionReport::getExpiredBeforeMillis)
                .sorted()
                .toArray()[reports.size() / 2];
        return Math.max(
                reportedMillis - pendingMillis - excessMillis,
                Math.min(reportedMillis, increase.getExpiredBeforeMillis()));
    }

    /** Returns the shorter of two retentions, each of which is 0 if it is absent. */
    public static long selectShorter(long firstMillis, long secondMillis) {
        return firstMillis == 0 || secondMillis == 0
                ? Math.max(firstMillis, secondMillis)
                : Math.min(firstMillis, secondMillis);
    }
}
