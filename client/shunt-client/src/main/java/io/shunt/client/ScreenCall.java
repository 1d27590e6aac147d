package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.QueryResult;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.StoreOutcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A screen. A result whose write is unconfirmed waits for the confirmation until the deadline is near. */
final class ScreenCall extends QueryCall<ScreenResult> {
    private static final long STORE_WAIT_MARGIN_NANOS = MILLISECONDS.toNanos(25);

    private @Nullable StoreCall store;

    ScreenCall(CallContext context, Request request, Deadline deadline, @Nullable String station) {
        super(context, request, deadline, station);
    }

    @Override
    void onResult(Attempt attempt, ResultSummary summary) {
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

    /** A screen is cheap, so lateness points at its coordinator. A late sweep may just be large. */
    @Override
    void hedge() {
        getAttempts().stream()
                .filter(Attempt::isRunning)
                .forEach(attempt -> attempt.getLink().restartSlowStart(nanoTime()));
        CoordinatorLink alternative = context.getCoordinators().selectAlternative(this);
        // An overload makes every coordinator late, which leaves only the hedge budget.
        if (alternative == null
                || alternative.getWeight(nanoTime()) < 1
                || !retry(AttemptReason.STRAGGLER, alternative)) {
            super.hedge();
        }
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
