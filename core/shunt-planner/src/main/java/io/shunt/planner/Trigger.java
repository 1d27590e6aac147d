package io.shunt.planner;

import java.util.Locale;

/** Why a plan was revised. */
public enum Trigger {
    INITIAL,
    /** A fragment fell behind its predicted finish, or its messages were lost. */
    TIME,
    /** A fragment has more rows, or costlier ones, than its node can process in the planned time. */
    CARDINALITY,
    /** A node stopped answering. */
    HEALTH,
    /** A node refused a fragment. */
    REJECTION;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
