package io.shunt.client;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A write of scans, which is resent with exponential backoff until it is confirmed. A resend counts once. */
final class StoreCall extends RoutedCall<Void> {
    private static final long MAX_CLOCK_OFFSET_MILLIS = 10_000;

    /** Longer than any retention, whose end makes the coordinators refuse the scans. */
    private static final long RESEND_TIMEOUT_NANOS = Duration.ofDays(400).toNanos();

    /** The heap that a call, and each of its scans, holds besides the encoded request. */
    private static final int CALL_OVERHEAD_BYTES = 1_536;

    private static final int SCAN_OVERHEAD_BYTES = 48;

    /** Allows for a link of 0.5 Mbit/s. */
    private static final int MAX_TRANSFER_SLOWDOWN = 32;

    private enum Kind {
        /** The caller learns of each refusal. */
        STORE,
        /** It continues the write of a screen. */
        SCREEN,
        /** It fails with the code of a refusal only if that is {@linkplain #isPermanent permanent}. */
        RESEND
    }

    /** The members that have refused the scans. */
    private final Set<String> refusingNodeIds = new HashSet<>();

    /** A seed's address can be another name of any member, so its refusal only excludes it. */
    private final Set<String> refusingSeedIds = new HashSet<>();

    /** The refusals of a plain store's times, by ascending clock. */
    private final List<Failure> timeRefusals = new ArrayList<>(0);

    private Kind kind = Kind.STORE;
    private int refusalCount;

    /** The first refusal that is not permanent, or else the last one. A resend ends with it. */
    private @Nullable Failure decidingRefusal;

    /** The screen whose write this call continues, until that has ended. */
    private @Nullable ScreenCall screen;

    private long backoffNanos;
    private boolean holdsReservation;
    private boolean hasResent;

