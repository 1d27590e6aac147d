package io.shunt.coordinator;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.ResultSummary;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One client's screen or sweep. A {@link Query} computes its rows, possibly with those of other requests. It ends once
 * and on its own, with a complete result, a failure or a cancellation.
 */
sealed class QueryRequest implements EndedQuery permits ScreenRequest {
    private static final Failure CANCELLED =
            Failures.create(ErrorCode.DEADLINE_EXCEEDED, "the client cancelled the request");

    final ClientRequest client;
    /** Keeps the result pages apart from those of a duplicated request. */
    final long executionId;

    Query query;
    /** In the order of the result. */
    List<Row> rows = List.of();

    boolean listsFailedRows;

    private final long queryId;
    private final boolean explain;
    private int earlierReplanCount;
    private boolean responding;
    private boolean cancelled;
    private long endNanos = -1;
    private @Nullable Failure failure;

    // A shared query keeps running after this request has ended.
    private long finalRuleVersion;
    private int finalReplanCount;

    /** {@code parentQueryId} is the id that the parts of a split sweep have in common, or 0. */
    QueryRequest(Query query, ClientRequest client, boolean explain, long parentQueryId) {
        this.query = query;
        this.client = client;
        this.explain = explain;
        this.executionId = query.engine.loop.random().nextLong();
        this.queryId = parentQueryId != 0 ? parentQueryId : executionId;
    }

    /** Leaves the present query, which has been abandoned. */
    final void moveTo(Query newQuery, long nowNanos) {
        earlierReplanCount = getReplanCount();
        query.onRequestClosed(/* wasWaiting= */ true, nowNanos);
        query = newQuery;
    }

    final void sendProgress() {
        client.send(ClientMessage.newBuilder()
                .setProgress(Progress.newBuilder()
                        .setRequestId(client.key().requestId())
                        .setRuleVersion(getRuleVersion())));
    }

    /** Sends the result, of which {@code summary} holds the fields that are particular to the type of query. */
    final void respond(ResultSummary.Builder summary, long nowNanos) {
        responding = true;
        query.onResponding(nowNanos);
        summary.setQueryId(executionId)
                .setRuleVersion(getRuleVersion())
                .setReplanCount(getReplanCount())
                .setScorerDigest(getScorerDigest())
                .addAllScorerNames(getScorerNames());
        ScoreFailures failures = query.pipeline.failures;
        if (failures.getFailedCount() > 0) {
            rows.stream().map(failures::findFailure).filter(Objects::nonNull).forEach(summary::addFailedRows);
            rows = rows.stream().filter(row -> !row.isRecovering).toList();
        }
        if (explain) {
            summary.setTrace(query.buildTrace(client, nowNanos));
        }
        new ResultSender(this, summary).sendPages();
    }

    final void fail(Failure newFailure, long nowNanos) {
        if (!isEnded()) {
            failure = newFailure;
            client.fail(newFailure);
            end(nowNanos);
        }
    }

    final void failWithTimeout(long nowNanos) {
        fail(query.getTimeoutFailure(client.deadlineNanos(), nowNanos), nowNanos);
    }

    /** Ends the request without a response, because the client cancelled it {@code delayNanos} ago. */
    final void cancel(long nowNanos, long delayNanos) {
        // A client that cancels near the deadline has timed out; one that cancels earlier has failed over.
        cancelled = client.deadlineNanos() - (nowNanos - delayNanos) > client.getTimeoutNanos() / 10;
        failure = cancelled ? CANCELLED : query.getTimeoutFailure(client.deadlineNanos(), nowNanos);
        end(nowNanos);
    }

    final void end(long nowNanos) {
        if (RequestTimeline.isSlow(client.message(), failure == null, nowNanos - client.getSentNanos())) {
            query.scheduler.reportSlowRequest(query.buildTimeline(client, failure == null, nowNanos));
        }
        finalRuleVersion = getRuleVersion();
        finalReplanCount = getReplanCount();
        endNanos = nowNanos;
        query.onRequestClosed(!responding, nowNanos);
        query.scheduler.onRequestEnded(this);
    }

    /** Returns whether neither a result nor a failure has been decided. */
    final boolean isWaiting() {
        return !responding && !isEnded();
    }

    final boolean isEnded() {
        return endNanos >= 0;
    }

    final boolean isCancelled() {
        return cancelled;
    }

    @Override
    public final long getQueryId() {
        return queryId;
    }

    @Override
    public final boolean isSweep() {
        return query.isSweep();
    }

    @Override
    public final long getElapsedNanos() {
        return endNanos - client.arrivalNanos();
    }

    @Override
    public final @Nullable Failure getFailure() {
        return failure;
    }

    @Override
    public final long getRuleVersion() {
        return isEnded() ? finalRuleVersion : query.getRuleVersion();
    }

    @Override
    public final long getScorerDigest() {
        return query.getScorerDigest();
    }

    @Override
    public final List<String> getScorerNames() {
        return query.scorerTopology.getState().getScorerNamesList();
    }

    @Override
    public final int getReplanCount() {
        return isEnded() ? finalReplanCount : earlierReplanCount + query.getReplanCount();
    }

    @Override
    public final int getDecisionCount() {
        return failure == null ? rows.size() : 0;
    }

    @Override
    public final Decision getDecision(int index) {
        Row row = rows.get(index);
        int[] scores = requireNonNull(row.scores);
        Integer[] boxedScores = new Integer[scores.length];
        Arrays.setAll(boxedScores, scorerIndex -> scores[scorerIndex]);
        return new Decision(row.getKey(), row.payload, Arrays.asList(boxedScores), requireNonNull(row.match));
    }

    @Override
    public final int getTracedRowCount() {
        return query.rows.size() - query.pipeline.failures.getFailedCount();
    }

    @Override
    public final QueryTrace buildTrace() {
        return query.buildTrace(client, endNanos);
    }
}
