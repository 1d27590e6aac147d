package io.shunt.bench.page;

import static io.shunt.bench.page.Formats.formatNumber;
import static io.shunt.bench.page.Formats.formatRatio;
import static io.shunt.bench.page.Formats.formatShare;
import static java.util.Objects.requireNonNull;

import io.shunt.workload.report.PooledMisses;
import io.shunt.workload.report.Report;
import io.shunt.workload.report.Report.ClassSummary;
import io.shunt.workload.report.Report.WindowSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Runs that differ only in their seed. */
public record RunGroup(List<Report> runs) {
    public static final List<String> HEADINGS = List.of(
            "Span",
            "Class",
            "Policy",
            "Runs",
            "Queries",
            "Missed",
            "Miss rate",
            "Worst run",
            "Worst second",
            "Worst p99 ms",
            "Work ratio",
            "Violations");

    private static final String WHOLE_RUN = "(run)";

    /** Groups the runs by scenario, which is a workload with its settings, and then by policy with its tuning. */
    public static Map<String, List<RunGroup>> groupByScenario(List<Report> reports) {
        Map<String, List<RunGroup>> scenarios = new LinkedHashMap<>();
        reports.stream()
                .collect(Collectors.groupingBy(
                        report -> List.of(report.workload(), report.settings(), report.policy()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .stream()
                .map(RunGroup::new)
                .forEach(group -> scenarios
                        .computeIfAbsent(group.getScenario(_ -> true), _ -> new ArrayList<>())
                        .add(group));
        return scenarios;
    }

    /** Returns the cells under {@link #HEADINGS}, with the groups of one span and class next to each other. */
    public static List<List<String>> createRows(List<RunGroup> groups) {
        Map<List<String>, List<List<String>>> rowsBySpanAndClass = new LinkedHashMap<>();
        for (RunGroup group : groups) {
            getSpans(group.runs.getFirst()).forEach((span, summary) -> {
                for (String queryClass : summary.classes().keySet()) {
                    rowsBySpanAndClass
                            .computeIfAbsent(List.of(span, queryClass), _ -> new ArrayList<>())
                            .add(group.createRow(span, queryClass));
                }
            });
        }
        return rowsBySpanAndClass.values().stream().flatMap(List::stream).toList();
    }

    /** Describes the workload, with those of its settings whose names pass {@code filter}. */
    String getScenario(Predicate<String> filter) {
        return runs.getFirst().workload() + formatSettings(filter.and(name -> !name.startsWith("tuning.")));
    }

    String getPolicy() {
        return runs.getFirst().policy()
                + formatSettings(name -> name.startsWith("tuning.")).replace("tuning.", "");
    }

    double getMissRate(String queryClass) {
        return PooledMisses.pool(runs.stream()
                        .map(run -> getClassSummary(run, WHOLE_RUN, queryClass))
                        .toList())
                .getMissRate();
    }

    private String formatSettings(Predicate<String> filter) {
        return new TreeMap<>(runs.getFirst().settings())
                .entrySet().stream()
                        .filter(setting -> filter.test(setting.getKey()))
                        .map(setting -> " " + setting.getKey() + "=" + setting.getValue())
                        .collect(Collectors.joining());
    }

    private List<String> createRow(String span, String queryClass) {
        List<ClassSummary> summaries =
                runs.stream().map(run -> getClassSummary(run, span, queryClass)).toList();
        Report worstRun = Collections.max(
                runs,
                Comparator.comparingDouble(
                        run -> getClassSummary(run, span, queryClass).missRate()));
        List<WindowSummary> windows = runs.stream()
                .map(run -> requireNonNull(getSpans(run).get(span)))
                .filter(window -> window.workRatio() != null)
                .toList();
        double offeredSeconds =
                windows.stream().mapToDouble(WindowSummary::offeredCpuS).sum();
        double burnedSeconds = windows.stream()
                .mapToDouble(window -> requireNonNull(window.workRatio()) * window.offeredCpuS())
                .sum();
        PooledMisses misses = PooledMisses.pool(summaries);
        return List.of(
                span,
                queryClass,
                getPolicy(),
                Integer.toString(runs.size()),
                Long.toString(misses.queryCount()),
                Long.toString(misses.missCount()),
                formatShare(misses.getMissRate()),
                formatShare(getClassSummary(worstRun, span, queryClass).missRate()) + " (seed " + worstRun.seed() + ")",
                formatShare(summaries.stream()
                        .mapToDouble(ClassSummary::worstSecondMissRate)
                        .max()
                        .orElseThrow()),
                formatNumber(summaries.stream()
                        .mapToDouble(summary -> summary.latencyMs().p99())
                        .max()
                        .orElseThrow()),
                formatRatio(windows.isEmpty() ? null : burnedSeconds / offeredSeconds),
                Long.toString(runs.stream()
                        .mapToLong(run -> run.checked().violations())
                        .sum()));
    }

    private static ClassSummary getClassSummary(Report run, String span, String queryClass) {
        WindowSummary window = getSpans(run).get(span);
        ClassSummary summary = window == null ? null : window.classes().get(queryClass);
        if (summary == null) {
            throw new IllegalArgumentException(
                    "the runs of workload=%s come from different files: seed=%d lacks class=%s in span=%s"
                            .formatted(run.workload(), run.seed(), queryClass, span));
        }
        return summary;
    }

    private static Map<String, WindowSummary> getSpans(Report run) {
        Map<String, WindowSummary> spans = new LinkedHashMap<>();
        spans.put(
                WHOLE_RUN,
                new WindowSummary(
                        0,
                        run.durationS(),
                        run.classes(),
                        run.cpuS().offered(),
                        run.workRatio(),
                        run.unconfirmedStoreRate()));
        spans.putAll(run.windows());
        // A window after the end of a shortened run would show a miss rate of 0.
        spans.values().removeIf(window -> window.forS() == 0);
        return spans;
    }
}
