package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.StoreOutcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A screen. A result whose write is unconfirmed waits for the confirmation until the deadline is near. */
final class ScreenCall extends QueryCall<ScreenResult> {
    private static final long STORE_WAIT_MARGIN_NANOS = MILLISECONDS.toNanos(25);

    /** Most screens are answered within this multiple of the usual latency, and so cost no progress report. */
    private static final double HEDGE_LATENCY_RATIO = 3;

    /** Within this multiple of the usual latency, a screen is late only because the cluster is busy. */
    private static final double USUAL_LATENCY_RATIO = 1.5;
    /** Covers a young collection, or a coordinator's own replan. */
    private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(30);

    /** A screen up to this size is cheap to repeat, and takes about as long as any other. */
    private static final int MAX_SMALL_SCREEN_SCAN_COUNT = 16;

    private @Nullable StoreCall store;
    private boolean hasPostponedHedge;

    ScreenCall(CallContext context, Request request, Deadline deadline, @Nullable String station) {
        super(context, request, deadline, station, /* isOrdered= */ true);
    }

    @Override
    void onResult(Attempt attempt, ResultSummary summary) {
        if (!needsProgress()) {
            context.recordScreenLatency(nanoTime() - attempt.getStartNanos());
        }
        for (Attempt earlier :
                getAttempts().subList(0, Math.max(0, getAttempts().indexOf(attempt)))) {
            if (earlier.isRunning()) {
                earlier.getLink().recordLostRace(nanoTime());
            }
        }
        attempt.getLink().recordAnswer();
        context.getRetryBudget().recordSuccess(Math.max(0, getAttempts().indexOf(attempt)));
        StoreOutcome earlyOutcome = attempt.getAssembler().findStoreOutcome();
        if (summary.getStored() || (earlyOutcome != null && !earlyOutcome.hasFailure())) {
            attempt.stop();
            cancelAttempts();
            release();
            return;
        }
        Failure earlyFailure = earlyOutcome == null ? null : earlyOutcome.getFailure();
        store = StoreCall.createForScreen(this);
        store.startFromAttempt(attempt, summary.hasStoreFailure() ? summary.getStoreFailure() : earlyFailure);
        cancelAttempts();
        setTimer(deadline.endNanos() - STORE_WAIT_MARGIN_NANOS, this::release);
        var _ = store.getFuture().whenComplete((_, _) -> context.getLoop().execute(this::releaseIfPending));
    }

    /** A small screen that stays unusually late is hedged in spite of reports, since a coordinator can misjudge itself. */
    @Override
    void onProgress(Attempt attempt, Progress progress) {
        if (needsProgress()) {
            super.onProgress(attempt, progress);
        } else if (!hasPostponedHedge
                || nanoTime() - attempt.getStartNanos() < USUAL_LATENCY_RATIO * context.getScreenLatencyNanos()) {
            hasPostponedHedge = true;
            scheduleHedge();
        }
    }

    /** A small screen is cheap to repeat, and its lateness alone points at its coordinator. */
    @Override
    boolean needsProgress() {
        return !isSmall(getRequest());
    }

    static boolean isSmall(Request request) {
        return request.getScreen().getScansCount() <= MAX_SMALL_SCREEN_SCAN_COUNT;
    }

    @Override
    long getHedgeDelayNanos() {
        if (needsProgress()) {
            return Math.min(deadline.getTimeoutNanos() / 3, MAX_QUERY_HEDGE_DELAY_NANOS);
        }
        long usualDelayNanos = Math.max(
                (long) (HEDGE_LATENCY_RATIO * context.getScreenLatencyNanos()),
                Math.clamp(deadline.getTimeoutNanos() / 10, MIN_HEDGE_DELAY_NANOS, MAX_QUERY_HEDGE_DELAY_NANOS));
        return Math.min(super.getHedgeDelayNanos(), usualDelayNanos);
    }

    @Override
    boolean needsRetryBudget() {
        return true;
    }

    /** No failure of a screen says whether its scans are stored, except that {@code UNAUTHENTICATED} promises that they are not. */
    @Override
    boolean hidesWrite(Failure failure) {
        return getSentAttemptCount() > 0 && failure.getCode().equals(ErrorCode.UNAUTHENTICATED.name());
    }

    @Override
    ScreenResult createAnswer(QueryResult queryResult) {
        CompletableFuture<Void> outcome = store == null ? CompletableFuture.completedFuture(null) : store.getFuture();
        return new ScreenResult(queryResult, outcome.state() == Future.State.SUCCESS, outcome);
    }

    private void releaseIfPending() {
        if (!getFuture().isDone()) {
            release();
        }
    }
}
