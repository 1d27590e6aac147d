package io.shunt.cli.bench;

/** Finds the highest rate that passes a trial. It brackets the rate with growing steps, and then bisects. */
final class RateSearch {
    private static final double FIRST_STEP_FACTOR = 1.2;
    private static final double MAX_STEP_FACTOR = 2;

    private final double precision;
    private long rate;
    private long highestPassedRate;
    private long lowestFailedRate = Long.MAX_VALUE;
    private double stepFactor = FIRST_STEP_FACTOR;

    /** The search ends when a passed and a failed rate differ by at most the share {@code precision}. */
    RateSearch(long firstRate, double precision) {
        this.rate = Math.max(1, firstRate);
        this.precision = precision;
    }

    boolean isFinished() {
        return (double) (lowestFailedRate - highestPassedRate) <= Math.max(1, precision * (double) highestPassedRate);
    }

    long getNextRate() {
        return rate;
    }

    /** Returns 0 if no rate has passed. */
    long getHighestPassedRate() {
        return highestPassedRate;
    }

    void recordTrial(boolean hasPassed) {
        if (hasPassed) {
            highestPassedRate = rate;
        } else {
            lowestFailedRate = rate;
        }
        if (lowestFailedRate == Long.MAX_VALUE) {
            rate = (long) Math.ceil((double) rate * stepFactor);
        } else if (highestPassedRate == 0) {
            rate = (long) Math.max(1, (double) rate / stepFactor);
        } else {
            rate = (highestPassedRate + lowestFailedRate) / 2;
        }
        stepFactor = Math.min(MAX_STEP_FACTOR, stepFactor * stepFactor);
    }
}
