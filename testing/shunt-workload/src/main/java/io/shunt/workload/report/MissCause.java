package io.shunt.workload.report;

import java.util.Locale;

/**
 * Where the time of a missed query went. The time of its longest attempt is divided among these causes, and the miss counts
 * under the largest. Of two phases that overlap, the earlier has the time.
 */
enum MissCause {
    /** P7 promised no answer during a part of the query. */
    NO_CATALOG_MAJORITY,
    /** Send lag, and the time after a coordinator answered. */
    CLIENT,
    /** Before that attempt was sent, or after it failed. */
    RERUN,
    /** Until the coordinator read the request. */
    COORDINATOR_QUEUE,
    PIN,
    READ,
    SCORE,
    /** Includes scoring that is fused with a join. */
    JOIN_QUEUE,
    /** After the last join: the wait for the write, and sending the result. */
    RESPONSE,
    /** An injected fault of the coordinator, or of the worker that it still awaited. */
    STALLED_NODE,
    /** Any early error except a timeout. */
    REFUSAL,
    /** No coordinator recorded a slow request. */
    UNTRACED;

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
