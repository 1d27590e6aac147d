package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.HistoryRequest;
import io.shunt.storage.disk.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the parcel lookups, and the reads of the feed, rule statistics and recall results. It has one step on the executor at a time, so the pages of sweeps wait
 * for at most that one.
 */
public final class HistoryReader {
    private static final int MAX_READ_COUNT = 64;

    /** A read in progress. */
    interface Read {
        /** Returns the next step, which runs on the executor's thread, or null if the page is complete. */
        @Nullable
        Step planStep(NavigableMap<Integer, Segment> segmentById);

        HistoryPage.Builder createPage();
    }

    interface Step {
        void run(BlockReader blocks) throws IOException;
    }

    private record Job(Read read, long deadlineNanos, Consumer<HistoryPage.@Nullable Builder> onPage) {}

    private final EventLoop loop;
    private final ScanStore store;
    private final BackgroundExecutor executor;
    private final BlockReader blocks;
    private final Deque<Job> jobs = new ArrayDeque<>();
    private final Map<Segment, ByteString> hitsBySealedSegment = new WeakHashMap<>();
    private boolean isRunning;

    public HistoryReader(EventLoop loop, ScanStore store, Disk disk, BackgroundExecutor executor) {
        this.loop = loop;
        this.store = store;
        this.executor = executor;
        this.blocks = new BlockReader(disk);
    }

    /**
     * Calls {@code onPage} once, with null if the page cannot be read in time. It has the selected rows that were durable at this
     * call, unless the watermark has passed them or the store was reopened meanwhile.
     */
    public void read(HistoryRequest request, Consumer<HistoryPage.@Nullable Builder> onPage) {
        if (jobs.size() >= MAX_READ_COUNT) {
            onPage.accept(null);
            return;
        }
        int groupId = request.getGroup().getGroupId();
        Read read = switch (request.getQueryCase()) {
            case FEED -> new FeedRead(groupId, request.getFeed(), store.index.getBuckets(groupId));
            case STATISTICS -> new StatisticsRead(groupId, request.getStatistics(), hitsBySealedSegment);
            case RECALL_PAGE -> new RecallPageRead(groupId, request.getRecallPage());
            case PARCEL, QUERY_NOT_SET ->
                new ParcelRead(
                        groupId, request.getParcel(), store.getAcceptedRange().getFromNanos());
        };
        jobs.add(new Job(read, loop.nanoTime() + MILLISECONDS.toNanos(request.getTimeoutMillis()), onPage));
        runNextStep();
    }

    private void runNextStep() {
        while (!isRunning && !jobs.isEmpty()) {
            Job job = jobs.remove();
            if (!store.isLoaded() || loop.nanoTime() > job.deadlineNanos()) {
                job.onPage().accept(null);
                continue;
            }
            Step step = job.read().planStep(store.getSegments());
            if (step == null) {
                job.onPage().accept(job.read().createPage());
            } else {
                submitStep(job, step);
            }
        }
    }

    private void submitStep(Job job, Step step) {
        isRunning = true;
        executor.submit(
                () -> {
                    step.run(blocks);
                    return job;
                },
                _ -> {
                    isRunning = false;
                    jobs.add(job);
                    runNextStep();
                },
                exception -> {
                    isRunning = false;
                    if (exception instanceof BlockReader.CorruptionException corruption) {
                        store.reportReadFailure(corruption.segment, exception);
                    }
                    job.onPage().accept(null);
                    runNextStep();
                });
    }
}
