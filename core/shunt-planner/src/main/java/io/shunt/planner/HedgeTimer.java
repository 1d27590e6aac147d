package io.shunt.planner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;

/**
 * The trigger of the {@code hedge} baseline: a latency percentile for each kind of fragment, and a retry budget.
 * Latencies are compared as multiples of the fragment's size, so that large fragments are not always hedged.
 */
public final class HedgeTimer {
    private static final long FIXED_COST_NANOS = MILLISECONDS.toNanos(2);
    private static final double MAX_TOKENS = 200;

    private final List<QuantileEstimator> estimators = new ArrayList<>();
    private final double budget;
    private double tokens = MAX_TOKENS;

    public HedgeTimer(Policy policy) {
        budget = policy.hedgeBudget();
        for (int index = 0; index < 2 * Operator.values().length; index++) {
            estimators.add(new QuantileEstimator(policy.hedgePercentile() / 100, 0.05, 5));
        }
    }

    public static double getRelativeLatency(Fragment<?> fragment, long latencyNanos) {
        return (double) latencyNanos / (FIXED_COST_NANOS + fragment.cpuNanos());
    }

    public void recordFirstAttempt(Fragment<?> fragment, boolean sweep, long latencyNanos) {
        tokens = Math.min(MAX_TOKENS, tokens + budget);
        getEstimator(fragment, sweep).record(getRelativeLatency(fragment, latencyNanos));
    }

    /** Returns whether the fragment is late and the budget allows a duplicate, which it then pays for. */
    public boolean tryHedge(Fragment<?> fragment, boolean sweep, long elapsedNanos) {
        if (tokens < 1
                || getRelativeLatency(fragment, elapsedNanos)
                        < getEstimator(fragment, sweep).getEstimate()) {
            return false;
        }
        tokens--;
        return true;
    }

    @SuppressWarnings("EnumOrdinal")
    private QuantileEstimator getEstimator(Fragment<?> fragment, boolean sweep) {
        return estimators.get(2 * fragment.operator().ordinal() + (sweep ? 1 : 0));
    }
}
