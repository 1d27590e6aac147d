package io.shunt.coordinator;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.StoreRequest;
import org.jspecify.annotations.Nullable;

/** A request to store scans without screening them. A refused one stores none of them. */
final class StoreOperation {
    private final Engine engine;
    private final ClientRequest request;
    private final ScanDecoder decoder;
    private final QueryScheduler scheduler;
    private final long reservedBytes;
    private boolean writeStarted;
    private boolean ended;

    StoreOperation(Engine engine, ClientRequest request, StoreRequest store, QueryScheduler scheduler) {
        this.engine = engine;
        this.request = request;
        this.decoder = new ScanDecoder(store.getScansList());
        this.scheduler = scheduler;
        this.reservedBytes = decoder.estimateHeapBytes()
                + store.getSerializedSize()
                + (long) store.getScansCount() * MemoryBudget.ROW_OVERHEAD_BYTES;
        engine.memory.reserve(reservedBytes, 0, false);
    }

    void start() {
        runStep(() -> {
            if (!decoder.decodePage(engine.scanParser)) {
                engine.loop.execute(this::continueDecoding);
            } else if (scheduler.hasTokenLease() && decoder.hasOnlyStationsOf(engine.topology)) {
                write();
            } else {
                writeAfterPin();
            }
        });
    }

    private void continueDecoding() {
        if (engine.loop.nanoTime() < request.deadlineNanos()) {
            start();
        } else {
            end(Failures.create(ErrorCode.DEADLINE_EXCEEDED, "the deadline passed while the scans were decoded"));
        }
    }

    /** A pin reveals a station that has just been added, or a token that has been revoked. */
    private void writeAfterPin() {
        Cancellable pinRequest = scheduler.requestPin(_ -> runStep(this::write));
        engine.loop.schedule(request.deadlineNanos() - engine.loop.nanoTime(), () -> {
            pinRequest.cancel();
            if (!writeStarted) {
                end(
                        Failures.create(
                                ErrorCode.CATALOG_UNAVAILABLE,
                                "cannot verify the token and the stations: no majority of the catalog replicas answered in time"));
            }
        });
    }

    private void write() {
        writeStarted = true;
        request.checkToken(engine.topology);
        decoder.requireStationsOf(engine.topology);
        if (decoder.getScans().isEmpty()) {
            end(null);
            return;
        }
        engine.scanWriter.write(decoder.getScans(), request.deadlineNanos() - engine.loop.nanoTime(), this::end);
        scheduler.requestBatch();
    }

    private void runStep(Runnable step) {
        try {
            if (!ended) {
                step.run();
            }
        } catch (ShuntException e) {
            end(Failures.fromException(e));
        }
    }

    private void end(@Nullable Failure failure) {
        if (!ended) {
            ended = true;
            engine.memory.release(reservedBytes);
            request.respond(
                    failure == null
                            ? Response.newBuilder().setStored(true)
                            : Response.newBuilder().setFailure(failure));
        }
    }
}
