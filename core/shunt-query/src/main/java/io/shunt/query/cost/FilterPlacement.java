package io.shunt.query.cost;

import io.shunt.api.Limits;
import io.shunt.protocol.SliceSource;

/**
 * Chooses where a recall's delta filter runs. On a replica it saves shipping the rows that it removes, but each request
 * must carry the delta. The more rows pass, the smaller are both the saving and the slice that fits into one reply.
 */
public final class FilterPlacement {
    /** The size of a slice that the limit on a reply does not shorten. */
    private static final double FULL_SLICE_BYTES = 4 << 20;

    /** A byte of the delta costs more than a byte of a row, because every replica compiles it in a small heap. */
    private static final double DELTA_BYTE_COST = 4;

    private final int deltaBytes;
    private final boolean fitsReplica;
    private double rowCount;
    private double candidateCount;

    public FilterPlacement(int deltaBytes, long compiledBytes) {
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

    public boolean prefersPushdown() {
        double sliceBytes = Math.min(FULL_SLICE_BYTES, SliceSource.MAX_LISTED_BYTES / getSelectivity());
        return fitsReplica && DELTA_BYTE_COST * deltaBytes < (1 - getSelectivity()) * sliceBytes;
    }
}
