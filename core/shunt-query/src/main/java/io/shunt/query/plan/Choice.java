package io.shunt.query.plan;

import java.util.Locale;

/** One decision of a {@link PhysicalPlan}: the alternative that it runs, the one that it rejected, and when that would be cheaper. */
public record Choice(String subject, Alternative chosen, Alternative rejected, ValidityRange validity) {
    /** {@code cost} is that of the whole plan with this alternative, or that of the filter alone for its site. */
    public record Alternative(String name, Cost cost) {}

    /** The values of {@code statistic} for which switching is not worthwhile. The plan was costed at {@code estimate}. */
    public record ValidityRange(Statistic statistic, double estimate, double min, double max) {
        public boolean contains(double value) {
            return min <= value && value <= max;
        }
    }

    public String describeObservation(double value) {
        return String.format(
                Locale.ROOT,
                "%s=%.3f left the range %.3f to %.3f of the %s",
                validity.statistic().getLabel(),
                value,
                validity.min(),
                validity.max(),
                subject);
    }
}
