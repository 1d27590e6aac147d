package io.shunt.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallJob;
import io.shunt.api.RecallJobRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.ShuntException;
import io.shunt.client.RecallJobs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts one recall job and reads its pages, repeating each call until it is answered. */
final class RecallJobCaller {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final long POLL_NANOS = MILLISECONDS.toNanos(100);

    private final SimulatedCluster.Client client;
    private final RecallJobs jobs;
    private final List<ResultRow> rows = new ArrayList<>();
    private final CompletableFuture<QueryResult> result = new CompletableFuture<>();

    RecallJobCaller(SimulatedCluster.Client client) {
        this.client = client;
        this.jobs = client.api().getRecallJobs();
    }

    /** The future fails with the job's error, or with a refusal of the request. */
    CompletableFuture<QueryResult> runJob(RecallJobRequest request, String idempotencyKey) {
        repeatCall(() -> jobs.startJob(request, idempotencyKey, TIMEOUT), job -> readPage(job.recallId(), null));
        return result;
    }

    private void readPage(String recallId, @Nullable String cursor) {
        repeatCall(() -> jobs.getJob(recallId, cursor, TIMEOUT), page -> {
            RecallJob job = page.job();
            rows.addAll(page.rows());
            if (job.errorCode() != null) {
                result.completeExceptionally(new ShuntException(job.errorCode(), job.message()));
            } else if (job.state() == RecallJob.State.RUNNING || page.cursor() != null) {
                client.loop().schedule(POLL_NANOS, () -> readPage(recallId, page.cursor()));
            } else {
                result.complete(new QueryResult(
                        recallId,
                        job.ruleVersion(),
                        job.rowCount(),
                        0,
                        Map.of(),
                        Map.of(),
                        rows,
                        null,
                        job.scorerDigest(),
                        List.of()));
            }
        });
    }

    private <T> void repeatCall(Supplier<CompletableFuture<T>> call, Consumer<T> onResponse) {
        var _ = call.get().whenComplete((response, failure) -> {
            if (failure == null) {
                onResponse.accept(response);
                return;
            }
            var refusal =
                    (ShuntException) (failure instanceof ShuntException ? failure : requireNonNull(failure.getCause()));
            if (refusal.getCode().getHttpStatus() >= ErrorCode.CATALOG_UNAVAILABLE.getHttpStatus()
                    || refusal.getCode() == ErrorCode.OVERLOADED) {
                client.loop().schedule(POLL_NANOS, () -> repeatCall(call, onResponse));
            } else {
                result.completeExceptionally(refusal);
            }
        });
    }
}
