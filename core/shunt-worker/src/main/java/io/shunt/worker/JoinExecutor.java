package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Processor;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Joins the rows of tasks in slices, the earliest due first. */
final class JoinExecutor {
    /** Each slice costs a poll, but a more urgent task has to wait for it. */
    private static final long SLICE_WALL_NANOS = MILLISECONDS.toNanos(5);

    private static final long MAX_SLICE_CPU_NANOS = MICROSECONDS.toNanos(2_500);
    /** A waiting sweep gets one slice in this many, so that screens cannot starve it. */
    private static final int SLICES_PER_WAITING_SWEEP = 8;

    private final EventLoop loop;
    private final Processor processor;
    private final LoadEstimator estimator;
    private final long joinCostNanos;
    private final Predicate<ActiveTask> isActive;
    private final Consumer<ActiveTask> onEnded;
    private final NavigableSet<ActiveTask> queue = new TreeSet<>(ActiveTask::compareDueTimes);

    private final CostlyRows costlyRows;

    /** The CPU time that the unjoined rows in {@link #queue} usually take. */
    private long queuedWorkNanos;

    private int runningSliceCount;
    private int screenSliceCount;
    private boolean startScheduled;

    /** {@code onEnded} gets each task that is joined, has reached its time limit or has expired. */
    JoinExecutor(
            EventLoop loop,
            Processor processor,
            LoadEstimator estimator,
            long joinCostNanos,
            Predicate<ActiveTask> isActive,
            Consumer<ActiveTask> onEnded) {
        costlyRows = new CostlyRows(loop, processor, estimator, joinCostNanos, this::resumeTask);
        this.loop = loop;
        this.processor = processor;
        this.estimator = estimator;
        this.joinCostNanos = joinCostNanos;
        this.isActive = isActive;
        this.onEnded = onEnded;
    }

    void submit(ActiveTask task) {
        addToQueue(task);
        scheduleStart();
    }

    /** Predicts the wall time of the queued joins. The tasks whose slices are running do not count. */
    long predictBacklogNanos() {
        return (long) (queuedWorkNanos / estimator.getJoinSpeed(loop.nanoTime()) / processor.getParallelism());
    }

    private void addToQueue(ActiveTask task) {
        queue.add(task);
        queuedWorkNanos += task.getUnjoinedWorkNanos();
    }

    private void removeFromQueue(ActiveTask task) {
        if (queue.remove(task)) {
            queuedWorkNanos -= task.getUnjoinedWorkNanos();
        }
    }

    void remove(ActiveTask task) {
        costlyRows.remove(task);
        removeFromQueue(task);
    }

    /** Starts slices after the input that has already arrived, which can hold cancellations and more urgent tasks. */
    private void scheduleStart() {
        if (!startScheduled && runningSliceCount < processor.getParallelism() && !queue.isEmpty()) {
            startScheduled = true;
            long runnableSinceNanos = loop.nanoTime();
            loop.execute(() -> {
                startScheduled = false;
                startSlices(runnableSinceNanos);
            });
        }
    }

    private void startSlices(long runnableSinceNanos) {
        while (runningSliceCount < processor.getParallelism() && !queue.isEmpty()) {
            ActiveTask task = takeTask();
            long nowNanos = loop.nanoTime();
            if (nowNanos >= task.deadlineNanos) {
                onEnded.accept(task);
                continue;
            }
            long targetCpuNanos =
                    Math.clamp((long) (SLICE_WALL_NANOS * estimator.getJoinSpeed(nowNanos)), 1, MAX_SLICE_CPU_NANOS);
            var slice = new JoinSlice(task, processor, joinCostNanos, targetCpuNanos);
            runningSliceCount++;
            processor.run(
                    slice,
                    Math.min(MAX_SLICE_CPU_NANOS, task.getUnjoinedWorkNanos()),
                    () -> finishSlice(task, slice, runnableSinceNanos));
        }
    }

    private ActiveTask takeTask() {
        ActiveTask task = queue.first();
        if (task.request.getSweep() || queue.size() == 1) {
            screenSliceCount = 0;
        } else if (++screenSliceCount % SLICES_PER_WAITING_SWEEP == 0) {
            task = queue.stream()
                    .filter(other -> other.request.getSweep())
                    .findFirst()
                    .orElse(task);
        }
        removeFromQueue(task);
        return task;
    }

    private void resumeTask(ActiveTask task) {
        if (isActive.test(task) && !task.isJoinOver()) {
            submit(task);
        } else {
            onEnded.accept(task);
        }
    }

    private void finishSlice(ActiveTask task, JoinSlice slice, long runnableSinceNanos) {
        runningSliceCount--;
        long nowNanos = loop.nanoTime();
        estimator.recordJoin(slice.getWorkNanos(), slice.getCpuNanos(), nowNanos - runnableSinceNanos, nowNanos);
        task.joinNanos += nowNanos - runnableSinceNanos;
        if (isActive.test(task) && slice.hasCostlyRow()) {
            costlyRows.submit(task);
            scheduleStart();
        } else if (isActive.test(task) && !task.isJoinOver()) {
            // The loop has just polled for input, and has nothing to flush.
            addToQueue(task);
            startSlices(nowNanos);
        } else {
            onEnded.accept(task);
            scheduleStart();
        }
    }
}
