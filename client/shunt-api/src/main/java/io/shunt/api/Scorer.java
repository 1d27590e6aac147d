package io.shunt.api;

/**
 * Computes one score for a scan. Rules test it with {@code min_score}.
 *
 * <p>A row can be scored on any worker and more than once, and the first result wins, so an implementation must be
 * deterministic and free of side effects. It must also be thread-safe.
 *
 * <p>If a call throws, hangs, exhausts the heap or ends its process, the row is tried on other workers. A row that fails
 * on all that try it costs only the queries that hold it: see {@link OnScoreError}. A scorer runs in child processes of its
 * worker, which kills and replaces them without notice, so the constructor can run many times, and in several at once.
 *
 * <p>A call may block. To score several scans in one call, implement {@link BatchScorer} instead.
 *
 * <p>The cluster file names the class. It needs a public constructor that takes no arguments, or one that takes its
 * settings as a {@code Map<String, String>}.
 */
@FunctionalInterface
public interface Scorer {
    int score(Scan scan);
}
