package io.shunt.storage.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One group's buckets by epoch second. An idle run of 64 seconds is packed into one array, in which a bucket takes 24 bytes instead
 * of about 105. Only {@link #openBucket} returns a bucket that may be changed.
 */
public final class GroupBuckets {
    private static final int RUN_SECONDS = Long.SIZE;
    private static final int WORDS_PER_BUCKET = 3;

    private final NavigableMap<Long, Run> runByIndex = new TreeMap<>();
    private final List<Run> unpackedRuns = new ArrayList<>();

    private static final class Run {
        /** A bit for each second that has a bucket. */
        long secondBits;

        /** The sums of those buckets in order, unless the run has {@link #buckets}. */
        long[] words = {};

        @Nullable
        Bucket @Nullable [] buckets;

        /** Returns a copy if the run is packed. The second at {@code position} has a bucket. */
        Bucket getBucket(int position) {
            if (buckets != null) {
                return requireNonNull(buckets[position]);
            }
            int offset = WORDS_PER_BUCKET * Long.bitCount(secondBits & ~(-1L << position));
            var bucket = new Bucket();
            bucket.rowCount = words[offset] >> Integer.SIZE;
            bucket.decisionRowCount = (int) words[offset];
            bucket.keySum = words[offset + 1];
            bucket.decisionKeySum = words[offset + 2];
            return bucket;
        }

        void pack() {
            words = new long[WORDS_PER_BUCKET * Long.bitCount(secondBits)];
            int offset = 0;
            for (Bucket bucket : requireNonNull(buckets)) {
                if (bucket != null) {
                    words[offset++] = bucket.rowCount << Integer.SIZE | Integer.toUnsignedLong(bucket.decisionRowCount);
                    words[offset++] = bucket.keySum;
                    words[offset++] = bucket.decisionKeySum;
                }
            }
            buckets = null;
        }
    }

    /** Returns null if the second has no bucket. */
    public @Nullable Bucket findBucket(long second) {
        Run run = runByIndex.get(Math.floorDiv(second, RUN_SECONDS));
        int position = Math.floorMod(second, RUN_SECONDS);
        return run == null || (run.secondBits & 1L << position) == 0 ? null : run.getBucket(position);
    }

    /** Returns the first second with a bucket from {@code fromSecond}, or {@code toSecond} if none precedes that. */
    public long findFirstSecond(long fromSecond, long toSecond) {
        Iterator<Map.Entry<Long, Bucket>> entries =
                listBuckets(fromSecond, toSecond).iterator();
        return entries.hasNext() ? entries.next().getKey() : toSecond;
    }

    /** Returns the buckets from {@code fromSecond} and before {@code toSecond}, in order. No bucket may be added or removed during an iteration. */
    public Iterable<Map.Entry<Long, Bucket>> listBuckets(long fromSecond, long toSecond) {
        return () -> new BucketIterator(fromSecond, toSecond);
    }

    /** Creates the bucket if it is missing. Changes to it last until {@link #packRuns} finds it idle. */
    public Bucket openBucket(long second) {
        Run run = runByIndex.computeIfAbsent(Math.floorDiv(second, RUN_SECONDS), _ -> new Run());
        @Nullable Bucket[] buckets = unpackRun(run);
        int position = Math.floorMod(second, RUN_SECONDS);
        Bucket bucket = buckets[position];
        if (bucket == null) {
            bucket = new Bucket();
            buckets[position] = bucket;
            run.secondBits |= 1L << position;
        }
        return bucket;
    }

    void removeBefore(long second) {
        long runIndex = Math.floorDiv(second, RUN_SECONDS);
        runByIndex.headMap(runIndex).clear();
        Run run = runByIndex.get(runIndex);
        int position = Math.floorMod(second, RUN_SECONDS);
        if (run != null && Long.numberOfTrailingZeros(run.secondBits) < position) {
            Arrays.fill(unpackRun(run), 0, position, null);
            run.secondBits &= -1L << position;
        }
    }

    /** Packs each run in which {@code isIdle} selects every bucket. Such a bucket keeps only its sums. */
    void packRuns(Predicate<Bucket> isIdle) {
        unpackedRuns.removeIf(run -> {
            for (Bucket bucket : requireNonNull(run.buckets)) {
                if (bucket != null && !isIdle.test(bucket)) {
                    return false;
                }
            }
            run.pack();
            return true;
        });
    }

    private @Nullable Bucket[] unpackRun(Run run) {
        if (run.buckets == null) {
            @Nullable Bucket[] buckets = new Bucket[RUN_SECONDS];
            for (long bits = run.secondBits; bits != 0; bits &= bits - 1) {
                buckets[Long.numberOfTrailingZeros(bits)] = run.getBucket(Long.numberOfTrailingZeros(bits));
            }
            run.buckets = buckets;
            unpackedRuns.add(run);
        }
        return run.buckets;
    }

    private final class BucketIterator implements Iterator<Map.Entry<Long, Bucket>> {
        private final long fromSecond;
        private final long toSecond;
        private final Iterator<Map.Entry<Long, Run>> runs;
        private @Nullable Run run;
        private long runStartSecond;
        private long remainingBits;

        BucketIterator(long fromSecond, long toSecond) {
            this.fromSecond = fromSecond;
            this.toSecond = toSecond;
            runs = runByIndex
                    .tailMap(Math.floorDiv(fromSecond, RUN_SECONDS))
                    .entrySet()
                    .iterator();
        }

        @Override
        public boolean hasNext() {
            while (remainingBits == 0 && runs.hasNext()) {
                Map.Entry<Long, Run> entry = runs.next();
                run = entry.getValue();
                runStartSecond = entry.getKey() * RUN_SECONDS;
                remainingBits = run.secondBits & -1L << (fromSecond > runStartSecond ? fromSecond - runStartSecond : 0);
            }
            return remainingBits != 0 && runStartSecond + Long.numberOfTrailingZeros(remainingBits) < toSecond;
        }

        @Override
        public Map.Entry<Long, Bucket> next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            int position = Long.numberOfTrailingZeros(remainingBits);
            remainingBits &= remainingBits - 1;
            return Map.entry(runStartSecond + position, requireNonNull(run).getBucket(position));
        }
    }
}
