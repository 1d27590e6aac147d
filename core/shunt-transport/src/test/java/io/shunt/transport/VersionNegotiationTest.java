package io.shunt.transport;

import static io.shunt.transport.TestProcess.ANY_PORT;
import static io.shunt.transport.TestProcess.createPing;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.ProtocolVersions;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VersionNegotiationTest {
    @RegisterExtension
    final TestProcesses processes = new TestProcesses();

    @ParameterizedTest
    @CsvSource({"6, 6, 6", "6, 7, 6", "7, 6, 6", "7, 7, 7"})
    void bothNodesUseTheHighestCommonVersion(int connectorVersion, int listenerVersion, int expectedVersion) {
        TestProcess connector = startNode("a", connectorVersion);
        TestProcess listener = startNode("b", listenerVersion);
        TestProcesses.link(connector, listener, "b");
        assertThat(readWireVersion(connector)).isEqualTo(connectorVersion - 1);

        connector.send("b", createPing(1));

        assertThat(listener.takeMessage().sender().getWireVersion()).isEqualTo(expectedVersion);
        assertThat(readWireVersion(connector)).isEqualTo(expectedVersion);
    }

    @Test
    void nodeThatSkipsAReleaseIsRefusedAndStopsNoOther() {
        TestProcess connector = startNode("a", 6);
        TestProcess listener = startNode("b", 8);
        TestProcesses.link(connector, listener, "b");

        connector.send("b", createPing(1));

        connector.takeDisconnect();
        assertThat(listener.messages).isEmpty();
        assertThat(connector.network.getJoinRefusal()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void finalizationDisconnectsAnOlderNodeAndTellsItTheCause(boolean isConnectorOlder) {
        TestProcess connector = startNode("a", isConnectorOlder ? 6 : 7);
        TestProcess listener = startNode("b", isConnectorOlder ? 7 : 6);
        TestProcess older = isConnectorOlder ? connector : listener;
        TestProcess newer = isConnectorOlder ? listener : connector;
        TestProcesses.link(connector, listener, "b");
        connector.send("b", createPing(1));
        listener.takeMessage();

        newer.run(() -> newer.network.raiseClusterVersion(7));
        connector.takeDisconnect();
        connector.send("b", createPing(2));
        connector.takeDisconnect();

        TestProcess.waitUntil(() -> CompletableFuture.supplyAsync(older.network::getJoinRefusal, older.loop::execute)
                        .join()
                != null);
        assertThat(older.network.getJoinRefusal()).contains("cluster_version=7", "at most 6");
        assertThat(listener.messages).isEmpty();
    }

    @Test
    void previousReleasesClientConnectsAfterFinalization() {
        TestProcess coordinator = startNode("b", 7);
        coordinator.run(() -> coordinator.network.raiseClusterVersion(7));
        TestProcess client = processes.startClient("token", null);
        client.run(() -> client.network.getVersions().setVersions(new ProtocolVersions(5, 6)));
        client.setPort("b", coordinator.network.listenForClients(ANY_PORT, _ -> true));

        client.send("b", createPing(1));

        assertThat(coordinator.takeMessage().sender().getWireVersion()).isEqualTo(6);
        assertThat(readWireVersion(client)).isEqualTo(6);
    }

    private TestProcess startNode(String nodeId, int maxVersion) {
        TestProcess node = processes.startNode(nodeId);
        node.run(() -> node.network.getVersions().setVersions(new ProtocolVersions(maxVersion - 1, maxVersion)));
        return node;
    }

    private static int readWireVersion(TestProcess connector) {
        return CompletableFuture.supplyAsync(
                        () -> connector.network.getPeer("b").getWireVersion(), connector.loop::execute)
                .join();
    }
}
