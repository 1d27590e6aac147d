package io.shunt.node.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Decides when a node warms up. Normally that is before it listens. If the cluster cannot answer without the node, it listens
 * first, and synthetic rounds run only until real traffic arrives. See journal/decisions/fleet-restart.md.
 */
final class WarmUpSchedule {
    /** More work items than probes and an operator's checks cause. */
    static final int MIN_WORK_ITEM_COUNT = 200;

    /** How long a ready node waits for traffic. */
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** How long a node that is not ready waits, so that the rounds do not compete with its recovery. */
    private static final long READINESS_TIMEOUT_NANOS = SECONDS.toNanos(20);

    interface Actions {
        /** Blocks until the rounds have ended or are cancelled. */
        void runRounds() throws IOException, InterruptedException;

        /** Can precede {@link #runRounds}, and is called from another thread. */
        void cancelRounds() throws IOException;
    }

    private enum State {
        DEFERRED,
        AWAITING_TRAFFIC,
        RUNNING,
        FINISHED
    }

    private final Actions actions;
    private final Executor executor;
    private volatile State state = State.FINISHED;
    private long startNanos;
    private long workItemCount;

    WarmUpSchedule(Actions actions) {
        this(
                actions,
                task -> Thread.ofPlatform().name("warm-up-driver").daemon().start(task));
    }

    WarmUpSchedule(Actions actions, Executor executor) {
        this.actions = actions;
        this.executor = executor;
    }

    void defer() {
        state = State.DEFERRED;
    }

    /** Starts or cancels the deferred rounds, and returns whether the warm-up has ended. */
    boolean pollIsFinished(boolean isReady, LongSupplier countWorkItems, long nowNanos) throws IOException {
        if (state == State.DEFERRED) {
            state = State.AWAITING_TRAFFIC;
            startNanos = nowNanos + READINESS_TIMEOUT_NANOS;
        }
        long previousCount = workItemCount;
        workItemCount = state == State.FINISHED ? previousCount : countWorkItems.getAsLong();
        if (state != State.FINISHED && workItemCount >= MIN_WORK_ITEM_COUNT) {
            state = State.FINISHED;
            actions.cancelRounds();
        } else if (state == State.AWAITING_TRAFFIC
                && workItemCount > Math.max(previousCount, MIN_WORK_ITEM_COUNT / 10)) {
            // A cold node gets little work because it is slow, and the rounds would slow it further.
            startNanos = nowNanos + IDLE_TIMEOUT_NANOS;
        } else if (state == State.AWAITING_TRAFFIC && nowNanos - startNanos >= 0) {
            state = State.RUNNING;
            executor.execute(this::runDeferredRounds);
        } else if (isReady && startNanos - nowNanos > IDLE_TIMEOUT_NANOS) {
            startNanos = nowNanos + IDLE_TIMEOUT_NANOS;
        }
        return state == State.FINISHED;
    }

    private void runDeferredRounds() {
        try {
            actions.runRounds();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("the warm-up failed", e);
        }
        state = State.FINISHED;
    }
}
