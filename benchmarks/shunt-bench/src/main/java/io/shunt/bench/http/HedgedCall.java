package io.shunt.bench.http;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.bench.http.HttpEndpoint.Response;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.workload.load.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * A request whose attempts start a third of its deadline apart. It ends with the first answer, a permanent error, the
 * last transient error or the deadline, and then cancels the other attempts.
 */
final class HedgedCall {
    @FunctionalInterface
    interface Attempt {
        CompletableFuture<Response> send(long remainingNanos);
    }

    private final CompletableFuture<JsonNode> outcome = new CompletableFuture<>();
    private final EventLoop loop;
    private final long endNanos;
    private int remainingAttemptCount;

    private HedgedCall(EventLoop loop, long endNanos, int attemptCount) {
        this.loop = loop;
        this.endNanos = endNanos;
        remainingAttemptCount = attemptCount;
    }

    static CompletableFuture<JsonNode> start(
            EventLoop loop, List<Attempt> attempts, long startNanos, long deadlineNanos) {
        var call = new HedgedCall(loop, startNanos + deadlineNanos, attempts.size());
        call.scheduleAt(
                call.endNanos,
                () -> call.outcome.completeExceptionally(new ShuntException(
                        ErrorCode.DEADLINE_EXCEEDED,
                        "no HTTP response within deadline_ms=" + deadlineNanos / 1_000_000)));
        for (int index = 0; index < attempts.size(); index++) {
            Attempt attempt = attempts.get(index);
            call.scheduleAt(startNanos + index * deadlineNanos / 3, () -> call.sendAttempt(attempt));
        }
        return call.outcome;
    }

    private void sendAttempt(Attempt attempt) {
        CompletableFuture<Response> pending = attempt.send(Math.max(1, endNanos - loop.nanoTime()));
        cancelAtEnd(() -> pending.cancel(false));
        Futures.listen(pending.thenApply(QueryJson::parseResponse), outcome::complete, failure -> {
            if (--remainingAttemptCount == 0 || !Futures.isTransient(failure)) {
                outcome.completeExceptionally(failure);
            }
        });
    }

    private void scheduleAt(long timeNanos, Runnable task) {
        cancelAtEnd(loop.schedule(Math.max(0, timeNanos - loop.nanoTime()), task));
    }

    private void cancelAtEnd(Cancellable work) {
        var _ = outcome.whenComplete((_, _) -> work.cancel());
    }
}
