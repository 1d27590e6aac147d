package io.shunt.client;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the link for an attempt. Each replica group has an order of coordinators that all clients derive alike, so its
 * queries meet in one coordinator and share packets. A call without a station takes the order of the client's last
 * station, whose coordinators it has heard from lately.
 */
final class Router {

    private final EventLoop loop;
    private final Map<String, Integer> groupIdByStation = new HashMap<>();
    private final Map<Integer, Order> orderByGroupId = new HashMap<>();
    private List<CoordinatorLink> memberLinks = List.of();
    private List<CoordinatorLink> seedLinks = List.of();
    private int groupCount = 1;
    private int lastGroupId;

    /**
     * The first attempts that a busy coordinator loses go to one that no group prefers, if there is one. A further attempt
     * goes to another group's coordinator, which has traffic and so knows which workers are slow.
     */
    private record Order(
            List<CoordinatorLink> forFirstAttempts, List<CoordinatorLink> forRetries, GroupSharing sharing) {}

    Router(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code newSeedLinks} belong to no member, and are a last resort. */
    void update(List<CoordinatorLink> newMemberLinks, List<CoordinatorLink> newSeedLinks, List<ReplicaGroup> groups) {
        memberLinks = newMemberLinks;
        seedLinks = newSeedLinks;
        groupCount = Math.max(1, groups.size());
        lastGroupId = loop.random().nextInt(groupCount);
        orderByGroupId.clear();
        groups.forEach(
                group -> group.getStationsList().forEach(station -> groupIdByStation.put(station, group.getId())));
    }

    private Order computeOrder(int groupId) {
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, memberLinks.size()).boxed().toList());
        Collections.shuffle(indexes, new SplittableRandom(groupId));
        indexes.sort(Comparator.comparing(index -> index >= groupCount));
        List<CoordinatorLink> forRetries = listLinks(indexes);
        indexes.sort(Comparator.comparingInt(
                index -> index == groupId % memberLinks.size() ? 0 : index % groupCount == groupId ? 1 : 2));
        return new Order(listLinks(indexes), forRetries, new GroupSharing());
    }

    private List<CoordinatorLink> listLinks(List<Integer> memberIndexes) {
        return Stream.concat(memberIndexes.stream().map(memberLinks::get), seedLinks.stream())
                .toList();
    }

    /** Returns the best connected link on which {@code call} has no running attempt, or null. */
    @Nullable
    CoordinatorLink select(RoutedCall<?> call) {
        lastGroupId = groupIdByStation.getOrDefault(call.getStation(), lastGroupId);
        Order orders = orderByGroupId.computeIfAbsent(lastGroupId, this::computeOrder);
        boolean isFirstAttempt = call.getAttempts().isEmpty();
        List<CoordinatorLink> order = isFirstAttempt ? orders.forFirstAttempts() : orders.forRetries();
        if (order.isEmpty()) {
            return null;
        }
        long nowNanos = loop.nanoTime();
        int selectedIndex = CoordinatorRouting.selectIndex(
                order,
                link -> estimateLoad(call, link)
                        + (isFirstAttempt && !link.equals(order.getFirst())
                                ? orders.sharing().getAddedLoad(link, nowNanos)
                                : 0),
                loop.random().nextDouble());
        for (int index = 0; index < selectedIndex; index++) {
            order.get(index).refreshStatus(nowNanos);
        }
        CoordinatorLink link = order.get(selectedIndex);
        if (isFirstAttempt && selectedIndex > 0) {
            orders.sharing().recordDiversion(link, nowNanos);
        }
        if (link.getLoad() > CoordinatorRouting.BUSY_LOAD) {
            // The others get no requests, so their reports may be from before the load rose.
            CoordinatorLink other = order.get(loop.random().nextInt(order.size()));
            if (!orders.sharing().includes(other, nowNanos) && other.getLoad() < CoordinatorRouting.BUSY_LOAD) {
                other.refreshStatus(nowNanos);
            }
        }
        return Double.isInfinite(estimateLoad(call, link)) ? null : link;
    }

    private static double estimateLoad(RoutedCall<?> call, CoordinatorLink link) {
        double retryLoad = 0;
        for (Attempt attempt : call.getAttempts()) {
            if (attempt.getLink().equals(link)) {
                retryLoad = Math.max(
                        retryLoad,
                        attempt.isRunning() ? Double.POSITIVE_INFINITY : 3 * CoordinatorRouting.FAILED_RACK_LOAD);
            } else if (attempt.getLink().sharesRackWith(link)) {
                retryLoad = Math.max(retryLoad, CoordinatorRouting.FAILED_RACK_LOAD);
            }
        }
        return link.getLoad() + retryLoad;
    }
}
