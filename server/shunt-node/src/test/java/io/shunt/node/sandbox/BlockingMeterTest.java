package io.shunt.node.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class BlockingMeterTest {
    private static final long WAIT_MILLIS = 50;

    private final BlockingMeter meter = new BlockingMeter();

    @Test
    void excludesTheTimeInWhichAnotherCallComputed() throws InterruptedException {
        meter.startCall();
        Thread.sleep(WAIT_MILLIS);
        new BlockingMeter().finishCall(TimeUnit.MINUTES.toNanos(10));

        assertThat(meter.finishCall(0)).isZero();
    }

    @Test
    void excludesACallThatWaitedForAMonitor() throws InterruptedException {
        var monitor = new Object();
        var locked = new CountDownLatch(1);
        Thread caller = Thread.currentThread();
        Thread holder = Thread.ofPlatform().daemon().start(() -> {
            synchronized (monitor) {
                locked.countDown();
                do {
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(WAIT_MILLIS));
                } while (caller.getState() != Thread.State.BLOCKED);
            }
        });
        locked.await();
        meter.startCall();
        Thread.sleep(WAIT_MILLIS);
        synchronized (monitor) {
            assertThat(meter.finishCall(0)).isZero();
        }
        holder.join();
    }
}
