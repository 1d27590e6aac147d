package io.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.ClusterInfo;
import io.shunt.api.ErrorCode;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.CoordinatorStatus;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Response;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.NettyNetwork;
import io.shunt.transport.NodeCredentials;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client on real sockets, against a coordinator that answers pings and discovery only. */
class ShuntClientTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final ClusterState TOPOLOGY =
            ClusterState.newBuilder().addScorerNames("risk").build();

    private final Metrics metrics = new Metrics();
    private final NettyEventLoop loop = new NettyEventLoop("test-coordinator", metrics);
    private final NettyNetwork network = NettyNetwork.createForNode(
            loop, metrics, new NodeCredentials("coordinator-0", "0123456789abcdef", null), null);
    private final List<String> seeds = List.of("127.0.0.1:"
            + network.listenForClients("127.0.0.1:0", Sha256.hash(ByteString.copyFromUtf8("known"))::equals));

    @AfterEach
    void closeCoordinator() {
        network.close();
        loop.close();
    }

    @Test
    void connectsFromSeedAddress() {
        loop.execute(() -> network.addComponent(new Component() {
            @Override
            public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
                ClientMessage message = envelope.getClient();
                ClientMessage.Builder reply = message.hasPing()
                        ? ClientMessage.newBuilder().setStatus(CoordinatorStatus.getDefaultInstance())
                        : ClientMessage.newBuilder()
                                .setResponse(Response.newBuilder()
                                        .setRequestId(message.getRequest().getId())
                                        .setDiscovery(TOPOLOGY));
                sender.send(Envelope.newBuilder().setClient(reply).build());
            }
        }));

        try (ShuntClient client = ShuntClient.connect(seeds, "known")) {
            assertThat(WireClient.of(client).discover(TIMEOUT).join()).isEqualTo(TOPOLOGY);
            assertThat(client.discover(TIMEOUT).join().scorerNames()).isEqualTo(TOPOLOGY.getScorerNamesList());
        }
    }

    @Test
    void reportsUnknownToken() {
        try (ShuntClient client = ShuntClient.connect(seeds, "unknown")) {
            var future = client.discover(TIMEOUT);

            assertThatThrownBy(future::join).hasRootCauseMessage("the token is unknown or revoked");
            assertThat(TestCluster.getErrorCode(future)).isEqualTo(ErrorCode.UNAUTHENTICATED);
        }
    }

    @Test
    void closeCompletesPendingFuture() {
        CompletableFuture<ClusterInfo> future;
        try (ShuntClient client = ShuntClient.connect(seeds, "known")) {
            future = client.discover(TIMEOUT);
        }

        assertThat(future.exceptionNow()).hasMessage("cause=client: the client was closed");
    }

    @Test
    void dependentActionCanCloseTheClient() {
        ShuntClient client = ShuntClient.connect(seeds, "known");
        var discovery = client.discover(TIMEOUT);
        var request = new ScreenRequest(List.of(TestCluster.createScan(0)), Duration.ofMillis(100));

        var closing = client.screen(request).handle((_, failure) -> {
            client.close();
            return failure;
        });

        assertThat(closing.join()).isInstanceOf(ShuntException.class);
        assertThatThrownBy(discovery::join).hasRootCauseMessage("cause=client: the client was closed");
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void dependentActionCanWaitForAnotherCall() {
        try (ShuntClient client = ShuntClient.connect(seeds, "known")) {
            var request = new ScreenRequest(List.of(TestCluster.createScan(0)), Duration.ofMillis(100));

            var innerFailure = client.screen(request)
                    .handle((_, _) -> client.screen(request)
                            .handle((_, failure) -> failure)
                            .join());

            assertThat(innerFailure.join()).isInstanceOf(ShuntException.class);
        }
    }

    @Test
    void refusesMalformedSeed() {
        assertThatThrownBy(() -> ShuntClient.connect(List.of("localhost"), "known"))
                .hasMessage("address=\"localhost\", expected host:port");
    }
}
