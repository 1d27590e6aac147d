package io.shunt.cli.cluster;

import static io.shunt.cli.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.cli.TestCluster;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.node.config.ClusterSpec;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.Metric;
import io.shunt.protocol.wire.MetricsRequest;
import io.shunt.protocol.wire.NodeRole;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One coordinator with two event loops, of which each of the two replica groups prefers one. */
class EventLoopsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            new ClusterSpec()
                    .setNodeCounts(8, 1, 0, 1, 1)
                    .setCores(NodeRole.COORDINATOR, 2)
                    .setTls(true),
            TestCluster.WITHOUT_FAULTS);

    @Test
    void servesOnBothLoopsAndReportsAsOneNode() throws Exception {
        ShuntClient client = CLUSTER.getClient();
        CheckedTraffic.publishRule(client);
        List<String> stations = CLUSTER.getDirectory().getNodeIds().stream()
                .filter(nodeId -> nodeId.startsWith("intake-"))
                .toList();
        try (var traffic = new CheckedTraffic(client, stations)) {
            traffic.awaitRound();
        }

        Set<String> loopIds = new HashSet<>();
        int screenCount = 0;
        for (; loopIds.size() < 2 && screenCount < 1_000; screenCount++) {
            Scan scan = Scan.builder(
                            stations.get(screenCount % stations.size()),
                            "" + screenCount,
                            Instant.now(),
                            "on-both-loops")
                    .build();
            loopIds.add(client.screen(new ScreenRequest(List.of(scan), TIMEOUT, /* explain= */ true))
                    .join()
                    .result()
                    .explanation()
                    .coordinator());
        }

        assertThat(loopIds).containsExactlyInAnyOrder("coordinator-0", "coordinator-0/1");
        // A hedged screen is recorded by both loops.
        assertThat(client.findDecisions("on-both-loops", null, TIMEOUT).join().decisions().stream()
                        .map(decision -> decision.scan().id())
                        .distinct())
                .hasSize(screenCount);
        Map<String, Double> metrics = readMetrics(client);
        assertThat(metrics).containsEntry("ready", 1.0);
        assertThat(metrics.get("pin_relay_requests_total")).isPositive();
        TestCluster.waitUntilAsserted(
                () -> assertThat(CLUSTER.run("status").output()).contains("11 ready"));

        CLUSTER.getProcesses().stop(List.of("coordinator-0"));
        assertThat(CLUSTER.getDirectory().getLogFile("coordinator-0"))
                .content()
                .contains("\"Stopped\"")
                .doesNotContain("still running", "ERROR");
    }

    private static Map<String, Double> readMetrics(ShuntClient client) {
        var request = AdminRequest.newBuilder().setMetrics(MetricsRequest.getDefaultInstance());
        return WireClient.of(client)
                .callAdmin(request.build(), TIMEOUT)
                .join()
                .getMetrics()
                .getNodes(0)
                .getValuesList()
                .stream()
                .collect(Collectors.toMap(Metric::getName, Metric::getValue));
    }
}
