package io.shunt.query.execution.screen;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.Pin;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.LargeRequestQueue;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.StoreOutcome;
import io.shunt.query.admission.Batcher;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.admission.PinRounds;
import io.shunt.query.admission.ScheduledWrite;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.QueryExecution;
import io.shunt.query.execution.QueryTracker;
import io.shunt.query.execution.pipeline.PipelineDiagnostics;
import io.shunt.query.execution.pipeline.PipelineFactory;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.execution.trace.RequestTimeline;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query whose rows arrive with its request. It stores them while it scores and joins them.
 *
 * <p>The stages start with the newest version that this coordinator knows, so they overlap with the query's own pin.
 * Nothing leaves before that pin, and the query is rebased if it has another version.
 */
public final class ScreenExecution extends QueryExecution {
    private static final long WRITE_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /**
     * A larger screen can exceed a limit while it runs, and must then have stored nothing. Its write waits for its verdicts,
     * or for any other end.
     */
    private static final int MAX_IMMEDIATE_WRITE_SCAN_COUNT = 1_000;

    private final PipelineFactory pipelines;
    private final PinRounds pins;
    private final Batcher batcher;
    private final LargeRequestQueue largeRequests;
    private final ScanDecoder decoder;
    private final MemoryBudget.Reservation memory;
    private final ScreenMetrics metrics;
    /** Until when the rows wait for a full batch. */
    private long rowsDueNanos;

    private boolean hasJoined;
    private @Nullable ScheduledWrite scheduledWrite;
    private long pinRound;
    private long versionCheckedNanos;
    private @Nullable Pin pin;
    /** The pin that the rows started with, which may be an earlier query's. */
    private @Nullable Pin startPin;

    private @Nullable ScreenGroup group;
    private List<Row> rows = List.of();
    /** A failure that waits for the pin: without a catalog majority the error must say so, and other scorers may succeed. */
    private @Nullable Failure earlyFailure;

    private Cancellable nextPage = () -> {};
    private Cancellable queueEntry = () -> {};
    private boolean decoded;
    private boolean writeStarted;
    /** The write has started, but its scans are held back. */
    private boolean isWriteDeferred;

    private boolean writeEnded;
    private @Nullable Failure writeFailure;

    public ScreenExecution(
            ClientRequest request,
            QueryTracker tracker,
            PipelineFactory pipelines,
            PinRounds pins,
            Batcher batcher,
            LargeRequestQueue largeRequests,
            ScreenMetrics metrics) {
        var scanDecoder = new ScanDecoder(request.message().getScreen().getScansList());
        super(scanDecoder.packIfQueued(request, largeRequests), tracker);
        this.largeRequests = largeRequests;
        this.pipelines = pipelines;
        this.pins = pins;
        this.batcher = batcher;
        this.metrics = metrics;
        this.decoder = scanDecoder;
        this.memory = pipelines.createReservation(request.key());
    }

    @Override
    protected void start(long nowNanos) {
        long timeoutNanos = request.getTimeoutNanos();
        batcher.schedulePin(timeoutNanos, nowNanos);
        rowsDueNanos = batcher.scheduleRows(decoder.getPayloadCount(), timeoutNanos, nowNanos);
        memory.reserve(decoder.isLarge() ? decoder.getPayloadBytes() : decoder.estimateHeapBytes());
        versionCheckedNanos = nowNanos;
        pinRound = pins.getNextRound();
        requestPin(pins, this::onPinned);
        if (decoder.isLarge()) {
            queueEntry = largeRequests.addRequest(
                    decoder.estimateHeapBytes(), request.deadlineNanos(), () -> schedulePage(this::decodeFirstPage));
        } else {
            decodeScans();
        }
        if (!isEnded()) {
            skipTicksUntil(getWriteDueNanos());
        }
    }

    private void decodeFirstPage() {
        memory.release();
        memory.reserve(decoder.estimateHeapBytes());
        decodeScans();
    }

