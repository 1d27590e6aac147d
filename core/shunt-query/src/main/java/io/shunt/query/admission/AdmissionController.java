package io.shunt.query.admission;

import static java.util.Objects.requireNonNullElse;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.Work;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Refuses the queries of one lane that its queue cannot finish in time. Rows wait on the coordinator, so it sees the
 * backlog itself, and it measures how fast that drains whatever the bottleneck and whoever else uses the workers.
 */
public final class AdmissionController {
    /** A new query is not refused for the sake of one that is this many times as large. */
    private static final int MAX_PROTECTED_SIZE_RATIO = 4;

    private static final double REFUSAL_GAIN = 1.0 / 32;

    private final SchedulerConfig config;
    private final CostModel model;
    private final Map<Candidate, Long> initialRowCountByQuery = new LinkedHashMap<>();
    private long initialRowCount;
    /** The share of the join workers' capacity that this lane gets while it has a backlog. */
    private double capacityShare = 1;

    private double expectedShare = 1;
    /** In lasting overload a long queue gains nothing, so the margin grows with the recent share of refusals. */
    private double refusedShare;

    private long finishedRowCount;
    private long sampledAtNanos;

    /** A query as admission sees it. */
    public interface Candidate {
        long getDeadlineNanos();

        long getTimeoutNanos();

        /** Estimates the rows that are not joined yet, read or unread. */
        double estimateUnfinishedRowCount();
    }

    public AdmissionController(SchedulerConfig config, CostModel model) {
        this.config = config;
        this.model = model;
    }

    /** Throws {@code OVERLOADED} if {@code query}, or one that it would overtake, could not finish in time. */
    public void admit(Candidate query, long nowNanos) {
        refusedShare *= 1 - REFUSAL_GAIN;
        double nanosPerRow = predictDrainNanos(1);
        double ownNanos = query.estimateUnfinishedRowCount() * nanosPerRow;
        if (initialRowCount * nanosPerRow + ownNanos > (query.getDeadlineNanos() - nowNanos) / 2.0) {
            checkQueue(query, nanosPerRow, ownNanos, nowNanos);
        }
        add(query);
    }

    private void checkQueue(Candidate query, double nanosPerRow, double ownNanos, long nowNanos) {
        List<Candidate> queue = new ArrayList<>(initialRowCountByQuery.keySet());
        queue.add(query);
        queue.sort(Comparator.comparingLong(Candidate::getDeadlineNanos));
        double finishNanos = 0;
        boolean isDelayed = false;
        for (Candidate other : queue) {
            double otherNanos = other.estimateUnfinishedRowCount() * nanosPerRow;
            finishNanos += otherNanos;
            isDelayed |= other.equals(query);
            double limitNanos = other.getDeadlineNanos()
                    - nowNanos
                    - (config.admissionMarginShare + refusedShare / 2) * other.getTimeoutNanos();
            // A query that is most of the queue is not the victim of an overload, and its size may be misjudged.
            if (isDelayed
                    && finishNanos > Math.max(limitNanos, 2 * otherNanos)
                    && otherNanos <= MAX_PROTECTED_SIZE_RATIO * ownNanos) {
                refusedShare += REFUSAL_GAIN;
                throw new ShuntException(
                        ErrorCode.OVERLOADED,
                        "cause=capacity: the join workers need predicted_ms=%.0f, and the deadlines allow limit_ms=%.0f"
                                .formatted(finishNanos / 1e6, limitNanos / 1e6));
            }
        }
    }

    /** Predicts the time in which this lane finishes {@code rowCount} rows. */
    public double predictDrainNanos(double rowCount) {
        return rowCount
                * model.getJoinPool().predictDrainNanos(getRowWork())
                / Math.max(config.minLaneShare, capacityShare);
    }

    /** Counts a query in the backlog without a check, or corrects its size. */
    public void add(Candidate query) {
        remove(query);
        long rowCount = (long) query.estimateUnfinishedRowCount();
        initialRowCountByQuery.put(query, rowCount);
        initialRowCount += rowCount;
    }

    public void remove(Candidate query) {
        initialRowCount -= requireNonNullElse(initialRowCountByQuery.remove(query), 0L);
    }

    public void recordFinishedRow() {
        finishedRowCount++;
    }

    /** Sets the share of the workers that this lane is assumed to get until a backlog shows otherwise. */
    public void setExpectedShare(double share) {
        expectedShare = share;
    }

    /** Updates the throughput, which is known only while the lane has enough rows to keep its workers busy. */
    public void sampleThroughput(boolean hasWaitingRows, long nowNanos) {
        boolean hasBacklog = hasWaitingRows
                || initialRowCount * model.getJoinPool().predictDrainNanos(getRowWork())
                        > 2 * expectedShare * config.maxBatchNanos;
        double elapsedNanos = (double) Math.max(1, nowNanos - sampledAtNanos);
        double sample = hasBacklog
                ? model.getJoinPool().predictDrainNanos(getRowWork()) * finishedRowCount / elapsedNanos
                : expectedShare;
        capacityShare += (sample - capacityShare) * elapsedNanos / (elapsedNanos + config.throughputMemoryNanos);
        finishedRowCount = 0;
        sampledAtNanos = nowNanos;
    }

    private Work getRowWork() {
        return new Work(0, model.getJoinCosts().getMeanCpuNanos());
    }
}
