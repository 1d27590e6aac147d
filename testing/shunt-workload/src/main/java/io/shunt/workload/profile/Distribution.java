package io.shunt.workload.profile;

import java.util.stream.DoubleStream;
import org.HdrHistogram.Histogram;

/** Nearest-rank percentiles, which are 0 if {@code count} is 0. */
public record Distribution(long count, double p50, double p90, double p99, double max) {
    public static Distribution of(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return new Distribution(
                sorted.length,
                getPercentile(sorted, 50),
                getPercentile(sorted, 90),
                getPercentile(sorted, 99),
                getPercentile(sorted, 100));
    }

    /** Converts microseconds to milliseconds. */
    static Distribution ofMicros(Histogram micros) {
        return new Distribution(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(90) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getMaxValue() / 1e3);
    }

    private static double getPercentile(double[] sorted, long percent) {
        return sorted.length == 0 ? 0 : sorted[(int) Math.ceilDiv(sorted.length * percent, 100) - 1];
    }
}
