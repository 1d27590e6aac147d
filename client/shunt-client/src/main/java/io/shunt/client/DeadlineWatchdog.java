package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Times out the queries that the client's own event loop is too busy to time out. It runs on a second loop, with the same
 * clock. Any thread may add and remove calls. See journal/bugs/late-client-timeouts.md.
 */
final class DeadlineWatchdog {
    /** The client's loop gets this long after a check has found a call overdue, because its timeout names the cause. */
    private static final long GRACE_NANOS = MILLISECONDS.toNanos(20);

    private final EventLoop loop;
    private final Set<Call<?>> calls = ConcurrentHashMap.newKeySet();
    private final AtomicLong nextCheckNanos = new AtomicLong(Long.MAX_VALUE);
    private Cancellable timer = () -> {};

    DeadlineWatchdog(EventLoop loop) {
        this.loop = loop;
    }

    void addCall(Call<?> call) {
        calls.add(call);
        requestCheck(call.deadline.endNanos());
    }

    void removeCall(Call<?> call) {
        calls.remove(call);
    }

    private void requestCheck(long atNanos) {
        if (atNanos < nextCheckNanos.get() && atNanos < nextCheckNanos.getAndAccumulate(atNanos, Math::min)) {
            loop.execute(() -> {
                timer.cancel();
                timer = loop.schedule(nextCheckNanos.get() - loop.nanoTime(), this::checkCalls);
            });
        }
    }

    /** The grace starts here and not at the deadline, because a pause of the process delays both loops. */
    private void checkCalls() {
        nextCheckNanos.set(Long.MAX_VALUE);
        long nowNanos = loop.nanoTime();
        List<Call<?>> overdueCalls = calls.stream()
                .filter(call -> call.deadline.endNanos() <= nowNanos)
                .toList();
        if (!overdueCalls.isEmpty()) {
            loop.schedule(
                    GRACE_NANOS,
                    () -> overdueCalls.stream().filter(calls::remove).forEach(Call::expireConcurrently));
        }
        calls.stream()
                .mapToLong(call -> call.deadline.endNanos())
                .filter(endNanos -> endNanos > nowNanos)
                .min()
                .ifPresent(endNanos -> requestCheck(Math.max(endNanos, nowNanos + GRACE_NANOS / 4)));
    }
}
