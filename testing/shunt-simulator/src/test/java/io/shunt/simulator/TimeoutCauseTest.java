package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ShuntClient;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.WorkloadParser;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A client's timeout precedes its coordinator's, and still names what the coordinator waited for. */
class TimeoutCauseTest {
    private static final String WORKLOAD = """
            {"name": "timeout-cause", "seed": 1, "warmup_s": 0, "duration_s": 30,
             "cluster": {"intake": 4, "rule": 8, "mixed": 0, "coordinators": 1, "catalog": 1, "racks": 2,
                         "cpu_limit": {"intake": 1, "rule": 1, "coordinator": 1}},
             "scans": {"rate_per_s": 0.001, "streams": 4},
             "rules": {"count": 10, "hit_rate": 0.3, "change_every_s": 100, "rules_per_change": 1},
             "cost": {"score_us": 10, "join_us": 5000},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;

    @Test
    void namesTheWorkerThatHoldsTheRow() {
        var simulation =
                new Simulation(new Scenario(WorkloadParser.parse(WORKLOAD, Map.of()), "adaptive", Map.of(), true));
        ShuntClient client = simulation.getCluster().startClient().api();
        simulation.await(client.discover(Duration.ofSeconds(1)));
        Scan scan = Scan.builder("intake-0", "1", Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS), "parcel")
                .costFactor(100.0)
                .build();

        assertThatThrownBy(
                        () -> simulation.await(client.screen(new ScreenRequest(List.of(scan), Duration.ofMillis(150)))))
                .hasMessageContainingAll("waiting for", "rule-", "no answer within deadline_ms=150");
    }
}
