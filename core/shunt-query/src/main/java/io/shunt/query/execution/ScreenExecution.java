package io.shunt.query.execution;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.EncodedScan;
import io.shunt.protocol.Failures;
import io.shunt.protocol.Pin;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.StoreOutcome;
import io.shunt.query.admission.Batcher;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.admission.PinRounds;
import io.shunt.query.plan.Plan;
import io.shunt.query.replan.Trigger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query whose rows arrive with its request. It stores them while it scores and joins them.
 *
 * <p>The stages start with the newest version that this coordinator knows, so they overlap with the query's own pin.
 * Nothing leaves before that pin, and the query is rebased if it has another version.
 */
public final class ScreenExecution extends QueryExecution implements RowPipeline.Listener {
    private static final long WRITE_TIMEOUT_NANOS = SECONDS.toNanos(5);

    private final PipelineFactory pipelines;
    private final PinRounds pins;
    private final Batcher batcher;
    private final ScanDecoder decoder;
    private final MemoryBudget.Reservation memory;
    private final PlanHistory history;
    private final long flushNanos;
    private @Nullable Pin pin;
    private @Nullable RowPipeline pipeline;
    /** A failure that waits for the pin: without a catalog majority the error must say so, and other scorers may succeed. */
    private @Nullable Failure earlyFailure;

    private boolean decoded;
    private boolean writeStarted;
    private boolean writeEnded;
    private @Nullable Failure writeFailure;

    /** {@code flushNanos} is when the query's pin request and write will leave. */
    public ScreenExecution(
            ClientRequest request,
            QueryTracker tracker,
            PipelineFactory pipelines,
            PinRounds pins,
            Batcher batcher,
            long flushNanos) {
        super(request, tracker);
        this.pipelines = pipelines;
        this.pins = pins;
        this.batcher = batcher;
        this.flushNanos = flushNanos;
        this.decoder = new ScanDecoder(request.message().getScreen().getScansList());
        this.memory = pipelines.createReservation(request.key());
        this.history = tracker.createHistory();
    }

    @Override
    void start(long nowNanos) {
        skipTicksUntil(getWriteDueNanos());
        memory.reserve(decoder.estimateHeapBytes());
        requestPin(pins, this::onPinned);
        decodeScans();
    }

    private void decodeScans() {
        decoded = decoder.decodePage(pipelines.getParser());
        Pin newestPin = pins.findNewestPin();
        if (!decoded) {
            tracker.getLoop().execute(() -> runStep(this::decodeScans));
        } else if (pin != null) {
            startRows(pin);
        } else if (newestPin != null
                && newestPin.ruleVersion() != 0
                && pins.hasTokenLease()
                && decoder.hasOnlyStationsOf(newestPin.topology())) {
            // Otherwise the pin may refuse the request, which must then have stored nothing.
            startRows(newestPin);
        }
    }

    /** {@code UNAUTHENTICATED} promises that nothing was stored, but the write may have started under the token lease. */
    @Override
    void checkToken(Pin newPin) {
        try {
            super.checkToken(newPin);
        } catch (ShuntException refusal) {
            throw writeStarted
                    ? new ShuntException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "the token was revoked during the screen; its scans may be stored")
                    : refusal;
        }
    }

    private void onPinned(Pin newPin) {
        pin = newPin;
        Plan plan = pipelines.getScreenPlan(newPin);
        RowPipeline started = pipeline;
        if (started == null || started.getPlan().getSnapshot().scorerDigest() != newPin.getScorerDigest()) {
            if (started != null) {
                started.close();
                history.addRevision(Trigger.VERSION, "the pin has other scorers", null, 0, nanoTime());
            }
            if (decoded) {
                startRows(newPin);
            }
        } else if (earlyFailure != null) {
            fail(earlyFailure);
        } else {
            if (!started.getPlan().getSnapshot().equals(plan.getSnapshot())) {
                started.rebase(plan, nanoTime());
            }
            onTick(nanoTime());
        }
    }

    private void startRows(Pin startPin) {
        long nowNanos = nanoTime();
        List<EncodedScan> scans = decoder.getScans();
        request.checkToken(startPin.topology());
        decoder.requireStationsOf(startPin.topology());
        var started = pipelines.createPipeline(pipelines.getScreenPlan(startPin), request, history, this);
        pipeline = started;
        started.runStep(nowNanos, () -> {
            started.admit(scans.size(), nowNanos);
            started.setBatchDueNanos(flushNanos);
            if (!writeStarted) {
                writeStarted = true;
                batcher.prepareWrite()
                        .writeWithinRetention(
                                scans, request.deadlineNanos() - nowNanos + WRITE_TIMEOUT_NANOS, this::onWriteEnded);
            }
            for (EncodedScan scan : scans) {
                started.startRow(started.addRow(scan.key(), scan.payload()), nowNanos);
            }
            started.closeInput(nowNanos);
        });
    }

    @Override
    public void onRowsFinished(long nowNanos) {
        runTick(nowNanos);
    }

    @Override
    public void onPipelineFailed(Failure failure) {
        if (pin == null) {
            earlyFailure = failure;
        } else {
            fail(failure);
        }
    }

    /** Responds once the write has ended or is late. The client then holds the verdicts and waits for the write itself. */
    @Override
    void onTick(long nowNanos) {
        if (pin != null
                && pipeline != null
                && pipeline.isFinished()
                && !isResponding()
                && (writeEnded || nowNanos >= getWriteDueNanos())) {
            ResultSummary.Builder summary = ResultSummary.newBuilder().setStored(writeEnded && writeFailure == null);
            respond(
                    writeFailure == null ? summary : summary.setStoreFailure(writeFailure),
                    tracker.aggregateRows(pipeline));
        }
    }

    private long getWriteDueNanos() {
        return flushNanos + 2 * tracker.getConfig().getMaxBatchNanos(request.getTimeoutNanos());
    }

    private void onWriteEnded(@Nullable Failure failure) {
        if (!isResponding() && !isEnded()) {
            writeEnded = true;
            writeFailure = failure;
            runTick(nanoTime());
        } else if (getFailure() == null) {
            StoreOutcome.Builder outcome =
                    StoreOutcome.newBuilder().setRequestId(request.key().requestId());
            request.send(ClientMessage.newBuilder()
                    .setStoreOutcome(failure == null ? outcome : outcome.setFailure(failure)));
        }
    }

    @Override
    void onEnded(long nowNanos) {
        memory.release();
        if (pipeline != null) {
            pipeline.close();
        }
    }

    @Override
    Failure describeDelay() {
        return Failures.create(
                ErrorCode.DEADLINE_EXCEEDED,
                pipeline == null
                        ? "cause=coordinator: the scans were still being validated"
                        : pipeline.describeDelay());
    }

    @Override
    @Nullable
    Plan findPlan() {
        return pipeline == null ? null : pipeline.getPlan();
    }

    @Override
    @Nullable
    RowPipeline findPipeline() {
        return pipeline;
    }

    @Override
    void writeHistory(QueryTrace.Builder trace, long nowNanos) {
        history.writeTo(trace, request.arrivalNanos(), nowNanos);
    }

    @Override
    RequestTimeline buildTimeline() {
        return buildTimeline(history.findAwaitedTask());
    }

    @Override
    public int getReplanCount() {
        return history.getReplanCount();
    }
}
