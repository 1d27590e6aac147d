package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.row.ColumnBlock;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/** What a range of one segment adds to the index. It is computed off the event loop, after a commit or a load. */
record IndexDelta(Segment segment, Map<Bucket.Id, Bucket> buckets) {
    /** Indexes the intact blocks of {@code data}, which starts at {@code baseOffset} of the segment. */
    static IndexDelta compute(SegmentFile file, int baseOffset, byte[] data) {
        return visitBlocks(file, baseOffset, data, /* indexesRows= */ true);
    }

    /** Returns a segment that has only what shows its damage. */
    static Segment verifyBlocks(SegmentFile file, byte[] data) {
        return visitBlocks(file, 0, data, /* indexesRows= */ false).segment;
    }

    static IndexDelta createEmpty(SegmentFile file) {
        return new IndexDelta(new Segment(file), new LinkedHashMap<>());
    }

    private static IndexDelta visitBlocks(SegmentFile file, int baseOffset, byte[] data, boolean indexesRows) {
        IndexDelta delta = createEmpty(file);
        var rows = new RowBuffer();
        var columns = new ColumnBlock();
        int end = 0;
        for (int start = Blocks.findBlock(data, 0); start >= 0; start = Blocks.findBlock(data, end)) {
            if (start != end) {
                delta.segment.gaps.put(baseOffset + end, baseOffset + start);
            }
            delta.segment.committedLength =
                    Math.max(delta.segment.committedLength, Blocks.getCommitOffset(data, start));
            delta.segment.sealed |= Blocks.getType(data, start) == Blocks.SEAL;
            end = start + Blocks.getLength(data, start);
            byte type = Blocks.getType(data, start);
            delta.segment.intactBytes += Blocks.hasRows(data, start) ? end - start : 0;
            Blocks.Timestamp timestamp = Blocks.getTimestamp(data, start);
            if (indexesRows && type == Blocks.DATA) {
                delta.addRows(data, start + Blocks.HEADER_BYTES, end, baseOffset + start, baseOffset + end, timestamp);
            } else if (indexesRows && type == Blocks.COMPRESSED) {
                Blocks.decompressRows(data, start, rows);
                delta.addRows(rows.getArray(), 0, rows.getSize(), baseOffset + start, baseOffset + end, timestamp);
            } else if (indexesRows && type == Blocks.COLUMNS) {
                columns.load(data, start + Blocks.HEADER_BYTES).decodeRows(rows);
                delta.addRows(rows.getArray(), 0, rows.getSize(), baseOffset + start, baseOffset + end, timestamp);
            }
        }
        delta.segment.length = baseOffset + end;
        for (int offset = end; offset < data.length; offset++) {
            delta.segment.hasTrailingGarbage |= data[offset] != 0;
        }
        return delta;
    }

    /** Indexes the rows from {@code start} to {@code end}, which the file has from {@code blockOffset} to {@code blockEndOffset}. */
    void addRows(byte[] data, int start, int end, int blockOffset, int blockEndOffset, Blocks.Timestamp timestamp) {
        long maxEpochNanos = 0;
        IntConsumer addParcel = segment::addParcel;
        int previousGroupId = -1;
        // A group has at most 32 stations.
        int decodedStations = 0;
        for (int offset = start; offset < end; ) {
            var id = new Bucket.Id(Rows.getEpochSecond(data, offset), Rows.getGroupId(data, offset));
            boolean isScan = DecisionRows.isScan(data, offset);
            Bucket bucket = buckets.computeIfAbsent(id, _ -> new Bucket());
            var extent = new Extent(id.groupId(), blockOffset, blockEndOffset);
            decodedStations = id.groupId() == previousGroupId ? decodedStations : 0;
            previousGroupId = id.groupId();
            do {
                extent.addRow(data, offset);
                if ((extent.stationMask & ~decodedStations) != 0) {
                    decodedStations |= extent.stationMask;
                    segment.stations.add(StoredStation.decode(data, offset));
                }
                bucket.addRow(data, offset);
                DecisionRows.visitParcelHashes(data, offset, addParcel);
                offset += Rows.getLength(data, offset);
            } while (offset < end
                    && Rows.getEpochSecond(data, offset) == id.epochSecond()
                    && Rows.getGroupId(data, offset) == id.groupId()
                    && DecisionRows.isScan(data, offset) == isScan);
            segment.extents.add(extent);
            segment.groupIds.add(id.groupId());
            segment.minEpochSecond = Math.min(segment.minEpochSecond, id.epochSecond());
            maxEpochNanos = Math.max(maxEpochNanos, extent.maxNanos);
        }
        long leadMillis = Math.clamp(
                NANOSECONDS.toMillis(maxEpochNanos) - timestamp.wallTimeMillis(), 0, RetentionWindow.MAX_FUTURE_MILLIS);
        segment.maxEpochSecond = Math.max(segment.maxEpochSecond, Rows.toEpochSecond(maxEpochNanos));
        segment.lastUptimeMillis = timestamp.uptimeMillis();
        segment.newestRowUptimeMillis = Math.max(segment.newestRowUptimeMillis, timestamp.uptimeMillis() + leadMillis);
    }
}
