package io.shunt.storage.store;

import io.shunt.storage.disk.Disk;
import io.shunt.storage.row.Bytes;
import io.shunt.storage.row.ColumnBlock;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * The checksummed unit of every file. The magic number holds the type of the block and bytes that UTF-8 never has, so a
 * reader can find the next block after a damaged one, and a scan's text cannot imitate a block.
 *
 * <pre>
 * int32 magic | int32 CRC32C of the rest | int32 block length | int64 uptime | int64 wall time | int32 commit offset | content
 * </pre>
 */
public final class Blocks {
    public static final int HEADER_BYTES = 32;

    /** Rows in a segment, or the content of a state file. Format version 1 has no other type. */
    static final byte DATA = 1;
    /** Fills a segment up to a page boundary. */
    static final byte PADDING = 2;
    /** Ends a segment. */
    static final byte SEAL = 3;

    static final byte JOURNAL_ENTRY = 4;
    /** Rows in a table: their int32 length, and an LZ4 block. */
    static final byte COMPRESSED = 5;
    /** The directory, an index page or the summary of a {@link Table}. */
    static final byte METADATA = 6;
    /** Scans in a table, as a {@link ColumnBlock}. Format version 4 has added it. */
    static final byte COLUMNS = 7;

    private static final int MAGIC = 0x53_FE_FF;
    private static final int MAGIC_MASK = 0xFF_FF_FF;
    private static final int TYPE_OFFSET = 3;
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
    public record Timestamp(long uptimeMillis, long wallTimeMillis) {}

    private Blocks() {}

    /** Returns one block that holds {@code content}. */
    static byte[] encode(byte[] content) {
        return encode(DATA, content);
    }

    static byte[] encode(byte type, byte[] content) {
        return encode(type, content, new Timestamp(0, 0));
    }

    static byte[] encode(byte type, byte[] content, Timestamp timestamp) {
        byte[] block = new byte[HEADER_BYTES + content.length];
        Bytes.putLong(block, UPTIME_OFFSET, timestamp.uptimeMillis());
        Bytes.putLong(block, WALL_TIME_OFFSET, timestamp.wallTimeMillis());
        System.arraycopy(content, 0, block, HEADER_BYTES, content.length);
        writeHeader(block, 0, type, block.length);
        return block;
    }

    /** Returns the last block of a segment whose commits end at {@code committedLength}. */
    static byte[] encodeSeal(int committedLength, byte... content) {
        byte[] block = new byte[HEADER_BYTES + content.length];
        System.arraycopy(content, 0, block, HEADER_BYTES, content.length);
        Bytes.putInt(block, COMMIT_OFFSET, committedLength);
        writeHeader(block, 0, SEAL, block.length);
        return block;
    }

