package io.shunt.cli.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.bench.page.Charts;
import io.shunt.bench.page.HtmlPage;
import io.shunt.bench.page.RunGroup;
import io.shunt.cli.TextTable;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt report}. */
@Command(name = "report", description = "Compares benchmark runs, and pools those that differ only in their seed.")
public final class ReportCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec command;

    @Parameters(arity = "1..*", paramLabel = "REPORT", description = "JSON reports of bench or simulate.")
    private List<Path> reportFiles = new ArrayList<>();

    @Option(names = "--html", paramLabel = "FILE", description = "Also writes a self-contained page with charts.")
    private @Nullable Path htmlFile;

    @Option(
            names = "--load-plot",
            paramLabel = "FILE",
            description = "Also writes each policy's miss rate against load as SVG, from runs at several scan rates.")
    private @Nullable Path loadPlotFile;

    @Override
    public Integer call() throws IOException {
        List<Report> reports = new ArrayList<>();
        for (Path file : reportFiles) {
            reports.add(Json.read(file, Report.class));
        }
        PrintWriter output = requireNonNull(command).commandLine().getOut();
        Map<String, List<RunGroup>> scenarios = RunGroup.groupByScenario(reports);
        scenarios.forEach((scenario, groups) -> {
            var table = new TextTable(RunGroup.HEADINGS.toArray(String[]::new));
            RunGroup.createRows(groups).forEach(row -> table.addRow(row.toArray()));
            output.println(TextTable.escapeText(scenario));
            output.println(table.format());
        });
        for (int index = 0; index < reports.size(); index++) {
            for (String warning : reports.get(index).warnings()) {
                output.println(TextTable.escapeText(reportFiles.get(index) + ": " + warning));
            }
        }
        if (htmlFile != null) {
            ReportOutput.prepareFile(htmlFile);
            Files.writeString(htmlFile, HtmlPage.render(scenarios));
        }
        if (loadPlotFile != null) {
            String svg = Charts.renderLoadPlot(scenarios);
            ReportOutput.prepareFile(loadPlotFile);
            Files.writeString(loadPlotFile, svg);
        }
        return 0;
    }
}
