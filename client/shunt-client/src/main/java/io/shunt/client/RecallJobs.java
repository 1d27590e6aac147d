package io.shunt.client;

import com.google.protobuf.ByteString;
import io.shunt.api.RecallJob;
import io.shunt.api.RecallJobPage;
import io.shunt.api.RecallJobRequest;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.FailedRows;
import io.shunt.protocol.codec.RecallJobCodec;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.RecallJobChange;
import io.shunt.protocol.wire.RecallJobRecord;
import io.shunt.protocol.wire.RecallJobRows;
import io.shunt.protocol.wire.RecallJobsRequest;
import io.shunt.protocol.wire.RecallJobsResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Recalls without a deadline, which run in the cluster whatever becomes of the client. Every call needs the role {@code controller}. A
 * job's rule version is exempt from the order in which the client delivers versions.
 */
public final class RecallJobs {
    /** Tells an id from a rule version, which is the id of the job that its change has started. */
    private static final long REQUESTED_ID_BIT = Long.MIN_VALUE;

    private final ClientEngine engine;
    private final WireClient wire;

    RecallJobs(ClientEngine engine) {
        this.engine = engine;
        this.wire = new WireClient(engine);
    }

    /** Starts a job under the active rule version. The client's own retries start it once. */
    public CompletableFuture<RecallJob> startJob(RecallJobRequest request, Duration timeout) {
        return startJob(request, UUID.randomUUID().toString(), timeout);
    }

    /** Starts a job, or returns the one that has this key. The call is safe to repeat after {@code OUTCOME_UNKNOWN}. */
    public CompletableFuture<RecallJob> startJob(RecallJobRequest request, String idempotencyKey, Duration timeout) {
        long id = Sha256.hash(ByteString.copyFromUtf8(idempotencyKey))
                        .asReadOnlyByteBuffer()
                        .getLong()
                | REQUESTED_ID_BIT;
        return changeJob(
                () -> RecallJobChange.newBuilder().setJobId(id).setStart(RecallJobCodec.encodeRequest(request)),
                timeout);
    }

    /** Cancels a running job, and returns the job. One that has ended stays as it is. */
    public CompletableFuture<RecallJob> cancelJob(String recallId, Duration timeout) {
        return changeJob(
                () -> RecallJobChange.newBuilder()
                        .setJobId(RecallJobCodec.parseId(recallId))
                        .setCancel(true),
                timeout);
    }

    /**
     * Reads a job and, if it has succeeded, a page of its result. An unknown id fails with {@code NOT_FOUND}.
     *
     * @param cursor that of the previous page, or null for the first
     */
    public CompletableFuture<RecallJobPage> getJob(String recallId, @Nullable String cursor, Duration timeout) {
        try {
            return readJobs(
                    RecallJobsRequest.newBuilder()
                            .setJobId(RecallJobCodec.parseId(recallId))
                            .setCursor(Objects.requireNonNullElse(cursor, "")),
                    timeout,
                    RecallJobs::decodePage);
        } catch (ShuntException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Lists the running jobs and those that ended last, newest first. */
    public CompletableFuture<List<RecallJob>> listJobs(Duration timeout) {
        return readJobs(
                RecallJobsRequest.newBuilder(),
                timeout,
                response -> response.getJobsList().stream()
                        .map(RecallJobCodec::decodeJob)
                        .toList());
    }

    private CompletableFuture<RecallJob> changeJob(Supplier<RecallJobChange.Builder> change, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        return CallFutures.mapResult(
                engine.submit(context -> new CatalogCall(
                        context,
                        CatalogRequest.newBuilder()
                                .setChangeRecallJob(change.get())
                                .build(),
                        deadline)),
                response -> RecallJobCodec.decodeJob(response.getRecallJob()));
    }

    private <T> CompletableFuture<T> readJobs(
            RecallJobsRequest.Builder request, Duration timeout, Function<RecallJobsResponse, T> decoder) {
        return CallFutures.mapResult(
                wire.callAdmin(AdminRequest.newBuilder().setRecallJobs(request).build(), timeout),
                response -> decoder.apply(response.getRecallJobs()));
    }

    private static RecallJobPage decodePage(RecallJobsResponse response) {
        RecallJobRecord job = response.getJobs(0);
        RecallJobRows page = DecisionBatches.parse(response.getBatch()).getRecallPage();
        return new RecallJobPage(
                RecallJobCodec.decodeJob(job),
                new ResultRows(List.of(page.getRowsList()), job.getSnapshot().getScorerNamesList()),
                page.getFailedRowsList().stream()
                        .map(FailedRows::parse)
                        .map(FailedRows::decode)
                        .toList(),
                response.getNextCursor().isEmpty() ? null : response.getNextCursor());
    }
}
