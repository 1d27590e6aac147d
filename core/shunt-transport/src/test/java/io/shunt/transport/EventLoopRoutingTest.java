package io.shunt.transport;

import static io.shunt.transport.TestProcess.ANY_PORT;
import static io.shunt.transport.TestProcess.SECRET;
import static io.shunt.transport.TestProcess.createEnvelope;
import static io.shunt.transport.TestProcess.createPing;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventLoopRoutingTest {
    @RegisterExtension
    final TestProcesses processes = new TestProcesses();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversToTheNamedLoopAndBack(boolean hasTls) throws IOException {
        TestProcess connector = startNode("a", hasTls);
        TestProcess first = startNode("b", hasTls);
        List<TestProcess> loops = List.of(first, processes.addLoop(first), processes.addLoop(first));
        int port = first.network.listenForNodes(ANY_PORT);

        // The last id names a loop that the process lacks.
        List<String> loopIds = List.of("b", "b/1", "b/2", "b/3");
        for (int index = 0; index < loopIds.size(); index++) {
            connector.setPort(loopIds.get(index), port);
            connector.send(loopIds.get(index), createEnvelope(200_000));
            TestProcess loop = loops.get(index % loops.size());
            TestProcess.Received request = loop.takeMessage();
            assertThat(request.envelope()).isEqualTo(createEnvelope(200_000));
            assertThat(request.sender().getId()).isEqualTo("a");

            loop.run(() -> request.sender().send(createPing(1)));
            assertThat(connector.takeMessage().sender().getId()).isEqualTo(loopIds.get(index));
        }
        assertThat(first.getMetric("transport_handshakes_failed_total")).isZero();
    }

    @Test
    void authenticatesOnEveryLoop() {
        TestProcess connector = processes.startNode(new NodeCredentials("a", SECRET + "x", null));
        TestProcess first = processes.startNode("b");
        TestProcess second = processes.addLoop(first);
        connector.setPort("b/1", first.network.listenForNodes(ANY_PORT));

        connector.send("b/1", createPing(1));

        assertThat(connector.takeDisconnect().getId()).isEqualTo("b/1");
        assertThat(second.messages).isEmpty();
        assertThat(second.getMetric("transport_handshakes_failed_total")).isEqualTo(1);
    }

    @Test
    void linksTheLoopsOfOneProcessWithoutSockets() {
        TestProcess first = processes.startNode("b");
        TestProcess second = processes.addLoop(first);

        second.send("b", createPing(1));
        TestProcess.Received request = first.takeMessage();
        first.run(() -> request.sender().send(createPing(2)));

        assertThat(request.sender().getId()).isEqualTo("b/1");
        assertThat(second.takeMessage().sender()).isSameAs(second.call(() -> second.network.getPeer("b")));
    }

    private TestProcess startNode(String nodeId, boolean hasTls) throws IOException {
        TlsFiles tls = hasTls ? CertificateAuthority.openOrCreate(directory).issue(nodeId, List.of("127.0.0.1")) : null;
        return processes.startNode(new NodeCredentials(nodeId, SECRET, tls));
    }
}
