package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.Scorer;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Metrics;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Processor;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scores rows on threads apart from the event loop, the earliest due first. A thread takes a few milliseconds of rows at
 * a time. As many threads run as fill the worker's cores, which is more than one for each core if the scorers block.
 *
 * <p>When a call is overdue, the other rows continue on another thread. When a call throws or is overdue, a control row
 * runs before the failure is reported, and shows whether the row or this worker is at fault. Only the event loop calls
 * it. See journal/scorer-isolation.md.
 */
public final class ScorerExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerExecutor.class);

    /** Bounds the threads that never return. */
    static final int MAX_OVERDUE_CALL_COUNT = 256;

    private static final int MAX_THREADS_PER_CORE = 32;
    private static final int MAX_RUN_ROW_COUNT = 512;

    /** No thread is added for the last part of the cores, since no measured share of a core is quite 1. */
    private static final double TARGET_UTILIZATION = 0.9;

    /** A control row that hangs is repeated after this time for each overdue call. */
    private static final long CONTROL_BACKOFF_NANOS = SECONDS.toNanos(1);

    /** Receives the cost of each run, after the outcomes of its rows and before their flush. */
    @FunctionalInterface
    public interface RunObserver {
        /** {@code runnableNanos} is the elapsed time, less the time that the scorers usually block. */
        void onRunEnded(long cpuNanos, long runnableNanos);
    }

    private final EventLoop loop;
    private final Metrics metrics;
    private final Processor processor;
    private final ScorerSource source;
    private final double cpuCores;
    private final long maxRunCpuNanos;
    private final NavigableSet<ScoreJob> queue = new TreeSet<>(ScoreJob.EARLIEST_DUE_FIRST);
    private final Map<ScoreStage, StageProfile> profileByStage = new LinkedHashMap<>();
    private final List<Assignment> assignments = new ArrayList<>();
    private final Map<OverdueCall.Key, OverdueCall> overdueCallByKey = new HashMap<>();
    private final Queue<ScoreJob> unflushedJobs = new ArrayDeque<>();
    private RunObserver observer = (_, _) -> {};
    private long nextSequence;
    private int overdueCallCount;
    private boolean dispatchScheduled;
    private boolean broken;

    public ScorerExecutor(NodeContext context, Processor processor, ScorerSource source, double cpuCores) {
        this.loop = context.loop();
        this.metrics = context.metrics();
        this.processor = processor;
        this.source = source;
        this.cpuCores = cpuCores;
        maxRunCpuNanos = (long) (ScoreRun.MAX_WALL_NANOS * Math.min(0.5, cpuCores));
        metrics.registerGauge("scorer_overdue_calls", () -> overdueCallCount);
        metrics.registerGauge("scorer_broken", () -> broken || overdueCallCount >= MAX_OVERDUE_CALL_COUNT ? 1 : 0);
    }

    public void setRunObserver(RunObserver newObserver) {
        observer = newObserver;
    }

    /**
     * Queues encoded scans. The listener is never called within this call. Cancelling drops the rows that have not started.
     *
     * @param dueNanos orders the jobs
     * @param deadlineNanos when the scores become useless
     */
    public Cancellable submit(
            ScoreStage stage, List<ByteString> payloads, long dueNanos, long deadlineNanos, ScoreListener listener) {
        var job = new ScoreJob(stage, payloads, dueNanos, deadlineNanos, listener, nextSequence++);
        queue.add(job);
        if (!dispatchScheduled) {
            // The jobs of all messages that have arrived then share a hand-off.
            dispatchScheduled = true;
            loop.execute(() -> {
                dispatchScheduled = false;
                dispatchRuns();
            });
        }
        return () -> {
            job.cancelled = true;
            queue.remove(job);
        };
    }

    private void dispatchRuns() {
        // A listener may cancel its job, which then starts no further rows.
        flushListeners();
        startControlRuns();
        while (!queue.isEmpty() && hasSpareCpu()) {
            ScoreStage stage = queue.first().stage;
            StageProfile profile = findProfile(stage);
            if (profile == null) {
                failJob(
                        queue.removeFirst(),
                        ScoreFailure.Cause.OTHER_SCORERS,
                        "the worker lacks scorer_digest=" + HexFormat.of().toHexDigits(stage.scorerDigest()));
            } else if (overdueCallCount >= MAX_OVERDUE_CALL_COUNT) {
                failJob(
                        queue.removeFirst(),
                        ScoreFailure.Cause.BROKEN,
                        overdueCallCount + " earlier calls have not returned");
            } else {
                List<ScoreJob.Row> rows = takeRows(profile);
                if (!rows.isEmpty()) {
                    new RowAssignment(profile, rows).start();
                }
                startControlRuns();
            }
        }
        flushListeners();
    }

    private void startControlRuns() {
        for (StageProfile profile : profileByStage.values()) {
            if (!profile.controlListeners.isEmpty() && hasSpareCpu()) {
                new ControlAssignment(profile).start();
            }
        }
    }

    private void flushListeners() {
        for (ScoreJob job = unflushedJobs.poll(); job != null; job = unflushedJobs.poll()) {
            job.needsFlush = false;
            job.listener.flush();
        }
    }

    private boolean hasSpareCpu() {
        double usedCores = 0;
        for (Assignment assignment : assignments) {
            usedCores += assignment.profile.getCpuShare();
        }
        return usedCores < cpuCores - (1 - TARGET_UTILIZATION) * Math.min(1, cpuCores)
                && assignments.size() < MAX_THREADS_PER_CORE * Math.ceil(cpuCores);
    }

    private @Nullable StageProfile findProfile(ScoreStage stage) {
        List<Scorer> scorers = source.findScorers(stage.scorerDigest());
        return scorers == null ? null : profileByStage.computeIfAbsent(stage, _ -> new StageProfile(stage, scorers));
    }

    /** Takes the rows of one run from the leading jobs of the profile's stage. */
    private List<ScoreJob.Row> takeRows(StageProfile profile) {
        long nowNanos = loop.nanoTime();
        long maxRowCount = Math.min(MAX_RUN_ROW_COUNT, profile.estimateRunRowCount(maxRunCpuNanos));
        List<ScoreJob.Row> rows = new ArrayList<>();
        while (rows.size() < maxRowCount
                && !queue.isEmpty()
                && queue.first().stage.equals(profile.stage)) {
            ScoreJob job = queue.first();
            if (nowNanos >= job.deadlineNanos) {
                queue.removeFirst();
                job.cancelled = true;
                job.listener.onExpired();
                continue;
            }
            while (rows.size() < maxRowCount && !job.unstartedRows.isEmpty()) {
                ScoreJob.Row row = job.takeRow();
                if (overdueCallByKey.isEmpty() || !attachToOverdueCall(row, profile)) {
                    rows.add(row);
                }
            }
            if (job.unstartedRows.isEmpty()) {
                queue.removeFirst();
            }
        }
        return rows;
    }

    private boolean attachToOverdueCall(ScoreJob.Row row, StageProfile profile) {
        OverdueCall call = overdueCallByKey.get(new OverdueCall.Key(row.job().stage, row.getPayload()));
        if (call != null) {
            waitForCall(call, row, profile);
        }
        return call != null;
    }

    private void waitForCall(OverdueCall call, ScoreJob.Row row, StageProfile profile) {
        call.addWaitingRow(row);
        if (!row.job().cancelled) {
            // Until a control row has finished, the whole worker may be slow or paused.
            profile.controlListeners.add(_ -> {
                if (call.getWaitingRows().contains(row)) {
                    reportFailure(row, call.failure);
                }
            });
        }
    }

    private void failJob(ScoreJob job, ScoreFailure.Cause cause, String message) {
        ScoreFailure failure = ScoreFailure.newBuilder()
                .setCause(cause)
                .setScorerIndex(job.stage.firstScorerIndex())
                .setMessage(message)
                .build();
        while (!job.unstartedRows.isEmpty()) {
            reportFailure(job.takeRow(), failure);
        }
    }

    private void reportFailure(ScoreJob.Row row, ScoreFailure failure) {
        metrics.getCounter("scorer_failures_total{cause=\""
                        + failure.getCause().name().toLowerCase(Locale.ROOT) + "\"}")
                .increment();
        row.job().listener.onFailure(row.index(), failure);
        requestFlush(row.job());
    }

    private void requestFlush(ScoreJob job) {
        if (!job.needsFlush) {
            job.needsFlush = true;
            unflushedJobs.add(job);
        }
    }

    /** Records the outcome of the latest row that shows this worker's health; {@code fault} is null after a success. */
    private void recordHealth(@Nullable String fault) {
        if (fault != null && !broken) {
            LOG.warn("The scorers fail on a control row, so other workers score this worker's rows: {}", fault);
        } else if (fault == null && broken) {
            LOG.info("The scorers work again");
        }
        broken = fault != null;
    }

    /** A run on its thread. It counts against the cores until it ends or has an overdue call. */
    private abstract class Assignment {
        final StageProfile profile;
        final ScoreRun run;
        Processor.IsolatedThread thread = _ -> {};
        boolean detached;
        private final long startNanos = loop.nanoTime();
        private final long overdueNanos;
        private Cancellable watchdog = () -> {};

        Assignment(StageProfile profile, List<ByteString> payloads, long overdueNanos) {
            this.profile = profile;
            this.run = new ScoreRun(processor, profile, payloads, maxRunCpuNanos);
            this.overdueNanos = overdueNanos;
        }

        abstract void onOverdue(ScoreRun.RunningCall call);

        abstract void onFinished();

        final void start() {
            assignments.add(this);
            watchdog = loop.schedule(overdueNanos, this::checkProgress);
            thread = processor.runIsolated(run, this::finish);
        }

        private void checkProgress() {
            long nowNanos = loop.nanoTime();
            ScoreRun.RunningCall call = run.truncateIfStartedBy(nowNanos - overdueNanos);
            if (call == null) {
                watchdog = loop.schedule(
                        Math.min(run.getCallStartNanos() - nowNanos, 0) + overdueNanos, this::checkProgress);
                return;
            }
            detached = true;
            assignments.remove(this);
            overdueCallCount++;
            onOverdue(call);
            dispatchRuns();
        }

        private void finish() {
            watchdog.cancel();
            onFinished();
            if (detached) {
                overdueCallCount--;
            } else {
                assignments.remove(this);
                double blockedNanos = Math.min((double) run.getWallNanos(), run.getCpuNanos() / profile.getCpuShare())
                        - run.getCpuNanos();
                observer.onRunEnded(run.getCpuNanos(), loop.nanoTime() - startNanos - (long) Math.max(0, blockedNanos));
            }
            dispatchRuns();
        }
    }

    /** Scores rows of jobs. */
    private final class RowAssignment extends Assignment {
        private List<ScoreJob.Row> rows;
        private @Nullable OverdueCall overdueCall;
        private int overdueRowIndex;

        RowAssignment(StageProfile profile, List<ScoreJob.Row> rows) {
            super(profile, listPayloads(rows), profile.getOverdueNanos());
            this.rows = rows;
        }

        private static List<ByteString> listPayloads(List<ScoreJob.Row> rows) {
            // A view, so that the scorer's thread and not the event loop fetches each payload.
            return new AbstractList<>() {
                @Override
                public int size() {
                    return rows.size();
                }

                @Override
                public ByteString get(int index) {
                    return rows.get(index).getPayload();
                }
            };
        }

        @Override
        void onOverdue(ScoreRun.RunningCall runningCall) {
            overdueRowIndex = runningCall.rowIndex();
            ScoreJob.Row row = rows.get(overdueRowIndex);
            releaseRows(overdueRowIndex, overdueRowIndex + 1);
            var call = new OverdueCall(
                    loop, new OverdueCall.Key(profile.stage, row.getPayload()), runningCall.failure(), thread);
            overdueCall = call;
            overdueCallByKey.put(call.key, call);
            waitForCall(call, row, profile);
        }

        @Override
        void onFinished() {
            int rowCount = run.getFinishedRowCount();
            // A scorer that throws at once does not show its cost.
            if (rowCount > 0 && run.findFailure(rowCount - 1) == null) {
                profile.recordRun(rowCount, run.getCpuNanos(), run.getWallNanos());
            }
            if (overdueCall == null) {
                releaseRows(rowCount, rowCount);
                return;
            }
            if (rowCount > overdueRowIndex) {
                overdueCall.getWaitingRows().forEach(row -> reportOutcome(row, overdueRowIndex));
            }
            overdueCallByKey.remove(overdueCall.key, overdueCall);
            overdueCall.close();
        }

        /** Reports the rows before {@code finishedCount}, and queues those from {@code firstUnstartedIndex} again. */
        private void releaseRows(int finishedCount, int firstUnstartedIndex) {
            int lastScoredIndex = -1;
            for (int index = 0; index < finishedCount; index++) {
                reportOutcome(rows.get(index), index);
                lastScoredIndex = run.findFailure(index) == null ? index : lastScoredIndex;
            }
            if (lastScoredIndex >= 0) {
                // Once for a run, because every scorer thread reads the profile's cache line.
                profile.controlPayload = rows.get(lastScoredIndex).getPayload();
                recordHealth(null);
            }
            for (ScoreJob.Row row : rows.subList(firstUnstartedIndex, rows.size())) {
                if (!row.job().cancelled) {
                    row.job().unstartedRows.set(row.index());
                    queue.add(row.job());
                }
            }
            rows = List.of();
        }

        private void reportOutcome(ScoreJob.Row row, int indexInRun) {
            ScoreFailure failure = run.findFailure(indexInRun);
            if (failure == null) {
                row.job().listener.onScores(row.index(), run.getScores(indexInRun), run.getRowCpuNanos(indexInRun));
                requestFlush(row.job());
            } else {
                profile.controlListeners.add(isControlScored -> reportFailure(
                        row,
                        isControlScored
                                ? failure
                                : failure.toBuilder()
                                        .setCause(ScoreFailure.Cause.BROKEN)
                                        .build()));
            }
        }
    }

    /** Scores the control row, for the failures that preceded its start. */
    private final class ControlAssignment extends Assignment {
        private final List<Consumer<Boolean>> listeners;

        ControlAssignment(StageProfile profile) {
            super(
                    profile,
                    List.of(profile.controlPayload),
                    profile.getOverdueNanos() + CONTROL_BACKOFF_NANOS * (overdueCallCount + 1));
            listeners = List.copyOf(profile.controlListeners);
            profile.controlListeners.clear();
        }

        @Override
        void onOverdue(ScoreRun.RunningCall call) {
            recordHealth("the scorer did not return");
            thread.setThrottled(true);
            if (overdueCallCount < MAX_OVERDUE_CALL_COUNT) {
                profile.controlListeners.addAll(listeners);
            }
        }

        @Override
        void onFinished() {
            if (!detached) {
                ScoreFailure failure = run.findFailure(0);
                recordHealth(failure == null ? null : failure.getMessage());
                listeners.forEach(listener -> listener.accept(failure == null));
            }
        }
    }
}
