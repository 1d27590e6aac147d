package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker whose messages all arrive late keeps answering, so only its round trips show the delay. */
class DelayedWorkerTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @ParameterizedTest
    @ValueSource(strings = {"rule-0", "intake-0"})
    void avoidsADelayedWorkerAlthoughTheCoordinatorStallsDuringEveryRoundTrip(String workerId) {
        cluster.storeEverywhere(createScans(8));
        SimulatedNode delayedNode = cluster.workers.get(workerId).node;
        cluster.network.setLinkModel((sender, _, _) -> sender.equals(delayedNode) ? 100_000_000 : 100_000);
        runStallingLoad(20);
        List<String> receiverIds = new ArrayList<>();
        cluster.network.observe((_, receiverId, envelope) -> {
            if (envelope.getExecution().hasTask()) {
                receiverIds.add(receiverId);
            }
        });

        runStallingLoad(20);
        assertThat(receiverIds).isNotEmpty().doesNotContain(workerId);
    }

    /** Each round takes 30 ms, and the coordinator stalls while its tasks run. */
    private void runStallingLoad(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            cluster.sweep(400);
            cluster.scheduler.runFor(Duration.ofMillis(21));
            cluster.sweep(400);
            cluster.scheduler.runFor(Duration.ofMillis(1));
            cluster.coordinatorNode.getLoop().pause();
            cluster.scheduler.runFor(Duration.ofMillis(8));
            cluster.coordinatorNode.getLoop().resume();
        }
    }
}
