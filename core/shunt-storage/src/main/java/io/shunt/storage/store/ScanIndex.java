package io.shunt.storage.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.SecondRange;
import io.shunt.storage.row.CacheMemory;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.RowSet;
import io.shunt.storage.row.Rows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The buckets of every group, and the cache of their rows. A bucket is cached from its creation until it is evicted, and
 * never again, so a cached bucket holds all its scans. The cache also removes duplicates before they reach the log.
 */
public final class ScanIndex {
    public static final long MAX_CACHE_BYTES = 32 << 20;
    public static final long MAX_CACHE_IDLE_NANOS = SECONDS.toNanos(30);

    private final EventLoop loop;
    public final CacheMemory memory = new CacheMemory();
    private final Map<Integer, GroupBuckets> bucketsByGroup = new TreeMap<>();
    private final NavigableMap<Bucket.Id, Bucket> cachedBuckets =
            new TreeMap<>(Comparator.comparingLong(Bucket.Id::epochSecond).thenComparingInt(Bucket.Id::groupId));
    private final Map<Integer, Long> rowCountByGroupId = new TreeMap<>();
    private long cacheBytes;

    /** Only keeps {@link #prefetch} from being optimized away. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    public ScanIndex(EventLoop loop) {
        this.loop = loop;
    }

    public GroupBuckets getBuckets(int groupId) {
        return bucketsByGroup.computeIfAbsent(groupId, _ -> new GroupBuckets());
    }

    /** Returns the runs of seconds from {@code fromSecond} and before {@code toSecond} in which a group has rows. */
    List<SecondRange> listSeconds(long fromSecond, long toSecond) {
        List<SecondRange.Builder> runs = new ArrayList<>();
        for (GroupBuckets buckets : bucketsByGroup.values()) {
            for (Map.Entry<Long, Bucket> entry : buckets.listBuckets(fromSecond, toSecond)) {
                long second = entry.getKey();
                if (runs.isEmpty() || runs.getLast().getToSecond() != second) {
                    runs.add(SecondRange.newBuilder().setFromSecond(second));
                }
                runs.getLast().setToSecond(second + 1);
            }
        }
        return runs.stream().map(SecondRange.Builder::build).toList();
    }

    long getRowCount() {
        return rowCountByGroupId.values().stream().mapToLong(Long::longValue).sum();
    }

    public long getRowCount(int groupId) {
        return rowCountByGroupId.getOrDefault(groupId, 0L);
    }

    public long getCacheBytes() {
        return cacheBytes;
    }

    /** Returns the bucket for a new row of {@code groupId} at {@code epochSecond}, and marks it as written. */
    public Bucket openBucket(int groupId, long epochSecond, boolean mayCache) {
        GroupBuckets buckets = getBuckets(groupId);
        boolean isNew = buckets.findBucket(epochSecond) == null;
        Bucket bucket = buckets.openBucket(epochSecond);
        if (isNew && mayCache) {
            Bucket previous = isNearPresent(epochSecond) ? buckets.findBucket(epochSecond - 1) : null;
            bucket.cachedRows = new RowSet(
                    memory, previous == null || previous.cachedRows == null ? 0 : previous.cachedRows.getRowCount());
            cacheBytes += bucket.cachedRows.getMemoryBytes();
            cachedBuckets.put(new Bucket.Id(epochSecond, groupId), bucket);
        }
        bucket.lastWriteNanos = loop.nanoTime();
        return bucket;
    }

    /** Prepares {@code bucket} for {@link #addRow} with each of {@code rows}. */
    void prefetch(Bucket bucket, RowBuffer rows) {
        if (bucket.cachedRows != null) {
            prefetchedSum += bucket.cachedRows.prefetchSlots(rows);
        }
    }

