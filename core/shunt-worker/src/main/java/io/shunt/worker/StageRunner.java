package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.EventLoop;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Peer;
import io.shunt.protocol.Processor;
import io.shunt.protocol.RuleVersions;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.worker.scoring.ScorerExecutor;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Runs the queue's tasks in slices, and reports their output and this worker's load to the coordinators. */
final class StageRunner {
    /** Finished rows wait this long for others to share their message. */
    private static final long CHUNK_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    /** A task runs only while its coordinator was heard from this recently, since a dead one may close no connection. */
    private static final long LEASE_NANOS = MILLISECONDS.toNanos(80);

    /** The rows of a longer slice are reported even if their task was cancelled meanwhile. */
    private static final long MIN_SALVAGED_CPU_NANOS = MILLISECONDS.toNanos(5);

    /** Each slice costs a poll and a packet for each of its coordinators, but a more urgent task has to wait for it. */
    private static final long SLICE_WALL_NANOS = MILLISECONDS.toNanos(5);

    private static final long MIN_SLICE_CPU_NANOS = MICROSECONDS.toNanos(500);
    private static final long MAX_SLICE_CPU_NANOS = MICROSECONDS.toNanos(2_500);

    private final Map<Peer, Long> heardAtNanosByCoordinator = new HashMap<>();
    private final EventLoop loop;
    private final WorkerSettings settings;
    private final Processor processor;
    private final ScorerExecutor scorerExecutor;
    private final @Nullable RuleVersions ruleVersions;
    private final TaskQueue queue;
    private final LoadEstimator estimator;
    private final LongAdder expiredTasks;
    private int runningSliceCount;
    private boolean startScheduled;
    private boolean wasSweepScoredLast;
    private long sampledUntilNanos;

    StageRunner(
            NodeContext context,
            WorkerSettings settings,
            Processor processor,
            ScorerExecutor scorerExecutor,
            @Nullable RuleVersions ruleVersions,
            TaskQueue queue,
            LoadEstimator estimator) {
        this.loop = context.loop();
        this.settings = settings;
        this.processor = processor;
        this.scorerExecutor = scorerExecutor;
        this.ruleVersions = ruleVersions;
        this.queue = queue;
        this.estimator = estimator;
        this.expiredTasks = context.metrics().getCounter("tasks_expired_total");
        scorerExecutor.setRunObserver((cpuNanos, wallNanos) -> recordWork(cpuNanos, wallNanos, wasSweepScoredLast));
    }

    void renewLease(Peer coordinator, long nowNanos) {
        heardAtNanosByCoordinator.put(coordinator, nowNanos);
        queue.resumeTasksOf(coordinator, this::enqueue);
        scheduleStart();
    }

    void removeCoordinator(Peer coordinator) {
        heardAtNanosByCoordinator.remove(coordinator);
        queue.removeTasksOf(coordinator);
    }

    void enqueue(ActiveTask task) {
        if (!task.scores.isShipped(task.payloads.size() - 1)) {
            task.scores.startScoring(
                    scorerExecutor,
                    () -> wasSweepScoredLast = task.request.getSweep(),
                    () -> onScoresReceived(task),
                    () -> expireTask(task));
        }
        queue.makeRunnable(task);
        scheduleStart();
    }

    private void onScoresReceived(ActiveTask task) {
        if (queue.contains(task)) {
            queue.onScoresReceived(task);
            startSlices(loop.nanoTime());
        } else if (!task.isInSlice
                && !task.isFinished()
                && task.scores.isKnown(task.nextRowIndex)
                && task.scores.getOutcome(task.nextRowIndex).cpuNanos() > MIN_SALVAGED_CPU_NANOS
                && task.matcher == null) {
            Slice slice = new Slice(settings, processor, MAX_SLICE_CPU_NANOS);
            slice.tasks.add(task);
            slice.run();
            report(task, loop.nanoTime(), 0, describeLoad());
        }
    }

    /** Scoring and joins overlap, so on one core the time that an earlier sample covered does not count again. */
    private void recordWork(long cpuNanos, long wallNanos, boolean sweep) {
        long nowNanos = loop.nanoTime();
        estimator.recordSlice(
                nowNanos,
                cpuNanos,
                processor.getParallelism() == 1 ? Math.min(wallNanos, nowNanos - sampledUntilNanos) : wallNanos,
                sweep);
        sampledUntilNanos = cpuNanos > 0 ? nowNanos : sampledUntilNanos;
    }

    /** Sends the task's unsent output. */
    void report(ActiveTask task, long nowNanos, long remainingNanos, WorkerLoad load) {
        TaskOutput.Builder output = task.output
                .setTaskId(task.request.getId())
                .setLoad(load)
                .setElapsedNanos(nowNanos - task.arrivalNanos)
                .setRemainingNanos(remainingNanos)
                .setPageId(task.pageId);
        if (task.matcher != null && output.getRowCount() > 0) {
            output.setRuleVersion(task.request.getRuleVersion()).setContentHash(task.request.getContentHash());
        }
        task.key
                .coordinator()
                .send(Envelope.newBuilder()
                        .setExecution(ExecutionMessage.newBuilder().setOutput(output))
                        .build());
        task.output = TaskOutput.newBuilder().setFirstRowIndex(task.nextRowIndex);
        task.reportedAtNanos = nowNanos;
    }

