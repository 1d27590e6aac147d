package io.shunt.worker;

import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.worker.scoring.ScoreListener;
import io.shunt.worker.scoring.ScorerExecutor;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Collects the scores of a task's rows, which a {@link ScorerExecutor} computes in any order. */
final class TaskScores implements ScoreListener {
    private final ActiveTask task;
    private final EventLoop loop;
    private final LoadEstimator estimator;
    private final Runnable onEnded;
    private final int rowCount;
    private final int scorerCount;

    // The outcomes. The scores are row by row, and 0 for a row that has failed.
    private final BitSet rowsWithOutcome = new BitSet();
    private final int[] scores;
    private final long[] scoreCpuNanos;
    private final @Nullable ScoreFailure[] failures;

    private Cancellable job = () -> {};
    private Cancellable timer = () -> {};
    /** The leading rows that have an outcome. */
    private int settledCount;

    private long spentCpuNanos;
    private int overdueRowCount;
    private boolean isPastTimeLimit;
    private boolean ended;

    /** {@code onEnded} runs when the task's output has the scores of all rows, or of the leading ones at its time limit. */
    TaskScores(ActiveTask task, EventLoop loop, LoadEstimator estimator, Runnable onEnded) {
        this.task = task;
        this.loop = loop;
        this.estimator = estimator;
        this.onEnded = onEnded;
        rowCount = task.payloads.size();
        scorerCount = task.request.getScorerIndexesCount();
        scores = new int[rowCount * scorerCount];
        scoreCpuNanos = new long[scores.length];
        failures = new ScoreFailure[rowCount];
    }

    void start(ScorerExecutor executor) {
        Task request = task.request;
        var stage = new ScoreStage(request.getScorerDigest(), request.getScorerIndexesList());
        estimator.setScorersWait(request.getScorersWait());
        estimator.addScoringTasks(1, loop.nanoTime());
        job = executor.submit(stage, task.payloads, this::getQueryHash, task.dueNanos, task.deadlineNanos, this);
        scheduleCheck();
    }

    /** Returns 0 if the task has no hashes. */
    private int getQueryHash(int rowIndex) {
        Task request = task.request;
        int queryIndex = 0;
        for (int endRowIndex = 0; queryIndex < request.getQueryRowCountsCount(); queryIndex++) {
            endRowIndex += request.getQueryRowCounts(queryIndex);
            if (rowIndex < endRowIndex) {
                break;
            }
        }
        return queryIndex < request.getQueryHashesCount() ? request.getQueryHashes(queryIndex) : 0;
    }

    private void scheduleCheck() {
        timer = loop.schedule(
                Math.min(task.request.getTimeLimitNanos(), task.deadlineNanos - loop.nanoTime()), this::checkTimeLimit);
    }

    /** Ends a read at its time limit. A task with shipped rows continues if its remaining work fits into another such period. */
    private void checkTimeLimit() {
        if (loop.nanoTime() >= task.deadlineNanos) {
            end();
            return;
        }
        double rowWorkNanos = Math.max(
                (double) task.request.getRowScoreWorkNanos(), (double) spentCpuNanos / Math.max(1, settledCount));
        // Calls that hang use no CPU time, but a task with many keeps other queries from this worker.
        isPastTimeLimit = task.request.hasRange()
                || overdueRowCount > 1
                || rowWorkNanos * (rowCount - settledCount) / estimator.getScoreSpeed(loop.nanoTime())
                        > task.request.getTimeLimitNanos();
        scheduleCheck();
        flush();
    }

    @Override
    public void onScores(int rowIndex, int[] rowScores, long[] cpuNanos) {
        for (long scorerCpuNanos : cpuNanos) {
            spentCpuNanos += scorerCpuNanos;
        }
        estimator.recordScoredRow(task.request.getRowScoreWorkNanos());
        setOutcome(rowIndex, rowScores, cpuNanos, null);
    }

    @Override
    public void onFailure(int rowIndex, ScoreFailure failure) {
        overdueRowCount += failure.getCause() == ScoreFailure.Cause.OVERDUE ? 1 : 0;
        setOutcome(rowIndex, new int[scorerCount], new long[scorerCount], failure);
    }

    private void setOutcome(int rowIndex, int[] rowScores, long[] cpuNanos, @Nullable ScoreFailure failure) {
        if (!ended) {
            rowsWithOutcome.set(rowIndex);
            System.arraycopy(rowScores, 0, scores, rowIndex * scorerCount, scorerCount);
            System.arraycopy(cpuNanos, 0, scoreCpuNanos, rowIndex * scorerCount, scorerCount);
            failures[rowIndex] = failure;
        }
    }

    @Override
    public void flush() {
        settledCount = ended ? settledCount : rowsWithOutcome.nextClearBit(settledCount);
        // Shipped rows that came back with no progress could move forever. A page is progress by itself.
        if (!ended
                && (settledCount == rowCount || (isPastTimeLimit && (settledCount > 0 || task.request.hasRange())))) {
            end();
        }
    }

    private void end() {
        cancel();
        TaskOutput.Builder output = task.output.setScoredRowCount(settledCount);
        for (int rowIndex = 0; rowIndex < settledCount; rowIndex++) {
            for (int scorerIndex = 0; scorerIndex < scorerCount; scorerIndex++) {
                output.addScores(scores[rowIndex * scorerCount + scorerIndex]);
                output.addScoreCpuNanos(scoreCpuNanos[rowIndex * scorerCount + scorerIndex]);
            }
            ScoreFailure failure = failures[rowIndex];
            if (failure != null) {
                output.addScoreFailures(
                        TaskOutput.RowFailure.newBuilder().setRowIndex(rowIndex).setFailure(failure));
            }
        }
        task.payloads = task.payloads.subList(0, settledCount);
        onEnded.run();
    }

    void cancel() {
        if (!ended) {
            ended = true;
            job.cancel();
            timer.cancel();
            estimator.addScoringTasks(-1, loop.nanoTime());
        }
    }

    /** Copies a row's scores to their scorers' indexes in {@code target}, and returns whether it has any. */
    boolean copyScores(int rowIndex, int[] target) {
        for (int position = 0; position < scorerCount; position++) {
            target[task.request.getScorerIndexes(position)] = scores[rowIndex * scorerCount + position];
        }
        return failures[rowIndex] == null;
    }
}
