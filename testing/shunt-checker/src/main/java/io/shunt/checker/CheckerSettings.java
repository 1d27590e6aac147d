package io.shunt.checker;

import io.shunt.api.Scorer;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/**
 * What the checker must know about the cluster and the recording.
 *
 * @param scorers the expected score of each configured scorer, by name
 * @param onDemandScorers the names of those that a row reports only if it needs them
 * @param lookback how long after it was first sent a row can still be in the window of a running sweep; the checker
 *     forgets older rows
 * @param deadlineGrace how long after its deadline a query may end, because the recording process can be paused too
 * @param ordersDeliveries whether a client promises to deliver overlapping queries in order of version, as the Java client does
 */
public record CheckerSettings(
        Map<String, Scorer> scorers,
        Set<String> onDemandScorers,
        ClientClocks clocks,
        Duration lookback,
        Duration deadlineGrace,
        boolean ordersDeliveries) {
    /** For a cluster without {@code on_demand} scorers. */
    public CheckerSettings(
            Map<String, Scorer> scorers,
            ClientClocks clocks,
            Duration lookback,
            Duration deadlineGrace,
            boolean ordersDeliveries) {
        this(scorers, Set.of(), clocks, lookback, deadlineGrace, ordersDeliveries);
    }
}
