package io.shunt.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.HandshakeMessage;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs handshake messages with the cluster secret. Thread-safe, because event loops share it. */
final class ClusterKey {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int NONCE_BYTES = 16;

    private final SecureRandom random = new SecureRandom();
    private final Mac mac;

    ClusterKey(String clusterSecret) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(clusterSecret.getBytes(UTF_8), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform has " + ALGORITHM, e);
        }
    }

    ByteString createNonce() {
        byte[] nonce = new byte[NONCE_BYTES];
        random.nextBytes(nonce);
        return ByteString.copyFrom(nonce);
    }

    /** Returns a code that covers the message's fields and, through {@code previousProof}, all earlier messages. */
    synchronized ByteString computeProof(ByteString previousProof, HandshakeMessage.Builder message) {
        return ByteString.copyFrom(mac.doFinal(HandshakeMessage.newBuilder()
                .setMaxProtocolVersion(message.getMaxProtocolVersion())
                .setMinProtocolVersion(message.getMinProtocolVersion())
                .setClusterVersion(message.getClusterVersion())
                .setSenderId(message.getSenderId())
                .setReceiverId(message.getReceiverId())
                .setNonce(message.getNonce())
                .setProof(previousProof)
                .build()
                .toByteArray()));
    }
}
