package io.shunt.rules;

import static io.shunt.rules.CandidateTree.END;
import static io.shunt.rules.CandidateTree.HEADER_SIZE;
import static io.shunt.rules.CandidateTree.KIND_MASK;
import static io.shunt.rules.CandidateTree.LISTED_COUNT;
import static io.shunt.rules.CandidateTree.SLOT_COUNT;
import static io.shunt.rules.CandidateTree.SLOT_SIZE;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Lays out a {@link CandidateTree}. */
final class CandidateTreeBuilder {
    private static final int MAX_LEAF_SIZE = 6;

    private final RuleStore rules;
    private final int dimensionCount;
    private final Runnable checkpoint;
    private final IntList data;
    private final TreeLayout layout;

    /** For each rule, the offset of its point in {@link #coordinates}. Rules without bounds share the first point. */
    private final int[] pointOffsets;

    private final IntList coordinates = new IntList();

    private CandidateTreeBuilder(RuleStore rules, int dimensionCount, Runnable checkpoint) {
        this.rules = rules;
        this.dimensionCount = dimensionCount;
        this.checkpoint = checkpoint;
        data = new IntList(8 * rules.size());
        layout = new TreeLayout(rules, dimensionCount, checkpoint);
        pointOffsets = new int[rules.size()];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            coordinates.add(Bounds.UNBOUNDED);
        }
        for (int ordinal = 0; ordinal < rules.size(); ordinal++) {
            checkpoint.run();
            Bounds bounds = rules.findBounds(ordinal);
            if (bounds != null) {
                pointOffsets[ordinal] = coordinates.size();
                for (int dimension = 0; dimension < dimensionCount; dimension++) {
                    coordinates.add(bounds.getCoordinate(dimension));
                }
            }
        }
    }

    /** Runs {@code checkpoint} between short steps. */
    static CandidateTree build(RuleStore rules, int dimensionCount, Runnable checkpoint) {
        CandidateTreeBuilder builder = new CandidateTreeBuilder(rules, dimensionCount, checkpoint);
        int[] ordinals = new int[rules.size()];
        Arrays.setAll(ordinals, ordinal -> ordinal);
        builder.writeNode(ordinals, 0);
        return new CandidateTree(builder.data.releaseArray());
    }

    /** Writes a node that discriminates on kinds from {@code firstKind}, and its descendants. Returns its offset. */
    private int writeNode(int[] ordinals, int firstKind) {
        long[] postings = collectPostings(ordinals, firstKind);
        int keyCount = 0;
        int kindMask = 0;
        for (int start = 0; start < postings.length; start = findGroupEnd(postings, start)) {
            keyCount++;
            kindMask |= 1 << Terms.getKind(getHigh(postings[start]));
        }
        int slotCount = 2 * keyCount;
        int tableEnd = HEADER_SIZE + slotCount * SLOT_SIZE;
        if (data.size() == 0) {
            // Growing the array of a large tree would take several times its size. A shared key has a repeated posting.
            int repeatCount = postings.length - keyCount;
            int childCount = Math.min(keyCount, repeatCount);
            data.ensureCapacity(tableEnd + childCount * (HEADER_SIZE + 1) + repeatCount + layout.getCost());
        }
        int node = data.reserve(tableEnd);
        IntList unkeyedOrdinals = new IntList();
        for (int ordinal : ordinals) {
            if ((layout.getKindMask(ordinal) >> firstKind) == 0) {
                (layout.isListed(ordinal) ? data : unkeyedOrdinals).add(ordinal);
            }
        }
        data.set(node + LISTED_COUNT, data.size() - node - tableEnd);
        writeRangeList(unkeyedOrdinals.toArray());
        data.set(node + KIND_MASK, kindMask);
        data.set(node + SLOT_COUNT, slotCount);
        data.set(node + END, data.size());

        for (int start = 0, end; start < postings.length; start = end) {
            end = findGroupEnd(postings, start);
            int key = getHigh(postings[start]);
            checkpoint.run();
            int link = postings[start] == postings[end - 1]
                    ? ~(int) postings[start]
                    : writeNode(getOrdinals(postings, start, end), Terms.getKind(key) + 1);
            int slot = CandidateTree.getFirstSlot(key, slotCount);
            while (data.get(node + HEADER_SIZE + slot * SLOT_SIZE + 1) != 0) {
                slot = (slot + 1) % slotCount;
            }
            data.set(node + HEADER_SIZE + slot * SLOT_SIZE, key);
            data.set(node + HEADER_SIZE + slot * SLOT_SIZE + 1, link);
        }
        return node;
    }

    /** Returns the sorted pairs of key and ordinal for each rule's first kind from {@code firstKind}. */
    private long[] collectPostings(int[] ordinals, int firstKind) {
        long[] postings = new long[listPostings(ordinals, firstKind, null)];
        listPostings(ordinals, firstKind, postings);
        Arrays.sort(postings);
        return postings;
    }

    /** Returns the number of postings, and stores them unless {@code postings} is null. */
    private int listPostings(int[] ordinals, int firstKind, long @Nullable [] postings) {
        int count = 0;
        for (int ordinal : ordinals) {
            int kind = Integer.numberOfTrailingZeros((layout.getKindMask(ordinal) >> firstKind) << firstKind);
            for (int index = rules.getKeyStart(ordinal);
                    kind < Terms.KIND_COUNT && index < rules.getKeyEnd(ordinal);
                    index++) {
                if (Terms.getKind(rules.getKey(index)) == kind) {
                    if (postings != null) {
                        postings[count] = pack(rules.getKey(index), ordinal);
                    }
                    count++;
                }
            }
        }
        return count;
    }

    /** Writes one k-d tree for each set of bounded dimensions, because a subtree that mixes them excludes nothing. */
    private void writeRangeList(int[] ordinals) {
        long[] pairs = new long[ordinals.length];
        for (int index = 0; index < ordinals.length; index++) {
            int boundedDimensions = 0;
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                if (getCoordinate(ordinals[index], dimension) != Bounds.UNBOUNDED) {
                    boundedDimensions |= 1 << dimension;
                }
            }
            pairs[index] = pack(boundedDimensions, ordinals[index]);
        }
        Arrays.sort(pairs);
        for (int start = 0, end; start < pairs.length; start = end) {
            end = findGroupEnd(pairs, start);
            writeSubtree(pairs, start, end, 0);
        }
    }

    private void writeSubtree(long[] pairs, int start, int end, int firstDimension) {
        checkpoint.run();
        int entry = end - start > 2 ? data.reserve(1 + dimensionCount) : -1;
        int splitDimension = -1;
        for (int step = 0; entry >= 0 && step < dimensionCount; step++) {
            int dimension = (firstDimension + step) % dimensionCount;
            int min = Integer.MAX_VALUE;
            int max = Integer.MIN_VALUE;
            for (int index = start; index < end; index++) {
                int coordinate = getCoordinate((int) pairs[index], dimension);
                min = Math.min(min, coordinate);
                max = Math.max(max, coordinate);
            }
            data.set(entry + 1 + dimension, min);
            if (splitDimension < 0 && min < max) {
                splitDimension = dimension;
            }
        }
        if (splitDimension >= 0 && end - start > MAX_LEAF_SIZE) {
            for (int index = start; index < end; index++) {
                pairs[index] = pack(getCoordinate((int) pairs[index], splitDimension), (int) pairs[index]);
            }
            Arrays.sort(pairs, start, end);
            int middle = (start + end) >>> 1;
            writeSubtree(pairs, start, middle, splitDimension + 1);
            writeSubtree(pairs, middle, end, splitDimension + 1);
        } else {
            for (int index = start; index < end; index++) {
                data.add(~(int) pairs[index]);
                for (int dimension = 0; dimension < dimensionCount; dimension++) {
                    data.add(getCoordinate((int) pairs[index], dimension));
                }
            }
        }
        if (entry >= 0) {
            data.set(entry, data.size());
        }
    }

    private int getCoordinate(int ordinal, int dimension) {
        return coordinates.get(pointOffsets[ordinal] + dimension);
    }

    /** Returns the distinct ordinals of sorted pairs that have the same high half. */
    private static int[] getOrdinals(long[] pairs, int start, int end) {
        int[] ordinals = new int[end - start];
        int count = 0;
        for (int index = start; index < end; index++) {
            if (index == start || pairs[index] != pairs[index - 1]) {
                ordinals[count++] = (int) pairs[index];
            }
        }
        return count == ordinals.length ? ordinals : Arrays.copyOf(ordinals, count);
    }

    private static int findGroupEnd(long[] sortedPairs, int start) {
        int end = start + 1;
        while (end < sortedPairs.length && getHigh(sortedPairs[end]) == getHigh(sortedPairs[start])) {
            end++;
        }
        return end;
    }

    private static long pack(int high, int ordinal) {
        return ((long) high << Integer.SIZE) | ordinal;
    }

    private static int getHigh(long pair) {
        return (int) (pair >> Integer.SIZE);
    }
}
