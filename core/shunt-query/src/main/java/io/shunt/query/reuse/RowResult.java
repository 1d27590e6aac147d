package io.shunt.query.reuse;

import io.shunt.protocol.ScorerSet;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import org.jspecify.annotations.Nullable;

/** The scores of a row, and the verdict that was computed from exactly those, if there is one. */
@SuppressWarnings("ArrayRecordComponent") // Nothing modifies or compares the scores.
record RowResult(int[] scores, @Nullable VersionedMatch verdict) {
    /** A verdict with more rule ids is not reused, because comparing and rebasing it would cost more than its join. */
    static final int MAX_RULE_ID_COUNT = 256;

    /** A match, which is valid only under {@code snapshot}. */
    record VersionedMatch(Snapshot snapshot, DeltaIndex.CountedMatch match) {}

    static RowResult create(int[] scores, Snapshot snapshot, DeltaIndex.CountedMatch match) {
        return new RowResult(
                scores,
                match.match().ruleIds().size() > MAX_RULE_ID_COUNT ? null : new VersionedMatch(snapshot, match));
    }

    /** Returns the {@code on_demand} scorers for which {@link #scores} is valid: those that the verdict needed. */
    ScorerSet listOnDemandScorers() {
        return verdict == null ? ScorerSet.NONE : verdict.match().demand().scorers();
    }
}
