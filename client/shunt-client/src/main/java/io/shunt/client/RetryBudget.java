package io.shunt.client;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Bounds the retries that gain nothing. One that answers its call is refunded, so a failover is never limited. The
 * reserve follows the client's own concurrency, so the bound holds for the sum of any number of clients.
 */
final class RetryBudget {
    private static final double WASTED_RETRIES_PER_SUCCESS = 0.05;

    /** A client with few calls has few successes, and would stay without retries long after an outage. */
    private static final double NANOS_PER_REPAID_RETRY = SECONDS.toNanos(1);

    private double debt;
    private long repaidAtNanos;

    /** {@code usefulRetryCount} retries led to the answer, or left a coordinator that turned out to be overloaded. */
    void recordSuccess(int usefulRetryCount) {
        debt = Math.max(0, debt - usefulRetryCount - WASTED_RETRIES_PER_SUCCESS);
    }

    /** A lone call can make all its retries. As many again are kept for leaving a coordinator that {@code isSilent}. */
    boolean tryWithdraw(int activeCallCount, boolean isSilent, long nowNanos) {
        debt = Math.max(0, debt - (nowNanos - repaidAtNanos) / NANOS_PER_REPAID_RETRY);
        repaidAtNanos = nowNanos;
        int reserve = RoutedCall.MAX_RETRY_COUNT + activeCallCount;
        int maxReserve = reserve + RoutedCall.MAX_RETRY_COUNT;
        boolean isAllowed = debt + 1 <= (isSilent ? maxReserve : reserve);
        debt = Math.min(maxReserve, isAllowed ? debt + 1 : debt);
        return isAllowed;
    }
}
