package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.SECONDS;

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
    public static final long INTERVAL_NANOS = SECONDS.toNanos(30);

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
        loop.schedule(INTERVAL_NANOS, this::scrubNextSegment);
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
        int length = expectedRanges.getOffsetsList().getLast();
        if (length == 0) {
            return 0;
        }
        Segment segment = IndexDelta.verifyBlocks(file, disk.readUncached(file.formatName(), length));
        if (!segment.isIntactIn(expectedRanges)) {
            throw new IOException("intact_ranges=%s, expected %s"
                    .formatted(segment.listIntactRanges().getOffsetsList(), expectedRanges.getOffsetsList()));
        }
        return segment.intactBytes;
    }
}
