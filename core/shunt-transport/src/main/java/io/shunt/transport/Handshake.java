package io.shunt.transport;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.HandshakeMessage;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One side of the exchange that authenticates a connection. The side that connected speaks first. */
interface Handshake {
    /** Returns the id of the other side, which is unverified until the connection is established. */
    String getPeerId();

    default @Nullable ByteString getTokenHash() {
        return null;
    }

    /** Called when the socket is connected and, under TLS, the peer's certificate is known. */
    default void start(Connection connection) throws SSLException {}

    /** Handles one message, calls {@link Connection#establish} after the last, and throws to close the connection. */
    void onMessage(Connection connection, HandshakeMessage message) throws GeneralSecurityException, SSLException;
}
