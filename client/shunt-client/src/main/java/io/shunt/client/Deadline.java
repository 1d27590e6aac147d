package io.shunt.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;

/** The time span of one call, on the event loop's clock. */
record Deadline(long startNanos, long endNanos) {
    static final String CLIENT_DELAY = "cause=client: the call waited in this client";
    static final String BUSY_THREAD = "cause=client: the client's thread was busy";

    private static final long MAX_TIMEOUT_NANOS = Duration.ofDays(1).toNanos();

    static Deadline after(long startNanos, Duration timeout) {
        return new Deadline(startNanos, startNanos + Math.clamp(NANOSECONDS.convert(timeout), 0, MAX_TIMEOUT_NANOS));
    }

    long getTimeoutNanos() {
        return endNanos - startNanos;
    }

    String describeTimeout(String cause) {
        return cause + "; no answer within deadline_ms=" + NANOSECONDS.toMillis(getTimeoutNanos());
    }
}
