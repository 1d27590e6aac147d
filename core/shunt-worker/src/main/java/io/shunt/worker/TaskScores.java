package io.shunt.worker;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.Cancellable;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.worker.scoring.ScoreListener;
import io.shunt.worker.scoring.ScorerExecutor;
import org.jspecify.annotations.Nullable;

/** Collects the scores of a task's rows, which a {@link ScorerExecutor} computes in any order. */
final class TaskScores implements ScoreListener {
    private final ActiveTask task;
    private final EventLoop loop;
    private final LoadEstimator estimator;
    private final Runnable onEnded;
    private final @Nullable Outcome[] outcomes;
    private Cancellable job = () -> {};
    private Cancellable timer = () -> {};
    /** The leading rows that have an outcome. */
    private int settledCount;

    private long spentCpuNanos;
    private boolean isPastTimeLimit;
    private boolean ended;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Outcome(
            int[] scores, long cpuNanos, @Nullable ScoreFailure failure) {}

    /** {@code onEnded} runs when the task's output has the scores of all rows, or of the leading ones at its time limit. */
    TaskScores(ActiveTask task, EventLoop loop, LoadEstimator estimator, Runnable onEnded) {
        this.task = task;
        this.loop = loop;
        this.estimator = estimator;
        this.onEnded = onEnded;
        this.outcomes = new Outcome[task.payloads.size()];
    }

    void start(ScorerExecutor executor) {
        Task request = task.request;
        var stage =
                new ScoreStage(request.getScorerDigest(), request.getScorerIndexes(0), request.getScorerIndexesCount());
        estimator.addScoringTasks(1, loop.nanoTime());
        job = executor.submit(stage, task.payloads, task.dueNanos, task.deadlineNanos, this);
        scheduleCheck();
    }

    private void scheduleCheck() {
        timer = loop.schedule(
                Math.min(task.request.getTimeLimitNanos(), task.deadlineNanos - loop.nanoTime()), this::checkTimeLimit);
    }

    /** A page must not wait. Shipped rows that only wait in the queue stay, since they would wait elsewhere too. */
    private void checkTimeLimit() {
        if (loop.nanoTime() >= task.deadlineNanos) {
            end();
            return;
        }
        double rowWorkNanos = Math.max(
                (double) task.request.getRowScoreWorkNanos(), (double) spentCpuNanos / Math.max(1, settledCount));
        isPastTimeLimit = task.request.hasRange()
                || rowWorkNanos * (outcomes.length - settledCount) / estimator.getScoreSpeed(loop.nanoTime())
                        > task.request.getTimeLimitNanos();
        scheduleCheck();
        flush();
    }

    @Override
    public void onScores(int rowIndex, int[] scores, long cpuNanos) {
        spentCpuNanos += cpuNanos;
        estimator.recordScoredRow(task.request.getRowScoreWorkNanos());
        setOutcome(rowIndex, new Outcome(scores, cpuNanos, null));
    }

    @Override
    public void onFailure(int rowIndex, ScoreFailure failure) {
        setOutcome(rowIndex, new Outcome(new int[task.request.getScorerIndexesCount()], 0, failure));
    }

    private void setOutcome(int rowIndex, Outcome outcome) {
        if (!ended) {
            outcomes[rowIndex] = outcome;
        }
    }

    @Override
    public void flush() {
        while (!ended && settledCount < outcomes.length && outcomes[settledCount] != null) {
            settledCount++;
        }
        // Shipped rows that came back with no progress could move forever. A page is progress by itself.
        if (!ended
                && (settledCount == outcomes.length
                        || (isPastTimeLimit && (settledCount > 0 || task.request.hasRange())))) {
            end();
        }
    }

    private void end() {
        cancel();
        TaskOutput.Builder output = task.output.setScoredRowCount(settledCount);
        for (int rowIndex = 0; rowIndex < settledCount; rowIndex++) {
            Outcome outcome = requireNonNull(outcomes[rowIndex]);
            for (int score : outcome.scores()) {
                output.addScores(score);
            }
            output.addScoreCpuNanos(outcome.cpuNanos());
            if (outcome.failure() != null) {
                output.addScoreFailures(
                        TaskOutput.RowFailure.newBuilder().setRowIndex(rowIndex).setFailure(outcome.failure()));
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

    /** Copies a row's scores to {@code target} from {@code offset}, and returns whether it has any. */
    boolean copyScores(int rowIndex, int[] target, int offset) {
        Outcome outcome = requireNonNull(outcomes[rowIndex]);
        System.arraycopy(outcome.scores(), 0, target, offset, outcome.scores().length);
        return outcome.failure() == null;
    }
}
