package io.shunt.storage.store;

import io.shunt.protocol.wire.ByteRanges;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowFilter;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One file of {@link Blocks}, which is appended to or is a {@link Table}. A log position is a segment id in the high 32 bits and an offset. */
public final class Segment {
    private static final Pattern FILE_NAME = Pattern.compile("0\\d{9}\\.segment");

    /** Identifies this load of the file in a cache, which then does not retain the segment. */
    final Object cacheKey = new Object();

    final SegmentFile file;
    final String fileName;
    /** Of a table, that of the last segment that it replaces. */
    final int id;
    /** Present if the extents and parcels are in the file instead of here. A table that may be damaged is loaded without it. */
    @Nullable
    Table table;

    /** The end of the last intact block. */
    int length;
    /** The end offset of each damaged range that precedes an intact block, by its start offset. Set only by loading. */
    final NavigableMap<Integer, Integer> gaps = new TreeMap<>();
    /** The total length of the intact blocks with rows. */
    int intactBytes;
    /** A lower bound on the end of the completed commits. Power loss can leave gaps only after it. */
    int committedLength;

    boolean sealed;

    /** Whether this is a table of which the load has read only the summary. */
    boolean isUnread;
    /** Whether bytes other than zeros follow the last intact block. */
    boolean hasTrailingGarbage;

    final ExtentIndex extents = new ExtentIndex();
    final ParcelFilter parcels = new ParcelFilter();
    /** The groups with scans or decision rows. */
    final Set<Integer> groupIds = new HashSet<>();
    /** A filter would report gaps in too many segments, and every lookup reads all gaps. */
    boolean hasDecisionGaps;

    final Set<StoredStation> stations = new LinkedHashSet<>();
    long minEpochSecond = Long.MAX_VALUE;
    public long maxEpochSecond = Long.MIN_VALUE;
    public long lastUptimeMillis;
    /** The store's uptime at which the newest {@code scanned_at} is the present. */
    public long newestRowUptimeMillis;

    Segment(int id) {
        this(SegmentFile.ofSegment(id));
    }

    Segment(SegmentFile file) {
        this.file = file;
        this.fileName = file.formatName();
        this.id = file.lastId();
    }

    /** Adds the metadata of blocks that were appended to this segment. */
    void extend(Segment tail) {
        length = Math.max(length, tail.length);
        intactBytes += tail.intactBytes;
        extents.addAll(tail.extents);
        parcels.addAll(tail.parcels);
        groupIds.addAll(tail.groupIds);
        hasDecisionGaps |= tail.hasDecisionGaps;
        stations.addAll(tail.stations);
        minEpochSecond = Math.min(minEpochSecond, tail.minEpochSecond);
        maxEpochSecond = Math.max(maxEpochSecond, tail.maxEpochSecond);
        lastUptimeMillis = Math.max(lastUptimeMillis, tail.lastUptimeMillis);
        newestRowUptimeMillis = Math.max(newestRowUptimeMillis, tail.newestRowUptimeMillis);
    }

    void addParcel(int hash) {
        if (hash == DecisionRows.GAP_HASH) {
            hasDecisionGaps = true;
        } else {
            parcels.add(hash);
        }
    }

    List<Extent> findExtents(RowFilter filter) {
        return filter.overlapsSeconds(minEpochSecond, maxEpochSecond) ? extents.findExtents(filter) : List.of();
    }

    /** Returns whether this is a table whose directory may list rows of {@code filter}. */
    boolean isTableWithRows(RowFilter filter) {
        return table != null
                && groupIds.contains(filter.groupId)
                && filter.overlapsSeconds(minEpochSecond, maxEpochSecond)
                && (filter.includesDecisions
                        || stations.stream()
                                .anyMatch(station -> station.groupId() == filter.groupId
                                        && filter.overlapsStations(1 << station.stationIndex())));
    }

    boolean lacksCommittedBlocks() {
        return length < committedLength || gaps.lowerKey(committedLength) != null;
    }

    ByteRanges listIntactRanges() {
        ByteRanges.Builder ranges = ByteRanges.newBuilder().addOffsets(0);
        gaps.forEach((startOffset, endOffset) -> ranges.addOffsets(startOffset).addOffsets(endOffset));
        return ranges.addOffsets(length).build();
    }

    /** Sizes cannot tell that, because one block can become readable again while another is damaged. */
    boolean isIntactIn(ByteRanges ranges) {
        for (int index = 0; index < ranges.getOffsetsCount(); index += 2) {
            int startOffset = ranges.getOffsets(index);
            int endOffset = ranges.getOffsets(index + 1);
            Map.Entry<Integer, Integer> gap = gaps.lowerEntry(endOffset);
            if (endOffset > length || (gap != null && gap.getValue() > startOffset)) {
                return false;
            }
        }
        return true;
    }

    boolean isKnownGap(int startOffset, int endOffset) {
        return gaps.getOrDefault(startOffset, -1) == endOffset;
    }

    public static String formatFileName(int id) {
        String digits = Integer.toString(id);
        return "0".repeat(10 - digits.length()) + digits + ".segment";
    }

    /** Returns the ids of the segments among {@code fileNames}. */
    public static List<Integer> parseIds(List<String> fileNames) {
        return fileNames.stream()
                .filter(FILE_NAME.asMatchPredicate())
                .map(name -> Integer.valueOf(name.substring(0, name.indexOf('.'))))
                .toList();
    }

    static long toPosition(int id, int offset) {
        return ((long) id << 32) | offset;
    }

    static int getId(long position) {
        return (int) (position >>> 32);
    }

    static int getOffset(long position) {
        return (int) position;
    }
}
