package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.row.Rows;
import java.util.LinkedHashMap;
import java.util.Map;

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
        Bucket.Id bucketId = null;
        Bucket bucket = null;
        // A group has at most 32 stations.
        int decodedStations = 0;
        for (int offset = start + Blocks.HEADER_BYTES; offset < end; offset += Rows.getLength(data, offset)) {
            long epochSecond = Rows.getEpochSecond(data, offset);
            int groupId = Rows.getGroupId(data, offset);
            if (bucketId != null && bucketId.groupId() != groupId) {
                decodedStations = 0;
            }
            int stationBit = 1 << Rows.getStationIndex(data, offset);
            if ((decodedStations & stationBit) == 0) {
                decodedStations |= stationBit;
                segment.stations.add(StoredStation.decode(data, offset));
            }
            if (bucket == null
                    || bucketId == null
                    || bucketId.epochSecond() != epochSecond
                    || bucketId.groupId() != groupId) {
                bucketId = new Bucket.Id(epochSecond, groupId);
                bucket = buckets.computeIfAbsent(bucketId, _ -> new Bucket());
                segment.extents.add(groupId, epochSecond, epochSecond, baseOffset + start, baseOffset + end);
                segment.minEpochSecond = Math.min(segment.minEpochSecond, epochSecond);
            }
            bucket.addRow(data, offset);
            maxEpochNanos = Math.max(maxEpochNanos, Rows.getEpochNanos(data, offset));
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
