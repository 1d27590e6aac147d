package io.shunt.query.cost;

/** How every estimate of the engine follows its samples. */
public final class Estimates {
    /** A sample or a node that takes this many times the usual is an outlier. Noise explains less. */
    public static final double OUTLIER_RATIO = 3;

    /** The weight of a sample of one node or stream, which are few and can change at once. */
    private static final double FAST_GAIN = 1.0 / 4;
    /** The weight of a sample of all of them. */
    private static final double SLOW_GAIN = 1.0 / 16;

    private Estimates() {}

    public static double updateFast(double estimate, double sample) {
        return estimate + (sample - estimate) * FAST_GAIN;
    }

    public static double updateSlow(double estimate, double sample) {
        return estimate + (sample - estimate) * SLOW_GAIN;
    }
}
