package io.shunt.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.http.RawConnection.RawResponse;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeStatus.Health;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Replaces intake-0 in a group of three replicas with a write quorum of two, so both peers must be ready. */
class ReplaceNodeTest {
    private static final long EPOCH = 7;
    private static final String MEMBER = "{\"id\": \"intake-0\", \"rack\": 0, \"address\": \"new:7000\"}";

    private final TestServer server = new TestServer(TestServer.LIMITS, null);
    private final RawConnection connection =
            new RawConnection(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));

    ReplaceNodeTest() throws IOException {}

    @AfterEach
    void closeAll() throws IOException {
        connection.close();
        server.close();
    }

    @Test
    void replacesANodeWhosePeersAreReady() throws Exception {
        sendRequest("");
        respondWithTopology();
        respondWithStatus(EPOCH, Health.DRAINING);

        assertReplaced();
    }

    @Test
    void sendsTheEpochOfTheCheckBesideTheCallersBaseEpoch() throws Exception {
        sendRequest("?base_epoch=1");
        respondWithTopology();
        respondWithStatus(EPOCH, Health.READY);

        CatalogRequest change = server.respond(Response.newBuilder()
                        .setCatalog(CatalogResponse.newBuilder().setEpoch(EPOCH + 1)))
                .getCatalog();
        assertThat(change.getBaseEpoch()).isEqualTo(1);
        assertThat(change.getCopiesCheckedEpoch()).isEqualTo(EPOCH);
    }

    @Test
    void refusesIfAPeerIsDownInTheFirstStatusOfTheCurrentEpoch() throws Exception {
        sendRequest("");
        respondWithTopology();
        respondWithStatus(EPOCH - 1, Health.READY);
        respondWithStatus(EPOCH, Health.UNREACHABLE);

        RawResponse response = connection.readResponse();
        assertThat(response.status()).isEqualTo(409);
        assertThat(response.body()).contains("CONFIRMATION_REQUIRED", "allow_data_loss=true");
        assertThat(server.hasMessage()).isFalse();
    }

    @Test
    void overrideSkipsTheCheck() throws Exception {
        sendRequest("?allow_data_loss=true");
        respondWithTopology();

        assertReplaced();
    }

    @Test
    void refusesAnotherValueOfTheOverride() throws Exception {
        sendRequest("?allow_data_loss=yes");

        assertThat(connection.readResponse().body()).contains("expected true or false");
    }

    private void sendRequest(String query) throws IOException {
        connection.send(RawConnection.formatPost("/v1/nodes/replace" + query, MEMBER));
    }

    private void respondWithTopology() throws InterruptedException {
        ClusterState.Builder topology = ClusterState.newBuilder()
                .setEpoch(EPOCH)
                .addGroups(ReplicaGroup.newBuilder()
                        .addAllReplicas(List.of("intake-0", "intake-1", "intake-2"))
                        .setWriteQuorum(2));
        server.respond(
                Response.newBuilder().setCatalog(CatalogResponse.newBuilder().setTopology(topology)));
    }

    private void respondWithStatus(long epoch, Health peerHealth) throws InterruptedException {
        FleetStatus.Builder status = FleetStatus.newBuilder().setTopologyEpoch(epoch);
        status.addNodesBuilder().setId("intake-0").setHealth(Health.READY);
        status.addNodesBuilder().setId("intake-1").setHealth(Health.READY);
        status.addNodesBuilder().setId("intake-2").setHealth(peerHealth);
        assertThat(server.respond(Response.newBuilder()
                                .setAdmin(AdminResponse.newBuilder().setStatus(status)))
                        .getAdmin()
                        .hasStatus())
                .as("the request is for the status")
                .isTrue();
    }

    private void assertReplaced() throws Exception {
        CatalogRequest change = server.respond(Response.newBuilder()
                        .setCatalog(CatalogResponse.newBuilder().setEpoch(EPOCH + 1)))
                .getCatalog();
        assertThat(change.getReplaceMember().getAddress()).isEqualTo("new:7000");
        assertThat(change.getBaseEpoch()).isEqualTo(EPOCH);
        assertThat(connection.readResponse().status()).isEqualTo(200);
    }
}
