package io.shunt.workload.report;

import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.profile.TimeProfile;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one run. docs/benchmarking.md describes the main fields.
 *
 * @param settings what distinguishes this run from others of its workload, policy and seed
 * @param workRatio null if the offered rows have no stand-in cost
 * @param timeProfiles for the run and each window; empty for a simulation
 */
public record Report(
        int formatVersion,
        String workload,
        String policy,
        long seed,
        double durationS,
        int processCount,
        Map<String, String> settings,
        List<String> violations,
        List<String> warnings,
        Map<String, ClassSummary> classes,
        Map<String, WindowSummary> windows,
        Reuse reuse,
        @Nullable Double workRatio,
        long replans,
        double unconfirmedStoreRate,
        double promptErrorRate,
        Percentiles ruleAckMs,
        Percentiles sendLagMs,
        Cpu cpuS,
        Map<String, Double> engineCpuShare,
        Map<String, Double> packetsPerS,
        Load load,
        Checked checked,
        Map<String, Double> peakRssMib,
        Map<String, Double> counters,
        List<Change> ruleChanges,
        List<Miss> misses,
        List<FaultMark> faults,
        Series series,
        List<TimeProfile> timeProfiles) {
    public static final int FORMAT_VERSION = 3;

    public Report {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "format_version=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
        }
    }

    public record ClassSummary(
            long queries,
            long missed,
            long refused,
            long timedOut,
            long late,
            double missRate,
            double worstSecondMissRate,
            long rowsOffered,
            long rowsAnswered,
            Percentiles latencyMs,
            Map<String, Long> errors,
            long floorMissed,
            Map<String, Long> causes) {
        ClassSummary withCauses(Map<String, Long> newCauses) {
            return new ClassSummary(
                    queries,
                    missed,
                    refused,
                    timedOut,
                    late,
                    missRate,
                    worstSecondMissRate,
                    rowsOffered,
                    rowsAnswered,
                    latencyMs,
                    errors,
                    floorMissed,
                    newCauses);
        }
    }

    public record WindowSummary(
            double atS,
            double forS,
            Map<String, ClassSummary> classes,
            double offeredCpuS,
            @Nullable Double workRatio,
            double unconfirmedStoreRate) {}

    /** Stand-in CPU time in seconds. */
    public record StageCpu(double score, double join) {}

    /**
     * A hit rate is the share of {@code answeredCpuS} that the stand-ins did not burn. It is null if the stage costs nothing.
     *
     * @param answeredCpuS the cost of computing each row of each result
     * @param distinctCpuS with reuse, the cost of the distinct rows that were certainly first computed within the run
     */
    public record Reuse(
            boolean enabled,
            @Nullable Double scoreHitRate,
            @Nullable Double verdictHitRate,
            StageCpu answeredCpuS,
            StageCpu distinctCpuS) {
        public static final Reuse UNMEASURED = new Reuse(false, null, null, new StageCpu(0, 0), new StageCpu(0, 0));
    }

    public record Percentiles(double p50, double p99, double p999, double max) {}

    /** {@code answered} is the stand-in cost of the results within the run, which {@code standIn} must cover. */
    public record Cpu(
            double total,
            double standIn,
            double offered,
            double answered,
            double loadGenerator,
            double steal,
            Map<String, Double> byRole) {}

    /** {@code configuredRatePerS} is the workload's {@code scans.rate_per_s}, and the rest is measured. */
    public record Load(double configuredRatePerS, long scans, double hitRate, double cpuUsPerScan) {}

    /** {@code requiredShare} is null if the workload's answered sweeps select no row. */
    public record Checked(
            long queries,
            long rows,
            long sweptRows,
            long requiredRows,
            @Nullable Double requiredShare,
            long laggedRows,
            long auditedRows,
            long violations) {
        Checked addViolations(int count) {
            return new Checked(
                    queries, rows, sweptRows, requiredRows, requiredShare, laggedRows, auditedRows, violations + count);
        }
    }

    /** {@code ackMs} is null if the change was never acknowledged. */
    public record Change(double atS, int rules, @Nullable Double ackMs) {}

    /**
     * A missed query.
     *
     * @param subject as in {@link io.shunt.node.fault.SlowRequest}
     * @param faults describes the episodes that overlap the query
     */
    public record Miss(
            double atS,
            String queryClass,
            double deadlineMs,
            double latencyMs,
            double sendLagMs,
            String input,
            String code,
            String message,
            String subject,
            Attribution attribution,
            List<String> faults) {
        /** Describes a miss as its client saw it. */
        public static Miss createUntraced(
                double atS,
                String queryClass,
                double deadlineMs,
                double latencyMs,
                double sendLagMs,
                String input,
                String code,
                String message,
                String subject) {
            var attribution = new Attribution(MissCause.UNTRACED.getLabel(), Map.of(), null, null);
            return new Miss(
                    atS,
                    queryClass,
                    deadlineMs,
                    latencyMs,
                    sendLagMs,
                    input,
                    code,
                    message,
                    subject,
                    attribution,
                    List.of());
        }

        Miss withExplanation(Attribution newAttribution, List<String> newFaults) {
            return new Miss(
                    atS,
                    queryClass,
                    deadlineMs,
                    latencyMs,
                    sendLagMs,
                    input,
                    code,
                    message,
                    subject,
                    newAttribution,
                    newFaults);
        }
    }

    /** {@code timeMs} divides the time until the deadline among the causes. */
    public record Attribution(
            String cause,
            Map<String, Double> timeMs,
            @Nullable String coordinator,
            @Nullable String awaitedNode) {
        public String describe() {
            return cause
                    + timeMs.entrySet().stream()
                            .filter(time -> time.getValue() >= 1)
                            .map(time -> time.getKey() + " " + Math.round(time.getValue()) + " ms")
                            .collect(Collectors.joining(", ", " (", ")"))
                    + (coordinator == null ? "" : " on " + coordinator)
                    + (awaitedNode == null ? "" : " awaiting " + awaitedNode);
        }
    }

    /** One value for each second of the run. {@code rackCores} has the busy cores of each rack. */
    public record Series(Map<String, ClassSeries> classes, List<List<Double>> rackCores) {}

    public record ClassSeries(
            List<Long> queries, List<Long> missed, List<Double> p50Ms, List<Double> p99Ms, List<Double> maxMs) {}
}
