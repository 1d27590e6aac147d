package io.shunt.cli.query;

import io.shunt.api.FailedRow;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Verdict;
import io.shunt.cli.MatchText;
import io.shunt.cli.TextTable;
import io.shunt.client.ShuntClient;
import io.shunt.json.JsonOutput;
import io.shunt.json.ResultJson;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonGenerator;

/** The options that {@code screen}, {@code sweep} and {@code recall} share, and the output that they select. */
final class QueryOptions {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    @Option(
            names = "--deadline-ms",
            paramLabel = "MS",
            defaultValue = "30000",
            description = "The time for the query, once connected. Default: ${DEFAULT-VALUE}.")
    private long deadlineMillis;

    @Option(names = "--explain", description = "Also show the plan, its revisions and a timeline of the attempts.")
    private boolean explain;

    @Option(
            names = "--on-score-error",
            paramLabel = "fail|list",
            description =
                    "Whether a scan that no worker can score fails the query, or is listed without a verdict. Default: fail.")
    private OnScoreError onScoreError = OnScoreError.FAIL;

    @Option(names = "--match-details", description = "Also show the field and the item by which each rule matched.")
    private boolean matchDetails;

    @Option(names = "--json", description = "Print the result as the HTTP API does.")
    private boolean json;

    /** Waits for a coordinator, so that a short deadline is not spent on connecting and a stopped cluster fails early. */
    static void awaitConnection(ShuntClient client) {
        client.discover(CONNECT_TIMEOUT).join();
    }

    Duration getDeadline() {
        return Duration.ofMillis(deadlineMillis);
    }

    boolean isExplained() {
        return explain;
    }

    boolean hasMatchDetails() {
        return matchDetails;
    }

    OnScoreError getOnScoreError() {
        return onScoreError;
    }

    /** Prints a result. A sweep has no {@code stored}. */
    void printResult(PrintWriter output, QueryResult result, @Nullable Boolean stored) {
        if (json) {
            try (JsonGenerator generator = JsonOutput.createGenerator(output)) {
                generator.writeStartObject();
                ResultJson.writeSummaryFields(generator, result, stored);
                JsonOutput.writeArray(generator, "rows", result.rows(), ResultJson::writeRow);
                generator.writeEndObject();
            }
            output.println();
            return;
        }
        printRows(output, result.rows(), result.failedRows());
        output.println(formatSummary(result));
        if (result.explanation() != null) {
            output.println();
            output.print(TimelineRenderer.renderTimeline(result.explanation()));
            output.flush();
        }
    }

    static void printRows(PrintWriter output, List<ResultRow> rows, List<FailedRow> failedRows) {
        if (!rows.isEmpty()) {
            output.println(formatRows(rows));
        }
        if (rows.stream().anyMatch(row -> !row.matches().isEmpty())) {
            output.println(formatMatchDetails(rows));
        }
        if (!failedRows.isEmpty()) {
            output.println(formatFailedRows(failedRows));
        }
    }

    private static String formatRows(List<ResultRow> rows) {
        TextTable table = new TextTable("VERDICT", "PARCEL", "STATION", "ID", "SCORES", "RULES");
        for (ResultRow row : rows) {
            table.addRow(
                    (row.previousVerdict() == null ? "" : ResultJson.formatVerdict(row.previousVerdict()) + " -> ")
                            + ResultJson.formatVerdict(row.verdict()),
                    row.parcel(),
                    row.station(),
                    row.id(),
                    row.scores().entrySet().stream()
                            .map(score -> score.getKey() + "=" + score.getValue())
                            .collect(Collectors.joining(" ")),
                    MatchText.formatRules(
                            new Match(row.verdict(), row.ruleIds(), row.shadowRuleIds(), row.isShadowTruncated())));
        }
        return table.format();
    }

    private static String formatMatchDetails(List<ResultRow> rows) {
        TextTable table = new TextTable("PARCEL", "RULE", "FIELD", "ITEM");
        for (ResultRow row : rows) {
            row.matches().forEach(detail -> table.addRow(row.parcel(), detail.ruleId(), detail.field(), detail.item()));
        }
        return table.format();
    }

    private static String formatFailedRows(List<FailedRow> rows) {
        TextTable table = new TextTable("VERDICT", "PARCEL", "STATION", "ID", "FAILED SCORER", "MESSAGE");
        rows.forEach(row -> table.addRow("none", row.parcel(), row.station(), row.id(), row.scorer(), row.message()));
        return table.format();
    }

    private static String formatSummary(QueryResult result) {
        String counts = result.verdictCounts().isEmpty()
                ? result.rows().size() + " changed"
                : Arrays.stream(Verdict.values())
                        .map(verdict -> result.verdictCounts().getOrDefault(verdict, 0L) + " "
                                + ResultJson.formatVerdict(verdict))
                        .collect(Collectors.joining(", "));
        if (!result.failedRows().isEmpty()) {
            counts += ", " + result.failedRows().size() + " without a verdict";
        }
        return "Rows: %d (%s). Rule version: %d. Replans: %d. Query: %s. Scorer digest: %s."
                .formatted(
                        result.rowCount(),
                        counts,
                        result.ruleVersion(),
                        result.replanCount(),
                        result.queryId(),
                        result.scorerDigest());
    }
}
