package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.Processor;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.ScanFields;
import io.shunt.protocol.ScanParser;
import io.shunt.protocol.wire.TaskOutput;
import java.util.ArrayList;
import java.util.List;

/** A few milliseconds of joining scored rows and adding them to the output, for one or more tasks. It is the unit of preemption. */
final class Slice implements Runnable {

    /** Cheaper rows are timed in blocks, because reading CPU time is a system call. */
    private static final long MIN_BLOCK_CPU_NANOS = MICROSECONDS.toNanos(30);

    private static final int MAX_BLOCK_ROW_COUNT = 32;

    final List<ActiveTask> tasks = new ArrayList<>();
    final long targetCpuNanos;
    private final WorkerSettings settings;
    private final Processor processor;
    private final ScanParser parser = new ScanParser();
    private long startCpuNanos;
    private long lastCpuNanos;

    Slice(WorkerSettings settings, Processor processor, long targetCpuNanos) {
        this.targetCpuNanos = targetCpuNanos;
        this.settings = settings;
        this.processor = processor;
    }

    @Override
    public void run() {
        startCpuNanos = processor.getCpuTimeNanos();
        lastCpuNanos = startCpuNanos;
        for (ActiveTask task : tasks) {
            try {
                while (!task.isFinished() && task.scores.isKnown(task.nextRowIndex) && getCpuNanos() < targetCpuNanos) {
                    runBlock(task);
                }
            } catch (RuntimeException e) {
                task.output.clear().setRejection(TaskOutput.Rejection.FAILED).setFailureMessage(e.toString());
            }
        }
    }

    boolean joinsRows() {
        for (ActiveTask task : tasks) {
            if (task.matcher != null) {
                return true;
            }
        }
        return false;
    }

    long getCpuNanos() {
        return lastCpuNanos - startCpuNanos;
    }

    private void runBlock(ActiveTask task) {
        TaskOutput.Builder output = task.output;
        RowMatcher matcher = task.matcher;
        int maxRowCount = Math.min(
                task.payloads.size() - task.nextRowIndex,
                matcher == null
                        ? MAX_BLOCK_ROW_COUNT
                        : Math.clamp(MIN_BLOCK_CPU_NANOS / task.estimateRowCpuNanos(), 1, MAX_BLOCK_ROW_COUNT));
        int rowCount = 0;
        for (; rowCount < maxRowCount && task.scores.isKnown(task.nextRowIndex); rowCount++, task.nextRowIndex++) {
            TaskScores.Outcome outcome = task.scores.getOutcome(task.nextRowIndex);
            if (!task.scores.isShipped(task.nextRowIndex)) {
                for (int score : outcome.scores()) {
                    output.addScores(score);
                }
                output.addScoreCpuNanos(outcome.cpuNanos());
                task.spentCpuNanos += outcome.cpuNanos();
            }
            int outputIndex = output.getRowCount() + rowCount;
            if (outcome.failure() != null) {
                output.addScoreFailures(TaskOutput.RowFailure.newBuilder()
                        .setRowIndex(outputIndex)
                        .setFailure(outcome.failure()));
            } else if (matcher != null) {
                ScanFields scan = parser.locateFields(task.payloads.get(task.nextRowIndex));
                StandInScorer.burnRowCost(processor, settings.joinCostNanos(), scan.getCostFactor());
                addMatch(output, outputIndex, matcher.match(scan, outcome.scores()));
            }
        }
        if (matcher != null) {
            long rowCpuNanos = chargeCpu(task) / rowCount;
            for (int index = 0; index < rowCount; index++) {
                output.addJoinCpuNanos(rowCpuNanos);
            }
        }
        output.setRowCount(output.getRowCount() + rowCount);
    }

    private static void addMatch(TaskOutput.Builder output, int rowIndex, RuleMatcher.Match match) {
        if (match.verdict() != Verdict.CLEAR) {
            output.addMatches(TaskOutput.RowMatch.newBuilder()
                    .setRowIndex(rowIndex)
                    .setBlocked(match.verdict() == Verdict.BLOCK)
                    .addAllRuleIds(match.ruleIds()));
        }
    }

    /** Adds the CPU time since the previous call to {@code task}, and returns it. */
    private long chargeCpu(ActiveTask task) {
        long cpuNanos = processor.getCpuTimeNanos() - lastCpuNanos;
        lastCpuNanos += cpuNanos;
        task.spentCpuNanos += cpuNanos;
        return cpuNanos;
    }
}
