package io.shunt.client;

/**
 * Bounds the retries that gain nothing. One that answers its call is refunded, so a failover is never limited. The
 * reserve follows the client's own concurrency, so the bound holds for the sum of any number of clients.
 */
final class RetryBudget {
    private static final double WASTED_RETRIES_PER_SUCCESS = 0.05;
    /** Lets a lone call fail over several times in turn. */
    private static final int MIN_RESERVE = 3;

    private double debt;

    /** {@code usefulRetryCount} retries led to the answer. */
    void recordSuccess(int usefulRetryCount) {
        debt = Math.max(0, debt - usefulRetryCount - WASTED_RETRIES_PER_SUCCESS);
    }

    boolean tryWithdraw(int activeCallCount) {
        int reserve = MIN_RESERVE + activeCallCount;
        boolean isAllowed = debt + 1 <= reserve;
        debt = Math.min(reserve, isAllowed ? debt + 1 : debt);
        return isAllowed;
    }
}
