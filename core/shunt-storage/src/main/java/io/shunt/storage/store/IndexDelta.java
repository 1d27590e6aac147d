package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.Rows;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/** What a range of one segment adds to the index. It is computed off the event loop, after a commit or a load. */
record IndexDelta(Segment segment, Map<Bucket.Id, Bucket> buckets) {
    /** Indexes the intact blocks of {@code data}, which starts at {@code baseOffset} of the segment. */
    static IndexDelta compute(int segmentId, int baseOffset, byte[] data) {
        var delta = new IndexDelta(new Segment(segmentId), new LinkedHashMap<>());
        int end = 0;
        for (int start = Blocks.findBlock(data, 0); start >= 0; start = Blocks.findBlock(data, end)) {
            if (start != end) {
                delta.segment.gaps.put(baseOffset + end, baseOffset + start);
            }
            delta.segment.committedLength =
                    Math.max(delta.segment.committedLength, Blocks.getCommitOffset(data, start));
            delta.segment.sealed |= Blocks.getType(data, start) == Blocks.SEAL;
            end = start + Blocks.getLength(data, start);
            if (Blocks.getType(data, start) == Blocks.DATA) {
                delta.addBlock(data, start, end, baseOffset);
            }
        }
        delta.segment.length = baseOffset + end;
        for (int offset = end; offset < data.length; offset++) {
            delta.segment.hasTrailingGarbage |= data[offset] != 0;
        }
        return delta;
    }

    private void addBlock(byte[] data, int start, int end, int baseOffset) {
        long maxEpochNanos = 0;
        IntConsumer addParcel = segment::addParcel;
        int previousGroupId = -1;
        // A group has at most 32 stations.
        int decodedStations = 0;
        for (int offset = start + Blocks.HEADER_BYTES; offset < end; ) {
            var id = new Bucket.Id(Rows.getEpochSecond(data, offset), Rows.getGroupId(data, offset));
            boolean isScan = DecisionRows.isScan(data, offset);
            Bucket bucket = buckets.computeIfAbsent(id, _ -> new Bucket());
            var extent = new Extent(id.groupId(), baseOffset + start, baseOffset + end);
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
        Blocks.Timestamp timestamp = Blocks.getTimestamp(data, start);
        long leadMillis = Math.clamp(
                NANOSECONDS.toMillis(maxEpochNanos) - timestamp.wallTimeMillis(), 0, RetentionWindow.MAX_FUTURE_MILLIS);
        segment.intactBytes += end - start;
        segment.maxEpochSecond = Math.max(segment.maxEpochSecond, Rows.toEpochSecond(maxEpochNanos));
        segment.lastUptimeMillis = timestamp.uptimeMillis();
        segment.newestRowUptimeMillis = Math.max(segment.newestRowUptimeMillis, timestamp.uptimeMillis() + leadMillis);
    }
}
