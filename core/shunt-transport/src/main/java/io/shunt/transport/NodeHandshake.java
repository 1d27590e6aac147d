package io.shunt.transport;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.HandshakeMessage;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/**
 * Mutual challenge and response on the cluster secret, in three messages: connector, listener, connector. Each has a
 * fresh nonce and a proof that covers the earlier ones, so a recorded handshake cannot be replayed, and a peer without
 * the secret gets no reply. Under TLS, each side also checks that the other's certificate names its id
 * and is not revoked.
 */
final class NodeHandshake implements Handshake {
    private final ClusterKey key;
    private final RevokedCertificates revoked;
    private final String nodeId;
    private final boolean isConnector;
    private String peerId;
    private ByteString lastProof = ByteString.EMPTY;

    private NodeHandshake(
            ClusterKey key, RevokedCertificates revoked, String nodeId, boolean isConnector, String peerId) {
        this.key = key;
        this.revoked = revoked;
        this.nodeId = nodeId;
        this.isConnector = isConnector;
        this.peerId = peerId;
    }

    static NodeHandshake createForConnector(ClusterKey key, RevokedCertificates revoked, String nodeId, String peerId) {
        return new NodeHandshake(key, revoked, nodeId, true, peerId);
    }

    static NodeHandshake createForListener(ClusterKey key, RevokedCertificates revoked, String nodeId) {
        return new NodeHandshake(key, revoked, nodeId, false, "");
    }

    @Override
    public String getPeerId() {
        return peerId;
    }

    @Override
    public void start(Connection connection) {
        if (isConnector) {
            sendProof(connection);
        }
    }

    @Override
    public void onMessage(Connection connection, HandshakeMessage message)
            throws GeneralSecurityException, SSLException {
        boolean isFirstMessage = lastProof.isEmpty();
        verifyProof(message);
        if (isFirstMessage) {
            peerId = message.getSenderId();
        }
        if (!message.getSenderId().equals(peerId) || !message.getReceiverId().equals(nodeId)) {
            throw new GeneralSecurityException("handshake has sender_id=%s and receiver_id=%s, expected %s and %s"
                    .formatted(message.getSenderId(), message.getReceiverId(), peerId, nodeId));
        }
        SSLSession session = connection.findTlsSession();
        if (session != null) {
            TlsContexts.verifyNodeId(session, peerId);
            connection.requireUnrevoked(revoked, session);
        }
        if (isConnector || isFirstMessage) {
            sendProof(connection);
        }
        if (!isFirstMessage) {
            connection.establish(connection.getVersions().admitNode(connection, message));
        }
    }

    private void verifyProof(HandshakeMessage message) throws GeneralSecurityException {
        lastProof = key.computeProof(lastProof, message.toBuilder());
        if (!MessageDigest.isEqual(lastProof.toByteArray(), message.getProof().toByteArray())) {
            throw new GeneralSecurityException("the peer did not prove that it has the cluster secret");
        }
    }

    private void sendProof(Connection connection) {
        HandshakeMessage.Builder message = connection
                .getVersions()
                .createMessage()
                .setSenderId(nodeId)
                .setReceiverId(peerId)
                .setNonce(key.createNonce());
        lastProof = key.computeProof(lastProof, message);
        connection.sendHandshake(message.setProof(lastProof).build());
    }
}
