package io.shunt.protocol.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/** An immutable copy of a list of encoded rows in one buffer: their end offsets, and then their bytes. Thread-safe. */
public final class PackedRows extends AbstractList<ByteString> implements RandomAccess {
    /** A row with many rule ids can have megabytes. */
    private static final int MAX_COPIED_ROW_BYTES = 64 << 10;

    private final ByteBuffer buffer;
    private final int size;

    public PackedRows(List<ByteString> rows, IntFunction<ByteBuffer> allocator) {
        size = rows.size();
        buffer = allocator.apply(
                Integer.BYTES * size + rows.stream().mapToInt(ByteString::size).sum());
        buffer.position(Integer.BYTES * size);
        for (int index = 0; index < size; index++) {
            rows.get(index).copyTo(buffer);
            buffer.putInt(Integer.BYTES * index, buffer.position());
        }
    }

    int getRowBytes() {
        return buffer.position() - Integer.BYTES * size;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public ByteString get(int index) {
        int end = buffer.getInt(Integer.BYTES * Objects.checkIndex(index, size));
        int start = index == 0 ? Integer.BYTES * size : buffer.getInt(Integer.BYTES * (index - 1));
        if (end - start > MAX_COPIED_ROW_BYTES) {
            return UnsafeByteOperations.unsafeWrap(buffer.slice(start, end - start));
        }
        byte[] row = new byte[end - start];
        buffer.get(start, row);
        return UnsafeByteOperations.unsafeWrap(row);
    }
}
