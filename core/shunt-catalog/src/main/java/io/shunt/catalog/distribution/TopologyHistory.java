package io.shunt.catalog.distribution;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.FetchTopology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The cluster file's topology and the newest ones that a node has named to others, with the deltas between them. */
final class TopologyHistory {
    private static final int MAX_ENTRY_COUNT = 16;

    /** Oldest first. */
    private final List<Entry> entries = new ArrayList<>();

    private record Entry(EncodedTopology topology, Map<Long, ByteString> deltaByBaseChecksum) {}

    void add(EncodedTopology topology) {
        entries.add(new Entry(topology, new HashMap<>()));
        if (entries.size() > MAX_ENTRY_COUNT) {
            // The first entry is the base of every node that starts from the same cluster file.
            entries.remove(1);
        }
    }

    @SuppressWarnings("ReferenceEquality") // It runs for each applied command, and equals visits every member.
    boolean contains(ClusterState state) {
        return entries.stream().anyMatch(entry -> entry.topology().state() == state);
    }

    EncodedTopology getNewest() {
        return entries.isEmpty() ? EncodedTopology.EMPTY : entries.getLast().topology();
    }

    Optional<EncodedTopology> findTopology(FetchTopology request) {
        List<EncodedTopology> candidates = entries.reversed().stream()
                .map(Entry::topology)
                .filter(topology -> topology.state().getCatalogId() == request.getCatalogId()
                        && topology.state().getEpoch() >= request.getEpoch())
                .toList();
        return candidates.stream()
                .filter(topology -> topology.state().getEpoch() == request.getEpoch())
                .findFirst()
                .or(() -> candidates.stream()
                        .filter(_ -> request.getAcceptsLaterEpoch())
                        .findFirst());
    }

    /** The delta has all of {@code target} if {@code baseChecksum} is unknown. */
    ByteString getDelta(EncodedTopology target, long baseChecksum) {
        EncodedTopology base = findEntry(baseChecksum).map(Entry::topology).orElse(EncodedTopology.EMPTY);
        return findEntry(target.checksum())
                .orElseThrow()
                .deltaByBaseChecksum()
                .computeIfAbsent(base.checksum(), _ -> target.computeDelta(base));
    }

    private Optional<Entry> findEntry(long checksum) {
        return entries.stream()
                .filter(entry -> entry.topology().checksum() == checksum)
                .findAny();
    }
}
