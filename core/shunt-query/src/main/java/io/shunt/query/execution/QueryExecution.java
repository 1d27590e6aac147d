package io.shunt.query.execution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Pin;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.PinScope;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.query.admission.PinRounds;
import io.shunt.query.execution.pipeline.PipelineDiagnostics;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.result.Aggregation;
import io.shunt.query.execution.result.Decisions;
import io.shunt.query.execution.result.ResultSender;
import io.shunt.query.execution.sweep.PartSubscription;
import io.shunt.query.execution.task.RemoteTask;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.execution.trace.RequestTimeline;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.Snapshot;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request for a screen, a sweep or a part of a sweep. It ends once: with a complete result, a failure or a cancellation. */
public abstract class QueryExecution implements EndedQuery {
    private static final Logger LOG = LoggerFactory.getLogger(QueryExecution.class);
    private static final Failure CANCELLED =
            Failures.create(ErrorCode.DEADLINE_EXCEEDED, "cause=client: the client cancelled the request");
    /** A query with a distant deadline is still refused promptly when the catalog has no majority. */
    private static final long MAX_PIN_WAIT_NANOS = SECONDS.toNanos(2);

    public final ClientRequest request;
    public final QueryTracker tracker;
    /** The position in the tracker's {@link TickSchedule}. */
    int tickIndex;

    private final long queryId;
    private Cancellable pinRequest = () -> {};
    private long pinnedNanos = RequestTimeline.NOT_REACHED;
    private long finishedNanos = RequestTimeline.NOT_REACHED;
    private long progressSentNanos;
    private long statusSentNanos;
    private long endNanos = -1;
    private @Nullable ResultSender sender;
    private @Nullable Failure failure;

    public QueryExecution(ClientRequest request, QueryTracker tracker) {
        this.request = request;
        this.tracker = tracker;
        long requestedId = request.message().hasSweep()
                ? request.message().getSweep().getQueryId()
                : request.message().getScreen().getQueryId();
        this.queryId =
                requestedId != 0 ? requestedId : tracker.getLoop().random().nextLong(1, Long.MAX_VALUE);
        this.progressSentNanos = request.getSentNanos();
    }

    /** May throw {@link ShuntException}, as may {@link #onTick}. */
    protected abstract void start(long nowNanos);

    protected abstract void onTick(long nowNanos);

    protected abstract void onEnded(long nowNanos);

    /** Returns the failure of a pinned query whose deadline has passed. */
    protected abstract Failure describeDelay();

    /** Returns null until the query is planned. */
    public abstract @Nullable Plan findPlan();

    /** Returns null unless the query's rows are on this coordinator. */
    protected abstract @Nullable RowPipeline findPipeline();

    /** Adds the revisions and attempts to {@code trace}. */
    protected abstract void writeHistory(QueryTrace.Builder trace, long nowNanos);

    /** Returns null if the timelines of other requests explain this one's. */
    protected abstract @Nullable RequestTimeline buildTimeline();

    public static Failure toFailure(RuntimeException exception) {
        if (exception instanceof ShuntException refusal) {
            return Failures.fromException(refusal);
        }
        LOG.error("A query failed", exception);
        return Failures.create(ErrorCode.INTERNAL, exception.toString());
    }

    /** Applies one event. An exception fails this query and no other. */
    public final void runStep(Runnable step) {
        try {
            if (!isEnded()) {
                step.run();
            }
        } catch (RuntimeException e) {
            fail(toFailure(e));
        }
    }

    // Every screen has these two events, and creating a capturing lambda calls into the JVM. See
    // journal/decisions/engine-overhead.md.

    final void runStart() {
        try {
            start(request.arrivalNanos());
        } catch (RuntimeException e) {
            fail(toFailure(e));
        }
    }

    public final void runTick(long nowNanos) {
        try {
            if (!isEnded()) {
                onTick(nowNanos);
            }
        } catch (RuntimeException e) {
            fail(toFailure(e));
        }
    }

    /** Omits the ticks before {@code timeNanos}, but none at which a timeout or a progress report may be due. */
    public final void skipTicksUntil(long timeNanos) {
        long remainingNanos = request.deadlineNanos() - request.arrivalNanos();
        long intervalNanos = MICROSECONDS.toNanos(request.message().getProgressIntervalMicros());
        long firstTickNanos = Math.min(
                Math.min(timeNanos, intervalNanos > 0 ? progressSentNanos + intervalNanos : Long.MAX_VALUE),
                request.arrivalNanos() + Math.min(MAX_PIN_WAIT_NANOS, remainingNanos / 2));
        tracker.setFirstTickNanos(this, firstTickNanos);
    }

