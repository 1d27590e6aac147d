package io.shunt.worker;

import io.shunt.protocol.Peer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The tasks of a worker in order of their due time, and their predicted CPU time. */
final class TaskQueue {
    private final Map<ActiveTask.Key, ActiveTask> taskByKey = new LinkedHashMap<>();
    private final NavigableSet<ActiveTask> runnableTasks = new TreeSet<>(ActiveTask.EARLIEST_DUE_FIRST);
    /** The tasks whose next row waits for its scores. */
    private final NavigableSet<ActiveTask> scoringTasks = new TreeSet<>(ActiveTask.EARLIEST_DUE_FIRST);

    private final Set<ActiveTask> suspendedTasks = new LinkedHashSet<>();
    private long heldBytes;
    private long screenBacklogNanos;
    private long totalBacklogNanos;
    private double weightedSweepDeadlines;

    /** Registers a task that is not yet runnable, and returns false if it is a duplicate. */
    boolean register(ActiveTask task) {
        boolean isNew = taskByKey.putIfAbsent(task.key, task) == null;
        heldBytes += isNew ? task.request.getSerializedSize() : 0;
        return isNew;
    }

    @SuppressWarnings("ReferenceEquality") // A duplicate can take the key of a cancelled task.
    boolean contains(ActiveTask task) {
        return taskByKey.get(task.key) == task;
    }

    void holdPage(ActiveTask task, int pageBytes) {
        task.pageBytes = pageBytes;
        heldBytes += pageBytes;
    }

    void makeRunnable(ActiveTask task) {
        setBacklog(task, task.estimateRemainingCpuNanos());
        (task.isFinished() || task.scores.isKnown(task.nextRowIndex) ? runnableTasks : scoringTasks).add(task);
    }

    void onScoresReceived(ActiveTask task) {
        if (scoringTasks.remove(task)) {
            makeRunnable(task);
        }
    }

    @Nullable
    ActiveTask peek() {
        return runnableTasks.isEmpty() ? null : runnableTasks.first();
    }

    /** Takes the first task for a slice. It stays registered and in the backlog. */
    void takeFirst() {
        runnableTasks.removeFirst();
    }

    /** Takes the first task out of the order, until {@link #resumeTasksOf} its coordinator. */
    void suspendFirst() {
        ActiveTask task = runnableTasks.removeFirst();
        setBacklog(task, 0);
        suspendedTasks.add(task);
        task.scores.stopScoring();
    }

    void resumeTasksOf(Peer coordinator, Consumer<ActiveTask> enqueue) {
        for (Iterator<ActiveTask> iterator = suspendedTasks.iterator(); iterator.hasNext(); ) {
            ActiveTask task = iterator.next();
            if (task.key.coordinator().equals(coordinator)) {
                iterator.remove();
                enqueue.accept(task);
            }
        }
    }

    void remove(ActiveTask.Key key) {
        ActiveTask task = taskByKey.remove(key);
        if (task != null) {
            heldBytes -= (long) task.request.getSerializedSize() + task.pageBytes;
            runnableTasks.remove(task);
            suspendedTasks.remove(task);
            scoringTasks.remove(task);
            task.scores.stopScoring();
            setBacklog(task, 0);
        }
    }

    void removeTasksOf(Peer coordinator) {
        taskByKey.keySet().stream()
                .filter(key -> key.coordinator().equals(coordinator))
                .toList()
                .forEach(this::remove);
    }

    /** Visits each task of a coordinator with the CPU time that is queued before it. */
    void forEachTaskOf(Peer coordinator, ObjLongConsumer<ActiveTask> visitor) {
        long precedingNanos = 0;
        for (ActiveTask task : taskByKey.values().stream()
                .sorted(ActiveTask.EARLIEST_DUE_FIRST)
                .toList()) {
            if (task.key.coordinator().equals(coordinator)) {
                visitor.accept(task, precedingNanos);
            }
            precedingNanos += task.backlogNanos;
        }
    }

    /** Returns the CPU time that a new task waits for, at most. */
    long getBacklogNanos(boolean sweep) {
        return sweep ? totalBacklogNanos : screenBacklogNanos;
    }

    /** Returns the mean time until the deadlines of the queued sweeps, weighted by their CPU time. */
    long getMeanSweepSlackNanos(long nowNanos) {
        long sweepBacklogNanos = totalBacklogNanos - screenBacklogNanos;
        return sweepBacklogNanos == 0 ? 0 : Math.max(0, (long) (weightedSweepDeadlines / sweepBacklogNanos) - nowNanos);
    }

    /** Returns the CPU time of the runnable tasks that precede {@code task}. */
    long sumBacklogBefore(ActiveTask task) {
        long precedingNanos = 0;
        for (ActiveTask other : runnableTasks.headSet(task, false)) {
            precedingNanos += other.backlogNanos;
        }
        for (ActiveTask other : scoringTasks.headSet(task, false)) {
            precedingNanos += other.backlogNanos;
        }
        return precedingNanos;
    }

    long getHeldBytes() {
        return heldBytes;
    }

    int size() {
        return taskByKey.size();
    }

    private void setBacklog(ActiveTask task, long backlogNanos) {
        long changeNanos = backlogNanos - task.backlogNanos;
        task.backlogNanos = backlogNanos;
        totalBacklogNanos += changeNanos;
        if (!task.request.getSweep()) {
            screenBacklogNanos += changeNanos;
        } else if (totalBacklogNanos == screenBacklogNanos) {
            weightedSweepDeadlines = 0; // Discards the rounding errors.
        } else {
            weightedSweepDeadlines += (double) changeNanos * task.getDeadlineNanos();
        }
    }
}
