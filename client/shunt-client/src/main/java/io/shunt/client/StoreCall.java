package io.shunt.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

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
    private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(500);
    private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(8);

    /** A large write gets more time before its first resend, as if the cluster wrote 2 MB/s. */
    private static final long WRITE_NANOS_PER_BYTE = 500;

    /** The screen whose write this call continues. */
    private @Nullable ScreenCall screen;

    private long backoffNanos;
    private boolean holdsReservation;

    StoreCall(CallContext context, Request request, Deadline deadline, @Nullable String station) {
        super(context, request, deadline, station);
        backoffNanos = MIN_BACKOFF_NANOS + WRITE_NANOS_PER_BYTE * request.getSerializedSize();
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
            scheduleResend();
            onFailure(attempt, failure);
        } else if (attempt.isRunning()) {
            awaitOutcome(attempt.getLink());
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
    void onAttemptStarted() {
        scheduleResend();
    }

    @Override
    void onFinished() {
        super.onFinished();
        if (holdsReservation) {
            context.releaseResend(getRequest().getSerializedSize());
        }
    }

    /** The screen's caller still waits, so a coordinator that has paused since its verdicts is left at once. */
    private void awaitOutcome(CoordinatorLink link) {
        long startNanos = nanoTime();
        setTimer(canAttempt() ? startNanos + MIN_RETRY_TIME_NANOS : deadline.endNanos(), () -> {
            link.sendPing(nanoTime());
            setTimer(nanoTime() + 2 * MIN_RETRY_TIME_NANOS, () -> {
                if (link.getHeardAtNanos() > startNanos) {
                    scheduleResend();
                } else {
                    resend();
                }
            });
        });
    }

    private void scheduleResend() {
        long nowNanos = nanoTime();
        long delayNanos = screen != null ? backoffNanos : Math.min(backoffNanos, Math.max(deadline.getTimeoutNanos() / 4, MIN_RETRY_TIME_NANOS));
        long jitteredNanos = context.getLoop().random().nextLong(delayNanos / 2, delayNanos);
        setTimer(canAttempt() ? nowNanos + jitteredNanos : deadline.endNanos(), this::resend);
    }

    private void resend() {
        backoffNanos = Math.max(backoffNanos, Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos));
        if (context.tryAcquireResend()) {
            markSilentLinks();
            getAttempts().forEach(Attempt::stop);
            dispatch(AttemptReason.RESEND);
        } else {
            scheduleResend();
        }
    }
}