    /** Passes the next pin to {@code step}, unless the catalog has no rule version. */
    public final void requestPin(PinRounds pins, Consumer<Pin> step) {
        pinRequest.cancel();
        pinRequest = pins.add(
                isSweep() || isPart() ? PinScope.PIN_SCOPE_SWEEPS : PinScope.PIN_SCOPE_SCREENS, new PinReceiver(step));
    }

    private final class PinReceiver implements Consumer<Pin> {
        private final Consumer<Pin> step;

        PinReceiver(Consumer<Pin> step) {
            this.step = step;
        }

        @Override
        public void accept(Pin pin) {
            if (isEnded()) {
                return;
            }
            try {
                if (request.key().client().getTokenHash() != null) {
                    checkToken(pin);
                }
                if (pin.ruleVersion() == 0) {
                    throw new ShuntException(
                            ErrorCode.NO_RULE_VERSION, "the catalog has no rule version yet; import rules first");
                }
                recordPinned();
                step.accept(pin);
            } catch (RuntimeException e) {
                fail(toFailure(e));
            }
        }
    }

    public void checkToken(Pin pin) {
        request.checkToken(pin.topology());
    }

    public final void recordPinned() {
        pinnedNanos = Math.min(pinnedNanos, nanoTime());
    }

    final boolean isPinned() {
        return pinnedNanos != RequestTimeline.NOT_REACHED;
    }

    public final long nanoTime() {
        return tracker.getLoop().nanoTime();
    }

    /** A coordinator that is not {@code isHealthy} reports no progress, so that the client tries another. */
    final void tick(boolean isHealthy, long nowNanos) {
        if (isEnded()) {
            return;
        }
        if (nowNanos >= request.deadlineNanos() || hasPinTimedOut(nowNanos)) {
            fail(describeTimeout(nowNanos));
            return;
        }
        long intervalNanos = MICROSECONDS.toNanos(request.message().getProgressIntervalMicros());
        if (intervalNanos > 0 && nowNanos - progressSentNanos >= intervalNanos && isHealthy) {
            if (isPinned()) {
                sendProgress(nowNanos);
            } else if (!isSweep() && nowNanos - statusSentNanos >= intervalNanos) {
                // A late pin is no progress, but may be as late elsewhere. Silence would make the client repeat all its
                // screens.
                statusSentNanos = nowNanos;
                request.send(ClientMessage.newBuilder());
            }
        }
        runTick(nowNanos);
    }

    /** A query that has waited long for its pin fails early, or the caller's own timer would hide the cause. */
    private boolean hasPinTimedOut(long nowNanos) {
        long waitNanos = nowNanos - request.arrivalNanos();
        return !isPinned()
                && (waitNanos > MAX_PIN_WAIT_NANOS
                        || tracker.getConfig().isFailureDue(request.arrivalNanos(), request.deadlineNanos(), nowNanos));
    }

    public final void sendProgress(long nowNanos) {
        progressSentNanos = nowNanos;
        // A part's root names its own cause.
        boolean isLate = nowNanos - request.arrivalNanos() > request.deadlineNanos() - nowNanos;
        boolean describesDelay = isLate && (!isSweep() || request.key().client().getTokenHash() != null);
        request.send(ClientMessage.newBuilder()
                .setProgress(Progress.newBuilder()
                        .setDelayCause(
                                describesDelay ? describeTimeout(nowNanos).getMessage() : "")
                        .setRequestId(request.key().requestId())
                        .setRuleVersion(getRuleVersion())
                        .setReadRowCount(getReadRowCount())
                        .addAllPartCoordinators(listPartCoordinators())));
    }

    /** Returns how many stored scans the query is known to have read. */
    protected long getReadRowCount() {
        return 0;
    }

    protected List<String> listPartCoordinators() {
        return List.of();
    }

    /** Sends a result, in place of any that is being sent. {@code summary} has the fields that are particular to the query. */
    public final void respond(ResultSummary.Builder summary, Aggregation aggregation) {
        finishedNanos = nanoTime();
        Snapshot snapshot = requireNonNull(findPlan()).getSnapshot();
        summary.setQueryId(queryId)
                .setRuleVersion(snapshot.ruleVersion())
                .setScorerDigest(snapshot.scorerDigest())
                .addAllScorerNames(snapshot.scorerNames())
                .setReplanCount(getReplanCount());
        Request message = request.message();
        if (message.getScreen().getExplain() || message.getSweep().getExplain() || (isPart() && getReplanCount() > 0)) {
            summary.setTrace(buildTrace());
        }
        stopResponding();
        sender = new ResultSender(
                request, tracker.getLoop(), summary, tracker.addDetails(aggregation, snapshot, request), this);
        sender.sendPages();
    }

    public final void expire() {
        fail(describeTimeout(nanoTime()));
    }

    public final void onResultSent() {
        end(null);
    }

    public final void stopResponding() {
        if (sender != null) {
            sender.cancel();
            sender = null;
        }
    }

