package io.shunt.client;

import io.shunt.api.QueryResult;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A sweep. The cluster sheds sweeps first, so one that is refused for overload is not retried. */
final class SweepCall extends QueryCall<QueryResult> {
    private final @Nullable String routingStation;
    private final LongConsumer onPinned;

    /** {@code onPinned} gets the version of each progress report. */
    SweepCall(
            CallContext context,
            Request request,
            Deadline deadline,
            @Nullable String routingStation,
            LongConsumer onPinned) {
        super(context, request, deadline, null);
        this.routingStation = routingStation;
        this.onPinned = onPinned;
    }

    /** Creates the call for a whole sweep, which is split if it is wide. */
    static Call<QueryResult> create(CallContext context, Request request, Deadline deadline) {
        List<SweepSplitter.Part> parts =
                context.getCoordinators().getSweepSplitter().split(request.getSweep());
        return parts.isEmpty()
                ? new SweepCall(context, request, deadline, null, _ -> {})
                : new SplitSweepCall(context, parts, deadline);
    }

    @Override
    @Nullable
    String getRoutingStation() {
        return routingStation;
    }

    @Override
    void onProgress(Attempt attempt) {
        super.onProgress(attempt);
        if (!getFuture().isDone()) {
            onPinned.accept(attempt.getPinnedVersion());
        }
    }

    @Override
    boolean retriesWhenOverloaded() {
        return false;
    }

    /** A later attempt seldom finishes, but its reads load another coordinator as much as those of the first. */
    @Override
    long getMinRetryTimeNanos() {
        return deadline.getTimeoutNanos() / 4;
    }

    @Override
    long getUsualLatencyNanos() {
        return context.getSweepLatency().getMeanNanos();
    }

    @Override
    void onResult(Attempt attempt, ResultSummary summary) {
        context.getSweepLatency().addSample(nanoTime() - deadline.startNanos());
        attempt.stop();
        cancelAttempts();
        release();
    }

    @Override
    QueryResult createAnswer(QueryResult queryResult) {
        return queryResult;
    }
}
