package io.shunt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Network;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** As on a real network, the connections of all loops of a coordinator have the id of its node. */
class UnlistedCoordinatorsTest {
    private static final class CountingPeer implements Peer {
        int queryCount;

        @Override
        public String getId() {
            return "coordinator-0";
        }

        @Override
        public @Nullable ByteString getTokenHash() {
            return null;
        }

        @Override
        public void send(Envelope envelope) {
            queryCount += envelope.getStorage().hasProgressQuery() ? 1 : 0;
        }

        @Override
        public boolean isWritable() {
            return true;
        }
    }

    private final CountingPeer outboundPeer = new CountingPeer();
    private final CountingPeer firstPeer = new CountingPeer();
    private final CountingPeer secondPeer = new CountingPeer();
    private final UnlistedCoordinators coordinators = new UnlistedCoordinators(new Network() {
        @Override
        public Peer getPeer(String nodeId) {
            return outboundPeer;
        }

        @Override
        public void setAddress(String nodeId, String address) {}
    });

    @Test
    void asksOnEachAcceptedConnectionUntilItReplies() {
        coordinators.recordSender(firstPeer);
        coordinators.askLoops(List.of("coordinator-0/1", "coordinator-0/2"));
        List.of(firstPeer, secondPeer, secondPeer, outboundPeer).forEach(coordinators::recordSender);

        assertThat(coordinators.recordReply(firstPeer, "coordinator-0/1")).isTrue();
        assertThat(coordinators.recordReply(firstPeer, "coordinator-0/1")).isFalse();
        coordinators.repeatQueries();

        assertThat(List.of(firstPeer, secondPeer, outboundPeer))
                .map(peer -> peer.queryCount)
                .containsExactly(1, 2, 0);
        assertThat(coordinators.hasSilentLoop()).isTrue();
        coordinators.recordReply(secondPeer, "coordinator-0/2");
        assertThat(coordinators.hasSilentLoop()).isFalse();
    }

    @Test
    void acceptsAReplyWithoutALoopIdButKeepsTheLoopSilent() {
        coordinators.askLoops(List.of("coordinator-0"));
        coordinators.recordSender(firstPeer);

        assertThat(coordinators.recordReply(firstPeer, /* loopId= */ "")).isTrue();
        assertThat(coordinators.hasSilentLoop()).isTrue();
    }
}
