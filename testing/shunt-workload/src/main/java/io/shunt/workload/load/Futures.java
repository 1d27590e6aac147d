package io.shunt.workload.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Callbacks on the futures of a client's calls. */
public final class Futures {
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private Futures() {}

    /** Calls one of the callbacks. A failure that the client does not explain becomes {@code INTERNAL}. */
    @SuppressWarnings(
            "FutureReturnValueIgnored") // A failed callback leaves its query without an outcome, which is a violation.
    public static <T extends @Nullable Object> void listen(
            CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<ShuntException> onFailure) {
        future.whenComplete((value, failure) -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (failure == null) {
                onSuccess.accept(value);
            } else if (cause instanceof ShuntException refusal) {
                onFailure.accept(refusal);
            } else {
                onFailure.accept(new ShuntException(ErrorCode.INTERNAL, String.valueOf(cause)));
            }
        });
    }

    public static boolean isTransient(ShuntException failure) {
        return failure.getCode().getHttpStatus() >= ErrorCode.OVERLOADED.getHttpStatus();
    }

    /** Repeats {@code attempt} after each transient failure, until the loop's time is {@code endNanos}. */
    public static <T> CompletableFuture<T> retry(
            EventLoop loop, long endNanos, Supplier<CompletableFuture<T>> attempt) {
        var outcome = new CompletableFuture<T>();
        runAttempt(loop, endNanos, attempt, outcome);
        return outcome;
    }

    private static <T> void runAttempt(
            EventLoop loop, long endNanos, Supplier<CompletableFuture<T>> attempt, CompletableFuture<T> outcome) {
        Futures.listen(attempt.get(), outcome::complete, failure -> {
            if (isTransient(failure) && loop.nanoTime() < endNanos) {
                loop.schedule(RETRY_DELAY_NANOS, () -> runAttempt(loop, endNanos, attempt, outcome));
            } else {
                outcome.completeExceptionally(failure);
            }
        });
    }
}
