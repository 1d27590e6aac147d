package io.shunt.query.execution.pipeline;

import io.shunt.protocol.ScorerSet;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.NodeModel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of one query that have the same scores, and wait for the same scorers and then a join. It is in its {@link RowQueue} while it has any. */
final class StageExecution {
    final RowPipeline pipeline;
    /** Tells apart the stages of one pipeline. */
    final int index;

    final ScorerSet knownScorers;
    final ScorerSet pendingScorers;
    /** See {@link Row#visibleScorers}. */
    final @Nullable ScorerSet visibleScorers;

    /** See {@link Row#defersJoin}. */
    final boolean defersJoin;

    private final RowQueue queue;
    private final CostModel model;
    private final Deque<Row> rows = new ArrayDeque<>(2);
    private long waitingSinceNanos;
    private long blockedSinceNanos = Long.MAX_VALUE;

    StageExecution(
            RowPipeline pipeline,
            int index,
            ScorerSet knownScorers,
            ScorerSet pendingScorers,
            @Nullable ScorerSet visibleScorers,
            boolean defersJoin,
            RowQueue queue,
            CostModel model) {
        this.pipeline = pipeline;
        this.index = index;
        this.knownScorers = knownScorers;
        this.pendingScorers = pendingScorers;
        this.visibleScorers = visibleScorers;
        this.defersJoin = defersJoin;
        this.queue = queue;
        this.model = model;
    }

    Deque<Row> getRows() {
        return rows;
    }

    /** Returns the time since a row last left, or since the first one came. */
    long getWaitNanos(long nowNanos) {
        return nowNanos - waitingSinceNanos;
    }

    void recordDispatch(long nowNanos) {
        waitingSinceNanos = nowNanos;
        blockedSinceNanos = Long.MAX_VALUE;
    }

    /** Notes that a row has come from {@code other}. If each revision restarted its wait, frequent ones would starve it. */
    void continueWaitOf(StageExecution other) {
        waitingSinceNanos = Math.min(waitingSinceNanos, other.waitingSinceNanos);
        blockedSinceNanos = Math.min(blockedSinceNanos, other.blockedSinceNanos);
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
        row.scoreWorkNanos =
                row.costRatio * pipeline.getScorerCosts().estimateScoreNanos(pendingScorers, row.streamHash);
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
        queue.addRow(row);
    }

    void removeRow(Row row) {
        if (!rows.removeFirstOccurrence(row)) {
            throw new IllegalStateException(
                    "row_key=%s is not queued for stage_index=%d".formatted(row.getKey(), index));
        }
        queue.removeRow(row);
        if (rows.isEmpty()) {
            queue.removeStage(this);
        }
    }

    /**
     * Estimates the CPU time of {@code scorers}, which are some of the pending ones. A scorer may have proved costlier since the
     * row was queued. An estimate that is too low costs a replan, and one that is too high only an exchange.
     */
    double estimateScoreNanos(Row row, ScorerSet scorers) {
        float cpuNanos = row.costRatio * pipeline.getScorerCosts().estimateScoreNanos(scorers, row.streamHash);
        return scorers.size() == pendingScorers.size() ? Math.max(cpuNanos, row.scoreWorkNanos) : cpuNanos;
    }

    void clear() {
        while (!rows.isEmpty()) {
            removeRow(rows.getFirst());
        }
    }

    /** Returns whether {@code node} would refuse these rows, although it scores those of other queries. */
    boolean isPausedOn(NodeModel node, long nowNanos) {
        return !pendingScorers.isEmpty() && pipeline.getScoreFailures().isPausedOn(node, nowNanos);
    }

    /** Returns whether the rows of both stages can be in one task. */
    boolean canShareTaskWith(StageExecution other) {
        return knownScorers.equals(other.knownScorers)
                && pendingScorers.equals(other.pendingScorers)
                && defersJoin == other.defersJoin
                && Objects.equals(visibleScorers, other.visibleScorers)
                && pipeline.getPlan()
                        .getSnapshot()
                        .equals(other.pipeline.getPlan().getSnapshot());
    }
}
