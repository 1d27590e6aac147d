package io.shunt.protocol.auth;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.TokenGrant;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's copy of the tokens, which is current for a short time after the start of each pin round. A change of
 * a token is acknowledged only after that time, so every coordinator then either has the change or has no lease. This
 * compares durations on two clocks, never their readings. Thread-safe.
 */
public final class TokenLease {
    /** An idle coordinator pins at least once a second. */
    private static final long DURATION_NANOS = MILLISECONDS.toNanos(1_200);

    /** The time after which every lease has expired, even while Linux slews the two clocks by 10% in opposite directions. */
    public static final long EXPIRY_WAIT_NANOS = DURATION_NANOS * 5 / 4;

    private final EventLoop clock;
    private volatile @Nullable Term term;

    private record Term(Topology topology, long endNanos) {}

    public TokenLease(EventLoop clock) {
        this.clock = clock;
    }

    /** Records that a pin round which started at {@code roundStartNanos} returned {@code topology}. */
    public void renew(Topology topology, long roundStartNanos) {
        term = new Term(topology, roundStartNanos + DURATION_NANOS);
    }

    /** Returns whether a request may take effect before its own pin has confirmed its token. */
    public boolean isValid() {
        return isValid(term);
    }

    /** Returns whether the lease is valid now, and ends within {@code durationNanos}. */
    public boolean expiresWithin(long durationNanos) {
        Term latest = term;
        return latest != null && isValid(latest) && latest.endNanos() - clock.nanoTime() <= durationNanos;
    }

    private boolean isValid(@Nullable Term candidate) {
        return candidate != null && clock.nanoTime() < candidate.endNanos();
    }

    /**
     * Returns whether the latest pin has the token. Throws {@code CATALOG_UNAVAILABLE} if there was no pin, or if the
     * token may have been created since, and {@code UNAUTHENTICATED} for an expired token, and in place of false while a recovery token exists.
     */
    public boolean isTokenKnown(ByteString tokenHash) {
        Term latest = term;
        TokenGrant grant = latest == null ? null : latest.topology().findGrant(tokenHash);
        boolean isKnown = grant != null;
        if (grant != null) {
            Tokens.checkNotExpired(grant, clock);
        }
        if (!isKnown && !isValid(latest)) {
            throw createUnverifiableTokenError();
        }
        if (!isKnown && latest != null) {
            checkNoRecoveryToken(latest.topology());
        }
        return isKnown;
    }

    /** Tells an operator whose token a recovery has dropped where the valid one is. */
    private static void checkNoRecoveryToken(Topology topology) {
        for (TokenGrant grant : topology.getState().getTokensList()) {
            if (grant.getName().startsWith(Tokens.RECOVERY_NAME_PREFIX)) {
                throw new ShuntException(
                        ErrorCode.UNAUTHENTICATED,
                        "%s; since the catalog's recovery, operators use catalog/recovery.token in the data directory of %s"
                                .formatted(
                                        Tokens.createUnknownTokenError().getMessage(),
                                        grant.getName().substring(Tokens.RECOVERY_NAME_PREFIX.length())));
            }
        }
    }

    public static ShuntException createUnverifiableTokenError() {
        return new ShuntException(
                ErrorCode.CATALOG_UNAVAILABLE,
                "cannot verify the token, because no majority of the catalog replicas answers");
    }
}
