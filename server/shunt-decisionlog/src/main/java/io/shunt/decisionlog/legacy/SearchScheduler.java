package io.shunt.decisionlog.legacy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.coordinator.admin.DecisionSource;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionsRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the searches of a coordinator's log in the background, a block of each in turn. It pauses between blocks, so
 * that all searches together use at most a quarter of the coordinator's CPU. Only the event loop calls it.
 */
public final class SearchScheduler implements DecisionSource {
    static final int MAX_SEARCH_COUNT = 128;
    static final long POLL_TIMEOUT_NANOS = SECONDS.toNanos(4);
    private static final double CPU_SHARE = 0.25;

    /** A report must fit into one message. */
    private static final int MAX_FINDING_BYTES = 48 << 20;

    /** A longer step has waited for the disk or through a stall, which used no CPU time. */
    private static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(20);

    private static final int MAX_RESUMABLE_JOB_COUNT = 16;

    private static final class Job {
        DecisionReport report;
        long polledAtNanos;
        long entryBytes;

        /** Present while nobody polls the unfinished job. */
        @Nullable
        DecisionSearch suspendedSearch;

        Job(DecisionReport report) {
            this.report = report;
        }
    }

    private record Step(Job job, DecisionSearch search) {}

    private final String nodeId;
    private final EventLoop loop;
    private final BackgroundExecutor executor;
    private final Path directory;
    /** No record of the log is later. */
    private final Instant endTime;

    private final double pauseRatio;
    private final Map<DecisionsRequest, Job> jobByRequest = new HashMap<>();

    /**
     * The continued searches whose final report no caller has seen, by their request without its id. After a backward step of the clock, a
     * search can time out without a later time to continue from, and its repetition must then continue the same reader.
     */
    private final SequencedMap<DecisionsRequest, Job> resumableJobByKey = new LinkedHashMap<>();

    private final Queue<Step> steps = new ArrayDeque<>();
    private final LogReader.Shared shared;
    /** For the findings of all searches together, which take several times that in the heap. */
    private final long maxBytes;

    private boolean isRunning;

    public SearchScheduler(NodeContext context, BackgroundExecutor executor, Path directory, double cores)
            throws IOException {
        this(context, executor, directory, cores, Runtime.getRuntime().maxMemory() / 32);
    }

    SearchScheduler(NodeContext context, BackgroundExecutor executor, Path directory, double cores, long maxBytes)
            throws IOException {
        this.maxBytes = maxBytes;
        this.shared = new LogReader.Shared((int) Math.min(maxBytes, MAX_FINDING_BYTES), new ConcurrentHashMap<>());
        this.nodeId = context.nodeId();
        this.loop = context.loop();
        this.executor = executor;
        this.directory = directory;
        this.endTime = Instant.ofEpochMilli(LogFiles.list(directory).stream()
                .mapToLong(file -> file.toFile().lastModified())
                .max()
                .orElse(0));
        this.pauseRatio = Math.max(0, 1 / (CPU_SHARE * cores) - 1);
    }

    @Override
    public DecisionReport pollSearch(DecisionsRequest request) {
        if (request.getIsParcelLookup()) {
            return DecisionReport.newBuilder()
                    .setFinished(true)
                    .addGaps(
                            DecisionCodec.encodeGap(
                                    null,
                                    endTime,
                                    "the log from before release 0.4.0 has no index; search it with `shunt decisions` or GET /v1/decisions"))
                    .build();
        }
        removeAbandonedJobs();
        if (jobByRequest.size() == MAX_SEARCH_COUNT && !jobByRequest.containsKey(request)) {
            return DecisionCodec.createEmptyReport(
                            nodeId, "the coordinator has " + MAX_SEARCH_COUNT + " other searches")
                    .build();
        }
        DecisionsRequest key = request.toBuilder().clearSearchId().build();
        Job job = jobByRequest.computeIfAbsent(
                request, _ -> resumableJobByKey.containsKey(key) ? resumableJobByKey.get(key) : startJob(request));
        job.polledAtNanos = loop.nanoTime();
        if (job.report.getFinished()) {
            resumableJobByKey.remove(key, job);
        } else if (request.hasFrom()) {
            resumableJobByKey.putLast(key, job);
            if (resumableJobByKey.size() > MAX_RESUMABLE_JOB_COUNT) {
                resumableJobByKey.pollFirstEntry();
            }
        }
        if (job.suspendedSearch != null) {
            Step step = new Step(job, job.suspendedSearch);
            job.suspendedSearch = null;
            addStep(step);
        }
        return job.report.toBuilder()
                .setLegacyEnd(ScanCodec.encodeTime(endTime))
                .build();
    }

    private void removeAbandonedJobs() {
        jobByRequest.values().removeIf(job -> loop.nanoTime() - job.polledAtNanos > POLL_TIMEOUT_NANOS);
        // Larger findings count against maxBytes only while they are polled.
        resumableJobByKey
                .values()
                .removeIf(job ->
                        job.entryBytes > 2L * DecisionSearch.MAX_REPORT_BYTES && !jobByRequest.containsValue(job));
    }

    private Job startJob(DecisionsRequest request) {
        Job job = new Job(DecisionCodec.createEmptyReport(nodeId, "the search did not start in time")
                .build());
        Instant from = request.hasFrom() ? ScanCodec.decodeTime(request.getFrom()) : null;
        executor.submit(
                () -> new DecisionSearch(nodeId, directory, request.getParcel(), from, shared),
                search -> addStep(new Step(job, search)),
                failure -> failJob(job, failure));
        return job;
    }

    private void addStep(Step step) {
        steps.add(step);
        if (!isRunning) {
            runNextStep();
        }
    }

    private void runNextStep() {
        removeAbandonedJobs();
        steps.removeIf(step -> step.job().report.getFinished());
        // One abandoned search reads on through a log of format 2, so that the next one can name a time to continue
        // from.
        Step indexingStep = steps.stream()
                .filter(step ->
                        !jobByRequest.containsValue(step.job()) && step.search().lacksEarliestTimes())
                .min(Comparator.comparingLong(step -> step.job().polledAtNanos))
                .orElse(null);
        steps.stream()
                .filter(step -> !jobByRequest.containsValue(step.job()) && !step.equals(indexingStep))
                .forEach(step -> step.job().suspendedSearch = step.search());
        steps.removeIf(step -> step.job().suspendedSearch != null);
        isRunning = !steps.isEmpty();
        if (!isRunning) {
            return;
        }
        Step step = steps.remove();
        long usedBytes = jobByRequest.values().stream()
                .distinct()
                .mapToLong(job -> job.entryBytes)
                .sum();
        step.search().setAvailableBytes(Math.min(maxBytes - usedBytes + step.job().entryBytes, MAX_FINDING_BYTES));
        long startNanos = loop.nanoTime();
        executor.submit(
                step.search()::searchBlock,
                report -> {
                    step.job().report = report;
                    step.job().entryBytes = step.search().getEntryBytes();
                    steps.add(step);
                    long stepNanos = Math.min(loop.nanoTime() - startNanos, MAX_STEP_NANOS);
                    loop.schedule((long) (stepNanos * pauseRatio), this::runNextStep);
                },
                failure -> {
                    failJob(step.job(), failure);
                    runNextStep();
                });
    }

    private void failJob(Job job, Exception failure) {
        job.report = DecisionCodec.createEmptyReport(nodeId, "the search failed: " + failure)
                .setFinished(true)
                .build();
    }
}
