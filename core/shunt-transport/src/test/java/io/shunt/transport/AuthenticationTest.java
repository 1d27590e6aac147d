package io.shunt.transport;

import static io.shunt.transport.TestProcess.ANY_PORT;
import static io.shunt.transport.TestProcess.SECRET;
import static io.shunt.transport.TestProcess.createPing;
import static io.shunt.transport.TestProcesses.link;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.Limits;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.HandshakeMessage;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.StoreRequest;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthenticationTest {
    private static final String TOKEN = "controller-token";
    private static final ByteString TOKEN_HASH = Sha256.hash(ByteString.copyFromUtf8(TOKEN));

    @RegisterExtension
    final TestProcesses processes = new TestProcesses();

    @TempDir
    Path directory;

    @Test
    void usesARenewedCertificateWithoutARestart() throws IOException {
        CertificateAuthority authority = CertificateAuthority.openOrCreate(directory);
        TlsFiles files = authority.issue("b", List.of("b.example"));
        TestProcess node = processes.startNode(new NodeCredentials("b", SECRET, files));
        TestProcess client = sendFromClient(node, TOKEN, files.caCertificate());
        assertThat(takeRefusal(client)).contains("127.0.0.1");

        Files.writeString(files.certificate(), "-----BEGIN CERT");
        client.send("b", createPing(2));
        assertThat(takeRefusal(client))
                .as("the previous certificate stays in use")
                .contains("127.0.0.1");

        Files.delete(files.certificate());
        authority.issue("b", List.of("127.0.0.1", "[::1]"));
        client.send("b", createPing(3));
        assertThat(node.takeMessage().envelope()).isEqualTo(createPing(3));
        assertThat(authority.hasCurrentCertificate("b", List.of("127.0.0.1", "::1")))
                .isTrue();
    }

    @Test
    void renewedAuthorityWorksBesideItsPreviousCertificate() throws IOException {
        CertificateAuthority authority = CertificateAuthority.openOrCreate(directory);
        authority.writeOwnCertificate(Duration.ofDays(10));
        Path previous = Files.copy(directory.resolve("ca.pem"), directory.resolve("previous.pem"));
        authority.renewOwnCertificateIfDue();
        String renewed = Files.readString(directory.resolve("ca.pem"));
        authority.renewOwnCertificateIfDue();
        assertThat(directory.resolve("ca.pem")).content().isEqualTo(renewed).isNotEqualTo(Files.readString(previous));

        TlsFiles files = authority.issue("a", List.of());
        TestProcess sender = processes.startNode(
                new NodeCredentials("a", SECRET, new TlsFiles(previous, files.certificate(), files.privateKey())));
        TestProcess receiver = startTlsNode("b", "b", directory);
        link(sender, receiver, "b");
        sender.send("b", createPing(1));
        assertThat(receiver.takeMessage().envelope()).isEqualTo(createPing(1));
    }

    @Test
    void refusesNodeWithAnotherSecret() {
        assertRefused(processes.startNode(new NodeCredentials("a", SECRET + "x", null)), processes.startNode("b"));
    }

    @Test
    void refusesConnectionMeantForAnotherNode() {
        assertRefused(processes.startNode("a"), processes.startNode("c"));
    }

    @Test
    void sendsNothingInReplyToMalformedInput() throws IOException {
        TestProcess node = processes.startNode("b");
        int port = node.network.listenForNodes(ANY_PORT);
        Random random = new Random(1);

        for (int index = 0; index < 50; index++) {
            byte[] payload = new byte[random.nextInt(64)];
            random.nextBytes(payload);
            assertClosedAfter(port, encodeFrame(payload));
        }
        assertClosedAfter(port, encodeFrame(createPing(1).toByteArray()));
        assertClosedAfter(
                port, ByteBuffer.allocate(Frame.HEADER_BYTES).putInt(2_000).array());

        assertThat(node.messages).isEmpty();
        assertThat(node.getMetric("transport_handshakes_failed_total")).isEqualTo(52);
    }

    @Test
    void refusesProofThatDoesNotCoverTheListenersNonce() throws IOException {
        TestProcess node = processes.startNode("b");
        HandshakeMessage.Builder hello =
                new VersionNegotiator().createMessage().setSenderId("a").setReceiverId("b");
        hello.setProof(new ClusterKey(SECRET).computeProof(ByteString.EMPTY, hello));

        try (Socket socket = connect(node.network.listenForNodes(ANY_PORT))) {
            socket.getOutputStream().write(encodeFrame(hello.build().toByteArray()));
            assertThat(readHandshake(socket).getSenderId()).isEqualTo("b");
            socket.getOutputStream().write(encodeFrame(hello.build().toByteArray()));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void tellsClientAboutAnotherProtocolVersion() throws IOException {
        int port = processes.startNode("b").network.listenForClients(ANY_PORT, _ -> true);

        try (Socket socket = connect(port)) {
            byte[] hello = HandshakeMessage.newBuilder()
                    .setMaxProtocolVersion(9)
                    .build()
                    .toByteArray();
            socket.getOutputStream().write(encodeFrame(hello));
            assertThat(readHandshake(socket).getRefusal().getMessage())
                    .contains("protocol versions 9 to 9 and", "upgrade the older one");
        }
    }

    @Test
    void acceptsClientWithKnownToken() {
        TestProcess node = processes.startNode("b");
        sendFromClient(node, TOKEN, null);

        Peer client = node.takeMessage().sender();
        assertThat(client.getTokenHash()).isEqualTo(TOKEN_HASH);
        assertThat(client.getId()).startsWith("client@127.0.0.1:");
    }

    @Test
    void disconnectsClientThatSendsInternalMessage() {
        TestProcess node = processes.startNode("b");
        TestProcess client = sendFromClient(node, TOKEN, null);
        Peer accepted = node.takeMessage().sender();

        client.send(
                "b",
                Envelope.newBuilder()
                        .setCatalog(CatalogMessage.getDefaultInstance())
                        .build());

        assertThat(node.takeDisconnect()).isSameAs(accepted);
        assertThat(node.messages).isEmpty();
    }

    @Test
    void acceptsLargestRequestAndDisconnectsClientThatExceedsTheFieldCount() {
        TestProcess node = processes.startNode("b");
        TestProcess client = sendFromClient(node, TOKEN, null);
        node.takeMessage();

        client.send("b", createStore(Limits.MAX_SCANS_PER_REQUEST, 200));
        TestProcess.Received largest = node.takeMessage();
        Peer accepted = largest.sender();
        assertThat(largest.envelope().getClient().getRequest().getStore().getScansCount())
                .isEqualTo(Limits.MAX_SCANS_PER_REQUEST);
        client.send("b", createStore(FieldCounter.MAX_FIELD_COUNT, 0));

        assertThat(node.takeDisconnect()).isSameAs(accepted);
        assertThat(node.messages).isEmpty();
    }

    @Test
    void reportsUnknownTokenToTheClient() {
        TestProcess node = processes.startNode("b");

        assertThat(takeRefusal(sendFromClient(node, "revoked", null))).isEqualTo("the token is unknown or revoked");
        assertThat(node.messages).isEmpty();
    }

    @Test
    void refusesToListenInPlaintextOffLoopback() {
        assertThatThrownBy(() -> processes.startNode("b").network.listenForNodes("0.0.0.0:0"))
                .hasMessage("address=0.0.0.0:0 is not loopback, so it requires TLS");
    }

    @Test
    void refusesToConnectInPlaintextOffLoopback() {
        int port = processes.startNode("b").network.listenForClients(ANY_PORT, _ -> true);
        TestProcess client = processes.startClient(TOKEN, null);

        client.run(() -> client.network.setAddress("b", "0.0.0.0:" + port));
        client.send("b", createPing(1));

        assertThat(takeRefusal(client)).endsWith("host=0.0.0.0 is not loopback, so it requires TLS");
    }

    @Test
    void connectsNodesAndClientsOverTls() throws IOException {
        TestProcess sender = startTlsNode("a", "a", directory);
        TestProcess receiver = startTlsNode("b", "b", directory);
        link(sender, receiver, "b");

        sender.send("b", TestProcess.createEnvelope(1 << 20));
        assertThat(receiver.takeMessage().sender().getId()).isEqualTo("a");
        sendFromClient(receiver, TOKEN, directory.resolve("ca.pem"));
        assertThat(receiver.takeMessage().sender().getTokenHash()).isEqualTo(TOKEN_HASH);
        assertThat(Files.getPosixFilePermissions(directory.resolve("ca.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void refusesConnectorWithTheCertificateOfAnotherNode() throws IOException {
        assertRefused(startTlsNode("a", "c", directory), startTlsNode("b", "b", directory));
    }

    @Test
    void refusesListenerWithTheCertificateOfAnotherNode() throws IOException {
        assertRefused(startTlsNode("a", "a", directory), startTlsNode("b", "c", directory));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void refusesRevokedCertificateAndAcceptsItsReplacement(String revokedId) throws IOException {
        CertificateAuthority authority = CertificateAuthority.openOrCreate(directory);
        authority.issue("other", List.of());
        authority.revoke("other");
        TestProcess lostNode = startTlsNode(revokedId, revokedId, directory);
        int lostPort = lostNode.network.listenForNodes(ANY_PORT);
        authority.revoke(revokedId);
        String peerId = revokedId.equals("a") ? "b" : "a";
        TestProcess peer = startTlsNode(peerId, peerId, directory);
        TestProcess connector = revokedId.equals("a") ? lostNode : peer;
        TestProcess listener = revokedId.equals("a") ? peer : lostNode;

        connector.setPort("b", revokedId.equals("a") ? peer.network.listenForNodes(ANY_PORT) : lostPort);
        connector.send("b", createPing(1));
        assertThat(connector.takeDisconnect().getId()).isEqualTo("b");
        assertThat(listener.messages).isEmpty();

        TestProcess replacement = startTlsNode(revokedId, revokedId, directory);
        link(replacement, peer, peerId);
        replacement.send(peerId, createPing(2));
        assertThat(peer.takeMessage().envelope()).isEqualTo(createPing(2));
    }

    @Test
    void closesTheOpenConnectionOfARevokedCertificate() throws IOException {
        TestProcess lostNode = startTlsNode("b", "b", directory);
        TestProcess peer = startTlsNode("a", "a", directory);
        link(peer, lostNode, "b");
        peer.send("b", createPing(1));
        assertThat(lostNode.takeMessage().envelope()).isEqualTo(createPing(1));

        CertificateAuthority.openOrCreate(directory).revoke("b");

        assertThat(peer.takeDisconnect().getId()).isEqualTo("b");
    }

    @Test
    void runningClientWithholdsTokenFromRevokedCoordinator() throws IOException {
        TestProcess lostNode = startTlsNode("b", "b", directory);
        TestProcess client = processes.startClient(TOKEN, directory.resolve("ca.pem"));
        List<ByteString> receivedTokenHashes = new CopyOnWriteArrayList<>();
        client.setPort("b", lostNode.network.listenForClients(ANY_PORT, receivedTokenHashes::add));

        CertificateAuthority.openOrCreate(directory).revoke("b");
        client.send("b", createPing(1));

        assertThat(takeRefusal(client)).endsWith("the certificate of CN=b is revoked");
        assertThat(receivedTokenHashes).isEmpty();
    }

    @Test
    void refusesToStartWithMalformedRevocationFile() throws IOException {
        TlsFiles files = CertificateAuthority.openOrCreate(directory).issue("a", List.of());
        Files.writeString(
                files.getRevocationFile(), Files.readString(files.certificate()).substring(0, 200));

        assertThatThrownBy(() -> new RevokedCertificates(files.caCertificate())).hasMessageContaining("ca.revoked");
    }

    @Test
    void refusesCertificateFromAnotherAuthority() throws IOException {
        TestProcess listener = startTlsNode("b", "b", directory);
        TlsFiles foreign =
                CertificateAuthority.openOrCreate(directory.resolve("other")).issue("a", List.of());
        TlsFiles files = new TlsFiles(directory.resolve("ca.pem"), foreign.certificate(), foreign.privateKey());

        assertRefused(processes.startNode(new NodeCredentials("a", SECRET, files)), listener);
    }

    @Test
    void refusesPlaintextNodeOnTlsPort() throws IOException {
        assertRefused(processes.startNode("a"), startTlsNode("b", "b", directory));
    }

    @Test
    void clientRefusesCertificateForAnotherHost() throws IOException {
        TlsFiles files = CertificateAuthority.openOrCreate(directory).issue("b", List.of("b.example"));
        TestProcess node = processes.startNode(new NodeCredentials("b", SECRET, files));

        assertThat(takeRefusal(sendFromClient(node, TOKEN, files.caCertificate())))
                .contains("127.0.0.1");
    }

    private TestProcess startTlsNode(String nodeId, String certifiedId, Path caDirectory) throws IOException {
        TlsFiles files = CertificateAuthority.openOrCreate(caDirectory).issue(certifiedId, List.of("127.0.0.1"));
        return processes.startNode(new NodeCredentials(nodeId, SECRET, files));
    }

    private TestProcess sendFromClient(TestProcess node, String token, Path caCertificate) {
        TestProcess client = processes.startClient(token, caCertificate);
        client.setPort("b", node.network.listenForClients(ANY_PORT, TOKEN_HASH::equals));
        client.send("b", createPing(1));
        return client;
    }

    private static Envelope createStore(int scanCount, int scanBytes) {
        StoreRequest.Builder store = StoreRequest.newBuilder()
                .addAllScans(Collections.nCopies(scanCount, ByteString.copyFrom(new byte[scanBytes])));
        return Envelope.newBuilder()
                .setClient(ClientMessage.newBuilder()
                        .setRequest(Request.newBuilder().setStore(store)))
                .build();
    }

    private static String takeRefusal(TestProcess client) {
        Failure failure =
                client.takeMessage().envelope().getClient().getResponse().getFailure();
        assertThat(failure.getCode()).isEqualTo("UNAUTHENTICATED");
        return failure.getMessage();
    }

    private static void assertRefused(TestProcess connector, TestProcess listener) {
        link(connector, listener, "b");
        connector.send("b", createPing(1));

        assertThat(connector.takeDisconnect().getId()).isEqualTo("b");
        TestProcess.waitUntil(() -> listener.getMetric("transport_handshakes_failed_total") == 1);
        assertThat(listener.messages).isEmpty();
    }

    private static void assertClosedAfter(int port, byte[] input) throws IOException {
        try (Socket socket = connect(port)) {
            socket.getOutputStream().write(input);
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    private static Socket connect(int port) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(1_000 * TestProcess.TIMEOUT_SECONDS);
        return socket;
    }

    private static byte[] encodeFrame(byte[] payload) {
        return ByteBuffer.allocate(Frame.HEADER_BYTES + payload.length)
                .putInt(payload.length)
                .putLong(0)
                .put(payload)
                .array();
    }

    private static HandshakeMessage readHandshake(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int length = input.readInt();
        input.skipNBytes(Long.BYTES);
        return HandshakeMessage.parseFrom(input.readNBytes(length));
    }
}
