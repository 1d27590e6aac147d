package io.shunt.simulator;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every second scan matches so many rules that workers and coordinators handle it off their event loops. */
class LargeMatchTest {
    private static final String WORKLOAD = """
            {"name": "large-match", "seed": 1, "warmup_s": 0, "duration_s": 30,
             "cluster": {"intake": 8, "rule": 2, "mixed": 0, "coordinators": 2, "catalog": 1, "racks": 2},
             "scans": {"rate_per_s": 10, "streams": 8},
             "rules": {"count": 10, "hit_rate": 0.3, "change_every_s": 100, "rules_per_change": 1},
             "cost": {"score_us": 10, "join_us": 10},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Instant FROM =
            Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).minusSeconds(100);

    private final Simulation simulation =
            new Simulation(new Scenario(WorkloadParser.parse(WORKLOAD, Map.of()), "adaptive", Map.of(), false));
    private final SimulatedCluster.Client client = simulation.getCluster().startClient();
    private int maxUnpackedCount;

    @ParameterizedTest
    @ValueSource(strings = {"screen", "sweep", "recall"})
    void answersWithEveryMatchAndSendsTheRuleCountsPacked(String type) {
        List<String> ruleIds =
                IntStream.range(0, 12_000).mapToObj("règle-%05d"::formatted).toList();
        publishRules(List.of("other"), 1_000_000);
        long version = publishRules(ruleIds, 2_000);
        List<Scan> scans = IntStream.range(0, 16)
                .mapToObj(index -> Scan.builder(
                                "intake-" + index / 2, "" + index, FROM, index % 2 == 0 ? "light" : "heavy")
                        .weightG(1_000L + index % 2 * 1_000L)
                        .build())
                .toList();
        simulation.await(client.api().store(scans, TIMEOUT));
        simulation
                .getCluster()
                .getNetwork()
                .observe((_, _, envelope) -> maxUnpackedCount = Math.max(
                        maxUnpackedCount,
                        envelope.getClient().getResponse().getResult().getRuleCountsCount()));

        QueryResult result = switch (type) {
            case "screen" ->
                simulation
                        .await(client.api().screen(new ScreenRequest(scans, TIMEOUT)))
                        .result();
            case "sweep" ->
                simulation.await(client.api()
                        .sweep(new SweepRequest(FROM, FROM.plusSeconds(1), null, null, true, TIMEOUT, false)));
            default ->
                simulation.await(client.api()
                        .recall(new RecallRequest(
                                version - 1,
                                FROM,
                                FROM.plusSeconds(1),
                                null,
                                TIMEOUT,
                                false,
                                false,
                                OnScoreError.FAIL,
                                null)));
        };

        assertThat(result.rowCount()).isEqualTo(16);
        assertThat(result.rows()).hasSize(type.equals("recall") ? 8 : 16);
        for (ResultRow row : result.rows()) {
            boolean isHeavy = row.parcel().equals("heavy");
            assertThat(row.verdict()).isEqualTo(isHeavy ? Verdict.BLOCK : Verdict.CLEAR);
            assertThat(row.ruleIds()).isEqualTo(isHeavy ? ruleIds : List.of());
        }
        if (!type.equals("recall")) {
            assertThat(result.verdictCounts()).containsEntry(Verdict.BLOCK, 8L);
            assertThat(result.ruleCounts()).isEqualTo(ruleIds.stream().collect(toMap(id -> id, _ -> 8L)));
            assertThat(result.ruleCounts().get(ruleIds.getLast())).isEqualTo(8);
        }
        assertThat(maxUnpackedCount).isZero();
    }

    private long publishRules(List<String> ids, long minWeightG) {
        Conditions conditions = Conditions.builder().minWeightG(minWeightG).build();
        List<Rule> rules = ids.stream()
                .map(id -> new Rule(id, Action.BLOCK, "", conditions))
                .toList();
        long baseVersion = simulation.await(client.api().getActiveVersion(TIMEOUT));
        return simulation.await(
                client.api().changeRules(new RuleChange(rules, List.of(), true, "", baseVersion, null, true), TIMEOUT));
    }
}
