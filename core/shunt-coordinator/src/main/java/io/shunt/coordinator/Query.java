package io.shunt.coordinator;

import static io.shunt.coordinator.RequestTimeline.NOT_REACHED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.planner.Fragment;
import io.shunt.planner.NodeModel;
import io.shunt.planner.PlanContext;
import io.shunt.planner.Trigger;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.Failures;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life of one query: it is started in a batch, pinned to a rule version once, and ends with the last of its
 * {@link QueryRequest}s. Subclasses supply the input.
 */
abstract sealed class Query permits Screen, Sweep {
    private static final long PIN_FAILURE_MARGIN_NANOS = MILLISECONDS.toNanos(15);

    private static final Logger LOG = LoggerFactory.getLogger(Query.class);
    /** A query with a distant deadline is still refused promptly when the catalog has no majority. */
    private static final long MAX_PIN_WAIT_NANOS = SECONDS.toNanos(2);

    private static final long MIN_REPORTED_STALL_NANOS = MILLISECONDS.toNanos(50);

    final Engine engine;
    final QueryScheduler scheduler;
    final long arrivalNanos;
    final PlanHistory history = new PlanHistory();
    final RowPipeline pipeline;

    final List<Row> rows = new ArrayList<>();

    /** Has the scorers of this query. Until the pin, it is the newest known one. */
    Topology scorerTopology;

    private Cancellable pinRequest = () -> {};
    private @Nullable Pin pin;

    private long pinnedAtNanos = -1;
    private long progressReportedAtNanos;
    private long reservedBytes;
    private boolean attemptsEnded;
    private @Nullable Failure timeoutFailure;
    private long describedAtNanos;

    Query(Engine engine, QueryScheduler scheduler, ClientRequest firstClient) {
        this.engine = engine;
        this.scheduler = scheduler;
        this.arrivalNanos = firstClient.arrivalNanos();
        this.progressReportedAtNanos = arrivalNanos;
        this.scorerTopology = engine.topology;
        this.pipeline = new RowPipeline(engine, this);
    }

    abstract RequestSet<?> getRequests();

    abstract boolean isSweep();

    /** Starts the work that does not need the pin. */
    abstract void onStart(long nowNanos);

    /** Calls {@link #setPin}, unless the requests move to another query. */
    abstract void onPinned(Pin newPin, long nowNanos);

    /** Called on each tick. */
    abstract void superviseInput(long nowNanos);

    /** Returns whether {@link #rows} is final. */
    abstract boolean isInputKnown();

    /** Returns the failure of a query whose deadline passed before its input was known. */
    abstract Failure describeMissingInput();

    /** Called after each event once every row is joined, until every request has responded. */
    abstract void onRowsJoined(long nowNanos);

    abstract String describeLogicalPlan();

    abstract List<NodeModel> getHomeReplicas();

    final void start(PinRounds pins, long nowNanos) {
        scorerTopology = engine.topology;
        runStep(nowNanos, () -> {
            engine.model.refresh(nowNanos, engine.newestRuleVersion);
            try {
                engine.admission.checkQueue(this, nowNanos);
            } catch (ShuntException refusal) {
                // Without a catalog majority, the error must be CATALOG_UNAVAILABLE instead.
                requestPin(pins, _ -> {
                    throw refusal;
                });
                return;
            }
            requestPin(pins, newPin -> onPinned(newPin, engine.loop.nanoTime()));
            onStart(nowNanos);
        });
    }

    final void tick(long nowNanos) {
        boolean pinTimedOut = pin == null && nowNanos - arrivalNanos > MAX_PIN_WAIT_NANOS;
        // Without the margin, the caller's own timer would end the query first, and hide the cause.
        long expiryNanos =
                pin == null && scheduler.isCutOffFromCatalog(nowNanos) ? nowNanos + PIN_FAILURE_MARGIN_NANOS : nowNanos;
        if (isRunning() && (pinTimedOut || getRequests().isAnyExpired(expiryNanos))) {
            expireRequests(pinTimedOut ? Long.MAX_VALUE : expiryNanos, nowNanos);
        }
        runStep(nowNanos, () -> {
            superviseInput(nowNanos);
            if (isRunning()) {
                pipeline.supervise(nowNanos);
                reportProgress(nowNanos);
            }
        });
    }

