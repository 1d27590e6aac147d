package io.shunt.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A recall without a deadline. It needs {@code sinceVersion}, {@code sinceScorerDigest} or both. The other components are those of {@link
 * RecallRequest}.
 *
 * @param sinceVersion null to compare under the active rules alone
 * @param sinceScorerDigest the scorers that give each scan's previous scores; null for the active ones
 */
public record RecallJobRequest(
        @Nullable Long sinceVersion,
        @Nullable String sinceScorerDigest,
        @Nullable Instant from,
        @Nullable Instant to,
        @Nullable List<String> stations,
        boolean includeScans,
        OnScoreError onScoreError,
        boolean ignoresScorerChange,
        boolean matchDetails) {
    /** Recalls everything that is retained, for the rule changes after {@code version}. */
    public static RecallJobRequest sinceVersion(long version) {
        return new RecallJobRequest(version, null, null, null, null, false, OnScoreError.FAIL, false, false);
    }

    /** Recalls everything that is retained, for the change of scorers after {@code digest}. */
    public static RecallJobRequest sinceScorerDigest(String digest) {
        return new RecallJobRequest(null, digest, null, null, null, false, OnScoreError.FAIL, false, false);
    }

    public RecallJobRequest withWindow(@Nullable Instant newFrom, @Nullable Instant newTo) {
        return new RecallJobRequest(
                sinceVersion,
                sinceScorerDigest,
                newFrom,
                newTo,
                stations,
                includeScans,
                onScoreError,
                ignoresScorerChange,
                matchDetails);
    }

    public RecallJobRequest withStations(@Nullable List<String> newStations) {
        return new RecallJobRequest(
                sinceVersion,
                sinceScorerDigest,
                from,
                to,
                newStations,
                includeScans,
                onScoreError,
                ignoresScorerChange,
                matchDetails);
    }
}
