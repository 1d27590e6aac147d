package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.protocol.runtime.ThreadOperations;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;

/** The clocks of a real thread. */
public class RealThreadOperations implements ThreadOperations {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final ThreadLocal<CpuClock> CPU_CLOCKS = ThreadLocal.withInitial(CpuClock::new);

    /** A thread's CPU time. Reading it is a system call, so shortly after one the monotonic clock stands in for it. */
    private static final class CpuClock {
        private static final long MAX_EXTRAPOLATION_NANOS = MICROSECONDS.toNanos(100);

        private long baseWallNanos = System.nanoTime() - MAX_EXTRAPOLATION_NANOS;
        private long baseCpuNanos;
        private long lastReadingNanos;

        long readNanos() {
            long elapsedNanos = System.nanoTime() - baseWallNanos;
            lastReadingNanos = Math.max(
                    lastReadingNanos,
                    elapsedNanos < MAX_EXTRAPOLATION_NANOS ? baseCpuNanos + elapsedNanos : readExactNanos());
            return lastReadingNanos;
        }

        long readExactNanos() {
            // In this order, an extrapolated reading is never too low.
            baseWallNanos = System.nanoTime();
            baseCpuNanos = THREADS.getCurrentThreadCpuTime();
            return baseCpuNanos;
        }
    }

    @Override
    public void sleep(long durationNanos) {
        long endNanos = System.nanoTime() + durationNanos;
        for (long remainingNanos = durationNanos; remainingNanos > 0; remainingNanos = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(remainingNanos);
        }
    }

    @Override
    public void spin(long durationNanos) {
        long endNanos = System.nanoTime() + durationNanos;
        while (System.nanoTime() - endNanos < 0) {
            // Thread.onSpinWait would make a hypervisor deschedule the virtual CPU.
        }
    }

    @Override
    public long getCpuTimeNanos() {
        return CPU_CLOCKS.get().readNanos();
    }

    @Override
    public void burn(long cpuNanos) {
        CpuClock clock = CPU_CLOCKS.get();
        long endCpuNanos = clock.readNanos() + cpuNanos;
        // Reading CPU time is a system call, so the inner loop spins on the monotonic clock.
        for (long remainingNanos = cpuNanos;
                remainingNanos > 0;
                remainingNanos = endCpuNanos - clock.readExactNanos()) {
            spin(remainingNanos);
        }
    }
}
