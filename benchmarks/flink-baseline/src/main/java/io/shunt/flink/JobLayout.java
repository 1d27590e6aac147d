package io.shunt.flink;

import java.util.Locale;

/** The designs of the job. journal/decisions/flink-baseline.md compares them. */
enum JobLayout {
    /** A broadcast join with Flink's default options, and a client that sends each screen once, in rotation. */
    DEFAULT,
    /** A broadcast join behind Flink's adaptive partitioner, with tuned options and a client that hedges. */
    REBALANCED,
    /** An independent chain of operators in each slot, with tuned options and a client that hedges. */
    CHAINED;

    /** Reads {@code SHUNT_FLINK_LAYOUT}, which the nodes inherit. */
    static JobLayout fromEnvironment() {
        return valueOf(
                System.getenv().getOrDefault("SHUNT_FLINK_LAYOUT", "chained").toUpperCase(Locale.ROOT));
    }

    boolean isTuned() {
        return this != DEFAULT;
    }
}
