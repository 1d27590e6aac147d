package io.shunt.cli;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import io.shunt.checker.StandInScore;
import io.shunt.client.ShuntClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares queries that are replanned at each checkpoint with the same queries under {@code static}. That policy can still revise a
 * plan on a busy machine, so its rows are compared with the specified ones.
 */
class ForcedReplanIT {
    private static final String STATIC_POLICY = "policy: \"static\"";

    @SuppressWarnings("TimeInStaticInitializer") // Every run must screen the same rows, inside the retention.
    private static final Instant SCANNED_AT = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    private static final List<Scan> SCANS = IntStream.range(0, 400)
            .mapToObj(index -> Scan.builder("intake-" + index % 3, "" + index, SCANNED_AT, "parcel-" + index)
                    .weightG((long) index)
                    .description(index % 7 == 0 ? "carved ivory" : "books")
                    .build())
            .toList();

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(TestCluster.createSmallSpec()
            .setNodeCounts(3, 2, 1, 1, 1)
            .setStandInCosts(300, 600)
            // The sweep must compute the rows that the screen has just computed.
            .setReuseCacheMib(0)
            .setPolicy("static", Map.of()));

    private static String staticClusterFile;
    private static QueryResult expectedScreen;
    private static QueryResult expectedSweep;

    @BeforeAll
    static void runWithoutForcedReplans() throws Exception {
        List<Rule> rules = List.of(
                TestCluster.IVORY_RULE,
                new Rule(
                        "risky",
                        Action.INSPECT,
                        "",
                        Conditions.builder().minScore(700).minWeightG(100L).build()));
        ShuntClient client = CLUSTER.getClient();
        long ruleVersion = TestCluster.publishRules(client, rules);
        client.store(SCANS, TestCluster.TIMEOUT).get();
        expectedScreen = screen(client);
        expectedSweep = sweep(client);
        staticClusterFile = Files.readString(getClusterFile());

        assertSpecifiedResult(expectedScreen, ruleVersion);
        assertSpecifiedResult(expectedSweep, ruleVersion);
    }

    private static void assertSpecifiedResult(QueryResult result, long ruleVersion) {
        assertThat(result.ruleVersion()).isEqualTo(ruleVersion);
        assertThat(result.rows())
                .extracting(
                        ResultRow::station, ResultRow::id, ResultRow::verdict, ResultRow::ruleIds, ResultRow::scores)
                .containsExactlyInAnyOrderElementsOf(
                        SCANS.stream().map(ForcedReplanIT::computeExpectedRow).toList());
        assertThat(result.verdictCounts())
                .containsOnlyKeys(Verdict.values())
                .isEqualTo(result.rows().stream().collect(groupingBy(ResultRow::verdict, counting())));
        assertThat(result.ruleCounts())
                .isEqualTo(result.rows().stream()
                        .flatMap(row -> row.ruleIds().stream())
                        .collect(groupingBy(ruleId -> ruleId, counting())));
    }

    private static Tuple computeExpectedRow(Scan scan) {
        int score = StandInScore.forName(Conditions.DEFAULT_SCORER).score(scan);
        List<String> ruleIds = new ArrayList<>();
        if (scan.description().contains("ivory")) {
            ruleIds.add("ivory");
        }
        if (score >= 700 && scan.weightG() >= 100) {
            ruleIds.add("risky");
        }
        Verdict verdict =
                ruleIds.contains("ivory") ? Verdict.BLOCK : ruleIds.isEmpty() ? Verdict.CLEAR : Verdict.INSPECT;
        return tuple(scan.station(), scan.id(), verdict, ruleIds, Map.of(Conditions.DEFAULT_SCORER, score));
    }

    @ParameterizedTest
    @ValueSource(strings = {"input", "scored", "joined"})
    void replanningChangesNoRowVerdictOrVersion(String checkpoint) throws Exception {
        CLUSTER.getProcesses().stop(List.of("coordinator-0"));
        Files.writeString(
                getClusterFile(), staticClusterFile.replace(STATIC_POLICY, "policy: replan-at-" + checkpoint));
        CLUSTER.start("coordinator-0");

        try (ShuntClient client = CLUSTER.getDirectory().connectClient()) {
            assertReplannedToSameResult(screen(client), expectedScreen, checkpoint);
            assertReplannedToSameResult(sweep(client), expectedSweep, checkpoint);
        }
    }

    private static void assertReplannedToSameResult(QueryResult actual, QueryResult expected, String checkpoint) {
        assertThat(actual.explanation().revisions())
                .anyMatch(revision -> revision.reason().equalsIgnoreCase("forced at checkpoint " + checkpoint));
        assertThat(actual.rows()).containsExactlyInAnyOrderElementsOf(expected.rows());
        assertThat(actual.ruleVersion()).isEqualTo(expected.ruleVersion());
        assertThat(actual.verdictCounts()).isEqualTo(expected.verdictCounts());
        assertThat(actual.ruleCounts()).isEqualTo(expected.ruleCounts());
    }

    private static QueryResult screen(ShuntClient client) throws Exception {
        return client.screen(new ScreenRequest(SCANS, TestCluster.TIMEOUT, true))
                .get()
                .result();
    }

    private static QueryResult sweep(ShuntClient client) throws Exception {
        return client.sweep(new SweepRequest(
                        SCANNED_AT, SCANNED_AT.plusSeconds(1), null, null, true, TestCluster.TIMEOUT, true))
                .get();
    }

    private static Path getClusterFile() {
        return CLUSTER.getDirectory().getRoot().resolve("cluster.yaml");
    }
}
