package io.shunt.checker;

import io.shunt.api.RuleChange;
import java.util.List;

/**
 * A rule change that was not refused. Retries under one idempotency key are one change.
 *
 * @param startNanos when it was first sent
 * @param endNanos when it was first acknowledged; ignored if its outcome is unknown
 * @param version the acknowledged version, or {@link #UNKNOWN_VERSION} if it may or may not have taken effect
 * @param isMatcherUpgrade whether the catalog made it, to republish its rules under the newest matching version
 */
public record ChangeRecord(RuleChange change, long startNanos, long endNanos, long version, boolean isMatcherUpgrade) {
    public static final long UNKNOWN_VERSION = -1;

    /** The client that sends every change and every rule read. */
    public static final int CLIENT_ID = 0;

    /** A client's change. */
    public ChangeRecord(RuleChange change, long startNanos, long endNanos, long version) {
        this(change, startNanos, endNanos, version, /* isMatcherUpgrade= */ false);
    }

    /**
     * Declares that the cluster starts with the previous matching version, and moves to the newest in a rule version that no
     * client's change has.
     *
     * @param finalizedNanos when {@code finalize-upgrade} was first sent; any time after the history if it never was
     */
    public static ChangeRecord ofMatcherUpgrade(long finalizedNanos) {
        return new ChangeRecord(
                RuleChange.of(List.of(), List.of()), finalizedNanos, 0, UNKNOWN_VERSION, /* isMatcherUpgrade= */ true);
    }

    boolean isAcknowledged() {
        return version != UNKNOWN_VERSION;
    }
}
