package io.shunt.transport;

import static io.shunt.transport.TestProcess.createPing;
import static io.shunt.transport.TestProcess.waitUntil;
import static io.shunt.transport.TestProcesses.link;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.runtime.Peer;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TransportFaultsTest {
    @RegisterExtension
    final TestProcesses processes = new TestProcesses();

    private final TestProcess target = processes.startNodeWithFaults("target");
    private final TestProcess other = processes.startNode("other");

    @Test
    void receiverSeesInjectedDelay() {
        link(target, other, "other");
        for (int index = 0; index < 20; index++) {
            target.send("other", createPing(index));
            other.takeMessage();
        }

        target.faults.setSendDelay(() -> MILLISECONDS.toNanos(200));
        target.send("other", createPing(2));

        assertThat(other.takeMessage().delayNanos()).isGreaterThan(MILLISECONDS.toNanos(100));
    }

    @Test
    void stalledPacketHoldsUpLaterPacketsOfItsConnection() throws InterruptedException {
        link(target, other, "other");
        target.send("other", createPing(1));
        other.takeMessage();
        var stalled = new CountDownLatch(1);
        target.faults.setSendDelay(() -> {
            long delayNanos = stalled.getCount() * MILLISECONDS.toNanos(200);
            stalled.countDown();
            return delayNanos;
        });

        target.send("other", createPing(2));
        stalled.await();
        target.send("other", createPing(3));

        assertThat(other.takeMessage().envelope()).isEqualTo(createPing(2));
        assertThat(other.takeMessage().envelope()).isEqualTo(createPing(3));
    }

    @Test
    void addsRoundTripOnceOnEachConnection() {
        target.faults.setRoundTrip(_ -> 1_000);

        assertThat(target.faults.getDelayNanos("other", /* isAccepted= */ false))
                .isEqualTo(1_000);
        assertThat(target.faults.getDelayNanos("other", /* isAccepted= */ true)).isZero();
        assertThat(target.faults.getDelayNanos("client@127.0.0.1:1", /* isAccepted= */ true))
                .isEqualTo(1_000);
    }

    @Test
    void oneWayPartitionDropsOnlyWhatTheTargetSends() {
        link(target, other, "other");
        target.send("other", createPing(1));
        Peer accepted = other.takeMessage().sender();

        target.faults.setPartition("other"::equals, _ -> false);
        target.send("other", createPing(2));
        other.run(() -> accepted.send(createPing(3)));
        assertThat(target.takeMessage().envelope()).isEqualTo(createPing(3));
        target.faults.heal();
        target.send("other", createPing(4));

        assertThat(other.takeMessage().envelope()).isEqualTo(createPing(4));
        assertThat(other.disconnects).isEmpty();
    }

    @Test
    void partitionDropsWhatTheTargetReceives() {
        link(other, target, "target");
        other.send("target", createPing(1));
        target.takeMessage();
        AtomicInteger dropCount = new AtomicInteger();

        target.faults.setPartition(_ -> true, _ -> dropCount.incrementAndGet() > 0);
        other.send("target", createPing(2));
        waitUntil(() -> dropCount.get() == 1);
        target.faults.heal();
        other.send("target", createPing(3));

        assertThat(target.takeMessage().envelope()).isEqualTo(createPing(3));
    }

    @Test
    void handshakeCompletesOnlyAfterThePartitionHeals() {
        link(other, target, "target");
        AtomicInteger checkCount = new AtomicInteger();
        target.faults.setPartition(peerId -> peerId.equals("other") && checkCount.incrementAndGet() > 0, _ -> false);

        other.send("target", createPing(1));
        waitUntil(() -> checkCount.get() >= 2);
        assertThat(target.messages).isEmpty();
        target.faults.heal();

        assertThat(target.takeMessage().envelope()).isEqualTo(createPing(1));
    }
}
