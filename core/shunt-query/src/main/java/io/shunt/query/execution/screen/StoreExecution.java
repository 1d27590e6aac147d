package io.shunt.query.execution.screen;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Pin;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.StoreRequest;
import io.shunt.query.admission.Batcher;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.admission.PinRounds;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.PageScheduler;
import io.shunt.query.execution.QueryTracker;
import io.shunt.query.execution.pipeline.PipelineFactory;
import org.jspecify.annotations.Nullable;

/** A request to store scans without screening them. A refused one stores none of them. */
public final class StoreExecution {
    private final ClientRequest request;
    private final EventLoop loop;
    private final PageScheduler pageScheduler;
    private final ScanParser parser;
    private final PinRounds pins;
    private final Batcher batcher;
    private final ScanDecoder decoder;
    private final MemoryBudget.Reservation memory;
    private Cancellable pinTimeout = () -> {};

    /** Throws {@link ShuntException} if the request is past a limit. */
    public StoreExecution(
            ClientRequest request, QueryTracker tracker, PipelineFactory pipelines, PinRounds pins, Batcher batcher) {
        StoreRequest store = request.message().getStore();
        this.request = request;
        this.loop = tracker.getLoop();
        this.pageScheduler = tracker.getPageScheduler();
        this.parser = pipelines.getParser();
        this.pins = pins;
        this.batcher = batcher;
        this.decoder = new ScanDecoder(store.getScansList());
        this.memory = pipelines.createReservation(request.key());
        memory.reserve(decoder.estimateHeapBytes()
                + store.getSerializedSize()
                + (long) store.getScansCount() * MemoryBudget.ROW_OVERHEAD_BYTES);
    }

    public void start() {
        runStep(() -> {
            Pin newestPin = pins.findNewestPin();
            if (!decoder.decodePage(parser)) {
                pageScheduler.schedulePage(request, this::continueDecoding);
            } else if (newestPin != null
                    && pins.allowsEarlyWrite(newestPin)
                    && decoder.hasOnlyOpenStationsOf(newestPin.topology())) {
                write();
            } else {
                writeAfterPin();
            }
        });
    }

    private void continueDecoding() {
        if (loop.nanoTime() < request.deadlineNanos()) {
            start();
        } else {
            end(Failures.create(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "cause=coordinator: the deadline passed while the scans were decoded"));
        }
    }

    /** A pin reveals a station that has just been added, or a token that has been revoked. */
    private void writeAfterPin() {
        Cancellable pinRequest = pins.add(pin -> runStep(() -> {
            pinTimeout.cancel();
            request.checkToken(pin.topology());
            Failure stationRefusal = decoder.findStationRefusal(pin.topology());
            if (stationRefusal == null) {
                write();
            } else {
                end(stationRefusal);
            }
        }));
        pinTimeout = loop.schedule(request.deadlineNanos() - loop.nanoTime(), () -> {
            pinRequest.cancel();
            end(Failures.create(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "cannot verify the token and the stations: no majority of the catalog replicas answered in time"));
        });
    }

    private void write() {
        long timeoutNanos = request.deadlineNanos() - loop.nanoTime();
        batcher.addStores(1);
        batcher.scheduleWrite(request.getTimeoutNanos(), loop.nanoTime());
        if (request.message().getStore().getSkipsScansOutsideRetention()) {
            batcher.getWriter().writeWithinRetention(decoder.getScans(), timeoutNanos, this::onWriteEnded);
        } else {
            batcher.getWriter().write(decoder.getScans(), timeoutNanos, this::onWriteEnded);
        }
    }

    private void onWriteEnded(@Nullable Failure failure) {
        batcher.addStores(-1);
        end(failure);
    }

    private void runStep(Runnable step) {
        try {
            step.run();
        } catch (ShuntException e) {
            end(Failures.fromException(e));
        }
    }

    private void end(@Nullable Failure failure) {
        memory.release();
        request.respond(
                failure == null
                        ? Response.newBuilder().setStored(true)
                        : Response.newBuilder().setFailure(failure));
    }
}
