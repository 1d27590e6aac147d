package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.catalog.distribution.TopologySubscription;
import io.shunt.catalog.pin.IntakePinner;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IntakePinnerTest {
    private static final String NODE_ID = "intake-0";

    private final TestCluster cluster = new TestCluster(3, 1);

    @Test
    void countsNoReplyOfAnEarlierRound() {
        cluster.upsert("ivory");
        Topology topology = cluster.topologyById.get(NODE_ID);
        cluster.nodeById.get(NODE_ID).crash();
        SimulatedNode node = cluster.network.addNode(NODE_ID);
        var subscription = new TopologySubscription(node.getContext(), _ -> {});
        var pinner = new IntakePinner(node.getContext(), subscription.getExchange(), _ -> {});
        node.start(topology, subscription, pinner);
        List<String> endedRounds = new ArrayList<>();

        // The first round asks all three replicas, and ends without the reply of catalog-2.
        Cancellable lateReply = holdRepliesOf("catalog-2");
        Cancellable slowReply = holdRepliesOf("catalog-1");
        node.getLoop().execute(() -> pinner.pinTopology(() -> endedRounds.add("first")));
        cluster.scheduler.runFor(Duration.ofMillis(500));
        slowReply.cancel();
        cluster.scheduler.runFor(Duration.ofMillis(10));

        Cancellable lostRequests = cluster.network.drop((senderId, receiverId, envelope) -> senderId.equals(NODE_ID)
                && !receiverId.equals("catalog-0")
                && envelope.getCatalog().hasPinRequest());
        node.getLoop().execute(() -> pinner.pinTopology(() -> endedRounds.add("second")));
        cluster.scheduler.runFor(Duration.ofMillis(10));
        lateReply.cancel();
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(endedRounds).containsExactly("first");

        lostRequests.cancel();
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(endedRounds).containsExactly("first", "second");
    }

    private Cancellable holdRepliesOf(String replicaId) {
        return cluster.network.hold((senderId, receiverId, envelope) -> senderId.equals(replicaId)
                && receiverId.equals(NODE_ID)
                && envelope.getCatalog().hasPinReply());
    }
}
