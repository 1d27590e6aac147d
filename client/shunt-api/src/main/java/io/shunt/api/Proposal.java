package io.shunt.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A rule change that takes effect only after another token has approved it. Times are on the catalog leader's clock.
 *
 * @param proposer the name of a token, as are {@code approver} and {@code rejecter}, which are empty until then
 * @param activateAt the earliest time at which it becomes a version, or null
 * @param baseVersion the version against which its diff was resolved, or 0 before the first
 * @param reason why it is held for a new approval, conflicted or rejected, or empty
 * @param version the version that it became, or null unless it is applied
 */
public record Proposal(
        long id,
        State state,
        String proposer,
        String comment,
        Instant createdAt,
        @Nullable Instant activateAt,
        long baseVersion,
        int addedCount,
        int modifiedCount,
        int deletedCount,
        String approver,
        String rejecter,
        String reason,
        @Nullable Long version) {
    /** The first three are pending, and can be rejected. */
    public enum State {
        /** It waits for an approval. */
        OPEN,
        /** It is approved, and waits for {@link Proposal#activateAt} or for the activation of its version. */
        SCHEDULED,
        /** It is never applied, and raises an alert until it is rejected. */
        CONFLICTED,
        APPLIED,
        REJECTED;

        public boolean isPending() {
            return this != APPLIED && this != REJECTED;
        }
    }
}
