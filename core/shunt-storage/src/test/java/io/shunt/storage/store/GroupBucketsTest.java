package io.shunt.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class GroupBucketsTest {
    private final GroupBuckets buckets = new GroupBuckets();

    @Test
    void equalsASortedMapThroughChangesPackingAndRemovals() {
        var random = new SplittableRandom(250_000_001);
        NavigableMap<Long, Bucket> expected = new TreeMap<>();
        for (int step = 0; step < 20_000; step++) {
            long second = random.nextLong(-300, 300);
            int operation = random.nextInt(100);
            if (operation == 0) {
                buckets.removeBefore(second);
                expected.headMap(second).clear();
            } else if (operation < 20) {
                buckets.packRuns(_ -> random.nextInt(30) > 0);
            } else {
                var delta = new Bucket();
                delta.rowCount = random.nextInt(1 << 20);
                delta.decisionRowCount = random.nextInt(1 << 20);
                delta.keySum = random.nextLong();
                delta.decisionKeySum = random.nextLong();
                buckets.openBucket(second).merge(delta);
                expected.computeIfAbsent(second, _ -> new Bucket()).merge(delta);
            }
            long fromSecond = step % 50 == 0 ? Long.MIN_VALUE : random.nextLong(-320, 320);
            long toSecond = step % 75 == 0 ? Long.MAX_VALUE : fromSecond + random.nextLong(130);
            var selected = expected.subMap(fromSecond, true, toSecond, false);

            assertThat(listSums(buckets.listBuckets(fromSecond, toSecond))).isEqualTo(listSums(selected.entrySet()));
            assertThat(buckets.findFirstSecond(fromSecond, toSecond))
                    .isEqualTo(selected.isEmpty() ? toSecond : selected.firstKey());
            assertThat(buckets.findBucket(fromSecond) != null).isEqualTo(expected.containsKey(fromSecond));
        }
    }

    @Test
    void retainsTheObjectsOnlyOfARunWithABusyBucket() {
        Bucket idleBucket = buckets.openBucket(63);
        Bucket neighborBucket = buckets.openBucket(64);
        Bucket busyBucket = buckets.openBucket(127);

        buckets.packRuns(bucket -> !bucket.equals(busyBucket));

        assertThat(buckets.findBucket(63)).isNotNull().isNotSameAs(idleBucket);
        assertThat(buckets.findBucket(64)).isSameAs(neighborBucket);
        assertThat(buckets.findBucket(127)).isSameAs(busyBucket);
    }

    private static List<Long> listSums(Iterable<Map.Entry<Long, Bucket>> entries) {
        List<Long> sums = new ArrayList<>();
        for (Map.Entry<Long, Bucket> entry : entries) {
            Bucket bucket = entry.getValue();
            sums.addAll(List.of(
                    entry.getKey(), bucket.rowCount, bucket.keySum, bucket.getScanCount(), bucket.getScanKeySum()));
        }
        return sums;
    }
}
