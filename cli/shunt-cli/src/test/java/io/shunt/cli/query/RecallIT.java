package io.shunt.cli.query;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Explanation;
import io.shunt.api.Limits;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.checker.ChangeRecord;
import io.shunt.checker.CheckerSettings;
import io.shunt.checker.ClientClocks;
import io.shunt.checker.HistoryChecker;
import io.shunt.cli.TestCluster;
import io.shunt.json.ResultJson;
import io.shunt.node.config.ClusterSpec;
import io.shunt.workload.generator.ScanGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Recalls on real processes, which the checker compares with whole evaluations under every version. */
class RecallIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(new ClusterSpec().setNodeCounts(4, 2, 0, 1, 1).setStandInCosts(0, 0));

    private static final List<Scan> SCANS = new ArrayList<>();
    private static final List<ChangeRecord> CHANGES = new ArrayList<>();

    /** One station has more scans than a slice holds, and half of them are in one second. */
    @BeforeAll
    static void storeScansAndChangeRules() {
        Instant start = Instant.now().minusSeconds(300);
        for (int index = 0; index < 80_000; index++) {
            SCANS.add(Scan.builder(
                            index % 9 == 0 ? "intake-1" : "intake-0",
                            Integer.toString(index),
                            start.plusMillis(index % 2L * index),
                            "P" + index)
                    .description(index % 101 == 0 ? "carved ivory" : index % 103 == 0 ? "rhino horn" : "books")
                    .weightG(index % 1_000L)
                    .build());
        }
        for (int index = 0; index < SCANS.size(); index += 10_000) {
            CLUSTER.getClient()
                    .store(SCANS.subList(index, index + 10_000), TestCluster.TIMEOUT)
                    .join();
        }
        Rule horn = new Rule(
                "horn", Action.BLOCK, "", Conditions.builder().keyword("horn").build());
        changeRules(
                List.of(),
                horn,
                new Rule(
                        "heavy",
                        Action.INSPECT,
                        "",
                        Conditions.builder().minWeightG(700L).build()),
                new Rule(
                        "oversize",
                        Action.BLOCK,
                        "",
                        Conditions.builder().minWeightG(900L).build()));
        changeRules(
                List.of(),
                new Rule(
                        "risky",
                        Action.INSPECT,
                        "",
                        Conditions.builder().minScore(990).build()));
        changeRules(
                List.of("horn"),
                new Rule(
                        "ivory",
                        Action.BLOCK,
                        "",
                        Conditions.builder().keyword("ivory").build()));
        changeRules(List.of(), horn);
    }

    @Test
    void shipsOnlyCandidatesUntilTheDeltaMatchesEveryRow() {
        QueryResult selective = assertRecallIsExact(2, startRecall(2));
        QueryResult broad = assertRecallIsExact(1, startRecall(1));

        // A horn was blocked under version 2 too, but passed under version 3.
        assertThat(selective.rows())
                .anyMatch(row -> row.ruleIds().equals(List.of("horn")) && row.previousVerdict() == Verdict.BLOCK);
        Explanation.Reuse reuse = selective.explanation().reuse();
        assertThat(selective.explanation().attempts().stream()
                                .filter(attempt -> attempt.operator().endsWith("join"))
                                .mapToInt(attempt -> attempt.committedRowCount())
                                .sum()
                        + reuse.cachedRowCount()
                        + reuse.rebasedRowCount())
                .isEqualTo(SCANS.stream()
                        .filter(scan -> !scan.description().equals("books"))
                        .count());
        assertThat(selective.explanation().revisions())
                .noneMatch(revision -> revision.reason().contains("delta filter"));
        assertThat(broad.explanation().revisions())
                .anyMatch(revision ->
                        revision.reason().contains("site of the delta filter: coordinator replaces replica"));
        assertThat(assertRecallIsExact(4, startRecall(4)).rows()).isEmpty();
    }

    @Test
    void countsResentRowsOnceAndMovesTheSlicesOfFailedReplicas() throws Exception {
        // A restarted replica has no cache, so it stores a resent row twice.
        List<String> intakeIds = List.of("intake-0", "intake-1", "intake-2", "intake-3");
        CLUSTER.getProcesses().kill(intakeIds);
        CLUSTER.start(intakeIds.toArray(String[]::new));
        CLUSTER.getClient().store(SCANS.subList(0, 5_000), TestCluster.TIMEOUT).join();

        CLUSTER.getProcesses().pause("intake-0");
        CompletableFuture<QueryResult> recall = startRecall(2);
        CLUSTER.getProcesses().kill(List.of("intake-2"));
        try {
            assertRecallIsExact(2, recall);
        } finally {
            CLUSTER.getProcesses().resume("intake-0");
            CLUSTER.start("intake-2");
        }
    }

    @Test
    void jobListsTheRowsOfARecallOverHttpAndTheCommandLine() throws Exception {
        ApiCaller api = ApiCaller.create(CLUSTER, "coordinator-0");
        List<String> expectedRows = assertRecallIsExact(1, startRecall(1)).rows().stream()
                .map(row -> row.parcel() + ResultJson.formatVerdict(row.previousVerdict()))
                .sorted()
                .toList();

        String recallId = api.post("/v1/recalls", "{\"since_version\": 1}")
                .assertSuccess()
                .get("recall_id")
                .asString();
        String output = CLUSTER.run("recalls", "show", recallId, "--wait").output();

        assertThat(output)
                .contains("succeeded. Rows: 80000 (%d changed). Rule version: 4".formatted(expectedRows.size()));
        List<String> rows = new ArrayList<>();
        for (String query = ""; query != null; ) {
            JsonNode page = api.get("/v1/recalls/" + recallId + query).assertSuccess();
            page.get("rows")
                    .forEach(row -> rows.add(row.get("parcel").asString()
                            + row.get("previous_verdict").asString()));
            query = page.has("cursor") ? "?cursor=" + page.get("cursor").asString() : null;
        }
        assertThat(rows.stream().sorted().toList()).hasSizeGreaterThan(1_000).isEqualTo(expectedRows);
        assertThat(api.get("/v1/recalls").assertSuccess().at("/recalls/0/state").asString())
                .isEqualTo("succeeded");
        assertThat(api.delete("/v1/recalls/" + recallId)
                        .assertSuccess()
                        .get("state")
                        .asString())
                .isEqualTo("succeeded");
        api.get("/v1/recalls/0123456789abcdef").assertError(404, "NOT_FOUND");
        api.post("/v1/recalls", "{\"since_version\": 1, \"deadline_ms\": 1}").assertError(400, "INVALID_ARGUMENT");
        assertThat(CLUSTER.run("recalls", "start", "--since-version", "4", "--wait", "--json")
                        .output())
                .contains("\"rows\":[]");
        assertThat(CLUSTER.run("recalls", "list").output()).contains(recallId);
    }

    @Test
    void answersAlikeOverHttpTheGatewayAndTheCommandLine() throws Exception {
        ApiCaller api = ApiCaller.create(CLUSTER, "coordinator-0");
        String body = "{\"since_version\": 3, \"stations\": [\"intake-1\"]}";
        List<String> expectedRows = startRecall(3).join().rows().stream()
                .filter(row -> row.station().equals("intake-1"))
                .map(row -> row.parcel() + ResultJson.formatVerdict(row.previousVerdict()))
                .toList();

        for (JsonNode result : List.of(
                api.post("/v1/recall", body).assertSuccess(),
                postToGateway("/v1/recall", body),
                ApiCaller.JSON.readTree(CLUSTER.run("recall", "--since-version", "3", "--station", "intake-1", "--json")
                        .output()))) {
            assertThat(result.get("row_count").asInt()).isEqualTo(Math.ceilDiv(SCANS.size(), 9));
            assertThat(result.has("verdict_counts")).isFalse();
            assertThat(result.get("rows")
                            .valueStream()
                            .map(row -> row.get("parcel").asString()
                                    + row.get("previous_verdict").asString()))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(expectedRows);
        }
        api.post("/v1/recall", "{}").assertError(400, "INVALID_ARGUMENT");
        api.post("/v1/recall", "{\"since_version\": 3, \"from\": \"2020-01-01T00:00:00Z\"}")
                .assertError(400, "OUTSIDE_RETENTION");
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 5})
    void refusesAVersionThatDoesNotExist(long sinceVersion) {
        assertThatThrownBy(startRecall(sinceVersion)::join)
                .hasMessageContaining("since_version=%d, expected 1 to 4", sinceVersion);
    }

    private static JsonNode postToGateway(String path, String body) throws Exception {
        Process gateway = TestCluster.createCommandProcess(
                        "gateway",
                        "--port",
                        "0",
                        "--dir",
                        CLUSTER.getDirectory().getRoot().toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            String baseUrl = gateway.inputReader().readLine().replace("Listening on ", "");
            return new ApiCaller(baseUrl, CLUSTER.getDirectory().readToken())
                    .post(path, body)
                    .assertSuccess();
        } finally {
            gateway.destroy();
            gateway.waitFor();
        }
    }

    private static void changeRules(List<String> deletedIds, Rule... upserts) {
        var change = new RuleChange(List.of(upserts), deletedIds, false, "", null, null, false);
        CHANGES.add(new ChangeRecord(
                change,
                0,
                1,
                CLUSTER.getClient().changeRules(change, TestCluster.TIMEOUT).join()));
    }

    private static CompletableFuture<QueryResult> startRecall(long sinceVersion) {
        return CLUSTER.getClient()
                .recall(new RecallRequest(
                        sinceVersion, null, null, null, Limits.MAX_DEADLINE, true, false, OnScoreError.FAIL, null));
    }

    private static QueryResult assertRecallIsExact(long sinceVersion, CompletableFuture<QueryResult> recall) {
        var checker = new HistoryChecker(
                new CheckerSettings(
                        Map.of(Conditions.DEFAULT_SCORER, ScanGenerator.SCORER),
                        ClientClocks.SINGLE_HOST,
                        Duration.ofHours(1),
                        Duration.ZERO,
                        true),
                CHANGES,
                List.of());
        checker.startStore(1, 2, SCANS).confirm(3);
        checker.startRecall(1, SECONDS.toNanos(1), new RecallRequest(sinceVersion, Limits.MAX_DEADLINE))
                .complete(SECONDS.toNanos(2), recall.join());
        assertThat(checker.finish().violations()).isEmpty();
        assertThat(recall.join().rowCount()).isEqualTo(SCANS.size());
        return recall.join();
    }
}
