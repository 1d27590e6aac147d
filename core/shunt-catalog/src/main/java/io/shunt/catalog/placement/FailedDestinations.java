package io.shunt.catalog.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Excludes the nodes on which a copy has lacked space or failed, with an exponential backoff. One may be the only destination. */
final class FailedDestinations {
    private static final long MIN_EXCLUSION_NANOS = Duration.ofSeconds(15).toNanos();
    private static final long MAX_EXCLUSION_NANOS = Duration.ofMinutes(10).toNanos();

    /** A further copy can run for long before it fails again. */
    private static final long HISTORY_NANOS = Duration.ofHours(6).toNanos();

    private record Exclusion(long failureNanos, long durationNanos) {
        boolean isActive(long nowNanos) {
            return nowNanos - failureNanos <= durationNanos;
        }
    }

    private final Map<String, Exclusion> exclusionByNodeId = new HashMap<>();

    /** A node repeats its report for as long as the failure lasts. */
    void recordFailure(String nodeId, long nowNanos) {
        exclusionByNodeId.merge(
                nodeId,
                new Exclusion(nowNanos, MIN_EXCLUSION_NANOS),
                (last, _) -> new Exclusion(
                        nowNanos,
                        last.isActive(nowNanos)
                                ? last.durationNanos()
                                : Math.min(MAX_EXCLUSION_NANOS, 4 * last.durationNanos())));
    }

    Set<String> listExcludedIds(long nowNanos) {
        exclusionByNodeId.values().removeIf(exclusion -> nowNanos - exclusion.failureNanos() > HISTORY_NANOS);
        return exclusionByNodeId.entrySet().stream()
                .filter(entry -> entry.getValue().isActive(nowNanos))
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }
}
