package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call that sends one attempt, and further ones to other coordinators when an attempt fails or is late. */
abstract class RoutedCall<T> extends Call<T> {
    private static final int MAX_ATTEMPT_COUNT = 8;
    private static final int MAX_REFUSAL_RETRY_COUNT = 2;
    /** Further copies of a request would only add to the load that makes it late. */
    private static final int MAX_RUNNING_ATTEMPT_COUNT = 4;

    /** A retry with less time left than this would only add load. */
    static final long MIN_RETRY_TIME_NANOS = MILLISECONDS.toNanos(10);

    private static final long CONNECTION_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** A call fails before its deadline if every coordinator has refused connections for this long. */
    private static final long UNREACHABLE_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private final Request request;
    private final @Nullable String station;
    private final List<Attempt> attempts = new ArrayList<>(2);
    private int attemptCount;
    /** Unlike {@link #attemptCount}, it includes the repeats for a newer version. */
    private int sentAttemptCount;

    private int refusalCount;
    private @Nullable Failure lastRefusal;
    private long quietSinceNanos;
    private long hedgeDelayNanos;

    RoutedCall(CallContext context, Request request, Deadline deadline, @Nullable String station) {
        super(context, deadline);
        this.request = request;
        this.station = station;
    }

    /** Handles a reply that is not a failure. */
    abstract void onReply(Attempt attempt, ClientMessage message);

    /** Returns whether the request changes something, so that a timeout is {@code OUTCOME_UNKNOWN}. */
    boolean isWrite() {
        return false;
    }

    /** Returns whether the request may be sent again while an earlier attempt may still take effect. */
    boolean isIdempotent() {
        return true;
    }

    boolean retriesWhenOverloaded() {
        return true;
    }

    /** Returns how long the call waits for a response or a progress report before it sends a further attempt. */
    long getHedgeDelayNanos() {
        return (deadline.endNanos() - nanoTime()) / 3;
    }

    /** Returns how often a call with a longer hedge delay pings its coordinator. It hedges early if that stays silent. */
    long getPingIntervalNanos() {
        return SECONDS.toNanos(1);
    }

    /** Returns whether a further attempt repeats all the work, so that an overload could multiply it. */
    boolean needsRetryBudget() {
        return false;
    }

    /** Returns whether the request is costly to repeat, so that its coordinator has to report progress with a wide margin. */
    boolean needsProgress() {
        return false;
    }

    /** Returns the request for the next attempt, without its id and timeout. */
    Request getRequest() {
        return request;
    }

    /** Returns the station of the scans that the request carries, or null if it has none. */
    final @Nullable String getStation() {
        return station;
    }

    /** Returns the recent attempts, in order of start. */
    final List<Attempt> getAttempts() {
        return attempts;
    }

    @Override
    final void onStarted() {
        dispatch(AttemptReason.FIRST);
    }

    /** Called when a link becomes usable while this call waits for one. */
    final void resume() {
        if (!isFinished() && !hasRunningAttempt()) {
            dispatch(attemptCount == 0 ? AttemptReason.FIRST : AttemptReason.DISCONNECT);
        }
    }

    void onMessage(Attempt attempt, ClientMessage message) {
        if (message.getResponse().hasFailure()) {
            onFailure(attempt, message.getResponse().getFailure());
        } else if (message.hasProgress()) {
            if (attempt.isRunning()) {

                onProgress(attempt, message.getProgress());
            }
        } else {
            onReply(attempt, message);
        }
    }

    final void onDisconnect(Attempt attempt) {
        context.removeAttempt(attempt);
        if (hasRunningAttempt()) {
            return;
        }
        if (isIdempotent() && canAttempt()) {
            dispatch(AttemptReason.DISCONNECT);
        } else {
            failWithUnknownOutcome(Failures.create(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "the connection to coordinator=" + attempt.getLink().getId() + " was lost"));
        }
    }

    void onFailure(Attempt attempt, Failure failure) {
        boolean wasRunning = attempt.isRunning();
        context.removeAttempt(attempt);
        if (!wasRunning) {
            return;
        }
        AttemptReason reason = findRetryReason(failure);
        if (reason == null) {
            failWithRefusal(failure);
            return;
        }

        boolean allowed = reason == AttemptReason.UNAVAILABLE || retriesWhenOverloaded();
        // A retry has little time left, so its failure must not hide what was unavailable.
        Failure refusal = lastRefusal != null && findRetryReason(lastRefusal) == AttemptReason.UNAVAILABLE
                ? lastRefusal
                : failure;
        lastRefusal = refusal;
        if (hasRunningAttempt()) {
            return;
        }
        if (allowed && isIdempotent() && ++refusalCount <= MAX_REFUSAL_RETRY_COUNT && retry(reason)) {
            return;
        }
        if (attemptCount > 1) {
            failWithUnknownOutcome(refusal);
        } else {
            fail(refusal);
        }
    }

