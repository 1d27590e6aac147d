package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.protocol.Processor;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.ScanFields;
import io.shunt.protocol.ScanParser;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import java.util.ArrayList;
import java.util.List;

/** A few milliseconds of scoring and joining, for one or more tasks. It is the unit of preemption. */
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
                while (!task.isFinished() && getCpuNanos() < targetCpuNanos) {
                    runBlock(task);
                }
            } catch (RuntimeException | LinkageError | StackOverflowError e) {
                task.output.clear().setRejection(TaskOutput.Rejection.FAILED).setFailureMessage(e.toString());
            }
        }
    }

    long getCpuNanos() {
        return lastCpuNanos - startCpuNanos;
    }

    private void runBlock(ActiveTask task) {
        int rowCount = Math.min(
                task.payloads.size() - task.nextRowIndex,
                Math.clamp(MIN_BLOCK_CPU_NANOS / task.estimateRowCpuNanos(), 1, MAX_BLOCK_ROW_COUNT));
        TaskOutput.Builder output = task.output;
        int[][] scores = new int[rowCount][];
        int newlyScoredCount = 0;
        for (int index = 0; index < rowCount; index++) {
            int rowIndex = task.nextRowIndex + index;
            scores[index] = new int[settings.scorers().size()];
            if (!copyShippedScores(task.request, rowIndex, scores[index])) {
                computeScores(parser.decode(task.payloads.get(rowIndex)), scores[index], output);
                newlyScoredCount++;
            }
        }
        if (newlyScoredCount > 0) {
            long rowCpuNanos = chargeCpu(task) / newlyScoredCount;
            for (int index = 0; index < newlyScoredCount; index++) {
                output.addScoreCpuNanos(rowCpuNanos);
            }
        }
        RowMatcher matcher = task.matcher;
        if (matcher != null) {
            for (int index = 0; index < rowCount; index++) {
                ScanFields scan = parser.locateFields(task.payloads.get(task.nextRowIndex + index));
                StandInScorer.burnRowCost(processor, settings.joinCostNanos(), scan.getCostFactor());
                addMatch(output, output.getRowCount() + index, matcher.match(scan, scores[index]));
            }
            long rowCpuNanos = chargeCpu(task) / rowCount;
            for (int index = 0; index < rowCount; index++) {
                output.addJoinCpuNanos(rowCpuNanos);
            }
        }
        task.nextRowIndex += rowCount;
        output.setRowCount(output.getRowCount() + rowCount);
    }

    private static boolean copyShippedScores(Task request, int rowIndex, int[] scores) {
        if ((rowIndex + 1) * scores.length > request.getScoresCount()) {
            return false;
        }
        for (int scorerIndex = 0; scorerIndex < scores.length; scorerIndex++) {
            scores[scorerIndex] = request.getScores(rowIndex * scores.length + scorerIndex);
        }
        return true;
    }

    private void computeScores(Scan scan, int[] scores, TaskOutput.Builder output) {
        for (int scorerIndex = 0; scorerIndex < scores.length; scorerIndex++) {
            scores[scorerIndex] = settings.scorers().get(scorerIndex).score(scan);
            output.addScores(scores[scorerIndex]);
        }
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
