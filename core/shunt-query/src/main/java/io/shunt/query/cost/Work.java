package io.shunt.query.cost;

/**
 * An amount of scoring and joining, as the CPU time that it usually takes. Workers report how much of it they finish in
 * a unit of wall time, which covers a blocking scorer, a CPU limit and a throttled processor alike.
 */
public record Work(double scoreNanos, double joinNanos) {
    public static final Work NONE = new Work(0, 0);

    public double getTotalNanos() {
        return scoreNanos + joinNanos;
    }

    public Work multiply(double factor) {
        return new Work(scoreNanos * factor, joinNanos * factor);
    }

    public Work withoutJoin() {
        return new Work(scoreNanos, 0);
    }

    double getWallNanos(double scoreSpeed, double joinSpeed) {
        return scoreNanos / scoreSpeed + joinNanos / joinSpeed;
    }
}
