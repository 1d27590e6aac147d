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
    /** A coordinator's log, and the time from which it was searched. A log begins anew if its disk is replaced. */
    public record Log(String coordinator, Instant from) {}

    /** An inclusive time span on one coordinator's clock. A null bound is open. */
    public record Gap(
            String coordinator,
            @Nullable Instant from,
            @Nullable Instant to,
            String reason) {}
}
