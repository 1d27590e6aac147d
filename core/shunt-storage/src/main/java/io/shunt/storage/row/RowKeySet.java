package io.shunt.storage.row;

import io.shunt.api.RowKey;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A hash set that takes 21 to 43 bytes for each key. It consists of small tables, so that no growth pauses the event loop, and no
 * array is allocated in the old generation. It never contains the key 0, which marks a free slot.
 */
public final class RowKeySet {
    private static final int TABLE_BITS = 8;
    private static final int INITIAL_SLOT_COUNT = 4;

    /** Keeps a client from choosing scans that share a slot. */
    private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

    /** Each slot is the high and the low half of a key. */
    private final long[][] tables = new long[1 << TABLE_BITS][2 * INITIAL_SLOT_COUNT];

    private final int[] keyCounts = new int[1 << TABLE_BITS];
    private int size;

    public int getSize() {
        return size;
    }

    public boolean contains(RowKey key) {
        long[] table = tables[getTableIndex(key)];
        return !isFree(table, findSlot(table, key.high(), key.low()));
    }

    /** Returns whether the set lacked {@code key}. */
    public boolean add(RowKey key) {
        int tableIndex = getTableIndex(key);
        long[] table = tables[tableIndex];
        int offset = findSlot(table, key.high(), key.low());
        if (!isFree(table, offset)) {
            return false;
        }
        table[offset] = key.high();
        table[offset + 1] = key.low();
        size++;
        if (++keyCounts[tableIndex] > table.length / 2 * 3 / 4) {
            tables[tableIndex] = growTable(table);
        }
        return true;
    }

    private long[] growTable(long[] table) {
        long[] grown = new long[2 * table.length];
        for (int offset = 0; offset < table.length; offset += 2) {
            if (!isFree(table, offset)) {
                System.arraycopy(table, offset, grown, findSlot(grown, table[offset], table[offset + 1]), 2);
            }
        }
        return grown;
    }

    /** Returns the offset of the key, or of the free slot for it. */
    private int findSlot(long[] table, long high, long low) {
        int mask = table.length - 2;
        int offset = (int) (hashKey(high, low) >>> Integer.SIZE) & mask;
        while (!isFree(table, offset) && (table[offset] != high || table[offset + 1] != low)) {
            offset = (offset + 2) & mask;
        }
        return offset;
    }

    private int getTableIndex(RowKey key) {
        return (int) (hashKey(key.high(), key.low()) >>> (Long.SIZE - TABLE_BITS));
    }

    private long hashKey(long high, long low) {
        return (high ^ low) * multiplier;
    }

    private static boolean isFree(long[] table, int offset) {
        return table[offset] == 0 && table[offset + 1] == 0;
    }
}
