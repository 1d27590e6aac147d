package io.shunt.storage;

import io.shunt.protocol.wire.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call of {@link QuorumWriter#write}, whose scans can be spread over several batches. */
final class PendingWrite {
    final long deadlineNanos;

    private final Consumer<@Nullable Failure> onOutcome;
    private int unconfirmedPartCount;
    private boolean ended;

    PendingWrite(long deadlineNanos, Consumer<@Nullable Failure> onOutcome) {
        this.deadlineNanos = deadlineNanos;
        this.onOutcome = onOutcome;
    }

    boolean hasEnded() {
        return ended;
    }

    void addPart() {
        unconfirmedPartCount++;
    }

    void confirmPart() {
        if (--unconfirmedPartCount == 0) {
            end(null);
        }
    }

    /** Reports the outcome, unless one was already reported. */
    void end(@Nullable Failure failure) {
        if (!ended) {
            ended = true;
            onOutcome.accept(failure);
        }
    }
}
