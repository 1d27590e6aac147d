package io.shunt.node.sandbox;

import io.shunt.protocol.runtime.ForwardingProcessor;
import io.shunt.protocol.runtime.Processor;
import java.util.HashMap;
import java.util.Map;

/** Extends the CPU clock and the throttling of a worker's threads to the calls that they make to scorer processes. */
public final class SandboxProcessor extends ForwardingProcessor {
    private static final ThreadLocal<Caller> CURRENT_CALLER = ThreadLocal.withInitial(Caller::new);

    /** One call of {@link #runIsolated}. */
    static final class Caller {
        /** False for a thread that calls scorers outside {@link #runIsolated}. */
        boolean isRun;

        volatile boolean isThrottled;
        volatile boolean wasThrottled;
        volatile boolean usesSandbox;

        /** The CPU time in scorer processes. Only the calling thread uses it. */
        long cpuNanos;

        /** The time for which those calls have blocked. */
        long blockedNanos;

        /** The process of the first call to each scorer. The further rows of the run may be what made it fail, so they stay there. */
        final Map<ScorerSupervisor, ScorerProcess> processByScorer = new HashMap<>();
    }

    public SandboxProcessor(Processor delegate) {
        super(delegate);
    }

    static Caller getCurrentCaller() {
        return CURRENT_CALLER.get();
    }

    @Override
    public IsolatedThread runIsolated(Steps steps, Runnable onFinished) {
        var caller = new Caller();
        caller.isRun = true;
        IsolatedThread thread = super.runIsolated(
                nowNanos -> {
                    CURRENT_CALLER.set(caller);
                    boolean hasNextStep = steps.runStep(nowNanos);
                    if (!hasNextStep) {
                        CURRENT_CALLER.remove();
                    }
                    return hasNextStep;
                },
                onFinished);
        return throttled -> {
            if (throttled) {
                caller.wasThrottled = true;
            }
            caller.isThrottled = throttled;
            thread.setThrottled(throttled && !caller.usesSandbox);
        };
    }

    @Override
    public long getBlockedTimeNanos() {
        return CURRENT_CALLER.get().blockedNanos;
    }

    @Override
    public long getCpuTimeNanos() {
        return super.getCpuTimeNanos() + CURRENT_CALLER.get().cpuNanos;
    }
}
