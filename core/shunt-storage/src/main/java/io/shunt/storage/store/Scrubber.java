package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ByteRanges;
import io.shunt.storage.disk.Disk;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;

/** Verifies the segments on the device in turn, so that damage is repaired before a second replica has it too. */
public final class Scrubber {
    public static final long INTERVAL_NANOS = SECONDS.toNanos(30);

    private final EventLoop loop;
    private final ScanStore store;
    private final Disk disk;
    private final BackgroundExecutor executor;
    private final LongAdder byteCounter;
    private int previousSegmentId;

    public Scrubber(NodeContext context, ScanStore store, Disk disk, BackgroundExecutor executor) {
        this.loop = context.loop();
        this.store = store;
        this.disk = disk;
        this.executor = executor;
        this.byteCounter = context.metrics().getCounter("storage_scrubbed_bytes_total");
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
        int length = segment.length;
        ByteRanges expectedRanges = segment.listIntactRanges();
        executor.submit(
                () -> length == 0 ? 0 : verifySegment(segment.file, length, expectedRanges),
                verifiedBytes -> {
                    byteCounter.add(verifiedBytes);
                    scheduleNextSegment();
                },
                exception -> {
                    store.reportReadFailure(segment, exception);
                    scheduleNextSegment();
                });
    }

    /** Runs on the executor's thread. */
    private int verifySegment(SegmentFile file, int length, ByteRanges expectedRanges) throws IOException {
        byte[] data = disk.readUncached(file.formatName(), length);
        Segment segment = IndexDelta.verifyBlocks(file, data);
        if (!segment.isIntactIn(expectedRanges)) {
            throw new IOException("intact_ranges=%s, expected %s"
                    .formatted(segment.listIntactRanges().getOffsetsList(), expectedRanges.getOffsetsList()));
        }
        return segment.intactBytes;
    }
}
