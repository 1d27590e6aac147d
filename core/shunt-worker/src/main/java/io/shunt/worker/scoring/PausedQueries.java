package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * The queries that may have ended or stalled a shared process. They get no other until a standby process is ready again, so
 * that one query cannot leave the worker without a process.
 */
final class PausedQueries {
    /** Covers the tasks that the query's coordinator sends before it learns of the failure. */
    private static final long MIN_DURATION_NANOS = MILLISECONDS.toNanos(100);

    private record Pause(ScorerSandbox sandbox, long minEndNanos) {}

    private final Map<Integer, Pause> pauseByQueryHash = new HashMap<>();

    void addQuery(int queryHash, ScorerSandbox sandbox, long nowNanos) {
        pauseByQueryHash.put(queryHash, new Pause(sandbox, nowNanos + MIN_DURATION_NANOS));
    }

    void removeEndedPauses(long nowNanos) {
        if (!pauseByQueryHash.isEmpty()) {
            pauseByQueryHash
                    .values()
                    .removeIf(pause ->
                            nowNanos >= pause.minEndNanos() && !pause.sandbox().isStandbyPending());
        }
    }

    boolean hasQueries() {
        return !pauseByQueryHash.isEmpty();
    }

    boolean containsQuery(int queryHash) {
        return pauseByQueryHash.containsKey(queryHash);
    }
}
