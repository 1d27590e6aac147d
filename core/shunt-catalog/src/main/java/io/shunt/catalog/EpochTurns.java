package io.shunt.catalog;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Alternates the epochs between requests and the leader's own changes of placement. A command has no effect if another has taken
 * its epoch, so frequent requests, such as the checkpoints of recall jobs, would otherwise prevent a repair.
 */
public final class EpochTurns {
    /** Appends at most one command. The topology is recorded by the witnesses, has no plan, and only a revocation changes it meanwhile. */
    @FunctionalInterface
    public interface Turn {
        /** Must run {@code onEnded} exactly once. */
        void start(Runnable onEnded);
    }

    private final BooleanSupplier canAppend;
    private final Runnable onChanged;
    private final Deque<Turn> waitingTurns = new ArrayDeque<>();
    private boolean isRunning;
    private boolean hasPriority = true;

    /** {@code onChanged} runs when a turn is added or ends. */
    EpochTurns(BooleanSupplier canAppend, Runnable onChanged) {
        this.canAppend = canAppend;
        this.onChanged = onChanged;
    }

    public void addTurn(Turn turn) {
        waitingTurns.add(turn);
        onChanged.run();
    }

    /** A turn that has waited for other work asks this first, because the leadership may have ended. */
    public boolean canAppend() {
        return canAppend.getAsBoolean();
    }

    boolean blocksRequests() {
        return isRunning || (hasPriority && !waitingTurns.isEmpty());
    }

    void recordRequestEpoch() {
        hasPriority = true;
    }

    /** Called while no request is being written. */
    void startNextTurn() {
        if (!isRunning && !waitingTurns.isEmpty() && canAppend()) {
            isRunning = true;
            waitingTurns.remove().start(() -> {
                isRunning = false;
                hasPriority = false;
                onChanged.run();
            });
        }
    }
}
