package io.shunt.worker.scoring;

import io.shunt.protocol.wire.ScoreFailure;

/**
 * Receives the outcomes of one job of a {@link ScorerExecutor}, on the event loop and in any order of rows. A row has one
 * outcome, except that another can follow the report of a call that is still running. A row that has not started by the job's
 * deadline or cancellation has none.
 */
public interface ScoreListener {
    /** {@code scores} and {@code cpuNanos} have one item for each scorer of the stage. */
    void onScores(int rowIndex, int[] scores, long[] cpuNanos);

    void onFailure(int rowIndex, ScoreFailure failure);

    /** The row's overdue call was ended after {@code ownNanos} of own time, and does not run again. */
    default void onCallEnded(long ownNanos) {}

    /** Follows the outcomes that became known together. */
    default void flush() {}
}
