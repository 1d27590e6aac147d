package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.catalog.distribution.BlobTransfers;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.protocol.wire.WitnessReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A fleet whose topology has about 15 KB. */
class TopologyDistributionTest {
    private static final int WORKER_COUNT = 400;

    private final TestCluster cluster = new TestCluster(3, WORKER_COUNT, 20, 1);
    private final List<Transfer> transfers = new ArrayList<>();
    private int maxMessageBytes;

    private record Transfer(String senderId, int deltaBytes) {}

    @Test
    void changeReachesEveryNodeAsASmallDeltaMostlyFromItsParent() {
        observeMessages();

        long epoch = drainWorker("rule-7");
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        ClusterState expected = cluster.topologyById.get("catalog-0").getState();
        assertThat(expected.getEpoch()).isEqualTo(epoch);
        assertThat(cluster.topologyById.values()).extracting(Topology::getState).containsOnly(expected);
        assertThat(maxMessageBytes).isLessThan(300);
        assertThat(transfers)
                .filteredOn(transfer -> transfer.senderId().startsWith("catalog"))
                .hasSizeLessThan(WORKER_COUNT / 4);
    }

    @Test
    void childrenOfDeadWorkersFetchFromTheirReplica() {
        for (int index = 0; index < 50; index++) {
            cluster.nodeById.get("rule-" + index).crash();
            cluster.topologyById.remove("rule-" + index);
        }

        long epoch = drainWorker("rule-7");
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.topologyById.values()).extracting(Topology::getEpoch).containsOnly(epoch);
    }

    @Test
    void restartedNodeFetchesADeltaOfItsClusterFile() {
        IntStream.range(0, 20).forEach(index -> drainWorker("rule-" + index));
        observeMessages();

        cluster.restart("coordinator-15");

        assertThat(cluster.pin("coordinator-15").topology().getEpoch()).isEqualTo(21);
        assertThat(transfers).isNotEmpty().allMatch(transfer -> transfer.deltaBytes() < 2_000);
    }

    @Test
    void nodeWhoseBaseIsNoLongerHeldFetchesTheWholeTopology() {
        Cancellable isolation = cluster.network.isolate("coordinator-1");
        IntStream.range(0, 20).forEach(index -> drainWorker("rule-" + index));
        observeMessages();

        isolation.cancel();

        assertThat(cluster.pin("coordinator-1").topology().getState())
                .isEqualTo(cluster.topologyById.get("catalog-0").getState());
        assertThat(transfers).anyMatch(transfer -> transfer.deltaBytes() > BlobTransfers.MAX_INLINE_BYTES);
    }

    @Test
    void pinHasEveryAcknowledgedChangeAlthoughFetchesAreLost() {
        Random random = new Random(1);
        cluster.network.drop((_, _, envelope) -> (envelope.getCatalog().hasFetchTopology()
                        || envelope.getCatalog().hasTopologyTransfer())
                && random.nextInt(4) == 0);

        for (int index = 0; index < 20; index++) {
            long epoch = drainWorker("rule-" + index);

            assertThat(cluster.pin("coordinator-" + index).topology().getEpoch())
                    .isEqualTo(epoch);
        }
    }

    @Test
    void leaderAsksTheWitnessesForAnEpochOnlyOnceTheyHaveIt() {
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        List<WitnessReply> replies = new ArrayList<>();
        cluster.network.drop((sender, _, envelope) -> {
            // An idle coordinator learns of an epoch only from its next pin.
            if (!sender.startsWith("coordinator")
                    && envelope.getWitness().getReply().getId() != 0) {
                replies.add(envelope.getWitness().getReply());
            }
            return false;
        });

        drainWorker("rule-7");

        assertThat(replies).hasSizeGreaterThan(WORKER_COUNT / 2).allMatch(WitnessReply::getIsGranted);
    }

    @Test
    void replicaSpreadsTheAnnouncementsOfAnEpoch() {
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        List<Long> announcementNanos = new ArrayList<>();
        cluster.network.drop((sender, _, envelope) -> {
            if (sender.equals("catalog-1")
                    && envelope.getCatalog().getAnnouncement().getPosition().getEpoch() == 2) {
                announcementNanos.add(cluster.scheduler.nanoTime());
            }
            return false;
        });

        drainWorker("rule-7");
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(Duration.ofNanos(announcementNanos.get(80) - announcementNanos.getFirst()))
                .isGreaterThan(Duration.ofMillis(80));
    }

    private void observeMessages() {
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        cluster.network.drop((sender, _, envelope) -> {
            maxMessageBytes = Math.max(maxMessageBytes, envelope.getCatalog().getSerializedSize());
            if (envelope.getCatalog().hasTopologyTransfer()) {
                transfers.add(new Transfer(
                        sender,
                        envelope.getCatalog().getTopologyTransfer().getDelta().getSize()));
            }
            return false;
        });
    }

    private long drainWorker(String nodeId) {
        return cluster.callSuccessfully(CatalogRequest.newBuilder()
                        .setSetDraining(
                                SetDraining.newBuilder().setNodeId(nodeId).setDraining(true))
                        .build())
                .getEpoch();
    }
}
