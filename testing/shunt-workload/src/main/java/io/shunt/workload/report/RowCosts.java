package io.shunt.workload.report;

import static java.util.Objects.requireNonNull;

import io.shunt.workload.Workload;
import io.shunt.workload.generator.ScanGenerator;

/** The sum of the stand-in costs of some rows. */
final class RowCosts {
    private long rowCount;
    private double scoreNanos;
    private double joinNanos;

    /** A scan costs the second scorer only if it needs that score. The first scorer does not count if it is {@code on_demand}. */
    void addScan(ScanGenerator generator, long scanId) {
        Workload.Cost cost = generator.getWorkload().cost();
        double factor = generator.getCostFactor(scanId);
        long secondScoreNanos = generator.needsSecondScorer(scanId)
                ? requireNonNull(cost.secondScorer()).scoreNanos()
                : 0;
        rowCount++;
        scoreNanos += factor * (double) ((cost.scoresOnDemand() ? 0 : cost.scoreNanos()) + secondScoreNanos);
        joinNanos += factor * (double) cost.joinNanos();
    }

    void addAll(RowCosts other) {
        rowCount += other.rowCount;
        scoreNanos += other.scoreNanos;
        joinNanos += other.joinNanos;
    }

    long getRowCount() {
        return rowCount;
    }

    double getJoinNanos() {
        return joinNanos;
    }

    double getTotalNanos() {
        return scoreNanos + joinNanos;
    }

    Report.StageCpu toSeconds() {
        return new Report.StageCpu(scoreNanos / 1e9, joinNanos / 1e9);
    }
}
