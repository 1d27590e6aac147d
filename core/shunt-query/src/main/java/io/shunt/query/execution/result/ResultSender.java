package io.shunt.query.execution.result;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.FailedRows;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultPage;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.QueryExecution;
import java.util.List;

/** Sends a complete result, page by page. */
public final class ResultSender implements Cancellable {
    private static final long BACKPRESSURE_POLL_NANOS = MILLISECONDS.toNanos(1);

    private final ClientRequest request;
    private final EventLoop loop;
    private final ResultSummary.Builder summary;
    private final Aggregation aggregation;
    private final QueryExecution query;
    private Cancellable nextPage = () -> {};
    private boolean isAwaitingRecords;

    /** Background threads read it to abort their work. */
    private volatile boolean cancelled;

    public ResultSender(
            ClientRequest request,
            EventLoop loop,
            ResultSummary.Builder summary,
            Aggregation aggregation,
            QueryExecution query) {
        this.request = request;
        this.loop = loop;
        this.summary = summary;
        this.aggregation = aggregation;
        this.query = query;
    }

    public Aggregation getAggregation() {
        return aggregation;
    }

    public void sendPages() {
        if (cancelled) {
            return;
        }
        if (summary.getPageCount() > 0 && !request.key().client().isWritable()) {
            loop.schedule(BACKPRESSURE_POLL_NANOS, this::sendPages);
            return;
        }
        if (!aggregation.preparePage(this)) {
            return;
        }
        List<ByteString> page = aggregation.takePage(summary);
        if (aggregation.isFinished() && loop.nanoTime() >= request.deadlineNanos()) {
            // The caller would discard the result, but the decision log would have its verdicts.
            query.expire();
            return;
        }
        if (aggregation.isFinished()) {
            summary.addAllRows(page);
            recordDecisions();
            return;
        }
        if (!page.isEmpty() || summary.getFailedRowsCount() > 0) {
            if (summary.getPageCount() == 0) {
                summary.setResultId(loop.random().nextLong());
            }
            request.send(ClientMessage.newBuilder()
                    .setResultPage(ResultPage.newBuilder()
                            .setRequestId(request.key().requestId())
                            .setResultId(summary.getResultId())
                            .setPageIndex(summary.getPageCount())
                            .addAllRows(page)
                            .addAllFailedRows(FailedRows.serialize(summary.getFailedRowsList()))
                            .addAllFlaggedScans(summary.getFlaggedScansList())));
            summary.setPageCount(summary.getPageCount() + 1).clearFlaggedScans().clearFailedRows();
        }
        nextPage = query.tracker.getPageScheduler().schedulePage(request, this::sendPages);
    }

    /** A client delivers no page without the summary, so only that waits for the records. */
    private void recordDecisions() {
        DecisionRecorder recorder = query.tracker.getDecisionRecorder();
        Decisions decisions = aggregation.findDecisions(
                query.getQueryId(),
                query.getQueryType(),
                requireNonNull(query.findPlan()).getSnapshot());
        if (decisions == null || recorder.tryRecordNow(decisions)) {
            sendSummary();
        } else {
            isAwaitingRecords = true;
            nextPage = recorder.recordInBackground(decisions, () -> query.runStep(this::onRecorded), this::fail);
        }
    }

    private void onRecorded() {
        if (loop.nanoTime() >= request.deadlineNanos()) {
            query.expire();
        } else {
            sendSummary();
        }
    }

    private void sendSummary() {
        request.respond(Response.newBuilder().setResult(summary));
        query.onResultSent();
    }

    public String describeDelay() {
        return isAwaitingRecords
                ? "cause=decision_log: the verdicts were still being recorded"
                : "cause=transfer: the result was still being sent";
    }

    ResultSummary.Builder getSummary() {
        return summary;
    }

    boolean isCancelled() {
        return cancelled;
    }

    void resume() {
        query.runStep(this::sendPages);
    }

    void fail(Failure failure) {
        if (!cancelled) {
            query.fail(failure);
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
        nextPage.cancel();
    }
}
