package io.shunt.storage.row;

import io.shunt.storage.store.ZoneMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Distinct rows in order of insertion. It has no object per row, so it adds nothing to a collector's pause, and it grows
 * by chunks, so it copies no large array. A row's position is its chunk's index times the chunk size, plus its offset.
 */
public final class RowSet {
    private static final int MIN_SLOT_COUNT = 16;
    /** The objects of a set and its entry in the cache, which outweigh a few rows. */
    private static final int OVERHEAD_BYTES = 256;

    private static final int ZONE_ROW_COUNT = 64;

    private final CacheMemory memory;

    /** A row that is larger than a chunk extends the one that it starts. */
    private final List<RowBuffer> chunks = new ArrayList<>();

    /**
     * An open-addressing table. A slot has 32 bits of the key, so that a probe rarely reads a row, and then the row's
     * position plus 1. 0 is a free slot.
     */
    private long[] slots;

    /** No zone spans two chunks. */
    private final ZoneMap zones = new ZoneMap();

    private int rowCount;
    private long chunkBytes;

    public RowSet(CacheMemory memory, int expectedRowCount) {
        this.memory = memory;
        this.slots = memory.takeSlots(Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(expectedRowCount)));
        // A second of steady traffic reuses a chunk. Any other grows from nothing, because a backfill has many small
        // ones.
        chunks.add(expectedRowCount > 0 ? memory.takeChunk() : new RowBuffer());
        chunkBytes = chunks.getFirst().getArray().length;
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getMemoryBytes() {
        return OVERHEAD_BYTES + chunkBytes + (long) Long.BYTES * slots.length + zones.getMemoryBytes();
    }

    /** Copies the row at {@code offset} of {@code rows} and returns true, unless the set has its key. */
    public boolean add(byte[] rows, int offset) {
        long keyHigh = Rows.getKeyHigh(rows, offset);
        int mask = slots.length - 1;
        int index = (int) keyHigh & mask;
        for (; slots[index] != 0; index = (index + 1) & mask) {
            if (getHash(slots[index]) == (int) keyHigh
                    && hasKey((int) slots[index] - 1, keyHigh, Rows.getKeyLow(rows, offset))) {
                return false;
            }
        }
        int position = appendRow(rows, offset);
        slots[index] = keyHigh << Integer.SIZE | (position + 1);
        extendZones(position, Rows.getEpochNanos(rows, offset));
        if (++rowCount > slots.length / 2) {
            growTable();
        }
        return true;
    }

    /**
     * Reads the first slot of each row of {@code source}, and returns a value that only keeps the reads from being optimized
     * away. Their cache misses overlap here, and would follow one another in {@link #add}.
     */
    public long prefetchSlots(RowBuffer source) {
        byte[] rows = source.getArray();
        long sum = 0;
        for (int offset = 0; offset < source.getSize(); offset += Rows.getLength(rows, offset)) {
            sum += slots[(int) Rows.getKeyHigh(rows, offset) & (slots.length - 1)];
        }
        return sum;
    }

    /**
     * Appends the rows from {@code startPosition} on that match {@code filter}, while {@code output} is below
     * {@code targetBytes}. Returns the position of the first matching row that is left, or -1 if there is none.
     */
    public int copyMatches(RowFilter filter, int startPosition, RowBuffer output, int targetBytes) {
        for (int zoneIndex = 0; zoneIndex < zones.getZoneCount(); zoneIndex++) {
            if (!zones.overlaps(zoneIndex, filter)) {
                continue;
            }
            int zonePosition = zones.getStartPosition(zoneIndex);
            RowBuffer chunk = chunks.get(zonePosition / CacheMemory.CHUNK_BYTES);
            byte[] rows = chunk.getArray();
            int chunkPosition = zonePosition - zonePosition % CacheMemory.CHUNK_BYTES;
            int endOffset = Math.min(chunk.getSize(), zones.getEndPosition(zoneIndex) - chunkPosition);
            for (int offset = Math.max(zonePosition, startPosition) - chunkPosition;
                    offset < endOffset;
                    offset += Rows.getLength(rows, offset)) {
                if (filter.matches(rows, offset)) {
                    if (output.getSize() >= targetBytes) {
                        return chunkPosition + offset;
                    }
                    output.append(rows, offset);
                }
            }
        }
        return -1;
    }

    /** Returns the arrays for reuse. The set must not be used afterwards. */
    public void release() {
        chunks.forEach(memory::returnChunk);
        memory.returnSlots(slots);
    }

    private static int getHash(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }

    private boolean hasKey(int position, long keyHigh, long keyLow) {
        byte[] rows = chunks.get(position / CacheMemory.CHUNK_BYTES).getArray();
        int offset = position % CacheMemory.CHUNK_BYTES;
        return Rows.getKeyHigh(rows, offset) == keyHigh && Rows.getKeyLow(rows, offset) == keyLow;
    }

    private int appendRow(byte[] rows, int offset) {
        RowBuffer chunk = chunks.getLast();
        if (chunk.getSize() > 0 && chunk.getSize() + Rows.getLength(rows, offset) > CacheMemory.CHUNK_BYTES) {
            chunk = memory.takeChunk();
            chunks.add(chunk);
            chunkBytes += chunk.getArray().length;
        }
        chunkBytes -= chunk.getArray().length;
        int chunkOffset = chunk.append(rows, offset);
        chunkBytes += chunk.getArray().length;
        return (chunks.size() - 1) * CacheMemory.CHUNK_BYTES + chunkOffset;
    }

    private void extendZones(int position, long epochNanos) {
        if (rowCount % ZONE_ROW_COUNT == 0 || position % CacheMemory.CHUNK_BYTES == 0) {
            zones.addZone(position, epochNanos);
        } else {
            zones.extendLastZone(epochNanos);
        }
    }

    private void growTable() {
        long[] oldSlots = slots;
        slots = memory.takeSlots(2 * oldSlots.length);
        int mask = slots.length - 1;
        for (long slot : oldSlots) {
            if (slot != 0) {
                int index = getHash(slot) & mask;
                while (slots[index] != 0) {
                    index = (index + 1) & mask;
                }
                slots[index] = slot;
            }
        }
    }
}
