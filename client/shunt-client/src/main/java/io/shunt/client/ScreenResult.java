package io.shunt.client;

import io.shunt.api.QueryResult;
import java.util.concurrent.CompletableFuture;

/**
 * The verdicts of a screen, and whether its scans are durable.
 *
 * @param stored whether the write was confirmed when this result was delivered
 * @param storeOutcome completes when the write is confirmed. It fails if the cluster refuses the scans, the client's
 *     buffer is full or the client is closed, and the caller then still owns the scans.
 */
public record ScreenResult(QueryResult result, boolean stored, CompletableFuture<Void> storeOutcome) {}
