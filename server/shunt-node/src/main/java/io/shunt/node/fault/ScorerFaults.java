package io.shunt.node.fault;

import io.shunt.api.Scan;
import io.shunt.protocol.runtime.ThreadOperations;

/** The part of {@link FaultSettings} that a worker sends to its scorer processes with each batch. */
public record ScorerFaults(boolean scorerThrows, double instructionSlowdown) {
    /** Precedes a scorer's call for {@code scan}. */
    public void injectFault(Scan scan, ThreadOperations thread) {
        if (scorerThrows) {
            throw new IllegalStateException("injected scorer_error");
        }
        PoisonRow poison = PoisonRow.parse(scan.id());
        if (poison != null) {
            poison.stallThread(thread);
        }
    }

    /** Returns the CPU time that {@code slow_instructions} adds to {@code cpuNanos}. */
    public long computeExtraNanos(long cpuNanos) {
        return Math.round(cpuNanos * (instructionSlowdown - 1));
    }
}
