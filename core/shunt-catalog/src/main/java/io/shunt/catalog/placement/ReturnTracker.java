package io.shunt.catalog.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Tracks the intake nodes that have recently become ready after an outage, for one term of a catalog leader. */
final class ReturnTracker {
    /** How long a node counts as returned. The nodes of a zone that starts at once become ready within about this time. */
    static final Duration RETURN_PERIOD = Duration.ofSeconds(30);

    private Map<String, Duration> outageByNodeId = Map.of();
    private Map<String, Duration> uptimeByReturnedNodeId = Map.of();

    /** Records one round of probes of {@code nodeIds}, and returns the nodes that have returned within {@link #RETURN_PERIOD}. */
    Set<String> advanceRound(List<String> nodeIds, Predicate<String> isReady) {
        Map<String, Duration> outages = new HashMap<>();
        Map<String, Duration> uptimes = new HashMap<>();
        for (String nodeId : nodeIds) {
            Duration outage = outageByNodeId.getOrDefault(nodeId, Duration.ZERO);
            Duration uptime =
                    uptimeByReturnedNodeId.getOrDefault(nodeId, RETURN_PERIOD).plus(FailureDetector.ROUND_INTERVAL);
            if (!isReady.test(nodeId)) {
                outages.put(nodeId, outage.plus(FailureDetector.ROUND_INTERVAL));
            } else if (outage.compareTo(RepairPolicy.MIN_DOWNTIME) >= 0) {
                uptimes.put(nodeId, Duration.ZERO);
            } else if (uptime.compareTo(RETURN_PERIOD) < 0) {
                uptimes.put(nodeId, uptime);
            }
        }
        outageByNodeId = outages;
        uptimeByReturnedNodeId = uptimes;
        return Set.copyOf(uptimes.keySet());
    }
}
