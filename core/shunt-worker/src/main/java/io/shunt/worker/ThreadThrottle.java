package io.shunt.worker;

import io.shunt.protocol.runtime.OwnTime;
import io.shunt.protocol.runtime.Processor;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits threads to a fiftieth of one core together, by suspending them for the rest of the time. A low priority would not
 * do: under a CPU quota, a thread on an otherwise idle core still uses up the time of the whole process. The threads keep
 * running a little, so that they release their locks and end.
 */
public final class ThreadThrottle {
    private static final long RUNNING_MILLIS = 1;
    private static final long SUSPENDED_MILLIS_PER_THREAD = 49;

    /** Bounds the wait for a lock that a suspended thread holds, at the price of more CPU time if many threads spin. */
    private static final long MAX_SUSPENDED_MILLIS = 1_000;

    private final Set<SuspendableThread> throttledThreads = new LinkedHashSet<>();
    private boolean cycling;

    /** One use of a pooled thread. It can be throttled only between {@link #open} and {@link #close}. */
    public final class Lease implements Processor.IsolatedThread {
        private @Nullable SuspendableThread thread;

        private @Nullable OwnTime ownTime;

        @Override
        public long sampleOwnNanos() {
            Thread sampled;
            synchronized (ThreadThrottle.this) {
                sampled = thread;
            }
            ownTime = ownTime == null ? new OwnTime() : ownTime;
            return sampled == null
                    ? 0
                    : ownTime.addSample(
                            System.nanoTime(),
                            ManagementFactory.getThreadMXBean().getThreadCpuTime(sampled.threadId()),
                            sampled.getState() != Thread.State.RUNNABLE);
        }

        public void open(SuspendableThread currentThread) {
            synchronized (ThreadThrottle.this) {
                thread = currentThread;
            }
        }

        public void close() {
            synchronized (ThreadThrottle.this) {
                setThrottled(false);
                thread = null;
            }
        }

        @Override
        public void setThrottled(boolean throttled) {
            synchronized (ThreadThrottle.this) {
                if (thread != null && throttled) {
                    addThread(thread);
                } else if (throttledThreads.remove(thread)) {
                    ThreadThrottle.this.notifyAll();
                }
            }
        }
    }

    private synchronized void addThread(SuspendableThread thread) {
        throttledThreads.add(thread);
        if (!cycling) {
            cycling = true;
            Thread.ofPlatform().name("scorer-throttle").daemon().start(this::runCycles);
        }
    }

    private void runCycles() {
        try {
            while (suspendThreadsOnce()) {
                Thread.sleep(RUNNING_MILLIS);
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("the throttle's thread was interrupted", e);
        }
    }

    /** Returns false if no thread is throttled. */
    @SuppressWarnings("WaitNotInLoop") // An early wake-up only shortens one cycle.
    private synchronized boolean suspendThreadsOnce() throws InterruptedException {
        cycling = !throttledThreads.isEmpty();
        if (!cycling) {
            return false;
        }
        List<SuspendableThread> threads = List.copyOf(throttledThreads);
        int runnableCount = 0;
        for (SuspendableThread thread : threads) {
            runnableCount += thread.getState() == Thread.State.RUNNABLE ? 1 : 0;
            thread.setSuspended(true);
        }
        try {
            wait(Math.min(MAX_SUSPENDED_MILLIS, SUSPENDED_MILLIS_PER_THREAD * Math.max(1, runnableCount)));
        } finally {
            for (SuspendableThread thread : threads) {
                thread.setSuspended(false);
            }
        }
        return true;
    }
}
