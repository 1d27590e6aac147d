package io.shunt.client;

import java.util.List;

/**
 * The limits beyond which a link loses calls. They follow the state of all links, because avoiding many coordinators at
 * once would overload the rest. See journal/client-failover.md.
 *
 * @param busyLoad the load up to which a link keeps all its calls
 * @param minWeight the least share of its calls that a link gets in slow start
 * @param toleratedExclusionCount the recent exclusions that do not count against a link: twice the median
 */
record RoutingThresholds(double busyLoad, double minWeight, double toleratedExclusionCount) {
    private static final double MIN_BUSY_LOAD = 0.4;

    /** Between these projected loads of the links that take the diverted calls, minWeight rises from 0 to 1. */
    private static final double FULL_SLOW_START_LOAD = 0.45;

    private static final double NO_SLOW_START_LOAD = 0.75;

    static final RoutingThresholds IDLE = new RoutingThresholds(MIN_BUSY_LOAD, 0, 0);

    /** {@code links} are the connected links to members of the cluster. */
    static RoutingThresholds compute(List<CoordinatorLink> links, long nowNanos) {
        int healthyCount = 0;
        double loadSum = 0;
        double weightSum = 0;
        double weightedLoadSum = 0;
        for (CoordinatorLink link : links) {
            if (link.isHealthy()) {
                healthyCount++;
                loadSum += link.getLoad(nowNanos);
                weightSum += link.getWeight(nowNanos);
                weightedLoadSum += link.getWeight(nowNanos) * link.getLoad(nowNanos);
            }
        }
        if (healthyCount == 0) {
            return IDLE;
        }
        // Reported loads lag by longer than it takes the diverted calls to saturate a coordinator.
        double projectedLoad = weightedLoadSum / weightSum * links.size() / weightSum;
        double medianExclusionCount = links.stream()
                .mapToDouble(link -> link.getRecentExclusionCount(nowNanos))
                .sorted()
                .toArray()[(links.size() - 1) / 2];
        return new RoutingThresholds(
                Math.max(MIN_BUSY_LOAD, loadSum / healthyCount),
                Math.clamp((projectedLoad - FULL_SLOW_START_LOAD) / (NO_SLOW_START_LOAD - FULL_SLOW_START_LOAD), 0, 1),
                2 * medianExclusionCount);
    }
}
