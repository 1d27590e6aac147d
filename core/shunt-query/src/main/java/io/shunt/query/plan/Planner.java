package io.shunt.query.plan;

import io.shunt.api.ShuntException;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.SweepQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Builds the plan of each kind of query. Nodes are chosen later, as rows become ready. */
public final class Planner {
    private Planner() {}

    public static Plan planScreen(Snapshot snapshot) {
        return new Plan(new PlanNode.Aggregate(addStages(new PlanNode.Values(), snapshot), true, false), snapshot);
    }

    /** Divides a sweep into one part for each home of some of its stations. */
    public static Plan planSweep(
            SweepQuery query, Snapshot snapshot, Topology topology, UnaryOperator<String> getHomeIdOfStation) {
        long sinceVersion = query.getRecall().getSinceVersion();
        if (query.hasRecall() && (sinceVersion < 1 || sinceVersion > snapshot.ruleVersion())) {
            throw ShuntException.invalidArgument(
                    "since_version=%d, expected 1 to %d".formatted(sinceVersion, snapshot.ruleVersion()));
        }
        Map<String, List<String>> stationsByHomeId = new LinkedHashMap<>();
        for (List<String> stations : groupStations(query, topology).values()) {
            stations.forEach(station -> stationsByHomeId
                    .computeIfAbsent(getHomeIdOfStation.apply(station), _ -> new ArrayList<>())
                    .add(station));
        }
        List<PlanNode.Exchange.Part> parts = new ArrayList<>();
        stationsByHomeId.forEach((homeId, stations) -> parts.add(new PlanNode.Exchange.Part(homeId, stations)));
        return aggregate(new PlanNode.Exchange(parts), query, snapshot);
    }

    /** Plans one part of a sweep, whose stations {@code query} lists. */
    public static Plan planPart(SweepQuery query, Snapshot snapshot, Topology topology) {
        List<ScanRange> ranges = new ArrayList<>();
        groupStations(query, topology)
                .forEach(
                        (_, stations) -> ranges.add(GroupChanges.createRange(topology.requireGroup(stations.getFirst()))
                                .addAllStations(stations)
                                .setFrom(query.getFrom())
                                .setTo(query.getTo())
                                .build()));
        PlanNode scan = new PlanNode.QuorumScan(ranges);
        if (query.hasRecall()) {
            scan = new PlanNode.DeltaFilter(scan, query.getRecall().getSinceVersion());
        } else if (query.hasWhere()) {
            scan = new PlanNode.Filter(scan, pinWhere(query, snapshot));
        }
        return aggregate(addStages(scan, snapshot), query, snapshot);
    }

    /** Returns the sweep's {@code where} for a task, so that every replica applies it with the same matcher. */
    public static ConditionsRecord pinWhere(SweepQuery query, Snapshot snapshot) {
        return query.getWhere().toBuilder()
                .setMatchingVersion(snapshot.matchingVersion())
                .build();
    }

    private static Plan aggregate(PlanNode source, SweepQuery query, Snapshot snapshot) {
        return new Plan(new PlanNode.Aggregate(source, query.getIncludeAll(), query.getIncludeScans()), snapshot);
    }

    private static PlanNode addStages(PlanNode source, Snapshot snapshot) {
        PlanNode node = source;
        for (int index = 0; index < snapshot.scorerNames().size(); index++) {
            node = new PlanNode.Score(node, index, snapshot.scorerNames().get(index), snapshot.scorerDigest());
        }
        return new PlanNode.RuleJoin(node, snapshot.ruleVersion(), snapshot.contentHash());
    }

    /** Omits the empty groups, whose replicas may not have started yet. */
    private static SortedMap<Integer, List<String>> groupStations(SweepQuery query, Topology topology) {
        SortedMap<Integer, List<String>> stationsByGroup = new TreeMap<>();
        if (query.getAllStations()) {
            topology.getState()
                    .getGroupsList()
                    .forEach(group -> stationsByGroup.put(group.getId(), group.getStationsList()));
        } else {
            for (String station : new LinkedHashSet<>(query.getStationsList())) {
                stationsByGroup
                        .computeIfAbsent(topology.requireGroup(station).getId(), _ -> new ArrayList<>())
                        .add(station);
            }
        }
        stationsByGroup.keySet().removeIf(topology::isGroupEmpty);
        return stationsByGroup;
    }
}