    private void expireRequests(long maxDeadlineNanos, long nowNanos) {
        getRequests().expire(maxDeadlineNanos, request -> request.failWithTimeout(nowNanos));
    }

    /**
     * Tells the client that a second attempt would only add load, unless this coordinator may be the cause of the delay:
     * it has no pin, its input is queueing, or several workers in turn have not replied to it.
     */
    private void reportProgress(long nowNanos) {
        if (2 * (nowNanos - progressReportedAtNanos) <= getSlackNanos(nowNanos)) {
            return;
        }
        long sinceNanos = progressReportedAtNanos;
        progressReportedAtNanos = nowNanos;
        boolean isCutOff = getReplanCount() > 1
                && history.getAttempts().stream()
                        .noneMatch(attempt -> attempt.firstReplyNanos >= 0 && attempt.reportedAtNanos > sinceNanos);
        if (pin != null && !isCutOff && (isSweep() || !engine.load.isOverloaded(nowNanos))) {
            sendProgress();
        }
    }

    final void sendProgress() {
        getRequests().forEachWaiting(QueryRequest::sendProgress);
    }

    final void onOutput(Attempt attempt, TaskOutput output, long nowNanos) {
        runStep(nowNanos, () -> {
            if (output.getRejection() == TaskOutput.Rejection.FAILED) {
                throw new ShuntException(
                        ErrorCode.INTERNAL, attempt.describe() + " failed: " + output.getFailureMessage());
            }
            if (output.getRejection() == TaskOutput.Rejection.UNAVAILABLE) {
                engine.health.markUnavailable(attempt.link);
            }
            if (attempt.pendingRead != null) {
                attempt.pendingRead.onOutput(attempt, output, nowNanos);
            }
            if (attempt.pendingRead == null) {
                pipeline.onOutput(attempt, output, nowNanos);
            }
        });
    }

    /** Applies one event, then starts what it made possible. Any exception ends this query and no other. */
    final void runStep(long nowNanos, Runnable step) {
        if (isRunning() && getRequests().isAnyExpired(nowNanos) && isShared()) {
            expireRequests(nowNanos, nowNanos);
        }
        // The tick ends an expired query, after the input that may hold its cancellation has been read.
        if (!isRunning() || getRequests().isAnyExpired(nowNanos)) {
            return;
        }
        try {
            step.run();
            if (isRunning()) {
                pipeline.dispatch(nowNanos);
                pipeline.failures.requireNoFatalFailure();
            }
            if (isRunning() && isJoined()) {
                onRowsJoined(nowNanos);
            }
        } catch (ShuntException e) {
            fail(Failures.fromException(e), nowNanos);
        } catch (RuntimeException e) {
            LOG.error(
                    "query_id={} failed",
                    HexFormat.of().toHexDigits(getRequests().getFirst().getQueryId()),
                    e);
            fail(Failures.create(ErrorCode.INTERNAL, e.toString()), nowNanos);
        }
    }

    final boolean isJoined() {
        return pin != null
                && isInputKnown()
                && pipeline.getJoinedCount() + pipeline.failures.getFailedCount() == rows.size();
    }

    private void requestPin(PinRounds pins, Consumer<Pin> step) {
        pinRequest = pins.add(newPin -> runStep(engine.loop.nanoTime(), () -> {
            if (newPin.ruleVersion() == 0) {
                throw new ShuntException(
                        ErrorCode.NO_RULE_VERSION, "the catalog has no rule version yet; import rules first");
            }
            getRequests()
                    .validateWaiting(engine.loop.nanoTime(), request -> request.client.checkToken(newPin.topology()));
            if (isRunning()) {
                step.accept(newPin);
            }
        }));
    }

    final void setPin(Pin newPin, long nowNanos) {
        if (pin != null) {
            throw new IllegalStateException("the query is already pinned to rule_version=" + pin.ruleVersion());
        }
        pin = newPin;
        scorerTopology = newPin.topology();
        pinnedAtNanos = nowNanos;
    }

