package io.shunt.api;

import java.time.Duration;
import java.util.List;

/** Stores the scans and asks for a verdict on each distinct row within {@code deadline}. */
public record ScreenRequest(List<Scan> scans, Duration deadline, boolean explain, OnScoreError onScoreError) {
    public ScreenRequest(List<Scan> scans, Duration deadline, boolean explain) {
        this(scans, deadline, explain, OnScoreError.FAIL);
    }

    public ScreenRequest(List<Scan> scans, Duration deadline) {
        this(scans, deadline, false);
    }
}
