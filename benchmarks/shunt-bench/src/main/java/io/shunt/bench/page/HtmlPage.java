package io.shunt.bench.page;

import static io.shunt.bench.page.Formats.escapeMarkup;
import static io.shunt.bench.page.Formats.formatNumber;
import static io.shunt.bench.page.Formats.formatShare;

import io.shunt.workload.report.Report;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Renders runs as one HTML file, with no script and no external resource. */
public final class HtmlPage {
    private static final String HEAD = """
            <!doctype html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
            <title>Shunt benchmark report</title>
            <style>
            body { font: 14px/1.45 system-ui, sans-serif; color: #222; background: #fff; max-width: 1340px; margin: 2em auto; padding: 0 1em }
            h2 { margin-top: 2em; border-bottom: 1px solid #ccc }
            .table { overflow-x: auto; margin: 1em 0 }
            table { border-collapse: collapse; font-variant-numeric: tabular-nums }
            th, td { padding: .25em .8em; text-align: left; vertical-align: top; border-bottom: 1px solid #e4e4e4 }
            .charts { display: grid; grid-template-columns: repeat(auto-fill, minmax(min(520px, 100%), 1fr)); gap: 1em; align-items: start }
            .problem { color: #a31515 }
            summary { cursor: pointer }
            </style>
            <h1>Shunt benchmark report</h1>
            """;

    private final StringBuilder html = new StringBuilder(HEAD);

    private HtmlPage() {}

    /** Renders the result of {@link RunGroup#groupByScenario}. */
    public static String render(Map<String, List<RunGroup>> scenarios) {
        var page = new HtmlPage();
        List<Chart> loadCharts = Charts.createLoadCharts(scenarios);
        if (!loadCharts.isEmpty()) {
            page.appendElement("h2", "Miss rate against load");
            page.appendCharts(loadCharts);
        }
        scenarios.forEach(page::appendScenario);
        return page.html.append("</html>\n").toString();
    }

    private void appendScenario(String scenario, List<RunGroup> groups) {
        appendElement("h2", scenario);
        appendTable(RunGroup.HEADINGS, RunGroup.createRows(groups));
        appendCharts(Charts.createTimeCharts(groups));
        appendCharts(groups.stream()
                .map(group ->
                        Charts.createRackChart(group.getPolicy(), group.runs().getFirst()))
                .toList());
        appendTable(
                List.of(
                        "Policy",
                        "Seed",
                        "Replans",
                        "Unconfirmed stores",
                        "Prompt errors",
                        "Max rule ack ms",
                        "Send lag p99.9 ms",
                        "CPU µs per scan",
                        "Steal s",
                        "Checked rows"),
                groups.stream()
                        .flatMap(group -> group.runs().stream().map(run -> createRunRow(group, run)))
                        .toList());
        groups.forEach(group ->
                group.runs().forEach(run -> appendProblems(group.getPolicy() + ", seed " + run.seed(), run)));
    }

    private static List<String> createRunRow(RunGroup group, Report run) {
        return List.of(
                group.getPolicy(),
                Long.toString(run.seed()),
                Long.toString(run.replans()),
                formatShare(run.unconfirmedStoreRate()),
                formatShare(run.promptErrorRate()),
                formatNumber(run.ruleAckMs().max()),
                formatNumber(run.sendLagMs().p999()),
                formatNumber(run.load().cpuUsPerScan()),
                formatNumber(run.cpuS().steal()),
                Long.toString(run.checked().rows()));
    }

    private void appendProblems(String label, Report run) {
        html.append("<div class='problem'>");
        run.violations().forEach(violation -> appendElement("p", label + ": violation of " + violation));
        run.warnings().forEach(warning -> appendElement("p", label + ": " + warning));
        html.append("</div>");
        if (run.misses().isEmpty()) {
            return;
        }
        html.append("<details>");
        appendElement("summary", label + ": " + run.misses().size() + " listed misses");
        appendTable(
                List.of("At s", "Class", "Deadline ms", "Latency ms", "Input", "Cause", "Code", "Message", "Faults"),
                run.misses().stream()
                        .map(miss -> List.of(
                                String.format(Locale.ROOT, "%.3f", miss.atS()),
                                miss.queryClass(),
                                formatNumber(miss.deadlineMs()),
                                formatNumber(miss.latencyMs()),
                                miss.input(),
                                miss.attribution().describe(),
                                miss.code(),
                                miss.message(),
                                String.join("; ", miss.faults())))
                        .toList());
        html.append("</details>\n");
    }

    private void appendCharts(List<Chart> charts) {
        html.append("<div class='charts'>");
        charts.forEach(chart -> html.append(Chart.renderColumn(List.of(chart))));
        html.append("</div>\n");
    }

    private void appendTable(List<String> headings, List<List<String>> rows) {
        html.append("<div class='table'><table><tr>");
        headings.forEach(heading -> appendElement("th", heading));
        for (List<String> row : rows) {
            html.append("</tr>\n<tr>");
            row.forEach(cell -> appendElement("td", cell));
        }
        html.append("</tr></table></div>\n");
    }

    private void appendElement(String tag, String text) {
        html.append("<%s>%s</%s>".formatted(tag, escapeMarkup(text), tag));
    }
}
