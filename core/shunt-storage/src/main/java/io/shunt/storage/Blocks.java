package io.shunt.storage;

import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The checksummed unit of every file. The magic number holds the format version and bytes that UTF-8 never has, so a
 * reader can find the next block after a damaged one, and a scan's text cannot imitate a block.
 *
 * <pre>
 * int32 magic | int32 CRC32C of the rest | int32 block length | int64 uptime | int64 wall time | int32 commit offset | content
 * </pre>
 */
final class Blocks {
    static final int HEADER_BYTES = 32;

    private static final int MAGIC = 0x01_53_FE_FF;
    private static final int CHECKSUM_OFFSET = 4;
    private static final int LENGTH_OFFSET = 8;
    private static final int UPTIME_OFFSET = 12;
    private static final int WALL_TIME_OFFSET = 20;
    private static final int COMMIT_OFFSET = 28;
    private static final int TARGET_CONTENT_BYTES = 32 << 10;

    /**
     * When a block was written.
     *
     * @param uptimeMillis the store's monotonic running time, summed over all its starts
     */
    record Timestamp(long uptimeMillis, long wallTimeMillis) {}

    private Blocks() {}

    /** Returns one block that holds {@code content}. */
    static byte[] encode(byte[] content) {
        byte[] block = new byte[HEADER_BYTES + content.length];
        System.arraycopy(content, 0, block, HEADER_BYTES, content.length);
        writeHeader(block, 0, block.length, new Timestamp(0, 0));
        return block;
    }

    /** Returns consecutive blocks that hold the rows of {@code buffer}, to be written at {@code commitOffset}. */
    static byte[] encodeRows(RowBuffer buffer, int commitOffset, Timestamp timestamp) {
        byte[] rows = buffer.getArray();
        int maxBlockCount = Math.ceilDiv(buffer.getSize(), TARGET_CONTENT_BYTES);
        byte[] blocks = new byte[buffer.getSize() + maxBlockCount * HEADER_BYTES];
        int blockOffset = 0;
        for (int start = 0; start < buffer.getSize(); ) {
            // The copy streams rows that another thread wrote into the cache, where following their lengths is cheap.
            int copiedLength = Math.min(TARGET_CONTENT_BYTES, buffer.getSize() - start);
            System.arraycopy(rows, start, blocks, blockOffset + HEADER_BYTES, copiedLength);
            int end = start;
            while (end - start < copiedLength) {
                end += Rows.getLength(rows, end);
            }
            System.arraycopy(
                    rows,
                    start + copiedLength,
                    blocks,
                    blockOffset + HEADER_BYTES + copiedLength,
                    end - start - copiedLength);
            Bytes.putInt(blocks, blockOffset + COMMIT_OFFSET, commitOffset);
            writeHeader(blocks, blockOffset, HEADER_BYTES + end - start, timestamp);
            blockOffset += getLength(blocks, blockOffset);
            start = end;
        }
        return blockOffset == blocks.length ? blocks : Arrays.copyOf(blocks, blockOffset);
    }

    /** Returns the offset of the first intact block at or after {@code fromOffset}, or -1. */
    static int findBlock(byte[] data, int fromOffset) {
        for (int offset = fromOffset; offset <= data.length - HEADER_BYTES; offset++) {
            if (Bytes.getInt(data, offset) == MAGIC) {
                int length = getLength(data, offset);
                if (length >= HEADER_BYTES
                        && length <= data.length - offset
                        && computeChecksum(data, offset) == Bytes.getInt(data, offset + CHECKSUM_OFFSET)) {
                    return offset;
                }
            }
        }
        return -1;
    }

    static int getLength(byte[] data, int offset) {
        return Bytes.getInt(data, offset + LENGTH_OFFSET);
    }

    /** Returns the file offset of the commit that wrote a block. Everything before it had been synced. */
    static int getCommitOffset(byte[] data, int offset) {
        return Bytes.getInt(data, offset + COMMIT_OFFSET);
    }

    static Timestamp getTimestamp(byte[] data, int offset) {
        return new Timestamp(
                Bytes.getLong(data, offset + UPTIME_OFFSET), Bytes.getLong(data, offset + WALL_TIME_OFFSET));
    }

    private static void writeHeader(byte[] data, int offset, int length, Timestamp timestamp) {
        Bytes.putInt(data, offset, MAGIC);
        Bytes.putInt(data, offset + LENGTH_OFFSET, length);
        Bytes.putLong(data, offset + UPTIME_OFFSET, timestamp.uptimeMillis());
        Bytes.putLong(data, offset + WALL_TIME_OFFSET, timestamp.wallTimeMillis());
        Bytes.putInt(data, offset + CHECKSUM_OFFSET, computeChecksum(data, offset));
    }

    private static int computeChecksum(byte[] data, int offset) {
        var checksum = new CRC32C();
        checksum.update(data, offset + LENGTH_OFFSET, getLength(data, offset) - LENGTH_OFFSET);
        return (int) checksum.getValue();
    }
}
