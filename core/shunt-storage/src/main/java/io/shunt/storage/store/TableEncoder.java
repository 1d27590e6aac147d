package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.TableSummary;
import io.shunt.storage.row.ColumnBlock;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import io.shunt.storage.statistics.HitCollector;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;

/** Encodes a {@link Table} in parts, from the rows of its segments in order. One thread at a time may use it. */
final class TableEncoder {
    /** The window of LZ4. */
    static final int TARGET_BLOCK_BYTES = 64 << 10;

    /** Bounds a block of columns, whose dictionaries gain from many rows. */
    private static final int MAX_COLUMN_SOURCE_BYTES = 384 << 10;

    private static final int DECISIONS_INDEX = -1;

    /** A start reads every summary, so the hits of a rule that matches most scans are not stored. */
    static final int MAX_RULE_HIT_BYTES = 512 << 10;

    private record Cluster(int groupId, int stationIndex) {}

    /** The rows of a cluster's next block. */
    private static final class PendingRows {
        final RowBuffer buffer = new RowBuffer();
        final boolean usesColumns;
        int rowCount;

        PendingRows(boolean usesColumns) {
            this.usesColumns = usesColumns;
        }

        boolean hasSpace(int rowLength) {
            return usesColumns
                    ? buffer.getSize() + rowLength <= MAX_COLUMN_SOURCE_BYTES && rowCount < ColumnBlock.MAX_ROW_COUNT
                    : buffer.getSize() + rowLength <= TARGET_BLOCK_BYTES;
        }
    }

    private final IndexDelta delta;
    private final boolean usesColumns;
    private final ColumnBlock.Encoder columnEncoder = new ColumnBlock.Encoder();
    private final long newestRowUptimeMillis;
    private final Blocks.Timestamp timestamp;
    private final Map<Cluster, PendingRows> rowsByCluster = new LinkedHashMap<>();
    private final List<Extent> extents = new ArrayList<>();
    /** A parcel hash in the high half, and a block's number. */
    private final LongStream.Builder indexEntries = LongStream.builder();

    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final HitCollector ruleHits = new HitCollector();
    private int takenBytes;

    /** Without {@code usesColumns}, the table has format version 3. */
    TableEncoder(SegmentFile file, List<Segment> sources, boolean usesColumns) {
        this.usesColumns = usesColumns;
        delta = IndexDelta.createEmpty(file);
        long uptimeMillis = sources.stream()
                .mapToLong(source -> source.lastUptimeMillis)
                .max()
                .orElseThrow();
        long maxEpochSecond = sources.stream()
                .mapToLong(source -> source.maxEpochSecond)
                .max()
                .orElseThrow();
        newestRowUptimeMillis = sources.stream()
                .mapToLong(source -> source.newestRowUptimeMillis)
                .max()
                .orElseThrow();
        // A load without the summary derives the same age from this.
        timestamp = new Blocks.Timestamp(
                uptimeMillis, SECONDS.toMillis(maxEpochSecond) - (newestRowUptimeMillis - uptimeMillis));
    }

    void addRow(byte[] rows, int offset) {
        var cluster = new Cluster(
                Rows.getGroupId(rows, offset),
                DecisionRows.isScan(rows, offset) ? Rows.getStationIndex(rows, offset) : DECISIONS_INDEX);
        PendingRows pending = rowsByCluster.get(cluster);
        if (pending == null) {
            pending = new PendingRows(usesColumns && cluster.stationIndex() != DECISIONS_INDEX);
            rowsByCluster.put(cluster, pending);
        }
        appendRow(pending, rows, offset);
        if (ruleHits.getSizeBytes() <= MAX_RULE_HIT_BYTES) {
            ruleHits.addRow(rows, offset);
        }
    }

    /** Returns the part of the file that was encoded since the last call. */
    byte[] takeOutput() {
        byte[] part = output.toByteArray();
        takenBytes += part.length;
        output.reset();
        return part;
    }

