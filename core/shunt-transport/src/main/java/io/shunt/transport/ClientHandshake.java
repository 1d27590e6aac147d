package io.shunt.transport;

import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.HandshakeMessage;

/** A client's side of the handshake: it sends its token, and the coordinator accepts or refuses it. */
record ClientHandshake(String peerId, String token) implements Handshake {
    @Override
    public String getPeerId() {
        return peerId;
    }

    @Override
    public void start(Connection connection) {
        connection.sendHandshake(Handshake.createMessage().setToken(token).build());
    }

    @Override
    public void onMessage(Connection connection, HandshakeMessage message) {
        if (message.hasRefusal()) {
            throw Failures.toException(message.getRefusal());
        }
        connection.establish();
    }
}
