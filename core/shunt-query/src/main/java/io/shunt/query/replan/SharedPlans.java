package io.shunt.query.replan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.query.plan.PhysicalPlan;
import io.shunt.query.plan.Plan;
import org.jspecify.annotations.Nullable;

/** The physical plans of small screens, one for each power of two of the remaining time. Such screens differ in nothing else. */
final class SharedPlans {
    /** A plan also depends on speeds and costs, which have no validity range. Workers report them about this often. */
    private static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(20);

    private final @Nullable Entry[] entries = new Entry[Long.SIZE + 1];

    private record Entry(PhysicalPlan plan, long expiryNanos) {}

    @Nullable
    PhysicalPlan findPlan(Plan logicalPlan, long slackNanos, long nowNanos) {
        Entry entry = entries[Long.numberOfLeadingZeros(slackNanos)];
        return entry != null
                        && nowNanos < entry.expiryNanos()
                        && entry.plan().logicalPlan().equals(logicalPlan)
                ? entry.plan()
                : null;
    }

    void putPlan(PhysicalPlan plan, long slackNanos, long nowNanos) {
        entries[Long.numberOfLeadingZeros(slackNanos)] = new Entry(plan, nowNanos + MAX_AGE_NANOS);
    }
}