    WorkerLoad describeLoad() {
        long overrunNanos = estimator.estimateOverrunCpuNanos();
        WorkerLoad.Builder load = estimator
                .describeLoad()
                .setScreenBacklogNanos(queue.getBacklogNanos(false) + overrunNanos)
                .setTotalBacklogNanos(queue.getBacklogNanos(true) + overrunNanos)
                .setMeanSweepSlackNanos(queue.getMeanSweepSlackNanos(loop.nanoTime()));
        if (ruleVersions != null) {
            load.setNewestRuleVersion(ruleVersions.getNewestVersion())
                    .setRuleVersionMask(ruleVersions.getVersionMask());
        }
        return load.build();
    }

    /** Starts slices after the input that has already arrived, which can hold cancellations and more urgent tasks. */
    private void scheduleStart() {
        if (!startScheduled && runningSliceCount < processor.getParallelism() && queue.peek() != null) {
            startScheduled = true;
            long runnableSinceNanos = loop.nanoTime();
            loop.execute(() -> {
                startScheduled = false;
                startSlices(runnableSinceNanos);
            });
        }
    }

    private void startSlices(long runnableSinceNanos) {
        while (runningSliceCount < processor.getParallelism()) {
            Slice slice = new Slice(
                    settings,
                    processor,
                    Math.clamp(
                            (long) (SLICE_WALL_NANOS * estimator.getSpeed()),
                            MIN_SLICE_CPU_NANOS,
                            MAX_SLICE_CPU_NANOS));
            long estimatedCpuNanos = fillSlice(slice, loop.nanoTime());
            if (slice.tasks.isEmpty()) {
                return;
            }
            if (++runningSliceCount == processor.getParallelism()) {
                estimator.recordThreadsBusy(loop.nanoTime() + 2 * SLICE_WALL_NANOS);
            }
            if (slice.joinsRows()) {
                processor.run(slice, estimatedCpuNanos, () -> finishSlice(slice, runnableSinceNanos));
            } else {
                slice.run();
                finishSlice(slice, loop.nanoTime());
            }
        }
    }

    private long fillSlice(Slice slice, long nowNanos) {
        long estimatedCpuNanos = 0;
        for (ActiveTask task = queue.peek();
                task != null && estimatedCpuNanos < slice.targetCpuNanos;
                task = queue.peek()) {
            if (nowNanos >= task.getDeadlineNanos()) {
                expireTask(task);
            } else if (nowNanos - heardAtNanosByCoordinator.getOrDefault(task.key.coordinator(), 0L) > LEASE_NANOS) {
                suspend(task, nowNanos);
            } else if (!slice.tasks.isEmpty() && slice.tasks.getFirst().request.getSweep() != task.request.getSweep()) {
                break;
            } else {
                queue.takeFirst();
                task.isInSlice = true;
                slice.tasks.add(task);
                estimatedCpuNanos += task.backlogNanos;
            }
        }
        return estimatedCpuNanos;
    }

    private void expireTask(ActiveTask task) {
        queue.remove(task.key);
        expiredTasks.increment();
    }

    private void suspend(ActiveTask task, long nowNanos) {
        long remainingNanos = estimator.predictFinishNanos(0, task.backlogNanos, task.request.getSweep());
        queue.suspendFirst();
        task.output.setSuspended(true);
        report(task, nowNanos, remainingNanos, describeLoad());
        if (!task.hasExpiryTimer) {
            task.hasExpiryTimer = true;
            ActiveTask.Key key = task.key;
            loop.schedule(task.getDeadlineNanos() - nowNanos, () -> queue.remove(key));
        }
    }

    private void finishSlice(Slice slice, long runnableSinceNanos) {
        runningSliceCount--;
        long nowNanos = loop.nanoTime();
        recordWork(
                slice.getCpuNanos(),
                nowNanos - runnableSinceNanos,
                slice.tasks.getFirst().request.getSweep());
        for (Iterator<ActiveTask> tasks = slice.tasks.iterator(); tasks.hasNext(); ) {
            ActiveTask task = tasks.next();
            task.isInSlice = false;
            if (!queue.contains(task)) {
                tasks.remove();
                // A row that is so costly that it was moved away would be moved away from each later worker too.
                if (slice.getCpuNanos() > MIN_SALVAGED_CPU_NANOS && task.output.getRowCount() > 0) {
                    report(task, nowNanos, 0, describeLoad());
                }
            }
        }
        for (ActiveTask task : slice.tasks) {
            if (task.isFinished()) {
                queue.remove(task.key);
            } else {
                queue.makeRunnable(task);
            }
        }
        WorkerLoad load = describeLoad();
        for (ActiveTask task : slice.tasks) {
            if (task.isFinished()) {
                report(task, nowNanos, 0, load);
            } else if (nowNanos - task.reportedAtNanos >= getChunkIntervalNanos(task, nowNanos)) {
                report(
                        task,
                        nowNanos,
                        estimator.predictFinishNanos(
                                queue.sumBacklogBefore(task), task.backlogNanos, task.request.getSweep()),
                        load);
            }
        }
        scheduleStart();
    }

    /** The chunks of a wide sweep would otherwise be most of its coordinator's packets. */
    private static long getChunkIntervalNanos(ActiveTask task, long nowNanos) {
        return Math.max(CHUNK_INTERVAL_NANOS, task.request.getSweep() ? task.getReportIntervalNanos(nowNanos) : 0);
    }
}
