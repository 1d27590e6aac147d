package io.shunt.query.admission;

import static java.util.Objects.requireNonNull;

import io.shunt.query.admission.AdmissionController.Candidate;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The queries of a lane at one moment, against which a newcomer is judged in logarithmic time. */
final class BacklogSnapshot {
    /** Predicts whether a query misses its deadline if it finishes after {@code rowCount} rows of the lane. */
    @FunctionalInterface
    interface LatenessTest {
        boolean isLate(Candidate query, double rowCount);
    }

    /** The queries that are due no later than some deadline. */
    private record Prefix(double rowCount, double largestRowCount) {
        static final Prefix EMPTY = new Prefix(0, 0);
    }

    private final NavigableMap<Long, Prefix> prefixByDeadline = new TreeMap<>(Map.of(Long.MIN_VALUE, Prefix.EMPTY));
    private final NavigableMap<Long, Prefix> prefixByMissedDeadline = new TreeMap<>();

    /** {@code queue} is in order of deadline. */
    BacklogSnapshot(List<Candidate> queue, LatenessTest test) {
        Prefix prefix = Prefix.EMPTY;
        for (Candidate query : queue) {
            double rowCount = query.getUnfinishedRowCount() + query.estimateUnreadRowCount();
            prefix = new Prefix(prefix.rowCount() + rowCount, Math.max(prefix.largestRowCount(), rowCount));
            Long deadlineNanos = query.getDeadlineNanos();
            prefixByDeadline.put(deadlineNanos, prefix);
            if (!query.isMostlyFinished() && test.isLate(query, prefix.rowCount())) {
                prefixByMissedDeadline.put(deadlineNanos, prefix);
            }
        }
    }

    /**
     * Finds the first late query among {@code newcomer} and those behind it. Returns the rows of the largest query that is
     * due no later, or infinity if none is late.
     */
    double findVictimRowCount(Candidate newcomer, LatenessTest test) {
        long deadlineNanos = newcomer.getDeadlineNanos();
        Prefix prefix =
                requireNonNull(prefixByDeadline.floorEntry(deadlineNanos)).getValue();
        if (test.isLate(newcomer, prefix.rowCount() + newcomer.estimateUnreadRowCount())) {
            return prefix.largestRowCount();
        }
        Map.Entry<Long, Prefix> missed = prefixByMissedDeadline.higherEntry(deadlineNanos);
        return missed == null ? Double.POSITIVE_INFINITY : missed.getValue().largestRowCount();
    }
}
