package io.shunt.query.cost;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/** Learns the CPU time of one operator for a row, by stream, because some scanners produce rows that cost far more. */
public final class RowCostModel {
    /** Streams whose hashes collide share an estimate. */
    private static final int SLOT_COUNT = 1 << 16;

    private static final double MIN_MEAN_GAIN = 1.0 / 2048;

    private final float[] cpuNanosBySlot = new float[SLOT_COUNT];
    private double meanCpuNanos = MICROSECONDS.toNanos(100);
    private long sampleCount;

    public void record(int streamHash, long cpuNanos) {
        float estimateNanos = estimateCpuNanos(streamHash);
        // One costly row, a collection or one throttled worker must not mark a stream as costly.
        double sampleNanos = Math.clamp((double) cpuNanos, 1, Estimates.OUTLIER_RATIO * estimateNanos);
        meanCpuNanos += (sampleNanos - meanCpuNanos) * Math.max(MIN_MEAN_GAIN, 1.0 / ++sampleCount);
        cpuNanosBySlot[streamHash & (SLOT_COUNT - 1)] = (float) Estimates.updateFast(estimateNanos, sampleNanos);
    }

    public float estimateCpuNanos(int streamHash) {
        float cpuNanos = cpuNanosBySlot[streamHash & (SLOT_COUNT - 1)];
        return cpuNanos == 0 ? (float) meanCpuNanos : cpuNanos;
    }

    public double getMeanCpuNanos() {
        return meanCpuNanos;
    }
}
