package io.shunt.worker.scoring;

import java.util.ArrayList;
import java.util.List;

/** The batches of one {@link ScorerQueue} that count against its concurrency, and the number of calls that no longer do. */
final class RunningBatches {
    /** With this many calls that have not returned, their process is replaced. */
    private static final int REPLACEMENT_OVERDUE_CALL_COUNT = 256;

    /** Bounds the threads until that replacement has ended them. */
    private static final int MAX_OVERDUE_CALL_COUNT = 2 * REPLACEMENT_OVERDUE_CALL_COUNT;

    private final ScorerProfile profile;
    private final ActiveWork activeWork;
    private final List<WatchedBatch> batches = new ArrayList<>();
    private int rowCount;
    private int overdueCallCount;

    RunningBatches(ScorerProfile profile, ActiveWork activeWork) {
        this.activeWork = activeWork;
        this.profile = profile;
    }

    int getBatchCount() {
        return batches.size();
    }

    boolean allowsAnotherBatch() {
        return profile.allowsAnotherBatch(batches.size(), rowCount);
    }

    void addBatch(WatchedBatch batch, int batchRowCount) {
        batches.add(batch);
        activeWork.addItem(batch);
        rowCount += batchRowCount;
    }

    void removeBatch(WatchedBatch batch, int batchRowCount) {
        batches.remove(batch);
        activeWork.removeItem(batch);
        rowCount -= batchRowCount;
    }

    boolean containsQuery(int queryHash) {
        return batches.stream()
                .anyMatch(batch -> batch instanceof RowBatch rowBatch && rowBatch.containsQuery(queryHash));
    }

    /** Notes that the worker has left the process of every running batch. */
    void supersedeAll() {
        batches.forEach(WatchedBatch::supersede);
    }

    void addOverdueCalls(int count) {
        overdueCallCount += count;
    }

    int getOverdueCallCount() {
        return overdueCallCount;
    }

    boolean needsNewProcess() {
        return overdueCallCount >= REPLACEMENT_OVERDUE_CALL_COUNT;
    }

    boolean hasTooManyOverdueCalls() {
        return overdueCallCount >= MAX_OVERDUE_CALL_COUNT;
    }
}
