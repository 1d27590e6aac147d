package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.HistoryRequest;
import io.shunt.storage.disk.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the parcel lookups, and the reads of the feed, rule statistics and recall results. It has one step on the executor at a time, so any other work there waits
 * for at most that one. The kinds of reads take turns, and each has a bounded queue, in which a read holds no memory.
 */
public final class HistoryReader {
    private enum Kind {
        FEED(256, 1),
        LOOKUP(256, 4),
        /** A count holds an entry for each rule. */
        STATISTICS(64, 1);

        final int maxJobCount;
        final int maxStartedCount;

        Kind(int maxJobCount, int maxStartedCount) {
            this.maxJobCount = maxJobCount;
            this.maxStartedCount = maxStartedCount;
        }
    }

    /** The jobs of one kind. Those that have started take turns, and the others follow in order. */
    private static final class Lane {
        final Kind kind;
        final Deque<Job> waitingJobs = new ArrayDeque<>();
        final Deque<Job> startedJobs = new ArrayDeque<>();

        Lane(Kind kind) {
            this.kind = kind;
        }
    }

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

    /** A request in the queue or in progress. */
    public static final class Job {
        private final HistoryRequest request;
        private final Lane lane;
        private final Consumer<HistoryPage.@Nullable Builder> onPage;
        private @Nullable Read read;

        private Job(HistoryRequest request, Lane lane, Consumer<HistoryPage.@Nullable Builder> onPage) {
            this.request = request;
            this.lane = lane;
            this.onPage = onPage;
        }

        public boolean isWaiting() {
            return lane.waitingJobs.contains(this);
        }

        /** Its callback does not run afterwards. */
        public void cancel() {
            lane.waitingJobs.remove(this);
            lane.startedJobs.remove(this);
        }
    }

    private final ScanStore store;
    private final BackgroundExecutor executor;
    private final BlockReader blocks;
    private final List<Lane> lanes = Stream.of(Kind.values()).map(Lane::new).toList();
    private final Map<Segment, ByteString> hitsBySealedSegment = new WeakHashMap<>();
    private final PartitionIndex partitionIndex = new PartitionIndex(PartitionIndex.DEFAULT_MAX_BYTES);
    private int laneIndex;
    private boolean isRunning;

    public HistoryReader(ScanStore store, Disk disk, BackgroundExecutor executor) {

        this.store = store;
        this.executor = executor;
        this.blocks = new BlockReader(disk);
    }

    /**
     * Returns null if the queue is full. Otherwise calls {@code onPage} once, possibly within this call, with null if the page cannot be
     * read. It has the selected rows that were durable at this call, unless the watermark has passed them or the store was reopened meanwhile.
     */
    public @Nullable Job trySubmit(HistoryRequest request, Consumer<HistoryPage.@Nullable Builder> onPage) {
        Kind kind = switch (request.getQueryCase()) {
            case FEED -> Kind.FEED;
            case STATISTICS -> Kind.STATISTICS;
            case PARCEL, RECALL_PAGE, QUERY_NOT_SET -> Kind.LOOKUP;
        };
        Lane lane = lanes.stream().filter(other -> other.kind == kind).findAny().orElseThrow();
        if (lane.waitingJobs.size() + lane.startedJobs.size() >= kind.maxJobCount) {
            return null;
        }
        var job = new Job(request, lane, onPage);
        lane.waitingJobs.add(job);
        runNextStep();
        return job;
    }

    private Read createRead(HistoryRequest request) {
        int groupId = request.getGroup().getGroupId();
        return switch (request.getQueryCase()) {
            case FEED -> new FeedRead(groupId, request.getFeed(), store.index.getBuckets(groupId), partitionIndex);
            case STATISTICS -> new StatisticsRead(groupId, request.getStatistics(), hitsBySealedSegment);
            case RECALL_PAGE -> new RecallPageRead(groupId, request.getRecallPage());
            case PARCEL, QUERY_NOT_SET ->
                new ParcelRead(groupId, request.getParcel(), SECONDS.toNanos(store.state.getWatermarkSecond()));
        };
    }

    private @Nullable Job selectJob() {
        for (int count = 0; count < lanes.size(); count++) {
            laneIndex = (laneIndex + 1) % lanes.size();
            Lane lane = lanes.get(laneIndex);
            if (!lane.waitingJobs.isEmpty() && lane.startedJobs.size() < lane.kind.maxStartedCount) {
                lane.startedJobs.add(lane.waitingJobs.remove());
            }
            if (!lane.startedJobs.isEmpty()) {
                lane.startedJobs.add(lane.startedJobs.remove());
                return lane.startedJobs.getLast();
            }
        }
        return null;
    }

    private void runNextStep() {
        for (Job job; !isRunning && (job = selectJob()) != null; ) {
            if (!store.isLoaded()) {
                finishJob(job, null);
                continue;
            }
            Read read = job.read == null ? createRead(job.request) : job.read;
            job.read = read;
            Step step = read.planStep(store.getSegments());
            if (step == null) {
                finishJob(job, read.createPage());
            } else {
                submitStep(job, step);
            }
        }
    }

    private static void finishJob(Job job, HistoryPage.@Nullable Builder page) {
        if (job.lane.startedJobs.remove(job)) {
            job.onPage.accept(page);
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
                    runNextStep();
                },
                exception -> {
                    isRunning = false;
                    if (exception instanceof BlockReader.CorruptionException corruption) {
                        store.reportReadFailure(corruption.segment, exception);
                    }
                    finishJob(job, null);
                    runNextStep();
                });
    }
}
