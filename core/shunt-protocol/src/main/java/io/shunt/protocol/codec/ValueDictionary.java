package io.shunt.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers distinct byte strings from 0, in order of insertion, without an object for each. Not thread-safe. */
public final class ValueDictionary {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** An open-addressing table that is at most half full. A slot has a value's hash and then its index plus 1, or is 0. */
    private long[] slots = new long[64];

    private int[] offsets = new int[slots.length / 2 + 1];
    private byte[] bytes = new byte[256];
    private int size;

    public int size() {
        return size;
    }

    /** Returns the total length of the values. */
    public int getByteCount() {
        return offsets[size];
    }

    /** Returns the values in order, followed by arbitrary bytes. */
    byte[] getBytes() {
        return bytes;
    }

    int getLength(int index) {
        return offsets[index + 1] - offsets[index];
    }

    /** Returns the index of the value in a range of {@code source}, which is the previous {@link #size} if the value is new. */
    public int addValue(byte[] source, int start, int end) {
        int hash = hashValue(source, start, end);
        int slot = hash & (slots.length - 1);
        for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            int index = (int) slots[slot] - 1;
            if ((int) (slots[slot] >> Integer.SIZE) == hash && hasValue(index, source, start, end)) {
                return index;
            }
        }
        return insertValue(slot, hash, source, start, end);
    }

    public void clear() {
        Arrays.fill(slots, 0);
        size = 0;
    }

    /** Most values are too short to repay the call of {@link Arrays#equals}. */
    private boolean hasValue(int index, byte[] source, int start, int end) {
        int offset = offsets[index];
        if (offsets[index + 1] - offset != end - start) {
            return false;
        }
        long difference = 0;
        int position = 0;
        do {
            difference |=
                    readWord(source, start + position, end) ^ readWord(bytes, offset + position, offset + end - start);
            position += Long.BYTES;
        } while (position < end - start);
        return difference == 0;
    }

    private int insertValue(int slot, int hash, byte[] source, int start, int end) {
        int endOffset = offsets[size] + end - start;
        if (endOffset > bytes.length) {
            bytes = Arrays.copyOf(bytes, endOffset + endOffset / 2);
        }
        System.arraycopy(source, start, bytes, offsets[size], end - start);
        offsets[++size] = endOffset;
        slots[slot] = (long) hash << Integer.SIZE | size;
        if (size == slots.length / 2) {
            growTable();
        }
        return size - 1;
    }

    private void growTable() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        offsets = Arrays.copyOf(offsets, slots.length / 2 + 1);
        for (long entry : oldSlots) {
            if (entry != 0) {
                int slot = (int) (entry >> Integer.SIZE) & (slots.length - 1);
                while (slots[slot] != 0) {
                    slot = (slot + 1) & (slots.length - 1);
                }
                slots[slot] = entry;
            }
        }
    }

    private static int hashValue(byte[] source, int start, int end) {
        long hash = (long) end - start;
        int offset = start;
        do {
            hash = (hash ^ readWord(source, offset, end)) * HASH_MULTIPLIER;
            hash ^= hash >>> Integer.SIZE;
            offset += Long.BYTES;
        } while (offset < end);
        return (int) ((hash * HASH_MULTIPLIER) >>> Integer.SIZE);
    }

    /** Returns up to 8 bytes from {@code offset}, with zeros for those from {@code end}. */
    private static long readWord(byte[] source, int offset, int end) {
        int halfBitCount = Math.min(end - offset, Long.BYTES) * (Byte.SIZE / 2);
        // A shift by 64 would be one by 0.
        long mask = ~(-1L << halfBitCount << halfBitCount);
        return mask
                & (offset + Long.BYTES <= source.length
                        ? (long) LONGS.get(source, offset)
                        : (long) LONGS.get(Arrays.copyOfRange(source, offset, offset + Long.BYTES), 0));
    }
}
