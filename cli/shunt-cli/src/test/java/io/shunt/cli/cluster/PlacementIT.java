package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Scan;
import io.shunt.cli.TestCluster;
import io.shunt.node.config.ClusterSpec;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Moves replicas with the operators' commands, while every query must be answered correctly. */
class PlacementIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(new ClusterSpec().setNodeCounts(5, 1, 0, 1, 1), TestCluster.WITHOUT_FAULTS);

    @Test
    void repairsRebalancesAndDecommissionsUnderLoad() throws Exception {
        CheckedTraffic.publishRule(CLUSTER.getClient());
        try (var traffic = new CheckedTraffic(CLUSTER.getClient(), List.of("intake-0", "intake-1", "intake-4"))) {
            traffic.awaitRound();
            runCommand("cluster", "set", "repair_after_s=3");
            CLUSTER.getProcesses().kill(List.of("intake-1"));
            TestCluster.waitUntilAsserted(() -> assertThat(runCommand("status"))
                    .contains(" 0 under-replicated, 2 dependent on one rack", "has no replicas"));
            runCommand("cluster", "set", "repair_after_s=300");
            assertThat(runCommand("cluster", "restart", "intake-2", "--dry-run"))
                    .contains("intake-2");

            CLUSTER.start("intake-1");
            assertThat(runCommand("cluster", "rebalance").strip()).endsWith("Groups: 0 under-replicated");

            assertThat(runCommand("node", "decommission", "intake-0")).contains("intake-0 is removed");
            assertThat(CLUSTER.getProcesses().findProcess("intake-0")).isEmpty();
            assertThat(runCommand("status")).doesNotContain("intake-0");
            assertThat(runCommand("node", "decommission", "intake-0")).contains("intake-0 is removed");
            // The groups in the cluster file still name intake-0.
            runCommand("cluster", "restart", "intake-4");
        }

        List<Scan> scans =
                List.of(Scan.builder("intake-0", "0", Instant.now(), "parcel").build());
        runCommand("station", "close", "intake-0");
        assertThatThrownBy(() ->
                        CLUSTER.getClient().store(scans, TestCluster.TIMEOUT).join())
                .hasMessageContaining("is closed");
        runCommand("station", "open", "intake-0");
        CLUSTER.getClient().store(scans, TestCluster.TIMEOUT).join();
    }

    private static String runCommand(String... arguments) {
        TestCluster.CommandResult result = CLUSTER.run(arguments);
        assertThat(result.exitCode()).as(result.errors()).isZero();
        return result.output();
    }
}