    public final boolean isResponding() {
        return sender != null;
    }

    /** Returns the failure that the client gets for {@code cause}. */
    protected Failure translateFailure(Failure cause) {
        return cause;
    }

    public final void fail(Failure cause) {
        if (!isEnded()) {
            Failure newFailure = translateFailure(cause);
            if (isPinned()) {
                request.fail(newFailure);
            } else {
                tracker.getRefusalSender().refuseRequest(request, newFailure);
            }
            end(newFailure);
        }
    }

    /** Ends the query without a response, because its client cancelled it {@code delayNanos} ago. */
    final void cancel(long delayNanos) {
        // A client that cancels near the deadline has timed out; one that cancels earlier has failed over.
        boolean hasTimedOut = request.deadlineNanos() - (nanoTime() - delayNanos)
                <= tracker.getConfig().getStepNanos(request.getTimeoutNanos());
        end(hasTimedOut ? describeTimeout(nanoTime()) : CANCELLED);
    }

    private void end(@Nullable Failure finalFailure) {
        if (isEnded()) {
            return;
        }
        failure = finalFailure;
        endNanos = nanoTime();
        if (finalFailure != null) {
            stopResponding();
        }
        try {
            tracker.onEnded(this);
        } finally {
            // Otherwise a failing observer would leave the query's tasks in their workers' windows.
            onEnded(endNanos);
        }
    }

    private Failure describeTimeout(long nowNanos) {
        long lateNanos = nowNanos - request.deadlineNanos();
        if (lateNanos > tracker.getConfig().getStepNanos(request.getTimeoutNanos())) {
            return Failures.create(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "cause=coordinator: it stalled until late_ms=" + lateNanos / 1_000_000);
        }
        if (!isPinned()) {
            return Failures.create(
                    ErrorCode.CATALOG_UNAVAILABLE, "cause=pin: no majority of the catalog replicas answered in time");
        }
        return sender == null ? describeDelay() : Failures.create(ErrorCode.DEADLINE_EXCEEDED, sender.describeDelay());
    }

    public final RequestTimeline buildTimeline(@Nullable RemoteTask awaitedTask) {
        RowPipeline pipeline = findPipeline();
        return new RequestTimeline(
                request.message(),
                failure == null,
                request.getSentNanos(),
                request.arrivalNanos(),
                pinnedNanos,
                pipeline == null ? pinnedNanos : pipeline.getInputKnownNanos(),
                pipeline == null ? pinnedNanos : PipelineDiagnostics.getScoredNanos(pipeline),
                finishedNanos,
                endNanos,
                awaitedTask == null ? null : awaitedTask.getNode().getId(),
                awaitedTask == null ? RequestTimeline.NOT_REACHED : awaitedTask.sentNanos);
    }

    public final boolean isEnded() {
        return endNanos >= 0;
    }

    final boolean isCancelled() {
        return CANCELLED.equals(failure);
    }

    @Override
    public final String getTraceParent() {
        return request.message().getTraceParent();
    }

    @Override
    public final long getQueryId() {
        return queryId;
    }

    @Override
    public final boolean isSweep() {
        return request.message().hasSweep();
    }

    @Override
    public final boolean isPart() {
        return this instanceof PartSubscription;
    }

    @Override
    public final long getElapsedNanos() {
        return endNanos - request.arrivalNanos();
    }

    @Override
    public final @Nullable Failure getFailure() {
        return failure;
    }

    @Override
    public final long getRuleVersion() {
        Plan plan = findPlan();
        return plan == null || !isPinned() ? 0 : plan.getSnapshot().ruleVersion();
    }

    @Override
    public final int getJoinedRowCount() {
        return sender == null ? 0 : sender.getAggregation().getJoinedRowCount();
    }

    public final Decisions.QueryType getQueryType() {
        if (!isSweep()) {
            return Decisions.QueryType.SCREEN;
        }
        return request.message().getSweep().hasRecall() ? Decisions.QueryType.RECALL : Decisions.QueryType.SWEEP;
    }

    @Override
    public final QueryTrace buildTrace() {
        long originNanos = request.arrivalNanos();
        long nowNanos = isEnded() ? endNanos : nanoTime();
        QueryTrace.Builder trace = QueryTrace.newBuilder()
                .setCoordinator(tracker.getNodeId())
                .setLogicalPlan(Objects.toString(findPlan(), ""))
                .setDeadlineMs(PlanHistory.toMillis(request.deadlineNanos() - originNanos))
                .setPinnedMs(isPinned() ? PlanHistory.toMillis(pinnedNanos - originNanos) : -1)
                .setElapsedMs(PlanHistory.toMillis(nowNanos - originNanos));
        writeHistory(trace, nowNanos);
        return trace.build();
    }
}
