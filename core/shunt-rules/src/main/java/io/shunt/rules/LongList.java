package io.shunt.rules;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable list of unboxed longs. */
final class LongList {
    private long[] values;
    private int size;

    LongList(int capacity) {
        values = new long[Math.max(capacity, 8)];
    }

    /** Reads what {@link #writeTo} wrote. */
    static LongList readFrom(ByteBuffer input) {
        int size = input.getInt();
        var list = new LongList(size);
        list.size = size;
        input.asLongBuffer().get(list.values, 0, size);
        input.position(input.position() + size * Long.BYTES);
        return list;
    }

    void writeTo(ByteBuffer output) {
        output.putInt(size).asLongBuffer().put(values, 0, size);
        output.position(output.position() + size * Long.BYTES);
    }

    int getEncodedSize() {
        return Integer.BYTES + size * Long.BYTES;
    }

    int size() {
        return size;
    }

    long get(int index) {
        return values[index];
    }

    void add(long value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, size + size / 2);
        }
        values[size++] = value;
    }

    /** Returns whether the sorted range from {@code start} to {@code end} has {@code value}. */
    boolean contains(int start, int end, long value) {
        return Arrays.binarySearch(values, start, end, value) >= 0;
    }

    long getHeapBytes() {
        return (long) Long.BYTES * values.length;
    }

    void truncate(int newSize) {
        size = newSize;
    }
}
