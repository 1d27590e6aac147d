package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long an attempt may go without progress. Each limit is a share of the query's slack, so that several
 * alternatives can follow each other before the deadline.
 */
final class ProgressLimits {
    private static final long MIN_QUIET_NANOS = MILLISECONDS.toNanos(12);
    private static final long MIN_REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(8);

    private ProgressLimits() {}

    /** Until a worker that has sent nothing is probed. A worker acknowledges a task that takes a tenth of its slack. */
    static long getQuietWorkerNanos(long slackNanos) {
        return Math.max(MIN_QUIET_NANOS, slackNanos / 7);
    }

    /** Until a worker is probed that replies to other tasks, but has not mentioned this one. */
    static long getQuietTaskNanos(long slackNanos) {
        return Math.max(MIN_QUIET_NANOS, slackNanos / 2);
    }

    /** Until a task that a probe's reply did not list is lost, and its output is not just reordered. */
    static long getLossTimeoutNanos(long slackNanos) {
        return slackNanos / 16;
    }

    /** Until an attempt is replaced whose worker became suspect. */
    static long getSuspectTimeoutNanos(long slackNanos) {
        return slackNanos / 40;
    }

    /** Until an attempt is replaced that had to be sent to a suspect worker. */
    static long getLastResortTimeoutNanos(long slackNanos) {
        return slackNanos / 8;
    }

    /** Until a read is repeated at another replica, although its own replica answers probes. */
    static long getReadTimeoutNanos(long slackNanos) {
        return slackNanos / 20;
    }

    /** Between two comparisons of a late attempt with an alternative plan. */
    static long getReviewIntervalNanos(long slackNanos) {
        return Math.max(MIN_REVIEW_INTERVAL_NANOS, slackNanos / 32);
    }

    /** Until rows that were rejected repeatedly are planned again. A queue changes sooner than a missing version. */
    static long getBackoffNanos(long slackNanos, boolean workerWasBusy) {
        return slackNanos / (workerWasBusy ? 32 : 8);
    }
}
