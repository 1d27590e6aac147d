package io.shunt.node.fault;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.node.config.ScorerConfig;
import io.shunt.worker.StandInScorer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** A stand-in as a scorer class, which a worker runs in a child process like any other. */
public final class ProcessStandIn implements Scorer {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final StandInChannel channel;
    private final Scorer scorer;
    private final long costNanos;
    private final long waitNanos;

    public ProcessStandIn(Map<String, String> settings) throws IOException {
        channel = StandInChannel.open();
        scorer = StandInScorer.createWithoutCost(requireNonNull(settings.get("name")));
        costNanos = Long.parseLong(requireNonNull(settings.get("cost_nanos")));
        waitNanos = Long.parseLong(requireNonNull(settings.get("wait_nanos")));
    }

    public static ScorerConfig createConfig(String name, long costNanos, long waitNanos) {
        return ScorerConfig.createForClass(
                name,
                ProcessStandIn.class.getName(),
                List.of(),
                Map.of("name", name, "cost_nanos", Long.toString(costNanos), "wait_nanos", Long.toString(waitNanos)));
    }

    @Override
    public int score(Scan scan) {
        long endNanos = System.nanoTime() + waitNanos;
        for (long remainingNanos = waitNanos; remainingNanos > 0; remainingNanos = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(remainingNanos);
        }
        if (costNanos > 0) {
            double slowdown = channel.getInstructionSlowdown();
            long burnedNanos = burnCpu(Math.round(costNanos * slowdown * requireNonNullElse(scan.costFactor(), 1.0)));
            channel.addBurnedNanos(Math.round(burnedNanos / slowdown));
        }
        return scorer.score(scan);
    }

    /** Returns the measured CPU time. */
    private static long burnCpu(long cpuNanos) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long burnedNanos = 0;
        while (burnedNanos < cpuNanos) {
            burnedNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
        }
        return burnedNanos;
    }
}
