package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs actions one at a time on a thread of their own, and replaces that thread when an action blocks. So
 * actions that never block never overlap. See journal/decisions/blocking-actions.md.
 */
final class ActionThreads implements ActionExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(ActionThreads.class);
    private static final int MAX_BLOCKED_THREAD_COUNT = 1_000;

    /** Samples are counted, not timed, because a pause of the process is no sign that an action blocks. */
    private static final int BLOCKED_SAMPLE_COUNT = 5;

    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    /** An action that computes for longer blocks the others as one that waits does. */
    private static final long MAX_ACTION_CPU_NANOS = MILLISECONDS.toNanos(100);

    private record Action(Runnable task, boolean isRepeatable) {}

    private final EventLoop monitorLoop;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition actionQueued = lock.newCondition();
    private final Deque<Action> queue = new ArrayDeque<>();
    private volatile int queuedCount;
    private Runner runner = new Runner();
    private int blockedThreadCount;
    private boolean isMonitoring;
    private boolean isClosed;

    // Only the monitor's loop uses these.
    private @Nullable Action sampledAction;
    private long sampledActionCpuNanos;
    private int blockedSampleCount;

    /** {@code monitorLoop} must not run actions, and must stay open until {@link #close} has returned. */
    ActionThreads(EventLoop monitorLoop) {
        this.monitorLoop = monitorLoop;
        runner.start();
    }

    @Override
    public void executeCompletion(Runnable completion) {
        submitAction(new Action(completion, /* isRepeatable= */ true));
    }

    @Override
    public void execute(Runnable action) {
        submitAction(new Action(action, /* isRepeatable= */ false));
    }

    @Override
    public boolean isInAction() {
        return Thread.currentThread() instanceof Runner current
                && current.getOwner().equals(this);
    }

    @Override
    public int getQueuedCount() {
        return queuedCount;
    }

    @Override
    public void close() {
        CompletableFuture<Boolean> drained = new CompletableFuture<>();
        execute(() -> drained.complete(true));
        drained.join();
        lock.lock();
        try {
            isClosed = true;
            actionQueued.signal();
        } finally {
            lock.unlock();
        }
    }

    private void submitAction(Action action) {
        lock.lock();
        try {
            if (!isClosed) {
                queue.add(action);
                queuedCount = queue.size();
                actionQueued.signal();
                if (!isMonitoring) {
                    isMonitoring = true;
                    monitorLoop.execute(this::scheduleSample);
                }
                return;
            }
        } finally {
            lock.unlock();
        }
        action.task().run();
    }

    private void scheduleSample() {
        monitorLoop.schedule(SAMPLE_INTERVAL_NANOS, this::sampleRunner);
    }

    private void sampleRunner() {
        // Only this thread replaces the runner. The sample needs no lock, for which the runner would wait.
        Action action = runner.currentAction;
        boolean isBlocked = action != null && recordSample(action);
        lock.lock();
        try {
            if (isBlocked && !isClosed && runner.isRunning(action) && blockedThreadCount < MAX_BLOCKED_THREAD_COUNT) {
                replaceRunner();
            }
            isMonitoring = !queue.isEmpty() || runner.currentAction != null;
            if (isMonitoring) {
                scheduleSample();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Returns whether {@code action} blocks. Short waits of several actions do not add up, because those may rely on not overlapping. */
    @SuppressWarnings("ReferenceEquality") // The same task can be submitted twice.
    private boolean recordSample(Action action) {
        ThreadProbe probe = runner.probe;
        if (probe == null) {
            return false;
        }
        long cpuNanos = probe.getCpuNanos();
        if (action != sampledAction) {
            sampledAction = action;
            sampledActionCpuNanos = cpuNanos;
            blockedSampleCount = 0;
        }
        blockedSampleCount = probe.isWaiting() ? blockedSampleCount + 1 : 0;
        return blockedSampleCount >= BLOCKED_SAMPLE_COUNT || cpuNanos - sampledActionCpuNanos > MAX_ACTION_CPU_NANOS;
    }

    private void replaceRunner() {
        Action blockedAction = runner.currentAction;
        if (blockedAction != null && blockedAction.isRepeatable()) {
            // Completing a future again starts its remaining dependent actions, which must precede a higher rule
            // version.
            queue.addFirst(new Action(blockedAction.task(), /* isRepeatable= */ true));
        }
        Runner replacement = new Runner();
        replacement.start();
        runner = replacement;
        blockedThreadCount++;
    }

    private final class Runner extends Thread {
        private volatile @Nullable Action currentAction;
        private volatile @Nullable ThreadProbe probe;

        Runner() {
            super("shunt-client-actions");
            setDaemon(true);
        }

        ActionThreads getOwner() {
            return ActionThreads.this;
        }

        @SuppressWarnings("ReferenceEquality") // The same task can be submitted twice.
        boolean isRunning(@Nullable Action action) {
            return currentAction == action;
        }

        @Override
        public void run() {
            probe = ThreadProbe.createForCurrentThread();
            for (Action action = takeAction(); action != null; action = takeAction()) {
                try {
                    action.task().run();
                } catch (RuntimeException | Error e) {
                    LOG.error("An action failed on thread={}", getName(), e);
                }
                // An action's interrupt status must not reach the next one.
                var _ = Thread.interrupted();
            }
        }

        /** Returns null once this thread was replaced, or the executor is closed. */
        private @Nullable Action takeAction() {
            currentAction = null;
            lock.lock();
            try {
                if (!equals(runner)) {
                    blockedThreadCount--;
                    return null;
                }
                while (queue.isEmpty() && !isClosed) {
                    actionQueued.awaitUninterruptibly();
                }
                Action action = queue.poll();
                currentAction = action;
                queuedCount = queue.size();
                return action;
            } finally {
                lock.unlock();
            }
        }
    }
}
