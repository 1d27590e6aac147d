package io.shunt.client;

import static io.shunt.client.Timing.MAX_JITTER_NANOS;
import static io.shunt.client.Timing.MAX_SILENCE_NANOS;
import static io.shunt.client.Timing.MIN_BACKOFF_NANOS;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call that sends one attempt, and further ones to other coordinators when an attempt fails or is late. */
abstract class RoutedCall<T> extends Call<T> {
    /** Bounds the failed attempts of a call, and its running copies, which add to the load that makes it late. */
    static final int MAX_RETRY_COUNT = 3;

    /** A hedge is due after this share of the remaining time at the latest, which leaves time for further ones. */
    private static final double MAX_HEDGE_DELAY_SHARE = 1.0 / 3;

    /** A transfer without progress for this share of the timeout has stalled, which the first hedge must find. */
    private static final double MAX_STALL_SHARE = MAX_HEDGE_DELAY_SHARE / 2;

    private final Request request;
    private final @Nullable String station;
    private final List<Attempt> attempts = new ArrayList<>(2);

    /** From the latest progress report, or empty. */
    private String delayCause = "";

    private int attemptCount;
    private int failureCount;
    private @Nullable Failure lastRefusal;
    private long quietSinceNanos;
    private long hedgeDelayNanos;
    private boolean isSending;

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
        return getMaxHedgeDelayNanos();
    }

    final long getMaxHedgeDelayNanos() {
        return (long) (MAX_HEDGE_DELAY_SHARE * (deadline.endNanos() - nanoTime()));
    }

    /** Returns how often a call with a longer hedge delay pings its coordinator. It hedges early if that stays silent. */
    long getPingIntervalNanos() {
        return MAX_SILENCE_NANOS;
    }

    /** Returns whether this is a small screen: cheap to repeat, and about as long as any other. */
    boolean isSmallScreen() {
        return false;
    }

    /** Returns how long the request may take to reach its coordinator, and how long a ping may wait behind it. */
    final long estimateTransferNanos() {
        return Timing.TRANSFER_NANOS_PER_BYTE * request.getSerializedSize();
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
                delayCause = message.getProgress().getDelayCause();
                onProgress(attempt, message.getProgress());
            }
        } else {
            onReply(attempt, message);
        }
    }

    final void onDisconnect(Attempt attempt) {
        // When many coordinators crash at once, a retry can leave before the client knows that its connection is lost
        // too.
        if (nanoTime() - attempt.getStartNanos() < MAX_JITTER_NANOS
                && attemptCount > 1
                && attemptCount < 4 * MAX_RETRY_COUNT) {
            context.removeAttempt(attempt);
        } else {
            removeFailedAttempt(attempt);
        }
        if (hasRunningAttempt()) {
            return;
        }
        if (isIdempotent() && canAttempt()) {
            dispatch(AttemptReason.DISCONNECT);
        } else {
            failWithUnknownOutcome(Failures.create(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "cause=connection: the connection to coordinator="
                            + attempt.getLink().getId() + " was lost"));
        }
    }

    void onFailure(Attempt attempt, Failure failure) {
        boolean wasRunning = attempt.isRunning();
        removeFailedAttempt(attempt);
        if (!wasRunning) {
            return;
        }
        AttemptReason reason = findRetryReason(failure);
        if (reason == null) {
            onUnretriableFailure(failure);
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
        if (allowed && isIdempotent() && retry(reason)) {
            return;
        }
        if (attemptCount > 1) {
            failWithUnknownOutcome(refusal);
        } else {
            fail(refusal);
        }
    }

    /** Called when a running attempt gets a failure that another coordinator would repeat. */
    void onUnretriableFailure(Failure failure) {
        failWithRefusal(failure);
    }

    final void removeFailedAttempt(Attempt attempt) {
        failureCount += attempt.isRunning() ? 1 : 0;
        context.removeAttempt(attempt);
    }

    /** Fails with the refusal of one attempt, unless an attempt may have taken effect in spite of it. */
    final void failWithRefusal(Failure failure) {
        if (failure.getReplacesResponse() || (attemptCount > 1 && !isRefusalFinal(failure))) {
            failWithUnknownOutcome(failure);
        } else {
            fail(failure);
        }
    }

    /** Returns whether every other attempt is refused too if one gets {@code refusal}. */
    final boolean isRefusalFinal(Failure refusal) {
        return !refusal.getNamesUnknownStation() && isRefusalFinal(Failures.decodeCode(refusal));
    }

    /** Returns whether every other attempt is refused too if one is refused with {@code code}. */
    boolean isRefusalFinal(ErrorCode code) {
        return switch (code) {
            // Another attempt can precede the revocation of the token or the end of a scan's retention, follow the
            // first rule version, or reach a coordinator with a larger heap.
            case UNAUTHENTICATED, OUTSIDE_RETENTION, NO_RULE_VERSION, LIMIT_EXCEEDED -> false;
            default -> true;
        };
    }

    final int getAttemptCount() {
        return attemptCount;
    }

    /** Returns null if another coordinator would give the same answer. */
    static @Nullable AttemptReason findRetryReason(Failure failure) {
        return switch (Failures.decodeCode(failure)) {
            case CATALOG_UNAVAILABLE, INPUT_UNAVAILABLE, OUTCOME_UNKNOWN -> AttemptReason.UNAVAILABLE;
            case OVERLOADED, DEADLINE_EXCEEDED -> AttemptReason.OVERLOADED;
            default -> null;
        };
    }

    /** Sets the timer that follows the start of an attempt. */
    void onAttemptStarted() {
        hedgeDelayNanos = Math.max(MAX_JITTER_NANOS, getHedgeDelayNanos());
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
    String describeDelay() {
        if (attempts.isEmpty()) {
            return context.isWaiting(this) ? "cause=connection: no coordinator was connected" : super.describeDelay();
        }
        Attempt attempt = attempts.getLast();
        boolean isResponsive = attempt.getLink().getHeardAtNanos() > (attempt.getStartNanos() + nanoTime()) / 2;
        if (isResponsive && !delayCause.isEmpty()) {
            return delayCause;
        }
        return (isResponsive
                        ? "cause=queue: coordinator=%s was responsive, after attempt_count=%d"
                        : "cause=silence: coordinator=%s was silent, after attempt_count=%d")
                .formatted(attempt.getLink().getId(), attemptCount);
    }

    /** Makes later calls avoid the coordinators that have sent nothing in the later half of this call's wait. */
    final void markSilentLinks() {
        for (Attempt attempt : attempts) {
            if (attempt.isRunning()) {
                attempt.getLink().markSilentIfUnheardSince((quietSinceNanos + nanoTime()) / 2, nanoTime());
            }
        }
    }

    /** Returns whether an unreachable cluster fails the call before its deadline. */
    boolean failsWhenUnreachable() {
        return true;
    }

    boolean canUseLink(CoordinatorLink link) {
        return true;
    }

    boolean canAttempt() {
        return failureCount < MAX_RETRY_COUNT && context.getCoordinators().allowsResends();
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
                && countRunningAttempts() <= MAX_RETRY_COUNT
                && deadline.endNanos() - nanoTime() >= MAX_JITTER_NANOS;
        CoordinatorLink link = isAllowed ? context.getCoordinators().select(this) : null;
        if (link == null
                || (reason != AttemptReason.UNAVAILABLE
                        && !link.canRelieve(attempts.getLast().getLink(), nanoTime()))
                || (request.hasScreen() && !tryAcquireRetry(attempts.getLast().getLink()))) {
            return false;
        }
        send(link, reason);
        return true;
    }

    /** One silent coordinator in a cluster with headroom is no sign of an overload, so leaving it needs no budget. */
    private boolean tryAcquireRetry(CoordinatorLink link) {
        return (link.isSilent() && hasHeadroom(link)) || context.tryAcquireRetry(link.isSilent() || isUrgent(link));
    }

    /** Returns whether a later copy would probably miss the deadline, while the cluster has capacity for one now. */
    private boolean isUrgent(CoordinatorLink link) {
        return nanoTime() - deadline.startNanos() >= deadline.getTimeoutNanos() / 2 && hasHeadroom(link);
    }

    /** Returns whether most coordinators are calm, and recent screens show that their workers keep up too. */
    private boolean hasHeadroom(CoordinatorLink link) {
        double latencyNanos = context.getScreenLatencyNanos();
        return link.hasCalmPeers(nanoTime())
                && latencyNanos > 0
                && latencyNanos < MAX_HEDGE_DELAY_SHARE * deadline.getTimeoutNanos();
    }

    /** Sends the request to the coordinator of its last attempt again, unless that has fallen silent. */
    final void repeatAttempt(AttemptReason reason) {
        CoordinatorLink link = attempts.isEmpty() ? null : attempts.getLast().getLink();
        if (link != null && link.getConnection() == CoordinatorLink.Connection.CONNECTED && !link.isSilent()) {
            send(link, reason);
        } else if (hasRunningAttempt()) {
            retry(reason);
        } else {
            dispatch(reason);
        }
    }

    /** Moves a running attempt of {@code previousCall} to this call. */
    final void adoptAttempt(RoutedCall<?> previousCall, Attempt attempt) {
        previousCall.attempts.remove(attempt);
        context.discardResult(attempt);
        attempt.setCall(this);
        attempts.add(attempt);
        attemptCount++;
        attemptCount += previousCall.attemptCount;
    }

    final void cancelAttempts() {
        for (Attempt attempt : attempts) {
            // A cancellation costs the coordinator more than the rest of an expired small request does.
            if (!isSmallScreen() || nanoTime() < deadline.endNanos()) {
                attempt.cancel();
            }
            context.removeAttempt(attempt);
        }
        attempts.clear();
    }

    private void send(CoordinatorLink link, AttemptReason reason) {
        if (getFuture().isCancelled()) {
            // The task that finishes the call is still queued.
            return;
        }
        if (attempts.size() > MAX_RETRY_COUNT) {
            forgetOldestAttempt();
        }
        Attempt attempt = context.addAttempt(this, link, reason);
        attempts.add(attempt);
        attemptCount++;
        onAttemptStarted();
        long timeoutNanos =
                Math.clamp(deadline.endNanos() - nanoTime(), MICROSECONDS.toNanos(1), Limits.MAX_DEADLINE.toNanos());
        link.send(ClientMessage.newBuilder()
                .setRequest(getRequest().toBuilder()
                        .setId(attempt.getId())
                        .setRoutingStation(requireNonNullElse(station, ""))
                        .setTimeoutMicros(NANOSECONDS.toMicros(timeoutNanos))
                        .setProgressIntervalMicros(NANOSECONDS.toMicros(getProgressIntervalNanos()))));
    }

    private void forgetOldestAttempt() {
        Attempt oldest = attempts.stream()
                .filter(attempt -> !attempt.isRunning())
                .findFirst()
                .orElse(attempts.getFirst());
        attempts.remove(oldest);
        context.removeAttempt(oldest);
    }

    /** A healthy coordinator replans late work itself, and reports that. Most small screens end before their report is due. */
    private long getProgressIntervalNanos() {
        return Math.max(hedgeDelayNanos / 2, isSmallScreen() ? hedgeDelayNanos - MAX_JITTER_NANOS : 0);
    }

    final void scheduleHedge() {
        quietSinceNanos = nanoTime();
        awaitHedge(quietSinceNanos + hedgeDelayNanos, /* canPostpone= */ true);
    }

    private void awaitHedge(long hedgeNanos, boolean canPostpone) {
        long checkNanos = nanoTime() + getPingIntervalNanos();
        setTimer(Math.min(hedgeNanos, checkNanos), () -> {
            CoordinatorLink link = attempts.getLast().getLink();
            if (mayBeInTransit(link)) {
                // If the transfer stalls, a copy still needs most of the remaining time.
                quietSinceNanos = nanoTime();
                long delayNanos = Math.min(hedgeDelayNanos, Math.max(MAX_JITTER_NANOS, getMaxHedgeDelayNanos()));
                awaitHedge(quietSinceNanos + delayNanos, /* canPostpone= */ true);
                return;
            }
            long heardAtNanos = Math.max(quietSinceNanos, link.getHeardAtNanos());
            if (hedgeNanos > checkNanos && !isPastTwoIntervals(heardAtNanos, getPingIntervalNanos())) {
                link.refreshStatus(getPingIntervalNanos() / 2, nanoTime());
                awaitHedge(hedgeNanos, canPostpone);
                return;
            }
            if (canPostpone && nanoTime() > hedgeNanos + MAX_JITTER_NANOS) {
                // This client has paused, perhaps before it sent the request.
                // The timers of many stores keep each other late, and a resend may have no deadline.
                awaitHedge(nanoTime() + MAX_JITTER_NANOS, /* canPostpone= */ !request.hasStore());
                return;
            }
            markSilentLinks();
            if (!isSmallScreen()) {
                if (!tryHedge()) {
                    onHedgeDenied();
                }
            } else if (!mayHedgeSmallScreen(link)) {
                awaitHedge(nanoTime() + MAX_JITTER_NANOS / 2, /* canPostpone= */ true);
            } else if (!tryHedge()) {
                awaitHedge(nanoTime() + Math.max(MAX_JITTER_NANOS, hedgeDelayNanos / 4), /* canPostpone= */ true);
            }
        });
    }

    /** Sets the timer after {@link #tryHedge} has failed, unless this is a small screen. */
    void onHedgeDenied() {
        scheduleHedge();
    }

    private boolean mayHedgeSmallScreen(CoordinatorLink link) {
        if (countRunningAttempts() == 1 && !isUrgent(link) && !link.tryAcquireHedge(attempts.getLast())) {
            return false;
        }
        CoordinatorLink target = context.getCoordinators().select(this);
        return target == null || target.tryAdmitHedge(nanoTime());
    }

    /**
     * Returns whether a large request is leaving on {@code link}, or was at the previous check, because its end is then still
     * in the kernel's buffer. A copy would share the same slow link.
     */
    private boolean mayBeInTransit(CoordinatorLink link) {
        boolean wasSending = isSending;
        isSending = estimateTransferNanos() > MAX_JITTER_NANOS
                && link.getPeer().isSendingLargeMessage((long) (MAX_STALL_SHARE * deadline.getTimeoutNanos()));
        return isSending || wasSending;
    }

    /** A coordinator is asked after one interval, and has a second one to answer. */
    private boolean isPastTwoIntervals(long sinceNanos, long intervalNanos) {
        return nanoTime() - sinceNanos >= 2 * intervalNanos;
    }

    /** Sends a further attempt because the last one is late or its coordinator is silent. */
    boolean tryHedge() {
        return isIdempotent() && retry(AttemptReason.HEDGE);
    }

    private void scheduleConnectionCheck(long waitStartNanos) {
        setTimer(nanoTime() + MIN_BACKOFF_NANOS, () -> {
            Failure failure = context.getCoordinators().findConnectionFailure();
            boolean waitedLongEnough = failsWhenUnreachable() && isPastTwoIntervals(waitStartNanos, MAX_SILENCE_NANOS);
            if (failure != null && (findRetryReason(failure) == null || waitedLongEnough)) {
                failWithUnknownOutcome(failure);
            } else {
                scheduleConnectionCheck(waitStartNanos);
            }
        });
    }
}
