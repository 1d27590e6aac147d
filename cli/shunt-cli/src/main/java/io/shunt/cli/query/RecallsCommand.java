package io.shunt.cli.query;

import static java.util.Objects.requireNonNullElse;

import io.shunt.api.ErrorCode;
import io.shunt.api.OnScoreError;
import io.shunt.api.RecallJob;
import io.shunt.api.RecallJobPage;
import io.shunt.api.RecallJobRequest;
import io.shunt.api.ShuntException;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.client.RecallJobs;
import io.shunt.client.ShuntClient;
import io.shunt.json.JsonOutput;
import io.shunt.json.RecallJobJson;
import io.shunt.json.ResultJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JsonGenerator;

/** {@code shunt recalls}. */
@Command(name = "recalls", description = "Runs recalls without a deadline, as jobs of the cluster.")
public final class RecallsCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final String JSON_DESCRIPTION = "Print each page of the result on one line, as the HTTP API does.";

    @Spec
    private CommandSpec spec;

    @Command(name = "start", description = "Starts a job, and prints its id.")
    void startJob(
            @Option(
                            names = "--since-version",
                            paramLabel = "N",
                            description = "The version to compare the active one with.")
                    @Nullable
                    Long sinceVersion,
            @Option(
                            names = "--since-scorer-digest",
                            paramLabel = "DIGEST",
                            description = "The scorers to compare the active ones with.")
                    @Nullable
                    String sinceScorerDigest,
            @Mixin RecallOptions scope,
            @Option(names = "--include-scans", description = "Keep each listed row's scan, for --json.")
                    boolean includesScans,
            @Option(names = "--match-details", description = "Keep the field and the item by which each rule matched.")
                    boolean matchDetails,
            @Option(
                            names = "--on-score-error",
                            paramLabel = "fail|list",
                            defaultValue = "fail",
                            description =
                                    "Whether a scan that no worker can score fails the job, or is listed without a verdict. Default: fail.")
                    OnScoreError onScoreError,
            @Option(names = "--wait", description = "Wait for the job, and print its result.") boolean waits,
            @Option(names = "--json", description = JSON_DESCRIPTION) boolean isJson,
            @Mixin ConnectionOptions connection)
            throws IOException, InterruptedException {
        Instant now = Instant.now();
        var request = new RecallJobRequest(
                sinceVersion,
                sinceScorerDigest,
                scope.findFrom(now),
                scope.findTo(now),
                scope.findStations(),
                includesScans,
                onScoreError,
                scope.ignoresScorerChange(),
                matchDetails);
        try (ShuntClient client = connection.createClient()) {
            QueryOptions.awaitConnection(client);
            String recallId =
                    client.getRecallJobs().startJob(request, TIMEOUT).join().recallId();
            if (waits) {
                spec.commandLine().getErr().printf("Started job %s%n", recallId).flush();
                printJob(client.getRecallJobs(), awaitEnd(client.getRecallJobs(), recallId), isJson);
            } else {
                getOutput()
                        .printf(isJson ? "{\"recall_id\":\"%s\"}%n" : "%s%n", recallId)
                        .flush();
            }
        }
    }

    @Command(
            name = "show",
            description =
                    "Prints a job's state, and its result if it has succeeded. It fails if the job has failed or was cancelled.")
    void showJob(
            @Parameters(paramLabel = "ID", description = "The job.") String recallId,
            @Option(names = "--wait", description = "Wait until the job has ended.") boolean waits,
            @Option(names = "--json", description = JSON_DESCRIPTION) boolean isJson,
            @Mixin ConnectionOptions connection)
            throws IOException, InterruptedException {
        try (ShuntClient client = connection.createClient()) {
            QueryOptions.awaitConnection(client);
            RecallJobs jobs = client.getRecallJobs();
            printJob(
                    jobs,
                    waits
                            ? awaitEnd(jobs, recallId)
                            : jobs.getJob(recallId, null, TIMEOUT).join(),
                    isJson);
        }
    }

    @Command(name = "list", description = "Lists the running jobs, and those that ended last.")
    void listJobs(@Mixin ConnectionOptions connection) throws IOException {
        var table = new TextTable("ID", "STATE", "PROGRESS", "LISTED", "CREATED", "AUTHOR", "MESSAGE");
        try (ShuntClient client = connection.createClient()) {
            QueryOptions.awaitConnection(client);
            for (RecallJob job : client.getRecallJobs().listJobs(TIMEOUT).join()) {
                table.addRow(
                        job.recallId(),
                        RecallJobJson.formatState(job.state()),
                        Math.round(100 * job.progress()) + "%",
                        Long.toString(job.listedRowCount()),
                        job.createdAt().truncatedTo(ChronoUnit.SECONDS).toString(),
                        job.author(),
                        job.message());
            }
        }
        getOutput().printf("%s%n", table.format()).flush();
    }

    @Command(name = "cancel", description = "Cancels a running job.")
    void cancelJob(
            @Parameters(paramLabel = "ID", description = "The job.") String recallId,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (ShuntClient client = connection.createClient()) {
            QueryOptions.awaitConnection(client);
            getOutput()
                    .printf(
                            "%s%n",
                            formatSummary(client.getRecallJobs()
                                    .cancelJob(recallId, TIMEOUT)
                                    .join()))
                    .flush();
        }
    }

    /** The job outlasts an outage of the cluster, and so does this wait. */
    private RecallJobPage awaitEnd(RecallJobs jobs, String recallId) throws InterruptedException {
        for (String previousLine = ""; ; Thread.sleep(POLL_INTERVAL)) {
            String line;
            try {
                RecallJobPage page = jobs.getJob(recallId, null, TIMEOUT).join();
                if (page.job().state() != RecallJob.State.RUNNING) {
                    return page;
                }
                line = formatSummary(page.job());
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof ShuntException failure && isTransient(failure.getCode()))) {
                    throw e;
                }
                line = "Retrying after " + failure.getCode();
            }
            if (!line.equals(previousLine)) {
                spec.commandLine().getErr().printf("%s%n", line).flush();
            }
            previousLine = line;
        }
    }

    private static boolean isTransient(ErrorCode code) {
        return switch (code) {
            case OVERLOADED, CATALOG_UNAVAILABLE, INPUT_UNAVAILABLE, DEADLINE_EXCEEDED -> true;
            default -> false;
        };
    }

    private void printJob(RecallJobs jobs, RecallJobPage firstPage, boolean isJson) {
        RecallJob job = firstPage.job();
        RecallJobPage page = firstPage;
        printPage(page, isJson);
        while (page.cursor() != null) {
            page = jobs.getJob(job.recallId(), page.cursor(), TIMEOUT).join();
            printPage(page, isJson);
        }
        if (job.state() == RecallJob.State.FAILED || job.state() == RecallJob.State.CANCELLED) {
            throw new ShuntException(
                    requireNonNullElse(job.errorCode(), ErrorCode.INVALID_ARGUMENT), formatSummary(job));
        }
        if (!isJson) {
            getOutput().printf("%s%n", formatSummary(job)).flush();
        }
    }

    private void printPage(RecallJobPage page, boolean isJson) {
        if (!isJson) {
            QueryOptions.printRows(getOutput(), page.rows(), page.failedRows());
            return;
        }
        try (JsonGenerator json = JsonOutput.createGenerator(getOutput())) {
            json.writeStartObject();
            if (page.job().state() == RecallJob.State.SUCCEEDED) {
                RecallJobJson.writePageFields(json, page);
                JsonOutput.writeArray(json, "rows", page.rows(), ResultJson::writeRow);
            } else {
                RecallJobJson.writeJobFields(json, page.job());
            }
            json.writeEndObject();
        }
        getOutput().printf("%n").flush();
    }

    private static String formatSummary(RecallJob job) {
        String summary = "Job %s: %s".formatted(job.recallId(), RecallJobJson.formatState(job.state()));
        return job.state() == RecallJob.State.SUCCEEDED
                ? summary
                        + ". Rows: %d (%d changed). Rule version: %d. Scorer digest: %s."
                                .formatted(job.rowCount(), job.listedRowCount(), job.ruleVersion(), job.scorerDigest())
                : "%s at %d%%. %s"
                        .formatted(summary, Math.round(100 * job.progress()), TextTable.escapeText(job.message()))
                        .strip();
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}
