package io.shunt.query.admission;

import static java.util.Objects.requireNonNullElse;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.Work;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the queries of one lane that its queue cannot finish in time. Rows wait on the coordinator, so it sees the
 * backlog itself, and it measures how fast that drains whatever the bottleneck and whoever else uses the workers.
 */
public final class AdmissionController {
    /** A new query is not refused for the sake of one that is this many times as large. */
    private static final int MAX_PROTECTED_SIZE_RATIO = 4;

    private static final double REFUSAL_GAIN = 1.0 / 32;
    private static final double OVERLOAD_REFUSED_SHARE = 4 * REFUSAL_GAIN;
    /** Bounds the reads that a burst wastes. */
    private static final int MAX_PROVISIONAL_QUERY_COUNT = 2;
    /** {@link #capacityShare} predicts the throughput for this multiple of its memory. */
    private static final double SHORT_TERM_MEMORY_RATIO = 4;
    /** The memory of {@link #longTermShare}, in the same unit. */
    private static final double LONG_TERM_MEMORY_RATIO = 20;

    private final SchedulerConfig config;
    private final CostModel model;
    private final Map<Candidate, Long> initialRowCountByQuery = new LinkedHashMap<>();
    private final Set<Candidate> provisionalQueries = new HashSet<>();
    private long initialRowCount;
    /** The share of the join workers' capacity that this lane gets while it has a backlog. */
    private double capacityShare = 1;
    /** The same share with a longer memory, so that a brief drop is not extrapolated to a distant deadline. */
    private double longTermShare = 1;

    private double expectedShare = 1;
    /** In lasting overload a long queue gains nothing, so the margin grows with the recent share of refusals. */
    private double refusedShare;

    private long finishedRowCount;
    private long sampledAtNanos;
    private boolean hadEnoughRows;

    private record Overrun(double queuedNanos, double limitNanos) {}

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
        remove(query);
        refusedShare *= 1 - REFUSAL_GAIN;
        Overrun overrun = findOverrun(query, nowNanos);
        if (overrun != null) {
            refusedShare += REFUSAL_GAIN;
            throw new ShuntException(
                    ErrorCode.OVERLOADED,
                    "cause=capacity: the join workers need predicted_ms=%.0f, and the deadlines allow limit_ms=%.0f"
                            .formatted(overrun.queuedNanos() / 1e6, overrun.limitNanos() / 1e6));
        }
        add(query);
    }

    /**
     * Like {@link #admit}, for a query that has yet to read its rows. Their estimate can be several times too high, so
     * unless recent refusals show an overload, a few queries that seem not to fit are checked in {@link #confirmSize}.
     */
    public void admitUnread(Candidate query, long nowNanos) {
        if (refusedShare < OVERLOAD_REFUSED_SHARE
                && provisionalQueries.size() < MAX_PROVISIONAL_QUERY_COUNT
                && findOverrun(query, nowNanos) != null) {
            add(query);
            provisionalQueries.add(query);
        } else {
            admit(query, nowNanos);
        }
    }

    /** Records that {@code query} has read all its rows. Throws {@code OVERLOADED} if a deferred check fails. */
    public void confirmSize(Candidate query, long nowNanos) {
        if (provisionalQueries.contains(query)) {
            admit(query, nowNanos);
        } else {
            add(query);
        }
    }

    private @Nullable Overrun findOverrun(Candidate query, long nowNanos) {
        double nanosPerRow = predictDrainNanos(1);
        double ownNanos = query.estimateUnfinishedRowCount() * nanosPerRow;
        if (ownNanos == 0 || initialRowCount * nanosPerRow + ownNanos <= (query.getDeadlineNanos() - nowNanos) / 2.0) {
            return null;
        }
        List<Candidate> queue = new ArrayList<>(initialRowCountByQuery.keySet());
        queue.add(query);
        queue.sort(Comparator.comparingLong(Candidate::getDeadlineNanos));
        double queuedNanos = 0;
        boolean isDelayed = false;
        for (Candidate other : queue) {
            double otherNanos = other.estimateUnfinishedRowCount() * nanosPerRow;
            queuedNanos += otherNanos;
            isDelayed |= other.equals(query);
            double slackNanos = (double) (other.getDeadlineNanos() - nowNanos);
            double limitNanos = computeCapacityNanos(
                    slackNanos - (config.admissionMarginShare + refusedShare / 2) * other.getTimeoutNanos());
            // A query that is most of the queue is not the victim of an overload, and its size may be misjudged.
            if (isDelayed
                    && queuedNanos > Math.max(limitNanos, 2 * otherNanos)
                    && otherNanos <= MAX_PROTECTED_SIZE_RATIO * ownNanos) {
                return new Overrun(queuedNanos, limitNanos);
            }
            // A query's rows are dropped at its deadline.
            queuedNanos = Math.min(queuedNanos, computeCapacityNanos(Math.max(0, slackNanos)));
        }
        return null;
    }

    /** Returns the work that finishes within {@code horizonNanos}, as the time that it takes at the current throughput. */
    private double computeCapacityNanos(double horizonNanos) {
        double longTermNanos = Math.max(0, horizonNanos - SHORT_TERM_MEMORY_RATIO * config.throughputMemoryNanos);
        double speedup = Math.max(1, longTermShare / Math.max(config.minLaneShare, capacityShare));
        return horizonNanos + longTermNanos * (speedup - 1);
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
        provisionalQueries.remove(query);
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
        boolean hasEnoughRows = initialRowCount * model.getJoinPool().predictDrainNanos(getRowWork())
                > 2 * expectedShare * config.maxBatchNanos;
        // An idle coordinator takes no samples, so the interval may have begun long before these rows arrived.
        boolean hasBacklog = hasWaitingRows || (hadEnoughRows && hasEnoughRows);
        hadEnoughRows = hasEnoughRows;
        double elapsedNanos = (double) Math.max(1, nowNanos - sampledAtNanos);
        double sample = hasBacklog
                ? model.getJoinPool().predictDrainNanos(getRowWork()) * finishedRowCount / elapsedNanos
                : expectedShare;
        capacityShare += (sample - capacityShare) * elapsedNanos / (elapsedNanos + config.throughputMemoryNanos);
        longTermShare += (sample - longTermShare)
                * elapsedNanos
                / (elapsedNanos + LONG_TERM_MEMORY_RATIO * config.throughputMemoryNanos);
        finishedRowCount = 0;
        sampledAtNanos = nowNanos;
    }

    private Work getRowWork() {
        return new Work(0, model.getJoinCosts().getMeanCpuNanos());
    }
}
