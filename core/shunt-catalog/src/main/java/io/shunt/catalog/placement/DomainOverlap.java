package io.shunt.catalog.placement;

import io.shunt.protocol.wire.Member;
import java.util.Comparator;
import java.util.List;

/** How many of a group's other members share a node's zone, and its rack. A smaller overlap is better, and zones come first. */
record DomainOverlap(long sameZoneCount, long sameRackCount) implements Comparable<DomainOverlap> {
    private static final Comparator<DomainOverlap> ORDER =
            Comparator.comparingLong(DomainOverlap::sameZoneCount).thenComparingLong(DomainOverlap::sameRackCount);

    static DomainOverlap computeOverlap(Member node, List<Member> otherMembers) {
        long sameZoneCount = 0;
        long sameRackCount = 0;
        for (Member other : otherMembers) {
            sameZoneCount += other.getZone() == node.getZone() ? 1 : 0;
            sameRackCount += other.getRack() == node.getRack() ? 1 : 0;
        }
        return new DomainOverlap(sameZoneCount, sameRackCount);
    }

    @Override
    public int compareTo(DomainOverlap other) {
        return ORDER.compare(this, other);
    }
}