    private void schedulePage(Runnable step) {
        nextPage = tracker.getPageScheduler().schedulePage(request, () -> runStep(step));
    }

    private void decodeScans() {
        decoded = decoder.decodePage(pipelines.getParser());
        Pin newestPin = pins.findNewestPin();
        if (!decoded) {
            schedulePage(this::decodeScans);
        } else if (pin != null) {
            startRows(pin, null);
        } else if (newestPin != null
                && newestPin.ruleVersion() != 0
                && pins.allowsEarlyWrite(newestPin)
                // The lease can be newer than that pin, which then cannot refuse a token.
                && request.hasGrantIn(newestPin.topology())
                && decoder.hasOnlyOpenStationsOf(newestPin.topology())) {
            // Otherwise the pin may refuse the request, which must then have stored nothing.
            startRows(newestPin, null);
        }
    }

    private void onPinned(Pin newPin) {
        if (pin == null) {
            recordStage(ScreenMetrics.Stage.PINNED, nanoTime());
        }
        pin = newPin;
        Plan plan = pipelines.getScreenPlan(newPin);
        RowPipeline started = findPipeline();
        if (started == null) {
            if (decoded) {
                startRows(newPin, null);
            }
        } else if (needsRestart(started.getPlan().getSnapshot(), plan.getSnapshot())) {
            startRows(newPin, continueHistory());
        } else if (earlyFailure != null) {
            fail(earlyFailure);
        } else {
            if (!started.getPlan().equals(plan)
                    && !started.getPlan().getSnapshot().equals(plan.getSnapshot())) {
                started.getVersionSwitch().rebase(plan, nanoTime());
            }
            onTick(nanoTime());
        }
    }

    /** Returns whether the scores from before the pin, or a failure to get one, say nothing under {@code pinned}. */
    private boolean needsRestart(Snapshot started, Snapshot pinned) {
        return started.scorerDigest() != pinned.scorerDigest()
                || (earlyFailure != null && !pinned.onDemandScorers().isEmpty() && !started.equals(pinned));
    }

    /** Continues under {@code newPin}, because the workers have dropped the pinned version. */
    private void rebase(Pin newPin) {
        if (isResponding() || newPin.ruleVersion() <= getRuleVersion()) {
            return;
        }
        checkToken(newPin);
        if (requireNonNull(findPipeline()).isShared()) {
            // The other screens may have been answered from these rows.
            pin = newPin;
            restartAlone();
        } else {
            onPinned(newPin);
        }
    }

    /** Runs the rows again in a pipeline of their own, because the shared one has failed. */
    void restartAlone() {
        if (!isResponding()) {
            startRows(requireNonNull(pin != null ? pin : startPin), continueHistory());
        }
    }

    /** Returns the history for a new pipeline, which joins every row again. */
    private PlanHistory continueHistory() {
        PlanHistory history = getHistory().selectRows(rows);
        history.discardVerdicts();
        return history;
    }

    /** {@code history} is null for the first start, which alone may share a pipeline. */
    private void startRows(Pin newStartPin, @Nullable PlanHistory history) {
        long nowNanos = nanoTime();
        List<EncodedScan> scans = decoder.getScans();
        request.checkToken(newStartPin.topology());
        // A station can close after the write has started, and a refusal would promise that nothing was stored.
        Failure stationRefusal = writeStarted ? null : decoder.findStationRefusal(newStartPin.topology());
        if (stationRefusal != null) {
            fail(stationRefusal);
            return;
        }
        startPin = newStartPin;
        ScreenGroup newGroup = selectGroup(pipelines.getScreenPlan(newStartPin), history);
        if (group != null) {
            group.removeScreen(this);
        }
        group = newGroup;
        rows = new ArrayList<>(scans.size());
        earlyFailure = null;
        newGroup.addScreen(this);
        RowPipeline pipeline = newGroup.getPipeline();
        if (!pipeline.isShared()) {
            pipeline.getAdaptivePlan().start(scans.size(), nowNanos);
        }
        if (writeStarted) {
            // A refusal would promise that nothing was stored.
            pipeline.reopenInput();
        } else if (!pipeline.isShared()) {
            pipeline.runStep(nowNanos, () -> pipeline.admit(nowNanos));
        }
        if (pipeline.isClosed()) {
            return;
        }
        pipeline.getTiming().setBatchDueNanos(rowsDueNanos);
        if (!writeStarted) {
            writeStarted = true;
            if (scans.size() > MAX_IMMEDIATE_WRITE_SCAN_COUNT) {
                isWriteDeferred = true;
            } else {
                sendWrite(nowNanos);
            }
        }
        if (history != null) {
            pipeline.getReuse().markRestartedScreen();
        }
        newGroup.addRows(request, scans, rows, nowNanos);
    }

