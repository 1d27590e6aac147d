package io.shunt.client;

import static io.shunt.client.TestCluster.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ScriptedCoordinator.Exchange;
import io.shunt.protocol.Topology;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The forwarder runs on a fourth coordinator, in the rack of the third. */
class ScreenForwarderTest {
    private static final ByteString TOKEN_HASH = ByteString.copyFromUtf8("caller");

    private final TestCluster cluster = new TestCluster(3);
    private final ScriptedCoordinator local;
    private final ShuntClient client;

    ScreenForwarderTest() {
        SimulatedNode node = cluster.network.addNode("coordinator-3");
        local = new ScriptedCoordinator(cluster, node);
        var topology = new Topology(TestCluster.nameStations(cluster.topology.toBuilder()
                .addMembers(cluster.topology.getMembers(2).toBuilder().setId(node.getId()))
                .build()));
        var forwarder = new ScreenForwarder(node.getContext(), local);
        SimulatedNode localNode = cluster.network.addNode("local-engine");
        ClientEngine localEngine = ClientEngine.createForLocalCoordinator(
                localNode.getLoop(), new Metrics(), localNode.getPeer("coordinator-2"));
        localNode.start(localEngine);
        client = forwarder.createClient(localEngine, TOKEN_HASH);
        forwarder.onTopology(topology);
        node.start(forwarder);
    }

    private CompletableFuture<ScreenResult> screen(int stationIndex, int scanCount) {
        var future = client.screen(
                new ScreenRequest(Collections.nCopies(scanCount, createScan(stationIndex)), Duration.ofMillis(150)));
        cluster.waitFor(future);
        return future;
    }

    @Test
    void connectsToNoCoordinatorUntilItsFirstScreen() {
        cluster.clientNode.crash();
        int pingCount = cluster.get(0).pingCount;
        cluster.runFor(5_000);

        assertThat(cluster.get(0).pingCount).isEqualTo(pingCount);
        assertThat(screen(0, 1)).isCompleted();
    }

    @Test
    void sendsEachScreenToItsGroupsCoordinatorUnderTheCallersToken() {
        assertThat(screen(3, 1)).isCompleted();
        assertThat(screen(1, 1)).isCompleted();

        assertThat(local.exchanges).hasSize(1);
        assertThat(cluster.get(1).exchanges).hasSize(1);
        assertThat(cluster.exchanges)
                .extracting(exchange -> exchange.request.getForwardedTokenHash())
                .containsExactly(TOKEN_HASH, TOKEN_HASH);
    }

    @Test
    void leavesALargeScreenToTheLocalEngine() {
        var _ = screen(1, 17);

        assertThat(cluster.exchanges).containsExactly(cluster.get(2).exchanges.getFirst());
        assertThat(cluster.exchanges.getFirst().request.getForwardedTokenHash()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void asksOtherCoordinatorsBeforeItRefusesTheTimesOfAWrite(boolean isExpired) {
        Consumer<Exchange> refuser = exchange -> exchange.fail(ErrorCode.OUTSIDE_RETENTION);
        cluster.setHandler(isExpired ? refuser : Exchange::answer);
        cluster.get(2).handler = refuser;
        local.handler = refuser;

        var store = client.store(List.of(createScan(3)), Duration.ofSeconds(5));
        cluster.waitFor(store);

        if (isExpired) {
            assertThat(TestCluster.getErrorCode(store)).isEqualTo(ErrorCode.OUTSIDE_RETENTION);
        } else {
            assertThat(store).isCompleted();
            assertThat(cluster.exchanges.getLast().request.getForwardedTokenHash())
                    .isEqualTo(TOKEN_HASH);
        }
    }

    @Test
    void failsOverFromAPausedCoordinator() {
        assertThat(screen(3, 1)).isCompleted();
        cluster.get(1).node.getLoop().pause();

        assertThat(screen(1, 1)).isCompleted();
    }

    @Test
    void leavesResendsAfterTheDeadlineToTheCaller() {
        cluster.setHandler(Exchange::answerUnstored);
        local.handler = Exchange::answerUnstored;

        assertThat(screen(1, 1).resultNow().stored()).isFalse();
        cluster.runFor(30_000);

        assertThat(cluster.exchanges).hasSize(1);
    }
}
