package io.shunt.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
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

    private boolean isValid(@Nullable Term candidate) {
        return candidate != null && clock.nanoTime() < candidate.endNanos();
    }

    /**
     * Returns whether the latest pin has the token. Throws {@code CATALOG_UNAVAILABLE} if there was no pin, or if the
     * token may have been created since.
     */
    public boolean isTokenKnown(ByteString tokenHash) {
        Term latest = term;
        boolean isKnown = latest != null && latest.topology().findGrant(tokenHash) != null;
        if (!isKnown && !isValid(latest)) {
            throw createUnverifiableTokenError();
        }
        return isKnown;
    }

    public static ShuntException createUnverifiableTokenError() {
        return new ShuntException(
                ErrorCode.CATALOG_UNAVAILABLE,
                "cannot verify the token, because no majority of the catalog replicas answers");
    }
}
