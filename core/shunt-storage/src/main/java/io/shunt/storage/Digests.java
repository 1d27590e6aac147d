package io.shunt.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.DigestPage;
import io.shunt.protocol.wire.DigestQuery;
import io.shunt.protocol.wire.RowDigest;
import io.shunt.storage.store.Bucket;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;

/** Finds the seconds in which two replicas differ, by comparing spans of seconds first. */
final class Digests {
    private static final int SPAN_SECONDS = 64;
    /** Bounds the size of a query and of its page, and the event loop's time for each, whatever the retention. */
    private static final int MAX_SPAN_COUNT = 64;

    private static final long SETTLE_NANOS = SECONDS.toNanos(2);

    private Digests() {}

    static DigestQuery createQuery(
            NavigableMap<Long, Bucket> allBuckets, long fromSecond, long toSecond, boolean settledOnly) {
        NavigableMap<Long, Bucket> buckets = allBuckets.headMap(toSecond, false);
        DigestQuery.Builder query =
                DigestQuery.newBuilder().setFromSecond(fromSecond).setSettledOnly(settledOnly);
        Long second = buckets.ceilingKey(fromSecond);
        while (second != null && query.getSpanDigestsCount() < MAX_SPAN_COUNT) {
            query.addSpanDigests(computeSpanDigest(buckets, second));
            second = buckets.ceilingKey(getSpanEnd(second));
        }
        return query.setToSecond(second == null ? toSecond : getSpanStart(second))
                .build();
    }

    static DigestPage answerQuery(NavigableMap<Long, Bucket> allBuckets, DigestQuery query, long nowNanos) {
        NavigableMap<Long, Bucket> buckets = allBuckets.headMap(query.getToSecond(), false);
        Set<RowDigest> remoteSpans = new HashSet<>(query.getSpanDigestsList());
        DigestPage.Builder page = DigestPage.newBuilder();
        Long firstSecond = buckets.ceilingKey(query.getFromSecond());
        for (int spanCount = 0; firstSecond != null && spanCount < MAX_SPAN_COUNT; spanCount++) {
            if (!remoteSpans.contains(computeSpanDigest(buckets, firstSecond))) {
                selectSpan(buckets, firstSecond).forEach((second, bucket) -> {
                    if (bucket.rowCount > 0
                            && !(query.getSettledOnly() && nowNanos - bucket.lastWriteNanos < SETTLE_NANOS)) {
                        page.addSecondDigests(bucket.getDigest(second));
                    }
                });
            }
            firstSecond = buckets.ceilingKey(getSpanEnd(firstSecond));
        }
        return page.setToSecond(firstSecond == null ? query.getToSecond() : getSpanStart(firstSecond))
                .build();
    }

    /** Covers the seconds from {@code fromSecond} to the end of its span. */
    private static RowDigest computeSpanDigest(NavigableMap<Long, Bucket> buckets, long fromSecond) {
        var total = new Bucket();
        selectSpan(buckets, fromSecond).values().forEach(total::merge);
        return total.getDigest(getSpanStart(fromSecond));
    }

    /** {@code buckets} has {@code fromSecond}, and may be a view that ends within its span. */
    private static NavigableMap<Long, Bucket> selectSpan(NavigableMap<Long, Bucket> buckets, long fromSecond) {
        return buckets.subMap(fromSecond, true, Math.min(getSpanEnd(fromSecond) - 1, buckets.lastKey()), true);
    }

    private static long getSpanStart(long second) {
        return second - Math.floorMod(second, SPAN_SECONDS);
    }

    private static long getSpanEnd(long second) {
        return getSpanStart(second) + SPAN_SECONDS;
    }
}
