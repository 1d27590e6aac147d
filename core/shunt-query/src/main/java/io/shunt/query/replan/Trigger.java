package io.shunt.query.replan;

import java.util.Locale;

/** Why a plan was revised. */
public enum Trigger {
    /** A task fell behind its predicted finish, or its messages were lost. */
    TIME,
    /** A selectivity left its validity range, or a task has more rows or costlier ones than its node can process in time. */
    CARDINALITY,
    /** The utilization or the speed of a pool has made another plan cheaper. */
    LOAD,
    /** A node stopped answering, or reported that it is overloaded. */
    HEALTH,
    /** A node refused a task, or its scorer failed. */
    REJECTION,
    /** The query continues with a newer rule version or other scorers. */
    VERSION;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
