package io.shunt.query.execution.pipeline;

import io.shunt.query.cost.Work;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The stages of one lane that wait for scoring, or those that wait for the join, earliest deadline first. A short queue of screens
 * is in order of arrival instead: no deadline is at risk there, and a screen with a later one would wait for the whole busy period.
 */
final class RowQueue {
    /** The order of arrival holds while the rows finish within this share of every timeout, and resumes at half of it. */
    private static final double MAX_DRAIN_TIMEOUT_SHARE = 0.25;

    private NavigableSet<StageExecution> stages = new TreeSet<>(this::compareStages);
    private boolean isInArrivalOrder;

    /** The shortest timeout since the queue was last empty. */
    private long minTimeoutNanos = Long.MAX_VALUE;

    private double scoreWorkNanos;
    private double joinWorkNanos;
    private int rowCount;

    private long getOrderNanos(StageExecution stage) {
        QueryDeadlines deadlines = stage.pipeline.getDeadlines();
        return isInArrivalOrder ? deadlines.getArrivalOrderNanos() : deadlines.getFirstNanos();
    }

    private int compareStages(StageExecution left, StageExecution right) {
        int order = Long.compare(getOrderNanos(left), getOrderNanos(right));
        order = order != 0 ? order : Long.compare(left.pipeline.sequence, right.pipeline.sequence);
        // The rows that are nearest to their verdicts go first.
        order = order != 0 ? order : Integer.compare(right.knownScorers.size(), left.knownScorers.size());
        order = order != 0 ? order : Integer.compare(left.pendingScorers.size(), right.pendingScorers.size());
        return order != 0 ? order : Integer.compare(left.index, right.index);
    }

    /** Chooses the order for a queue whose rows finish within {@code drainNanos}. */
    void reviewOrder(double drainNanos) {
        double maxShare = isInArrivalOrder ? MAX_DRAIN_TIMEOUT_SHARE : MAX_DRAIN_TIMEOUT_SHARE / 2;
        if (isInArrivalOrder != drainNanos <= maxShare * (double) minTimeoutNanos) {
            isInArrivalOrder = !isInArrivalOrder;
            List<StageExecution> unsortedStages = List.copyOf(stages);
            stages = new TreeSet<>(this::compareStages);
            stages.addAll(unsortedStages);
        }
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
        minTimeoutNanos = Math.min(minTimeoutNanos, stage.pipeline.getTimeoutNanos());
    }

    void removeStage(StageExecution stage) {
        stages.remove(stage);
        if (stages.isEmpty()) {
            minTimeoutNanos = Long.MAX_VALUE;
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
