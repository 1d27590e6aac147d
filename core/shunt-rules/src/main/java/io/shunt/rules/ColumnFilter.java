package io.shunt.rules;

import static io.shunt.protocol.wire.ScanRecord.CONSIGNEE_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.DESCRIPTION_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.SHIPPER_FIELD_NUMBER;

import io.shunt.protocol.codec.ScanColumns;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Rules out the rows of {@link ScanColumns} that no enforcing form of a delta matches with any scores. It intersects the
 * {@link RuleMasks} of a row's values, and computes the mask of each distinct value once. Not thread-safe.
 */
public final class ColumnFilter {
    /** Bounds the heap of the memos for one matching version. */
    private static final long MAX_MEMO_BYTES = 768 << 10;

    private final List<RuleMasks> maskSets;

    // Each has an element for each selected row, or for each value of one field.
    private int[] valueIndexes = {};
    private boolean[] isValueUsed = {};
    private long[] valueMasks = {};
    private long[] rowMasks = {};
    private long[] partyMasks = {};
    /** The union of a row's value masks, which has {@link RuleMasks#MISSING_BIT} if any of them has. */
    private long[] unionMasks = {};

    ColumnFilter(List<RuleMasks> maskSets) {
        this.maskSets = maskSets;
    }

    /** Returns about the heap that this filter can take. */
    public long getHeapBytes() {
        return maskSets.stream()
                .mapToLong(masks -> MAX_MEMO_BYTES + masks.getHeapBytes())
                .sum();
    }

    /** Of the first {@code count} of {@code rowIndexes}, returns those that may be {@linkplain DeltaIndex#isCandidate candidates}. */
    public BitSet selectRows(ScanColumns columns, int[] rowIndexes, int count) {
        if (rowMasks.length < columns.getRowCount()) {
            allocateArrays(columns.getRowCount());
        }
        var selectedRows = new BitSet();
        for (RuleMasks masks : maskSets) {
            masks.limitMemos(MAX_MEMO_BYTES);
            computeRowMasks(masks, columns, rowIndexes, count);
            markRows(masks, columns, rowIndexes, count, selectedRows);
        }
        return selectedRows;
    }

    private void allocateArrays(int rowCount) {
        valueIndexes = new int[rowCount];
        isValueUsed = new boolean[rowCount];
        valueMasks = new long[rowCount];
        rowMasks = new long[rowCount];
        partyMasks = new long[rowCount];
        unionMasks = new long[rowCount];
    }

    private void computeRowMasks(RuleMasks masks, ScanColumns columns, int[] rowIndexes, int count) {
        Arrays.fill(rowMasks, 0, count, masks.getUsedBits());
        Arrays.fill(partyMasks, 0, count, masks.getUnconstrainedBits(Terms.PARTY));
        Arrays.fill(unionMasks, 0, count, 0);
        for (int field = SHIPPER_FIELD_NUMBER; field <= DESCRIPTION_FIELD_NUMBER; field++) {
            if (masks.testsField(field)) {
                columns.getValueIndexes(field, rowIndexes, count, valueIndexes);
                markUsedValues(columns.getValueCount(field), count, count == columns.getRowCount());
                computeValueMasks(masks, columns, field);
                if (field <= CONSIGNEE_FIELD_NUMBER) {
                    uniteMasks(partyMasks, count);
                } else {
                    intersectMasks(count);
                }
                if (masks.testsAbsence(field)) {
                    uniteMasks(unionMasks, count);
                }
            }
        }
    }

    private void markUsedValues(int valueCount, int count, boolean hasAllRows) {
        Arrays.fill(isValueUsed, 0, valueCount, hasAllRows);
        for (int index = 0; index < (hasAllRows ? 0 : count); index++) {
            isValueUsed[valueIndexes[index]] = true;
        }
    }

    private void computeValueMasks(RuleMasks masks, ScanColumns columns, int field) {
        byte[] bytes = columns.getValueBytes();
        int[] offsets = columns.getValueOffsets(field);
        for (int index = 0, valueCount = columns.getValueCount(field); index < valueCount; index++) {
            if (isValueUsed[index]) {
                valueMasks[index] = masks.getValueMask(field, bytes, offsets[index], offsets[index + 1]);
            }
        }
    }

    private void uniteMasks(long[] target, int count) {
        for (int index = 0; index < count; index++) {
            target[index] |= valueMasks[valueIndexes[index]];
        }
    }

    private void intersectMasks(int count) {
        for (int index = 0; index < count; index++) {
            rowMasks[index] &= valueMasks[valueIndexes[index]];
        }
    }

    private void markRows(RuleMasks masks, ScanColumns columns, int[] rowIndexes, int count, BitSet selectedRows) {
        long completeRowBits = masks.getUnconstrainedBits(Terms.MISSING);
        for (int index = 0; index < count; index++) {
            // The shift copies MISSING_BIT to all bits.
            long mask = rowMasks[index] & partyMasks[index] & (completeRowBits | unionMasks[index] >> (Long.SIZE - 1));
            int rowIndex = rowIndexes[index];
            if (mask != 0 && masks.hasBoundsFor(mask, columns.getWeightG(rowIndex), columns.getValueCents(rowIndex))) {
                selectedRows.set(rowIndex);
            }
        }
    }
}
