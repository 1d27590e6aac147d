package io.shunt.client;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.CoordinatorRouting.Penalty;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Chooses the link for an attempt, from the {@link GroupRoute} of the call's station. */
final class Router {
    /**
     * A coordinator counts as this much busier for another one's group. Even a few such screens cost it, and the group's
     * replicas, all the group's write packets, so busy coordinators that diverted to each other would all become overloaded.
     */
    private static final double FOREIGN_LOAD_FACTOR = 1.5;

    private final EventLoop loop;
    private final Map<String, Integer> groupIdByStation = new HashMap<>();
    private final Map<Integer, GroupRoute> routeByGroupId = new HashMap<>();
    private List<CoordinatorLink> memberLinks = List.of();
    private List<CoordinatorLink> seedLinks = List.of();
    private int groupCount = 1;
    private int lastGroupId;

    Router(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code newSeedLinks} belong to no member, and are a last resort. */
    void update(List<CoordinatorLink> newMemberLinks, List<CoordinatorLink> newSeedLinks, List<ReplicaGroup> groups) {
        memberLinks = newMemberLinks;
        seedLinks = newSeedLinks;
        groupCount = Math.max(1, groups.size());
        lastGroupId = loop.random().nextInt(groupCount);
        routeByGroupId.clear();
        groups.forEach(
                group -> group.getStationsList().forEach(station -> groupIdByStation.put(station, group.getId())));
    }

    /** Returns the best connected link on which {@code call} has no running attempt, or null. */
    @Nullable
    CoordinatorLink select(RoutedCall<?> call) {
        GroupRoute route = getRoute(call.getStation());
        boolean isFirstAttempt = call.getAttempts().isEmpty();
        List<CoordinatorLink> order = isFirstAttempt ? route.forFirstAttempts() : route.forRetries();
        if (order.isEmpty()) {
            return null;
        }
        ToDoubleFunction<CoordinatorLink> estimateLoad =
                isFirstAttempt ? link -> estimateFirstLoad(route, link) : link -> estimateRetryLoad(call, link);
        int index = CoordinatorRouting.selectIndex(
                order, estimateLoad, loop.random().nextDouble());
        order.subList(0, index).forEach(link -> link.onSkipped(loop.nanoTime()));
        return Double.isInfinite(estimateLoad.applyAsDouble(order.get(index))) ? null : order.get(index);
    }

    /** A call without a known station takes the route of the last one, whose coordinators the client has heard from lately. */
    private GroupRoute getRoute(@Nullable String station) {
        lastGroupId = groupIdByStation.getOrDefault(station, lastGroupId);
        return routeByGroupId.computeIfAbsent(
                lastGroupId, groupId -> GroupRoute.compute(groupId, groupCount, memberLinks, seedLinks));
    }

    /** An idle coordinator cannot tell that it is slow, so the state of its rack overrides a low report. */
    private static double estimateFirstLoad(GroupRoute route, CoordinatorLink link) {
        CoordinatorLink preferred = route.forFirstAttempts().getFirst();
        boolean isInFailedRack =
                link.sharesRackWith(preferred) && preferred.getLoad() > CoordinatorRouting.STALLING_LOAD;
        return Math.max(
                link.getLoad() * (route.ownLinks().contains(link) ? 1 : FOREIGN_LOAD_FACTOR),
                isInFailedRack ? Penalty.FAILED_RACK.getLoad() : 0);
    }

    private static double estimateRetryLoad(RoutedCall<?> call, CoordinatorLink link) {
        double addedLoad = call.canUseLink(link) ? 0 : Double.POSITIVE_INFINITY;
        for (Attempt attempt : call.getAttempts()) {
            if (attempt.getLink().equals(link)) {
                addedLoad =
                        Math.max(addedLoad, attempt.isRunning() ? Double.POSITIVE_INFINITY : Penalty.FAILED.getLoad());
            } else if (attempt.getLink().isSilent()
                    && attempt.getLink().getNodeId().equals(link.getNodeId())) {
                // The event loops of a coordinator pause together.
                addedLoad = Math.max(addedLoad, Penalty.SILENT.getLoad());
            } else if (attempt.getLink().sharesRackWith(link)) {
                addedLoad = Math.max(addedLoad, Penalty.FAILED_RACK.getLoad());
            }
        }
        return link.getLoad() + addedLoad;
    }
}
