package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.runtime.ThreadOperations;
import io.shunt.protocol.wire.ScoreFailure;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one thread makes for a batch: one for all rows, or one for each row in sequence. It ends early when it has used
 * its time, or when it is truncated behind an overdue call.
 */
public final class ScoreRun implements Processor.Steps {
    /** No call starts after this time, so more urgent rows wait no longer for a thread. */
    public static final long MAX_WALL_NANOS = MILLISECONDS.toNanos(5);

    /** Cheaper rows are timed together, because reading CPU time is a system call. */
    private static final long MIN_TIMED_NANOS = MICROSECONDS.toNanos(30);

    private final ThreadOperations thread;
    private final Function<List<Scan>, CompletionStage<int[]>> scorer;
    private final int callRowCount;
    private final List<ByteString> payloads;
    private final long maxCpuNanos;
    private final ScanParser parser = new ScanParser();

    /** Its end index, and the next two fields, change only under the lock. */
    private final BatchResult result;

    private boolean isTruncated;
    private long callStartNanos = Long.MAX_VALUE;

    private int startedRowCount;
    private int timedRowCount;
    private long startNanos;
    private long startCpuNanos;

    public ScoreRun(
            ThreadOperations thread,
            Function<List<Scan>, CompletionStage<int[]>> scorer,
            ScorerLimits limits,
            List<ByteString> payloads,
            long maxCpuNanos) {
        this.thread = thread;
        this.scorer = scorer;
        this.payloads = payloads;
        this.maxCpuNanos = maxCpuNanos;
        callRowCount = limits.maxCallRowCount() == 1 ? 1 : payloads.size();
        result = new BatchResult(payloads.size());
    }

    /** Makes one call. */
    @Override
    public boolean runStep(long nowNanos) {
        if (!advancePosition(nowNanos)) {
            return false;
        }
        callScorer();
        return true;
    }

    /** Publishes the outcome of the previous call, and returns whether {@link #callScorer} must follow. */
    public synchronized boolean advancePosition(long nowNanos) {
        if (startedRowCount == 0) {
            startNanos = nowNanos;
            startCpuNanos = thread.getCpuTimeNanos();
        }
        result.endIndex = startedRowCount;
        boolean isLast = isTruncated || startedRowCount == payloads.size() || result.isFatal();
        if (isLast || nowNanos - startNanos - result.wallNanos >= MIN_TIMED_NANOS) {
            timeFinishedRows(nowNanos);
        }
        if (isLast || result.cpuNanos >= maxCpuNanos || result.wallNanos >= MAX_WALL_NANOS) {
            callStartNanos = Long.MAX_VALUE;
            return false;
        }
        callStartNanos = nowNanos;
        startedRowCount += callRowCount;
        return true;
    }

    private void timeFinishedRows(long nowNanos) {
        long cpuNanos = thread.getCpuTimeNanos() - startCpuNanos;
        Arrays.fill(
                result.rowCpuNanos,
                timedRowCount,
                startedRowCount,
                (cpuNanos - result.cpuNanos) / (startedRowCount - timedRowCount));
        timedRowCount = startedRowCount;
        result.cpuNanos = cpuNanos;
        result.wallNanos = nowNanos - startNanos;
    }

    /** Scores the rows from the result's end index. */
    public void callScorer() {
        int rowIndex = startedRowCount - callRowCount;
        try {
            var scans = new Scan[callRowCount];
            Arrays.setAll(scans, index -> parser.decode(payloads.get(rowIndex + index)));
            int[] scores = scorer.apply(List.of(scans)).toCompletableFuture().join();
            if (scores.length != callRowCount) {
                throw new ScoreException(
                        ScoreFailure.Cause.THREW,
                        "scoreBatch returned score_count=%d, expected %d".formatted(scores.length, callRowCount));
            }
            System.arraycopy(scores, 0, result.scores, rowIndex, callRowCount);
        } catch (Throwable e) {
            Arrays.fill(result.failures, rowIndex, startedRowCount, ScoreException.describeException(e));
        }
        // An interrupt status that the scorer left would fail the next row.
        var _ = Thread.interrupted();
    }

    /** Only the run's thread may use it before the run has ended. */
    public BatchResult getResult() {
        return result;
    }

    synchronized long getCallStartNanos() {
        return callStartNanos;
    }

    synchronized BatchRunner.@Nullable RunningCall truncateIfStartedBy(long maxStartNanos) {
        if (callStartNanos > maxStartNanos) {
            return null;
        }
        isTruncated = true;
        return new BatchRunner.RunningCall(callStartNanos, result.copyOutcomes());
    }
}
