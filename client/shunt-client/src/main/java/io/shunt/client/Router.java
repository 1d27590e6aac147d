package io.shunt.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.shunt.protocol.Assignment;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.CoordinatorRouting.Penalty;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupMoves;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the link for an attempt, by the {@link Assignment} of the call's station. In a large fleet, it opens only the
 * leading links of the groups that the client uses.
 */
final class Router {
    /** Up to this many loops, all links are opened at once. */
    private static final int MAX_EAGER_LINK_COUNT = 16;

    /** A route keeps this many links open besides the failed ones, so that no failover waits for a handshake. */
    private static final int OPEN_LINK_COUNT = 4;

    private final EventLoop loop;
    private final Map<String, Integer> groupIdByStation = new HashMap<>();
    private final Map<Integer, Route> routeByGroupId = new LinkedHashMap<>();
    private final Set<String> expectedStations = new LinkedHashSet<>();
    private Assignment assignment = new Assignment(ClusterState.getDefaultInstance());
    private Map<String, CoordinatorLink> linkByLoopId = Map.of();
    private List<CoordinatorLink> seedLinks = List.of();
    private int lastGroupId;
    private String lastStation = "";

    /** {@code links} start with the group's homes, and end with the seeds. */
    private record Route(List<CoordinatorLink> links, int homeCount) {}

    Router(EventLoop loop) {
        this.loop = loop;
    }

    /** {@code newSeedLinks} belong to no member, and are a last resort. */
    void update(ClusterState state, Map<String, CoordinatorLink> newLinkByLoopId, List<CoordinatorLink> newSeedLinks) {
        linkByLoopId = newLinkByLoopId;
        seedLinks = newSeedLinks;
        List<ReplicaGroup> groups = state.getGroupsList();
        groups.forEach(
                group -> group.getStationsList().forEach(station -> groupIdByStation.put(station, group.getId())));
        if (!groups.isEmpty() && !assignment.hasGroup(lastGroupId)) {
            lastGroupId = groups.get(loop.random().nextInt(groups.size())).getId();
        }
        if (linkByLoopId.size() <= MAX_EAGER_LINK_COUNT) {
            linkByLoopId.values().forEach(link -> link.open(loop.nanoTime()));
        }
        setAssignment(new Assignment(state).withMoves(assignment.getMoves()));
    }

    long getMovesVersion() {
        return assignment.getMoves().getVersion();
    }

    void setMoves(GroupMoves moves) {
        setAssignment(assignment.withMoves(moves));
    }

    private void setAssignment(Assignment newAssignment) {
        routeByGroupId.keySet().removeIf(groupId -> !assignment.hasGroup(groupId) || !newAssignment.hasGroup(groupId));
        assignment = newAssignment;
        routeByGroupId.replaceAll((groupId, _) -> createRoute(groupId));
        routeByGroupId.computeIfAbsent(lastGroupId, this::createRoute);
        openExpectedRoutes();
    }

    /** Opens the routes of {@code stations} before their first calls, now or once they are in the topology. */
    void expectStations(List<String> stations) {
        expectedStations.addAll(stations);
        openExpectedRoutes();
    }

    private void openExpectedRoutes() {
        expectedStations.stream()
                .filter(groupIdByStation::containsKey)
                .forEach(station -> routeByGroupId.computeIfAbsent(groupIdByStation.get(station), this::createRoute));
        openLeadingLinks();
    }

    /** Replaces the failed links among the open ones. */
    void openLeadingLinks() {
        routeByGroupId.values().forEach(this::openLeadingLinks);
    }

    private void openLeadingLinks(Route route) {
        int remainingCount = route.homeCount() - 1 + OPEN_LINK_COUNT;
        for (int index = 0; index < route.links().size() && remainingCount > 0; index++) {
            CoordinatorLink link = route.links().get(index);
            link.open(loop.nanoTime());
            remainingCount -= link.hasFailed(loop.nanoTime()) ? 0 : 1;
        }
    }

    /** Returns the best connected link on which {@code call} has no running attempt, or null. */
    @Nullable
    CoordinatorLink select(RoutedCall<?> call) {
        Route route = getRoute(call.getStation());
        List<CoordinatorLink> links = route.links();
        if (route.homeCount() > 1) {
            links = new ArrayList<>(links);
            Collections.shuffle(links.subList(0, route.homeCount()), loop.random());
        }
        long nowNanos = loop.nanoTime();
        int index = CoordinatorRouting.selectIndex(
                links,
                link -> computePenalty(call, link, nowNanos),
                link -> call.getAttempts().isEmpty() ? link.canTakeGroup(nowNanos) : link.hasSpareCapacity(nowNanos));
        if (index != 0) {
            openLeadingLinks(route);
        }
        if (index < 0) {
            return null;
        }
        links.subList(0, index).forEach(link -> link.onSkipped(nowNanos));
        return links.get(index);
    }

    /** A call without a known station takes the route of the last one, whose coordinators the client has heard from lately. */
    private Route getRoute(@Nullable String station) {
        lastStation = requireNonNullElse(station, lastStation);
        lastGroupId = groupIdByStation.getOrDefault(station, lastGroupId);
        Route route = routeByGroupId.get(lastGroupId);
        if (route == null) {
            route = createRoute(lastGroupId);
            routeByGroupId.put(lastGroupId, route);
            openLeadingLinks(route);
        }
        return route;
    }

    private Route createRoute(int groupId) {
        boolean isAssigned = assignment.hasGroup(groupId);
        Stream<CoordinatorLink> memberLinks = (isAssigned ? assignment.listLoops(groupId) : assignment.getLoops())
                .stream().map(member -> requireNonNull(linkByLoopId.get(member.getId())));
        return new Route(
                Stream.concat(memberLinks, seedLinks.stream()).toList(),
                isAssigned ? assignment.listHomes(groupId).size() : 1);
    }

    private Penalty computePenalty(RoutedCall<?> call, CoordinatorLink link, long nowNanos) {
        Penalty penalty = call.canUseLink(link) ? link.getPenalty(lastStation) : Penalty.EXCLUDED;
        for (Attempt attempt : call.getAttempts()) {
            if (attempt.getLink().equals(link)) {
                penalty = penalty.combine(attempt.isRunning() ? Penalty.EXCLUDED : Penalty.FAILED);
            } else if (attempt.getLink().isSilent()
                    && attempt.getLink().getNodeId().equals(link.getNodeId())) {
                // The event loops of a coordinator pause together.
                penalty = penalty.combine(Penalty.SILENT);
            } else if (link.isOverloadLocal(nowNanos) || link.isPingOverdue(nowNanos)) {
                // A later candidate probably has spare capacity.
                penalty = penalty.combine(Penalty.STALLING);
            } else if (attempt.getLink().sharesRackWith(link)) {
                penalty = penalty.combine(Penalty.FAILED_RACK);
            }
        }
        return penalty;
    }
}
