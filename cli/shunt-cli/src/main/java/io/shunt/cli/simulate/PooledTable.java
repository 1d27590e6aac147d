package io.shunt.cli.simulate;

import static java.util.Objects.requireNonNull;

import io.shunt.bench.page.Formats;
import io.shunt.cli.TextTable;
import io.shunt.workload.report.PooledMisses;
import io.shunt.workload.report.Report;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Pools the miss counts of runs that differ only in their seed. Latency and work ratio are those of the worst run. */
final class PooledTable {
    private final Map<String, List<Report>> reportsByLabel = new LinkedHashMap<>();

    void add(String label, Report report) {
        reportsByLabel.computeIfAbsent(label, _ -> new ArrayList<>()).add(report);
    }

    void print(PrintWriter out) {
        TextTable table = new TextTable(
                "RUNS",
                "WINDOW",
                "CLASS",
                "QUERIES",
                "MISSED",
                "FLOOR",
                "MISS %",
                "WORST RUN %",
                "WORST SECOND %",
                "P50 MS",
                "P99 MS",
                "WORK RATIO",
                "CAUSES");
        reportsByLabel.forEach((label, reports) -> {
            addRows(
                    table,
                    label,
                    "all",
                    reports.stream()
                            .map(report -> new Span(report.classes(), report.workRatio()))
                            .toList());
            for (String name : reports.getFirst().windows().keySet()) {
                addRows(
                        table,
                        "",
                        name,
                        reports.stream()
                                .map(report -> requireNonNull(report.windows().get(name)))
                                .map(window -> new Span(window.classes(), window.workRatio()))
                                .toList());
            }
        });
        out.println();
        out.print(table.format());
        out.flush();
    }

    private static void addRows(TextTable table, String label, String window, List<Span> spans) {
        double workRatio = spans.stream()
                .mapToDouble(span -> Objects.requireNonNullElse(span.workRatio(), Double.NaN))
                .max()
                .orElseThrow();
        boolean isFirstRow = true;
        for (String queryClass : spans.getFirst().classes().keySet()) {
            List<Report.ClassSummary> runs = spans.stream()
                    .map(span -> requireNonNull(span.classes().get(queryClass)))
                    .toList();
            PooledMisses misses = PooledMisses.pool(runs);
            table.addRow(
                    isFirstRow ? label : "",
                    isFirstRow ? window : "",
                    queryClass,
                    misses.queryCount(),
                    misses.missCount(),
                    misses.floorMissCount(),
                    formatNumber(100 * misses.getMissRate(), 4),
                    formatMax(runs, run -> 100 * run.missRate(), 4),
                    formatMax(runs, run -> 100 * run.worstSecondMissRate(), 2),
                    formatMax(runs, run -> run.latencyMs().p50(), 1),
                    formatMax(runs, run -> run.latencyMs().p99(), 1),
                    isFirstRow && !Double.isNaN(workRatio) ? formatNumber(workRatio, 3) : "",
                    Formats.formatRanking(misses.causes(), String::valueOf));
            isFirstRow = false;
        }
    }

    private static String formatMax(
            List<Report.ClassSummary> runs, ToDoubleFunction<Report.ClassSummary> getValue, int decimalCount) {
        return formatNumber(runs.stream().mapToDouble(getValue).max().orElseThrow(), decimalCount);
    }

    private static String formatNumber(double value, int decimalCount) {
        return String.format(Locale.ROOT, "%." + decimalCount + "f", value);
    }

    private record Span(
            Map<String, Report.ClassSummary> classes,
            @Nullable Double workRatio) {}
}
