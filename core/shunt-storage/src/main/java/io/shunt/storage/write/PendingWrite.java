package io.shunt.storage.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call of {@link QuorumWriter#write}, whose scans can be spread over several batches. */
final class PendingWrite {
    /** How long a write that can no longer be confirmed waits for the other replicas, which may show that it stored nothing. */
    private static final long REFUSAL_WAIT_NANOS = MILLISECONDS.toNanos(50);

    private final Consumer<@Nullable Failure> onOutcome;
    private long deadlineNanos;
    private int partCount;
    private int confirmedPartCount;
    private int discardedPartCount;
    private @Nullable Failure refusal;
    private boolean ended;

    PendingWrite(long deadlineNanos, Consumer<@Nullable Failure> onOutcome) {
        this.deadlineNanos = deadlineNanos;
        this.onOutcome = onOutcome;
    }

    boolean hasEnded() {
        return ended;
    }

    void addPart() {
        partCount++;
    }

    void confirmPart() {
        if (++confirmedPartCount == partCount) {
            end(null);
        }
    }

    /** Records that too many replicas have refused a scan for the write to be confirmed. */
    void refuse(Failure cause, long nowNanos) {
        if (refusal == null) {
            refusal = cause;
            deadlineNanos = nowNanos + Math.min(deadlineNanos - nowNanos, REFUSAL_WAIT_NANOS);
        }
    }

    /** Records that no replica has stored any scan of one part. Only if that holds for all parts is the write refused. */
    void discardPart(Failure cause) {
        if (++discardedPartCount == partCount) {
            end(cause);
        }
    }

    boolean isOverdue(long nowNanos) {
        return nowNanos - deadlineNanos >= 0;
    }

    void endWithUnknownOutcome(String timeoutMessage) {
        end(Failures.create(
                ErrorCode.OUTCOME_UNKNOWN,
                refusal == null
                        ? timeoutMessage
                        : "some of the scans may be stored, but the replicas refused one: " + refusal.getMessage()));
    }

    /** Reports the outcome, unless one was already reported. */
    private void end(@Nullable Failure failure) {
        if (!ended) {
            ended = true;
            onOutcome.accept(failure);
        }
    }
}
