package io.shunt.client;

import static io.shunt.client.Timing.MAX_SILENCE_NANOS;
import static io.shunt.client.Timing.MIN_SILENCE_NANOS;
import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import org.jspecify.annotations.Nullable;

/** A screen or sweep. Its first complete result passes through the {@link VersionSequencer} to the application. */
abstract class QueryCall<T> extends OrderedCall<T> {
    /** A query may wait in a queue for most of its time, so only its progress reports tell that its coordinator lives. */
    private static final int HEDGE_DELAYS_PER_TIMEOUT = 8;

    private final @Nullable VersionSequencer sequencer;
    private @Nullable QueryResult result;
    /** The lowest version that the newest attempt can return. */
    private long newestAttemptVersion;

    private int rerunCount;

    /** Whether some attempt has begun to send its result. */
    private boolean isFinishing;

    QueryCall(CallContext context, Request request, Deadline deadline, @Nullable String station, boolean isOrdered) {
        super(context, request, deadline, station);
        sequencer = isOrdered ? context.getSequencer() : null;
    }

    /** Receives the result that this call will deliver, and calls {@link #release} now or later. */
    abstract void onResult(Attempt attempt, ResultSummary summary);

    abstract T createAnswer(QueryResult queryResult);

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
    long getHedgeDelayNanos() {
        return Math.clamp(deadline.getTimeoutNanos() / HEDGE_DELAYS_PER_TIMEOUT, MIN_SILENCE_NANOS, MAX_SILENCE_NANOS)
                + estimateTransferNanos();
    }

    /** An attempt that reports progress has taken over, so the earlier ones are no longer needed, unless their result is arriving. */
    @Override
    void onProgress(Attempt attempt, Progress progress) {
        scheduleHedge();
        if (attempt.equals(getAttempts().getLast())) {
            for (Attempt earlier : getAttempts().subList(0, getAttempts().size() - 1)) {
                if (earlier.getPageBytes() == 0) {
                    earlier.cancel();
                }
            }
            newestAttemptVersion = Math.max(newestAttemptVersion, progress.getRuleVersion());
            if (sequencer != null) {
                sequencer.setLowestVersion(this, newestAttemptVersion);
            }
        }
    }

    @Override
    final void onReply(Attempt attempt, ClientMessage message) {
        isFinishing = true;
        if (message.hasResultPage()) {
            Failure refusal = context.reserveResultPage(attempt, message.getSerializedSize());
            if (refusal != null) {
                attempt.cancel();
                context.removeAttempt(attempt);
                if (!hasRunningAttempt()) {
                    failWithUnknownOutcome(refusal);
                }
                return;
            }
            // On a slow link, progress reports wait behind the pages.
            scheduleHedge();
        }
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
        result = assembler.buildResult(summary, getRequest());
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
        if (sequencer == null) {
            deliver();
        } else {
            releaseInOrder(sequencer, requireNonNull(result).ruleVersion());
        }
    }

    @Override
    final void deliver() {
        succeed(createAnswer(requireNonNull(result)));
    }

    /**
     * Called when a result of {@code version} starts to wait for this call. A long call is rebased at once, unless it is
     * finishing: then it needs the wait in order to end between two versions. So is one in the later half of its time, which
     * could be too short for a rebase after the wait.
     */
    final void onNewerResultWaiting(long version) {
        long slackNanos = deadline.endNanos() - nanoTime() - MAX_HOLD_NANOS;
        if (isFinishing || isSmallScreen()) {
            return;
        }
        if (slackNanos > MAX_SILENCE_NANOS && getRequest().hasSweep()) {
            onSuperseded(version);
        } else if (slackNanos > 0 && nanoTime() - deadline.startNanos() > deadline.endNanos() - nanoTime()) {
            rerunIfOlderThan(version);
        }
    }

    /** Called when a result of {@code version} cannot wait for this call any longer. */
    final void onSuperseded(long version) {
        if (result != null) {
            release();
        } else {
            requireNonNull(sequencer).setLowestVersion(this, version);
            rerunIfOlderThan(version);
        }
    }

    @Override
    final String describeDelay() {
        return rerunCount > 0 && getRequest().getSweep().hasRecall()
                ? "cause=version: the recall was rerun for rerun_count=%d newer rule versions, which allowOlderVersion avoids"
                        .formatted(rerunCount)
                : super.describeDelay();
    }

    /** The running attempts continue, because they may have pinned the new version. */
    private void rerunIfOlderThan(long version) {
        if (newestAttemptVersion < version && !isFinished()) {
            rerunCount++;
            repeatAttempt(AttemptReason.VERSION);
        }
    }

    private void onStaleResult(Attempt attempt, long version, long deliveredVersion) {
        if (newestAttemptVersion < deliveredVersion || countRunningAttempts() > 1) {
            context.removeAttempt(attempt);
        } else {
            removeFailedAttempt(attempt);
        }
        if (hasRunningAttempt()) {
            return;
        }
        if (newestAttemptVersion < deliveredVersion) {
            repeatAttempt(AttemptReason.VERSION);
        } else if (canAttempt()) {
            dispatch(AttemptReason.UNAVAILABLE);
        } else {
            failWithUnknownOutcome(Failures.create(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "result has rule_version=%d, expected at least the delivered rule_version=%d"
                            .formatted(version, deliveredVersion)));
        }
    }
}
