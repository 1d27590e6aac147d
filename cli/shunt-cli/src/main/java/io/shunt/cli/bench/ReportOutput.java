package io.shunt.cli.bench;

import static io.shunt.bench.page.Formats.formatNumber;
import static io.shunt.bench.page.Formats.formatRanking;
import static io.shunt.bench.page.Formats.formatRatio;
import static io.shunt.bench.page.Formats.formatShare;

import io.shunt.bench.RunPlan;
import io.shunt.bench.page.Formats;
import io.shunt.cli.TextTable;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** The output of a command that produces the report of one run. */
public final class ReportOutput {
    private static final int MAX_PRINTED_VIOLATION_COUNT = 10;
    private static final double MIN_PRINTED_PACKET_SHARE = 0.02;

    private ReportOutput() {}

    /** Creates the directory of {@code file}, and fails before a long run if the file cannot be written. */
    public static void prepareFile(Path file) throws IOException {
        Path directory = Files.createDirectories(
                Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file));
        if (Files.isDirectory(file) || !Files.isWritable(Files.exists(file) ? file : directory)) {
            throw new IOException(file + " cannot be written");
        }
    }

    /** Prints the main figures, warnings and violations, and returns the exit status. */
    public static int printSummary(Report report, CommandLine commandLine) {
        PrintWriter output = commandLine.getOut();
        output.println(TextTable.escapeText("%s, policy %s, seed %d, %d processes"
                .formatted(report.workload(), report.policy(), report.seed(), report.processCount())));
        var table = new TextTable(
                "SPAN",
                "CLASS",
                "QUERIES",
                "MISSED",
                "FLOOR",
                "RATE",
                "WORST SECOND",
                "P50 MS",
                "P99 MS",
                "P99.9 MS",
                "WORK RATIO",
                "CAUSES");
        addRows(table, "run", report.classes(), report.workRatio());
        report.windows().forEach((name, window) -> {
            if (window.forS() > 0) {
                addRows(table, name, window.classes(), window.workRatio());
            }
        });
        output.print(table.format());
        output.printf(
                Locale.ROOT,
                "replans %d, unconfirmed stores %s, rule acknowledgement p50 %.0f ms and max %.0f ms, send lag p99.9 %.1f ms%n",
                report.replans(),
                formatShare(report.unconfirmedStoreRate()),
                report.ruleAckMs().p50(),
                report.ruleAckMs().max(),
                report.sendLagMs().p999());
        Report.Cpu cpu = report.cpuS();
        if (cpu.total() > 0) {
            output.printf(
                    Locale.ROOT,
                    "CPU seconds: nodes %.1f (%.0f us per scan), stand-in %.1f, load generator %.1f, steal %.1f%n",
                    cpu.total(),
                    report.load().cpuUsPerScan(),
                    cpu.standIn(),
                    cpu.loadGenerator(),
                    cpu.steal());
            describeOverhead(report).forEach(output::println);
        }
        Report.Reuse reuse = report.reuse();
        if (reuse.enabled()) {
            output.printf(
                    "reuse: score hit rate %s, verdict hit rate %s%n",
                    formatRatio(reuse.scoreHitRate()), formatRatio(reuse.verdictHitRate()));
        }
        Report.Checked checked = report.checked();
        output.printf(
                "checked %d results with %d rows, required %s of the swept rows, %d lagged and %d audited rows: %d violations%n",
                checked.queries(),
                checked.rows(),
                formatShare(Objects.requireNonNullElse(checked.requiredShare(), 0.0)),
                checked.laggedRows(),
                checked.auditedRows(),
                checked.violations());
        if (report.settings().containsKey(RunPlan.TRACES_SETTING)) {
            report.timeProfiles().forEach(profile -> output.print(ProfileTables.formatProfile(profile)));
        } else {
            report.timeProfiles().stream()
                    .limit(1)
                    .filter(run -> run.loadGroups().size() > 1)
                    .forEach(run -> output.print(ProfileTables.formatLoadGroups(run)));
        }
        output.flush();
        PrintWriter errors = commandLine.getErr();
        printWarnings(report, commandLine);
        report.violations().stream()
                .limit(MAX_PRINTED_VIOLATION_COUNT)
                .forEach(violation -> errors.println("violation: " + TextTable.escapeText(violation)));
        return report.violations().isEmpty() ? 0 : 1;
    }

    static void printWarnings(Report report, CommandLine commandLine) {
        report.warnings().forEach(warning -> commandLine.getErr().println("warning: " + TextTable.escapeText(warning)));
    }

    /** Returns one line on the engine's CPU time and one on the packets. */
    public static Stream<String> describeOverhead(Report report) {
        Map<String, Double> rates = new TreeMap<>(report.packetsPerS());
        double totalRate =
                rates.values().stream().mapToDouble(Double::doubleValue).sum();
        rates.values().removeIf(rate -> rate < MIN_PRINTED_PACKET_SHARE * totalRate);
        String roles = report.engineCpuShare().entrySet().stream()
                .map(role -> String.format(
                        Locale.ROOT,
                        "%s %.0f%% of %.2f",
                        role.getKey(),
                        100 * role.getValue(),
                        report.cpuS().byRole().getOrDefault(role.getKey(), 0.0) / report.durationS()))
                .collect(Collectors.joining(", "));
        return Stream.of(
                        "engine's share of busy cores: " + roles,
                        formatNumber(totalRate) + " packets/s: " + formatRanking(rates, Formats::formatNumber))
                .map(TextTable::escapeText);
    }

    private static void addRows(
            TextTable table, String span, Map<String, Report.ClassSummary> classes, @Nullable Double workRatio) {
        classes.forEach((name, summary) -> table.addRow(
                span,
                name,
                summary.queries(),
                summary.missed(),
                summary.floorMissed(),
                formatShare(summary.missRate()),
                formatShare(summary.worstSecondMissRate()),
                formatNumber(summary.latencyMs().p50()),
                formatNumber(summary.latencyMs().p99()),
                formatNumber(summary.latencyMs().p999()),
                formatRatio(workRatio),
                formatRanking(summary.causes(), String::valueOf)));
    }
}
