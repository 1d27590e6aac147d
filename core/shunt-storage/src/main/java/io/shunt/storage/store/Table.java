package io.shunt.storage.store;

import io.shunt.protocol.wire.RuleHits;
import io.shunt.protocol.wire.TableSummary;
import io.shunt.storage.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file that replaces consecutive segments. It has their rows compressed and clustered, with indexes that stay on the
 * disk. An instance is the part that stays in memory, about 3 KiB. See journal/decisions/tables.md.
 *
 * <pre>
 * blocks of rows   each has scans of one station, or decision rows of one group
 * directory        for each of those: int32 group id | int32 station mask | int32 end offset | int64 min time | int64 max time
 * index pages      in order of hash: int32 parcel hash | uint16 number of a block that has the parcel
 * summary          a TableSummary
 * seal             int32 offset of the summary
 * </pre>
 */
final class Table {
    static final int DIRECTORY_ENTRY_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;
    static final int INDEX_ENTRY_BYTES = Integer.BYTES + Short.BYTES;
    static final int INDEX_PAGE_ENTRY_COUNT = (Disk.PAGE_BYTES - Blocks.HEADER_BYTES) / INDEX_ENTRY_BYTES;

    private static final int INDEX_PAGE_BYTES = Blocks.HEADER_BYTES + INDEX_PAGE_ENTRY_COUNT * INDEX_ENTRY_BYTES;
    private static final int SEAL_BYTES = Blocks.HEADER_BYTES + Integer.BYTES;

    private final String fileName;
    private final int directoryOffset;
    private final int indexOffset;
    private final int summaryOffset;
    private final int[] lastHashes;

    private Table(String fileName, TableSummary summary) {
        this.fileName = fileName;
        directoryOffset = summary.getDirectoryOffset();
        indexOffset = summary.getIndexOffset();
        summaryOffset = summary.getSummaryOffset();
        lastHashes = new int[summary.getLastHashesCount()];
        Arrays.setAll(lastHashes, summary::getLastHashes);
    }

    /** Loads a table from its summary, and throws if that is damaged. */
    static IndexDelta readSummary(Disk disk, SegmentFile file) throws IOException {
        String fileName = file.formatName();
        int length = disk.getLength(fileName);
        int sealOffset = length - SEAL_BYTES;
        int summaryOffset =
                readContent(disk, fileName, sealOffset, length, Blocks.SEAL).getInt();
        return decodeSummary(
                file,
                TableSummary.parseFrom(readContent(disk, fileName, summaryOffset, sealOffset, Blocks.METADATA)),
                length);
    }

    static IndexDelta decodeSummary(SegmentFile file, TableSummary summary, int length) {
        IndexDelta delta = IndexDelta.createEmpty(file);
        Segment segment = delta.segment();
        segment.table = new Table(segment.fileName, summary);
        segment.length = length;
        segment.committedLength = length - SEAL_BYTES;
        segment.intactBytes = summary.getDirectoryOffset();
        segment.sealed = true;
        segment.hasDecisionGaps = summary.getHasDecisionGaps();
        segment.lastUptimeMillis = summary.getLastUptimeMillis();
        segment.newestRowUptimeMillis = summary.getNewestRowUptimeMillis();
        summary.getStationsList()
                .forEach(station -> segment.stations.add(new StoredStation(
                        station.getName().intern(), station.getGroupId(), station.getStationIndex())));
        for (TableSummary.Buckets group : summary.getGroupsList()) {
            segment.groupIds.add(group.getGroupId());
            for (int index = 0; index < group.getSecondsCount(); index++) {
                var bucket = new Bucket();
                bucket.rowCount = group.getRowCounts(index);
                bucket.keySum = group.getKeySums(index);
                bucket.decisionRowCount = group.getDecisionRowCounts(index);
                bucket.decisionKeySum = group.getDecisionKeySums(index);
                delta.buckets().put(new Bucket.Id(group.getSeconds(index), group.getGroupId()), bucket);
                segment.minEpochSecond = Math.min(segment.minEpochSecond, group.getSeconds(index));
                segment.maxEpochSecond = Math.max(segment.maxEpochSecond, group.getSeconds(index));
            }
        }
        return delta;
    }

    /** Returns a summary without its offsets and hashes. */
    static TableSummary.Builder encodeSummary(IndexDelta delta) {
        Segment segment = delta.segment();
        TableSummary.Builder summary = TableSummary.newBuilder().setHasDecisionGaps(segment.hasDecisionGaps);
        segment.stations.forEach(station -> summary.addStationsBuilder()
                .setName(station.name())
                .setGroupId(station.groupId())
                .setStationIndex(station.stationIndex()));
        Map<Integer, TableSummary.Buckets.Builder> groupById = new HashMap<>();
        delta.buckets()
                .forEach((id, bucket) -> groupById
                        .computeIfAbsent(
                                id.groupId(), _ -> summary.addGroupsBuilder().setGroupId(id.groupId()))
                        .addSeconds(id.epochSecond())
                        .addRowCounts(Math.toIntExact(bucket.rowCount))
                        .addKeySums(bucket.keySum)
                        .addDecisionRowCounts(bucket.decisionRowCount)
                        .addDecisionKeySums(bucket.decisionKeySum));
        return summary;
    }

