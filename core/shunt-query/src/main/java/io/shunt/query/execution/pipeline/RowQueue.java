package io.shunt.query.execution.pipeline;

import io.shunt.query.cost.Work;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The stages of one lane that wait for scoring, or those that wait for the join, earliest deadline first. */
final class RowQueue {
    private final NavigableSet<StageExecution> stages = new TreeSet<>(RowQueue::compareStages);
    private double scoreWorkNanos;
    private double joinWorkNanos;
    private int rowCount;

    private static int compareStages(StageExecution left, StageExecution right) {
        int order = Long.compare(
                left.pipeline.getDeadlines().getFirstNanos(),
                right.pipeline.getDeadlines().getFirstNanos());
        order = order != 0 ? order : Long.compare(left.pipeline.sequence, right.pipeline.sequence);
        // The rows that are nearest to their verdicts go first.
        order = order != 0 ? order : Integer.compare(right.knownScorers.size(), left.knownScorers.size());
        order = order != 0 ? order : Integer.compare(left.pendingScorers.size(), right.pendingScorers.size());
        return order != 0 ? order : Integer.compare(left.index, right.index);
    }

    NavigableSet<StageExecution> getStages() {
        return stages;
    }

    /** Returns all the work that the queued rows still need. */
    Work getWork() {
        return new Work(Math.max(0, scoreWorkNanos), Math.max(1, joinWorkNanos));
    }

    /** Returns how many rows of other pipelines are queued behind those of {@code pipeline}. */
    int countLaterRows(RowPipeline pipeline) {
        int laterCount = 0;
        for (StageExecution stage : stages.reversed()) {
            if (stage.pipeline.equals(pipeline)
                    || stage.pipeline.getDeadlines().getFirstNanos()
                            < pipeline.getDeadlines().getFirstNanos()) {
                break;
            }
            laterCount += stage.getRows().size();
        }
        return laterCount;
    }

    void addStage(StageExecution stage) {
        stages.add(stage);
    }

    void removeStage(StageExecution stage) {
        stages.remove(stage);
        if (stages.isEmpty()) {
            // Discards the rounding errors.
            scoreWorkNanos = 0;
            joinWorkNanos = 0;
        }
    }

    void addRow(Row row) {
        rowCount++;
        scoreWorkNanos += row.scoreWorkNanos;
        joinWorkNanos += row.joinWorkNanos;
    }

    void removeRow(Row row) {
        rowCount--;
        scoreWorkNanos -= row.scoreWorkNanos;
        joinWorkNanos -= row.joinWorkNanos;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns whether every queued row may wait for others to fill its batch. */
    boolean awaitsMoreRows(long nowNanos) {
        for (StageExecution stage : stages) {
            if (!stage.pipeline.getTiming().awaitsMoreRows(stage, nowNanos)) {
                return false;
            }
        }
        return true;
    }
}
