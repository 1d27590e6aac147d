package io.shunt.worker.scoring;

/**
 * What a scorer or its configuration declares.
 *
 * @param maxConcurrency the most unfinished calls, or {@link #AUTOMATIC_CONCURRENCY}
 * @param maxCallRowCount the most rows of one call
 */
public record ScorerLimits(int maxConcurrency, int maxCallRowCount) {
    /** As many calls as fill the worker's cores. */
    public static final int AUTOMATIC_CONCURRENCY = 0;

    /** The limits of a {@link io.shunt.api.Scorer} whose configuration declares none. */
    public static final ScorerLimits UNDECLARED = new ScorerLimits(AUTOMATIC_CONCURRENCY, 1);
}
