package io.shunt.coordinator;

import io.shunt.api.ErrorCode;
import io.shunt.api.RuleMatcher;
import io.shunt.api.ShuntException;

/** Bounds the heap that the rows of all running queries hold. */
final class MemoryBudget {
    /** The objects that a row needs besides its payload. */
    static final int ROW_OVERHEAD_BYTES = 200;

    private static final int RULE_ID_OVERHEAD_BYTES = 48;

    private final long limitBytes;
    private long usedBytes;

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /**
     * Reserves {@code bytes} more for a query that already holds {@code heldBytes}, or throws {@link ShuntException}.
     * Sweeps leave a quarter of the budget to screens.
     */
    void reserve(long bytes, long heldBytes, boolean sweep) {
        long allowedBytes = sweep ? limitBytes / 4 * 3 : limitBytes;
        if (heldBytes + bytes > allowedBytes) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the query needs over %d MiB of coordinator memory; select fewer rows"
                            .formatted(allowedBytes >> 20));
        }
        if (usedBytes + bytes > allowedBytes) {
            throw new ShuntException(
                    ErrorCode.OVERLOADED, "cause=memory: running queries hold %d MiB".formatted(usedBytes >> 20));
        }
        usedBytes += bytes;
    }

    /** Returns the heap that the rule ids of one row hold. Broad rules can make that far more than the row itself. */
    static long estimateMatchBytes(RuleMatcher.Match match) {
        long bytes = 0;
        for (int index = 0; index < match.ruleIds().size(); index++) {
            bytes += RULE_ID_OVERHEAD_BYTES + match.ruleIds().get(index).length();
        }
        return bytes;
    }

    void release(long bytes) {
        usedBytes -= bytes;
    }

    long getUsedBytes() {
        return usedBytes;
    }
}
