package io.shunt.checker;

import io.shunt.api.RuleChange;

/**
 * A rule change that was not refused. Retries under one idempotency key are one change.
 *
 * @param startNanos when it was first sent
 * @param endNanos when it was first acknowledged; ignored if its outcome is unknown
 * @param version the acknowledged version, or {@link #UNKNOWN_VERSION} if it may or may not have taken effect
 */
public record ChangeRecord(RuleChange change, long startNanos, long endNanos, long version) {
    public static final long UNKNOWN_VERSION = -1;

    /** The client that sends every change and every rule read. */
    public static final int CLIENT_ID = 0;

    boolean isAcknowledged() {
        return version != UNKNOWN_VERSION;
    }
}
