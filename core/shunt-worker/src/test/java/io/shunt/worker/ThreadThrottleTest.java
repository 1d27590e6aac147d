package io.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ThreadThrottleTest {
    private final ThreadThrottle.Lease lease = new ThreadThrottle().new Lease();
    private final AtomicLong iterationCount = new AtomicLong();
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final SuspendableThread thread = new SuspendableThread(this::spinUntilStopped, "spinner");

    @BeforeEach
    void startThread() throws InterruptedException {
        thread.start();
        awaitProgress();
    }

    @AfterEach
    void stopThread() throws InterruptedException {
        stopped.set(true);
        assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
    }

    @Test
    void suspendedThreadMakesNoProgressAndDoesNotBlockACollection() throws InterruptedException {
        thread.setSuspended(true);
        long expectedCount = iterationCount.get();
        System.gc();
        Thread.sleep(50);
        assertThat(iterationCount).hasValue(expectedCount);

        thread.setSuspended(false);
        awaitProgress();
    }

    @Test
    void throttledThreadGetsASmallShareOfACoreAndStillEnds() throws InterruptedException {
        lease.setThrottled(true);
        Thread.sleep(200);
        long startCpuNanos = getCpuNanos();
        long startNanos = System.nanoTime();
        Thread.sleep(1_000);

        assertThat(getCpuNanos() - startCpuNanos).isLessThan((System.nanoTime() - startNanos) / 2);
        awaitProgress();
    }

    @Test
    @SuppressWarnings("DoNotCall") // A thread that is never started gets no start event.
    void threadWithoutAStartEventRunsItsTaskUnsuspended() {
        var hasRun = new AtomicBoolean();
        var unstarted = new SuspendableThread(() -> hasRun.set(true), "unstarted");

        unstarted.setSuspended(true);
        unstarted.run();

        assertThat(hasRun).isTrue();
    }

    private long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    }

    private void spinUntilStopped() {
        lease.open(thread);
        while (!stopped.get()) {
            iterationCount.incrementAndGet();
        }
        lease.close();
    }

    private void awaitProgress() throws InterruptedException {
        long initialCount = iterationCount.get();
        for (int pollCount = 0; pollCount < 30_000 && iterationCount.get() == initialCount; pollCount++) {
            Thread.sleep(1);
        }
        assertThat(iterationCount).hasValueGreaterThan(initialCount);
    }
}
