package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.IoEventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link EventLoop} on one thread that also does the socket I/O. Each iteration polls for input, fires the due
 * timers, runs the submitted tasks, and flushes the connections that were written to.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);
    private static final long CLOCK_ORIGIN_NANOS = Math.min(0, System.nanoTime());
    private static final long MAX_WAIT_NANOS = SECONDS.toNanos(60);

    /** Timers wait for another poll if the last one may be older than this, because the thread stalled since. */
    private static final long MAX_POLL_AGE_NANOS = MILLISECONDS.toNanos(2);

    /** A flush takes up to 50 us on a virtual machine, and a sweep writes to hundreds of connections. */
    private static final int FLUSH_BATCH_SIZE = 12;

    private static final long CYCLE_WINDOW_NANOS = SECONDS.toNanos(30);

    private final Thread thread;
    private final ManualIoEventLoop ioLoop;
    private final ReceiveBuffers receiveBuffers = new ReceiveBuffers();
    private final RandomGenerator random = new SplittableRandom();
    private final TreeSet<Timer> timers = new TreeSet<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> crossThreadTasks = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> flushes = new ArrayDeque<>();
    private final Queue<Runnable> deferredFlushes = new ArrayDeque<>();
    private final LongAdder errorCount;
    private volatile boolean closed;
    private long nextTimerSequence;
    private boolean timersDeferred;
    private long cycleStartNanos = -1;
    private long inputDeferredUntilNanos;
    private long busyNanos;
    private long cycleWindowIndex;
    private long maxCycleNanos;
    private long previousMaxCycleNanos;

    /** Starts the thread, which is a daemon. */
    public NettyEventLoop(String threadName, Metrics metrics) {
        errorCount = metrics.getCounter("event_loop_errors_total");
        metrics.registerGauge(
                "event_loop_max_cycle_seconds", () -> Math.max(maxCycleNanos, previousMaxCycleNanos) / 1e9);
        thread = new FastThreadLocalThread(this::runUntilClosed, threadName);
        thread.setDaemon(true);
        ioLoop = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory()) {
            @Override
            protected boolean canBlock() {
                return crossThreadTasks.isEmpty() && !closed;
            }
        };
        thread.start();
    }

    /** Converts a value of {@link System#nanoTime} to the clock of {@link #nanoTime}. */
    public static long convertSystemTime(long systemNanos) {
        return systemNanos - CLOCK_ORIGIN_NANOS;
    }

    @Override
    public long nanoTime() {
        return convertSystemTime(System.nanoTime());
    }

    @Override
    public long wallTimeMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        if (!isLoopThread()) {
            throw new IllegalStateException("schedule was called by thread=%s, expected thread=%s"
                    .formatted(Thread.currentThread().getName(), thread.getName()));
        }
        Timer timer = new Timer(nanoTime() + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), nextTimerSequence++, task);
        timers.add(timer);
        return () -> timers.remove(timer);
    }

    @Override
    public void execute(Runnable task) {
        if (isLoopThread()) {
            tasks.add(task);
        } else {
            crossThreadTasks.add(task);
            ioLoop.wakeup();
            LockSupport.unpark(thread);
        }
    }

    @Override
    public void deferInput(long untilNanos) {
        inputDeferredUntilNanos = untilNanos;
    }

    @Override
    public long getBusyNanos() {
        return busyNanos;
    }

    @Override
    public long getCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public void consumeCpu(long cpuNanos) {
        long endNanos = getCpuNanos() + cpuNanos;
        while (getCpuNanos() < endNanos) {
            Thread.onSpinWait();
        }
    }

    /**
     * Runs the tasks that were already submitted, closes every socket and drops the timers. A call from another thread
     * waits until that is done.
     */
    @Override
    public void close() {
        execute(() -> closed = true);
        if (!isLoopThread()) {
            ioLoop.terminationFuture().awaitUninterruptibly();
        }
    }

    /** Returns the Netty view of this loop, on which channels are registered. */
    public IoEventLoop getIoLoop() {
        return ioLoop;
    }

    ReceiveBuffers getReceiveBuffers() {
        return receiveBuffers;
    }

    /** Runs {@code flush} at the end of this iteration, or of a following one if there are many. */
    void scheduleFlush(Runnable flush) {
        flushes.add(flush);
    }

    /** Marks the end of the wait for input, which is where a cycle starts. */
    void onInput(long nowNanos) {
        if (cycleStartNanos < 0) {
            cycleStartNanos = nowNanos;
        }
    }

    /** Logs and counts a failure of a handler. The JVM's own errors, such as a full heap, go to the thread's handler. */
    void reportError(Throwable error) {
        errorCount.increment();
        LOG.error("A handler failed on thread={}", thread.getName(), error);
        if (error instanceof OutOfMemoryError) {
            thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
        }
    }

    private boolean isLoopThread() {
        return ioLoop.inEventLoop();
    }

    private void runUntilClosed() {
        while (!closed) {
            runIteration();
        }
        var termination = ioLoop.shutdownGracefully(0, 0, SECONDS);
        while (!termination.isDone()) {
            ioLoop.runNow();
        }
        receiveBuffers.release();
    }

    private void runIteration() {
        long pollStartNanos = nanoTime();
        long waitNanos = computeWaitNanos(pollStartNanos);
        cycleStartNanos = -1;
        if (waitNanos > 0 && pollStartNanos < inputDeferredUntilNanos) {
            LockSupport.parkNanos(Math.min(waitNanos, inputDeferredUntilNanos - pollStartNanos));
            pollStartNanos = nanoTime();
            waitNanos = 0;
            onInput(pollStartNanos);
        }
        if (waitNanos > 0) {
            ioLoop.run(waitNanos);
        } else if (pollStartNanos >= inputDeferredUntilNanos || !tasks.isEmpty()) {
            ioLoop.runNow();
        }
        long nowNanos = nanoTime();
        // A poll without input lasted until its timeout, unless another thread ended it.
        boolean timedOut = cycleStartNanos < 0 && waitNanos > 0 && nowNanos >= pollStartNanos + waitNanos;
        onInput(nowNanos);
        fireTimers(timedOut ? pollStartNanos + waitNanos : pollStartNanos, nowNanos);
        runTasks();
        runFlushes();
        recordCycle();
    }

    /** Defers most of a wide fan-out, so that the input and the replies of later iterations can pass it. */
    private void runFlushes() {
        for (int count = 0; !flushes.isEmpty() && (count < FLUSH_BATCH_SIZE || closed); count++) {
            runGuarded(flushes.remove());
        }
        while (!flushes.isEmpty()) {
            deferredFlushes.add(flushes.remove());
        }
        int batchSize = closed ? Integer.MAX_VALUE : Math.max(FLUSH_BATCH_SIZE, deferredFlushes.size() / 16);
        for (int count = 0; !deferredFlushes.isEmpty() && count < batchSize; count++) {
            runGuarded(deferredFlushes.remove());
        }
    }

    private long computeWaitNanos(long nowNanos) {
        if (!tasks.isEmpty() || !flushes.isEmpty() || !deferredFlushes.isEmpty()) {
            return 0;
        }
        return timers.isEmpty()
                ? MAX_WAIT_NANOS
                : Math.min(MAX_WAIT_NANOS, timers.first().dueNanos() - nowNanos);
    }

    /**
     * Fires the due timers while the input is fresh. They are deferred for at most one iteration at a time, so a
     * saturated loop does not starve them.
     *
     * @param polledNanos all input that arrived before this time was read
     */
    private void fireTimers(long polledNanos, long nowNanos) {
        long overdueNanos = timersDeferred ? polledNanos : -1;
        timersDeferred = false;
        while (!timers.isEmpty() && timers.first().dueNanos() <= nowNanos) {
            if (timers.first().dueNanos() > overdueNanos && nanoTime() - polledNanos > MAX_POLL_AGE_NANOS) {
                timersDeferred = true;
                return;
            }
            runGuarded(timers.removeFirst().task());
        }
    }

    private void runTasks() {
        for (Runnable task = crossThreadTasks.poll(); task != null; task = crossThreadTasks.poll()) {
            tasks.add(task);
        }
        for (int remainingCount = tasks.size(); remainingCount > 0; remainingCount--) {
            runGuarded(tasks.remove());
        }
    }

    private void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            reportError(e);
        }
    }

    /** Keeps the longest cycle of the current and the previous window. */
    private void recordCycle() {
        long nowNanos = nanoTime();
        if (nowNanos / CYCLE_WINDOW_NANOS != cycleWindowIndex) {
            cycleWindowIndex = nowNanos / CYCLE_WINDOW_NANOS;
            previousMaxCycleNanos = maxCycleNanos;
            maxCycleNanos = 0;
        }
        maxCycleNanos = Math.max(maxCycleNanos, nowNanos - cycleStartNanos);
        busyNanos += nowNanos - cycleStartNanos;
    }

    private record Timer(long dueNanos, long sequence, Runnable task) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }
}