    final @Nullable Pin getPin() {
        return pin;
    }

    /** Returns the version for joins, or null if they have to wait. */
    @Nullable
    Pin getJoinPin() {
        return pin;
    }

    final long getSlackNanos(long nowNanos) {
        return getRequests().getSlackNanos(nowNanos);
    }

    final PlanContext createPlanContext(long nowNanos, @Nullable NodeModel replacedNode, int moveCount) {
        Pin joinPin = getJoinPin();
        return new PlanContext(
                nowNanos,
                getSlackNanos(nowNanos),
                isSweep(),
                joinPin == null ? 0 : joinPin.ruleVersion(),
                getHomeReplicas(),
                replacedNode,
                moveCount,
                rows.size());
    }

    final int getAttemptCount() {
        return history.getAttempts().size();
    }

    final Row addRow(RowKey key, ByteString payload) {
        reserveMemory((long) payload.size() + MemoryBudget.ROW_OVERHEAD_BYTES);
        Row row = new Row(key, payload, engine.scanParser.locateFields(payload));
        rows.add(row);
        return row;
    }

    /** Holds {@code bytes} of the memory budget until the query ends. */
    final void reserveMemory(long bytes) {
        engine.memory.reserve(bytes, reservedBytes, isSweep());
        reservedBytes += bytes;
    }

    /** Sends {@code task}, which holds the input of {@code fragment}. */
    final Attempt startAttempt(Fragment<Row> fragment, Task.Builder task, boolean mayBeRejected, long nowNanos) {
        Attempt attempt = new Attempt(
                this,
                history.getAttempts().size(),
                engine.dispatcher.allocateTaskId(),
                history.getReplanCount(),
                fragment,
                engine.health.getLink(fragment.node()),
                nowNanos);
        history.getAttempts().add(attempt);
        task.setTimeoutNanos(getSlackNanos(nowNanos))
                .setFinishWithinNanos(mayBeRejected ? fragment.validForNanos() : 0)
                .setSweep(isSweep())
                .setScorerDigest(getScorerDigest())
                .setScorerCount(scorerTopology.getState().getScorerNamesCount());
        engine.dispatcher.send(attempt, task);
        return attempt;
    }

    final void addRevision(
            long nowNanos, Trigger trigger, String reason, List<String> rewrites, Attempt replacedAttempt) {
        engine.metrics.recordReplan(trigger);
        history.addRevision(nowNanos, trigger, reason, rewrites, replacedAttempt, pipeline.getCheckpointedCount());
    }

    final void onResponding(long nowNanos) {
        getRequests().recordResponding();
        endAttempts(Attempt.State.SUPERSEDED, nowNanos);
    }

    void fail(Failure failure, long nowNanos) {
        getRequests().forEach(request -> request.fail(failure, nowNanos));
    }

    /** Called when a request has ended or has moved to another query. The last one ends this query. */
    final void onRequestClosed(boolean wasWaiting, long nowNanos) {
        getRequests().recordClosed(wasWaiting);
        if (isEnded()) {
            endAttempts(Attempt.State.UNFINISHED, nowNanos);
            pinRequest.cancel();
            engine.admission.remove(this);
            engine.memory.release(reservedBytes);
        }
    }

    private void endAttempts(Attempt.State state, long nowNanos) {
        if (attemptsEnded) {
            return;
        }
        attemptsEnded = true;
        pipeline.failures.cancelRecoveries();
        for (Attempt attempt : history.getAttempts()) {
            attempt.end(state, nowNanos);
            engine.dispatcher.forget(attempt);
        }
    }

    /** Requests that time out within one tick share the description, whose cost would add to an overload. */
    final Failure getTimeoutFailure(long requestDeadlineNanos, long nowNanos) {
        if (timeoutFailure == null || nowNanos - describedAtNanos >= engine.settings.tickNanos()) {
            timeoutFailure = describeTimeout(requestDeadlineNanos, nowNanos);
            describedAtNanos = nowNanos;
        }
        return timeoutFailure;
    }

