package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Limits;
import io.shunt.api.MatchDetail;
import io.shunt.api.NameMatch;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleMode;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.WorkloadParser;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shadow rules and match details, from a client through all kinds of queries. */
class RuleOptionsTest {
    private static final String WORKLOAD = """
            {"name": "rule-options", "seed": 1, "warmup_s": 0, "duration_s": 30,
             "cluster": {"intake": 4, "rule": 2, "mixed": 0, "coordinators": 2, "catalog": 1, "racks": 2,
                         "cpu_limit": {"intake": 1, "rule": 1, "coordinator": 1}},
             "scans": {"rate_per_s": 10, "streams": 4},
             "rules": {"count": 10, "hit_rate": 0.3, "change_every_s": 100, "rules_per_change": 1},
             "cost": {"score_us": 10, "join_us": 10},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Instant SCANNED_AT = Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS);
    private static final Rule BAN = createBan("Velmatek d.o.o.");

    private final Simulation simulation = new Simulation(new Scenario(
            WorkloadParser.parse(WORKLOAD, Map.of()),
            "adaptive",
            Map.of(),
            /* reuseCacheMib= */ 16,
            CostProfile.HIGH,
            true));
    private final SimulatedCluster.Client client = simulation.getCluster().startClient();

    @Test
    void listsAShadowRuleInRowsButInNoVerdictCountOrRecall() {
        long enforcedVersion = replaceRules(List.of(BAN));
        List<Scan> scans = createScans(30);
        assertThat(screen(new ScreenRequest(scans, TIMEOUT)).ruleCounts()).isEqualTo(Map.of("ban", 10L));

        long shadowVersion = changeRules(List.of(BAN.withMode(RuleMode.SHADOW)));

        for (QueryResult result : List.of(screen(new ScreenRequest(scans, TIMEOUT)), sweep(createSweep(true)))) {
            assertThat(result.ruleCounts()).isEmpty();
            assertThat(result.rows()).hasSize(30).allSatisfy(row -> {
                assertThat(row.verdict()).isEqualTo(Verdict.CLEAR);
                assertThat(row.shadowRuleIds()).isEqualTo(isBanned(row) ? List.of("ban") : List.of());
            });
        }
        assertThat(sweep(createSweep(false)).rows()).isEmpty();
        assertThat(recall(new RecallRequest(enforcedVersion, TIMEOUT)).rows())
                .hasSize(10)
                .allMatch(row -> row.previousVerdict() == Verdict.BLOCK
                        && row.shadowRuleIds().equals(List.of("ban")));
        changeRules(createBroadShadowRules(1));
        assertThat(recall(new RecallRequest(shadowVersion, TIMEOUT)).rows()).isEmpty();
    }

    @Test
    void answersAScreenWithMoreShadowMatchesThanTheLimitOfAQuery() {
        int scanCount = 3_000;
        replaceRules(List.of(BAN));
        changeRules(createBroadShadowRules(Limits.MAX_MATCHES_PER_QUERY / scanCount + 1));

        QueryResult result = screen(new ScreenRequest(createScans(scanCount), TIMEOUT));

        assertThat(result.ruleCounts()).isEqualTo(Map.of("ban", scanCount / 3L));
        assertThat(result.rows())
                .hasSize(scanCount)
                .allMatch(row ->
                        row.isShadowTruncated() && row.shadowRuleIds().size() == Limits.MAX_SHADOW_RULES_PER_ROW);
    }

    /** The screen has several pages, and the sweep several parts. */
    @Test
    void givesTheDetailsOfTheResultsOwnVersion() {
        long emptyVersion = replaceRules(createBroadShadowRules(1));
        changeRules(List.of(BAN));
        var screen = new ScreenRequest(createScans(3_000), TIMEOUT);
        assertThat(screen(screen).rows()).allMatch(row -> row.matches().isEmpty());
        assertDetails(screen(screen.withMatchDetails()), "Velmatek d.o.o.");

        long version = changeRules(List.of(createBan("OOO Velmatek")));

        assertDetails(screen(screen.withMatchDetails()), "OOO Velmatek");
        assertDetails(sweep(createSweep(true).withMatchDetails()), "OOO Velmatek");
        assertDetails(recall(new RecallRequest(emptyVersion, TIMEOUT).withMatchDetails()), "OOO Velmatek");
        RuleChange proposal = RuleChange.of(List.of(createBan("Velmatek Ltd")), List.of());
        var preview =
                new RecallRequest(emptyVersion, null, null, null, TIMEOUT, false, false, OnScoreError.FAIL, proposal);
        assertDetails(recall(preview.withMatchDetails()), "Velmatek Ltd");
        QueryResult afterPreview = screen(screen.withMatchDetails());
        assertThat(afterPreview.ruleVersion()).isEqualTo(version);
        assertDetails(afterPreview, "OOO Velmatek");
    }

    private static void assertDetails(QueryResult result, String item) {
        assertThat(result.rows()).filteredOn(RuleOptionsTest::isBanned).hasSize(1_000);
        assertThat(result.rows())
                .allSatisfy(row -> assertThat(row.matches())
                        .isEqualTo(isBanned(row) ? List.of(new MatchDetail("ban", "consignee", item)) : List.of()));
    }

    private static boolean isBanned(ResultRow row) {
        return Integer.parseInt(row.id()) % 3 == 0;
    }

    private static List<Scan> createScans(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> Scan.builder("intake-" + index % 4, Integer.toString(index), SCANNED_AT, "P" + index)
                        .consignee(index % 3 == 0 ? "Velmatec Trading" : "Norte")
                        .build())
                .toList();
    }

    private static Rule createBan(String item) {
        return new Rule(
                "ban",
                Action.BLOCK,
                "",
                Conditions.builder()
                        .party("Quorvane", item)
                        .match(NameMatch.FUZZY)
                        .build());
    }

    private static List<Rule> createBroadShadowRules(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Rule(
                                "broad-" + index,
                                Action.BLOCK,
                                "",
                                Conditions.builder().minScore(0).build())
                        .withMode(RuleMode.SHADOW))
                .toList();
    }

    private static SweepRequest createSweep(boolean includeAll) {
        return new SweepRequest(SCANNED_AT, SCANNED_AT.plusSeconds(1), null, null, includeAll, TIMEOUT, false);
    }

    private long replaceRules(List<Rule> rules) {
        List<String> previousIds = simulation.await(client.api().getRules(TIMEOUT)).rules().stream()
                .map(Rule::id)
                .toList();
        return simulation.await(client.api().changeRules(RuleChange.of(rules, previousIds), TIMEOUT));
    }

    private long changeRules(List<Rule> rules) {
        return simulation.await(client.api().changeRules(RuleChange.of(rules, List.of()), TIMEOUT));
    }

    private QueryResult screen(ScreenRequest request) {
        return simulation.await(client.api().screen(request)).result();
    }

    private QueryResult sweep(SweepRequest request) {
        return simulation.await(client.api().sweep(request));
    }

    private QueryResult recall(RecallRequest request) {
        return simulation.await(client.api().recall(request));
    }
}
