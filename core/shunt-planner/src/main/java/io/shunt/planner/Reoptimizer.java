package io.shunt.planner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Decides whether a running fragment on a node that still answers should give way to an alternative plan. */
public final class Reoptimizer {
    /** Covers the round trip of a move, the rows in progress that it wastes, and the reply to the client. */
    private static final long MARGIN_NANOS = MILLISECONDS.toNanos(10);

    /** The outcome of a comparison. */
    public enum Decision {
        STAY,
        /** Start the alternative and cancel the fragment. */
        MOVE,
        /** Start the alternative and let both run, because there is no time left for a second alternative. */
        DUPLICATE
    }

    private Reoptimizer() {}

    /**
     * Compares the predicted times until the rows are joined.
     *
     * @param stayNanos if the fragment stays
     * @param moveNanos under the alternative plan
     * @param slackNanos the time until the deadline
     */
    public static Decision decide(long stayNanos, long moveNanos, long slackNanos) {
        boolean stayIsAtRisk = stayNanos * 3 / 2 + MARGIN_NANOS > slackNanos;
        if (!stayIsAtRisk) {
            return stayNanos > 2 * moveNanos + Math.max(MARGIN_NANOS, slackNanos / 8) ? Decision.MOVE : Decision.STAY;
        }
        // The alternative is the best of several stale predictions, so it tends to look better than it is.
        if (moveNanos >= slackNanos * 3 / 2
                || moveNanos > (stayNanos > slackNanos ? stayNanos * 3 / 4 : stayNanos / 2)) {
            return Decision.STAY;
        }
        boolean allowsSecondAlternative = 2 * (moveNanos + MARGIN_NANOS) < slackNanos;
        return allowsSecondAlternative || stayNanos > slackNanos ? Decision.MOVE : Decision.DUPLICATE;
    }
}
