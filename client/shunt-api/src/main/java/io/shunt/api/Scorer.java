package io.shunt.api;

/**
 * Computes one score for a scan. Rules test it with {@code min_score}.
 *
 * <p>A row can be scored on any worker and more than once, and the first result wins, so an implementation must be
 * deterministic and free of side effects. It must also be thread-safe. An exception fails the query of that row.
 *
 * <p>The cluster file names the class. It needs a public constructor that takes no arguments, or one that takes its
 * settings as a {@code Map<String, String>}.
 */
@FunctionalInterface
public interface Scorer {
    int score(Scan scan);
}
