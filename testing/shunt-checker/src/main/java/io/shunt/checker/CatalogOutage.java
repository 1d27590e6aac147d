package io.shunt.checker;

/** A span in which a majority of the catalog replicas was certainly paused, dead or unreachable. */
public record CatalogOutage(long startNanos, long endNanos) {}
