package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ShuntClient;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"1", "3"})
    void namesTheCatalogToEveryShortScreenWhileItIsDown(String coordinatorCount) {
        Workload workload = WorkloadParser.parse(WORKLOAD, Map.of("cluster.coordinators", coordinatorCount));
        var simulation = new Simulation(new Scenario(workload, "adaptive", Map.of(), true));
        ShuntClient client = simulation.getCluster().startClient().api();
        simulation.await(client.discover(Duration.ofSeconds(1)));
        workload.cluster().getNodes().stream()
                .filter(node -> node.role() == Role.CATALOG)
                .forEach(simulation.getCluster()::kill);

        for (int count = 0; count < 10; count++) {
            var screen = client.screen(new ScreenRequest(List.of(), Duration.ofMillis(150)));

            Throwable failure = simulation.await(screen.handle((_, exception) -> exception));
            assertThat(failure).hasFieldOrPropertyWithValue("code", ErrorCode.CATALOG_UNAVAILABLE);
        }
    }
}
