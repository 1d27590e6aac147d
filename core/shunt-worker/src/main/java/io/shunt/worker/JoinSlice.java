package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.protocol.StepBudget;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.TaskOutput;

/** A few milliseconds of one task's join. It is the unit of preemption. */
final class JoinSlice implements Runnable {
    /** Cheaper rows are timed in blocks, because reading CPU time is a system call. */
    private static final long MIN_BLOCK_CPU_NANOS = MICROSECONDS.toNanos(30);

    private static final int MAX_BLOCK_ROW_COUNT = 32;

    /** Rows with this many matches are not cheap, whatever their estimate. */
    private static final int MAX_BLOCK_MATCH_COUNT = 1_000;

    /** Nor are rows with this many steps of the matcher. */
    private static final int MAX_BLOCK_STEP_COUNT = StepBudget.MAX_STEP_COUNT / 10;

    private final ActiveTask task;
    private final Processor processor;
    private final long joinCostNanos;
    private final long targetCpuNanos;
    private final ScanParser parser = new ScanParser();
    private final StepBudget budget = new StepBudget();
    private final RowJoin join;

    private long cpuNanos;
    private double workNanos;

    /** The slice has ended before a row for {@link CostlyRows}. */
    private boolean isStopped;

    JoinSlice(ActiveTask task, Processor processor, long joinCostNanos, long targetCpuNanos) {
        this.task = task;
        join = new RowJoin(task);
        this.processor = processor;
        this.joinCostNanos = joinCostNanos;
        this.targetCpuNanos = targetCpuNanos;
    }

    @Override
    public void run() {
        TaskOutput.Builder output = task.output.setHasScoreRanges(true);
        long startCpuNanos = processor.getCpuTimeNanos();
        long rowCpuNanos = task.request.getRowJoinWorkNanos();
        try {
            while (!isStopped
                    && task.getUnjoinedRowCount() > 0
                    && cpuNanos < targetCpuNanos
                    && task.matchCount < ActiveTask.MAX_MATCH_COUNT) {
                int maxRowCount = Math.min(
                        task.getUnjoinedRowCount(),
                        Math.clamp(MIN_BLOCK_CPU_NANOS / (rowCpuNanos + 1), 1, MAX_BLOCK_ROW_COUNT));
                int blockRowCount = 0;
                int matchCount = 0;
                long stepCount = 0;
                while (blockRowCount < maxRowCount
                        && matchCount < MAX_BLOCK_MATCH_COUNT
                        && stepCount < MAX_BLOCK_STEP_COUNT) {
                    int rowMatchCount = joinRow(output.getJoinedRowCount() + blockRowCount);
                    stepCount += budget.resetSteps();
                    if (isStopped) {
                        break;
                    }
                    matchCount += rowMatchCount;
                    blockRowCount++;
                }
                long blockCpuNanos = processor.getCpuTimeNanos() - startCpuNanos - cpuNanos;
                // The aborted row has taken nearly all the time of its block, which must not be charged to the rows
                // before it.
                rowCpuNanos = isStopped ? rowCpuNanos : blockCpuNanos / Math.max(1, blockRowCount);
                for (int index = 0; index < blockRowCount; index++) {
                    output.addJoinCpuNanos(rowCpuNanos);
                }
                output.setJoinedRowCount(output.getJoinedRowCount() + blockRowCount);
                cpuNanos += blockCpuNanos;
                // The time of so many matches or steps is the rows' cost, and must not count as this worker's slowness.
                workNanos += isStopped || matchCount >= MAX_BLOCK_MATCH_COUNT || stepCount >= MAX_BLOCK_STEP_COUNT
                        ? blockCpuNanos
                        : blockRowCount * task.request.getRowJoinWorkNanos();
                task.matchCount += matchCount;
            }
        } catch (RuntimeException e) {
            task.failJoin(e);
        }
    }

    /** Returns the number of matching rules. */
    private int joinRow(int rowIndex) {
        int[] scores = task.findScores(rowIndex);
        if (scores == null) {
            return 0;
        }
        ScanFields scan = parser.locateFields(task.payloads.get(rowIndex));
        RowJoin.Result result;
        try {
            result = join.joinRow(scan, scores, ActiveTask.MAX_MATCH_COUNT, budget);
        } catch (StepCounter.AbortException _) {
            isStopped = true;
            return 0;
        }
        StandInScorer.burnRowCost(processor, joinCostNanos, scan.getCostFactor());
        task.addMatch(rowIndex, result);
        return result.matchCount();
    }

    /** Returns whether the task's next row has too many steps or matches for a slice. */
    boolean hasCostlyRow() {
        return isStopped;
    }

    long getCpuNanos() {
        return cpuNanos;
    }

    /** Returns the CPU time that the slice's rows usually take. */
    double getWorkNanos() {
        return workNanos;
    }
}
