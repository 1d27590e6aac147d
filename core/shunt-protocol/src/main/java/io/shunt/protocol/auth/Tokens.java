package io.shunt.protocol.auth;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Bearer tokens. The cluster stores only their hashes. */
public final class Tokens {
    public static final List<TokenRole> ROLES =
            List.of(TokenRole.CONTROLLER, TokenRole.ANALYST, TokenRole.OPERATOR, TokenRole.MONITOR);

    /** Precedes the id of the replica in the name of a token that a recovery of the catalog created. */
    public static final String RECOVERY_NAME_PREFIX = "recovery:";

    private static final int TOKEN_BYTES = 32;
    private static final String UNKNOWN_TOKEN_MESSAGE = "the token is unknown or revoked";
    private static final String EXPIRED_TOKEN_PREFIX = "token name=";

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

    /** Throws {@code UNAUTHENTICATED} if {@code topology} has no token with {@code tokenHash}. */
    public static TokenGrant requireGrant(Topology topology, ByteString tokenHash) {
        TokenGrant grant = topology.findGrant(tokenHash);
        if (grant == null) {
            throw createUnknownTokenError();
        }
        return grant;
    }

    /** Throws {@code UNAUTHENTICATED} if {@code grant} has expired. It reads {@code clock} only for a token that can expire. */
    public static void checkNotExpired(TokenGrant grant, EventLoop clock) {
        if (grant.hasExpiresAtMillis() && clock.wallTimeMillis() >= grant.getExpiresAtMillis()) {
            throw new ShuntException(
                    ErrorCode.UNAUTHENTICATED,
                    "%s'%s' expired at %s"
                            .formatted(
                                    EXPIRED_TOKEN_PREFIX,
                                    grant.getName(),
                                    Instant.ofEpochMilli(grant.getExpiresAtMillis())));
        }
    }

    public static boolean isPermanentOperator(TokenGrant grant) {
        return grant.getRolesList().contains(TokenRole.OPERATOR) && !grant.hasExpiresAtMillis();
    }

    /** Throws {@code INVALID_ARGUMENT} for an unknown {@code name}. */
    public static TokenRole parseRole(String name) {
        return ROLES.stream()
                .filter(role -> role.name().toLowerCase(Locale.ROOT).equals(name))
                .findFirst()
                .orElseThrow(() -> ShuntException.invalidArgument(
                        "role='%s', expected controller, analyst, operator or monitor".formatted(name)));
    }

    /** Returns, for example, {@code controller,analyst}. */
    public static String formatRoles(TokenGrant grant) {
        return grant.getRolesList().stream()
                .sorted()
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(","));
    }

    public static ShuntException createUnknownTokenError() {
        return new ShuntException(ErrorCode.UNAUTHENTICATED, UNKNOWN_TOKEN_MESSAGE);
    }

    /** Returns whether a coordinator of any release has refused the token. A failed TLS handshake has the same code. */
    public static boolean isTokenRefusal(Failure failure) {
        return failure.getMessage().startsWith(UNKNOWN_TOKEN_MESSAGE)
                || failure.getMessage().startsWith(EXPIRED_TOKEN_PREFIX);
    }
}
