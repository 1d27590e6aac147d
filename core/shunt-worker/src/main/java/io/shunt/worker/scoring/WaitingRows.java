package io.shunt.worker.scoring;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The rows that wait for one scorer: those of jobs, the earliest due first, and the parts of calls that failed. The two take turns. */
final class WaitingRows {
    private final NavigableSet<ScoreJob> jobs = new TreeSet<>(ScoreJob.EARLIEST_DUE_FIRST);
    private final Queue<List<ScoreJob.Row>> splitBatches = new ArrayDeque<>();
    private long takenBatchCount;

    boolean isEmpty() {
        return jobs.isEmpty() && splitBatches.isEmpty();
    }

    void addJob(ScoreJob job) {
        jobs.add(job);
    }

    void cancelJob(ScoreJob job) {
        job.cancelled = true;
        jobs.remove(job);
    }

    void requeueRow(ScoreJob.Row row) {
        if (!row.job().cancelled) {
            row.job().unstartedRows.set(row.index());
            jobs.add(row.job());
        }
    }

    /** Adds rows that must be a batch by themselves. */
    void addSplitBatch(List<ScoreJob.Row> rows) {
        splitBatches.add(rows);
    }

    /** Takes the rows of one batch, which is empty if all have expired or {@code admitRow} has refused them. */
    List<ScoreJob.Row> takeBatch(int maxRowCount, Predicate<ScoreJob.Row> admitRow, long nowNanos) {
        boolean takesSplitBatch = !splitBatches.isEmpty() && (jobs.isEmpty() || takenBatchCount % 2 == 0);
        List<ScoreJob.Row> rows = takesSplitBatch
                ? splitBatches.remove().stream()
                        .filter(row -> !row.job().cancelled && nowNanos < row.job().deadlineNanos && admitRow.test(row))
                        .toList()
                : takeJobRows(maxRowCount, admitRow, nowNanos);
        takenBatchCount += rows.isEmpty() ? 0 : 1;
        return rows;
    }

    private List<ScoreJob.Row> takeJobRows(int maxRowCount, Predicate<ScoreJob.Row> admitRow, long nowNanos) {
        List<ScoreJob.Row> rows = new ArrayList<>();
        while (rows.size() < maxRowCount && !jobs.isEmpty()) {
            ScoreJob job = jobs.first();
            job.cancelled |= nowNanos >= job.deadlineNanos;
            while (rows.size() < maxRowCount && !job.cancelled && !job.unstartedRows.isEmpty()) {
                ScoreJob.Row row = job.takeRow();
                if (admitRow.test(row)) {
                    rows.add(row);
                }
            }
            if (job.cancelled || job.unstartedRows.isEmpty()) {
                jobs.remove(job);
            }
        }
        return rows;
    }
}
