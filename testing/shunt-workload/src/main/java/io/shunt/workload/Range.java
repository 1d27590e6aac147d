package io.shunt.workload;

import java.util.random.RandomGenerator;

/** A uniform distribution from {@code low} to {@code high}, which are equal for a constant. */
public record Range(double low, double high) {
    public static final Range ZERO = of(0);

    public static Range of(double value) {
        return new Range(value, value);
    }

    public double getMean() {
        return (low + high) / 2;
    }

    public double draw(RandomGenerator random) {
        return low + (high - low) * random.nextDouble();
    }

    public long drawLong(RandomGenerator random) {
        return Math.round(draw(random));
    }

    /** Draws an integer whose mean is {@link #getMean}. If both bounds are integers, each value is equally likely. */
    public int drawCount(RandomGenerator random) {
        if (low == Math.rint(low) && high == Math.rint(high)) {
            return random.nextInt((int) low, (int) high + 1);
        }
        return (int) (draw(random) + random.nextDouble());
    }

    Range multiply(double factor) {
        return new Range(low * factor, high * factor);
    }
}
