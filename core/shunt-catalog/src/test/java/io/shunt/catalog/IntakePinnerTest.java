package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.catalog.distribution.TopologySubscription;
import io.shunt.catalog.pin.IntakePinner;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntakePinnerTest {
    private static final String NODE_ID = "intake-0";

    private final TestCluster cluster = new TestCluster(3, 2);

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

    @ParameterizedTest
    @CsvSource({"false, 1, 1", "true, 2, 3"})
    void fetchesANewEpochFromOneReplicaUnlessThatTransferIsLost(
            boolean losesTransfers, int minReplicaCount, int maxReplicaCount) {
        Topology staleTopology = cluster.topologyById.get(NODE_ID);
        cluster.nodeById.get(NODE_ID).crash();
        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId("rule-0").setDraining(true))
                .build());
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        SequencedSet<String> fetchedReplicaIds = new LinkedHashSet<>();
        cluster.network.drop((senderId, receiverId, envelope) -> {
            if (senderId.equals(NODE_ID) && envelope.getCatalog().hasFetchTopology()) {
                fetchedReplicaIds.add(receiverId);
            }
            return envelope.getCatalog().hasAnnouncement()
                    || (losesTransfers
                            && envelope.getCatalog().hasTopologyTransfer()
                            && senderId.equals(fetchedReplicaIds.getFirst()));
        });
        SimulatedNode node = cluster.network.addNode(NODE_ID);
        List<Long> pinnedEpochs = new ArrayList<>();
        var subscription = new TopologySubscription(node.getContext(), _ -> {});
        var pinner = new IntakePinner(
                node.getContext(), subscription.getExchange(), topology -> pinnedEpochs.add(topology.getEpoch()));
        node.start(staleTopology, subscription, pinner);

        node.getLoop().execute(() -> pinner.pinTopology(() -> {}));
        cluster.scheduler.runFor(Duration.ofMillis(300));

        assertThat(pinnedEpochs).containsExactly(staleTopology.getEpoch() + 1);
        assertThat(fetchedReplicaIds).hasSizeBetween(minReplicaCount, maxReplicaCount);
    }

    private Cancellable holdRepliesOf(String replicaId) {
        return cluster.network.hold((senderId, receiverId, envelope) -> senderId.equals(replicaId)
                && receiverId.equals(NODE_ID)
                && envelope.getCatalog().hasPinReply());
    }
}
