package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Scripted coordinators forward the screens of HTTP callers to a real one. */
class ForwardedScreenTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private final Forwarder first = new Forwarder("coordinator-1", 1);
    private final Forwarder second = new Forwarder("coordinator-2", 2);

    private final class Forwarder implements Component {
        private final SimulatedNode node;
        private final long requestId;
        private final List<ClientMessage> messages = new ArrayList<>();

        Forwarder(String nodeId, long requestId) {
            this.requestId = requestId;
            node = cluster.network.addNode(nodeId);
            node.start(cluster.topology, this);
        }

        @Override
        public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
            messages.add(envelope.getClient());
        }

        void forward(Request.Builder request) {
            sendMessage(ClientMessage.newBuilder().setRequest(request.setId(requestId)));
        }

        void sendMessage(ClientMessage.Builder message) {
            node.getLoop()
                    .execute(() -> node.getPeer("coordinator-0")
                            .send(Envelope.newBuilder().setClient(message).build()));
            cluster.scheduler.runFor(Duration.ofMillis(2));
        }

        Response awaitResponse() {
            cluster.scheduler.runUntil(() -> !messages.isEmpty(), Duration.ofSeconds(5));
            assertThat(messages.getFirst().getResponse().getRequestId()).isEqualTo(requestId);
            return messages.getFirst().getResponse();
        }
    }

    /** These scans take about 10 ms, so a screen is still running when its repeat arrives. */
    private static Request.Builder createScreen(long queryId, int scanCount) {
        return Request.newBuilder()
                .setTimeoutMicros(500_000)
                .setForwardedTokenHash(ByteString.copyFromUtf8("token"))
                .setScreen(ScreenQuery.newBuilder()
                        .setQueryId(queryId)
                        .addAllScans(createScans(scanCount).stream()
                                .map(EncodedScan::payload)
                                .toList()));
    }

    @Test
    void answersARepeatWithTheResultOfTheRunningScreen() {
        first.forward(createScreen(7, 16));
        second.forward(createScreen(7, 16));

        assertThat(second.awaitResponse().getResult().getRowCount()).isEqualTo(16);
        assertThat(second.awaitResponse().getResult())
                .isEqualTo(first.awaitResponse().getResult());
        assertThat(cluster.writtenScans).hasSize(16);
    }

    @Test
    void runsARepeatThatStartedAfterARuleChangeByItself() {
        first.forward(createScreen(7, 16));
        cluster.activeVersion = 2;
        cluster.workers.values().forEach(worker -> worker.versions.add(2L));
        second.forward(createScreen(7, 16));

        assertThat(first.awaitResponse().getResult().getRuleVersion()).isEqualTo(1);
        assertThat(second.awaitResponse().getResult().getRuleVersion()).isEqualTo(2);
    }

    @Test
    void refusesARepeatWhoseTokenWasRevokedMeanwhile() {
        first.forward(createScreen(7, 16));
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setEpoch(1)
                .clearTokens()
                .build());
        second.forward(createScreen(7, 16));

        assertThat(first.awaitResponse().hasResult()).isTrue();
        assertThat(second.awaitResponse().getFailure().getCode()).isEqualTo("UNAUTHENTICATED");
    }

    @Test
    void runsOtherScansUnderTheSameQueryIdByThemselves() {
        first.forward(createScreen(7, 16));
        second.forward(createScreen(7, 15));

        assertThat(second.awaitResponse().getResult().getRowCount()).isEqualTo(15);
    }

    @Test
    void refusesARepeatWithAnUnknownToken() {
        first.forward(createScreen(7, 16));
        second.forward(createScreen(7, 16).setForwardedTokenHash(ByteString.copyFromUtf8("other")));

        assertThat(second.awaitResponse().getFailure().getCode()).isEqualTo("UNAUTHENTICATED");
    }

    @Test
    void continuesACancelledScreenOnlyForItsRepeat() {
        first.forward(createScreen(7, 16));
        second.forward(createScreen(7, 16));
        first.sendMessage(ClientMessage.newBuilder().setCancelRequestId(1));
        assertThat(second.awaitResponse().getResult().getRowCount()).isEqualTo(16);

        first.messages.clear();
        first.forward(createScreen(8, 16));
        first.sendMessage(ClientMessage.newBuilder().setCancelRequestId(1));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(first.messages).noneMatch(ClientMessage::hasResponse);
    }

    @Test
    void reportsALateWriteToTheRepeatToo() {
        cluster.confirmsWrites = false;
        first.forward(createScreen(7, 16));
        second.forward(createScreen(7, 16));
        assertThat(second.awaitResponse().getResult().getStored()).isFalse();

        cluster.unconfirmedWrites.getFirst().accept(null);
        cluster.scheduler.runFor(Duration.ofMillis(5));

        assertThat(second.messages.getLast().getStoreOutcome().getRequestId()).isEqualTo(2);
    }
}
