package io.shunt.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.DigestPage;
import io.shunt.protocol.wire.DigestQuery;
import io.shunt.protocol.wire.RowDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/** Finds the seconds in which two replicas differ, by comparing spans of seconds first. */
final class Digests {
    private static final int SPAN_SECONDS = 64;
    private static final int MAX_DIGESTS_PER_PAGE = 4096;
    private static final long SETTLE_NANOS = SECONDS.toNanos(2);

    private Digests() {}

    static DigestQuery createQuery(NavigableMap<Long, Bucket> buckets, long fromSecond, boolean settledOnly) {
        return DigestQuery.newBuilder()
                .setFromSecond(fromSecond)
                .addAllSpanDigests(computeSpanDigests(buckets.tailMap(fromSecond, true)))
                .setSettledOnly(settledOnly)
                .build();
    }

    static DigestPage answerQuery(NavigableMap<Long, Bucket> allBuckets, DigestQuery query, long nowNanos) {
        NavigableMap<Long, Bucket> buckets = allBuckets.tailMap(query.getFromSecond(), true);
        Set<RowDigest> remoteSpans = new HashSet<>(query.getSpanDigestsList());
        DigestPage.Builder page = DigestPage.newBuilder();
        for (RowDigest span : computeSpanDigests(buckets)) {
            if (page.getSecondDigestsCount() >= MAX_DIGESTS_PER_PAGE) {
                return page.build();
            }
            if (!remoteSpans.contains(span)) {
                long firstSecond = Math.max(span.getFirstSecond(), query.getFromSecond());
                buckets.subMap(firstSecond, span.getFirstSecond() + SPAN_SECONDS)
                        .forEach((second, bucket) -> {
                            if (bucket.rowCount > 0
                                    && !(query.getSettledOnly() && nowNanos - bucket.lastWriteNanos < SETTLE_NANOS)) {
                                page.addSecondDigests(bucket.getDigest(second));
                            }
                        });
            }
        }
        return page.setComplete(true).build();
    }

    private static List<RowDigest> computeSpanDigests(NavigableMap<Long, Bucket> buckets) {
        List<RowDigest.Builder> spans = new ArrayList<>();
        buckets.forEach((second, bucket) -> {
            long firstSecond = second - Math.floorMod(second, SPAN_SECONDS);
            if (spans.isEmpty() || spans.getLast().getFirstSecond() != firstSecond) {
                spans.add(RowDigest.newBuilder().setFirstSecond(firstSecond));
            }
            RowDigest.Builder span = spans.getLast();
            span.setRowCount(span.getRowCount() + bucket.rowCount).setKeySum(span.getKeySum() + bucket.keySum);
        });
        return spans.stream().map(RowDigest.Builder::build).toList();
    }
}
