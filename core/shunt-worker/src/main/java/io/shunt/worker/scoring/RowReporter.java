package io.shunt.worker.scoring;

import io.shunt.protocol.wire.ScoreFailure;
import java.util.ArrayDeque;
import java.util.Queue;

/** Passes the outcomes of one {@link ScorerQueue}'s rows to the listeners of their jobs. */
final class RowReporter {
    private final ScorerQueue queue;
    private final Queue<ScoreJob> unflushedJobs = new ArrayDeque<>();

    RowReporter(ScorerQueue queue) {
        this.queue = queue;
    }

    void flushListeners() {
        for (ScoreJob job = unflushedJobs.poll(); job != null; job = unflushedJobs.poll()) {
            job.needsFlush = false;
            job.listener.flush();
        }
    }

    void reportScores(ScoreJob.Row row, int[] scores, long cpuNanos) {
        row.job().listener.onScores(row.index(), scores, new long[] {cpuNanos});
        requestFlush(row.job());
    }

    void reportFailure(ScoreJob.Row row, ScoreFailure failure) {
        queue.metrics.recordFailure(failure);
        row.job().listener.onFailure(row.index(), failure);
        requestFlush(row.job());
    }

    /** Reports a row that was running when its process ended or stalled. */
    void reportSuspicion(ScoreJob.Row row, ScoreFailure failure) {
        pauseQuery(row.getQueryHash());
        reportFailure(
                row,
                withCause(failure, queue.hasSandbox() ? ScoreFailure.Cause.SUSPECTED : ScoreFailure.Cause.UNAVAILABLE));
    }

    void pauseQuery(int queryHash) {
        ScorerSandbox sandbox = queue.findSandbox();
        if (sandbox != null) {
            queue.pausedQueries.addQuery(queryHash, sandbox, queue.loop.nanoTime());
        }
    }

    static ScoreFailure withCause(ScoreFailure failure, ScoreFailure.Cause cause) {
        return failure.toBuilder().setCause(cause).build();
    }

    private void requestFlush(ScoreJob job) {
        if (!job.needsFlush) {
            job.needsFlush = true;
            unflushedJobs.add(job);
        }
    }
}
