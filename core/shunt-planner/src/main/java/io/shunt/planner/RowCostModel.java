package io.shunt.planner;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/** Learns the CPU time of one stage for a row, by stream, because some scanners produce rows that cost far more. */
public final class RowCostModel {
    /** Streams whose hashes collide share an estimate. */
    private static final int SLOT_COUNT = 1 << 16;

    private static final float STREAM_GAIN = 0.25f;
    /** One costly row must not mark its stream as costly. */
    private static final long MAX_STREAM_SAMPLE_RATIO = 3;
    /** Class loading or a collection can inflate a sample by orders of magnitude. */
    private static final long MAX_MEAN_SAMPLE_RATIO = 32;

    private static final long MIN_OUTLIER_NANOS = MICROSECONDS.toNanos(1_000);
    private static final double MIN_MEAN_GAIN = 1.0 / 2048;

    private final float[] cpuNanosBySlot;
    private double meanCpuNanos = MICROSECONDS.toNanos(50);
    private long sampleCount = 1;

    public RowCostModel(boolean perStream) {
        cpuNanosBySlot = new float[perStream ? SLOT_COUNT : 0];
    }

    public void record(int streamHash, long sampleNanos) {
        long estimateNanos = Math.max(1, estimateCpuNanos(streamHash));
        meanCpuNanos += (Math.clamp(sampleNanos, 1, MAX_MEAN_SAMPLE_RATIO * estimateNanos) - meanCpuNanos)
                * Math.max(MIN_MEAN_GAIN, 1.0 / ++sampleCount);
        if (cpuNanosBySlot.length > 0) {
            long cpuNanos = Math.clamp(sampleNanos, 1, MAX_STREAM_SAMPLE_RATIO * estimateNanos);
            cpuNanosBySlot[streamHash & (SLOT_COUNT - 1)] =
                    estimateNanos + (float) (cpuNanos - estimateNanos) * STREAM_GAIN;
        }
    }

    /** Returns a sample as a multiple of its stream's estimate, or 1 if noise could explain the difference. */
    public double getOutlierRatio(int streamHash, long sampleNanos) {
        double ratio = (double) sampleNanos / Math.max(1, estimateCpuNanos(streamHash));
        return sampleNanos < MIN_OUTLIER_NANOS || ratio < MAX_STREAM_SAMPLE_RATIO
                ? 1
                : Math.min(ratio, MAX_MEAN_SAMPLE_RATIO);
    }

    public long estimateCpuNanos(int streamHash) {
        float cpuNanos = cpuNanosBySlot.length == 0 ? 0 : cpuNanosBySlot[streamHash & (SLOT_COUNT - 1)];
        return cpuNanos == 0 ? getMeanCpuNanos() : (long) cpuNanos;
    }

    public long getMeanCpuNanos() {
        return (long) meanCpuNanos;
    }
}
