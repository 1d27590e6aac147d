package io.shunt.workload;

import java.util.Locale;

/** The role of a process. */
public enum Role {
    INTAKE,
    RULE,
    MIXED,
    COORDINATOR,
    CATALOG;

    /** Returns the name in workload files, reports and node ids. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
