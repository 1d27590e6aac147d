package io.shunt.protocol;

import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.runtime.Cancellable;

/** Reads the active rule version from a majority of catalog replicas. Only the event loop calls it. */
public interface VersionPinner {
    /**
     * Starts a round as soon as the catalog's capacity allows. The listener is never called within this call, and gets
     * a version that satisfies P3 and P4 for every query that arrived before this call. The pinner retries until the
     * round succeeds or is cancelled.
     */
    Cancellable requestPin(PinListener listener);

    /** Returns the least time for which the pinner would delay a round that is requested now, to pace the catalog's load. */
    default long getRoundDelayNanos() {
        return 0;
    }

    /** Returns {@link TokenLease#isValid}. Without a lease, a request must store nothing before its pin. */
    boolean hasTokenLease();
}
