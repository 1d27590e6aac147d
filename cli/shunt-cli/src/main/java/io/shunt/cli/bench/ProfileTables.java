package io.shunt.cli.bench;

import static io.shunt.bench.page.Formats.formatNumber;
import static io.shunt.bench.page.Formats.formatRanking;

import io.shunt.bench.page.Formats;
import io.shunt.cli.TextTable;
import io.shunt.workload.profile.Distribution;
import io.shunt.workload.profile.HostSamples.ThreadTimes;
import io.shunt.workload.profile.TimeProfile;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The main figures of a {@link TimeProfile}, as text. */
final class ProfileTables {
    private static final int PRINTED_MACHINE_COUNT = 3;
    private static final double MIN_PRINTED_THREAD_SHARE = 0.005;

    private ProfileTables() {}

    static String formatProfile(TimeProfile profile) {
        return Stream.of(
                        formatPhases(profile),
                        formatCauses(profile),
                        formatWaits(profile),
                        formatMachines(profile),
                        formatRoles(profile),
                        formatLoadGroups(profile))
                .collect(Collectors.joining(
                        "\n", "\nWhere the time went in " + TextTable.escapeText(profile.span()) + "\n", ""));
    }

    static String formatLoadGroups(TimeProfile profile) {
        var table = new TextTable("LOAD HOSTS", "LAG P99.9 MS", "CLASS", "QUERIES", "MISSED", "P50/P90/P99/MAX MS");
        profile.loadGroups()
                .forEach(group -> group.classes()
                        .forEach((name, load) -> table.addRow(
                                group.hosts().equals(List.of(group.name()))
                                        ? group.name()
                                        : group.hosts().size() + " " + group.name(),
                                formatNumber(group.sendLagP999Ms()),
                                name,
                                load.latencyMs().count(),
                                load.missed(),
                                formatDistribution(load.latencyMs()))));
        return table.format();
    }

    private static String formatPhases(TimeProfile profile) {
        var table = new TextTable(
                "CLASS", "PHASE", "TRACES", "END P50/P90/P99/MAX MS", "HALF/90%/ALL NODES MS", "MOST OFTEN LAST");
        profile.classes().forEach((className, traced) -> {
            traced.phases()
                    .forEach((name, phase) -> table.addRow(
                            className,
                            name,
                            phase.endMs().count(),
                            formatDistribution(phase.endMs()),
                            formatNumbers(
                                    phase.halfOfNodesMs(),
                                    phase.ninetyPercentOfNodesMs(),
                                    phase.endMs().p50()),
                            formatLastMachines(phase)));
            table.addRow(
                    className, "client", traced.latencyMs().count(), formatDistribution(traced.latencyMs()), "", "");
        });
        return table.format();
    }

    private static String formatLastMachines(TimeProfile.PhaseProfile phase) {
        return phase.machines().entrySet().stream()
                .sorted(Comparator.comparingLong(machine -> -machine.getValue().lastCount()))
                .limit(PRINTED_MACHINE_COUNT)
                .map(machine -> machine.getKey() + " " + machine.getValue().lastCount())
                .collect(Collectors.joining(", "));
    }

    private static String formatCauses(TimeProfile profile) {
        var table = new TextTable("CLASS", "PHASE", "TASKS", "CAUSES");
        profile.classes()
                .forEach((className, traced) -> traced.phases()
                        .forEach((name, phase) -> phase.causes()
                                .forEach((tasks, counts) ->
                                        table.addRow(className, name, tasks, formatRanking(counts, String::valueOf)))));
        return table.format();
    }

    private static String formatWaits(TimeProfile profile) {
        var table = new TextTable("CLASS", "QUERIES", "MEAN MS", "AWAITED");
        profile.classes()
                .forEach((className, traced) -> traced.waitsMs()
                        .forEach((queries, millisByWait) -> table.addRow(
                                className,
                                queries,
                                formatNumber(millisByWait.values().stream()
                                        .mapToDouble(Double::doubleValue)
                                        .sum()),
                                formatRanking(millisByWait, Formats::formatNumber))));
        return table.format();
    }

    private static String formatMachines(TimeProfile profile) {
        var table = new TextTable("MACHINES", "STATE", "MEAN %", "P50/P90/P99/MAX %");
        Map<String, List<Map<String, Double>>> sharesByKind = profile.machines().stream()
                .filter(machine -> !machine.cpuShares().isEmpty())
                .collect(Collectors.groupingBy(
                        machine -> machine.hasNodes() ? "with nodes" : "with load",
                        TreeMap::new,
                        Collectors.mapping(ProfileTables::listShares, Collectors.toList())));
        sharesByKind.forEach((kind, machines) -> machines.getFirst().keySet().forEach(state -> {
            ToDoubleFunction<Map<String, Double>> getPercent = shares -> 100 * shares.getOrDefault(state, 0.0);
            table.addRow(
                    machines.size() + " " + kind,
                    state,
                    formatNumber(machines.stream().collect(Collectors.averagingDouble(getPercent))),
                    formatDistribution(Distribution.of(machines.stream().mapToDouble(getPercent))));
        }));
        return table.format();
    }

    private static Map<String, Double> listShares(TimeProfile.Machine machine) {
        Map<String, Double> shares = new LinkedHashMap<>(machine.cpuShares());
        machine.pressureShares().forEach((resource, share) -> shares.put(resource + " pressure", share));
        return shares;
    }

    private static String formatRoles(TimeProfile profile) {
        var table = new TextTable("ROLE", "THREADS", "USER MS/S", "KERNEL MS/S", "RUN QUEUE MS/S", "THROTTLED MS/S");
        profile.roles().forEach((role, usage) -> {
            ThreadTimes total = usage.threads().values().stream().reduce(ThreadTimes.ZERO, ThreadTimes::add);
            addThreadRow(table, role, "all", total, formatMillis(usage.throttledS()));
            usage.threads().forEach((name, times) -> {
                if (times.userS() + times.kernelS() + times.runQueueS() >= MIN_PRINTED_THREAD_SHARE) {
                    addThreadRow(table, role, name, times, "");
                }
            });
        });
        return table.format();
    }

    private static void addThreadRow(TextTable table, String role, String name, ThreadTimes times, String throttled) {
        table.addRow(
                role,
                name,
                formatMillis(times.userS()),
                formatMillis(times.kernelS()),
                formatMillis(times.runQueueS()),
                throttled);
    }

    private static String formatMillis(double seconds) {
        return String.format(Locale.ROOT, "%.0f", seconds * 1e3);
    }

    private static String formatDistribution(Distribution values) {
        return formatNumbers(values.p50(), values.p90(), values.p99(), values.max());
    }

    private static String formatNumbers(Double... values) {
        return Stream.of(values).map(Formats::formatNumber).collect(Collectors.joining(" / "));
    }
}
