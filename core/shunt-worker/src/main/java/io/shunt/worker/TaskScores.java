package io.shunt.worker;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.Cancellable;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.Task;
import io.shunt.worker.scoring.ScoreListener;
import io.shunt.worker.scoring.ScorerExecutor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The scores of a task's rows: those that were shipped with it, and those that a {@link ScorerExecutor} has computed. */
final class TaskScores {
    /** What is known about a row that this worker had to score. */
    @SuppressWarnings("ArrayRecordComponent") // The matcher takes an array, and nothing changes it.
    record Outcome(int[] scores, long cpuNanos, @Nullable ScoreFailure failure) {}

    private final ActiveTask task;
    private final int shippedRowCount;
    private @Nullable Outcome[] outcomes = {};
    private @Nullable Cancellable job;

    TaskScores(ActiveTask task, Task request) {
        this.task = task;
        shippedRowCount = request.getScoresCount() / Math.max(1, request.getScorerCount());
    }

    boolean isShipped(int rowIndex) {
        return rowIndex < shippedRowCount;
    }

    boolean isKnown(int rowIndex) {
        return isShipped(rowIndex) || (rowIndex < outcomes.length && outcomes[rowIndex] != null);
    }

    Outcome getOutcome(int rowIndex) {
        if (!isShipped(rowIndex)) {
            return requireNonNull(outcomes[rowIndex]);
        }
        int[] scores = new int[task.request.getScorerCount()];
        for (int scorerIndex = 0; scorerIndex < scores.length; scorerIndex++) {
            scores[scorerIndex] = task.request.getScores(rowIndex * scores.length + scorerIndex);
        }
        return new Outcome(scores, 0, null);
    }

    /** Submits the rows from the first without an outcome, unless they are submitted already. */
    void startScoring(ScorerExecutor executor, Runnable onRowScored, Runnable onProgress, Runnable onExpired) {
        if (job != null) {
            return;
        }
        int firstRowIndex = findFirstUnknownRow();
        int scorerCount = task.request.getScorerCount();
        outcomes = Arrays.copyOf(outcomes, task.payloads.size());
        job = executor.submit(
                new ScoreStage(task.request.getScorerDigest(), 0, scorerCount),
                task.payloads.subList(firstRowIndex, task.payloads.size()),
                task.dueNanos,
                task.getDeadlineNanos(),
                new ScoreListener() {
                    @Override
                    public void onScores(int rowIndex, int[] scores, long cpuNanos) {
                        outcomes[firstRowIndex + rowIndex] = new Outcome(scores, cpuNanos, null);
                        onRowScored.run();
                    }

                    @Override
                    public void onFailure(int rowIndex, ScoreFailure failure) {
                        outcomes[firstRowIndex + rowIndex] = new Outcome(new int[scorerCount], 0, failure);
                    }

                    @Override
                    public void onExpired() {
                        onExpired.run();
                    }

                    @Override
                    public void flush() {
                        onProgress.run();
                    }
                });
    }

    private int findFirstUnknownRow() {
        int rowIndex = task.nextRowIndex;
        while (isKnown(rowIndex)) {
            rowIndex++;
        }
        return rowIndex;
    }

    void stopScoring() {
        if (job != null) {
            job.cancel();
            job = null;
        }
    }
}
