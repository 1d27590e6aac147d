package io.shunt.cli.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartedNodesTest {
    @Test
    void reportsARestartedNodeThatIsUnreachableUnreadyOrANewProcess() {
        assertThat(listProblems(createNode(8_000))).isEmpty();
        assertThat(listProblems(createNode(7_000))).as("a cached status").isEmpty();
        assertThat(listProblems(createNode(4_000))).singleElement().asString().contains("has started again");
        assertThat(listProblems(createNode(8_000).setUnreadyReason("disk")))
                .containsExactly("rule-0 has become unready after its restart: disk");
        assertThat(listProblems(createNode(0).setHealth(NodeStatus.Health.UNREACHABLE)))
                .containsExactly("rule-0 has become unreachable after its restart");
        assertThat(listProblems(createNode(0).setId("rule-1").setHealth(NodeStatus.Health.UNREACHABLE)))
                .isEmpty();
    }

    /** {@code node} is the status from 5 s after rule-0 was ready with an uptime of 3 s. */
    private static List<String> listProblems(NodeStatus.Builder node) {
        var nodes = new RestartedNodes();
        nodes.recordUptime(createNode(3_000).build(), 0);
        return nodes.listProblems(FleetStatus.newBuilder().addNodes(node).build(), SECONDS.toNanos(5));
    }

    private static NodeStatus.Builder createNode(long uptimeMillis) {
        return NodeStatus.newBuilder()
                .setId("rule-0")
                .setHealth(NodeStatus.Health.READY)
                .setUptimeMillis(uptimeMillis);
    }
}
