package io.shunt.query.execution.pipeline;

import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.NodeModel;
import java.util.ArrayDeque;
import java.util.Deque;

/** The rows of one query that wait for one stage. It is in its {@link RowQueue} while it has any. */
final class StageExecution {
    final RowPipeline pipeline;
    final int stageIndex;
    private final int remainingScorerCount;
    private final RowQueue queue;
    private final CostModel model;
    private final Deque<Row> rows = new ArrayDeque<>(2);
    private long waitingSinceNanos;
    private long blockedSinceNanos = Long.MAX_VALUE;

    StageExecution(RowPipeline pipeline, int stageIndex, int remainingScorerCount, RowQueue queue, CostModel model) {
        this.pipeline = pipeline;
        this.stageIndex = stageIndex;
        this.remainingScorerCount = remainingScorerCount;
        this.queue = queue;
        this.model = model;
    }

    Deque<Row> getRows() {
        return rows;
    }

    int getRemainingScorerCount() {
        return remainingScorerCount;
    }

    /** Returns the time since a row last left, or since the first one came. */
    long getWaitNanos(long nowNanos) {
        return nowNanos - waitingSinceNanos;
    }

    void recordDispatch(long nowNanos) {
        waitingSinceNanos = nowNanos;
        blockedSinceNanos = Long.MAX_VALUE;
    }

    /** Notes that the rows are first in their queue, and that no free worker suits them. */
    void recordBlocked(long nowNanos) {
        blockedSinceNanos = Math.min(blockedSinceNanos, nowNanos);
    }

    /** Unlike {@link #getWaitNanos}, this excludes the time behind other rows, which says nothing about the workers. */
    long getBlockedNanos(long nowNanos) {
        return nowNanos - Math.min(blockedSinceNanos, nowNanos);
    }

    /** A row that has moved goes first, since it has lost time. */
    void addRow(Row row, long nowNanos) {
        row.scoreWorkNanos = row.costRatio * model.getScoreCosts().estimateCpuNanos(row.streamHash);
        row.joinWorkNanos = row.costRatio * model.getJoinCosts().estimateCpuNanos(row.streamHash);
        if (rows.isEmpty()) {
            recordDispatch(nowNanos);
            queue.addStage(this);
        }
        if (row.attempt == null) {
            rows.addLast(row);
        } else {
            rows.addFirst(row);
        }
        queue.addWork((double) remainingScorerCount * row.scoreWorkNanos, row.joinWorkNanos);
    }

    void removeRow(Row row) {
        if (!rows.removeFirstOccurrence(row)) {
            throw new IllegalStateException(
                    "row_key=%s is not queued for stage_index=%d".formatted(row.getKey(), stageIndex));
        }
        queue.addWork(-(double) remainingScorerCount * row.scoreWorkNanos, -row.joinWorkNanos);
        if (rows.isEmpty()) {
            queue.removeStage(this);
        }
    }

    void clear() {
        while (!rows.isEmpty()) {
            removeRow(rows.getFirst());
        }
    }

    /** Returns whether {@code node} would refuse these rows, although it scores those of other queries. */
    boolean isPausedOn(NodeModel node, long nowNanos) {
        return remainingScorerCount > 0 && pipeline.getScoreFailures().isPausedOn(node, nowNanos);
    }

    /** Returns whether the rows of both stages can be in one task. */
    boolean canShareTaskWith(StageExecution other) {
        return stageIndex == other.stageIndex
                && pipeline.getPlan()
                        .getSnapshot()
                        .equals(other.pipeline.getPlan().getSnapshot());
    }
}
