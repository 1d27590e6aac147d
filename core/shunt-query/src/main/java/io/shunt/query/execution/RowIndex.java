package io.shunt.query.execution;

import io.shunt.api.RowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds some of a query's rows by key. It has no object or reference for a row, so a collection does not visit it. */
final class RowIndex {
    private static final int INITIAL_SLOT_COUNT = 32;

    private final List<Row> rows;

    /** An open-addressing table. A slot has 32 bits of the key, and then the row's index plus 1. 0 is a free slot. */
    private long[] slots = new long[INITIAL_SLOT_COUNT];

    private int rowCount;

    RowIndex(List<Row> rows) {
        this.rows = rows;
    }

    @Nullable
    Row findRow(RowKey key) {
        int mask = slots.length - 1;
        for (int index = (int) key.high() & mask; slots[index] != 0; index = (index + 1) & mask) {
            if (slots[index] >> Integer.SIZE == (int) key.high()) {
                Row row = rows.get((int) slots[index] - 1);
                if (row.keyHigh == key.high() && row.keyLow == key.low()) {
                    return row;
                }
            }
        }
        return null;
    }

    /** Indexes the row that was last appended to the query's rows. */
    void addLastRow() {
        if (++rowCount > slots.length / 2) {
            long[] oldSlots = slots;
            slots = new long[2 * oldSlots.length];
            for (long slot : oldSlots) {
                if (slot != 0) {
                    insertSlot(slot);
                }
            }
        }
        insertSlot(rows.getLast().keyHigh << Integer.SIZE | rows.size());
    }

    void clear() {
        slots = new long[INITIAL_SLOT_COUNT];
        rowCount = 0;
    }

    private void insertSlot(long slot) {
        int mask = slots.length - 1;
        int index = (int) (slot >> Integer.SIZE) & mask;
        while (slots[index] != 0) {
            index = (index + 1) & mask;
        }
        slots[index] = slot;
    }
}
