package io.shunt.storage.row;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** A growable sequence of {@link Rows}. */
public final class RowBuffer {
    private byte[] array;
    private int size;

    public RowBuffer() {
        this(0);
    }

    public RowBuffer(int capacityBytes) {
        array = new byte[capacityBytes];
    }

    /** Returns the backing array, which the next append can replace. */
    public byte[] getArray() {
        return array;
    }

    public int getSize() {
        return size;
    }

    /** Extends the buffer by {@code length} bytes, and returns their offset. */
    public int reserve(int length) {
        if (size + length > array.length) {
            array = Arrays.copyOf(array, Math.max(size + length, size + size / 2 + 512));
        }
        size += length;
        return size - length;
    }

    /** Copies the row at {@code offset} of {@code rows}, and returns its offset in this buffer. */
    public int append(byte[] rows, int offset) {
        int length = Rows.getLength(rows, offset);
        int targetOffset = reserve(length);
        System.arraycopy(rows, offset, array, targetOffset, length);
        return targetOffset;
    }

    /** Replaces the content by a copy of {@code rows}, and returns this buffer. */
    public RowBuffer load(ByteString rows) {
        clear();
        reserve(rows.size());
        rows.copyTo(array, 0);
        return this;
    }

    public void clear() {
        size = 0;
    }

    /** Returns a view of the rows. The buffer must not be cleared afterwards. */
    public ByteString asByteString() {
        return UnsafeByteOperations.unsafeWrap(array, 0, size);
    }
}
