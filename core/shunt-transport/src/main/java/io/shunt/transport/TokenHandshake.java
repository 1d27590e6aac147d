package io.shunt.transport;

import com.google.protobuf.ByteString;
import io.shunt.api.ShuntException;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.HandshakeMessage;
import java.util.function.Predicate;

/** A coordinator's side of the handshake with a client. */
final class TokenHandshake implements Handshake {
    private final String peerId;
    private final Predicate<ByteString> isTokenHashKnown;
    private ByteString tokenHash = ByteString.EMPTY;

    TokenHandshake(String peerId, Predicate<ByteString> isTokenHashKnown) {
        this.peerId = peerId;
        this.isTokenHashKnown = isTokenHashKnown;
    }

    @Override
    public String getPeerId() {
        return peerId;
    }

    @Override
    public ByteString getTokenHash() {
        return tokenHash;
    }

    @Override
    public void onMessage(Connection connection, HandshakeMessage message) {
        tokenHash = Sha256.hash(message.getTokenBytes());
        int wireVersion;
        try {
            wireVersion = connection.getVersions().negotiateVersion(message);
            if (!isTokenHashKnown.test(tokenHash)) {
                throw Tokens.createUnknownTokenError();
            }
        } catch (ShuntException e) {
            connection.refuse(Failures.fromException(e));
            return;
        }
        connection.sendHandshake(connection.getVersions().createMessage().build());
        connection.establish(wireVersion);
    }
}
