package io.shunt.transport;

import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.HandshakeMessage;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/** A client's side of the handshake: it sends its token, and the coordinator accepts or refuses it. */
record ClientHandshake(String peerId, String token, RevokedCertificates revoked) implements Handshake {
    @Override
    public String getPeerId() {
        return peerId;
    }

    @Override
    public void start(Connection connection) throws SSLException {
        SSLSession session = connection.findTlsSession();
        if (session != null) {
            connection.requireUnrevoked(revoked, session);
        }
        connection.sendHandshake(
                connection.getVersions().createMessage().setToken(token).build());
    }

    @Override
    public void onMessage(Connection connection, HandshakeMessage message) {
        if (message.hasRefusal()) {
            throw Failures.toException(message.getRefusal());
        }
        connection.establish(connection.getVersions().negotiateVersion(message));
    }
}
