package io.shunt.storage.store;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ByteRanges;
import io.shunt.storage.disk.Disk;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Verifies the files on the device, so that damage is repaired before a second replica has it too. After a start it verifies the
 * tables without a pause, and from then on each file in turn.
 */
public final class Scrubber {

    /** An array for a whole file would be allocated in the old generation, which only a full collection frees. */
    static final int BUFFER_BYTES = 512 << 10;

    private final EventLoop loop;
    private final ScanStore store;
    private final Disk disk;
    private final BackgroundExecutor executor;
    private final LongAdder byteCounter;

    /** The unread tables that this process has verified. A reload keeps them. */
    private final Set<SegmentFile> verifiedTables = new HashSet<>();

    private boolean isVerifyingTable;
    private int previousSegmentId;

    public Scrubber(NodeContext context, ScanStore store, Disk disk, BackgroundExecutor executor) {
        this.loop = context.loop();
        this.store = store;
        this.disk = disk;
        this.executor = executor;
        this.byteCounter = context.metrics().getCounter("storage_scrubbed_bytes_total");
        context.metrics().registerGauge("storage_unverified_tables", this::countUnverifiedTables);
    }

    /** Returns the number of tables whose rows this process has not verified yet. */
    public long countUnverifiedTables() {
        return streamUnverifiedTables().count();
    }

    /** Verifies the unverified tables, oldest first. Call it whenever the store has been loaded. */
    public void verifyTables() {
        if (!isVerifyingTable && store.isLoaded()) {
            streamUnverifiedTables().findFirst().ifPresent(table -> {
                isVerifyingTable = true;
                verifySegment(table, () -> {
                    isVerifyingTable = false;
                    verifyTables();
                });
            });
        }
    }

    private Stream<Segment> streamUnverifiedTables() {
        return store.getSegments().values().stream()
                .filter(segment -> segment.isUnread && !verifiedTables.contains(segment.file));
    }

    public void scheduleNextSegment() {
        loop.schedule(store.thresholds.scrubInterval().toNanos(), this::scrubNextSegment);
    }

    /** Goes from the newest segment to the oldest, so that a pass ends however fast segments are added. */
    private void scrubNextSegment() {
        if (!store.isLoaded() || store.getSegments().isEmpty()) {
            scheduleNextSegment();
            return;
        }
        var older = store.getSegments().lowerEntry(previousSegmentId);
        Segment segment = (older != null ? older : store.getSegments().lastEntry()).getValue();
        previousSegmentId = segment.id;
        verifySegment(segment, this::scheduleNextSegment);
    }

    private void verifySegment(Segment segment, Runnable onEnded) {
        ByteRanges expectedRanges = segment.listIntactRanges();
        executor.submit(
                () -> verifyFile(disk, segment.file, expectedRanges),
                verifiedBytes -> {
                    byteCounter.add(verifiedBytes);
                    if (segment.isUnread) {
                        verifiedTables.add(segment.file);
                    }
                    onEnded.run();
                },
                exception -> {
                    store.reportReadFailure(segment, exception);
                    onEnded.run();
                });
    }

    /** Blocks, and returns the bytes of rows. Throws unless the device has intact blocks in all {@code expectedRanges}. */
    static int verifyFile(Disk disk, SegmentFile file, ByteRanges expectedRanges) throws IOException {
        int rowBytes = 0;
        for (int index = 0; index < expectedRanges.getOffsetsCount(); index += 2) {
            rowBytes += verifyRange(
                    disk, file.formatName(), expectedRanges.getOffsets(index), expectedRanges.getOffsets(index + 1));
        }
        return rowBytes;
    }

    private static int verifyRange(Disk disk, String fileName, int startOffset, int endOffset) throws IOException {
        byte[] buffer = new byte[Math.min(BUFFER_BYTES, endOffset - startOffset)];
        int rowBytes = 0;
        for (int offset = startOffset; offset < endOffset; ) {
            int readLength =
                    disk.readUncachedInto(fileName, offset, Math.min(buffer.length, endOffset - offset), buffer);
            int intactLength = 0;
            while (Blocks.findBlock(buffer, intactLength, readLength) == intactLength) {
                int blockLength = Blocks.getLength(buffer, intactLength);
                rowBytes += Blocks.hasRows(buffer, intactLength) ? blockLength : 0;
                intactLength += blockLength;
            }
            if (intactLength == 0) {
                if (readLength < buffer.length || readLength == endOffset - offset) {
                    throw new IOException("no intact block at offset=" + offset);
                }
                // The block can be larger than the buffer.
                buffer = new byte[Math.min(2 * buffer.length, endOffset - offset)];
            }
            offset += intactLength;
        }
        return rowBytes;
    }
}
