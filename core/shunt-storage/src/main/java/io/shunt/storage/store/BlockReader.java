package io.shunt.storage.store;

import io.shunt.storage.disk.Disk;
import io.shunt.storage.row.Rows;
import java.io.IOException;
import java.util.function.ObjIntConsumer;

/** Reads the rows in a range of a segment, and verifies their blocks. One thread at a time may use it. */
final class BlockReader {
    /** A segment lacks a block that it had, or cannot be read. */
    static final class CorruptionException extends IOException {
        private static final long serialVersionUID = 1;

        final transient Segment segment;

        CorruptionException(Segment segment, IOException cause) {
            super(cause);
            this.segment = segment;
        }
    }

    private final Disk disk;
    private byte[] readBuffer = {};

    BlockReader(Disk disk) {
        this.disk = disk;
    }

    /** Passes each row to {@code onRow}, as an array that is reused afterwards and an offset. */
    void readRows(Segment segment, int startOffset, int endOffset, ObjIntConsumer<byte[]> onRow)
            throws CorruptionException {
        try {
            readRange(segment, startOffset, endOffset - startOffset, onRow);
        } catch (IOException exception) {
            throw new CorruptionException(segment, exception);
        }
    }

    private void readRange(Segment segment, int startOffset, int length, ObjIntConsumer<byte[]> onRow)
            throws IOException {
        if (readBuffer.length < length) {
            readBuffer = new byte[length + length / 8];
        }
        byte[] data = readBuffer;
        int readLength = disk.readInto(Segment.formatFileName(segment.id), startOffset, length, data);
        for (int end = 0; end < length; ) {
            int start = Blocks.findBlock(data, end, readLength);
            if (start != end && (start < 0 || !segment.isKnownGap(startOffset + end, startOffset + start))) {
                throw new IOException("no intact block at offset=" + (startOffset + end));
            }
            end = start + Blocks.getLength(data, start);
            for (int offset = Blocks.getRowsOffset(data, start); offset < end; offset += Rows.getLength(data, offset)) {
                onRow.accept(data, offset);
            }
        }
    }
}
