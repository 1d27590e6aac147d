package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Chunk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Publishes a version of several chunks to 100 workers. rule-0 to rule-15 are the roots, and rule-0 is the parent of rule-16. */
class ChunkRelayTest {
    private final TestCluster cluster = new TestCluster(3, 100);
    private final Set<String> directReceiverIds = new HashSet<>();

    @Test
    void onlyTheRootsDownloadFromReplicas() {
        publishVersion();

        assertThat(directReceiverIds).hasSize(16);
    }

    @Test
    void childrenOfADeadWorkerUseItsParent() {
        cluster.nodeById.get("rule-16").crash();
        cluster.workerById.remove("rule-16");

        publishVersion();

        assertThat(directReceiverIds).hasSize(16);
    }

    @Test
    void childrenLeaveAParentThatReachesNoReplica() {
        cluster.network.partition(List.of("rule-0"), List.of("catalog-0", "catalog-1", "catalog-2"));
        cluster.workerById.remove("rule-0");

        publishVersion();

        assertThat(directReceiverIds).hasSize(17).contains("rule-16", "rule-17");
    }

    @Test
    void parentRelaysAVersionThatItWasNotOffered() {
        cluster.network.drop((_, receiver, envelope) ->
                receiver.equals("rule-0") && envelope.getCatalog().hasVersionTransfer());
        cluster.workerById.remove("rule-0");

        publishVersion();

        assertThat(directReceiverIds).hasSize(16);
    }

    @Test
    void receiverOfADamagedChunkDownloadsFromAReplica() {
        cluster.network.drop((sender, receiver, envelope) -> {
            Chunk chunk = envelope.getCatalog().getChunk();
            ByteString zeros = ByteString.copyFrom(new byte[chunk.getData().size()]);
            if (!receiver.equals("rule-16")
                    || !sender.equals("rule-0")
                    || chunk.getData().equals(zeros)) {
                return false;
            }
            cluster.getLoop(sender)
                    .execute(() -> CatalogMessages.send(
                            cluster.nodeById.get(sender).getPeer(receiver),
                            CatalogMessage.newBuilder()
                                    .setChunk(chunk.toBuilder().setData(zeros))));
            return true;
        });

        publishVersion();

        assertThat(directReceiverIds).contains("rule-16", "rule-48");
    }

    private void publishVersion() {
        cluster.network.observe((sender, receiver, envelope) -> {
            if (sender.startsWith("catalog") && envelope.getCatalog().hasChunk()) {
                directReceiverIds.add(receiver);
            }
        });
        long version = cluster.change(TestCluster.createRules("rule", 30_000), List.of());
        cluster.runUntil(
                () -> cluster.workerById.values().stream().allMatch(worker -> worker.getNewestVersion() == version));
    }
}
