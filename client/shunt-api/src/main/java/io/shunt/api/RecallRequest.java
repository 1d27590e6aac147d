package io.shunt.api;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists each stored scan with {@code from <= scannedAt < to} whose verdict or rule ids differ from those under {@code
 * sinceVersion}, and each that had a milder verdict under a version in between. All versions use the current scores.
 *
 * @param from null for every stored scan, including expired ones that have not been purged yet
 * @param to null for no bound
 * @param stations null for all stations; an empty list is invalid
 * @param includeScans whether each listed row carries its scan
 * @param proposal upserts and deletions that the result applies to its rule version, without publishing them
 * @param allowsOlderVersion whether the result keeps the version that was active at the start, even if the same client has
 *     delivered a newer one by its end. Otherwise each newer version makes the recall read all its rows again
 * @param ignoresScorerChange whether to list the effect of the rule changes alone if other scorers have been active since {@code
 *     sinceVersion}. Otherwise such a recall fails with {@link ErrorCode#CONFIRMATION_REQUIRED}
 * @param matchDetails whether each flagged row has its {@link ResultRow#matches}
 */
public record RecallRequest(
        long sinceVersion,
        @Nullable Instant from,
        @Nullable Instant to,
        @Nullable List<String> stations,
        Duration deadline,
        boolean explain,
        boolean includeScans,
        OnScoreError onScoreError,
        @Nullable RuleChange proposal,
        boolean allowsOlderVersion,
        boolean ignoresScorerChange,
        boolean matchDetails) {
    /** Creates a request without match details. */
    public RecallRequest(
            long sinceVersion,
            @Nullable Instant from,
            @Nullable Instant to,
            @Nullable List<String> stations,
            Duration deadline,
            boolean explain,
            boolean includeScans,
            OnScoreError onScoreError,
            @Nullable RuleChange proposal,
            boolean allowsOlderVersion,
            boolean ignoresScorerChange) {
        this(
                sinceVersion,
                from,
                to,
                stations,
                deadline,
                explain,
                includeScans,
                onScoreError,
                proposal,
                allowsOlderVersion,
                ignoresScorerChange,
                false);
    }

    /** Creates a recall that fails if it spans a change of scorers. */
    public RecallRequest(
            long sinceVersion,
            @Nullable Instant from,
            @Nullable Instant to,
            @Nullable List<String> stations,
            Duration deadline,
            boolean explain,
            boolean includeScans,
            OnScoreError onScoreError,
            @Nullable RuleChange proposal,
            boolean allowsOlderVersion) {
        this(
                sinceVersion,
                from,
                to,
                stations,
                deadline,
                explain,
                includeScans,
                onScoreError,
                proposal,
                allowsOlderVersion,
                false);
    }

    /** Creates a recall whose result is delivered in order of rule version. */
    public RecallRequest(
            long sinceVersion,
            @Nullable Instant from,
            @Nullable Instant to,
            @Nullable List<String> stations,
            Duration deadline,
            boolean explain,
            boolean includeScans,
            OnScoreError onScoreError,
            @Nullable RuleChange proposal) {
        this(sinceVersion, from, to, stations, deadline, explain, includeScans, onScoreError, proposal, false);
    }

    /** Recalls everything that is retained. */
    public RecallRequest(long sinceVersion, Duration deadline) {
        this(sinceVersion, null, null, null, deadline, false, false, OnScoreError.FAIL, null);
    }

    /** Returns this request with {@code allowsOlderVersion}. */
    public RecallRequest allowOlderVersion() {
        return new RecallRequest(
                sinceVersion,
                from,
                to,
                stations,
                deadline,
                explain,
                includeScans,
                onScoreError,
                proposal,
                true,
                ignoresScorerChange,
                matchDetails);
    }

    /** Returns this request with {@code ignoresScorerChange}. */
    public RecallRequest ignoreScorerChange() {
        return new RecallRequest(
                sinceVersion,
                from,
                to,
                stations,
                deadline,
                explain,
                includeScans,
                onScoreError,
                proposal,
                allowsOlderVersion,
                true,
                matchDetails);
    }

    /** Returns this request with {@code matchDetails}. */
    public RecallRequest withMatchDetails() {
        return new RecallRequest(
                sinceVersion,
                from,
                to,
                stations,
                deadline,
                explain,
                includeScans,
                onScoreError,
                proposal,
                allowsOlderVersion,
                ignoresScorerChange,
                true);
    }
}
