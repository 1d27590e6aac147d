package io.shunt.workload.report;

import java.util.Locale;

/** Where the time of a missed query went. docs/benchmarking.md defines each cause. */
enum MissCause {
    /** P7 promised no answer during a part of the query. */
    NO_CATALOG_MAJORITY,
    CLIENT,
    RERUN,
    COORDINATOR_QUEUE,
    PIN,
    READ,
    SCORE,
    JOIN_QUEUE,
    RESPONSE,
    STALLED_NODE,
    REFUSAL,
    UNTRACED;

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