    /** Encodes the rest of the file, and returns the segment that it is. */
    Segment finish() {
        rowsByCluster.values().forEach(this::encodePendingRows);
        TableSummary.Builder summary = Table.encodeSummary(delta)
                .setLastUptimeMillis(timestamp.uptimeMillis())
                .setNewestRowUptimeMillis(newestRowUptimeMillis)
                .setDirectoryOffset(getOffset());
        if (ruleHits.getSizeBytes() <= MAX_RULE_HIT_BYTES) {
            summary.setRuleHits(ruleHits.createHits().toByteString());
        }
        ByteBuffer directory = ByteBuffer.allocate(Table.DIRECTORY_ENTRY_BYTES * extents.size())
                .order(ByteOrder.LITTLE_ENDIAN);
        extents.forEach(extent -> Table.encodeDirectoryEntry(extent, directory));
        output.writeBytes(Blocks.encode(Blocks.METADATA, directory.array()));
        summary.setIndexOffset(getOffset());
        encodeIndex(summary);
        summary.setSummaryOffset(getOffset());
        output.writeBytes(Blocks.encode(Blocks.METADATA, summary.build().toByteArray()));
        output.writeBytes(Blocks.encodeSeal(
                getOffset(),
                ByteBuffer.allocate(Integer.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(summary.getSummaryOffset())
                        .array()));
        return Table.decodeSummary(delta.segment().file, summary.build(), getOffset())
                .segment();
    }

    private void appendRow(PendingRows pending, byte[] rows, int offset) {
        if (!pending.hasSpace(Rows.getLength(rows, offset))) {
            encodePendingRows(pending);
        }
        pending.buffer.append(rows, offset);
        pending.rowCount++;
    }

    private void encodePendingRows(PendingRows pending) {
        RowBuffer buffer = pending.buffer;
        byte[] columns = pending.usesColumns && pending.rowCount > 0 ? columnEncoder.tryEncode(buffer) : null;
        if (columns != null) {
            int startOffset = getOffset();
            output.writeBytes(Blocks.encode(Blocks.COLUMNS, columns, timestamp));
            indexBlock(buffer, startOffset);
        } else if (pending.usesColumns) {
            var part = new PendingRows(/* usesColumns= */ false);
            Rows.streamOffsets(buffer).forEach(offset -> appendRow(part, buffer.getArray(), offset));
            encodePendingRows(part);
        } else if (pending.rowCount > 0) {
            int startOffset = getOffset();
            Blocks.compressRows(buffer, timestamp, output);
            indexBlock(buffer, startOffset);
        }
        buffer.clear();
        pending.rowCount = 0;
    }

    /** Indexes the block from {@code startOffset} to the end of the output, which has the rows of {@code buffer}. */
    private void indexBlock(RowBuffer buffer, int startOffset) {
        byte[] rows = buffer.getArray();
        var extent = new Extent(Rows.getGroupId(rows, 0), startOffset, getOffset());
        long blockNumber = extents.size();
        if (blockNumber > Character.MAX_VALUE) {
            throw new IllegalStateException("the table has over %d blocks".formatted(blockNumber));
        }
        IntConsumer addEntry = hash -> indexEntries.add((long) hash << Integer.SIZE | blockNumber);
        for (int offset = 0; offset < buffer.getSize(); offset += Rows.getLength(rows, offset)) {
            extent.addRow(rows, offset);
            DecisionRows.visitParcelHashes(rows, offset, addEntry);
        }
        extents.add(extent);
        delta.addRows(rows, 0, buffer.getSize(), startOffset, getOffset(), timestamp);
    }

    private void encodeIndex(TableSummary.Builder summary) {
        long[] entries = indexEntries.build().toArray();
        Arrays.sort(entries);
        ByteBuffer page = ByteBuffer.allocate(Table.INDEX_PAGE_ENTRY_COUNT * Table.INDEX_ENTRY_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < entries.length; index++) {
            boolean isLast = index == entries.length - 1;
            if (isLast || entries[index] != entries[index + 1]) {
                int hash = (int) (entries[index] >> Integer.SIZE);
                page.putInt(hash).putChar((char) entries[index]);
                if (isLast || !page.hasRemaining()) {
                    output.writeBytes(Blocks.encode(Blocks.METADATA, Arrays.copyOf(page.array(), page.position())));
                    summary.addLastHashes(hash);
                    page.clear();
                }
            }
        }
    }

    private int getOffset() {
        return takenBytes + output.size();
    }
}
