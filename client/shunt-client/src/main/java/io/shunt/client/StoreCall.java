package io.shunt.client;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Request;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A write of scans, which is resent with exponential backoff until it is confirmed. A resend counts once. */
final class StoreCall extends RoutedCall<Void> {
    private static final Duration RESEND_TIMEOUT = Duration.ofMinutes(10);

    /** The screen whose write this call continues. */
    private @Nullable ScreenCall screen;

    private long backoffNanos;
    private boolean holdsReservation;

    StoreCall(CallContext context, Request request, Deadline deadline, @Nullable String station) {
        super(context, request, deadline, station);
        backoffNanos = Timing.MIN_BACKOFF_NANOS + estimateTransferNanos();
    }

    /**
     * Continues the write of a screen whose result has {@code stored=false}, by waiting for the outcome of its attempt
     * and then by resending.
     */
    static StoreCall createForScreen(ScreenCall screen) {
        CallContext context = screen.context;
        Request request = Requests.encodeStoreOf(screen.getRequest());
        // An HTTP caller resends by itself.
        Deadline deadline = request.getForwardedTokenHash().isEmpty()
                ? Deadline.after(screen.nanoTime(), RESEND_TIMEOUT)
                : screen.deadline;
        StoreCall call = new StoreCall(context, request, deadline, screen.getStation());
        call.screen = screen;

        return call;
    }

    /** Takes over the attempt that answered the screen, with the outcome of its write if that is already known. */
    void startFromAttempt(Attempt attempt, @Nullable Failure failure) {
        context.addCall(this);
        adoptAttempt(requireNonNull(screen), attempt);
        holdsReservation = context.tryReserveResend(getRequest().getSerializedSize());
        if (!holdsReservation) {
            attempt.stop();
            fail(Failures.create(ErrorCode.OUTCOME_UNKNOWN, "the client's buffer of unconfirmed scans is full"));
        } else if (failure != null) {
            onAttemptStarted();
            onFailure(attempt, failure);
        } else if (attempt.isRunning()) {
            onAttemptStarted();
        } else {
            dispatch(AttemptReason.RESEND);
        }
    }

    @Override
    boolean isWrite() {
        return true;
    }

    /** A screen with a scan outside the retention reports that cause, although its other scans are stored. */
    @Override
    boolean isRefusalFinal(ErrorCode code) {
        return super.isRefusalFinal(code) || (screen != null && code == ErrorCode.OUTSIDE_RETENTION);
    }

    @Override
    boolean failsWhenUnreachable() {
        return screen == null;
    }

    @Override
    boolean canAttempt() {
        return context.getCoordinators().allowsResends();
    }

    @Override
    @SuppressWarnings("NullAway") // Null is the only value of Void.
    void onReply(Attempt attempt, ClientMessage message) {
        if (message.getStoreOutcome().hasFailure()) {
            onFailure(attempt, message.getStoreOutcome().getFailure());
        } else if (message.hasStoreOutcome() || message.getResponse().getStored()) {
            attempt.stop();
            succeed(null);
        }
    }

    @Override
    void onFailure(Attempt attempt, Failure failure) {
        context.removeAttempt(attempt);
        if (findRetryReason(failure) == null || !canAttempt()) {
            failWithRefusal(failure);
        }
    }

    @Override
    void onFinished() {
        super.onFinished();
        if (holdsReservation) {
            context.releaseResend(getRequest().getSerializedSize());
        }
    }

    /** While a screen's caller waits for the write, a coordinator that has paused since its verdicts is left at once. */
    @Override
    long getPingIntervalNanos() {
        return screen != null && !screen.isFinished()
                ? Timing.MAX_JITTER_NANOS + estimateTransferNanos()
                : super.getPingIntervalNanos() + estimateTransferNanos();
    }

    @Override
    long getHedgeDelayNanos() {
        long delayNanos = backoffNanos + context.getLoop().random().nextLong(backoffNanos);
        return screen != null ? delayNanos : Math.min(delayNanos, getMaxHedgeDelayNanos());
    }

    @Override
    boolean tryHedge() {
        if (!canAttempt() || !context.tryAcquireResend()) {
            return false;
        }
        backoffNanos = Math.max(backoffNanos, Timing.increaseBackoff(backoffNanos));
        getAttempts().forEach(Attempt::stop);
        dispatch(AttemptReason.RESEND);
        return true;
    }
}
