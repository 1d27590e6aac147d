package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.WorkloadParser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every catalog replica and coordinator restarts after an acknowledged ban, and some replicas' disks are from before it. */
class OldCatalogDisksTest {
    private static final String WORKLOAD = """
            {"name": "old-catalog-disks", "seed": 1, "warmup_s": 0, "duration_s": 60,
             "cluster": {"intake": 4, "rule": 1, "mixed": 0, "coordinators": 1, "catalog": 3, "racks": 1,
                         "cpu_limit": {"intake": 1, "rule": 1, "coordinator": 2}},
             "scans": {"rate_per_s": 10, "streams": 4},
             "rules": {"count": 10, "hit_rate": 0.3, "change_every_s": 100, "rules_per_change": 1},
             "cost": {"score_us": 10, "join_us": 10},
             "clients": {"count": 1},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Simulation simulation =
            new Simulation(new Scenario(WorkloadParser.parse(WORKLOAD, Map.of()), "adaptive", Map.of(), true));

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void servesTheBanOrRefuses(int oldDiskCount) {
        SimulatedCluster cluster = simulation.getCluster();
        List<Node> replicas = listNodes(Role.CATALOG);
        List<Node> oldReplicas = replicas.subList(0, oldDiskCount);
        oldReplicas.forEach(node -> cluster.snapshotDisk(node, 0));
        var ban = new Rule(
                "ban", Action.BLOCK, "", Conditions.builder().keyword("coral").build());
        simulation.await(cluster.startClient().api().changeRules(RuleChange.of(List.of(ban), List.of()), TIMEOUT));

        List<Node> restarted = Stream.concat(replicas.stream(), listNodes(Role.COORDINATOR).stream())
                .toList();
        restarted.forEach(cluster::kill);
        restarted.forEach(
                node -> cluster.restart(node, oldReplicas.contains(node) ? Fault.Disk.OLD : Fault.Disk.KEEP, 0));
        simulation.getScheduler().runFor(Duration.ofSeconds(20));
        CompletableFuture<RuleSet> rules = cluster.startClient().api().getRules(TIMEOUT);
        simulation.getScheduler().runFor(TIMEOUT.multipliedBy(2));

        if (oldDiskCount == replicas.size()) {
            assertThat(rules).isCompletedExceptionally();
            assertThat(cluster.getMachine(replicas.getFirst()).getUnreadyReason())
                    .contains("disks are old");
        } else {
            assertThat(rules.resultNow().rules()).contains(ban);
        }
    }

    /** On another thread, the result of {@code getRules} would race with the virtual clock. */
    @Test
    void decodesRulesOnTheSimulationThread() {
        CompletableFuture<Thread> completingThread =
                simulation.getCluster().startClient().api().getRules(TIMEOUT).thenApply(_ -> Thread.currentThread());

        assertThat(simulation.await(completingThread)).isSameAs(Thread.currentThread());
    }

    private List<Node> listNodes(Role role) {
        return simulation.getCluster().getMachines().stream()
                .map(Machine::getNode)
                .filter(node -> node.role() == role)
                .toList();
    }
}
