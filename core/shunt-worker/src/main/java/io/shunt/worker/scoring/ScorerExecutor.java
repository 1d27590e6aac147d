package io.shunt.worker.scoring;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.Scorer;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.RowSuspicion;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.worker.scoring.StageProfile.ControlOutcome;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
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
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Scores rows on threads apart from the event loop, the earliest due first. A thread takes a few milliseconds of rows at
 * a time. As many threads run as fill the worker's cores, which is more than one for each core if the scorers block.
 *
 * <p>When a call is overdue, the other rows continue on another thread. When a call throws or is overdue, a control row
 * runs before the failure is reported, and shows whether the row or this worker is at fault. If that is overdue too, the
 * standby process takes over. Without one, rows are refused until the control row returns or its process is replaced. Only the event loop calls it. See journal/decisions/scorer-processes.md.
 */
public final class ScorerExecutor {
    /** With this many calls that have not returned, their process is replaced. */
    private static final int REPLACEMENT_OVERDUE_CALL_COUNT = 256;

    /** Bounds the threads until that replacement has ended them. */
    private static final int MAX_OVERDUE_CALL_COUNT = 2 * REPLACEMENT_OVERDUE_CALL_COUNT;

    /** With this many overdue calls, a retry is likely to add another, and so yields to other rows. */
    private static final int CONGESTED_OVERDUE_CALL_COUNT = 8;

    /** A call that has been overdue for this long may hold a lock that later calls need, and the control row does not. */
    private static final long BLOCKING_CALL_NANOS = MILLISECONDS.toNanos(200);

    /** Of the calls in a stalled process, one that started this long after the first probably only waits for its lock. */
    private static final long BLOCKED_CALL_LAG_NANOS = MILLISECONDS.toNanos(2);

    private static final int MAX_ISOLATED_DUPLICATE_COUNT = 4;

    private static final int MAX_THREADS_PER_CORE = 32;
    private static final int MAX_RUN_ROW_COUNT = 512;

    /** No thread is added for the last part of the cores, since no measured share of a core is quite 1. */
    private static final double TARGET_UTILIZATION = 0.9;

    /** A control row may take this much longer than other rows. Until then, a row that holds a lock can move on and stall further workers. */
    private static final long CONTROL_MARGIN_NANOS = MILLISECONDS.toNanos(30);

    private static final long MAX_CONTROL_SAMPLE_NANOS = SECONDS.toNanos(5);

    /** Stand-ins have no locks, so only a slow machine delays their control row. */
    private static final long STAND_IN_CONTROL_MARGIN_NANOS = SECONDS.toNanos(1);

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
    private final ScorerHealth health;
    private final Map<Long, IsolatedExecutor> isolatedExecutorByDigest = new HashMap<>();
    private final SuspectedPayloads suspectedPayloads = new SuspectedPayloads();
    private final PausedQueries pausedQueries = new PausedQueries();
    private long activeDigest;

    public ScorerExecutor(NodeContext context, Processor processor, ScorerSource source, double cpuCores) {
        this.loop = context.loop();
        this.metrics = context.metrics();
        this.processor = processor;
        this.source = source;
        this.cpuCores = cpuCores;
        health = new ScorerHealth(loop);
        maxRunCpuNanos = (long) (ScoreRun.MAX_WALL_NANOS * Math.min(0.5, cpuCores));
        metrics.registerGauge("scorer_overdue_calls", () -> overdueCallCount);
        metrics.registerGauge("scorer_broken", () -> isBroken() ? 1 : 0);
    }

    /** Returns whether this worker holds the active scorers, and they are not known to fail. */
    public boolean canScore() {
        return source.findScorers(activeDigest) != null && !isBroken();
    }

    private boolean isBroken() {
        return health.isBroken() || overdueCallCount >= MAX_OVERDUE_CALL_COUNT;
    }

    public void setRunObserver(RunObserver newObserver) {
        observer = newObserver;
    }