    /**
     * Returns consecutive blocks that hold the rows of {@code buffer}, to be written at {@code commitOffset}.
     *
     * @param padded whether the blocks must end at a page boundary
     */
    static byte[] encodeRows(RowBuffer buffer, int commitOffset, Timestamp timestamp, boolean padded) {
        byte[] rows = buffer.getArray();
        int maxBlockCount = Math.ceilDiv(buffer.getSize(), TARGET_CONTENT_BYTES);
        int maxLength = buffer.getSize() + maxBlockCount * HEADER_BYTES;
        byte[] blocks =
                new byte[padded ? alignToPage(commitOffset + maxLength + HEADER_BYTES) - commitOffset : maxLength];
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
            Bytes.putLong(blocks, blockOffset + UPTIME_OFFSET, timestamp.uptimeMillis());
            Bytes.putLong(blocks, blockOffset + WALL_TIME_OFFSET, timestamp.wallTimeMillis());
            writeHeader(blocks, blockOffset, DATA, HEADER_BYTES + end - start);
            blockOffset += getLength(blocks, blockOffset);
            start = end;
        }
        if (padded) {
            writeHeader(blocks, blockOffset, PADDING, blocks.length - blockOffset);
            return blocks;
        }
        return blockOffset == blocks.length ? blocks : Arrays.copyOf(blocks, blockOffset);
    }

    /** Appends one block with {@code rows} to {@code output}. */
    static void compressRows(RowBuffer rows, Timestamp timestamp, ByteArrayOutputStream output) {
        LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
        int contentOffset = HEADER_BYTES + Integer.BYTES;
        byte[] block = new byte[contentOffset + compressor.maxCompressedLength(rows.getSize())];
        int length = contentOffset + compressor.compress(rows.getArray(), 0, rows.getSize(), block, contentOffset);
        Bytes.putInt(block, HEADER_BYTES, rows.getSize());
        Bytes.putLong(block, UPTIME_OFFSET, timestamp.uptimeMillis());
        Bytes.putLong(block, WALL_TIME_OFFSET, timestamp.wallTimeMillis());
        writeHeader(block, 0, COMPRESSED, length);
        output.write(block, 0, length);
    }

    /** Replaces the content of {@code rows} by those of the intact, compressed block at {@code offset}. */
    static void decompressRows(byte[] data, int offset, RowBuffer rows) {
        int contentBytes = HEADER_BYTES + Integer.BYTES;
        rows.clear();
        rows.reserve(Bytes.getInt(data, offset + HEADER_BYTES));
        LZ4Factory.fastestInstance()
                .safeDecompressor()
                .decompress(data, offset + contentBytes, getLength(data, offset) - contentBytes, rows.getArray(), 0);
    }

    public static int alignToPage(int offset) {
        return Math.ceilDiv(offset, Disk.PAGE_BYTES) * Disk.PAGE_BYTES;
    }

    /** Returns the offset of the first intact block at or after {@code fromOffset}, or -1. */
    static int findBlock(byte[] data, int fromOffset) {
        return findBlock(data, fromOffset, data.length);
    }

    /** Like {@link #findBlock(byte[], int)}, but ignores the bytes from {@code endOffset}. */
    static int findBlock(byte[] data, int fromOffset, int endOffset) {
        for (int offset = fromOffset; offset <= endOffset - HEADER_BYTES; offset++) {
            if ((Bytes.getInt(data, offset) & MAGIC_MASK) == MAGIC) {
                int length = getLength(data, offset);
                if (length >= HEADER_BYTES
                        && length <= endOffset - offset
                        && computeChecksum(data, offset) == Bytes.getInt(data, offset + CHECKSUM_OFFSET)) {
                    return offset;
                }
            }
        }
        return -1;
    }

    static byte getType(byte[] data, int offset) {
        return data[offset + TYPE_OFFSET];
    }

    static boolean hasRows(byte[] data, int offset) {
        byte type = getType(data, offset);
        return type == DATA || type == COMPRESSED || type == COLUMNS;
    }

    /** Returns the offset of the first row of a segment's block, or the end of the block if it has no rows. */
    static int getRowsOffset(byte[] data, int offset) {
        return offset + (getType(data, offset) == DATA ? HEADER_BYTES : getLength(data, offset));
    }

    public static int getLength(byte[] data, int offset) {
        return Bytes.getInt(data, offset + LENGTH_OFFSET);
    }

    /** Returns the file offset of the commit that wrote a block. Everything before it was durable. */
    static int getCommitOffset(byte[] data, int offset) {
        return Bytes.getInt(data, offset + COMMIT_OFFSET);
    }

    static Timestamp getTimestamp(byte[] data, int offset) {
        return new Timestamp(
                Bytes.getLong(data, offset + UPTIME_OFFSET), Bytes.getLong(data, offset + WALL_TIME_OFFSET));
    }

    /** Completes the block at {@code offset}, whose other bytes are final. */
    static void writeHeader(byte[] data, int offset, byte type, int length) {
        Bytes.putInt(data, offset, MAGIC);
        data[offset + TYPE_OFFSET] = type;
        Bytes.putInt(data, offset + LENGTH_OFFSET, length);
        Bytes.putInt(data, offset + CHECKSUM_OFFSET, computeChecksum(data, offset));
    }

    private static int computeChecksum(byte[] data, int offset) {
        var checksum = new CRC32C();
        checksum.update(data, offset + LENGTH_OFFSET, getLength(data, offset) - LENGTH_OFFSET);
        // Covers the type too, and leaves the checksums of format version 1 valid.
        return (int) checksum.getValue() + getType(data, offset) - DATA;
    }
}
