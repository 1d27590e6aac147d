package io.shunt.bench.page;

import io.shunt.bench.page.Chart.Point;
import io.shunt.workload.report.Report;
import io.shunt.workload.report.Report.ClassSeries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The charts of the HTML page and of the SVG file. */
public final class Charts {
    private static final String TIME_LABEL = "seconds after warm-up";

    private Charts() {}

    /**
     * Returns an SVG document with the miss rate of each policy against load, for the result of
     * {@link RunGroup#groupByScenario}. Throws {@link IllegalArgumentException} if no scenario has two scan rates.
     */
    public static String renderLoadPlot(Map<String, List<RunGroup>> scenarios) {
        List<Chart> charts = createLoadCharts(scenarios);
        if (charts.isEmpty()) {
            throw new IllegalArgumentException(
                    "the plot against load needs reports of one workload that differ only in scans.rate_per_s");
        }
        return Chart.renderColumn(charts);
    }

    /** Returns a chart for each class of each scenario that was run at several scan rates. */
    static List<Chart> createLoadCharts(Map<String, List<RunGroup>> scenarios) {
        List<RunGroup> groups =
                scenarios.values().stream().flatMap(List::stream).toList();
        List<Chart> charts = new ArrayList<>();
        groupInOrder(groups, group -> group.getScenario(name -> !name.equals("scans.rate_per_s")))
                .forEach((scenario, members) -> {
                    if (members.stream().map(Charts::getScanRate).distinct().count() == 1) {
                        return;
                    }
                    Report first = members.getFirst().runs().getFirst();
                    for (String queryClass : first.classes().keySet()) {
                        var chart =
                                new Chart(queryClass + " miss rate, %: " + first.workload(), "scans per second", true);
                        chart.setNote(
                                scenario.substring(first.workload().length()).strip());
                        groupInOrder(members, RunGroup::getPolicy)
                                .forEach((policy, rates) -> chart.addLine(
                                        policy,
                                        rates.stream()
                                                .map(group -> new Point(
                                                        getScanRate(group), 100 * group.getMissRate(queryClass)))
                                                .sorted(Comparator.comparingDouble(Point::x))
                                                .toList()));
                        charts.add(chart);
                    }
                });
        return charts;
    }

    /** Returns the miss rate and the latency of each class over time, with a line for each policy of one scenario. */
    static List<Chart> createTimeCharts(List<RunGroup> groups) {
        List<Chart> charts = new ArrayList<>();
        Report first = groups.getFirst().runs().getFirst();
        for (String queryClass : first.classes().keySet()) {
            var misses = new Chart(queryClass + " miss rate, %", TIME_LABEL, true);
            var latencies = new Chart(queryClass + " latency in the worst run of each second, ms", TIME_LABEL, false);
            for (RunGroup group : groups) {
                List<ClassSeries> runs = group.runs().stream()
                        .map(run -> run.series().classes().get(queryClass))
                        .filter(Objects::nonNull)
                        .toList();
                int secondCount = runs.stream()
                        .mapToInt(run -> run.queries().size())
                        .min()
                        .orElse(0);
                misses.addLine(
                        group.getPolicy(),
                        createPoints(
                                secondCount,
                                second -> 100.0
                                        * (double) runs.stream()
                                                .mapToLong(run -> run.missed().get(second))
                                                .sum()
                                        / (double) Math.max(
                                                1,
                                                runs.stream()
                                                        .mapToLong(run ->
                                                                run.queries().get(second))
                                                        .sum())));
                latencies.addLine(
                        group.getPolicy() + " p99",
                        createPoints(
                                secondCount,
                                second -> findMax(runs, run -> run.p99Ms().get(second))));
                if (groups.size() == 1) {
                    latencies.addLine(
                            "p50",
                            createPoints(
                                    secondCount,
                                    second -> findMax(runs, run -> run.p50Ms().get(second))));
                    latencies.addLine(
                            "max",
                            createPoints(
                                    secondCount,
                                    second -> findMax(runs, run -> run.maxMs().get(second))));
                }
            }
            charts.addAll(List.of(misses, latencies));
        }
        charts.forEach(chart -> chart.markFaults(first.faults()));
        return charts;
    }

    static Chart createRackChart(String policy, Report run) {
        var chart = new Chart("Busy cores in each rack: " + policy + ", seed " + run.seed(), TIME_LABEL, false);
        List<List<Double>> racks = run.series().rackCores();
        for (int rack = 0; rack < racks.size(); rack++) {
            chart.addLine("rack " + rack, createPoints(racks.get(rack).size(), racks.get(rack)::get));
        }
        chart.markFaults(run.faults());
        return chart;
    }

    private static List<Point> createPoints(int secondCount, IntToDoubleFunction getValue) {
        return IntStream.range(0, secondCount)
                .mapToObj(second -> new Point(second + 0.5, getValue.applyAsDouble(second)))
                .toList();
    }

    private static double findMax(List<ClassSeries> runs, ToDoubleFunction<ClassSeries> getValue) {
        return runs.stream().mapToDouble(getValue).max().orElse(0);
    }

    private static double getScanRate(RunGroup group) {
        return group.runs().getFirst().load().configuredRatePerS();
    }

    private static Map<String, List<RunGroup>> groupInOrder(List<RunGroup> groups, Function<RunGroup, String> getKey) {
        return groups.stream().collect(Collectors.groupingBy(getKey, LinkedHashMap::new, Collectors.toList()));
    }
}