    private void sendWrite(long nowNanos) {
        scheduledWrite = batcher.scheduleScreenWrite(request.getTimeoutNanos(), nowNanos);
        batcher.getWriter()
                .writeWithinRetention(
                        decoder.getScans(),
                        request.deadlineNanos() - nowNanos + WRITE_TIMEOUT_NANOS,
                        this::onWriteEnded);
    }

    private void sendDeferredWrite() {
        if (cancelDeferredWrite()) {
            sendWrite(nanoTime());
        }
    }

    /** Returns whether a write was held back. */
    private boolean cancelDeferredWrite() {
        boolean wasDeferred = isWriteDeferred;
        isWriteDeferred = false;
        return wasDeferred;
    }

    private ScreenGroup selectGroup(Plan plan, @Nullable PlanHistory history) {
        // The trace that a caller asks for must count only that caller's rows.
        boolean mayShare =
                history == null && pin == null && !request.message().getScreen().getExplain();
        ScreenGroup openGroup = pipelines.findOpenGroup();
        if (mayShare
                && openGroup != null
                && openGroup.canAdd(request, decoder.getScans().size(), plan, pinRound)) {
            return openGroup;
        }
        var newGroup = new ScreenGroup(
                pipelines, plan, request, history == null ? tracker.createHistory() : history, pinRound);
        if (mayShare) {
            pipelines.setOpenGroup(newGroup);
        }
        return newGroup;
    }

    boolean isMemberOf(ScreenGroup other) {
        return other.equals(group) && !isEnded();
    }

    /** A rejection promises that nothing was stored, but shedding, a limit or the pin's outcome can follow the write. */
    @Override
    protected Failure translateFailure(Failure cause) {
        if (!writeStarted || decoder.getScans().isEmpty() || !Failures.isRejection(cause)) {
            return cause;
        }
        // Clients would repeat OUTCOME_UNKNOWN even on coordinators that are overloaded too.
        return cause.getCode().equals(ErrorCode.OVERLOADED.name())
                ? Failures.create(ErrorCode.DEADLINE_EXCEEDED, cause.getMessage())
                : Failures.create(ErrorCode.OUTCOME_UNKNOWN, cause.getMessage() + "; the scans may be stored");
    }

    void onPipelineFailed(Failure failure) {
        if (failure.getCode().equals(ErrorCode.LIMIT_EXCEEDED.name()) && cancelDeferredWrite()) {
            writeStarted = false;
        }
        if (pin == null) {
            earlyFailure = failure;
        } else {
            fail(failure);
        }
    }

