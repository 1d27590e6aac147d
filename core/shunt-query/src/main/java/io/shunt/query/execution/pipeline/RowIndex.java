package io.shunt.query.execution.pipeline;

import io.shunt.api.RowKey;
import io.shunt.protocol.wire.KeyedScan;
import java.nio.LongBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds some of a query's rows by key. The tables of a large query are in the native memory of its archive. */
public final class RowIndex {
    private static final int INITIAL_SLOT_COUNT = 32;

    /** A larger index is split into tables that grow at different times, because one rehash would stall the event loop. */
    private static final int SPLIT_ROW_COUNT = 1 << 14;

    private static final int SPLIT_TABLE_COUNT = 64;

    private final RowArchive rows;

    /** Bits of the key select the table. */
    private Table[] tables = createTables(1);

    private int rowCount;
    /** Only keeps {@link #prefetchSlots} from being optimized away. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    public RowIndex(RowArchive rows) {
        this.rows = rows;
    }

    /** Loads the slots of {@code scans} in one loop, in which their cache misses overlap. */
    public void prefetchSlots(List<KeyedScan> scans) {
        if (tables.length == 1) {
            return;
        }
        long sum = 0;
        for (KeyedScan scan : scans) {
            int hash = (int) scan.getKeyHigh();
            LongBuffer slots = getTable(hash).slots;
            sum += slots.get(hash & (slots.capacity() - 1));
        }
        prefetchedSum += sum;
    }

    public @Nullable Row findRow(RowKey key) {
        LongBuffer slots = getTable((int) key.high()).slots;
        int mask = slots.capacity() - 1;
        for (int index = (int) key.high() & mask; slots.get(index) != 0; index = (index + 1) & mask) {
            long slot = slots.get(index);
            if (slot >> Integer.SIZE == (int) key.high()) {
                Row row = rows.get((int) slot - 1);
                if (row.keyHigh == key.high() && row.keyLow == key.low()) {
                    return row;
                }
            }
        }
        return null;
    }

    /** Indexes the row that was last appended to the query's rows. */
    public void addLastRow() {
        if (++rowCount == SPLIT_ROW_COUNT) {
            LongBuffer slots = tables[0].slots;
            tables = createTables(SPLIT_TABLE_COUNT);
            addSlots(slots);
        }
        addSlot(rows.getLast().keyHigh << Integer.SIZE | rows.size());
    }

    /** The load factors span one doubling. */
    private Table[] createTables(int count) {
        Table[] newTables = new Table[count];
        for (int index = 0; index < count; index++) {
            newTables[index] = new Table(0.7 - 0.35 * (index + 0.5) / count);
        }
        return newTables;
    }

    private Table getTable(int hash) {
        return tables[(hash >>> 24) & (tables.length - 1)];
    }

    private void addSlots(LongBuffer slots) {
        for (int index = 0; index < slots.capacity(); index++) {
            long slot = slots.get(index);
            if (slot != 0) {
                addSlot(slot);
            }
        }
    }

    private void addSlot(long slot) {
        getTable((int) (slot >> Integer.SIZE)).insertSlot(slot);
    }

    /** An open-addressing table. A slot has 32 bits of the key, and then the row's index plus 1. 0 is a free slot. */
    private final class Table {
        private final double loadFactor;
        private LongBuffer slots = LongBuffer.allocate(INITIAL_SLOT_COUNT);
        private int usedSlotCount;

        Table(double loadFactor) {
            this.loadFactor = loadFactor;
        }

        void insertSlot(long slot) {
            if (usedSlotCount >= loadFactor * slots.capacity()) {
                LongBuffer oldSlots = slots;
                int slotCount = 2 * oldSlots.capacity();
                slots = rows.size() > RowArchive.HEAP_ROW_COUNT
                        ? rows.allocateNative(Long.BYTES * slotCount).asLongBuffer()
                        : LongBuffer.allocate(slotCount);
                usedSlotCount = 0;
                addSlots(oldSlots);
            }
            int mask = slots.capacity() - 1;
            int index = (int) (slot >> Integer.SIZE) & mask;
            while (slots.get(index) != 0) {
                index = (index + 1) & mask;
            }
            slots.put(index, slot);
            usedSlotCount++;
        }
    }
}
