package io.shunt.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Context;
import io.grpc.Status;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.api.Verdict;
import io.shunt.protocol.Processor;
import io.shunt.protocol.ScanCodec;
import io.shunt.protocol.ScanSource;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.worker.PageFilter;
import io.shunt.worker.StandInScorer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Scores and joins rows in slices of about 1 ms. Screens go before sweeps, and a cancelled call's rows are dropped. */
final class PeerWorker {
    private static final long SLICE_CPU_NANOS = MILLISECONDS.toNanos(1);

    private static final class Job {
        final Task task;
        final Context context;
        final TaskOutput.Builder output = TaskOutput.newBuilder();
        final CompletableFuture<TaskOutput> response = new CompletableFuture<>();
        int nextRowIndex;

        Job(Task task, Context context) {
            this.task = task;
            this.context = context;
        }
    }

    private final PageFilter pageFilter = new PageFilter();
    private final Processor processor;
    private final Scorer scorer;
    private final RulerMatcher matcher;
    private final long joinCostNanos;
    private final Deque<Job> screens = new ArrayDeque<>();
    private final Deque<Job> sweeps = new ArrayDeque<>();
    private int runningSliceCount;

    PeerWorker(Processor processor, Scorer scorer, RulerMatcher matcher, long joinCostNanos) {
        this.processor = processor;
        this.scorer = scorer;
        this.matcher = matcher;
        this.joinCostNanos = joinCostNanos;
    }

    /** Scores the rows that lack a score, and joins all if the task has a rule version. */
    CompletableFuture<TaskOutput> run(Task task, Context context) {
        var job = new Job(task, context);
        (task.getSweep() ? sweeps : screens).add(job);
        startSlices();
        return job.response;
    }

    /** Reads a page, and scores its rows if the task asks for that. */
    CompletableFuture<TaskOutput> read(ScanSource source, Task task, Context context) {
        var read = new CompletableFuture<ScanPage>();
        source.read(task.getRange(), page -> read.complete(pageFilter.filterPage(page, task)));
        return read.thenCompose(page -> {
            Task.Builder scoring = task.toBuilder();
            if (task.getScoreReadRows()) {
                page.getRowsList().forEach(row -> scoring.addPayloads(row.getPayload()));
            }
            CompletableFuture<TaskOutput> scores = scoring.getPayloadsCount() == 0
                    ? CompletableFuture.completedFuture(TaskOutput.getDefaultInstance())
                    : run(scoring.build(), context);
            return scores.thenApply(output -> output.toBuilder().setPage(page).build());
        });
    }

    private void startSlices() {
        while (runningSliceCount < processor.getParallelism() && !(screens.isEmpty() && sweeps.isEmpty())) {
            Job job = screens.isEmpty() ? sweeps.remove() : screens.remove();
            if (job.context.isCancelled()) {
                job.response.completeExceptionally(Status.CANCELLED.asException());
                continue;
            }
            long rowCpuNanos = job.task.getEstimatedRowCpuNanos();
            int rowCount = (int) Math.min(
                    job.task.getPayloadsCount() - job.nextRowIndex, Math.ceilDiv(SLICE_CPU_NANOS, rowCpuNanos));
            runningSliceCount++;
            processor.run(() -> runRows(job, rowCount), rowCount * rowCpuNanos, () -> finishSlice(job));
        }
    }

    private void finishSlice(Job job) {
        runningSliceCount--;
        if (job.nextRowIndex == job.task.getPayloadsCount()) {
            job.response.complete(job.output.build());
        } else {
            (job.task.getSweep() ? sweeps : screens).addFirst(job);
        }
        startSlices();
    }

    private void runRows(Job job, int rowCount) {
        Task task = job.task;
        for (int count = 0; count < rowCount; count++) {
            int index = job.nextRowIndex++;
            Scan scan = ScanCodec.decode(task.getPayloads(index));
            int score = index < task.getScoresCount() ? task.getScores(index) : scorer.score(scan);
            job.output.addScores(score);
            if (task.getRuleVersion() != 0) {
                StandInScorer.burnRowCost(processor, joinCostNanos, scan);
                Match match = matcher.match(scan, score, task.getRuleVersion());
                if (match.verdict() != Verdict.CLEAR) {
                    job.output
                            .addMatchesBuilder()
                            .setRowIndex(index)
                            .setBlocked(match.verdict() == Verdict.BLOCK)
                            .addAllRuleIds(match.ruleIds());
                }
            }
        }
    }
}
