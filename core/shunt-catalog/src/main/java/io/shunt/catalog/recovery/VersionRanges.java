package io.shunt.catalog.recovery;

import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Compares rule histories by the processes that wrote them. See journal/bugs/split-found-too-late.md. */
public final class VersionRanges {
    /** A replica reports this many ranges, and a witness keeps those of two such histories. */
    public static final int MAX_REPORTED_COUNT = 1_000;

    private VersionRanges() {}

    /** Returns {@code ranges} without those that are a prefix of another, highest first. */
    public static List<VersionRange> removePrefixes(Collection<VersionRange> ranges) {
        List<VersionRange> sorted = new ArrayList<>(ranges);
        sorted.sort(Comparator.comparingLong(VersionRange::getLastVersion).reversed());
        Set<VersionRange> starts = new HashSet<>();
        sorted.removeIf(
                range -> !starts.add(range.toBuilder().clearLastVersion().build()));
        return sorted;
    }

    /** Returns the versions that have one writer in {@code left} and another in {@code right}. */
    public static List<VersionRange> findConflicts(List<VersionRange> left, List<VersionRange> right) {
        return left.stream()
                .flatMap(range -> right.stream()
                        .filter(other -> other.getWriterId() != range.getWriterId()
                                && other.getFirstVersion() <= range.getLastVersion()
                                && other.getLastVersion() >= range.getFirstVersion())
                        .map(other -> VersionRange.newBuilder()
                                .setFirstVersion(Math.max(range.getFirstVersion(), other.getFirstVersion()))
                                .setLastVersion(Math.min(range.getLastVersion(), other.getLastVersion()))
                                .build()))
                .distinct()
                .toList();
    }

    static void addAmbiguousVersions(ClusterState.Builder topology, List<VersionRange> ranges) {
        for (VersionRange range : ranges) {
            if (!topology.getAmbiguousVersionsList().contains(range)) {
                topology.addAmbiguousVersions(range);
            }
        }
    }

    public static boolean containsVersion(List<VersionRange> ranges, long version) {
        return ranges.stream()
                .anyMatch(range -> range.getFirstVersion() <= version && version <= range.getLastVersion());
    }
}
