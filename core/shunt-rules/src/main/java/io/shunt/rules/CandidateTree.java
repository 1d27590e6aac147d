package io.shunt.rules;

/**
 * A static decision tree that selects the few rules that a scan can match. It lives in one {@code int[]}, so a node costs
 * no object header and about one cache miss.
 *
 * <p>A node is a header, a hash table, a list of ordinals and a range list. The table maps the key of a list item to the rules that have it:
 * a child node, which discriminates on their next condition, or the complemented ordinal of a single rule. The ordinals
 * are those of the rules that {@link TreeLayout} only lists. The range list holds the other rules that have no further key. It is a k-d tree in preorder, whose entries are a link and one coordinate for
 * each dimension of {@link Bounds}. The link is a complemented ordinal or, for an inner entry that holds the minimum
 * coordinates of a subtree, the offset after that subtree.
 */
final class CandidateTree {
    // Offsets in a node.
    static final int KIND_MASK = 0;
    static final int SLOT_COUNT = 1;
    static final int END = 2;
    static final int LISTED_COUNT = 3;
    static final int HEADER_SIZE = 4;

    /** A slot is a key and a link. The root has offset 0, so the link 0 marks an empty slot. */
    static final int SLOT_SIZE = 2;

    private final int[] data;

    CandidateTree(int[] data) {
        this.data = data;
    }

    long getHeapBytes() {
        return (long) Integer.BYTES * data.length;
    }

    /** Returns the index at which linear probing for {@code key} starts. */
    static int getFirstSlot(int key, int slotCount) {
        return (int) ((Integer.toUnsignedLong(key) * slotCount) >>> Integer.SIZE);
    }

    /** Adds to {@code ordinals}, possibly more than once, each rule that can match {@code scan}. */
    void collectCandidates(ScanFeatures scan, IntList ordinals) {
        visitNode(0, scan.rootKeys, scan, ordinals);
    }

    private void visitNode(int node, IntList keys, ScanFeatures scan, IntList ordinals) {
        int[] point = scan.point;
        int kindMask = data[node + KIND_MASK];
        int slotCount = data[node + SLOT_COUNT];
        int table = node + HEADER_SIZE;
        for (int keyIndex = 0; kindMask != 0 && keyIndex < keys.size(); keyIndex++) {
            int key = keys.get(keyIndex);
            if ((kindMask & (1 << Terms.getKind(key))) != 0) {
                int link = findLink(table, slotCount, key);
                if (link < 0) {
                    ordinals.add(~link);
                } else if (link > 0) {
                    visitNode(link, scan.keys, scan, ordinals);
                }
            }
        }
        int end = data[node + END];
        int entry = table + slotCount * SLOT_SIZE;
        for (int listEnd = entry + data[node + LISTED_COUNT]; entry < listEnd; entry++) {
            ordinals.add(data[entry]);
        }
        while (entry < end) {
            int link = data[entry];
            boolean isDominated = isDominated(entry + 1, scan);
            if (isDominated && link < 0) {
                ordinals.add(~link);
            }
            entry = isDominated || link < 0 ? entry + 1 + point.length : link;
        }
    }

    private boolean isDominated(int offset, ScanFeatures scan) {
        int[] point = scan.point;
        if (data[offset] > point[0]
                || data[offset + 1] > point[1]
                || data[offset + 2] > point[2]
                || data[offset + 3] > point[3]) {
            return false;
        }
        for (int dimension = Bounds.FIRST_SCORE_DIMENSION; dimension < point.length; dimension++) {
            if (!scan.compareScore(
                    dimension - Bounds.FIRST_SCORE_DIMENSION, point[dimension], data[offset + dimension])) {
                return false;
            }
        }
        return true;
    }

    private int findLink(int table, int slotCount, int key) {
        for (int slot = getFirstSlot(key, slotCount); ; slot = slot + 1 == slotCount ? 0 : slot + 1) {
            int offset = table + slot * SLOT_SIZE;
            if (data[offset + 1] == 0 || data[offset] == key) {
                return data[offset + 1];
            }
        }
    }
}