    /** Fails with the refusal of one attempt, unless another may have taken effect in spite of it. */
    final void failWithRefusal(Failure failure) {
        if (sentAttemptCount > 1 && !isRefusalFinal(ErrorCode.valueOf(failure.getCode()))) {
            failWithUnknownOutcome(failure);
        } else {
            fail(failure);
        }
    }

    /** Returns whether every other attempt is refused too if one is refused with {@code code}. */
    boolean isRefusalFinal(ErrorCode code) {
        // Another attempt can precede the revocation of the token, or the end of a scan's retention.
        return code != ErrorCode.UNAUTHENTICATED && code != ErrorCode.OUTSIDE_RETENTION;
    }

    final int getSentAttemptCount() {
        return sentAttemptCount;
    }

    /** Returns null if another coordinator would give the same answer. */
    static @Nullable AttemptReason findRetryReason(Failure failure) {
        return switch (ErrorCode.valueOf(failure.getCode())) {
            case CATALOG_UNAVAILABLE, INPUT_UNAVAILABLE, OUTCOME_UNKNOWN -> AttemptReason.UNAVAILABLE;
            case OVERLOADED, DEADLINE_EXCEEDED -> AttemptReason.OVERLOADED;
            default -> null;
        };
    }

    /** Sets the timer that follows the start of an attempt. */
    void onAttemptStarted() {
        hedgeDelayNanos = Math.max(MIN_RETRY_TIME_NANOS, getHedgeDelayNanos());
        scheduleHedge();
    }

    void onProgress(Attempt attempt, Progress progress) {}

    @Override
    void onFinished() {
        cancelAttempts();
    }

    @Override
    final boolean hasSentWrite() {
        return isWrite() && attemptCount > 0;
    }

    /** A hedge that outlives the refusal of an earlier attempt must not hide that the catalog or the input is unavailable. */
    @Override
    final @Nullable Failure findTimeoutCause() {
        return lastRefusal != null && findRetryReason(lastRefusal) == AttemptReason.UNAVAILABLE
                ? lastRefusal
                : super.findTimeoutCause();
    }

    @Override
    final String describeTimeout() {
        return super.describeTimeout() + ", after attempt_count=" + attemptCount;
    }

    /** Makes later calls avoid the coordinators that have sent nothing in the later half of this call's wait. */
    final void markSilentLinks() {
        for (Attempt attempt : attempts) {
            if (attempt.isRunning()) {
                attempt.getLink().markSilentIfUnheardSince((quietSinceNanos + nanoTime()) / 2);
            }
        }
    }

    /** Returns whether an unreachable cluster fails the call before its deadline. */
    boolean failsWhenUnreachable() {
        return true;
    }

    boolean canAttempt() {
        return attemptCount < MAX_ATTEMPT_COUNT && context.getCoordinators().allowsResends();
    }

    final boolean hasRunningAttempt() {
        return countRunningAttempts() > 0;
    }

    final int countRunningAttempts() {
        int runningCount = 0;
        for (Attempt attempt : attempts) {
            runningCount += attempt.isRunning() ? 1 : 0;
        }
        return runningCount;
    }

    /** Sends to the best link of any health, or waits for a connection. */
    final void dispatch(AttemptReason reason) {
        if (nanoTime() >= deadline.endNanos()) {
            expire();
            return;
        }
        CoordinatorLink link = context.getCoordinators().select(this);
        if (link == null) {
            context.addWaitingCall(this);
            scheduleConnectionCheck(nanoTime());
        } else {
            send(link, reason);
        }
    }

    /** Sends to another coordinator, if there is one and the deadline allows it. */
    private boolean retry(AttemptReason reason) {
        boolean isAllowed = canAttempt()
                && countRunningAttempts() < MAX_RUNNING_ATTEMPT_COUNT
                && deadline.endNanos() - nanoTime() >= MIN_RETRY_TIME_NANOS;
        CoordinatorLink link = isAllowed ? context.getCoordinators().select(this) : null;
        if (link == null
                || (reason != AttemptReason.UNAVAILABLE && link.isFull(nanoTime()))
                || (needsRetryBudget() && !context.tryAcquireRetry())) {
            return false;
        }
        send(link, reason);
        return true;
    }

