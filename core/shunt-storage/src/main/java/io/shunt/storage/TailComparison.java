package io.shunt.storage;

import io.shunt.protocol.wire.RowDigest;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import io.shunt.storage.store.Bucket;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the few rows by which two replicas differ in large seconds, without reading those seconds. A replica misses rows
 * that arrive together, whatever their {@code scanned_at}, so they are near the end of the other replica's log. The rows
 * there that the smaller replica's tail lacks are candidates, and a second's digests prove whether they are the whole
 * difference. See journal/decisions/scan-reads.md.
 */
final class TailComparison {
    static final int LARGER_TAIL_BYTES = 4 << 20;
    /** Longer, so that it has the shared rows of the other tail although they arrived in another order. */
    static final int SMALLER_TAIL_BYTES = 2 * LARGER_TAIL_BYTES;
    /** Reading this many rows on both replicas costs about as much as the tails. */
    static final int MIN_ROW_COUNT = 32_768;

    final RowBuffer candidateRows = new RowBuffer();

    private final Set<Long> smallerReplicaKeys = new HashSet<>();
    private final Map<Long, Bucket> candidatesBySecond = new HashMap<>();

    /** Returns whether the first digest has more rows than the second, but only by a fraction. */
    static boolean isSlightlyLarger(RowDigest larger, RowDigest smaller) {
        long extraRowCount = larger.getRowCount() - smaller.getRowCount();
        return extraRowCount > 0 && extraRowCount <= smaller.getRowCount() / 4;
    }

    /** Takes a page of the smaller replica's tail. All of them precede the other replica's. */
    void addSmallerTail(RowBuffer page) {
        byte[] rows = page.getArray();
        for (int offset = 0; offset < page.getSize(); offset += Rows.getLength(rows, offset)) {
            smallerReplicaKeys.add(Rows.getKeyHigh(rows, offset));
        }
    }

    void addLargerTail(RowBuffer page) {
        byte[] rows = page.getArray();
        for (int offset = 0; offset < page.getSize(); offset += Rows.getLength(rows, offset)) {
            // The tail can grow while it is read.
            if (!smallerReplicaKeys.remove(Rows.getKeyHigh(rows, offset))
                    && candidateRows.getSize() < LARGER_TAIL_BYTES) {
                candidateRows.append(rows, offset);
                candidatesBySecond
                        .computeIfAbsent(Rows.getEpochSecond(rows, offset), _ -> new Bucket())
                        .addRow(rows, offset);
            }
        }
    }

    /** Returns whether the candidates of a second are exactly the rows by which its two digests differ. */
    boolean explainsDifference(RowDigest larger, RowDigest smaller) {
        Bucket candidates = candidatesBySecond.get(larger.getFirstSecond());
        return candidates != null
                && smaller.getRowCount() + candidates.rowCount == larger.getRowCount()
                && smaller.getKeySum() + candidates.keySum == larger.getKeySum();
    }
}
