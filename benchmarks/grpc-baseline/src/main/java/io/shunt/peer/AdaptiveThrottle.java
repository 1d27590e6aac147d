package io.shunt.peer;

import java.util.random.RandomGenerator;

/**
 * Client-side load shedding. It sends at most a fixed multiple of the recent successes, so that overloaded workers finish
 * some queries in time instead of a part of each.
 */
final class AdaptiveThrottle {
    /** Weights about the last 50 outcomes. */
    private static final double SMOOTHING_FACTOR = 0.02;

    /** The share of queries that always pass, and detect the recovery. */
    private static final double MIN_ADMITTED_SHARE = 0.2;

    private final RandomGenerator random;
    private final double successMultiple;
    private double successShare = 1;

    AdaptiveThrottle(RandomGenerator random, double successMultiple) {
        this.random = random;
        this.successMultiple = successMultiple;
    }

    /** A refusal counts as a failure. The caller records the outcome of an admitted query. */
    boolean tryAdmit() {
        boolean isAdmitted = random.nextDouble() < Math.max(MIN_ADMITTED_SHARE, successMultiple * successShare);
        if (!isAdmitted) {
            recordOutcome(false);
        }
        return isAdmitted;
    }

    void recordOutcome(boolean isSuccess) {
        successShare += SMOOTHING_FACTOR * ((isSuccess ? 1 : 0) - successShare);
    }
}
