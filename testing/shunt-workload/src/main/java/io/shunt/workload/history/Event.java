package io.shunt.workload.history;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.RuleSet;
import io.shunt.workload.generator.Query;

/** One entry in the history of one client. A history is in order of time, which counts from the end of warm-up. */
public sealed interface Event {
    long timeNanos();

    /** {@code queryId} counts the queries of this history from 0. */
    record QuerySent(long timeNanos, long queryId, Query query) implements Event {}

    /** {@code isStored} says whether the result of a screen confirmed its scans. */
    record QueryAnswered(long timeNanos, long queryId, QueryResult result, boolean isStored) implements Event {}

    record QueryFailed(long timeNanos, long queryId, ErrorCode code, String message) implements Event {}

    /** Confirms the scans of a plain store, or of a screen whose result did not. */
    record StoreConfirmed(long timeNanos, long queryId) implements Event {}

    /** The first attempt of the change with this index in the {@link io.shunt.workload.generator.RuleChangePlan}. */
    record ChangeSent(long timeNanos, int changeIndex) implements Event {}

    record ChangeAcknowledged(long timeNanos, int changeIndex, long version) implements Event {}

    record RulesRead(long timeNanos, long startNanos, RuleSet rules) implements Event {}
}
