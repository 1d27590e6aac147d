package io.shunt.http;

import io.shunt.api.ErrorCode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Decides, before a query is parsed, whether the server's own queues are too long for its deadline. Refusing those queries
 * keeps the queues short for the others. See journal/decisions/http-overload.md. Thread-safe.
 */
final class LoadShedder {
    static final Reply REFUSAL =
            Reply.ofError(ErrorCode.OVERLOADED, "cause=http: this server's queues are too long for deadline_ms");

    /** A query passes each queue several times, and needs time on the workers too. */
    private static final int TIMEOUT_TO_DELAY_RATIO = 5;

    private final Executor backendExecutor;
    private final LongSupplier clock;
    private final Map<Executor, QueueMonitor> monitorByExecutor = new ConcurrentHashMap<>();

    LoadShedder(Executor backendExecutor, LongSupplier clock) {
        this.backendExecutor = backendExecutor;
        this.clock = clock;
    }

    /** {@code parserExecutor} is the I/O thread or the pool that would parse the query. */
    boolean shouldRefuse(Executor parserExecutor, long timeoutNanos) {
        return measureDelayNanos(parserExecutor) + measureDelayNanos(backendExecutor)
                > timeoutNanos / TIMEOUT_TO_DELAY_RATIO;
    }

    private long measureDelayNanos(Executor executor) {
        return monitorByExecutor
                .computeIfAbsent(executor, _ -> new QueueMonitor(executor, clock))
                .measureStandingDelayNanos();
    }
}
