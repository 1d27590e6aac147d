package io.shunt.client;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Combinators that pass a cancellation on to the running call. */
final class CallFutures {
    private CallFutures() {}

    /** Unlike {@code thenCompose}, it passes a failure on unwrapped. */
    static <T, R> CompletableFuture<R> composeResult(
            CompletableFuture<T> call, Function<T, CompletableFuture<R>> nextCall) {
        CompletableFuture<R> outcome = new CompletableFuture<>();
        runStep(outcome, call, value -> {
            try {
                runStep(outcome, nextCall.apply(value), outcome::complete);
            } catch (RuntimeException e) {
                outcome.completeExceptionally(e);
            }
        });
        return outcome;
    }

    /** Continues with {@code nextCall} if {@code call} fails with {@code code}. It passes a failure on unwrapped. */
    static <T> CompletableFuture<T> recoverFailure(
            CompletableFuture<T> call, ErrorCode code, Supplier<CompletableFuture<T>> nextCall) {
        CompletableFuture<T> outcome = propagateCancellation(new CompletableFuture<>(), call);
        var _ = call.whenComplete((_, failure) -> runStep(
                outcome,
                failure instanceof ShuntException refusal && refusal.getCode() == code ? nextCall.get() : call,
                outcome::complete));
        return outcome;
    }

    static <T, R> CompletableFuture<R> mapResult(CompletableFuture<T> call, Function<T, R> mapper) {
        return propagateCancellation(call.thenApply(mapper), call);
    }

    /** Returns {@code outcome}. A dependent future does not cancel its source by itself. */
    static <R> CompletableFuture<R> propagateCancellation(CompletableFuture<R> outcome, CompletableFuture<?> source) {
        var _ = outcome.whenComplete((_, _) -> {
            if (outcome.isCancelled()) {
                source.cancel(false);
            }
        });
        return outcome;
    }

    static <T> void runStep(CompletableFuture<?> outcome, CompletableFuture<T> step, Consumer<T> onSuccess) {
        var _ = propagateCancellation(outcome, step);
        var _ = step.whenComplete((value, failure) -> {
            if (failure == null) {
                onSuccess.accept(value);
            } else {
                outcome.completeExceptionally(failure);
            }
        });
    }
}
