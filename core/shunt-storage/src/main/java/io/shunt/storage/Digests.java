package io.shunt.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.DigestPage;
import io.shunt.protocol.wire.DigestQuery;
import io.shunt.protocol.wire.RowDigest;
import io.shunt.storage.store.Bucket;
import io.shunt.storage.store.GroupBuckets;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the seconds in which two replicas differ, by comparing spans of seconds first. */
final class Digests {
    private static final int SPAN_SECONDS = 64;
    /** Bounds the size of a query and of its page, and the event loop's time for each, whatever the retention. */
    private static final int MAX_SPAN_COUNT = 64;

    private static final long SETTLE_NANOS = SECONDS.toNanos(2);

    private Digests() {}

    static DigestQuery createQuery(GroupBuckets buckets, long fromSecond, long toSecond, boolean settledOnly) {
        DigestQuery.Builder query =
                DigestQuery.newBuilder().setFromSecond(fromSecond).setSettledOnly(settledOnly);
        long second = buckets.findFirstSecond(fromSecond, toSecond);
        while (second != toSecond && query.getSpanDigestsCount() < MAX_SPAN_COUNT) {
            query.addSpanDigests(computeSpanDigest(buckets, second, toSecond));
            second = buckets.findFirstSecond(getSpanEnd(second), toSecond);
        }
        return query.setToSecond(second == toSecond ? toSecond : getSpanStart(second))
                .build();
    }

    static DigestPage answerQuery(GroupBuckets buckets, DigestQuery query, long nowNanos) {
        long toSecond = query.getToSecond();
        Set<RowDigest> remoteSpans = new HashSet<>(query.getSpanDigestsList());
        DigestPage.Builder page = DigestPage.newBuilder();
        long firstSecond = buckets.findFirstSecond(query.getFromSecond(), toSecond);
        for (int spanCount = 0; firstSecond != toSecond && spanCount < MAX_SPAN_COUNT; spanCount++) {
            if (!remoteSpans.contains(computeSpanDigest(buckets, firstSecond, toSecond))) {
                for (Map.Entry<Long, Bucket> entry : selectSpan(buckets, firstSecond, toSecond)) {
                    Bucket bucket = entry.getValue();
                    if (bucket.rowCount > 0
                            && !(query.getSettledOnly() && nowNanos - bucket.lastWriteNanos < SETTLE_NANOS)) {
                        page.addSecondDigests(bucket.getDigest(entry.getKey()));
                    }
                }
            }
            firstSecond = buckets.findFirstSecond(getSpanEnd(firstSecond), toSecond);
        }
        return page.setToSecond(firstSecond == toSecond ? toSecond : getSpanStart(firstSecond))
                .build();
    }

    private static RowDigest computeSpanDigest(GroupBuckets buckets, long fromSecond, long toSecond) {
        var total = new Bucket();
        selectSpan(buckets, fromSecond, toSecond).forEach(entry -> total.merge(entry.getValue()));
        return total.getDigest(getSpanStart(fromSecond));
    }

    /** Selects the seconds from {@code fromSecond} to the end of its span that precede {@code toSecond}. */
    private static Iterable<Map.Entry<Long, Bucket>> selectSpan(GroupBuckets buckets, long fromSecond, long toSecond) {
        return buckets.listBuckets(fromSecond, Math.min(getSpanEnd(fromSecond), toSecond));
    }

    private static long getSpanStart(long second) {
        return second - Math.floorMod(second, SPAN_SECONDS);
    }

    private static long getSpanEnd(long second) {
        return getSpanStart(second) + SPAN_SECONDS;
    }
}
