package io.shunt.client;

import static io.shunt.client.Timing.MIN_SILENCE_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/** A call whose result has a rule version, and passes through the {@link VersionSequencer} to the application. */
abstract class OrderedCall<T> extends RoutedCall<T> {
    /** A result waits at most this long for queries that may return an older version. A rebase takes less. */
    static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(100);

    OrderedCall(CallContext context, Request request, Deadline deadline, @Nullable String station) {
        super(context, request, deadline, station);
    }

    /** Completes the future with the result that was released. */
    abstract void deliver();

    /** Delivers the result of {@code version} as soon as the order of versions allows. */
    final void releaseInOrder(VersionSequencer sequencer, long version) {
        sequencer.offer(this, version);
        if (isPending()) {
            long holdEndNanos = Math.min(nanoTime() + MAX_HOLD_NANOS, getReleaseLimitNanos());
            setTimer(holdEndNanos, () -> sequencer.advanceTo(version));
        }
    }

    /** Returns when a complete result stops waiting for anything, which leaves room for a pause of the client. */
    final long getReleaseLimitNanos() {
        return deadline.endNanos() - Math.max(MIN_SILENCE_NANOS, deadline.getTimeoutNanos() / 10);
    }
}
