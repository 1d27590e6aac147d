package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.SliceSource;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.SliceReply;
import io.shunt.protocol.wire.SliceRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the slices of recalls, one at a time. It filters their pages off the event loop, within the CPU time that
 * other queries leave idle. Only the event loop calls it. See journal/decisions/recall.md.
 */
public final class SliceReader {
    private static final Logger LOG = LoggerFactory.getLogger(SliceReader.class);

    /** The keys of this many rows fit into a core's cache, and their exchange is a small part of their cost. */
    static final int TARGET_ROW_COUNT = 30_000;

    private static final double MIN_CPU_SHARE = 0.2;
    private static final double MAX_UTILIZATION = 0.8;
    private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(2);

    /** A longer step has waited for the disk or through a stall, which used no CPU time. */
    private static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final SliceSource source;
    private final BackgroundExecutor executor;
    private final double cores;
    private final DoubleSupplier utilization;
    private final SliceCollector collector = new SliceCollector();

    /** The first one is running. Those of recall jobs follow the others. */
    private final List<Read> reads = new ArrayList<>();

    private long owedPauseNanos;

    private record Read(SliceRequest request, BooleanSupplier isCancelled, Consumer<SliceReply> onReply) {}

    /** {@code utilization} is the share of the node's {@code cores} that its other work uses. */
    public SliceReader(
            EventLoop loop, SliceSource source, BackgroundExecutor executor, double cores, DoubleSupplier utilization) {
        this.loop = loop;
        this.source = source;
        this.executor = executor;
        this.cores = cores;
        this.utilization = utilization;
    }

    void readSlice(SliceRequest request, BooleanSupplier isCancelled, Consumer<SliceReply> onReply) {
        // The margin accepts a slice that was cut by a replica with fewer rows.
        if (source.splitSlice(request.getSlice(), 2 * TARGET_ROW_COUNT).size() > 1) {
            onReply.accept(splitSlice(request, TARGET_ROW_COUNT));
            return;
        }
        ScanDigest digest = request.getListsRows() || request.hasWhere() ? null : source.findDigest(request.getSlice());
        if (digest != null) {
            onReply.accept(SliceReply.newBuilder()
                    .setStatus(ScanPage.Status.COMPLETE)
                    .setDigest(digest)
                    .build());
            return;
        }
        // The worker no longer counts the filter of a cancelled read.
        Read runningRead = reads.isEmpty() ? null : reads.getFirst();
        reads.removeIf(read -> read.isCancelled().getAsBoolean() && !read.equals(runningRead));
        int index = reads.size();
        while (index > 1 && !isForJob(request) && isForJob(reads.get(index - 1).request())) {
            index--;
        }
        reads.add(index, new Read(request, isCancelled, onReply));
        if (reads.size() == 1) {
            startRead(reads.getFirst());
        }
    }

    private static boolean isForJob(SliceRequest request) {
        return request.getSlice().hasRequiredFrom();
    }

    private SliceReply splitSlice(SliceRequest request, int maxRowCount) {
        List<ScanSlice> subslices = source.splitSlice(request.getSlice(), maxRowCount);
        // The source estimates a key partition by the mean, so it can take one that is too large as small enough.
        return SliceReply.newBuilder()
                .setStatus(ScanPage.Status.PARTIAL)
                .addAllSubslices(subslices.size() > 1 ? subslices : SliceSource.partitionByKey(request.getSlice(), 2))
                .build();
    }

    private SliceReply splitFullSlice(SliceRequest request) {
        int maxRowCount = collector.getRowCount() / 2;
        SliceReply reply = splitSlice(request, maxRowCount);
        boolean startsPartitions = request.getSlice().getPartitionMask() == 0
                && reply.getSubslicesList().stream().anyMatch(slice -> slice.getPartitionMask() != 0);
        return startsPartitions && !collector.exceedsRowLimit()
                ? splitSlice(request, SliceSource.PARTITION_SIZE_FACTOR * maxRowCount)
                : reply;
    }

    private void startRead(Read read) {
        executor.submit(
                Executors.callable(() -> collector.startSlice(read.request(), read.isCancelled())),
                _ -> readPage(read, ByteString.EMPTY),
                failure -> {
                    if (!PageFilter.isSizeError(failure)) {
                        LOG.error("Cannot compile the filter of a slice", failure);
                    }
                    refuseRead(ScanPage.Status.UNAVAILABLE);
                });
    }

    private void readPage(Read read, ByteString cursor) {
        if (read.isCancelled().getAsBoolean()) {
            refuseRead(ScanPage.Status.UNAVAILABLE);
            return;
        }
        long startNanos = loop.nanoTime();
        ScanSlice.Builder slice = read.request().getSlice().toBuilder();
        slice.getRangeBuilder().setCursor(cursor);
        source.readPage(slice.build(), collector, page -> {
            if (page.getStatus() != ScanPage.Status.PARTIAL && page.getStatus() != ScanPage.Status.COMPLETE) {
                refuseRead(page.getStatus());
                return;
            }
            onPageCollected(read, page, loop.nanoTime() - startNanos);
        });
    }

    private void onPageCollected(Read read, ScanPage page, long stepNanos) {
        double allowedCores = cores * Math.max(MIN_CPU_SHARE, MAX_UTILIZATION - utilization.getAsDouble());
        owedPauseNanos += (long) (Math.min(stepNanos, MAX_STEP_NANOS) * Math.max(0, 1 / allowedCores - 1));
        Runnable nextStep = () -> {
            if (read.isCancelled().getAsBoolean()) {
                refuseRead(ScanPage.Status.UNAVAILABLE);
            } else if (collector.isFull()) {
                finishRead(splitFullSlice(read.request()));
            } else if (page.getStatus() == ScanPage.Status.COMPLETE) {
                finishRead(collector.buildReply());
            } else {
                readPage(read, page.getNextCursor());
            }
        };
        if (owedPauseNanos < MIN_PAUSE_NANOS) {
            nextStep.run();
        } else {
            loop.schedule(owedPauseNanos, nextStep);
            owedPauseNanos = 0;
        }
    }

    private void refuseRead(ScanPage.Status status) {
        finishRead(SliceReply.newBuilder().setStatus(status).build());
    }

    private void finishRead(SliceReply reply) {
        reads.removeFirst().onReply().accept(reply);
        if (!reads.isEmpty()) {
            startRead(reads.getFirst());
        }
    }
}
