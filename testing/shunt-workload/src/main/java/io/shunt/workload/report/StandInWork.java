package io.shunt.workload.report;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The CPU time that the stand-ins burned within some span, in seconds. */
record StandInWork(double scoreSeconds, double joinSeconds) {
    /** Below 1, because a process that is killed while it is paused loses its latest counts. */
    private static final double MIN_BURNED_COST_SHARE = 0.9;

    static StandInWork fromCounters(Map<String, Double> counters) {
        double workerNanos = counters.getOrDefault("stand_in_cpu_nanos_total", 0.0);
        double scoreNanos = counters.getOrDefault("stand_in_score_cpu_nanos_total", 0.0);
        double processNanos = counters.getOrDefault("stand_in_process_cpu_nanos_total", 0.0);
        return new StandInWork((scoreNanos + processNanos) / 1e9, (workerNanos - scoreNanos) / 1e9);
    }

    double getTotalSeconds() {
        return scoreSeconds + joinSeconds;
    }

    Report.Reuse addHitRates(Report.Reuse reuse) {
        return new Report.Reuse(
                reuse.enabled(),
                computeHitRate(scoreSeconds, reuse.answeredCpuS().score()),
                computeHitRate(joinSeconds, reuse.answeredCpuS().join()),
                reuse.answeredCpuS(),
                reuse.distinctCpuS());
    }

    private static @Nullable Double computeHitRate(double burnedSeconds, double answeredSeconds) {
        return answeredSeconds == 0 ? null : Math.max(0, 1 - burnedSeconds / answeredSeconds);
    }

    /** Returns a violation for each cost of the results in {@code report} that this work does not cover. */
    List<String> findViolations(Report report) {
        if (!report.reuse().enabled()) {
            return checkCost(
                            "stand-ins",
                            getTotalSeconds(),
                            "cpu_s.answered",
                            report.cpuS().answered())
                    .toList();
        }
        Report.StageCpu distinct = report.reuse().distinctCpuS();
        return Stream.concat(
                        checkCost("scorers", scoreSeconds, "reuse.distinct_cpu_s.score", distinct.score()),
                        checkCost("joins", joinSeconds, "reuse.distinct_cpu_s.join", distinct.join()))
                .toList();
    }

    private static Stream<String> checkCost(
            String operators, double burnedSeconds, String costField, double costSeconds) {
        return burnedSeconds >= MIN_BURNED_COST_SHARE * costSeconds
                ? Stream.empty()
                : Stream.of(String.format(
                        Locale.ROOT,
                        "work: the %s burned cpu_s=%.3f, expected at least the cost of the answered rows, %s=%.3f",
                        operators,
                        burnedSeconds,
                        costField,
                        costSeconds));
    }
}
