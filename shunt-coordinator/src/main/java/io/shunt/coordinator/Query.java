package io.shunt.coordinator;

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
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life of one query: it is started in a batch, pinned to a rule version once, and ends with the last of its
 * {@link QueryRequest}s. Subclasses supply the input.
 */
abstract sealed class Query permits Screen, Sweep {
    private static final Logger LOG = LoggerFactory.getLogger(Query.class);
    /** A query with a distant deadline is still refused promptly when the catalog has no majority. */
    private static final long MAX_PIN_WAIT_NANOS = SECONDS.toNanos(2);

    private static final long MIN_REPORTED_STALL_NANOS = MILLISECONDS.toNanos(50);

    /** A late query with many requests always has one about to expire, for which every worker would reject it. */
    private static final long MIN_SHARED_SLACK_NANOS = MILLISECONDS.toNanos(50);

    final Engine engine;
    final QueryScheduler scheduler;
    final long arrivalNanos;
    final PlanHistory history = new PlanHistory();
    final RowPipeline pipeline;

    final List<Row> rows = new ArrayList<>();

    /** The earliest deadline of the requests. It advances when that one has passed. */
    private long deadlineNanos;

    private long latestDeadlineNanos = Long.MIN_VALUE;
    private int waitingRequestCount;
    private int openRequestCount;
    private Cancellable pinRequest = () -> {};
    private @Nullable Pin pin;
    /** The version that joins use until the pin confirms it. No result depends on it before that. */
    private @Nullable Pin assumedPin;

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
        this.deadlineNanos = firstClient.deadlineNanos();
        this.progressReportedAtNanos = arrivalNanos;
        this.pipeline = new RowPipeline(engine, this);
    }

    abstract List<? extends QueryRequest> getRequests();

    abstract boolean isSweep();

    /** Starts the work that does not need the pin. */
    abstract void onStart(long nowNanos);

    /** Returns the version that this query uses: the pinned one, or its successor. */
    Pin chooseVersion(Pin newPin, long nowNanos) {
        return newPin;
    }

    abstract void onPinned(Pin pin, long nowNanos);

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
        runStep(nowNanos, () -> {
            engine.model.refresh(nowNanos, engine.newestRuleVersion);
            engine.admission.checkQueue(this, nowNanos);
            pinRequest = pins.add(this::setPin);
            onStart(nowNanos);
        });
    }

    /** Starts the query, and lets its joins overlap with its pin, which is expected to equal {@code expectedPin}. */
    final void startAhead(PinRounds pins, Pin expectedPin, long nowNanos) {
        assumedPin = expectedPin;
        start(pins, nowNanos);
    }

    /** Starts the query with the pin that its requests got in an earlier query. */
    final void startPinned(Pin earlierPin, long nowNanos) {
        pin = earlierPin;
        pinnedAtNanos = nowNanos;
        runStep(nowNanos, () -> onStart(nowNanos));
    }

    /** Abandons a query whose joins used another version than that of {@code newPin}. */
    void rerunWith(Pin newPin, long nowNanos) {
        throw new IllegalStateException("only a screen can start ahead of its pin");
    }

    final void tick(long nowNanos) {
        boolean pinTimedOut = pin == null && nowNanos - arrivalNanos > MAX_PIN_WAIT_NANOS;
        if (isRunning() && (pinTimedOut || nowNanos >= deadlineNanos)) {
            expireRequests(pinTimedOut ? Long.MAX_VALUE : nowNanos, nowNanos);
        }
        runStep(nowNanos, () -> {
            superviseInput(nowNanos);
            if (isRunning()) {
                pipeline.supervise(nowNanos);
                reportProgress(nowNanos);
            }
        });
    }

    /** Fails the waiting requests whose deadline is at most {@code maxDeadlineNanos}. */
    private void expireRequests(long maxDeadlineNanos, long nowNanos) {
        long nextDeadlineNanos = Long.MAX_VALUE;
        for (QueryRequest request : getRequests()) {
            long requestDeadlineNanos = request.client.deadlineNanos();
            if (request.isWaiting() && requestDeadlineNanos <= maxDeadlineNanos) {
                request.fail(getTimeoutFailure(requestDeadlineNanos, nowNanos), nowNanos);
            } else if (request.isWaiting()) {
                nextDeadlineNanos = Math.min(nextDeadlineNanos, requestDeadlineNanos);
            }
        }
        if (isRunning()) {
            deadlineNanos = nextDeadlineNanos;
        }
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
        for (QueryRequest request : getRequests()) {
            if (request.isWaiting()) {
                request.sendProgress();
            }
        }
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
        if (isRunning() && nowNanos >= deadlineNanos && isShared()) {
            expireRequests(nowNanos, nowNanos);
        }
        // The tick ends an expired query, after the input that may hold its cancellation has been read.
        if (!isRunning() || nowNanos >= deadlineNanos) {
            return;
        }
        try {
            step.run();
            if (isRunning()) {
                pipeline.dispatch(nowNanos);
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
        return pin != null && isInputKnown() && pipeline.getJoinedCount() == rows.size();
    }

    private void setPin(Pin newPin) {
        long nowNanos = engine.loop.nanoTime();
        runStep(nowNanos, () -> {
            if (newPin.ruleVersion() == 0) {
                throw new ShuntException(
                        ErrorCode.NO_RULE_VERSION, "the catalog has no rule version yet; import rules first");
            }
            if (assumedPin != null
                    && (assumedPin.ruleVersion() != newPin.ruleVersion()
                            || !assumedPin.contentHash().equals(newPin.contentHash()))) {
                rerunWith(newPin, nowNanos);
                return;
            }
            pin = chooseVersion(newPin, nowNanos);
            pinnedAtNanos = nowNanos;
            onPinned(pin, nowNanos);
        });
    }

    final @Nullable Pin getPin() {
        return pin;
    }

    /** Returns the version for joins, or null if they have to wait. */
    final @Nullable Pin getJoinPin() {
        return pin == null ? assumedPin : pin;
    }

    /** Returns the time until the earliest deadline, unless that is too close to plan for and a later one is not. */
    final long getSlackNanos(long nowNanos) {
        return Math.max(deadlineNanos - nowNanos, Math.min(latestDeadlineNanos - nowNanos, MIN_SHARED_SLACK_NANOS));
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
                .setScorerFingerprint(engine.topology.getState().getScorerFingerprint());
        engine.dispatcher.send(attempt, task);
        return attempt;
    }

    final void addRevision(
            long nowNanos, Trigger trigger, String reason, List<String> rewrites, Attempt replacedAttempt) {
        engine.metrics.recordReplan(trigger);
        history.addRevision(nowNanos, trigger, reason, rewrites, replacedAttempt, pipeline.getCheckpointedCount());
    }

    /** Accounts for a request that the subclass has added. */
    final void countRequest(QueryRequest request) {
        deadlineNanos = Math.min(deadlineNanos, request.client.deadlineNanos());
        latestDeadlineNanos = Math.max(latestDeadlineNanos, request.client.deadlineNanos());
        waitingRequestCount++;
        openRequestCount++;
    }

    /** Accounts for a waiting request that has moved to another query. */
    final void uncountRequest(long nowNanos) {
        waitingRequestCount--;
        closeRequest(nowNanos);
    }

    final void onResponding(long nowNanos) {
        waitingRequestCount--;
        endAttempts(Attempt.State.SUPERSEDED, nowNanos);
    }

    final void onRequestEnded(QueryRequest request, boolean wasWaiting, long nowNanos) {
        waitingRequestCount -= wasWaiting ? 1 : 0;
        closeRequest(nowNanos);
        scheduler.onRequestEnded(request);
    }

    void fail(Failure failure, long nowNanos) {
        getRequests().forEach(request -> request.fail(failure, nowNanos));
    }

    private void closeRequest(long nowNanos) {
        if (--openRequestCount == 0) {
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
        return waitingRequestCount > 0;
    }

    final boolean isEnded() {
        return openRequestCount == 0;
    }

    final boolean isShared() {
        return getRequests().size() > 1;
    }

    /** Returns 0 until the version is pinned. */
    final long getRuleVersion() {
        return pin == null ? 0 : pin.ruleVersion();
    }

    final int getReplanCount() {
        return history.getReplanCount();
    }

    /** Returns the id that the parts of a split sweep share, or 0. */
    long getSharedQueryId() {
        return 0;
    }

    abstract boolean listsClearRows();

    /** Returns whether each listed row of the result carries its scan. */
    boolean includesScans() {
        return false;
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
