package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.client.Previews;
import io.shunt.client.ShuntClient;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.WorkloadParser;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PreviewTest {
    private static final String WORKLOAD = """
            {"name": "preview", "seed": 1, "warmup_s": 0, "duration_s": 1,
             "cluster": {"intake": 1, "rule": 1, "mixed": 0, "coordinators": 1, "catalog": 1, "racks": 1},
             "scans": {"rate_per_s": 0.001, "streams": 1},
             "rules": {"count": 1, "change_every_s": 1000, "rules_per_change": 1},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Simulation simulation =
            new Simulation(new Scenario(WorkloadParser.parse(WORKLOAD, Map.of()), "adaptive", Map.of(), false));
    private final ShuntClient reviewer = simulation.getCluster().startClient().api();
    private final ShuntClient analyst = simulation.getCluster().startClient().api();

    @Test
    void listsNoEffectOfAConcurrentChange() {
        Scan scan = Scan.builder("intake-0", "1", Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS), "P")
                .description("ivory")
                .build();
        simulation.await(reviewer.store(List.of(scan), TIMEOUT));

        for (int index = 0; index < 40; index++) {
            CompletableFuture<Long> change = analyst.changeRules(
                    index % 2 == 0 ? createBan("ivory") : RuleChange.of(List.of(), List.of("ivory")), TIMEOUT);
            while (!change.isDone()) {
                QueryResult preview =
                        simulation.await(Previews.previewChange(reviewer, PreviewTest::createPreview, TIMEOUT));

                assertThat(preview.rowCount()).isOne();
                assertThat(preview.rows()).isEmpty();
            }
            simulation.await(change);
        }
    }

    @Test
    void refusesAChangeWhoseRulesItDoesNotHave() {
        for (RuleChange change : List.of(RuleChange.revertVersion(1), RuleChange.rollBackToVersion(1))) {
            var request = new RecallRequest(1, null, null, null, TIMEOUT, false, false, OnScoreError.FAIL, change);

            assertThatThrownBy(() -> simulation.await(reviewer.recall(request)))
                    .hasMessageContaining("previewRuleChange");
        }
    }

    private static RuleChange createBan(String keyword) {
        return RuleChange.of(
                List.of(new Rule(
                        keyword,
                        Action.BLOCK,
                        "",
                        Conditions.builder().keyword(keyword).build())),
                List.of());
    }

    private static RecallRequest createPreview(long version, Duration timeout) {
        return new RecallRequest(
                version, null, null, null, timeout, false, false, OnScoreError.FAIL, createBan("jade"));
    }
}
