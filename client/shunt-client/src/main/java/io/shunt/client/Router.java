package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.client.CoordinatorLink.Health;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the link for an attempt. Each replica group has an order of coordinators that all clients derive alike, so
 * its queries meet in one coordinator and share packets. A coordinator that is busy, and busier than the mean, loses a
 * share of its calls to the next one. A call without a station takes the order of a random group, because a coordinator
 * that has traffic also has fresh reports from the workers.
 */
final class Router {
    /** Over this range of excess load, a coordinator loses from none to all of its calls without a station. */
    private static final double DIVERSION_RANGE = 0.2;

    private static final long LOAD_UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    /** With a bound of 1, all sweeps would go to the few links that have not stalled lately. */
    private static final double MIN_WEIGHT_WITHOUT_STATION = 0.5;

    /** A slowed coordinator answers probes promptly while it is idle, and stalls again as soon as its share rises. */
    private static final double MAX_EXCLUSION_COUNT = 2.5;

    private static final double MAX_EXCLUSION_COUNT_WITHOUT_STATION = 2;

    // The link with the lowest sum wins, and each penalty outweighs all those below it.
    private static final int BUSY_PENALTY = 1;
    private static final int SLOW_START_PENALTY = 2;
    private static final int SEED_PENALTY = 4;
    private static final int SAME_RACK_PENALTY = 8;
    private static final int TRIED_PENALTY = 16;
    private static final int HEALTH_PENALTY = 32;

    private final EventLoop loop;
    private final Map<String, List<CoordinatorLink>> linksByStation = new HashMap<>();
    private final List<List<CoordinatorLink>> groupOrders = new ArrayList<>();
    private List<CoordinatorLink> links = List.of();
    private long loadUpdatedAtNanos;
    private RoutingThresholds thresholds = RoutingThresholds.IDLE;

    Router(EventLoop loop) {
        this.loop = loop;
    }

    void update(List<CoordinatorLink> newLinks, List<ReplicaGroup> groups) {
        links = newLinks;
        linksByStation.clear();
        groupOrders.clear();
        List<CoordinatorLink> members = links.stream()
                .filter(link -> link.getMember() != null)
                .sorted(Comparator.comparing(CoordinatorLink::getId))
                .toList();
        if (members.isEmpty()) {
            return;
        }
        for (ReplicaGroup group : groups) {
            List<CoordinatorLink> order = new ArrayList<>(members);
            Collections.swap(order, 0, getPreferredIndex(group, order.size()));
            Collections.shuffle(order.subList(1, order.size()), new SplittableRandom(group.getId()));
            // The calls that a busy coordinator loses go first to one that no group prefers, and that no other group
            // overflows to. Each coordinator then writes to the replicas of one group only.
            for (int index = members.size() - 1; index >= groups.size(); index--) {
                if (index % groups.size() == group.getId()) {
                    order.remove(members.get(index));
                    order.add(1, members.get(index));
                }
            }
            links.stream().filter(link -> link.getMember() == null).forEach(order::add);
            groupOrders.add(order);
            group.getStationsList().forEach(station -> linksByStation.put(station, order));
        }
    }

    static int getPreferredIndex(ReplicaGroup group, int coordinatorCount) {
        return group.getId() % coordinatorCount;
    }

    /** Returns the best connected link, or if {@code alternativeOnly} the best healthy one that the call is not using. */
    @Nullable
    CoordinatorLink select(RoutedCall<?> call, boolean alternativeOnly) {
        if (links.isEmpty()) {
            return null;
        }
        long nowNanos = loop.nanoTime();
        updateThresholds(nowNanos);
        List<CoordinatorLink> order = getOrder(call.getRoutingStation());
        int firstIndex = groupOrders.isEmpty() ? loop.random().nextInt(order.size()) : 0;
        CoordinatorLink best = null;
        double bestPenalty = Double.MAX_VALUE;
        for (int offset = 0; offset < order.size() && bestPenalty > 0; offset++) {
            CoordinatorLink link = order.get((firstIndex + offset) % order.size());
            if (alternativeOnly ? link.isHealthy() && !isRunningOn(call, link) : isConnected(link)) {
                double penalty = computePenalty(call, link, nowNanos);
                if (penalty < bestPenalty) {
                    best = link;
                    bestPenalty = penalty;
                }
            }
        }
        return best;
    }

