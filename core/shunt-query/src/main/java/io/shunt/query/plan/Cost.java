package io.shunt.query.plan;

/**
 * The estimated cost of one row. A batch's exchange and wait are divided among its rows.
 *
 * @param waitNanos for round trips, ticks and scorers that block
 * @param bytes those that cross the network
 * @param totalNanos what the optimizer minimizes: the delay of this query, plus the delay that its use of workers adds to others
 */
public record Cost(double cpuNanos, double waitNanos, double bytes, double totalNanos) {
    public static final Cost ZERO = new Cost(0, 0, 0, 0);
    /** The cost of an alternative that must not run. */
    public static final Cost INFEASIBLE = new Cost(0, 0, 0, Double.POSITIVE_INFINITY);

    public Cost plus(Cost other) {
        return new Cost(
                cpuNanos + other.cpuNanos,
                waitNanos + other.waitNanos,
                bytes + other.bytes,
                totalNanos + other.totalNanos);
    }

    public Cost multiply(double factor) {
        return new Cost(cpuNanos * factor, waitNanos * factor, bytes * factor, totalNanos * factor);
    }

    public boolean isFeasible() {
        return Double.isFinite(totalNanos);
    }
}
