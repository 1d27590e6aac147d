package io.shunt.transport;

import static io.shunt.transport.TestProcess.createEnvelope;
import static io.shunt.transport.TestProcess.createPing;
import static io.shunt.transport.TestProcess.waitUntil;
import static io.shunt.transport.TestProcesses.link;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.protocol.wire.WriteBatch;
import io.shunt.protocol.wire.WriteRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NettyNetworkTest {
    @RegisterExtension
    final TestProcesses processes = new TestProcesses();

    @Test
    void triesEveryAddressOfAName() {
        List<InetAddress> addresses = List.of(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.1"));
        TestProcess sender = processes.startNodeWithResolver("a", _ -> addresses);
        TestProcess receiver = processes.startNode("b");
        int port = receiver.network.listenForNodes(TestProcess.ANY_PORT);
        sender.run(() -> sender.network.setAddress("b", "b.test:" + port));

        sender.send("b", createPing(1));
        assertThat(sender.takeDisconnect().getId()).isEqualTo("b");
        sender.send("b", createPing(2));

        assertThat(receiver.takeMessage().envelope()).isEqualTo(createPing(2));
    }

    @Test
    void deliversQueuedMessagesInOrderAndRepliesOnTheSameConnection() {
        TestProcess sender = processes.startNode("a");
        TestProcess receiver = processes.startNode("b");
        link(sender, receiver, "b");

        sender.run(() -> IntStream.range(0, 5_000)
                .forEach(index -> sender.network.getPeer("b").send(createPing(index))));

        for (int index = 0; index < 4_999; index++) {
            assertThat(receiver.takeMessage().envelope()).isEqualTo(createPing(index));
        }
        Peer accepted = receiver.takeMessage().sender();
        assertThat(accepted.getId()).isEqualTo("a");
        assertThat(accepted.getTokenHash()).isNull();
        assertThat(sender.getMetric("transport_flushes_total")).isEqualTo(1);
        receiver.run(() -> accepted.send(createPing(7)));
        assertThat(sender.takeMessage().sender()).isSameAs(sender.call(() -> sender.network.getPeer("b")));
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                0,
                2_048,
                Frame.MAX_SMALL_PAYLOAD_BYTES - 16,
                Frame.MAX_SMALL_PAYLOAD_BYTES,
                Limits.MAX_REQUEST_BYTES
            })
    void deliversPayloadOfAnySizeUpToTheRequestLimit(int payloadBytes) {
        TestProcess sender = processes.startNode("a");
        TestProcess receiver = processes.startNode("b");
        link(sender, receiver, "b");
        Envelope envelope = createEnvelope(payloadBytes);

        sender.send("b", envelope);

        assertThat(receiver.takeMessage().envelope().equals(envelope)).isTrue();
        waitUntil(() -> sender.getMetric("transport_send_buffer_bytes") == 0);
    }

    @Test
    void deliversWritesThatSpanSeveralReadsIntactAndInOrder() {
        TestProcess sender = processes.startNode("a");
        TestProcess receiver = processes.startNode("b");
        link(sender, receiver, "b");
        var random = new Random(1);
        List<Envelope> writes = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            byte[] rows = new byte[random.nextInt(index % 2 == 0 ? 100 : Frame.MAX_SMALL_PAYLOAD_BYTES - 100)];
            random.nextBytes(rows);
            writes.add(Envelope.newBuilder()
                    .setStorage(StorageMessage.newBuilder()
                            .setWriteRequest(WriteRequest.newBuilder()
                                    .addBatches(WriteBatch.newBuilder().setRows(ByteString.copyFrom(rows)))))
                    .build());
        }

        writes.forEach(write -> sender.send("b", write));

        List<Envelope> received = Stream.generate(() -> receiver.takeMessage().envelope())
                .limit(writes.size())
                .toList();
        assertThat(received.equals(writes)).isTrue();
    }

    @Test
    void reportsALargeMessageAsSendingUntilItsReceiverStalls() {
        TestProcess sender = processes.startNode("a");
        TestProcess receiver = processes.startNode("b");
        link(sender, receiver, "b");
        sender.send("b", createPing(1));
        receiver.takeMessage();
        BooleanSupplier isSending =
                () -> sender.call(() -> sender.network.getPeer("b").isSendingLargeMessage(Long.MAX_VALUE));
        assertThat(isSending.getAsBoolean()).isFalse();
        var resumption = new CompletableFuture<Boolean>();
        receiver.loop.execute(resumption::join);

        try {
            sender.send("b", createEnvelope(Limits.MAX_REQUEST_BYTES));
            waitUntil(isSending);
            assertThat(sender.call(() -> sender.network.getPeer("b").isSendingLargeMessage(0)))
                    .isFalse();
            waitUntil(() -> !isSending.getAsBoolean());

            assertThat(sender.getMetric("transport_send_buffer_bytes")).isPositive();
        } finally {
            resumption.complete(true);
        }
    }

    @Test
    void clientSendsALargeRequestOnASecondConnectionThatClosesWithTheFirst() {
        TestProcess coordinator = processes.startNode("b");
        TestProcess client = processes.startClient("token", null);
        client.setPort("b", coordinator.network.listenForClients(TestProcess.ANY_PORT, _ -> true));
        client.send("b", createPing(1));
        Peer first = coordinator.takeMessage().sender();

        client.send("b", createEnvelope(1 << 20));
        Peer second = coordinator.takeMessage().sender();
        client.send("b", createPing(2));

        assertThat(second).isNotEqualTo(first);
        assertThat(coordinator.takeMessage().sender()).isEqualTo(first);

        client.send(
                "b",
                Envelope.newBuilder()
                        .setClient(ClientMessage.newBuilder().setCancelRequestId(0))
                        .build());
        assertThat(List.of(
                        coordinator.takeMessage().sender(),
                        coordinator.takeMessage().sender()))
                .contains(second);

        coordinator.run(() -> second.send(createPing(3)));
        assertThat(client.takeMessage().sender()).isEqualTo(client.call(() -> client.network.getPeer("b")));

        coordinator.run(() -> ((Connection) second).close(new IOException("reset")));
        assertThat(client.takeDisconnect().getId()).isEqualTo("b");
        assertThat(List.of(coordinator.takeDisconnect(), coordinator.takeDisconnect()))
                .containsExactly(second, first);
        assertThat(client.disconnects).isEmpty();
    }

    @Test
    void keepsSmallFrameThatIsQueuedBehindLargeOne() {
        TestProcess sender = processes.startNode("a");
        TestProcess receiver = processes.startNode("b");
        link(sender, receiver, "b");
        Envelope large = createEnvelope(20 << 20);

        sender.run(() -> List.of(large, createPing(1)).forEach(sender.network.getPeer("b")::send));

        assertThat(List.of(
                        receiver.takeMessage().envelope().getSerializedSize(),
                        receiver.takeMessage().envelope().getSerializedSize()))
                .containsExactlyInAnyOrder(
                        large.getSerializedSize(), createPing(1).getSerializedSize());
    }

    @Test
    void dropsFrameThatExceedsTheReceiveBudgetAndKeepsTheConnection() {
        TestProcess sender = processes.startNode("a");
        TestProcess receiver = processes.startNodeWithBufferLimit("b", 1 << 20);
        link(sender, receiver, "b");

        sender.send("b", createEnvelope(2 << 20));
        sender.send("b", createEnvelope(900 << 10));

        assertThat(receiver.takeMessage().envelope().equals(createEnvelope(900 << 10)))
                .isTrue();
        assertThat(receiver.getMetric("transport_frames_dropped_total")).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"true,client", "true,coordinator", "false,client", "false,coordinator"})
    void failsRequestWhoseMessageExceedsTheWholeBudgetOfEitherProcess(boolean isRequest, String limitedId) {
        TestProcess client =
                processes.startNodeWithBufferLimit("client", limitedId.equals("client") ? 1 << 20 : 8 << 20);
        TestProcess coordinator =
                processes.startNodeWithBufferLimit("coordinator", limitedId.equals("client") ? 8 << 20 : 1 << 20);
        link(client, coordinator, "coordinator");
        client.send("coordinator", createPing(1));
        Peer accepted = coordinator.takeMessage().sender();
        Envelope.Builder oversized = createEnvelope(2 << 20).toBuilder();

        if (isRequest) {
            oversized.getClientBuilder().getRequestBuilder().setId(Long.MAX_VALUE);
            client.send("coordinator", oversized.build());
        } else {
            Response.Builder response = oversized.getClientBuilder().getResponseBuilder();
            response.setRequestId(Long.MAX_VALUE).getFailureBuilder().setMessage("x".repeat(2 << 20));
            coordinator.run(() -> accepted.send(oversized.build()));
        }

        Response refusal = client.takeMessage().envelope().getClient().getResponse();
        assertThat(refusal.getRequestId()).isEqualTo(Long.MAX_VALUE);
        assertThat(refusal.getFailure().getCode()).isEqualTo("LIMIT_EXCEEDED");
        assertThat(refusal.getFailure().getReplacesResponse()).isEqualTo(!isRequest);
        assertThat(refusal.getFailure().getMessage()).contains("at most 1048576", limitedId + "'s maximum heap");
        client.send("coordinator", createPing(2));
        assertThat(coordinator.takeMessage().envelope()).isEqualTo(createPing(2));
    }

    @Test
    void slowNameLookupDelaysNeitherOtherLookupsNorLargeFramesNorClosing() {
        var slowAddress = new CompletableFuture<InetAddress>();
        TestProcess sender = processes.startNodeWithResolver(
                "a", host -> List.of(host.equals("slow.test") ? slowAddress.join() : InetAddress.getLoopbackAddress()));
        TestProcess receiver = processes.startNode("b");
        int port = receiver.network.listenForNodes(TestProcess.ANY_PORT);
        try {
            sender.run(() -> sender.network.setAddress("slow", "slow.test:" + port));
            sender.run(() -> sender.network.setAddress("b", "fast.test:" + port));
            sender.send("slow", createPing(1));
            sender.send("b", createPing(2));
            Peer accepted = receiver.takeMessage().sender();
            Envelope large = createEnvelope(2 << 20);
            receiver.run(() -> accepted.send(large));

            assertThat(sender.takeMessage().envelope()).isEqualTo(large);
            assertThat(CompletableFuture.runAsync(sender.network::close))
                    .succeedsWithin(Duration.ofSeconds(TestProcess.TIMEOUT_SECONDS));
        } finally {
            slowAddress.complete(InetAddress.getLoopbackAddress());
        }
    }

    @Test
    void boundsSendBuffersInTotalAndStillServesOtherPeers() {
        TestProcess sender = processes.startNodeWithBufferLimit("a", 2 << 20);
        TestProcess healthy = processes.startNode("healthy");
        link(sender, processes.startNode("stalled"), "stalled");
        link(sender, healthy, "healthy");
        sender.faults.setPartition("stalled"::equals, "stalled"::equals);
        Envelope envelope = createEnvelope(50_000);

        sender.run(() -> IntStream.range(0, 100)
                .forEach(_ -> sender.network.getPeer("stalled").send(envelope)));

        assertThat(sender.call(() -> sender.network.getPeer("stalled").isWritable()))
                .isFalse();
        assertThat(sender.getMetric("transport_send_buffer_bytes")).isBetween(2e6, (double) (2 << 20));
        assertThat(sender.getMetric("transport_frames_dropped_total")).isEqualTo(59);
        sender.send("healthy", createPing(1));
        assertThat(healthy.takeMessage().envelope()).isEqualTo(createPing(1));
    }

    @Test
    void reportsDisconnectAndConnectsToTheNewAddress() {
        TestProcess sender = processes.startNode("a");
        TestProcess original = processes.startNode("b");
        link(sender, original, "b");
        sender.send("b", createPing(1));
        Peer accepted = original.takeMessage().sender();
        TestProcess replacement = processes.startNode("b");

        link(sender, replacement, "b");
        sender.send("b", createPing(2));

        assertThat(sender.takeDisconnect().getId()).isEqualTo("b");
        assertThat(original.takeDisconnect()).isSameAs(accepted);
        assertThat(replacement.takeMessage().envelope()).isEqualTo(createPing(2));
    }

    @Test
    void reconnectsAfterThePeerRestarts() throws IOException {
        // A bound socket that does not listen keeps other processes off the port while the peer is down.
        try (Socket reservation = new Socket()) {
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            int port = reservation.getLocalPort();
            TestProcess sender = processes.startNode("a");
            TestProcess original = processes.startNode("b");
            sender.setPort("b", original.network.listenForNodes("127.0.0.1:" + port));
            sender.send("b", createPing(1));
            original.takeMessage();

            original.close();
            sender.takeDisconnect();
            sender.send("b", createPing(2));
            sender.takeDisconnect();
            TestProcess restarted = processes.startNode("b");
            restarted.network.listenForNodes("localhost:" + port);
            sender.run(() -> sender.network.setAddress("b", "localhost:" + port));
            sender.send("b", createPing(3));

            assertThat(restarted.takeMessage().envelope()).isEqualTo(createPing(3));
        }
    }

    @Test
    void flushesSentMessagesBeforeClosing() {
        TestProcess sender = processes.startNode("a");
        TestProcess receiver = processes.startNode("b");
        link(sender, receiver, "b");
        sender.send("b", createPing(1));
        receiver.takeMessage();

        sender.run(() -> {
            sender.network.close();
            sender.network.getPeer("b").send(createPing(2));
        });

        assertThat(receiver.takeMessage().envelope()).isEqualTo(createPing(2));
    }

    @Test
    void isolatesComponentThatThrows() {
        TestProcess sender = processes.startNode("a");
        TestProcess receiver = processes.startNode("b");
        link(sender, receiver, "b");
        receiver.run(() -> {
            receiver.network.addComponent(new Component() {
                @Override
                public void onMessage(Peer peer, Envelope envelope, long delayNanos) {
                    throw new IllegalStateException("expected by the test");
                }
            });
            receiver.network.addComponent(receiver);
        });

        sender.send("b", createPing(1));

        assertThat(receiver.takeMessage().envelope())
                .isEqualTo(receiver.takeMessage().envelope());
        assertThat(receiver.getMetric("event_loop_errors_total")).isEqualTo(1);
        assertThat(receiver.disconnects).isEmpty();
    }

    @Test
    void readsInputBeforeTimersAfterStallAndReportsTheStallAsDelay() {
        TestProcess sender = processes.startNode("a");
        TestProcess receiver = processes.startNode("b");
        link(sender, receiver, "b");
        for (int index = 0; index < 20; index++) {
            sender.send("b", createPing(index));
            receiver.takeMessage();
        }
        CompletableFuture<Integer> messageCountAtTimeout = new CompletableFuture<>();
        long stallNanos = MILLISECONDS.toNanos(200);

        receiver.run(() -> {
            receiver.loop.schedule(0, () -> {
                sender.send("b", createPing(1));
                long sentNanos = System.nanoTime();
                waitUntil(() -> sender.getMetric("transport_send_buffer_bytes") == 0
                        && System.nanoTime() - sentNanos > stallNanos);
            });
            receiver.loop.schedule(0, () -> {});
            receiver.loop.schedule(stallNanos / 2, () -> messageCountAtTimeout.complete(receiver.messages.size()));
        });

        assertThat(messageCountAtTimeout.join()).isEqualTo(1);
        assertThat(receiver.takeMessage().delayNanos()).isGreaterThan(stallNanos / 2);
        assertThat(receiver.getMetric("event_loop_max_cycle_seconds")).isGreaterThan(0.2);
    }
}
