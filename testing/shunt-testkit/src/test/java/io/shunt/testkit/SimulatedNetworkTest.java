package io.shunt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedNode sender = network.addNode("sender");
    private final SimulatedNode receiver = network.addNode("receiver");
    private final Recorder senderRecorder = new Recorder();
    private final Recorder receiverRecorder = new Recorder();

    @BeforeEach
    void startNodes() {
        sender.start(senderRecorder);
        receiver.start(receiverRecorder);
    }

    @Test
    void deliversInOrderWhenDelaysVary() {
        network.setDelay(Duration.ZERO, Duration.ofMillis(50));
        sendPings(100);
        assertThat(receiverRecorder.pings)
                .isEqualTo(LongStream.range(0, 100).boxed().toList());
    }

    @Test
    void deliversReplyFromOutboundPeer() {
        sendPings(1);
        receiverRecorder.senders.getFirst().send(createPing(7));
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(senderRecorder.senders).containsExactly(sender.getPeer("receiver"));
    }

    @Test
    void losesDuplicatesAndReordersMessages() {
        network.setLossProbability(0.2);
        network.setDuplicationProbability(0.2);
        network.setReordering(0.2, Duration.ofMillis(20));
        sendPings(100);
        List<Long> distinctPings = receiverRecorder.pings.stream().distinct().toList();
        assertThat(distinctPings)
                .hasSizeLessThan(100)
                .hasSizeLessThan(receiverRecorder.pings.size())
                .isNotEqualTo(distinctPings.stream().sorted().toList());
    }

    @Test
    void dropsMessagesUntilPartitionEnds() {
        Cancellable partition = network.partition(List.of("receiver"), List.of("sender"));
        sendPings(3);
        partition.cancel();
        sendPings(1);
        assertThat(receiverRecorder.pings).containsExactly(0L);
    }

    @Test
    void deliversHeldMessagesOnRelease() {
        Cancellable hold = network.hold((_, _, envelope) -> envelope.getClient().getPing() == 0);
        sendPings(2);
        hold.cancel();
        scheduler.runFor(Duration.ZERO);
        assertThat(receiverRecorder.pings).containsExactly(1L, 0L);
    }

    @Test
    void queuesMessagesWhileReceiverIsPaused() {
        receiver.getLoop().pause();
        sendPings(2);
        assertThat(receiverRecorder.pings).isEmpty();
        receiver.getLoop().resume();
        scheduler.runFor(Duration.ZERO);
        assertThat(receiverRecorder.pings).containsExactly(0L, 1L);
    }

    @Test
    void reportsDisconnectOnCrashAndReconnectsAfterRestart() {
        sendPings(1);
        receiver.crash();
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(senderRecorder.disconnects).containsExactly(sender.getPeer("receiver"));
        network.addNode("receiver").start(receiverRecorder);
        sendPings(1);
        assertThat(receiverRecorder.pings).containsExactly(0L, 0L);
    }

    @Test
    void reportsPowerLossOnlyAfterRestart() {
        sendPings(1);
        receiver.powerOff();
        sendPings(1);
        assertThat(senderRecorder.disconnects).isEmpty();
        network.addNode("receiver").start(receiverRecorder);
        sendPings(1);
        assertThat(senderRecorder.disconnects).hasSize(1);
    }

    @Test
    void chargesOnePacketForMessagesOfOneIteration() {
        network.setCosts(new NetworkCosts(1_000, 500, 10, 0));
        sender.getPeer("receiver").send(createPing(0));
        sender.getPeer("receiver").send(createPing(1));
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(sender.getLoop().getConsumedCpuNanos()).isEqualTo(1_020);
        assertThat(receiver.getLoop().getConsumedCpuNanos()).isEqualTo(520);
    }

    private void sendPings(int count) {
        for (int ping = 0; ping < count; ping++) {
            sender.getPeer("receiver").send(createPing(ping));
            scheduler.runFor(Duration.ofMillis(1));
        }
        scheduler.runFor(Duration.ofSeconds(1));
    }

    private static Envelope createPing(long ping) {
        return Envelope.newBuilder()
                .setClient(ClientMessage.newBuilder().setPing(ping))
                .build();
    }

    private static final class Recorder implements Component {
        private final List<Long> pings = new ArrayList<>();
        private final List<Peer> senders = new ArrayList<>();
        private final List<Peer> disconnects = new ArrayList<>();

        @Override
        public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
            senders.add(sender);
            pings.add(envelope.getClient().getPing());
        }

        @Override
        public void onDisconnect(Peer peer) {
            disconnects.add(peer);
        }
    }
}