    /** Extends each wait, and doubles with each unanswered copy, which a slow link may still be carrying. */
    private long transferBackoffNanos;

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
                ? new Deadline(screen.nanoTime(), screen.nanoTime() + RESEND_TIMEOUT_NANOS)
                : screen.deadline;
        StoreCall call = new StoreCall(context, request, deadline, screen.getStation());
        call.screen = screen;
        call.kind = Kind.SCREEN;
        var _ = screen.getFuture().whenComplete((_, _) -> context.getLoop().execute(() -> call.screen = null));
        return call;
    }

    /** Resends the scans of a screen that an earlier call or process has left unconfirmed. */
    static StoreCall createResend(CallContext context, List<Scan> scans, Deadline deadline) {
        StoreCall call = new StoreCall(context, Requests.encodeResend(scans), deadline, Requests.findStation(scans));
        call.kind = Kind.RESEND;
        return call;
    }

    /** Takes over the attempt that answered the screen, with the outcome of its write if that is already known. */
    void startFromAttempt(Attempt attempt, @Nullable Failure failure) {
        context.addCall(this);
        adoptAttempt(requireNonNull(screen), attempt);
        holdsReservation = context.tryReserveResend(estimateHeapBytes());
        if (!holdsReservation) {
            attempt.stop();
            fail(Failures.create(
                    ErrorCode.OUTCOME_UNKNOWN, "cause=client: the client's buffer of unconfirmed scans is full"));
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
        return super.isRefusalFinal(code) || (continuesScreen() && code == ErrorCode.OUTSIDE_RETENTION);
    }

    @Override
    boolean failsWhenUnreachable() {
        return !continuesScreen();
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
            context.getStoreOutages().recordConfirmation(getStation());
            succeed(null);
        }
    }

    @Override
    void onFailure(Attempt attempt, Failure failure) {
        boolean endsLongWait = attempt.isRunning() && transferBackoffNanos > Timing.MAX_BACKOFF_NANOS;
        context.removeAttempt(attempt);
        if (endsLongWait) {
            onAttemptStarted();
        }
        if (findRetryReason(failure) != null && canAttempt()) {
            return;
        }
        CoordinatorLink link = attempt.getLink();
        (link.getMember() == null ? refusingSeedIds : refusingNodeIds).add(link.getNodeId());
        refusalCount++;
        decidingRefusal = kind == Kind.RESEND && decidingRefusal != null && !isPermanent(decidingRefusal)
                ? decidingRefusal
                : selectReportedRefusal(failure);
        if (!needsFurtherRefusal(failure)) {
            endWithRefusal(decidingRefusal);
            return;
        }
        if (holdsReservation) {
            context.addRefusedStore(this, failure);
        }
        if (!hasRunningAttempt()) {
            dispatch(AttemptReason.RESEND);
        }
        if (!hasRunningAttempt() && screen != null) {
            // The verdicts do not wait for a coordinator that is down.
            context.getLoop().execute(screen::releaseIfPending);
        }
    }

    /**
     * A refusal can come from one coordinator's clock or heap, and a gateway cannot pass it on. So it is final only from a
     * second member, even if that is down or undiscovered now, and from a third if one is connected. A plain store asks again only
     * about a time, after which its caller would drop the scans, and waits for no member that is down or silent.
     */
    private boolean needsFurtherRefusal(Failure refusal) {
        if (!canAttempt()
                || refusingNodeIds.size() >= MAX_RETRY_COUNT
                || (kind == Kind.STORE && Failures.decodeCode(refusal) != ErrorCode.OUTSIDE_RETENTION)) {
            return false;
        }
        List<CoordinatorLink> links = context.getCoordinators().listMemberLinks();
        boolean isMinimumOpen = refusingNodeIds.size() < 2;
        return links.isEmpty()
                || links.stream().filter(this::canUseLink).anyMatch(link -> switch (link.getConnection()) {
                    case CONNECTED -> continuesScreen() || !link.isSilent();
                    case DISCONNECTED -> isMinimumOpen && continuesScreen();
                    default -> isMinimumOpen;
                });
    }

    /**
     * The caller of a plain store drops the scans before the range in the refusal, which one clock that is ahead must not decide.
     * So it gets the refusal with the median clock, or the earlier of two.
     */
    private Failure selectReportedRefusal(Failure refusal) {
        if (kind != Kind.STORE || Failures.decodeCode(refusal) != ErrorCode.OUTSIDE_RETENTION) {
            return refusal;
        }
        timeRefusals.add(refusal);
        timeRefusals.sort(Comparator.comparingLong(Failure::getWallTimeMillis));
        return timeRefusals.get((timeRefusals.size() - 1) / 2);
    }

    private void endWithRefusal(Failure refusal) {
        if (kind == Kind.RESEND && !(isPermanent(refusal) && hasSecondClock(refusal))) {
            failWithUnknownOutcome(refusal);
        } else if (kind == Kind.STORE && refusalCount == getAttemptCount() && !refusal.getReplacesResponse()) {
            // Every attempt was refused, and so has stored nothing.
            fail(refusal);
        } else {
            failWithRefusal(refusal);
        }
    }

    /**
     * Returns whether no later resend can store the refused scans. They have been screened, so they are valid. A station can be
     * opened, a token replaced and a release upgraded, and a time that is ahead arrives.
     */
    private static boolean isPermanent(Failure refusal) {
        return Failures.decodeCode(refusal) == ErrorCode.OUTSIDE_RETENTION && !refusal.getIsTemporary();
    }

    /** The client's clock replaces that of a second member, which a cluster may lack. */
    private boolean hasSecondClock(Failure refusal) {
        return refusingNodeIds.size() >= 2
                || Math.abs(context.getLoop().wallTimeMillis() - refusal.getWallTimeMillis())
                        <= MAX_CLOCK_OFFSET_MILLIS;
    }

    private boolean continuesScreen() {
        return kind != Kind.STORE;
    }

    @Override
    boolean canUseLink(CoordinatorLink link) {
        return refusalCount == 0
                || !(link.getMember() == null ? refusingSeedIds : refusingNodeIds).contains(link.getNodeId());
    }

    private int estimateHeapBytes() {
        return CALL_OVERHEAD_BYTES
                + getRequest().getSerializedSize()
                + SCAN_OVERHEAD_BYTES * getRequest().getStore().getScansCount();
    }

    @Override
    void onFinished() {
        super.onFinished();
        context.getDeniedResends().removeCall(this);
        if (holdsReservation) {
            context.releaseResend(estimateHeapBytes());
        }
    }

    /** While a screen's caller waits for the write, a coordinator that has paused since its verdicts is left at once. */
    @Override
    long getPingIntervalNanos() {
        long intervalNanos =
                screen != null && !screen.isFinished() ? Timing.MAX_JITTER_NANOS : super.getPingIntervalNanos();
        return intervalNanos + estimateTransferNanos() + getTransferBackoffNanos();
    }

    @Override
    long getHedgeDelayNanos() {
        long delayNanos = backoffNanos + context.getLoop().random().nextLong(backoffNanos);
        return getTransferBackoffNanos()
                + (continuesScreen() ? delayNanos : Math.min(delayNanos, getMaxHedgeDelayNanos()));
    }

    private long getTransferBackoffNanos() {
        return hasRunningAttempt() ? transferBackoffNanos : 0;
    }

    @Override
    boolean tryHedge() {
        if (kind == Kind.STORE && decidingRefusal != null && !needsFurtherRefusal(decidingRefusal)) {
            endWithRefusal(decidingRefusal);
            return true;
        }
        if (hasResent) {
            hasResent = false;
            context.getStoreOutages().recordFailedResend(getStation(), nanoTime());
        }
        if (!canAttempt()
                || (hasRunningAttempt() && isEveryLinkCongested())
                || (isInBackground() && !context.getStoreOutages().tryAcquireResend(getStation(), nanoTime()))
                || !context.tryAcquireResend()) {
            return false;
        }
        hasResent = true;
        if (hasRunningAttempt()) {
            long maxNanos = Math.min(MAX_TRANSFER_SLOWDOWN * estimateTransferNanos(), Limits.MAX_DEADLINE.toNanos());
            transferBackoffNanos = Math.min(maxNanos, Math.max(2 * transferBackoffNanos, estimateTransferNanos()));
        }
        backoffNanos = Math.max(backoffNanos, Timing.increaseBackoff(backoffNanos));
        getAttempts().forEach(Attempt::stop);
        dispatch(AttemptReason.RESEND);
        return true;
    }

    @Override
    void onAttemptStarted() {
        context.getDeniedResends().removeCall(this);
        super.onAttemptStarted();
    }

    @Override
    void onHedgeDenied() {
        if (isInBackground() && canAttempt()) {
            context.getDeniedResends().addCall(this);
            scheduleExpiry();
        } else {
            super.onHedgeDenied();
        }
    }

    /** Returns whether the call has stopped waiting. One that waits for a connection is resumed by that. */
    boolean tryResendAfterDenial() {
        return context.isWaiting(this) || tryHedge();
    }

    /** Returns whether the verdicts have been delivered, so that no caller waits for this write. */
    private boolean isInBackground() {
        return continuesScreen() && (screen == null || screen.isFinished());
    }

    private boolean isEveryLinkCongested() {
        return !getAttempts().getLast().getLink().isWritable()
                && context.getCoordinators().listMemberLinks().stream().noneMatch(CoordinatorLink::isWritable);
    }
}