    private Failure describeTimeout(long requestDeadlineNanos, long nowNanos) {
        long lateNanos = nowNanos - requestDeadlineNanos;
        if (lateNanos > MIN_REPORTED_STALL_NANOS) {
            return Failures.create(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "cause=coordinator: it stalled until late_ms=" + lateNanos / 1_000_000);
        }
        if (pin == null || (pin.ruleVersion() > engine.newestRuleVersion && isJoined())) {
            return Failures.create(
                    ErrorCode.CATALOG_UNAVAILABLE, "cause=pin: no majority of the catalog replicas answered in time");
        }
        if (!isInputKnown()) {
            return describeMissingInput();
        }
        return Failures.create(
                ErrorCode.DEADLINE_EXCEEDED,
                "%s; joined_rows=%d of %d, pinned_ms=%.0f, replan_count=%d"
                        .formatted(
                                pipeline.describeDelay(),
                                pipeline.getJoinedCount(),
                                rows.size(),
                                (pinnedAtNanos - arrivalNanos) / 1e6,
                                getReplanCount()));
    }

    final boolean isRunning() {
        return getRequests().hasWaiting();
    }

    final boolean isEnded() {
        return !getRequests().hasOpen();
    }

    final boolean isShared() {
        return getRequests().size() > 1;
    }

    /** Returns 0 until the version is pinned. */
    final long getRuleVersion() {
        return pin == null ? 0 : pin.ruleVersion();
    }

    final long getScorerDigest() {
        return scorerTopology.getState().getScorerDigest();
    }

    final int getReplanCount() {
        return history.getReplanCount();
    }

    abstract boolean listsClearRows();

    /** Returns whether each listed row of the result carries its scan. */
    boolean includesScans() {
        return false;
    }

    final RequestTimeline buildTimeline(ClientRequest request, boolean isAnswered, long nowNanos) {
        long readNanos = isSweep() && !isInputKnown() ? NOT_REACHED : arrivalNanos;
        long scoredNanos = arrivalNanos;
        long joinedNanos = isJoined() ? arrivalNanos : NOT_REACHED;
        Attempt awaited = null;
        for (Attempt attempt : history.getAttempts()) {
            boolean isAwaited = attempt.state == Attempt.State.RUNNING
                    && !attempt.duplicated
                    && (attempt.pendingRead != null ? !isInputKnown() : !attempt.isSatisfied());
            if (isAwaited && awaited == null) {
                awaited = attempt;
            }
            if (attempt.readRowCount > 0) {
                readNanos = Math.max(readNanos, attempt.firstReplyNanos);
            }
            long usefulUntilNanos =
                    isAwaited ? nowNanos : attempt.committedRowCount > 0 ? attempt.rowsReceivedAtNanos : arrivalNanos;
            if (attempt.joins()) {
                joinedNanos = Math.max(joinedNanos, usefulUntilNanos);
            } else {
                scoredNanos = Math.max(scoredNanos, usefulUntilNanos);
            }
        }
        return new RequestTimeline(
                request.message(),
                isAnswered,
                request.getSentNanos(),
                request.arrivalNanos(),
                pin == null ? NOT_REACHED : pinnedAtNanos,
                readNanos,
                scoredNanos,
                joinedNanos,
                nowNanos,
                awaited == null ? null : awaited.link.node.getId(),
                awaited == null ? NOT_REACHED : awaited.startNanos);
    }

    /** Returns the trace with times since the arrival of {@code request}. */
    final QueryTrace buildTrace(ClientRequest request, long nowNanos) {
        long originNanos = request.arrivalNanos();
        QueryTrace.Builder trace = QueryTrace.newBuilder()
                .setCoordinator(engine.nodeId)
                .setLogicalPlan(describeLogicalPlan())
                .setDeadlineMs(PlanHistory.toMillis(request.deadlineNanos() - originNanos))
                .setPinnedMs(pinnedAtNanos < 0 ? -1 : PlanHistory.toMillis(pinnedAtNanos - originNanos))
                .setElapsedMs(PlanHistory.toMillis(nowNanos - originNanos));
        history.writeTo(trace, originNanos, nowNanos);
        return trace.build();
    }
}