    /**
     * Queues encoded scans. The listener is never called within this call. Cancelling drops the rows that have not started.
     *
     * @param queryHashes returns the hash of the query of the row with an index
     * @param dueNanos orders the jobs
     * @param deadlineNanos when the scores become useless
     */
    public Cancellable submit(
            ScoreStage stage,
            List<ByteString> payloads,
            IntUnaryOperator queryHashes,
            long dueNanos,
            long deadlineNanos,
            ScoreListener listener) {
        var job = new ScoreJob(stage, payloads, queryHashes, dueNanos, deadlineNanos, listener, nextSequence++);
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

    /** Like {@link #submit}, for one row that must not run beside others. */
    Cancellable submitIsolated(
            ScoreStage stage, ByteString payload, long dueNanos, long deadlineNanos, ScoreListener listener) {
        ScorerSandbox sandbox = source.findSandbox(stage.scorerDigest());
        if (sandbox == null) {
            return submit(stage, List.of(payload), _ -> 0, dueNanos, deadlineNanos, listener);
        }
        return isolatedExecutorByDigest
                .computeIfAbsent(
                        stage.scorerDigest(),
                        _ -> new IsolatedExecutor(
                                loop, processor, sandbox, other -> requireNonNull(findProfile(other)).controlPayload))
                .submitJob(new ScoreJob(
                        stage, List.of(payload), _ -> 0, dueNanos, deadlineNanos, listener, nextSequence++));
    }

    public void recordSuspicion(RowSuspicion suspicion) {
        suspectedPayloads.recordSuspicion(suspicion, loop.nanoTime());
    }

    boolean isCongested() {
        return overdueCallCount >= CONGESTED_OVERDUE_CALL_COUNT;
    }

    /** The failures of other scorers say nothing about the active ones. */
    public void setActiveDigest(long digest) {
        if (digest != activeDigest) {
            activeDigest = digest;
            health.clearFailure();
        }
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
            } else if (profile.isStalled || overdueCallCount >= MAX_OVERDUE_CALL_COUNT) {
                failJob(
                        queue.removeFirst(),
                        ScoreFailure.Cause.UNAVAILABLE,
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
            if (profile.isStalled) {
                profile.controlListeners.forEach(listener -> listener.accept(ControlOutcome.UNAVAILABLE));
                profile.controlListeners.clear();
            } else if (!profile.controlListeners.isEmpty() && hasSpareCpu()) {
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
        boolean checksSuspicion = suspectedPayloads.hasRows(nowNanos) && hasSandbox(profile.stage);
        boolean checksPause = pausedQueries.hasQueries(nowNanos);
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
                if (checksSuspicion && suspectedPayloads.containsPayload(row.getPayload())) {
                    reportFailure(
                            row,
                            job.createFailure(
                                    ScoreFailure.Cause.SUSPECTED,
                                    "the row may have ended or stalled another scorer process"));
                } else if (checksPause && pausedQueries.containsQuery(row.getQueryHash())) {
                    reportFailure(
                            row,
                            job.createFailure(
                                    ScoreFailure.Cause.QUERY_PAUSED,
                                    "another row of the query may have ended or stalled the scorer process"));
                } else if (overdueCallByKey.isEmpty() || !attachToOverdueCall(row, profile)) {
                    rows.add(row);
                }
            }
            if (job.unstartedRows.isEmpty()) {
                // Its listener may have cancelled it already.
                queue.remove(job);
            }
        }
        return rows;
    }

    private boolean attachToOverdueCall(ScoreJob.Row row, StageProfile profile) {
        OverdueCall call = overdueCallByKey.get(new OverdueCall.Key(row.job().stage, row.getPayload()));
        if (call != null && call.isolatedScores != null) {
            reportScores(row, call.isolatedScores, 0);
        } else if (call != null) {
            waitForCall(call, row, profile);
        }
        return call != null;
    }

    private void waitForCall(OverdueCall call, ScoreJob.Row row, StageProfile profile) {
        call.addWaitingRow(row);
        // Until a control row has finished, the whole worker may be slow or paused.
        if (!row.job().cancelled) {
            profile.controlListeners.add(outcome -> {
                if (!call.getWaitingRows().contains(row)) {
                    return;
                }
                if (outcome == ControlOutcome.UNAVAILABLE) {
                    pauseQuery(profile.stage, row.getQueryHash());
                }
                reportFailure(row, outcome == ControlOutcome.UNAVAILABLE ? describeStall(call) : call.failure);
            });
        }
    }

    private ScoreFailure describeStall(OverdueCall call) {
        return withCause(
                call.failure,
                hasSandbox(call.key.stage()) ? ScoreFailure.Cause.SUSPECTED : ScoreFailure.Cause.UNAVAILABLE);
    }

    private void pauseQuery(ScoreStage stage, int queryHash) {
        ScorerSandbox sandbox = source.findSandbox(stage.scorerDigest());
        if (sandbox != null) {
            pausedQueries.addQuery(queryHash, sandbox, loop.nanoTime());
        }
    }

    /** Leaves the stalled process of {@code profile} for the standby, and returns false if that is not possible. */
    private boolean failOver(StageProfile profile) {
        long digest = profile.stage.scorerDigest();
        ScorerSandbox sandbox = source.findSandbox(digest);
        if (sandbox == null || !health.tryFailOver(sandbox)) {
            return false;
        }
        assignments.stream()
                .filter(assignment -> assignment.profile.stage.scorerDigest() == digest)
                .forEach(Assignment::supersede);
        List<OverdueCall> stalledCalls = new ArrayList<>();
        for (OverdueCall call : overdueCallByKey.values()) {
            if (call.key.stage().scorerDigest() != digest) {
                continue;
            }
            if (call.overdueSinceNanos > requireNonNull(profileByStage.get(call.key.stage())).controlStartNanos) {
                stalledCalls.add(call);
            } else if (!call.getWaitingRows().isEmpty()) {
                // It may have taken the lock after the previous control row.
                pauseQuery(profile.stage, call.queryHash);
            }
        }
        stalledCalls.sort(Comparator.comparingLong(call -> call.startNanos));
        for (OverdueCall call : stalledCalls) {
            if (call.startNanos - stalledCalls.getFirst().startNanos < BLOCKED_CALL_LAG_NANOS) {
                pauseQuery(profile.stage, call.queryHash);
                List.copyOf(call.getWaitingRows()).forEach(row -> reportFailure(row, describeStall(call)));
            } else {
                call.getWaitingRows().forEach(this::requeueRow);
            }
            overdueCallByKey.remove(call.key);
            call.abandon();
        }
        return true;
    }

    private void requeueRow(ScoreJob.Row row) {
        if (!row.job().cancelled) {
            row.job().unstartedRows.set(row.index());
            queue.add(row.job());
        }
    }

    /** Also runs the row of {@code call} alone if an earlier call may be blocking it, so that it is not blamed for that. */
    private void duplicateIfBlocked(OverdueCall call, long deadlineNanos) {
        IsolatedExecutor isolated =
                isolatedExecutorByDigest.get(call.key.stage().scorerDigest());
        if (!hasSandbox(call.key.stage())
                || (isolated != null && isolated.getQueuedJobCount() >= MAX_ISOLATED_DUPLICATE_COUNT)
                || overdueCallByKey.values().stream()
                        .noneMatch(other -> call.overdueSinceNanos - other.overdueSinceNanos >= BLOCKING_CALL_NANOS)) {
            return;
        }
        call.isolatedJob =
                submitIsolated(call.key.stage(), call.key.payload(), deadlineNanos, deadlineNanos, new ScoreListener() {
                    @Override
                    public void onScores(int rowIndex, int[] scores, long cpuNanos) {
                        call.isolatedScores = scores;
                        call.getWaitingRows().forEach(row -> reportScores(row, scores, cpuNanos));
                        call.getWaitingRows().clear();
                        replaceProcess(call.key.stage());
                        dispatchRuns();
                    }

                    @Override
                    public void onFailure(int rowIndex, ScoreFailure failure) {}
                });
    }

    private void exemptOverdueCalls(boolean isExempt) {
        overdueCallByKey.values().forEach(call -> call.setExempt(isExempt));
    }

    private boolean hasSandbox(ScoreStage stage) {
        return source.findSandbox(stage.scorerDigest()) != null;
    }

    private void replaceProcess(ScoreStage stage) {
        ScorerSandbox sandbox = source.findSandbox(stage.scorerDigest());
        if (sandbox != null) {
            sandbox.replaceSharedProcess();
        }
    }

    private static ScoreFailure withCause(ScoreFailure failure, ScoreFailure.Cause cause) {
        return failure.toBuilder().setCause(cause).build();
    }

    private void failJob(ScoreJob job, ScoreFailure.Cause cause, String message) {
        ScoreFailure failure = job.createFailure(cause, message);
        while (!job.unstartedRows.isEmpty()) {
            reportFailure(job.takeRow(), failure);
        }
    }

    private void reportScores(ScoreJob.Row row, int[] scores, long cpuNanos) {
        row.job().listener.onScores(row.index(), scores, cpuNanos);
        requestFlush(row.job());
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

    private void recordFault(StageProfile profile, ScoreFailure failure) {
        // The made-up control row may be the only one that ends or stalls the process.
        profile.isMadeUpRowHarmful |=
                failure.getCause() == ScoreFailure.Cause.FATAL || failure.getCause() == ScoreFailure.Cause.OVERDUE;
        boolean isRepeatable = profile.hasScoredRow() || !profile.isMadeUpRowHarmful;
        health.recordFailure(failure, () -> {
            if (isRepeatable) {
                profile.controlListeners.add(_ -> {});
                dispatchRuns();
            }
        });
    }

    /** A run on its thread. It counts against the cores until it ends or has an overdue call. */
    private abstract class Assignment {
        final StageProfile profile;
        final ScoreRun run;
        Processor.IsolatedThread thread = _ -> {};
        boolean detached;

        /** Whether the worker has left the run's process for the standby, so that a delay says nothing about the row. */
        boolean isSuperseded;

        final long startNanos = loop.nanoTime();
        private final long overdueNanos;
        private Cancellable watchdog = () -> {};

        Assignment(StageProfile profile, List<ByteString> payloads, long overdueNanos) {
            this.profile = profile;
            this.run = new ScoreRun(processor, profile, payloads, maxRunCpuNanos);
            this.overdueNanos = overdueNanos;
        }

        abstract void onOverdue(ScoreRun.RunningCall call);

        abstract void onFinished();

        void supersede() {
            isSuperseded = true;
        }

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
                observer.onRunEnded(
                        run.getCpuNanos(),
                        loop.nanoTime() - startNanos - (long) Math.max((double) run.getBlockedNanos(), blockedNanos));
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
            if (isSuperseded) {
                releaseRows(overdueRowIndex, overdueRowIndex);
                thread.setThrottled(true);
                return;
            }
            ScoreJob.Row row = rows.get(overdueRowIndex);
            releaseRows(overdueRowIndex, overdueRowIndex + 1);
            var call = new OverdueCall(
                    loop,
                    new OverdueCall.Key(profile.stage, row.getPayload()),
                    row.getQueryHash(),
                    runningCall,
                    thread);
            overdueCall = call;
            overdueCallByKey.put(call.key, call);
            waitForCall(call, row, profile);
            duplicateIfBlocked(call, row.job().deadlineNanos);
            if (overdueCallCount >= REPLACEMENT_OVERDUE_CALL_COUNT) {
                replaceProcess(profile.stage);
            }
        }

        @Override
        void onFinished() {
            int rowCount = run.getFinishedRowCount();
            // A scorer that throws at once does not show its cost.
            if (rowCount > 0 && run.findFailure(rowCount - 1) == null) {
                profile.recordRun(rowCount, run.getCpuNanos(), run.getWallNanos(), run.getBlockedNanos());
            }
            if (!detached) {
                releaseRows(rowCount, rowCount);
            }
            if (overdueCall == null) {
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
                health.recordSuccess();
            }
            rows.subList(firstUnstartedIndex, rows.size()).forEach(ScorerExecutor.this::requeueRow);
            rows = List.of();
        }

        private void reportOutcome(ScoreJob.Row row, int indexInRun) {
            ScoreFailure failure = run.findFailure(indexInRun);
            if (failure == null) {
                reportScores(row, run.getScores(indexInRun), run.getRowCpuNanos(indexInRun));
            } else if (failure.getCause() == ScoreFailure.Cause.UNAVAILABLE) {
                recordFault(profile, failure);
                reportFailure(row, failure);
            } else if (failure.getCause() == ScoreFailure.Cause.FATAL) {
                reportFailure(row, withCause(failure, ScoreFailure.Cause.SUSPECTED));
                pauseQuery(profile.stage, row.getQueryHash());
                profile.controlListeners.add(_ -> {});
            } else {
                profile.controlListeners.add(outcome -> reportFailure(
                        row,
                        switch (outcome) {
                            case SCORED -> failure;
                            case THREW -> withCause(failure, ScoreFailure.Cause.BROKEN);
                            case UNAVAILABLE -> withCause(failure, ScoreFailure.Cause.UNAVAILABLE);
                        }));
            }
        }
    }

    /** Scores the control row, for the failures that preceded its start. */
    private final class ControlAssignment extends Assignment {
        private final List<Consumer<ControlOutcome>> listeners;
        private Cancellable stallTimer = () -> {};

        ControlAssignment(StageProfile profile) {
            super(
                    profile,
                    List.of(profile.controlPayload),
                    profile.getOverdueNanos()
                            + 2 * profile.controlNanos
                            + (hasSandbox(profile.stage) ? CONTROL_MARGIN_NANOS : STAND_IN_CONTROL_MARGIN_NANOS));
            listeners = List.copyOf(profile.controlListeners);
            profile.controlListeners.clear();
        }

        @Override
        void supersede() {
            if (!isSuperseded) {
                profile.controlListeners.addAll(listeners);
            }
            super.supersede();
        }

        @Override
        void onOverdue(ScoreRun.RunningCall call) {
            if (isSuperseded || failOver(profile)) {
                supersede();
                thread.setThrottled(true);
                return;
            }
            profile.isStalled = true;
            exemptOverdueCalls(hasSandbox(profile.stage));
            recordFault(profile, call.failure());
            listeners.forEach(listener -> listener.accept(ControlOutcome.UNAVAILABLE));
            stallTimer = loop.schedule(health.takeStallTimeoutNanos(), () -> {
                thread.setThrottled(true);
                exemptOverdueCalls(false);
                replaceProcess(profile.stage);
            });
        }

        @Override
        void onFinished() {
            if (isSuperseded) {
                return;
            }
            ScoreFailure failure = run.findFailure(0);
            ControlOutcome outcome = failure == null
                    ? ControlOutcome.SCORED
                    : failure.getCause() == ScoreFailure.Cause.THREW
                            ? ControlOutcome.THREW
                            : ControlOutcome.UNAVAILABLE;
            if (failure == null) {
                profile.controlNanos = Math.min(run.getWallNanos(), MAX_CONTROL_SAMPLE_NANOS);
                profile.controlStartNanos = Math.max(profile.controlStartNanos, startNanos);
                health.recordSuccess();
            } else {
                recordFault(profile, failure);
            }
            if (!detached) {
                listeners.forEach(listener -> listener.accept(outcome));
                return;
            }
            profile.isStalled = false;
            exemptOverdueCalls(false);
            stallTimer.cancel();
            if (failure == null) {
                // Another control row shows whether all calls are this slow now.
                profile.controlListeners.add(_ -> {});
            }
        }
    }
}
