package io.shunt.query.scoring;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * The own time of one row's overdue calls, which their workers report just before the query gives up, or when they end an isolated
 * call. An overdue call without such a report may only lack a core, wait for another row's lock, or be on a worker that has paused.
 */
final class OverdueEvidence {
    /** A call with this much own time is evidence in a query of any length. */
    private static final long MAX_REQUIRED_NANOS = SECONDS.toNanos(5);

    /**
     * A worker with a fraction of a core cannot give a spinning call the required own time within one query. So for the error of a
     * query that has no result either way, a call is also charged the time in which its worker had no other work, up to this multiple
     * of its own time in all.
     */
    private static final int MAX_CHARGE_FACTOR = 3;

    private final Map<String, Long> chargedNanosByWorkerId = new HashMap<>();
    private final int maxChargeFactor;
    private long maxOwnNanos;
    private boolean isIsolated;

    OverdueEvidence(UnscoredRow.FailureEffect failureEffect) {
        maxChargeFactor = failureEffect == UnscoredRow.FailureEffect.REPLACES_TIMEOUT ? MAX_CHARGE_FACTOR : 1;
    }

    void recordOwnTime(String workerId, long ownNanos, long exclusiveNanos) {
        maxOwnNanos = Math.max(maxOwnNanos, ownNanos);
        chargedNanosByWorkerId.merge(
                workerId, Math.clamp(exclusiveNanos, ownNanos, maxChargeFactor * ownNanos), Math::max);
    }

    /** Isolated rows run in sequence, after the start of a process, so less of the query's time is left for each. */
    void startIsolation() {
        isIsolated = true;
    }

    /** Returns the own time that one call needs to fail the row in a query of {@code timeoutNanos}. */
    long getRequiredNanos(long timeoutNanos) {
        return Math.min(timeoutNanos / (isIsolated ? 4 : 2), MAX_REQUIRED_NANOS);
    }

    /** Returns whether the row is too slow for a query of {@code timeoutNanos} on some worker, with the CPU time that this has now. */
    boolean isTooSlow(long timeoutNanos) {
        return chargedNanosByWorkerId.values().stream().anyMatch(nanos -> nanos >= getRequiredNanos(timeoutNanos));
    }

    /** Returns whether the row is too slow for a query of {@code timeoutNanos} even with a whole core from its start, so that it needs no attempt. */
    boolean isConclusive(long timeoutNanos) {
        return maxOwnNanos >= Math.min(timeoutNanos / 2, MAX_REQUIRED_NANOS);
    }

    /** The second call starts later, and only rules out a fault of the first one's worker. */
    boolean isConfirmedBy(String workerId, long timeoutNanos) {
        return chargedNanosByWorkerId.getOrDefault(workerId, 0L) >= getRequiredNanos(timeoutNanos) / 2;
    }
}