    /** Sends the request to the coordinator of its last attempt again. That is no failure, so it has no limit. */
    final void repeatAttempt(AttemptReason reason) {
        CoordinatorLink link = attempts.isEmpty() ? null : attempts.getLast().getLink();
        if (link != null && link.getConnection() == CoordinatorLink.Connection.CONNECTED) {
            attemptCount--;
            send(link, reason);
        } else if (!hasRunningAttempt()) {
            dispatch(reason);
        }
    }

    /** Moves a running attempt of {@code previousCall} to this call. */
    final void adoptAttempt(RoutedCall<?> previousCall, Attempt attempt) {
        previousCall.attempts.remove(attempt);
        attempt.setCall(this);
        attempts.add(attempt);
        attemptCount++;
        sentAttemptCount += previousCall.sentAttemptCount;
    }

    final void cancelAttempts() {
        for (Attempt attempt : attempts) {
            // A cancellation costs the coordinator more than the rest of an expired small request does.
            if (needsProgress() || nanoTime() < deadline.endNanos()) {
                attempt.cancel();
            }
            context.removeAttempt(attempt);
        }
        attempts.clear();
    }

    private void send(CoordinatorLink link, AttemptReason reason) {
        if (attempts.size() == MAX_ATTEMPT_COUNT) {
            context.removeAttempt(attempts.removeFirst());
        }
        Attempt attempt = context.addAttempt(this, link, reason);
        attempts.add(attempt);
        attemptCount++;
        sentAttemptCount++;
        onAttemptStarted();
        long timeoutNanos = Math.clamp(deadline.endNanos() - nanoTime(), 1_000, Limits.MAX_DEADLINE.toNanos());
        link.send(ClientMessage.newBuilder()
                .setRequest(getRequest().toBuilder()
                        .setId(attempt.getId())
                        .setTimeoutMicros(NANOSECONDS.toMicros(timeoutNanos))
                        .setProgressIntervalMicros(NANOSECONDS.toMicros(getProgressIntervalNanos()))));
    }

    /** A healthy coordinator replans late work itself, so its report arrives just in time to prevent a hedge. */
    private long getProgressIntervalNanos() {
        return needsProgress()
                ? hedgeDelayNanos / 2
                : Math.max(hedgeDelayNanos / 2, hedgeDelayNanos - CoordinatorLink.MAX_PROMPT_DELAY_NANOS);
    }

    final void scheduleHedge() {
        quietSinceNanos = nanoTime();
        awaitHedge(quietSinceNanos + hedgeDelayNanos);
    }

    private void awaitHedge(long hedgeNanos) {
        long checkNanos = nanoTime() + getPingIntervalNanos();
        setTimer(Math.min(hedgeNanos, checkNanos), () -> {
            CoordinatorLink link = attempts.getLast().getLink();
            long silentNanos = nanoTime() - Math.max(quietSinceNanos, link.getHeardAtNanos());
            if (hedgeNanos > checkNanos && silentNanos < 2 * getPingIntervalNanos()) {
                link.sendPing(nanoTime());
                awaitHedge(hedgeNanos);
                return;
            }
            if (nanoTime() > hedgeNanos + MIN_RETRY_TIME_NANOS) {
                // This client has paused, perhaps before it sent the request.
                awaitHedge(nanoTime() + MIN_RETRY_TIME_NANOS);
                return;
            }
            markSilentLinks();
            if (!isIdempotent() || !retry(AttemptReason.HEDGE)) {
                scheduleHedge();
            }
        });
    }

    private void scheduleConnectionCheck(long waitStartNanos) {
        setTimer(nanoTime() + CONNECTION_CHECK_INTERVAL_NANOS, () -> {
            Failure failure = context.getCoordinators().findConnectionFailure();
            boolean waitedLongEnough =
                    failsWhenUnreachable() && nanoTime() - waitStartNanos >= UNREACHABLE_TIMEOUT_NANOS;
            if (failure != null && (findRetryReason(failure) == null || waitedLongEnough)) {
                failWithUnknownOutcome(failure);
            } else {
                scheduleConnectionCheck(waitStartNanos);
            }
        });
    }
}
