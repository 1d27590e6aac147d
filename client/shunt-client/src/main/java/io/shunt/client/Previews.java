package io.shunt.client;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ShuntException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Previews the effect of a change on the stored scans, for the client and the command line. It is no part of the public API. */
public final class Previews {
    private Previews() {}

    /**
     * Runs the preview that {@code createRequest} gives for the active rule version. It repeats one that another change has
     * overtaken, whose result would have the effect of that change too.
     */
    public static CompletableFuture<QueryResult> previewChange(
            ShuntClient client, BiFunction<Long, Duration, RecallRequest> createRequest, Duration timeout) {
        WireClient wire = WireClient.of(client);
        long startNanos = wire.nanoTime();
        Supplier<Duration> remaining =
                () -> Duration.ofNanos(Math.max(1, timeout.toNanos() - (wire.nanoTime() - startNanos)));
        return CallFutures.composeResult(client.getActiveVersion(timeout), version -> {
            if (version == 0) {
                throw new ShuntException(ErrorCode.NO_RULE_VERSION, "the catalog has no rule version yet");
            }
            return CallFutures.composeResult(
                    client.recall(createRequest.apply(version, remaining.get()).allowOlderVersion()),
                    result -> result.ruleVersion() == version
                            ? CompletableFuture.completedFuture(result)
                            : previewChange(client, createRequest, remaining.get()));
        });
    }
}
