package io.shunt.http;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.http.spool.ScanSpool;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.MetricValues;
import io.shunt.protocol.wire.ReadinessRequest;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Serves HTTP requests through a remote client. Callers must present the token that the client itself uses. */
public final class GatewayBackend implements Backend {
    private static final Duration READINESS_TIMEOUT = Duration.ofMillis(800);
    private static final AdminRequest READINESS_REQUEST = AdminRequest.newBuilder()
            .setReadiness(ReadinessRequest.getDefaultInstance())
            .build();

    private final ShuntClient client;
    private final ScanSpool spool;
    private final ByteString tokenHash;
    private final MajorityCheck majorityCheck;

    public GatewayBackend(ShuntClient client, String token, ScanSpool spool) {
        this.spool = spool;
        this.client = client;
        this.tokenHash = Tokens.hashToken(token);
        this.majorityCheck = new MajorityCheck(client.getExecutor(), outcome -> {
            var _ = client.getActiveVersion(MajorityCheck.TIMEOUT)
                    .whenComplete((_, failure) -> outcome.complete(failure == null));
        });
    }

    @Override
    public @Nullable ShuntClient findClient(ByteString tokenHash) {
        return tokenHash.equals(this.tokenHash) ? client : null;
    }

    @Override
    public CompletableFuture<Void> keepUnconfirmedScans(
            List<Scan> scans, CompletableFuture<Void> storeOutcome, long deadlineNanos) {
        return spool.addScans(scans, storeOutcome, deadlineNanos);
    }

    /** Only a coordinator knows the roles. */
    @Override
    public boolean lacksRole(ByteString tokenHash, TokenRole role) {
        return false;
    }

    @Override
    public Executor getExecutor() {
        return client.getExecutor();
    }

    @Override
    public OutcomeRecorder getOutcomeRecorder() {
        return new GatewayOutcomes(client.getMetrics());
    }

    @Override
    public Optional<MetricValues> findOwnMetrics() {
        return Optional.of(new GatewayOutcomes(client.getMetrics()).takeSnapshot());
    }

    @Override
    public CompletableFuture<Boolean> confirmMajority() {
        return majorityCheck.confirmMajority();
    }

    @Override
    public CompletableFuture<Optional<String>> checkReadiness() {
        return describeFailure(client.getActiveVersion(READINESS_TIMEOUT))
                .thenCombine(
                        describeFailure(WireClient.of(client).callAdmin(READINESS_REQUEST, READINESS_TIMEOUT)),
                        (catalogReason, workerReason) -> catalogReason.or(() -> workerReason));
    }

    private static CompletableFuture<Optional<String>> describeFailure(CompletableFuture<?> check) {
        return check.handle((_, failure) ->
                Optional.ofNullable(failure).map(cause -> "cannot serve queries: " + cause.getMessage()));
    }
}
