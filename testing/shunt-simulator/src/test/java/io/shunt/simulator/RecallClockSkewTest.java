package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.node.fault.FaultSettings;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.ScanGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecallClockSkewTest {
    /** Its own load is negligible, because the recall would list those scans too. */
    private static final String WORKLOAD = """
            {"name": "recall-clock-skew", "seed": 1, "warmup_s": 0, "duration_s": 30,
             "cluster": {"intake": 4, "rule": 1, "mixed": 0, "coordinators": 1, "catalog": 1, "racks": 2,
                         "cpu_limit": {"intake": 1, "rule": 1, "coordinator": 1}},
             "scans": {"rate_per_s": 0.001, "streams": 4},
             "rules": {"count": 10, "hit_rate": 0.3, "change_every_s": 100, "rules_per_change": 1},
             "cost": {"score_us": 10, "join_us": 10},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Workload workload = WorkloadParser.parse(WORKLOAD, Map.of());
    private final Simulation simulation = new Simulation(new Scenario(workload, "adaptive", Map.of(), true));
    private final SimulatedCluster cluster = simulation.getCluster();
    private final SimulatedCluster.Client client = cluster.startClient();

    @Test
    void listsEveryConfirmedScanAfterTheReplicasRestartWithFastClocks() {
        var generator = new ScanGenerator(
                workload,
                Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).minusSeconds(100));
        List<Scan> scans = IntStream.range(0, 40)
                .mapToObj(index -> generator.createScan(generator.getScanId(index % 4, MILLISECONDS.toNanos(index))))
                .toList();
        simulation.await(client.api().store(scans, TIMEOUT));
        var rule = new Rule(
                "all", Action.INSPECT, "", Conditions.builder().minScore(0).build());
        long version = simulation.await(client.api().changeRules(RuleChange.of(List.of(rule), List.of()), TIMEOUT));
        FaultSettings fastClock = FaultSettings.builder()
                .clockOffsetMillis(Duration.ofDays(1).toMillis())
                .build();
        for (Node node : workload.cluster().getNodes(Role.INTAKE)) {
            cluster.kill(node);
            cluster.applySettings(node, fastClock);
            cluster.restart(node, Fault.Disk.KEEP, 0);
        }
        cluster.awaitReady(Duration.ofSeconds(30));

        QueryResult result = simulation.await(client.api().recall(new RecallRequest(version - 1, TIMEOUT)));

        assertThat(result.rowCount()).isEqualTo(scans.size());
        assertThat(result.rows()).hasSameSizeAs(scans);
    }
}
