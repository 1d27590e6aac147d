package io.shunt.query.cost;

/** How every estimate of the engine follows its samples. */
public final class Estimates {
    /** A sample or a node that takes this many times the usual is an outlier. Noise explains less. */
    public static final double OUTLIER_RATIO = 3;

    /** The weight of a sample of one node or stream, which are few and can change at once. */
    private static final double FAST_GAIN = 1.0 / 4;
    /** The weight of a sample of all of them. */
    private static final double SLOW_GAIN = 1.0 / 16;

    /** The weight of one row in a selectivity. Near 0.9 the estimate then has a standard deviation of 0.02. */
    private static final double SHARE_GAIN = 1.0 / 128;

    private Estimates() {}

    public static double updateFast(double estimate, double sample) {
        return estimate + (sample - estimate) * FAST_GAIN;
    }

    public static double updateSlow(double estimate, double sample) {
        return estimate + (sample - estimate) * SLOW_GAIN;
    }

    /** Updates the estimated share of the rows that have some property. */
    public static double updateShare(double estimate, boolean hasProperty) {
        return estimate + ((hasProperty ? 1 : 0) - estimate) * SHARE_GAIN;
    }
}
