package io.shunt.workload.load;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Callbacks on the Java client's futures. */
final class Futures {
    private Futures() {}

    /** Calls one of the callbacks. A failure that the client does not explain becomes {@code INTERNAL}. */
    @SuppressWarnings(
            "FutureReturnValueIgnored") // A failed callback leaves its query without an outcome, which is a violation.
    static <T extends @Nullable Object> void listen(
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
}
