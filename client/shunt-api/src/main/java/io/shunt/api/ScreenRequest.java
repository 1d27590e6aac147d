package io.shunt.api;

import java.time.Duration;
import java.util.List;

/**
 * Stores the scans and asks for a verdict on each distinct row within {@code deadline}.
 *
 * @param matchDetails whether each flagged row has its {@link ResultRow#matches}
 */
public record ScreenRequest(
        List<Scan> scans, Duration deadline, boolean explain, OnScoreError onScoreError, boolean matchDetails) {
    public ScreenRequest(List<Scan> scans, Duration deadline, boolean explain, OnScoreError onScoreError) {
        this(scans, deadline, explain, onScoreError, false);
    }

    public ScreenRequest(List<Scan> scans, Duration deadline, boolean explain) {
        this(scans, deadline, explain, OnScoreError.FAIL);
    }

    public ScreenRequest(List<Scan> scans, Duration deadline) {
        this(scans, deadline, false);
    }

    /** Returns this request with {@code matchDetails}. */
    public ScreenRequest withMatchDetails() {
        return new ScreenRequest(scans, deadline, explain, onScoreError, true);
    }
}
