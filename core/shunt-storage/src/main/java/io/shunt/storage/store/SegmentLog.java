package io.shunt.storage.store;

import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.OverlayDisk;
import io.shunt.storage.row.RowBuffer;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends commits to the segment files, and never writes to a page that has the durable copy of an earlier commit. A
 * small commit is durable in the {@link Journal}. Any other syncs the segment, and pads it to a page boundary. Either
 * ends with a journal entry, so damage to the end of the last segment is distinguishable from an interrupted commit. An
 * earlier segment ends with a seal for that purpose. Only the write thread uses it. See journal/decisions/scan-durability.md.
 */
final class SegmentLog {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);

    /** The last segment, or 0, and the length up to which its commits may have been acknowledged. */
    record Tail(int segmentId, int committedLength) {}

    private final OverlayDisk overlayDisk;
    private final Disk disk;
    private final Journal journal;
    /** The segment that has no seal yet, or 0. */
    private int segmentId;

    private int committedLength;
    private int nextOffset;
    /** After a failed sync, the kernel may have discarded any page that was written since the previous one. */
    private boolean needsReplay;

    SegmentLog(OverlayDisk overlayDisk) {
        this.overlayDisk = overlayDisk;
        this.disk = overlayDisk.getBaseDisk();
        this.journal = new Journal(disk);
    }

    /**
     * Restores the last segment from the journal, and syncs it. The next commit must start another. Returns null, and
     * changes nothing, if the journal is unreadable and {@code mayDiscardJournal} is false.
     */
    @Nullable
    Tail recover(boolean mayDiscardJournal) throws IOException {
        List<Journal.Entry> entries = List.of();
        try {
            entries = journal.open();
        } catch (Journal.UnreadableException exception) {
            if (!mayDiscardJournal) {
                return null;
            }
            LOG.error("Discarding the unreadable journal", exception);
            journal.delete();
        }
        List<Integer> ids = Segment.parseIds(disk.listFiles());
        segmentId = ids.isEmpty() ? 0 : ids.getLast();
        committedLength = 0;
        if (!entries.isEmpty() && entries.getLast().segmentId() >= segmentId) {
            Journal.Entry last = entries.getLast();
            segmentId = last.segmentId();
            committedLength = last.segmentOffset() + last.blocks().length;
        }
        var tail = new Tail(segmentId, committedLength);
        String fileName = Segment.formatFileName(segmentId);
        try {
            replay(entries);
            if (disk.listFiles().contains(fileName)) {
                // A killed process can leave its last commit in the page cache, and the index must hold durable rows
                // only.
                disk.sync(fileName);
                nextOffset = Blocks.alignToPage(Math.max(committedLength, disk.getLength(fileName)));
            } else {
                segmentId = 0;
            }
        } catch (IOException exception) {
            if (listUnsyncedEntries(entries).isEmpty()) {
                throw exception;
            }
            LOG.error("Cannot restore segment {} from the journal; reading it from memory", fileName, exception);
            restoreInMemory(fileName, entries);
            return tail;
        }
        overlayDisk.clearOverlay();
        if (segmentId != 0) {
            restoreUnwrittenPages(fileName);
        }
        if (!entries.isEmpty()) {
            try {
                journal.appendCheckpoint(tail.segmentId(), committedLength);
            } catch (IOException exception) {
                // The segment is synced, so the checkpoint only spares the next start the replay.
                LOG.error("Cannot write a checkpoint to file {}", Journal.FILE_NAME, exception);
            }
        }
        return tail;
    }

    /** Makes {@code rows} durable in segment {@code id}. After a failure, the same rows must be appended again. */
    IndexDelta append(int id, RowBuffer rows, Blocks.Timestamp timestamp, int journalCopyCount) throws IOException {
        if (needsReplay) {
            replay(journal.readEntries());
            if (segmentId != 0 && id != segmentId) {
                String previousName = Segment.formatFileName(segmentId);
                rewritePages(previousName, findUnwrittenPages(previousName));
            }
        }
        needsReplay = true;
        if (id != segmentId) {
            sealSegment();
            overlayDisk.clearOverlay();
            segmentId = id;
            committedLength = 0;
            nextOffset = 0;
        }
        int offset = nextOffset;
        String fileName = Segment.formatFileName(id);
        boolean isJournaled = journal.hasCapacity(rows.getSize(), journalCopyCount);
        byte[] blocks = Blocks.encodeRows(rows, offset, timestamp, /* padded= */ !isJournaled);
        disk.write(fileName, offset, blocks);
        if (isJournaled) {
            journal.append(id, offset, blocks, journalCopyCount);
        } else {
            disk.sync(fileName);
            journal.appendCheckpoint(id, offset + blocks.length);
        }
        needsReplay = false;
        nextOffset = offset + blocks.length;
        committedLength = nextOffset;
        return IndexDelta.compute(SegmentFile.ofSegment(id), offset, blocks);
    }

    void deleteFile(SegmentFile file) throws IOException {
        if (!file.isTable() && file.lastId() == segmentId) {
            journal.delete();
            segmentId = 0;
        }
        overlayDisk.delete(file.formatName());
    }

    /** Writes the pages of a failed commit again. If the disk still refuses them, readers see the file without them. */
    private void restoreUnwrittenPages(String fileName) throws IOException {
        Map<Integer, byte[]> pageByOffset = findUnwrittenPages(fileName);
        try {
            rewritePages(fileName, pageByOffset);
        } catch (IOException exception) {
            LOG.error("Cannot write the last commit of segment {}; ignoring that commit", fileName, exception);
            byte[] content = disk.read(fileName, 0, ScanStore.MAX_SEGMENT_BYTES);
            pageByOffset.forEach((offset, page) ->
                    Arrays.fill(content, Math.max(offset, committedLength), offset + page.length, (byte) 0));
            overlayDisk.setOverlay(fileName, content);
            needsReplay = true;
        }
    }

    /**
     * Returns the pages after the last commit that the page cache has and the device lacks. After a failed write-back, Linux marks
     * them as clean, and the next sync succeeds. No other page may be rewritten, because a torn write could damage a commit.
     */
    private Map<Integer, byte[]> findUnwrittenPages(String fileName) {
        Map<Integer, byte[]> pageByOffset = new TreeMap<>();
        try {
            int fileLength = disk.getLength(fileName);
            if (fileLength <= committedLength) {
                return pageByOffset;
            }
            byte[] stored = readDeviceContent(fileName, fileLength);
            for (int offset = committedLength - committedLength % Disk.PAGE_BYTES;
                    offset < fileLength;
                    offset += Disk.PAGE_BYTES) {
                byte[] page = disk.read(fileName, offset, Disk.PAGE_BYTES);
                if (!Arrays.equals(page, 0, page.length, stored, offset, offset + page.length)) {
                    pageByOffset.put(offset, page);
                }
            }
        } catch (IOException exception) {
            // The load or the scrubber records the segment as damaged if the error lasts.
            LOG.error("Cannot read the end of segment {}", fileName, exception);
        }
        return pageByOffset;
    }

    /** A direct read of a page whose write-back has failed can fail too. The device then counts as having only the commits. */
    private byte[] readDeviceContent(String fileName, int fileLength) throws IOException {
        try {
            return Arrays.copyOf(disk.readUncached(fileName, fileLength), fileLength);
        } catch (IOException exception) {
            LOG.error("Cannot read segment {} from the device; writing its end again", fileName, exception);
            return Arrays.copyOf(disk.read(fileName, 0, committedLength), fileLength);
        }
    }

    private void rewritePages(String fileName, Map<Integer, byte[]> pageByOffset) throws IOException {
        for (Map.Entry<Integer, byte[]> page : pageByOffset.entrySet()) {
            disk.write(fileName, page.getKey(), page.getValue());
        }
        if (!pageByOffset.isEmpty()) {
            disk.sync(fileName);
        }
    }

    private void sealSegment() throws IOException {
        if (segmentId != 0) {
            String fileName = Segment.formatFileName(segmentId);
            disk.write(fileName, nextOffset, Blocks.encodeSeal(committedLength));
            disk.sync(fileName);
        }
    }

    /** Power loss can take back a segment's pages, and others can then fill the disk. The next commit repeats the replay. */
    private void restoreInMemory(String fileName, List<Journal.Entry> entries) throws IOException {
        // A killed process can leave its last entry in the page cache.
        disk.sync(Journal.FILE_NAME);
        int fileLength = disk.listFiles().contains(fileName) ? disk.getLength(fileName) : 0;
        byte[] content =
                Arrays.copyOf(fileLength == 0 ? new byte[0] : disk.read(fileName, 0, committedLength), committedLength);
        for (Journal.Entry entry : listUnsyncedEntries(entries)) {
            System.arraycopy(entry.blocks(), 0, content, entry.segmentOffset(), entry.blocks().length);
        }
        overlayDisk.setOverlay(fileName, content);
        nextOffset = Blocks.alignToPage(Math.max(committedLength, fileLength));
        needsReplay = true;
    }

    /** Writes the commits since the segment's last sync again. */
    private void replay(List<Journal.Entry> entries) throws IOException {
        for (Journal.Entry entry : listUnsyncedEntries(entries)) {
            disk.write(Segment.formatFileName(segmentId), entry.segmentOffset(), entry.blocks());
        }
    }

    /** Returns the newest entry first. */
    private List<Journal.Entry> listUnsyncedEntries(List<Journal.Entry> entries) {
        return entries.reversed().stream()
                .takeWhile(entry -> !entry.isCheckpoint() && entry.segmentId() == segmentId)
                .toList();
    }
}
