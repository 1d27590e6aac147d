package io.shunt.query.plan;

import java.util.Locale;

/** Where a fragment runs. The node is chosen later, for each batch. */
public enum Site {
    /** The replica that reads the rows, before the coordinator has seen them. */
    REPLICA,
    COORDINATOR,
    /** Any intake node, to which the rows are shipped. */
    INTAKE_POOL,
    /** Any rule or mixed worker. */
    JOIN_POOL;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
