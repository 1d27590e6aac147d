package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call that sends one attempt, and further ones to other coordinators when an attempt fails or is late. */
abstract class RoutedCall<T> extends Call<T> {
    private static final int MAX_ATTEMPT_COUNT = 8;
    private static final int MAX_REFUSAL_RETRY_COUNT = 2;

    /** A retry with less time left than this would only add load. */
    private static final long MIN_RETRY_TIME_NANOS = MILLISECONDS.toNanos(10);

    private static final long MIN_SILENCE_NANOS = MILLISECONDS.toNanos(5);
    private static final long MAX_SILENCE_NANOS = SECONDS.toNanos(1);
    private static final long CONNECTION_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** A call fails before its deadline if every coordinator has refused connections for this long. */
    private static final long UNREACHABLE_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private final Request request;
    private final @Nullable String station;
    private final List<Attempt> attempts = new ArrayList<>(2);
    private int attemptCount;
    private int refusalCount;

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

    AttemptReason getFailoverReason() {
        return AttemptReason.FAILOVER;
    }

    boolean retriesWhenOverloaded() {
        return true;
    }

    /** Returns the least remaining time with which a hedge, failover or retry is sent. */
    long getMinRetryTimeNanos() {
        return MIN_RETRY_TIME_NANOS;
    }

    /** Returns how long a coordinator may be silent before it is pinged: 10 ms for a deadline of 150 ms. */
    long getSilenceToleranceNanos() {
        return Math.clamp(deadline.getTimeoutNanos() / 15, MIN_SILENCE_NANOS, MAX_SILENCE_NANOS);
    }

    /** Returns the longest time until a hedge, which is otherwise half of the remaining time. */
    long getMaxHedgeDelayNanos() {
        return Long.MAX_VALUE;
    }

    /** Returns the request for the next attempt, without its id and timeout. */
    Request getRequest() {
        return request;
    }

    /** Returns the station of the scans that the request carries, or null if it has none. */
    final @Nullable String getScanStation() {
        return station;
    }

    /** Returns the station whose replica group decides the order of the coordinators, or null for a random group. */
    @Nullable
    String getRoutingStation() {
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
                attempt.setPinnedVersion(message.getProgress().getRuleVersion());
                scheduleHedge();
                onProgress(attempt);
            }
        } else {
            onReply(attempt, message);
        }
    }

    /** Called on each health check while the coordinator of a running attempt is overdue with a pong, or refuses queries. */
    final void onUnresponsive(Attempt attempt) {
        boolean hasHealthyAttempt = attempts.stream()
                .anyMatch(other -> other.isRunning() && other.getLink().isHealthy());
        if (isIdempotent() && (hasHealthyAttempt || retry(getFailoverReason()))) {
            attempt.cancel();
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
            if (attemptCount > 1 && !isRefusalFinal(ErrorCode.valueOf(failure.getCode()))) {
                failWithUnknownOutcome(failure);
            } else {
                fail(failure);
            }
            return;
        }
        if (reason == AttemptReason.UNAVAILABLE) {
            attempt.getLink().restartSlowStart(nanoTime());
        }
        attempt.getLink().requestPing();
        boolean allowed = reason == AttemptReason.UNAVAILABLE || retriesWhenOverloaded();
        if (hasRunningAttempt()
                || (allowed && isIdempotent() && ++refusalCount <= MAX_REFUSAL_RETRY_COUNT && retry(reason))) {
            return;
        }
        if (attemptCount > 1) {
            failWithUnknownOutcome(failure);
        } else {
            fail(failure);
        }
    }

    /** Returns whether a request that was refused with {@code code} would be refused at any later time too. */
    boolean isRefusalFinal(ErrorCode code) {
        return true;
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
        scheduleHedge();
    }

    void onProgress(Attempt attempt) {}

    @Override
    void onFinished() {
        cancelAttempts();
    }

    @Override
    final boolean hasSentWrite() {
        return isWrite() && attemptCount > 0;
    }

    @Override
    final String describeTimeout() {
        return super.describeTimeout() + ", after attempt_count=" + attemptCount;
    }

    /** Called when the hedge delay has passed since the newest attempt or progress report. */
    void hedge() {
        if (!isIdempotent() || !retry(AttemptReason.HEDGE)) {
            scheduleHedge();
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

    /** Sends to another healthy coordinator, if there is one and the deadline and the budget allow it. */
    final boolean retry(AttemptReason reason) {
        if (!hasTimeForRetry() || context.lacksRetryBudget(reason)) {
            return false;
        }
        CoordinatorLink link = context.getCoordinators().selectAlternative(this);
        return link != null && retry(reason, link);
    }

    private boolean hasTimeForRetry() {
        return canAttempt() && deadline.endNanos() - nanoTime() >= getMinRetryTimeNanos();
    }

    final boolean retry(AttemptReason reason, CoordinatorLink link) {
        if (!hasTimeForRetry() || !context.tryAcquireRetry(reason)) {
            return false;
        }
        send(link, reason);
        return true;
    }

    /** Moves a running attempt of {@code previousCall} to this call. */
    final void adoptAttempt(RoutedCall<?> previousCall, Attempt attempt) {
        previousCall.attempts.remove(attempt);
        attempt.setCall(this);
        attempts.add(attempt);
        attemptCount++;
    }

    final void cancelAttempts() {
        for (Attempt attempt : attempts) {
            attempt.cancel();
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
        onAttemptStarted();
        long timeoutNanos = Math.clamp(deadline.endNanos() - nanoTime(), 1_000, Limits.MAX_DEADLINE.toNanos());
        link.send(ClientMessage.newBuilder()
                .setRequest(getRequest().toBuilder()
                        .setId(attempt.getId())
                        .setTimeoutMicros(NANOSECONDS.toMicros(timeoutNanos))));
    }

    private void scheduleHedge() {
        long nowNanos = nanoTime();
        long halfRemainingNanos = (deadline.endNanos() - nowNanos) / 2;
        setTimer(
                halfRemainingNanos > 2 * MIN_RETRY_TIME_NANOS
                        ? nowNanos + Math.min(halfRemainingNanos, getMaxHedgeDelayNanos())
                        : deadline.endNanos(),
                this::hedge);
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