    static void encodeDirectoryEntry(Extent extent, ByteBuffer directory) {
        directory
                .putInt(extent.groupId)
                .putInt(extent.stationMask)
                .putInt(extent.endOffset)
                .putLong(extent.minNanos)
                .putLong(extent.maxNanos);
    }

    /** Returns an extent for each block of rows. */
    List<Extent> readDirectory(Disk disk) throws IOException {
        ByteBuffer directory = readContent(disk, fileName, directoryOffset, indexOffset, Blocks.METADATA);
        List<Extent> extents = new ArrayList<>(directory.remaining() / DIRECTORY_ENTRY_BYTES);
        while (directory.hasRemaining()) {
            int groupId = directory.getInt();
            int stationMask = directory.getInt();
            var extent = new Extent(groupId, extents.isEmpty() ? 0 : extents.getLast().endOffset, directory.getInt());
            extent.stationMask = stationMask;
            extent.minNanos = directory.getLong();
            extent.maxNanos = directory.getLong();
            extents.add(extent);
        }
        return extents;
    }

    @Nullable
    RuleHits readRuleHits(Disk disk) throws IOException {
        int sealOffset = disk.getLength(fileName) - SEAL_BYTES;
        TableSummary summary =
                TableSummary.parseFrom(readContent(disk, fileName, summaryOffset, sealOffset, Blocks.METADATA));
        return summary.hasRuleHits() ? RuleHits.parseFrom(summary.getRuleHits()) : null;
    }

    /** Sets the numbers of the blocks that have {@code parcelHash}. It usually needs only one page, which {@code readPages} may have. */
    void findBlocks(Disk disk, Map<Disk.Range, byte[]> readPages, int parcelHash, BitSet blockNumbers)
            throws IOException {
        int pageIndex = findFirstPage(parcelHash);
        for (boolean hasMore = true; hasMore && pageIndex < lastHashes.length; pageIndex++) {
            Disk.Range range = locatePage(pageIndex);
            byte[] block = readPages.get(range);
            if (block == null) {
                block = disk.read(fileName, range.offset(), range.length());
            }
            searchPage(verifyBlock(block, range.offset(), range.length(), Blocks.METADATA), parcelHash, blockNumbers);
            hasMore = lastHashes[pageIndex] == parcelHash;
        }
    }

    /** Returns the range that {@link #findBlocks} reads first, which may be empty. */
    Disk.Range locateIndexPage(int parcelHash) {
        return locatePage(findFirstPage(parcelHash));
    }

    private static void searchPage(ByteBuffer page, int parcelHash, BitSet blockNumbers) {
        int low = 0;
        for (int high = page.remaining() / INDEX_ENTRY_BYTES; low < high; ) {
            int middle = (low + high) >>> 1;
            if (page.getInt(page.position() + middle * INDEX_ENTRY_BYTES) < parcelHash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        page.position(page.position() + low * INDEX_ENTRY_BYTES);
        while (page.hasRemaining() && page.getInt() == parcelHash) {
            blockNumbers.set(page.getChar());
        }
    }

    private Disk.Range locatePage(int pageIndex) {
        int offset = Math.min(indexOffset + pageIndex * INDEX_PAGE_BYTES, summaryOffset);
        return new Disk.Range(fileName, offset, Math.min(INDEX_PAGE_BYTES, summaryOffset - offset));
    }

    private int findFirstPage(int parcelHash) {
        int pageIndex = Arrays.binarySearch(lastHashes, parcelHash);
        pageIndex = pageIndex < 0 ? -pageIndex - 1 : pageIndex;
        while (pageIndex > 0 && lastHashes[pageIndex - 1] == parcelHash) {
            pageIndex--;
        }
        return pageIndex;
    }

    private static ByteBuffer readContent(Disk disk, String fileName, int startOffset, int endOffset, byte type)
            throws IOException {
        int length = endOffset - startOffset;
        byte[] block = startOffset < 0 || length < 0 ? new byte[0] : disk.read(fileName, startOffset, length);
        return verifyBlock(block, startOffset, length, type);
    }

    /** Returns the content of {@code block}, which was read at {@code startOffset}. */
    private static ByteBuffer verifyBlock(byte[] block, int startOffset, int length, byte type) throws IOException {
        if (Blocks.findBlock(block, 0) != 0
                || Blocks.getLength(block, 0) != length
                || Blocks.getType(block, 0) != type) {
            throw new IOException("no intact block at offset=" + startOffset);
        }
        return ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN).position(Blocks.HEADER_BYTES);
    }
}
