package io.shunt.worker.scoring;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows that one thread scores in sequence, so that they share one hand-off. It ends early when it has used its time, or
 * when the event loop truncates it behind an overdue call. The event loop may read the outcomes of the rows before
 * {@link #getFinishedRowCount}.
 */
final class ScoreRun implements Processor.Steps {
    /** More urgent rows wait this long for a thread. */
    static final long MAX_WALL_NANOS = MILLISECONDS.toNanos(5);

    /** Cheaper rows are timed together, because reading CPU time is a system call. */
    private static final long MIN_TIMED_NANOS = MICROSECONDS.toNanos(30);

    private final Processor processor;
    private final StageProfile profile;
    private final List<ByteString> payloads;
    private final long maxCpuNanos;
    private final ScanParser parser = new ScanParser();
    /** Row by row. The event loop reads them from another core, so they share cache lines. */
    private final int[] scores;

    private final @Nullable ScoreFailure[] failures;
    private final long[] rowCpuNanos;

    // The position of the thread, which it changes only under the lock.
    private int rowIndex;
    private int scorerIndex = -1;
    private int endRowIndex;
    private long callStartNanos = Long.MAX_VALUE;

    private @Nullable Scan scan;
    private long startNanos = -1;
    private long startCpuNanos;
    private int timedRowCount;
    private long timedNanos;
    private long timedCpuNanos;
    private long startBlockedNanos;
    private long timedBlockedNanos;

    ScoreRun(Processor processor, StageProfile profile, List<ByteString> payloads, long maxCpuNanos) {
        this.processor = processor;
        this.profile = profile;
        this.payloads = payloads;
        this.maxCpuNanos = maxCpuNanos;
        endRowIndex = payloads.size();
        scores = new int[endRowIndex * profile.scorers.size()];
        failures = new ScoreFailure[endRowIndex];
        rowCpuNanos = new long[endRowIndex];
    }

    /** Makes one call of one scorer. */
    @Override
    public boolean runStep(long nowNanos) {
        if (startNanos < 0) {
            startNanos = nowNanos;
            timedNanos = nowNanos;
            startCpuNanos = processor.getCpuTimeNanos();
            timedCpuNanos = startCpuNanos;
            startBlockedNanos = processor.getBlockedTimeNanos();
            timedBlockedNanos = startBlockedNanos;
        }
        if (!advancePosition(nowNanos)) {
            return false;
        }
        try {
            if (scorerIndex == 0) {
                scan = parser.decode(payloads.get(rowIndex));
            }
            scores[rowIndex * profile.scorers.size() + scorerIndex] =
                    profile.scorers.get(scorerIndex).score(requireNonNull(scan));
        } catch (Throwable e) {
            failures[rowIndex] = describeCall(ScoreException.describeException(e));
        }
        // An interrupt status that the scorer left would fail the next row.
        var _ = Thread.interrupted();
        return true;
    }

    /** Publishes the outcome of the previous call, and returns whether another follows. */
    private synchronized boolean advancePosition(long nowNanos) {
        if (++scorerIndex == profile.scorers.size() || failures[rowIndex] != null) {
            scorerIndex = 0;
            if (++rowIndex == endRowIndex || nowNanos - timedNanos >= MIN_TIMED_NANOS) {
                timeFinishedRows(nowNanos);
            }
            ScoreFailure failure = failures[rowIndex - 1];
            if (getCpuNanos() >= maxCpuNanos
                    || getWallNanos() >= MAX_WALL_NANOS
                    || (failure != null && failure.getCause() == ScoreFailure.Cause.FATAL)) {
                endRowIndex = rowIndex;
            }
        }
        callStartNanos = rowIndex < endRowIndex ? nowNanos : Long.MAX_VALUE;
        return rowIndex < endRowIndex;
    }

    private void timeFinishedRows(long nowNanos) {
        long cpuNanos = processor.getCpuTimeNanos();
        Arrays.fill(rowCpuNanos, timedRowCount, rowIndex, (cpuNanos - timedCpuNanos) / (rowIndex - timedRowCount));
        timedRowCount = rowIndex;
        timedNanos = nowNanos;
        timedCpuNanos = cpuNanos;
        timedBlockedNanos = processor.getBlockedTimeNanos();
    }

    /** Returns {@link Long#MAX_VALUE} if no call is running. */
    synchronized long getCallStartNanos() {
        return callStartNanos;
    }

    /** A call that has not returned. */
    record RunningCall(int rowIndex, long startNanos, ScoreFailure failure) {}

    /** If the running call started by {@code maxStartNanos}, makes its row the last one and returns it. */
    synchronized @Nullable RunningCall truncateIfStartedBy(long maxStartNanos) {
        if (callStartNanos > maxStartNanos) {
            return null;
        }
        endRowIndex = rowIndex + 1;
        return new RunningCall(
                rowIndex,
                callStartNanos,
                describeCall(ScoreException.createFailure(
                        ScoreFailure.Cause.OVERDUE, "the scorer did not return within the deadline")));
    }

    synchronized int getFinishedRowCount() {
        return rowIndex;
    }

    int[] getScores(int index) {
        return Arrays.copyOfRange(scores, index * profile.scorers.size(), (index + 1) * profile.scorers.size());
    }

    @Nullable
    ScoreFailure findFailure(int index) {
        return failures[index];
    }

    long getRowCpuNanos(int index) {
        return rowCpuNanos[index];
    }

    long getCpuNanos() {
        return timedCpuNanos - startCpuNanos;
    }

    long getBlockedNanos() {
        return timedBlockedNanos - startBlockedNanos;
    }

    long getWallNanos() {
        return timedNanos - startNanos;
    }

    private ScoreFailure describeCall(ScoreFailure failure) {
        return failure.toBuilder()
                .setScorerIndex(profile.stage.firstScorerIndex() + scorerIndex)
                .build();
    }
}
