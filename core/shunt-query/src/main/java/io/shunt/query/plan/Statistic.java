package io.shunt.query.plan;

import java.util.Locale;

/**
 * A quantity from 0 to 1 on which a {@link Choice} depends, and which the coordinator observes while a query runs.
 *
 * @param scorerIndex -1 unless {@code kind} is {@link Kind#NEEDED_SHARE}
 */
public record Statistic(Kind kind, int scorerIndex) {
    public static final Statistic JOIN_UTILIZATION = new Statistic(Kind.JOIN_UTILIZATION, -1);
    public static final Statistic CACHE_HIT_SHARE = new Statistic(Kind.CACHE_HIT_SHARE, -1);
    public static final Statistic FILTER_SELECTIVITY = new Statistic(Kind.FILTER_SELECTIVITY, -1);

    /** What is measured. */
    public enum Kind {
        /** The share of the rows that need an {@code on_demand} scorer. */
        NEEDED_SHARE,
        /** The share of the rows that pass a recall's delta filter. */
        FILTER_SELECTIVITY,
        /** The share of a sweep's rows whose scores other queries have computed. */
        CACHE_HIT_SHARE,
        JOIN_UTILIZATION
    }

    public static Statistic ofNeededShare(int scorerIndex) {
        return new Statistic(Kind.NEEDED_SHARE, scorerIndex);
    }

    /** Returns whether it describes the query's own rows, as opposed to the cluster. */
    public boolean isSelectivity() {
        return kind == Kind.NEEDED_SHARE || kind == Kind.FILTER_SELECTIVITY;
    }

    public String getLabel() {
        return kind.name().toLowerCase(Locale.ROOT);
    }
}
