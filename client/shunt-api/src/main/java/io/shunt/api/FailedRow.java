package io.shunt.api;

/**
 * A row without a verdict, because a scorer failed on it on every worker that tried it.
 *
 * @param scorer the name of that scorer
 * @param message the scorer's exception, or how long it ran without returning
 */
public record FailedRow(RowKey rowKey, String station, String id, String parcel, String scorer, String message) {}
