package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.StoreOutcome;
import org.jspecify.annotations.Nullable;

/** A request that brings its scans. It writes them, and its response reports the outcome of that write. */
final class ScreenRequest extends QueryRequest {
    /** After this, the client holds the verdicts and waits for the write itself, so that a pause here cannot delay them. */
    private static final long MAX_STORE_WAIT_NANOS = MILLISECONDS.toNanos(20);

    /** With less slack, the verdicts do not wait for the write. */
    private static final long MIN_WAITING_SLACK_NANOS = 3 * MAX_STORE_WAIT_NANOS;

    private static final long WRITE_TIMEOUT_NANOS = SECONDS.toNanos(5);

    final ScanDecoder decoder;
    private boolean writeStarted;
    private boolean writeEnded;
    private @Nullable Failure writeFailure;

    ScreenRequest(Screen screen, ClientRequest client, ScanDecoder decoder, boolean explain) {
        super(screen, client, explain, client.message().getScreen().getQueryId());
        this.decoder = decoder;
    }

    /** Returns whether verdicts that have waited {@code waitNanos} for their write must be sent without it. */
    static boolean isStoreWaitOver(long waitNanos, long slackNanos) {
        return waitNanos >= MAX_STORE_WAIT_NANOS || slackNanos < MIN_WAITING_SLACK_NANOS;
    }

    /** Writes the decoded scans, unless an earlier query of this request did. */
    void startWrite(long nowNanos) {
        if (decoder.getScans().isEmpty()) {
            writeEnded = true;
        } else if (!writeStarted) {
            writeStarted = true;
            query.engine.scanWriter.writeWithinRetention(
                    decoder.getScans(), client.deadlineNanos() - nowNanos + WRITE_TIMEOUT_NANOS, this::onWriteEnded);
        }
    }

    /** Responds with the rows, which were joined {@code waitNanos} ago, unless they should wait for the write. */
    void respondIfDue(long waitNanos, long nowNanos) {
        if (writeEnded || isStoreWaitOver(waitNanos, client.deadlineNanos() - nowNanos)) {
            ResultSummary.Builder summary = ResultSummary.newBuilder().setStored(writeEnded && writeFailure == null);
            respond(writeFailure == null ? summary : summary.setStoreFailure(writeFailure), nowNanos);
        }
    }

    private void onWriteEnded(@Nullable Failure failure) {
        if (isWaiting()) {
            writeEnded = true;
            writeFailure = failure;
            if (query.isJoined()) {
                long nowNanos = query.engine.loop.nanoTime();
                query.runStep(nowNanos, () -> {
                    if (isWaiting()) {
                        respondIfDue(0, nowNanos);
                    }
                });
            }
        } else if (getFailure() == null) {
            StoreOutcome.Builder outcome =
                    StoreOutcome.newBuilder().setRequestId(client.key().requestId());
            client.send(ClientMessage.newBuilder()
                    .setStoreOutcome(failure == null ? outcome : outcome.setFailure(failure)));
        }
    }
}
