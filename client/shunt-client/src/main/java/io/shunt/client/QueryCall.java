package io.shunt.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import org.jspecify.annotations.Nullable;

/** A screen or sweep. Its first complete result passes through the {@link VersionSequencer} to the application. */
abstract class QueryCall<T> extends RoutedCall<T> {
    /** A result waits at most this long for queries that may return an older version. */
    private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(100);

    /** The wait ends this long before the result's deadline, which leaves room for a pause of the client. */
    private static final long HOLD_MARGIN_NANOS = MILLISECONDS.toNanos(50);

    /** The time for cancellations to reach the workers, and for their shorter queues to reach the coordinators. */
    private static final long CANCELLATION_DELAY_NANOS = MILLISECONDS.toNanos(30);

    private final @Nullable VersionSequencer sequencer;
    private @Nullable QueryResult result;

    /** The lowest version that the newest attempt can return. */
    private long newestAttemptVersion;

    private long newestRerunStartNanos = Long.MAX_VALUE;
    private long longestReplacedRerunNanos;

    QueryCall(CallContext context, Request request, Deadline deadline, @Nullable String station) {
        super(context, request, deadline, station);
        sequencer = context.getSequencer();
    }

    /** Receives the result that this call will deliver, and calls {@link #release} now or later. */
    abstract void onResult(Attempt attempt, ResultSummary summary);

    abstract T createAnswer(QueryResult queryResult);

    /** Returns how long calls of this kind take, or 0 if that is far less than a result can be held. */
    long getUsualLatencyNanos() {
        return 0;
    }

    @Override
    final void onAttemptStarted() {
        super.onAttemptStarted();
        if (sequencer != null) {
            newestAttemptVersion = sequencer.getNewestVersion();
            if (countRunningAttempts() == 1) {
                sequencer.setLowestVersion(this, newestAttemptVersion);
            }
        }
    }

    @Override
    void onProgress(Attempt attempt) {
        if (sequencer != null && countRunningAttempts() == 1 && attempt.getPinnedVersion() > newestAttemptVersion) {
            sequencer.setPinnedVersion(this, attempt.getPinnedVersion());
        }
    }

    @Override
    final void onReply(Attempt attempt, ClientMessage message) {
        ResultAssembler assembler = attempt.getAssembler();
        assembler.add(message);
        ResultSummary summary = assembler.findCompleteSummary();
        if (summary == null) {
            return;
        }
        if (sequencer != null && summary.getRuleVersion() < sequencer.getDeliveredVersion()) {
            onStaleResult(attempt, summary.getRuleVersion(), sequencer.getDeliveredVersion());
            return;
        }
        Request request = getRequest();
        result = assembler.buildResult(
                summary,
                request.hasSweep()
                        ? request.getSweep().getQueryId()
                        : request.getScreen().getQueryId());
        if (sequencer != null) {
            sequencer.setLowestVersion(this, summary.getRuleVersion());
        }
        onResult(attempt, summary);
    }

    @Override
    final void onFinished() {
        super.onFinished();
        if (sequencer != null) {
            sequencer.remove(this);
        }
    }

    /** Delivers the result as soon as the order of versions allows. */
    final void release() {
        long version = requireNonNull(result).ruleVersion();
        if (sequencer == null) {
            deliver();
            return;
        }
        sequencer.offer(this, version);
        if (!getFuture().isDone()) {
            long holdEndNanos = Math.min(nanoTime() + MAX_HOLD_NANOS, deadline.endNanos() - HOLD_MARGIN_NANOS);
            setTimer(holdEndNanos, () -> sequencer.advanceTo(version));
        }
    }

    final void deliver() {
        succeed(createAnswer(requireNonNull(result)));
    }

    /** Called while a result of {@code version} waits for this call. The rerun starts while there is time for it. */
    final void onNewerResultWaiting(long version) {
        long elapsedNanos = nanoTime() - deadline.startNanos();
        boolean outlastsHold = getUsualLatencyNanos() - elapsedNanos > MAX_HOLD_NANOS / 2;
        if (result == null && (outlastsHold || elapsedNanos > deadline.getTimeoutNanos() / 2)) {
            rerunIfOlderThan(version);
        }
    }

    /** Called when a result of {@code version} cannot wait for this call any longer. */
    final void onSuperseded(long version) {
        if (result != null) {
            release();
        } else if (lacksTimeForRerun() && hasOnlyAttemptsOlderThan(version)) {
            fail(Failures.create(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "too little time remains to run the query again with rule_version=" + version));
        } else {
            requireNonNull(sequencer).setLowestVersion(this, version);
            rerunIfOlderThan(version);
            cancelAttemptsOlderThan(version);
            repeatRefusedRerun(version);
        }
    }

    /** A rerun can be refused for the queue of the attempt that it replaces, so it is repeated without that attempt. */
    private void repeatRefusedRerun(long version) {
        if (!isFinished() && hasRunningAttempt() && hasOnlyAttemptsOlderThan(version) && canAttempt()) {
            cancelAttempts();
            setTimer(nanoTime() + CANCELLATION_DELAY_NANOS, this::startRerun);
        }
    }

    /** Such attempts would compete with the rerun for the workers, for a result that cannot be delivered. */
    private void cancelAttemptsOlderThan(long version) {
        for (Attempt attempt : getAttempts()) {
            if (attempt.getPinnedVersion() != 0 && attempt.getPinnedVersion() < version && countRunningAttempts() > 1) {
                attempt.cancel();
            }
        }
    }

    /** The running attempts continue, because they may have pinned the new version. */
    private void rerunIfOlderThan(long version) {
        boolean hasCurrentAttempt = getAttempts().stream()
                .anyMatch(attempt -> attempt.isRunning() && attempt.getPinnedVersion() >= version);
        if (newestAttemptVersion < version && !hasCurrentAttempt && canAttempt() && !lacksTimeForRerun()) {
            startRerun();
        }
    }

    private void startRerun() {
        longestReplacedRerunNanos = getLongestRerunNanos();
        newestRerunStartNanos = nanoTime();
        dispatch(AttemptReason.VERSION);
    }

    private long getLongestRerunNanos() {
        return Math.max(longestReplacedRerunNanos, nanoTime() - newestRerunStartNanos);
    }

    /**
     * Returns whether an unfinished rerun has already taken longer than the little time that remains. Another would miss
     * too, and its close deadline would put it ahead of other queries on the workers.
     */
    private boolean lacksTimeForRerun() {
        long remainingNanos = deadline.endNanos() - nanoTime();
        return remainingNanos < getMinRetryTimeNanos() && remainingNanos < getLongestRerunNanos();
    }

    private boolean hasOnlyAttemptsOlderThan(long version) {
        return getAttempts().stream()
                .filter(Attempt::isRunning)
                .allMatch(attempt -> attempt.getPinnedVersion() != 0 && attempt.getPinnedVersion() < version);
    }

    private void onStaleResult(Attempt attempt, long version, long deliveredVersion) {
        context.removeAttempt(attempt);
        if (hasRunningAttempt()) {
            return;
        }
        if (canAttempt()) {
            dispatch(AttemptReason.VERSION);
        } else {
            fail(Failures.create(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "result has rule_version=%d, expected at least the delivered rule_version=%d"
                            .formatted(version, deliveredVersion)));
        }
    }
}
