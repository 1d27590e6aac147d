package io.shunt.workload.report;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.HdrHistogram.Histogram;

/** A distribution of durations, with a resolution of 1 µs. */
final class Durations {
    private final Histogram micros;

    Durations(int significantDigits) {
        micros = new Histogram(significantDigits);
    }

    /** Converts to milliseconds with three decimals. */
    static double toMillis(long nanos) {
        return NANOSECONDS.toMicros(nanos) / 1e3;
    }

    void add(long nanos) {
        micros.recordValue(Math.max(0, NANOSECONDS.toMicros(nanos)));
    }

    /** Returns the percentiles in milliseconds, which are 0 if there are no values. */
    Report.Percentiles getPercentiles() {
        return new Report.Percentiles(
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
