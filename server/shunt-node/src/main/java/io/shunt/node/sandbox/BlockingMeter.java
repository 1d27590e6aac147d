package io.shunt.node.sandbox;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures for how long the calls of one thread block. Unlike the elapsed time less the CPU time, that excludes the wait
 * for a core, which only Linux reports. Elsewhere it measures 0. It also excludes what may be a wait for another
 * call's lock, since further threads would only lengthen that.
 */
final class BlockingMeter {
    /** Its second field is the time that the calling thread has spent in a run queue. */
    private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

    /** A shorter wait is not worth a read of that file. */
    private static final long MIN_WAIT_NANOS = MILLISECONDS.toNanos(1);

    /** The wait for a core since the last read counts against a call, so this bounds the error. */
    private static final long MAX_SAMPLE_AGE_NANOS = MILLISECONDS.toNanos(2);

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** The CPU time of all finished calls in this process. */
    private static final AtomicLong FINISHED_CPU_NANOS = new AtomicLong();

    private boolean isSupported = true;
    private long runQueueNanos;
    private long sampledAtNanos = System.nanoTime() - MAX_SAMPLE_AGE_NANOS;
    private long callStartNanos;
    private long startFinishedCpuNanos;
    private long monitorWaitCount;

    void startCall() {
        if (System.nanoTime() - sampledAtNanos >= MAX_SAMPLE_AGE_NANOS) {
            sampleWaits();
        }
        startFinishedCpuNanos = FINISHED_CPU_NANOS.get();
        callStartNanos = System.nanoTime();
    }

    /** Returns the blocked time of the call, which has used {@code cpuNanos}. */
    long finishCall(long cpuNanos) {
        long allCallsCpuNanos = FINISHED_CPU_NANOS.addAndGet(cpuNanos) - startFinishedCpuNanos;
        long waitNanos = System.nanoTime() - callStartNanos - allCallsCpuNanos;
        if (waitNanos < MIN_WAIT_NANOS) {
            return 0;
        }
        long previousNanos = runQueueNanos;
        long previousWaitCount = monitorWaitCount;
        sampleWaits();
        return isSupported && monitorWaitCount == previousWaitCount
                ? Math.max(0, waitNanos - (runQueueNanos - previousNanos))
                : 0;
    }

    private void sampleWaits() {
        try {
            if (isSupported) {
                String text = Files.readString(SCHEDULER_STATISTICS).strip();
                runQueueNanos = Long.parseLong(text.split(" ", -1)[1]);
                // A kernel that does not collect the statistics reports zeros.
                isSupported = !text.equals("0 0 0");
            }
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
            isSupported = false;
        }
        monitorWaitCount =
                THREADS.getThreadInfo(Thread.currentThread().threadId()).getBlockedCount();
        sampledAtNanos = System.nanoTime();
    }
}
