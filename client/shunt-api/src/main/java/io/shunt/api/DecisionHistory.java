package io.shunt.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The logged decisions on one parcel. It has every decision within {@code logs} that is outside {@code gaps}.
 *
 * @param decisions oldest first
 * @param logs the logs that the search has read from
 * @param gaps what could not be searched, and so can hide a decision
 */
public record DecisionHistory(List<Decision> decisions, List<Log> logs, List<Gap> gaps) {
    /** A coordinator, and the time from which its records were searched: the start of the retention, or of its log from before 0.4.0. */
    public record Log(String coordinator, Instant from) {}

    /** An inclusive time span. A null bound is open. {@code coordinator} can also name a replica group, such as {@code group-3}. */
    public record Gap(
            String coordinator,
            @Nullable Instant from,
            @Nullable Instant to,
            String reason) {}
}
