package io.shunt.api;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Screens the stored scans with {@code from <= scannedAt < to}.
 *
 * @param stations null for all stations; an empty list is invalid
 * @param where filters the input; conditions on scores are not allowed
 * @param includeAll whether the result lists clear rows too
 * @param includeScans whether each listed row carries its scan
 * @param matchDetails whether each flagged row has its {@link ResultRow#matches}
 * @param scorerDigest a {@linkplain ScorerVersionStatus version} to score with, or null for the active one. The verdicts of an inactive
 *     one are not recorded
 */
public record SweepRequest(
        Instant from,
        Instant to,
        @Nullable List<String> stations,
        @Nullable Conditions where,
        boolean includeAll,
        Duration deadline,
        boolean explain,
        boolean includeScans,
        OnScoreError onScoreError,
        boolean matchDetails,
        @Nullable String scorerDigest) {
    /** Creates a request for the active scorers. */
    public SweepRequest(
            Instant from,
            Instant to,
            @Nullable List<String> stations,
            @Nullable Conditions where,
            boolean includeAll,
            Duration deadline,
            boolean explain,
            boolean includeScans,
            OnScoreError onScoreError,
            boolean matchDetails) {
        this(from, to, stations, where, includeAll, deadline, explain, includeScans, onScoreError, matchDetails, null);
    }

    /** Creates a request without match details. */
    public SweepRequest(
            Instant from,
            Instant to,
            @Nullable List<String> stations,
            @Nullable Conditions where,
            boolean includeAll,
            Duration deadline,
            boolean explain,
            boolean includeScans,
            OnScoreError onScoreError) {
        this(from, to, stations, where, includeAll, deadline, explain, includeScans, onScoreError, false);
    }

    public SweepRequest(
            Instant from,
            Instant to,
            @Nullable List<String> stations,
            @Nullable Conditions where,
            boolean includeAll,
            Duration deadline,
            boolean explain,
            boolean includeScans) {
        this(from, to, stations, where, includeAll, deadline, explain, includeScans, OnScoreError.FAIL);
    }

    public SweepRequest(
            Instant from,
            Instant to,
            @Nullable List<String> stations,
            @Nullable Conditions where,
            boolean includeAll,
            Duration deadline,
            boolean explain) {
        this(from, to, stations, where, includeAll, deadline, explain, false);
    }

    /** Returns this request with {@code matchDetails}. */
    public SweepRequest withMatchDetails() {
        return new SweepRequest(
                from,
                to,
                stations,
                where,
                includeAll,
                deadline,
                explain,
                includeScans,
                onScoreError,
                true,
                scorerDigest);
    }

    /** Returns this request with {@code scorerDigest}. */
    public SweepRequest withScorerDigest(@Nullable String digest) {
        return new SweepRequest(
                from,
                to,
                stations,
                where,
                includeAll,
                deadline,
                explain,
                includeScans,
                onScoreError,
                matchDetails,
                digest);
    }
}
