package io.shunt.storage.store;

import io.shunt.storage.disk.Disk;
import io.shunt.storage.row.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A circular write-ahead log with one entry for each commit. An entry has pages of its own, so a torn write damages no
 * earlier one, and the file has a fixed size, so a sync changes no metadata. Only the write thread uses it.
 *
 * <pre>
 * block header | int64 sequence number | int64 log position | the segment's blocks at that position
 * </pre>
 */
public final class Journal {
    public static final String FILE_NAME = "journal";
    static final int FILE_BYTES = 512 << 10;

    private static final int MAX_ENTRY_BYTES = 64 << 10;
    private static final int SEQUENCE_OFFSET = Blocks.HEADER_BYTES;
    private static final int POSITION_OFFSET = SEQUENCE_OFFSET + Long.BYTES;
    private static final int BLOCKS_OFFSET = POSITION_OFFSET + Long.BYTES;

    /** A copy of a commit's blocks, or without blocks a checkpoint: the segment is synced up to the offset. */
    @SuppressWarnings("ArrayRecordComponent")
    public // Entries are never compared.
    record Entry(long sequence, int fileEndOffset, int segmentId, int segmentOffset, byte[] blocks) {
        boolean isCheckpoint() {
            return blocks.length == 0;
        }
    }

    /** The file exists, but reading it failed. */
    static final class UnreadableException extends IOException {
        private static final long serialVersionUID = 1;

        UnreadableException(IOException cause) {
            super("cannot read file %s: %s".formatted(FILE_NAME, cause.getMessage()), cause);
        }
    }

    private final Disk disk;
    private long nextSequence;
    private int nextOffset;

    public Journal(Disk disk) {
        this.disk = disk;
    }

    /** Returns {@link #readEntries}, and continues after the last of them. */
    List<Entry> open() throws IOException {
        List<Entry> entries = readEntries();
        nextSequence = entries.isEmpty() ? 0 : entries.getLast().sequence() + 1;
        nextOffset =
                entries.isEmpty() ? 0 : Blocks.alignToPage(entries.getLast().fileEndOffset());
        return entries;
    }

    /** Returns the intact entries, oldest first. */
    public List<Entry> readEntries() throws IOException {
        byte[] data = disk.listFiles().contains(FILE_NAME) ? readFile() : new byte[0];
        List<Entry> entries = new ArrayList<>();
        int end;
        for (int start = Blocks.findBlock(data, 0); start >= 0; start = Blocks.findBlock(data, end)) {
            end = start + Blocks.getLength(data, start);
            if (Blocks.getType(data, start) == Blocks.JOURNAL_ENTRY) {
                long position = Bytes.getLong(data, start + POSITION_OFFSET);
                entries.add(new Entry(
                        Bytes.getLong(data, start + SEQUENCE_OFFSET),
                        end,
                        Segment.getId(position),
                        Segment.getOffset(position),
                        Arrays.copyOfRange(data, start + BLOCKS_OFFSET, end)));
            }
        }
        entries.sort(Comparator.comparingLong(Entry::sequence));
        return entries;
    }

    /** Returns whether the blocks of {@code rowBytes} of rows can be appended without a checkpoint. */
    boolean hasCapacity(int rowBytes, int copyCount) {
        return !isFull() && rowBytes <= MAX_ENTRY_BYTES / copyCount - Disk.PAGE_BYTES;
    }

    /** Only a checkpoint wraps around, so no entry is overwritten before its rows are synced in their segment. */
    void appendCheckpoint(int segmentId, int syncedLength) throws IOException {
        write(isFull() ? 0 : nextOffset, Segment.toPosition(segmentId, syncedLength), new byte[0], 1);
    }

    /** Writes {@code copyCount} copies of the entry, in pages of their own, with one sync. */
    void append(int segmentId, int segmentOffset, byte[] blocks, int copyCount) throws IOException {
        write(nextOffset, Segment.toPosition(segmentId, segmentOffset), blocks, copyCount);
    }

    void delete() throws IOException {
        disk.delete(FILE_NAME);
        nextSequence = 0;
        nextOffset = 0;
    }

    private byte[] readFile() throws UnreadableException {
        try {
            return disk.read(FILE_NAME, 0, FILE_BYTES);
        } catch (IOException exception) {
            throw new UnreadableException(exception);
        }
    }

    private boolean isFull() {
        return nextOffset + MAX_ENTRY_BYTES > FILE_BYTES;
    }

    private void write(int fileOffset, long position, byte[] blocks, int copyCount) throws IOException {
        int length = BLOCKS_OFFSET + blocks.length;
        int alignedLength = Blocks.alignToPage(length);
        // The first entry allocates the file, so that the others need no free space.
        byte[] pages = new byte[nextSequence == 0 ? FILE_BYTES : copyCount * alignedLength];
        Bytes.putLong(pages, SEQUENCE_OFFSET, nextSequence);
        Bytes.putLong(pages, POSITION_OFFSET, position);
        System.arraycopy(blocks, 0, pages, BLOCKS_OFFSET, blocks.length);
        Blocks.writeHeader(pages, 0, Blocks.JOURNAL_ENTRY, length);
        for (int copyIndex = 1; copyIndex < copyCount; copyIndex++) {
            System.arraycopy(pages, 0, pages, copyIndex * alignedLength, length);
        }
        disk.write(FILE_NAME, fileOffset, pages);
        disk.sync(FILE_NAME);
        nextSequence++;
        nextOffset = fileOffset + copyCount * alignedLength;
    }
}
