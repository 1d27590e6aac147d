package io.shunt.planner;

import java.util.List;

/**
 * An assignment of rows to fragments. Each row is in exactly one fragment, or is deferred.
 *
 * @param deferredRows rows that wait for the version pin, or for any node that can run them
 * @param durationNanos the predicted time until every assigned row is joined
 */
public record Plan<R>(List<Fragment<R>> fragments, List<R> deferredRows, long durationNanos) {}
