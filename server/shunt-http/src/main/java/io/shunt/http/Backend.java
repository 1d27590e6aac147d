package io.shunt.http;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.wire.MetricValues;
import io.shunt.protocol.wire.TokenRole;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What an {@link HttpServer} sends its requests to. The server's threads call it, so it must not block. */
public interface Backend {
    /**
     * Returns the same client for every call with the hash of a valid token, and null for any other hash. Throws
     * {@code CATALOG_UNAVAILABLE} if it cannot tell.
     */
    @Nullable
    ShuntClient findClient(ByteString tokenHash);

    /** Returns true if the token is known to lack {@code role}. */
    boolean lacksRole(ByteString tokenHash, TokenRole role);

    /** Returns the executor on which requests wait for this process's CPU, so that its queue can be measured. */
    Executor getExecutor();

    OutcomeRecorder getOutcomeRecorder();

    /** Returns the metrics of a server that is no node of the cluster. */
    default Optional<MetricValues> findOwnMetrics() {
        return Optional.empty();
    }

    /**
     * Completes when a result with {@code stored=false} may be sent. If it fails, the caller gets that error instead.
     *
     * @param deadlineNanos a value of {@link System#nanoTime}, by which it completes
     */
    default CompletableFuture<Void> keepUnconfirmedScans(
            List<Scan> scans, CompletableFuture<Void> storeOutcome, long deadlineNanos) {
        return CompletableFuture.allOf();
    }

    /** Completes with the URL of the coordinator that runs the screens of {@code station}, if callers should use that. */
    default CompletableFuture<Optional<String>> findHomeUrl(String station) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Returns how many event loops serve the requests. The server has an I/O thread for each. */
    default int getLoopCount() {
        return 1;
    }

    /** Completes within a second, with whether a majority of the catalog replicas has answered since this call. */
    CompletableFuture<Boolean> confirmMajority();

    /** Completes with an empty value if queries can be served, and otherwise with what they are waiting for. */
    CompletableFuture<Optional<String>> checkReadiness();
}
