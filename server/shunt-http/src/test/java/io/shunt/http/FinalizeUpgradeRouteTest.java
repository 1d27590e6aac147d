package io.shunt.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.http.RawConnection.RawResponse;
import io.shunt.protocol.UpgradeProgress;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeStatus;
import io.shunt.protocol.wire.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The cluster version is 5. A node that supports 0 is unreachable. */
class FinalizeUpgradeRouteTest {
    private final TestServer server = new TestServer(TestServer.LIMITS, null);
    private final RawConnection connection =
            new RawConnection(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));

    FinalizeUpgradeRouteTest() throws IOException {}

    @AfterEach
    void closeAll() throws IOException {
        connection.close();
        server.close();
    }

    @Test
    void raisesTheVersionToWhatEveryMemberSupports() throws Exception {
        FleetStatus status = sendRequestAndStatus(7, 6);

        CatalogRequest change = server.respond(Response.newBuilder()
                        .setCatalog(CatalogResponse.newBuilder().setEpoch(4)))
                .getCatalog();

        assertThat(change)
                .isEqualTo(CatalogRequest.newBuilder()
                        .setFinalizeUpgrade(6)
                        .setBaseEpoch(3)
                        .build());
        assertThat(connection.readResponse().body()).contains("\"cluster_version\":6");
        assertThat(new UpgradeProgress(status).describeNextStep()).endsWith("shunt cluster finalize-upgrade");
    }

    @Test
    void refusesWhileAMemberHasTheOlderRelease() throws Exception {
        FleetStatus status = sendRequestAndStatus(6, 5);

        assertThat(connection.readResponse().status()).isEqualTo(409);
        assertThat(new UpgradeProgress(status).describeNextStep()).endsWith(": rule-1");
    }

    @Test
    void refusesWhileOnlyAnUnreachableMemberMayBeOlder() throws Exception {
        sendRequestAndStatus(6, 0);

        RawResponse response = connection.readResponse();
        assertThat(response.status()).isEqualTo(409);
        assertThat(response.body()).contains("unreachable rule-1");
    }

    @Test
    void repeatSucceedsDespiteAnUnreachableMember() throws Exception {
        FleetStatus status = sendRequestAndStatus(5, 0);
        // The catalog holds its response until the matcher of an earlier attempt is active.
        server.respond(
                Response.newBuilder().setCatalog(CatalogResponse.newBuilder().setEpoch(4)));

        assertThat(connection.readResponse().body()).contains("\"cluster_version\":5");
        assertThat(new UpgradeProgress(status).describeNextStep()).isEmpty();
    }

    private FleetStatus sendRequestAndStatus(int... maxVersions) throws IOException, InterruptedException {
        FleetStatus.Builder status =
                FleetStatus.newBuilder().setTopologyEpoch(3).setClusterVersion(5);
        for (int version : maxVersions) {
            status.addNodes(NodeStatus.newBuilder()
                    .setId("rule-" + status.getNodesCount())
                    .setMaxClusterVersion(version)
                    .setHealth(version == 0 ? NodeStatus.Health.UNREACHABLE : NodeStatus.Health.READY));
        }
        connection.send(RawConnection.formatPost("/v1/cluster/finalize-upgrade", "{}"));
        server.respond(Response.newBuilder().setAdmin(AdminResponse.newBuilder().setStatus(status)));
        return status.build();
    }
}
