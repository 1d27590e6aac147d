package io.shunt.protocol;

/** Aborts a match that takes too long for an event loop. Not thread-safe. */
public final class StepBudget implements StepCounter {
    /** About one millisecond. */
    public static final int MAX_STEP_COUNT = 100_000;

    private final long maxStepCount;
    private long stepCount;

    public StepBudget() {
        this(MAX_STEP_COUNT);
    }

    public StepBudget(long maxStepCount) {
        this.maxStepCount = maxStepCount;
    }

    @Override
    public void addSteps(int addedCount) {
        stepCount += addedCount;
        if (stepCount > maxStepCount) {
            throw new AbortException();
        }
    }

    /** Restores the whole budget, and returns the steps since the previous call. */
    public long resetSteps() {
        long usedCount = stepCount;
        stepCount = 0;
        return usedCount;
    }
}
