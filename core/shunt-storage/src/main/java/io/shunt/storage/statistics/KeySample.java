package io.shunt.storage.statistics;

import io.shunt.protocol.wire.RuleSample;
import java.util.Arrays;

/** The scan keys of one rule that start with {@link #level} zero bits. An instance gets either single keys or samples. */
final class KeySample {
    private long[] keys = new long[4];
    private int size;
    private int level;

    /** The sum of the counts of the merged samples, or 0 if the keys were added singly. */
    private long mergedCount;

    /** What that sum would be with one copy of each. */
    private double singleCopyCount;

    int getSize() {
        return size;
    }

    boolean isEstimated() {
        return level > 0;
    }

    /** Returns false if the sample omits {@code key}. */
    boolean tryAdd(long key) {
        if (Long.numberOfLeadingZeros(key) < level) {
            return false;
        }
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, Math.max(4, 2 * size));
        }
        keys[size++] = key;
        return true;
    }

    void merge(RuleSample sample, int copyCount) {
        mergedCount += sample.getScanCount();
        singleCopyCount += (double) sample.getScanCount() / copyCount;
        if (sample.getLevel() > level) {
            raiseLevel(sample.getLevel());
        }
        for (int index = 0; index < sample.getScanKeysCount(); index++) {
            tryAdd(sample.getScanKeys(index));
        }
    }

    /** Removes repeated keys, unless they are those of merged samples, whose overlap they measure. */
    void compact() {
        if (mergedCount > 0) {
            return;
        }
        Arrays.sort(keys, 0, size);
        int distinctCount = 0;
        for (int index = 0; index < size; index++) {
            if (distinctCount == 0 || keys[index] != keys[distinctCount - 1]) {
                keys[distinctCount++] = keys[index];
            }
        }
        size = distinctCount;
    }

    /** Removes about half of the keys, and returns their number. */
    int halve() {
        int previousSize = size;
        raiseLevel(level + 1);
        return previousSize - size;
    }

    /** Returns the number of distinct keys, including those that the sample omits. */
    long countKeys() {
        if (mergedCount == 0) {
            compact();
            return Math.max(1, (long) size << level);
        }
        Arrays.sort(keys, 0, size);
        long distinctCount = 0;
        for (int index = 0; index < size; index++) {
            distinctCount += index == 0 || keys[index] != keys[index - 1] ? 1 : 0;
        }
        return Math.max(1, Math.round(size == 0 ? singleCopyCount : (double) mergedCount * distinctCount / size));
    }

    RuleSample encodeKeys(RuleSample.Builder sample) {
        for (int index = 0; index < size; index++) {
            sample.addScanKeys(keys[index]);
        }
        return sample.setLevel(level).build();
    }

    private void raiseLevel(int newLevel) {
        level = newLevel;
        keys = Arrays.stream(keys, 0, size)
                .filter(key -> Long.numberOfLeadingZeros(key) >= newLevel)
                .toArray();
        size = keys.length;
    }
}
