package io.shunt.rules;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable list of unboxed integers. */
final class IntList {
    private int[] values;
    private int size;

    IntList() {
        this(0);
    }

    IntList(int capacity) {
        values = new int[Math.max(capacity, 8)];
    }

    /** Reads what {@link #writeTo} wrote. */
    static IntList readFrom(ByteBuffer input) {
        int size = input.getInt();
        var list = new IntList(size);
        list.size = size;
        input.asIntBuffer().get(list.values, 0, size);
        input.position(input.position() + size * Integer.BYTES);
        return list;
    }

    void writeTo(ByteBuffer output) {
        output.putInt(size).asIntBuffer().put(values, 0, size);
        output.position(output.position() + size * Integer.BYTES);
    }

    int getEncodedSize() {
        return Integer.BYTES + size * Integer.BYTES;
    }

    int size() {
        return size;
    }

    int get(int index) {
        return values[index];
    }

    void set(int index, int value) {
        values[index] = value;
    }

    void add(int value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, size + size / 2);
        }
        values[size++] = value;
    }

    void addAll(IntList other) {
        for (int index = 0; index < other.size; index++) {
            add(other.values[index]);
        }
    }

    /** Appends {@code count} elements and returns the index of the first. They are 0 unless the list has shrunk. */
    int reserve(int count) {
        ensureCapacity(size + count);
        size += count;
        return size - count;
    }

    void ensureCapacity(int capacity) {
        if (capacity > values.length) {
            values = Arrays.copyOf(values, Math.max(capacity, size + size / 2));
        }
    }

    long getHeapBytes() {
        return (long) Integer.BYTES * values.length;
    }

    void clear() {
        size = 0;
    }

    /** Returns the first index in a sorted range whose element is at least {@code value}, or else {@code end}. */
    int findLowerBound(int start, int end, int value) {
        int low = start;
        for (int high = end; low < high; ) {
            int middle = (low + high) >>> 1;
            if (values[middle] < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    void sortAndDeduplicate() {
        if (size < 2) {
            return;
        }
        Arrays.sort(values, 0, size);
        int distinctCount = 0;
        for (int index = 0; index < size; index++) {
            if (distinctCount == 0 || values[index] != values[distinctCount - 1]) {
                values[distinctCount++] = values[index];
            }
        }
        size = distinctCount;
    }

    /** Like {@link #toArray}, but avoids the copy if few unused elements follow. The list must not change afterwards. */
    int[] releaseArray() {
        return values.length - size > size / 3 ? toArray() : values;
    }

    int[] toArray() {
        return Arrays.copyOf(values, size);
    }
}
