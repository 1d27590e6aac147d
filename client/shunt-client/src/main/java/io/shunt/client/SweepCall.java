package io.shunt.client;

import io.shunt.api.QueryResult;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A sweep. All its attempts have the same query id, so a further one attaches to the parts that are running instead of
 * repeating them, and rebases them if it has a newer rule version.
 */
final class SweepCall extends QueryCall<QueryResult> {
    private final LongConsumer progressListener;
    private long queryId;
    private long callId;
    private List<String> partCoordinators = List.of();

    SweepCall(
            CallContext context, Request request, Deadline deadline, boolean isOrdered, LongConsumer progressListener) {
        super(context, request, deadline, null, isOrdered);
        this.progressListener = progressListener;
        queryId = request.getSweep().getQueryId();
    }

    @Override
    Request getRequest() {
        if (queryId == 0) {
            queryId = context.getLoop().random().nextLong(1, Long.MAX_VALUE);
        }
        Request.Builder request = super.getRequest().toBuilder();
        if (callId == 0 && request.getSweep().getQueryId() != 0) {
            callId = context.getLoop().random().nextLong(1, Long.MAX_VALUE);
        }
        request.getSweepBuilder().setQueryId(queryId).setCallId(callId).addAllPartCoordinators(partCoordinators);
        return request.build();
    }

    @Override
    void onProgress(Attempt attempt, Progress progress) {
        partCoordinators = progress.getPartCoordinatorsList();
        super.onProgress(attempt, progress);
        if (progress.getReadRowCount() > 0) {
            context.getLoop()
                    .execute(() -> context.getActionExecutor()
                            .execute(() -> progressListener.accept(progress.getReadRowCount())));
        }
    }

    /** The cluster sheds sweeps first. */
    @Override
    boolean retriesWhenOverloaded() {
        return false;
    }

    @Override
    void onResult(Attempt attempt, ResultSummary summary) {
        attempt.stop();
        cancelAttempts();
        release();
    }

    @Override
    QueryResult createAnswer(QueryResult queryResult) {
        return queryResult;
    }
}
