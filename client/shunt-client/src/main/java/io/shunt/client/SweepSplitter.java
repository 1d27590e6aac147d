package io.shunt.client;

import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.SweepQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Divides the stations of a wide sweep into parts for several coordinators. The parts are disjoint and cover the sweep
 * even if the topology has changed, because no station is ever removed. Immutable, so any thread may call it.
 */
final class SweepSplitter {
    static final SweepSplitter NONE = new SweepSplitter(List.of(), 1, 1);

    private final int coordinatorCount;
    private final int partGroupCount;
    private final List<String> knownStations = new ArrayList<>();
    /** Groups that prefer the same coordinator are adjacent, so parts go to different ones. */
    private final Map<String, Integer> groupRankByStation = new HashMap<>();

    /** {@code stations} are those that the client knows {@code query} to cover. */
    record Part(SweepQuery query, List<String> stations) {}

    SweepSplitter(List<ReplicaGroup> groups, int coordinatorCount, int partGroupCount) {
        this.coordinatorCount = Math.max(1, coordinatorCount);
        this.partGroupCount = partGroupCount;
        List<ReplicaGroup> rankedGroups = groups.stream()
                .sorted(Comparator.comparingInt(group -> Router.getPreferredIndex(group, this.coordinatorCount)))
                .toList();
        for (int rank = 0; rank < rankedGroups.size(); rank++) {
            for (String station : rankedGroups.get(rank).getStationsList()) {
                knownStations.add(station);
                groupRankByStation.put(station, rank);
            }
        }
    }

    /** Returns two or more parts, or none if the sweep is narrow or asks for the explanation of one plan. */
    List<Part> split(SweepQuery query) {
        SortedMap<Integer, List<String>> stationsByRank = new TreeMap<>();
        for (String station : query.getAllStations() ? knownStations : new LinkedHashSet<>(query.getStationsList())) {
            stationsByRank
                    .computeIfAbsent(groupRankByStation.getOrDefault(station, 0), _ -> new ArrayList<>())
                    .add(station);
        }
        List<List<String>> groups = List.copyOf(stationsByRank.values());
        int partCount = Math.min(coordinatorCount, Math.ceilDiv(groups.size(), partGroupCount));
        if (partCount < 2 || query.getExplain()) {
            return List.of();
        }
        return IntStream.range(0, partCount)
                .mapToObj(index -> createPart(
                        query, groups, index * groups.size() / partCount, (index + 1) * groups.size() / partCount))
                .toList();
    }

    private static Part createPart(SweepQuery query, List<List<String>> groups, int startIndex, int endIndex) {
        List<String> stations = flatten(groups.subList(startIndex, endIndex));
        SweepQuery.Builder part = query.toBuilder().clearStations();
        if (query.getAllStations() && endIndex == groups.size()) {
            // This part also covers the stations that the client does not know yet.
            part.addAllExcludedStations(flatten(groups.subList(0, startIndex)));
        } else {
            part.setAllStations(false).addAllStations(stations);
        }
        return new Part(part.build(), stations);
    }

    private static List<String> flatten(List<List<String>> groups) {
        return groups.stream().flatMap(List::stream).toList();
    }
}
