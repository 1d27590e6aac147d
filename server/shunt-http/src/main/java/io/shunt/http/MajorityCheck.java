package io.shunt.http;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shares each probe for a catalog majority among the requests that arrived before it started. Thread-safe. */
final class MajorityCheck {
    static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Executor executor;
    private final Consumer<CompletableFuture<Boolean>> probe;
    private @Nullable CompletableFuture<Boolean> nextOutcome;

    /** {@code probe} runs on {@code executor}, and must complete its argument within {@link #TIMEOUT}. */
    MajorityCheck(Executor executor, Consumer<CompletableFuture<Boolean>> probe) {
        this.executor = executor;
        this.probe = probe;
    }

    synchronized CompletableFuture<Boolean> confirmMajority() {
        if (nextOutcome != null) {
            return nextOutcome;
        }
        var outcome = new CompletableFuture<Boolean>();
        nextOutcome = outcome;
        executor.execute(() -> {
            synchronized (this) {
                nextOutcome = null;
            }
            probe.accept(outcome);
        });
        return outcome;
    }
}