    /** Caches a row if its bucket is cached. Returns false if the bucket is known to have the row already. */
    public boolean addRow(Bucket bucket, byte[] rows, int offset) {
        RowSet cachedRows = bucket.cachedRows;
        if (cachedRows == null) {
            return true;
        }
        if (!DecisionRows.isScan(rows, offset)) {
            if (bucket.cachedDecisionKeys == null) {
                bucket.cachedDecisionKeys = new HashSet<>();
            }
            return bucket.cachedDecisionKeys.add(Rows.getKeyHigh(rows, offset));
        }
        cacheBytes -= cachedRows.getMemoryBytes();
        boolean added = cachedRows.add(rows, offset);
        cacheBytes += cachedRows.getMemoryBytes();
        while (cacheBytes > MAX_CACHE_BYTES) {
            // Sweeps read near the present, so a backfill or a scanner with a fast clock must not displace it.
            long nowSecond = MILLISECONDS.toSeconds(loop.wallTimeMillis());
            Bucket.Id first = cachedBuckets.firstKey();
            Bucket.Id last = cachedBuckets.lastKey();
            evict(nowSecond - first.epochSecond() >= last.epochSecond() - nowSecond ? first : last);
        }
        memory.limitFreeBytes(MAX_CACHE_BYTES - cacheBytes);
        return added;
    }

    /**
     * Indexes durable rows at or after {@code watermarkSecond}.
     *
     * @param loaded whether the rows come from an earlier start, and so have not passed through the cache
     */
    void apply(IndexDelta delta, long watermarkSecond, boolean loaded) {
        delta.buckets().forEach((id, deltaBucket) -> {
            if (id.epochSecond() >= watermarkSecond) {
                getBuckets(id.groupId()).openBucket(id.epochSecond()).merge(deltaBucket);
                rowCountByGroupId.merge(id.groupId(), deltaBucket.getScanCount(), Long::sum);
                if (loaded) {
                    evict(id);
                }
            }
        });
    }

    /** Forgets the rows of a deleted segment. Their buckets stay, so that none is cached again without its other rows. */
    void subtract(IndexDelta delta) {
        delta.buckets().forEach((id, deltaBucket) -> {
            GroupBuckets buckets = getBuckets(id.groupId());
            if (buckets.findBucket(id.epochSecond()) != null) {
                evict(id);
                buckets.openBucket(id.epochSecond()).subtract(deltaBucket);
                rowCountByGroupId.merge(id.groupId(), -deltaBucket.getScanCount(), Long::sum);
            }
        });
    }

    void evictIdleBuckets() {
        memory.shrink();
        long nowNanos = loop.nanoTime();
        cachedBuckets.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue().lastWriteNanos > MAX_CACHE_IDLE_NANOS)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::evict);
        for (GroupBuckets buckets : bucketsByGroup.values()) {
            // A bucket that was only loaded has no time of a write.
            buckets.packRuns(bucket -> bucket.cachedRows == null
                    && (bucket.lastWriteNanos == 0 || nowNanos - bucket.lastWriteNanos > MAX_CACHE_IDLE_NANOS));
        }
    }

    public void removeBefore(long epochSecond) {
        bucketsByGroup.forEach((groupId, buckets) -> {
            for (Map.Entry<Long, Bucket> entry : buckets.listBuckets(Long.MIN_VALUE, epochSecond)) {
                rowCountByGroupId.merge(groupId, -entry.getValue().getScanCount(), Long::sum);
                evict(new Bucket.Id(entry.getKey(), groupId));
            }
            buckets.removeBefore(epochSecond);
        });
    }

    private boolean isNearPresent(long epochSecond) {
        return Math.abs(epochSecond - MILLISECONDS.toSeconds(loop.wallTimeMillis())) <= 1;
    }

    private void evict(Bucket.Id id) {
        Bucket bucket = cachedBuckets.remove(id);
        if (bucket != null) {
            RowSet rows = requireNonNull(bucket.cachedRows);
            bucket.cachedRows = null;
            bucket.cachedDecisionKeys = null;
            cacheBytes -= rows.getMemoryBytes();
            rows.release();
        }
    }
}
