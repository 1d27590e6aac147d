package io.shunt.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.api.Verdict;
import io.shunt.peer.wire.JoinResponse;
import io.shunt.peer.wire.Task;
import io.shunt.peer.wire.TaskOutput;
import io.shunt.protocol.ScanSource;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.worker.PageFilter;
import io.shunt.worker.StandInScorer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Scores and joins rows in slices of about 1 ms. Screens go before sweeps, and a cancelled call's rows are dropped. */
final class PeerWorker {
    private static final long SLICE_CPU_NANOS = MILLISECONDS.toNanos(1);

    private static final class Job {
        final Task task;
        final Context context;
        final TaskOutput.Builder output = TaskOutput.newBuilder();
        final CompletableFuture<TaskOutput> response = new CompletableFuture<>();
        final long arrivalNanos = System.nanoTime();
        int nextRowIndex;

        @Nullable
        RuntimeException failure;

        Job(Task task, Context context) {
            this.task = task;
            this.context = context;
        }
    }

    private final PageFilter pageFilter = new PageFilter();
    private final EventLoop loop;
    private final Processor processor;
    private final Scorer scorer;
    private final @Nullable Executor scorerPool;
    private final RulerMatcher matcher;
    private final long joinCostNanos;
    private final Deque<Job> screens = new ArrayDeque<>();
    private final Deque<Job> sweeps = new ArrayDeque<>();
    private int runningSliceCount;

    /** Without a {@code scorerPool}, the scorer runs in the slices, which spares two thread hand-offs for each call. */
    PeerWorker(
            EventLoop loop,
            Processor processor,
            Scorer scorer,
            @Nullable Executor scorerPool,
            RulerMatcher matcher,
            long joinCostNanos) {
        this.loop = loop;
        this.processor = processor;
        this.scorer = scorer;
        this.scorerPool = scorerPool;
        this.matcher = matcher;
        this.joinCostNanos = joinCostNanos;
    }

    CompletableFuture<JoinResponse> join(Task task, Context context) {
        return run(task, context)
                .thenApply(output -> JoinResponse.newBuilder()
                        .setOutput(output)
                        .setSweepWaitNanos(sweeps.isEmpty() ? 0 : System.nanoTime() - sweeps.element().arrivalNanos)
                        .build());
    }

    /** Scores the rows that lack a score, and joins all if the task has a rule version. */
    private CompletableFuture<TaskOutput> run(Task task, Context context) {
        if (scorerPool == null || task.getScoresCount() == task.getPayloadsCount()) {
            return enqueueJob(task, context);
        }
        return CompletableFuture.supplyAsync(() -> addMissingScores(task, context), scorerPool)
                .thenComposeAsync(scored -> enqueueJob(scored, context), loop::execute);
    }

    private Task addMissingScores(Task task, Context context) {
        Task.Builder scored = task.toBuilder();
        while (scored.getScoresCount() < task.getPayloadsCount() && !context.isCancelled()) {
            scored.addScores(scoreRow(ScanCodec.decode(task.getPayloads(scored.getScoresCount()))));
        }
        return scored.build();
    }

    private CompletableFuture<TaskOutput> enqueueJob(Task task, Context context) {
        var job = new Job(task, context);
        (task.getSweep() ? sweeps : screens).add(job);
        startSlices();
        return job.response;
    }

    /** Reads a page, and scores its rows if the task asks for that. */
    CompletableFuture<TaskOutput> read(ScanSource source, Task task, Context context) {
        var read = new CompletableFuture<ScanPage>();
        source.read(
                task.getRange(),
                page -> read.complete(pageFilter.filterPage(page, task.hasWhere() ? task.getWhere() : null)));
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
            processor.run(() -> runSlice(job, rowCount), rowCount * rowCpuNanos, () -> finishSlice(job));
        }
    }

    private void finishSlice(Job job) {
        runningSliceCount--;
        if (job.failure != null) {
            job.response.completeExceptionally(job.failure);
        } else if (job.nextRowIndex == job.task.getPayloadsCount()) {
            job.response.complete(job.output.build());
        } else {
            (job.task.getSweep() ? sweeps : screens).addFirst(job);
        }
        startSlices();
    }

    private void runSlice(Job job, int rowCount) {
        try {
            runRows(job, rowCount);
        } catch (StatusRuntimeException e) {
            job.failure = e;
        }
    }

    /** A hedging policy retries {@code UNAVAILABLE} at once, and outlier detection ejects the worker. */
    private int scoreRow(Scan scan) {
        try {
            return scorer.score(scan);
        } catch (RuntimeException e) {
            throw Status.UNAVAILABLE.withCause(e).asRuntimeException();
        }
    }

    private void runRows(Job job, int rowCount) {
        Task task = job.task;
        for (int count = 0; count < rowCount; count++) {
            int index = job.nextRowIndex++;
            Scan scan = ScanCodec.decode(task.getPayloads(index));
            int score = index < task.getScoresCount() ? task.getScores(index) : scoreRow(scan);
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
