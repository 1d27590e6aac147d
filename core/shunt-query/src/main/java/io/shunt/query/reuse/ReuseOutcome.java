package io.shunt.query.reuse;

import java.util.Locale;

/** How a row of a sweep got its verdict. */
public enum ReuseOutcome {
    /** The cache had it. */
    CACHED,
    /** The cache had one of another rule version, which was joined with the delta. */
    REBASED,
    /** Another query was computing it. */
    SHARED,
    /** A worker joined the row for this query. */
    JOINED;

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
