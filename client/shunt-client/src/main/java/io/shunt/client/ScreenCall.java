package io.shunt.client;

import io.shunt.api.QueryResult;
import io.shunt.protocol.codec.Failures;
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
    /** Within this multiple of the usual latency, a screen is late only because the cluster is busy. */
    private static final double USUAL_LATENCY_RATIO = 2;

    /** A screen up to this size is cheap to repeat, and takes about as long as any other. */
    private static final int MAX_SMALL_SCREEN_SCAN_COUNT = 16;

    private @Nullable StoreCall store;
    private boolean hasPostponedHedge;
    private int rejectedAttemptCount;
    private @Nullable Request identifiedRequest;

    ScreenCall(CallContext context, Request request, Deadline deadline, @Nullable String station) {
        super(context, request, deadline, station, /* isOrdered= */ true);
    }

    /** All attempts have one query id, so the records of their verdicts have equal ids. */
    @Override
    Request getRequest() {
        if (identifiedRequest == null) {
            Request request = super.getRequest();
            identifiedRequest = request.getScreen().getQueryId() != 0
                    ? request
                    : request.toBuilder()
                            .setScreen(request.getScreen().toBuilder()
                                    .setQueryId(context.getLoop().random().nextLong(1, Long.MAX_VALUE)))
                            .build();
        }
        return identifiedRequest;
    }

    @Override
    void onResult(Attempt attempt, ResultSummary summary) {
        if (isSmallScreen()) {
            context.recordScreenLatency(nanoTime() - attempt.getStartNanos());
        }
        for (Attempt earlier :
                getAttempts().subList(0, Math.max(0, getAttempts().indexOf(attempt)))) {
            if (earlier.isRunning()) {
                earlier.getLink().recordLostRace(nanoTime());
            }
        }
        attempt.getLink().recordAnswer();
        int usefulRetryCount = attempt.getLink().hasSpareCapacity(nanoTime())
                ? getAttempts().indexOf(attempt)
                : getAttempts().size() - 1;
        context.recordScreenAnswer(Math.max(0, usefulRetryCount));
        StoreOutcome earlyOutcome = attempt.getAssembler().findStoreOutcome();
        if (summary.getStored() || (earlyOutcome != null && !earlyOutcome.hasFailure())) {
            context.getStoreOutages().recordConfirmation(getStation());
            attempt.stop();
            cancelAttempts();
            release();
            return;
        }
        Failure earlyFailure = earlyOutcome == null ? null : earlyOutcome.getFailure();
        store = StoreCall.createForScreen(this);
        store.startFromAttempt(attempt, summary.hasStoreFailure() ? summary.getStoreFailure() : earlyFailure);
        cancelAttempts();
        setTimer(getReleaseLimitNanos(), this::release);
        var _ = store.getFuture().whenComplete((_, _) -> context.getLoop().execute(this::releaseIfPending));
    }

    /** A small screen that stays unusually late is hedged in spite of reports, since a coordinator can misjudge itself. */
    @Override
    void onProgress(Attempt attempt, Progress progress) {
        if (!isSmallScreen()) {
            super.onProgress(attempt, progress);
        } else if (!hasPostponedHedge || nanoTime() - attempt.getStartNanos() < getMaxUsualLatencyNanos()) {
            hasPostponedHedge = true;
            scheduleHedge();
        }
    }

    @Override
    boolean isSmallScreen() {
        return isSmall(getRequest());
    }

    static boolean isSmall(Request request) {
        return request.getScreen().getScansCount() <= MAX_SMALL_SCREEN_SCAN_COUNT;
    }

    /** A usual screen ends before its hedge is due, and so costs no progress report. */
    @Override
    long getHedgeDelayNanos() {
        return Math.min(getMaxHedgeDelayNanos(), Math.max(super.getHedgeDelayNanos(), getMaxUsualLatencyNanos()));
    }

    private long getMaxUsualLatencyNanos() {
        return (long) (USUAL_LATENCY_RATIO * context.getScreenLatencyNanos());
    }

    @Override
    void onFailure(Attempt attempt, Failure failure) {
        rejectedAttemptCount += Failures.isRejection(failure) && !failure.getReplacesResponse() ? 1 : 0;
        super.onFailure(attempt, failure);
    }

    /** A rejection waits briefly for the other attempts, because it holds only if they are rejected too. */
    @Override
    void onUnretriableFailure(Failure failure) {
        if (hasRunningAttempt() && !isRefusalFinal(failure)) {
            setTimer(
                    Math.min(nanoTime() + Timing.MAX_SILENCE_NANOS, getReleaseLimitNanos()),
                    () -> failWithRefusal(failure));
        } else {
            failWithRefusal(failure);
        }
    }

    @Override
    boolean hidesWrite(Failure failure) {
        return getAttemptCount() > rejectedAttemptCount
                && getRequest().getScreen().getScansCount() > 0
                && Failures.isRejection(failure);
    }

    @Override
    String describeUnknownOutcome(Failure failure) {
        return "the scans may be stored, but " + failure.getMessage();
    }

    @Override
    ScreenResult createAnswer(QueryResult queryResult) {
        CompletableFuture<Void> outcome = store == null ? CompletableFuture.completedFuture(null) : store.getFuture();
        return new ScreenResult(queryResult, outcome.state() == Future.State.SUCCESS, outcome);
    }

    void releaseIfPending() {
        if (isPending()) {
            release();
        }
    }
}
