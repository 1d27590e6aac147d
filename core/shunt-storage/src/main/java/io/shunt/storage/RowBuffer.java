package io.shunt.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** A growable sequence of {@link Rows}. */
final class RowBuffer {
    private byte[] array;
    private int size;

    RowBuffer() {
        this(0);
    }

    RowBuffer(int capacityBytes) {
        array = new byte[capacityBytes];
    }

    /** Returns the backing array, which the next append can replace. */
    byte[] getArray() {
        return array;
    }

    int getSize() {
        return size;
    }

    /** Extends the buffer by {@code length} bytes, and returns their offset. */
    int reserve(int length) {
        if (size + length > array.length) {
            array = Arrays.copyOf(array, Math.max(size + length, size + size / 2 + 512));
        }
        size += length;
        return size - length;
    }

    /** Copies the row at {@code offset} of {@code rows}, and returns its offset in this buffer. */
    int append(byte[] rows, int offset) {
        int length = Rows.getLength(rows, offset);
        int targetOffset = reserve(length);
        System.arraycopy(rows, offset, array, targetOffset, length);
        return targetOffset;
    }

    /** Replaces the content by a copy of {@code rows}, and returns this buffer. */
    RowBuffer load(ByteString rows) {
        clear();
        reserve(rows.size());
        rows.copyTo(array, 0);
        return this;
    }

    void clear() {
        size = 0;
    }

    /** Returns a view of the rows. The buffer must not be cleared afterwards. */
    ByteString asByteString() {
        return UnsafeByteOperations.unsafeWrap(array, 0, size);
    }
}