    /** Responds once the write has ended or is late. The client then holds the verdicts and waits for the write itself. */
    @Override
    protected void onTick(long nowNanos) {
        RowPipeline pipeline = findPipeline();
        if (pipeline == null || isResponding()) {
            return;
        }
        if (!hasJoined && pipeline.hasFinished(rows)) {
            hasJoined = true;
            batcher.recordJoinLatency(nowNanos - request.arrivalNanos());
            recordStage(ScreenMetrics.Stage.JOINED, nowNanos);
        }
        if (pin == null) {
            return;
        }
        if (nowNanos - versionCheckedNanos > tracker.getConfig().memoryNanos) {
            versionCheckedNanos = nowNanos;
            if (pipelines.needsNewerVersion(pipeline)) {
                pins.add(newPin -> runStep(() -> rebase(newPin)));
            }
        }
        if (pipeline.isShared() && !request.message().getScreen().getListFailedRows()) {
            pipeline.getScoreFailures().requireNoFailure(rows);
        }
        if (isWriteDeferred && pipeline.hasFinished(rows)) {
            sendDeferredWrite();
        }
        if ((writeEnded || nowNanos >= getWriteDueNanos()) && pipeline.hasFinished(rows)) {
            recordStage(ScreenMetrics.Stage.ANSWERED, nowNanos);
            ResultSummary.Builder summary = ResultSummary.newBuilder().setStored(writeEnded && writeFailure == null);
            respond(
                    writeFailure == null ? summary : summary.setStoreFailure(writeFailure),
                    tracker.aggregateRows(pipeline, rows));
        }
    }

    private void recordStage(ScreenMetrics.Stage stage, long timeNanos) {
        metrics.recordStage(stage, timeNanos - request.arrivalNanos());
    }

    private long getWriteSendNanos() {
        return scheduledWrite == null ? request.arrivalNanos() : scheduledWrite.getSendNanos();
    }

    private long getWriteDueNanos() {
        return getWriteSendNanos() + 2 * tracker.getConfig().getMaxBatchNanos(request.getTimeoutNanos());
    }

    private void onWriteEnded(@Nullable Failure failure) {
        long nowNanos = nanoTime();
        batcher.recordWriteLatency(nowNanos - getWriteSendNanos());
        recordStage(ScreenMetrics.Stage.WRITE_SENT, getWriteSendNanos());
        recordStage(ScreenMetrics.Stage.STORED, nowNanos);
        if (!isResponding() && !isEnded()) {
            writeEnded = true;
            writeFailure = failure;
            runTick(nowNanos);
        } else if (getFailure() == null) {
            StoreOutcome.Builder outcome =
                    StoreOutcome.newBuilder().setRequestId(request.key().requestId());
            request.send(ClientMessage.newBuilder()
                    .setStoreOutcome(failure == null ? outcome : outcome.setFailure(failure)));
        }
    }

    @Override
    protected void onEnded(long nowNanos) {
        sendDeferredWrite();
        nextPage.cancel();
        memory.release();
        queueEntry.cancel();
        if (group != null) {
            group.removeScreen(this);
        }
    }

    @Override
    protected Failure describeDelay() {
        RowPipeline pipeline = findPipeline();
        return Failures.create(
                ErrorCode.DEADLINE_EXCEEDED,
                pipeline == null
                        ? "cause=coordinator: the scans were still being validated"
                        : PipelineDiagnostics.describeDelay(pipeline, rows));
    }

    @Override
    public @Nullable Plan findPlan() {
        return group == null ? null : group.getPipeline().getPlan();
    }

    @Override
    protected @Nullable RowPipeline findPipeline() {
        return group == null ? null : group.getPipeline();
    }

    @Override
    protected void writeHistory(QueryTrace.Builder trace, long nowNanos) {
        getHistory().selectRows(rows).writeTo(trace, request.arrivalNanos(), nowNanos);
        RowPipeline pipeline = findPipeline();
        // Only a restarted screen reuses verdicts, and it has a pipeline of its own.
        if (pipeline != null && pipeline.getReuse().getReusedVerdictCount() > 0) {
            trace.setReuse(pipeline.getReuse().describeReuse());
        }
    }

    @Override
    protected RequestTimeline buildTimeline() {
        return buildTimeline(getHistory().findAwaitedTask());
    }

    @Override
    public int getReplanCount() {
        return getHistory().getReplanCount();
    }

    private PlanHistory getHistory() {
        return group == null ? tracker.createHistory() : group.getPipeline().getHistory();
    }
}
