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
     * @param reports not empty, and each from a node that knows of the pending {@code increase}
     * @param hasSilentNodes whether some intake node is not among them. It may have purged whatever has expired by now
     */
    public static RetentionIncrease completeIncrease(
            RetentionIncrease increase, List<RetentionReport> reports, boolean hasSilentNodes) {
        long expiredBeforeMillis = hasSilentNodes
                ? reports.stream()
                        .mapToLong(RetentionReport::getExpiredBeforeMillis)
                        .sorted()
                        .toArray()[reports.size() / 2]
                : 0;
        long shortestRetentionMillis = increase.getShortestRetentionMillis();
        for (RetentionReport report : reports) {
            expiredBeforeMillis = Math.max(expiredBeforeMillis, report.getPurgedBeforeMillis());
            shortestRetentionMillis = selectShorter(shortestRetentionMillis, report.getShortestRetentionMillis());
        }
        return RetentionIncrease.newBuilder()
                .setExpiredBeforeMillis(expiredBeforeMillis)
                .setShortestRetentionMillis(shortestRetentionMillis)
                .build();
    }

    /** Returns the shorter of two retentions, each of which is 0 if it is absent. */
    public static long selectShorter(long firstMillis, long secondMillis) {
        return firstMillis == 0 || secondMillis == 0
                ? Math.max(firstMillis, secondMillis)
                : Math.min(firstMillis, secondMillis);
    }
}
