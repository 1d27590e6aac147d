package io.shunt.catalog.distribution;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.Limits;
import io.shunt.protocol.wire.VersionId;
import io.shunt.rules.RuleIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The indexes that a join worker holds, and their eviction. */
public final class HeldVersions {
    private static final long RETENTION_NANOS =
            Limits.MAX_DEADLINE.plusSeconds(5).toNanos();

    /** Most queries that pinned a version have ended this long after it was superseded. */
    public static final long MIN_RETENTION_NANOS = SECONDS.toNanos(3);

    /** An index shares its unchanged rules with its predecessor, so old versions cost about the size of the changes. */
    private static final long MAX_SUPERSEDED_BYTES = 16 << 20;

    private static final int MAX_VERSION_COUNT = Long.SIZE;

    /** Versions that queries still use may exceed the usual count, or a long query would have to join its rows again. */
    private static final int MAX_COUNT_WITH_USED_VERSIONS = 2 * MAX_VERSION_COUNT;

    private final NavigableMap<Long, Entry> entryByVersion = new TreeMap<>();
    private final Map<Long, Long> supersededNanosByVersion = new HashMap<>();
    private final Map<Long, Long> usedNanosByVersion = new HashMap<>();
    private final List<Long> earlierVersions = new ArrayList<>();
    private long mask;

    /** {@code transferBytes} is the size of the delta from the previous entry. */
    public record Entry(VersionId id, RuleIndex index, int transferBytes) {}

    public @Nullable Entry find(long version) {
        return entryByVersion.get(version);
    }

    /** Notes that a task has asked for {@code version}, which is held. */
    public void recordUse(long version, long nowNanos) {
        // Short queries use every recent version, and must not displace the version of a long one.
        if (getNewestId().getVersion() - version >= MAX_VERSION_COUNT / 2
                || getAgeNanos(version, nowNanos) > MIN_RETENTION_NANOS / 3) {
            usedNanosByVersion.put(version, nowNanos);
        }
    }

    private boolean isInUse(long version, long nowNanos) {
        Long usedNanos = usedNanosByVersion.get(version);
        return usedNanos != null && nowNanos - usedNanos < MIN_RETENTION_NANOS;
    }

    /** Returns for how long {@code version} has been superseded, or 0. */
    private long getAgeNanos(long version, long nowNanos) {
        return nowNanos - supersededNanosByVersion.getOrDefault(version, nowNanos);
    }

    VersionId getNewestId() {
        return entryByVersion.isEmpty()
                ? VersionId.getDefaultInstance()
                : entryByVersion.lastEntry().getValue().id();
    }

    public long getMask() {
        return mask;
    }

    /** Returns the versions that are too low for the mask. The next eviction changes the list. */
    List<Long> getEarlierVersions() {
        return earlierVersions;
    }

    public void add(Entry entry, long activeVersion, long nowNanos) {
        entryByVersion.put(entry.id().getVersion(), entry);
        evict(activeVersion, nowNanos);
    }

    /**
     * Returns whether the heap has room to build another index. If the held ones exceed {@code maxBytes}, it first drops
     * superseded ones that have had their minimum retention, oldest first, and those that queries use last.
     * Even a small change can copy the whole index.
     */
    public boolean tryReleaseHeap(long maxBytes, long activeVersion, long nowNanos) {
        evict(activeVersion, nowNanos);
        while (exceedsHeap(maxBytes)) {
            long version = entryByVersion.headMap(entryByVersion.lastKey()).keySet().stream()
                    .filter(older -> !isInUse(older, nowNanos))
                    .findFirst()
                    .orElse(entryByVersion.firstKey());
            if (getAgeNanos(version, nowNanos) <= MIN_RETENTION_NANOS) {
                return false;
            }
            entryByVersion.remove(version);
            supersededNanosByVersion.remove(version);
            usedNanosByVersion.remove(version);
            evict(activeVersion, nowNanos);
        }
        return true;
    }

    /** The newest index may exceed {@code maxBytes} by itself, and must leave room for the versions of small changes. */
    private boolean exceedsHeap(long maxBytes) {
        long newestBytes = 0;
        long olderBytes = 0;
        RuleIndex successor = null;
        for (Entry entry : entryByVersion.descendingMap().values()) {
            if (successor == null) {
                newestBytes = entry.index().getHeapBytes();
            } else {
                olderBytes += entry.index().getHeapBytesNotIn(successor);
            }
            successor = entry.index();
        }
        return olderBytes > Math.max(maxBytes - newestBytes, maxBytes / 16);
    }

    /**
     * Drops superseded versions that no query can still use. Under memory pressure it drops them earlier, oldest first,
     * except for those in use and the predecessor of the active version.
     * The newest version stays, as the base of the next delta.
     */
    public void evict(long activeVersion, long nowNanos) {
        long newestVersion = getNewestId().getVersion();
        long successorBytes = 0;
        mask = 0;
        earlierVersions.clear();
        int heldCount = 0;
        long predecessorVersion = Objects.requireNonNullElse(entryByVersion.lowerKey(activeVersion), 0L);
        for (Iterator<Entry> entries = entryByVersion.descendingMap().values().iterator(); entries.hasNext(); ) {
            Entry entry = entries.next();
            long version = entry.id().getVersion();
            boolean isInUse = isInUse(version, nowNanos);
            boolean isEvicted = heldCount >= (isInUse ? MAX_COUNT_WITH_USED_VERSIONS : MAX_VERSION_COUNT);
            if (version < Math.min(activeVersion, newestVersion)) {
                long ageNanos = nowNanos - supersededNanosByVersion.computeIfAbsent(version, _ -> nowNanos);
                boolean isOverBudget =
                        successorBytes > MAX_SUPERSEDED_BYTES && version < predecessorVersion && !isInUse;
                isEvicted |= ageNanos > (isOverBudget ? MIN_RETENTION_NANOS : RETENTION_NANOS);
            }
            successorBytes += version <= activeVersion ? entry.transferBytes() : 0;
            if (isEvicted) {
                entries.remove();
                supersededNanosByVersion.remove(version);
                usedNanosByVersion.remove(version);
            } else {
                heldCount++;
                if (newestVersion - version < Long.SIZE) {
                    mask |= 1L << (newestVersion - version);
                } else {
                    earlierVersions.add(version);
                }
            }
        }
    }
}
