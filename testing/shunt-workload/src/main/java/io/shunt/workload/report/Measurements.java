package io.shunt.workload.report;

import io.shunt.node.fault.SlowRequest;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.profile.TimeProfile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one host, or the simulator, observed of its nodes between the end of warm-up and the end of the run.
 *
 * @param counterSamples for each of {@link #getSampleTimes}, every counter summed over the nodes and their restarts
 * @param rackCores for each rack and second, the busy cores
 * @param peakRssMibByRole the largest process of each role
 * @param stealSeconds CPU time that the hypervisor withheld from the host
 */
public record Measurements(
        Map<Long, Map<String, Double>> counterSamples,
        Map<String, Double> cpuSecondsByRole,
        List<List<Double>> rackCores,
        Map<String, Double> peakRssMibByRole,
        double loadGeneratorCpuSeconds,
        double stealSeconds,
        List<SlowRequest> slowRequests,
        List<FaultMark> faults,
        List<String> warnings) {

    private static final Pattern PACKET_COUNTER = Pattern.compile(".*transport_packets_total\\{purpose=\"(.*)\"}");

    public static Measurements ofWarnings(List<String> warnings) {
        return new Measurements(Map.of(), Map.of(), List.of(), Map.of(), 0, 0, List.of(), List.of(), warnings);
    }

    /** Returns the times at which the report needs the counters: the bounds of the run and of each window. */
    public static NavigableSet<Long> getSampleTimes(Workload workload) {
        NavigableSet<Long> times = new TreeSet<>(List.of(0L, workload.durationNanos()));
        for (Workload.Window window : workload.reportWindows()) {
            times.add(Math.min(window.startNanos(), workload.durationNanos()));
            times.add(Math.min(window.endNanos(), workload.durationNanos()));
        }
        return times;
    }

    /** Returns whether a metric of a node is a counter, and so can be summed. */
    public static boolean isCounter(String metricName) {
        return metricName.endsWith("_total") || metricName.contains("_total{");
    }

    /** Returns the counters among a client's {@code metrics}, with a prefix that tells them from those of nodes. */
    public static Map<String, Double> selectClientCounters(Map<String, Double> metrics) {
        return metrics.entrySet().stream()
                .filter(metric -> isCounter(metric.getKey()))
                .collect(Collectors.toMap(metric -> "load_" + metric.getKey(), Map.Entry::getValue));
    }

    /** Returns the {@code counters} of one node, with its stand-in CPU time once more under its role. */
    public static Map<String, Double> addRoleCounter(Role role, Map<String, Double> counters) {
        return mergeMaps(
                counters,
                Map.of(
                        getRoleCounterName(role.getLabel()),
                        StandInWork.fromCounters(counters).getTotalSeconds() * 1e9),
                Double::sum);
    }

    private static String getRoleCounterName(String role) {
        return "stand_in_cpu_nanos_total{role=\"" + role + "\"}";
    }

    /** Combines the measurements of two hosts. */
    public Measurements merge(Measurements other) {
        return new Measurements(
                mergeMaps(counterSamples, other.counterSamples, (left, right) -> mergeMaps(left, right, Double::sum)),
                mergeMaps(cpuSecondsByRole, other.cpuSecondsByRole, Double::sum),
                mergeLists(rackCores, other.rackCores, (left, right) -> mergeLists(left, right, Double::sum)),
                mergeMaps(peakRssMibByRole, other.peakRssMibByRole, Math::max),
                loadGeneratorCpuSeconds + other.loadGeneratorCpuSeconds,
                stealSeconds + other.stealSeconds,
                Stream.concat(slowRequests.stream(), other.slowRequests.stream())
                        .toList(),
                List.copyOf(Stream.concat(faults.stream(), other.faults.stream())
                        .collect(Collectors.toMap(FaultMark::episodeId, mark -> mark, FaultMark::merge, TreeMap::new))
                        .values()),
                Stream.concat(warnings.stream(), other.warnings.stream()).toList());
    }

    /** Adds these measurements to a report from {@link ReportBuilder#build}. */
    public Report completeReport(Workload workload, Report report) {
        return completeReport(workload, report, List.of(), List.of());
    }

    /** Also adds {@code otherViolations}, which no history shows, and {@code timeProfiles}. */
    public Report completeReport(
            Workload workload, Report report, List<String> otherViolations, List<TimeProfile> timeProfiles) {
        Map<String, Double> counters = getCounterIncreases(0, report.durationS());
        double cpuSeconds = cpuSecondsByRole.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
        var misses = new MissList(
                report.misses(), slowRequests, faults, CatalogOutages.find(workload, faults, /* marginNanos= */ 0));
        Map<String, Report.WindowSummary> windows = new LinkedHashMap<>(report.windows());
        windows.replaceAll((_, window) -> new Report.WindowSummary(
                window.atS(),
                window.forS(),
                misses.addCauses(window.classes(), window.atS(), window.forS()),
                window.offeredCpuS(),
                computeWorkRatio(window.atS(), window.forS(), window.offeredCpuS()),
                window.unconfirmedStoreRate()));
        Report.Load load = report.load();
        StandInWork work = StandInWork.fromCounters(counters);
        // A host's warning can mean that counters are missing.
        List<String> costViolations = work.findViolations(report);
        List<String> violations = new ArrayList<>(otherViolations);
        violations.addAll(warnings.isEmpty() ? costViolations : List.of());
        return new Report(
                report.formatVersion(),
                report.workload(),
                report.policy(),
                report.seed(),
                report.durationS(),
                report.processCount(),
                report.settings(),
                Stream.concat(report.violations().stream(), violations.stream()).toList(),
                Stream.of(report.warnings(), warnings, warnings.isEmpty() ? List.<String>of() : costViolations)
                        .flatMap(List::stream)
                        .toList(),
                misses.addCauses(report.classes(), 0, report.durationS()),
                windows,
                work.addHitRates(report.reuse()),
                computeWorkRatio(0, report.durationS(), report.cpuS().offered()),
                report.replans(),
                report.unconfirmedStoreRate(),
                report.promptErrorRate(),
                report.ruleAckMs(),
                report.sendLagMs(),
                new Report.Cpu(
                        cpuSeconds,
                        work.getTotalSeconds(),
                        report.cpuS().offered(),
                        report.cpuS().answered(),
                        loadGeneratorCpuSeconds,
                        stealSeconds,
                        cpuSecondsByRole),
                computeEngineCpuShares(counters),
                computePacketRates(counters, report.durationS()),
                new Report.Load(
                        load.configuredRatePerS(),
                        load.scans(),
                        load.hitRate(),
                        cpuSeconds * 1e6 / Math.max(1, load.scans())),
                report.checked().addViolations(violations.size()),
                peakRssMibByRole,
                counters,
                report.ruleChanges(),
                misses.selectListedMisses(),
                faults,
                new Report.Series(report.series().classes(), rackCores),
                timeProfiles);
    }

    private Map<String, Double> computeEngineCpuShares(Map<String, Double> counters) {
        Map<String, Double> shares = new TreeMap<>(cpuSecondsByRole);
        shares.values().removeIf(cpuSeconds -> cpuSeconds == 0);
        shares.replaceAll(
                (role, cpuSeconds) -> 1 - counters.getOrDefault(getRoleCounterName(role), 0.0) / 1e9 / cpuSeconds);
        return shares;
    }

    private static Map<String, Double> computePacketRates(Map<String, Double> counters, double durationSeconds) {
        Map<String, Double> rates = new TreeMap<>();
        counters.forEach((name, count) -> {
            Matcher matcher = PACKET_COUNTER.matcher(name);
            if (matcher.matches()) {
                rates.merge(matcher.group(1), count / durationSeconds, Double::sum);
            }
        });
        return rates;
    }

    private @Nullable Double computeWorkRatio(double atSeconds, double forSeconds, double offeredCpuSeconds) {
        return offeredCpuSeconds == 0
                ? null
                : StandInWork.fromCounters(getCounterIncreases(atSeconds, atSeconds + forSeconds))
                                .getTotalSeconds()
                        / offeredCpuSeconds;
    }

    private Map<String, Double> getCounterIncreases(double startSeconds, double endSeconds) {
        Map<String, Double> start = getCounterSample(startSeconds);
        Map<String, Double> increases = new TreeMap<>(getCounterSample(endSeconds));
        increases.replaceAll((name, value) -> value - start.getOrDefault(name, 0.0));
        increases.values().removeIf(increase -> increase == 0);
        return increases;
    }

    private Map<String, Double> getCounterSample(double timeSeconds) {
        return counterSamples.getOrDefault(Math.round(timeSeconds * 1e9), Map.of());
    }

    private static <K, V> Map<K, V> mergeMaps(Map<K, V> left, Map<K, V> right, BinaryOperator<V> combine) {
        Map<K, V> merged = new TreeMap<>(left);
        right.forEach((key, value) -> merged.merge(key, value, combine));
        return merged;
    }

    private static <T> List<T> mergeLists(List<T> left, List<T> right, BinaryOperator<T> combine) {
        if (left.size() < right.size()) {
            return mergeLists(right, left, combine);
        }
        return IntStream.range(0, left.size())
                .mapToObj(index ->
                        index < right.size() ? combine.apply(left.get(index), right.get(index)) : left.get(index))
                .toList();
    }
}
