package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.protocol.wire.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScorersCommandTest {
    @Test
    void selectsANewDigestByDefaultButNeverTheEarlierOne() {
        List<NodeStatus> workers = List.of(createWorker("new", "old"), createWorker("old"));

        assertThat(ScorersCommand.findNewDigest("old", workers)).isEqualTo("new");
        assertThatThrownBy(() -> ScorersCommand.findNewDigest("new", workers))
                .hasMessageContaining("digest=old was active earlier");
    }

    /** The first digest is the configured one. */
    private static NodeStatus createWorker(String... heldDigests) {
        NodeStatus.Builder worker = NodeStatus.newBuilder().setScorerDigest(heldDigests[0]);
        List.of(heldDigests).forEach(digest -> worker.addHeldScorersBuilder().setDigest(digest));
        return worker.build();
    }
}
