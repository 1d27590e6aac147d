package io.shunt.storage.store;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.wire.RuleHits;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.row.ColumnBlock;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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

    /** Gets rows in arrays and blocks that are reused afterwards. */
    interface Visitor {
        void addRow(byte[] rows, int offset);

        default void addColumns(ColumnBlock block) {
            for (int rowIndex = 0; rowIndex < block.columns.getRowCount(); rowIndex++) {
                addRow(block.decodeRow(rowIndex), 0);
            }
        }

        /** Follows the rows of the block that ends at {@code endOffset} of the file. */
        default void finishBlock(int endOffset) {}
    }

    private final Disk disk;
    private final ColumnBlock columnBlock = new ColumnBlock();
    private byte[] readBuffer = {};
    private final RowBuffer decompressedRows = new RowBuffer();
    /** The pages of a query read one table in turn. */
    private @Nullable Segment directorySegment;

    private List<Extent> directory = List.of();

    BlockReader(Disk disk) {
        this.disk = disk;
    }

    void readRows(Segment segment, int startOffset, int endOffset, Visitor visitor) throws CorruptionException {
        try {
            readRange(segment, startOffset, endOffset - startOffset, visitor);
        } catch (IOException exception) {
            throw new CorruptionException(segment, exception);
        }
    }

    /** Returns an extent for each block of rows of a segment that has a {@link Segment#table}. */
    List<Extent> readDirectory(Segment segment) throws CorruptionException {
        if (!segment.equals(directorySegment)) {
            try {
                directory = requireNonNull(segment.table).readDirectory(disk);
                directorySegment = segment;
            } catch (IOException exception) {
                throw new CorruptionException(segment, exception);
            }
        }
        return directory;
    }

    /** Returns the hits in the summary of a segment's {@link Segment#table}, or null if it has none. */
    @Nullable
    RuleHits readRuleHits(Segment segment) throws CorruptionException {
        try {
            return requireNonNull(segment.table).readRuleHits(disk);
        } catch (IOException exception) {
            throw new CorruptionException(segment, exception);
        }
    }

    /** Returns the blocks of a segment's {@link Segment#table} that have {@code parcelHash} or a gap. */
    List<Extent> findBlocks(Segment segment, Map<Disk.Range, byte[]> readPages, int parcelHash)
            throws CorruptionException {
        var blockNumbers = new BitSet();
        try {
            requireNonNull(segment.table).findBlocks(disk, readPages, parcelHash, blockNumbers);
            if (segment.hasDecisionGaps) {
                segment.table.findBlocks(disk, readPages, DecisionRows.GAP_HASH, blockNumbers);
            }
        } catch (IOException exception) {
            throw new CorruptionException(segment, exception);
        }
        return blockNumbers.isEmpty()
                ? List.of()
                : blockNumbers.stream().mapToObj(readDirectory(segment)::get).toList();
    }

    /** Returns the pages for {@link #findBlocks} on each of {@code tables}. */
    Map<Disk.Range, byte[]> readIndexPages(List<Segment> tables, int parcelHash) {
        return disk.tryReadRanges(tables.stream()
                .map(segment -> requireNonNull(segment.table).locateIndexPage(parcelHash))
                .toList());
    }

    private void readRange(Segment segment, int startOffset, int length, Visitor visitor) throws IOException {
        if (readBuffer.length < length) {
            readBuffer = new byte[length + length / 8];
        }
        byte[] data = readBuffer;
        int readLength = disk.readInto(segment.fileName, startOffset, length, data);
        for (int end = 0; end < length; ) {
            int start = Blocks.findBlock(data, end, readLength);
            if (start != end && (start < 0 || !segment.isKnownGap(startOffset + end, startOffset + start))) {
                throw new IOException("no intact block at offset=" + (startOffset + end));
            }
            end = start + Blocks.getLength(data, start);
            if (Blocks.getType(data, start) == Blocks.COMPRESSED) {
                Blocks.decompressRows(data, start, decompressedRows);
                visitRows(decompressedRows.getArray(), 0, decompressedRows.getSize(), visitor);
            } else if (Blocks.getType(data, start) == Blocks.COLUMNS) {
                visitor.addColumns(columnBlock.load(data, start + Blocks.HEADER_BYTES));
            } else {
                visitRows(data, Blocks.getRowsOffset(data, start), end, visitor);
            }
            visitor.finishBlock(startOffset + end);
        }
    }

    private static void visitRows(byte[] rows, int start, int end, Visitor visitor) {
        for (int offset = start; offset < end; offset += Rows.getLength(rows, offset)) {
            visitor.addRow(rows, offset);
        }
    }
}
