package io.shunt.query.execution.screen;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LargeRequestQueue;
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
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request to store scans without screening them. A refused one stores none of them, unless it is a resend. */
public final class StoreExecution {
    /** It covers any wrong time zone. A scan that is dated further ahead would stay in a gateway's spool for too long. */
    private static final Duration MAX_SCANNER_LEAD = Duration.ofDays(1);

    private final ClientRequest request;
    private final EventLoop loop;
    private final PageScheduler pageScheduler;
    private final ScanParser parser;
    private final PinRounds pins;
    private final Batcher batcher;
    private final ScanDecoder decoder;
    private final MemoryBudget.Reservation memory;
    private final LargeRequestQueue largeRequests;
    private final long heapBytes;
    private Cancellable queueEntry = () -> {};
    private Cancellable pinTimeout = () -> {};

    /** Throws {@link ShuntException} if the request is past a limit. */
    public StoreExecution(
            ClientRequest request,
            QueryTracker tracker,
            PipelineFactory pipelines,
            PinRounds pins,
            Batcher batcher,
            LargeRequestQueue largeRequests) {
        StoreRequest store = request.message().getStore();
        this.decoder = new ScanDecoder(store.getScansList());
        this.request = decoder.packIfQueued(request, largeRequests);
        this.largeRequests = largeRequests;
        this.loop = tracker.getLoop();
        this.pageScheduler = tracker.getPageScheduler();
        this.parser = pipelines.getParser();
        this.pins = pins;
        this.batcher = batcher;
        this.memory = pipelines.createReservation(request.key());
        this.heapBytes = decoder.estimateHeapBytes()
                + store.getSerializedSize()
                + (long) store.getScansCount() * MemoryBudget.ROW_OVERHEAD_BYTES;
        memory.reserve(decoder.isLarge() ? decoder.getPayloadBytes() : heapBytes);
    }

    public void start() {
        if (decoder.isLarge()) {
            queueEntry = largeRequests.addRequest(
                    heapBytes,
                    request.deadlineNanos(),
                    () -> pageScheduler.schedulePage(request, () -> runStep(this::decodeFirstPage)));
        } else {
            decodeScans();
        }
    }

    private void decodeFirstPage() {
        memory.release();
        memory.reserve(heapBytes);
        continueDecoding();
    }

    private void decodeScans() {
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
            decodeScans();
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
            } else if (isResend()) {
                writeOpenStations(pin.topology(), stationRefusal);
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

    private boolean isResend() {
        return request.message().getStore().getSkipsScansOutsideRetention();
    }

    /** The other stations may be opened or added, so their scans are refused for good only once they have expired. */
    private void writeOpenStations(Topology topology, Failure stationRefusal) {
        Map<Boolean, List<EncodedScan>> scansByIsOpen =
                decoder.getScans().stream().collect(partitioningBy(scan -> ScanDecoder.isStationOpen(topology, scan)));
        Instant retainedFrom =
                Instant.ofEpochMilli(loop.wallTimeMillis() - topology.getState().getRetentionMillis());
        boolean haveExpired = !topology.getState().getIsRetentionUnconfirmed()
                && requireNonNull(scansByIsOpen.get(false)).stream()
                        .allMatch(scan -> scan.scannedAt().isBefore(retainedFrom));
        Failure refusal = haveExpired
                ? Failures.create(
                        ErrorCode.OUTSIDE_RETENTION,
                        "%s, and its scans precede the retention, which starts at %s"
                                .formatted(stationRefusal.getMessage(), retainedFrom))
                : stationRefusal;
        write(
                requireNonNull(scansByIsOpen.get(true)),
                failure -> end(failure == null || isOutsideRetention(failure) ? refusal : failure));
    }

    private void write() {
        write(decoder.getScans(), this::end);
    }

    private void write(List<EncodedScan> scans, Consumer<@Nullable Failure> onOutcome) {
        long timeoutNanos = request.deadlineNanos() - loop.nanoTime();
        batcher.addStores(1);
        batcher.scheduleWrite(scans.size(), request.getTimeoutNanos(), loop.nanoTime());
        Consumer<@Nullable Failure> onWriteEnded = failure -> {
            batcher.addStores(-1);
            onOutcome.accept(failure);
        };
        if (isResend()) {
            batcher.getWriter().writeWithinRetention(scans, timeoutNanos, onWriteEnded);
        } else {
            batcher.getWriter().write(scans, timeoutNanos, onWriteEnded);
        }
    }

    private static boolean isOutsideRetention(Failure failure) {
        return Failures.decodeCode(failure) == ErrorCode.OUTSIDE_RETENTION;
    }

    private boolean hasFutureScan() {
        Instant now = Instant.ofEpochMilli(loop.wallTimeMillis());
        Instant limit = now.plus(MAX_SCANNER_LEAD);
        return decoder.getScans().stream()
                .map(EncodedScan::scannedAt)
                .anyMatch(time -> time.isAfter(now) && time.isBefore(limit));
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
        queueEntry.cancel();
        if (failure != null && isOutsideRetention(failure)) {
            request.respond(Response.newBuilder()
                    .setFailure(failure.toBuilder()
                            .setIsTemporary(isResend() && (failure.getIsTemporary() || hasFutureScan()))
                            .setWallTimeMillis(loop.wallTimeMillis())));
            return;
        }
        request.respond(
                failure == null
                        ? Response.newBuilder().setStored(true)
                        : Response.newBuilder().setFailure(failure));
    }
}
