package io.shunt.node.sandbox;

import io.shunt.node.fault.ScorerFaults;
import io.shunt.worker.RealThreadOperations;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** In a scorer process, measures the CPU time that a stand-in burns, and adds that of {@code slow_instructions}. */
final class StandInMeter extends RealThreadOperations {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final AtomicLong burnedNanos = new AtomicLong();
    private volatile @Nullable ScorerFaults faults;

    void setFaults(@Nullable ScorerFaults newFaults) {
        faults = newFaults;
    }

    long takeBurnedNanos() {
        return burnedNanos.getAndSet(0);
    }

    @Override
    public void burn(long cpuNanos) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        super.burn(cpuNanos);
        burnedNanos.addAndGet(THREADS.getCurrentThreadCpuTime() - startNanos);
        ScorerFaults currentFaults = faults;
        if (currentFaults != null) {
            super.burn(currentFaults.computeExtraNanos(cpuNanos));
        }
    }
}
