package io.shunt.protocol;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Bearer tokens. The cluster stores only their hashes. */
public final class Tokens {
    private static final int TOKEN_BYTES = 32;

    private Tokens() {}

    /** Returns 256 random bits in hexadecimal. */
    public static String generateToken() {
        byte[] bytes = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    public static ByteString hashToken(String token) {
        return Sha256.hash(ByteString.copyFromUtf8(token));
    }
}
