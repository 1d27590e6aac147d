package io.shunt.query.cost;

import io.shunt.api.Limits;
import io.shunt.protocol.SliceSource;
import io.shunt.query.plan.Cost;
import io.shunt.query.plan.Site;

/**
 * The size and the observed selectivity of a recall's delta filter. On a replica it saves shipping the rows that it removes,
 * but each request must carry the delta. The more rows pass, the smaller are both the saving and the slice that fits into one reply.
 */
public final class DeltaFilterModel {
    /** The size of a slice that the limit on a reply does not shorten. */
    private static final double FULL_SLICE_BYTES = 4 << 20;

    /** A byte of the delta costs more than a byte of a row, because every replica compiles it in a small heap. */
    private static final double DELTA_BYTE_COST = 4;

    /** A job's many slices repay that compilation, and a row that travels costs about ten times as much for each byte as the delta. */
    private static final double JOB_DELTA_BYTE_COST = 0.1;

    private final double deltaByteCost;
    private final int deltaBytes;
    private final boolean fitsReplica;
    private double rowCount;
    private double candidateCount;

    public DeltaFilterModel(int deltaBytes, long compiledBytes, boolean isForJob) {
        deltaByteCost = isForJob ? JOB_DELTA_BYTE_COST : DELTA_BYTE_COST;
        fitsReplica = compiledBytes <= Limits.MAX_COMPILED_FILTER_BYTES;
        this.deltaBytes = deltaBytes;
    }

    public void recordSlice(long sliceRowCount, int sliceCandidateCount) {
        if (sliceRowCount > 0) {
            rowCount = Estimates.updateFast(rowCount, (double) sliceRowCount);
            candidateCount = Estimates.updateFast(candidateCount, sliceCandidateCount);
        }
    }

    public double getSelectivity() {
        return rowCount == 0 ? 0 : candidateCount / rowCount;
    }

    /** Returns the cost of filtering one stored row of {@code rowBytes} at {@code site}. It omits the rows that pass, which travel either way. */
    Cost estimateCost(Site site, double selectivity, double rowBytes) {
        if (site == Site.COORDINATOR) {
            double discardedBytes = (1 - selectivity) * rowBytes;
            return new Cost(0, 0, discardedBytes, CostModel.CPU_NANOS_PER_BYTE * discardedBytes);
        }
        if (!fitsReplica) {
            return Cost.INFEASIBLE;
        }
        double sliceRowCount = Math.min(FULL_SLICE_BYTES, SliceSource.MAX_LISTED_BYTES / selectivity) / rowBytes;
        double requestBytes = deltaBytes / sliceRowCount;
        return new Cost(0, 0, requestBytes, CostModel.CPU_NANOS_PER_BYTE * deltaByteCost * requestBytes);
    }
}