    private List<CoordinatorLink> getOrder(@Nullable String station) {
        List<CoordinatorLink> order = station == null ? null : linksByStation.get(station);
        if (order != null) {
            return order;
        }
        return groupOrders.isEmpty() ? links : groupOrders.get(loop.random().nextInt(groupOrders.size()));
    }

    /**
     * The kept share corrects a lasting excess, and the excess itself a sudden one. Calls with a station leave later,
     * because they are small and gain from sharing batches.
     */
    private boolean divertsCall(RoutedCall<?> call, CoordinatorLink link, long nowNanos) {
        double excess = (link.getLoad(nowNanos) - thresholds.busyLoad()) / DIVERSION_RANGE;
        double keptShare =
                link.getKeptShare() * Math.min(1, 1 - (call.getScanStation() == null ? excess : (excess - 1) / 2));
        return keptShare < 1 && loop.random().nextDouble() >= keptShare;
    }

    private double computePenalty(RoutedCall<?> call, CoordinatorLink link, long nowNanos) {
        double penalty = link.getMember() == null ? SEED_PENALTY : 0;
        if (!link.isHealthy()) {
            penalty += link.getHealth() == Health.NOT_ACCEPTING ? HEALTH_PENALTY : 2 * HEALTH_PENALTY;
        }
        int retryPenalty = 0;
        for (Attempt attempt : call.getAttempts()) {
            if (attempt.getLink() == link) {
                retryPenalty |= TRIED_PENALTY;
            } else if (attempt.getLink().sharesRackWith(link)) {
                retryPenalty |= SAME_RACK_PENALTY;
            }
        }
        double weight = Math.max(thresholds.minWeight(), link.getWeight(nowNanos));
        // A call without a station, such as a sweep, can be large, so it is not used to try out a link.
        boolean isTrial = call.getScanStation() == null && weight < MIN_WEIGHT_WITHOUT_STATION;
        if (weight < 1 && (isTrial || loop.random().nextDouble() >= weight)) {
            // The fraction prefers the link that is furthest into its slow start.
            penalty += SLOW_START_PENALTY + (1 - weight);
        }
        boolean isFlapping = link.getRecentExclusionCount(nowNanos) - thresholds.toleratedExclusionCount()
                > (call.getScanStation() == null ? MAX_EXCLUSION_COUNT_WITHOUT_STATION : MAX_EXCLUSION_COUNT);
        if (isFlapping || divertsCall(call, link, nowNanos) || !link.getPeer().isWritable()) {

            penalty += BUSY_PENALTY;
        }
        return penalty + retryPenalty;
    }

    private void updateThresholds(long nowNanos) {
        long elapsedNanos = nowNanos - loadUpdatedAtNanos;
        if (elapsedNanos < LOAD_UPDATE_INTERVAL_NANOS) {
            return;
        }
        loadUpdatedAtNanos = nowNanos;
        thresholds = RoutingThresholds.compute(
                links.stream()
                        .filter(link -> isConnected(link) && link.getMember() != null)
                        .toList(),
                nowNanos);
        for (CoordinatorLink link : links) {
            link.adjustKeptShare(thresholds.busyLoad() + DIVERSION_RANGE / 2, elapsedNanos, nowNanos);
        }
    }

    private static boolean isConnected(CoordinatorLink link) {
        return link.getHealth() != Health.CONNECTING && link.getHealth() != Health.DISCONNECTED;
    }

    private static boolean isRunningOn(RoutedCall<?> call, CoordinatorLink link) {
        for (Attempt attempt : call.getAttempts()) {
            if (attempt.isRunning() && attempt.getLink() == link) {
                return true;
            }
        }
        return false;
    }
}
