package io.shunt.planner;

/** Tracks one quantile of a stream of durations in constant space, by stochastic approximation. */
public final class QuantileEstimator {
    private final double increaseFactor;
    private final double decreaseFactor;
    private double estimate;

    /** One sample changes the estimate by a share of at most {@code step}. */
    public QuantileEstimator(double quantile, double step, double initialEstimate) {
        increaseFactor = Math.exp(step * quantile);
        decreaseFactor = Math.exp(-step * (1 - quantile));
        estimate = initialEstimate;
    }

    public void record(double sample) {
        estimate = Math.max(1e-3, estimate * (sample > estimate ? increaseFactor : decreaseFactor));
    }

    public double getEstimate() {
        return estimate;
    }
}
