package io.shunt.storage.row;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The arrays that evicted {@link RowSet}s have returned. The next seconds reuse them, so that steady traffic promotes
 * no garbage.
 */
public final class CacheMemory {
    public static final int CHUNK_BYTES = 64 << 10;

    /** Covers the variation between seconds. */
    private static final int SPARE_CHUNK_COUNT = 8;

    private final Deque<RowBuffer> freeChunks = new ArrayDeque<>();
    private long[] freeSlots = {};

    public RowBuffer takeChunk() {
        return freeChunks.isEmpty() ? new RowBuffer(CHUNK_BYTES) : freeChunks.removeLast();
    }

    public void returnChunk(RowBuffer chunk) {
        if (chunk.getArray().length == CHUNK_BYTES) {
            chunk.clear();
            freeChunks.add(chunk);
        }
    }

    /** Returns an array of zeros. */
    long[] takeSlots(int length) {
        if (freeSlots.length != length) {
            return new long[length];
        }
        long[] slots = freeSlots;
        freeSlots = new long[0];
        Arrays.fill(slots, 0);
        return slots;
    }

    void returnSlots(long[] slots) {
        freeSlots = slots;
    }

    /** Keeps about {@code maxBytes} of free chunks at most. Small seconds take none, so the cache can fill up beside them. */
    public void limitFreeBytes(long maxBytes) {
        while (getFreeBytes() > maxBytes + SPARE_CHUNK_COUNT * CHUNK_BYTES) {
            freeChunks.removeFirst();
        }
    }

    public long getFreeBytes() {
        return (long) freeChunks.size() * CHUNK_BYTES;
    }

    /** Drops a free chunk, so that the memory of a burst is released over some minutes. */
    public void shrink() {
        if (freeChunks.size() > SPARE_CHUNK_COUNT) {
            freeChunks.removeFirst();
        }
    }
}
