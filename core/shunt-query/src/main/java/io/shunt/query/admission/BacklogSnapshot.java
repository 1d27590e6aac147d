package io.shunt.query.admission;

import io.shunt.query.admission.AdmissionController.Candidate;
import java.util.Arrays;
import java.util.List;

/** The rows of a lane at one moment, by deadline. A lookup takes logarithmic time. */
final class BacklogSnapshot {
    /** The queries that are due no later than some deadline. */
    record Prefix(double rowCount, double largestRowCount) {}

    private static final Prefix EMPTY_PREFIX = new Prefix(0, 0);

    private final long[] deadlinesNanos;
    private final Prefix[] prefixes;
    private int deadlineCount;

    /** {@code queue} is in order of deadline. */
    BacklogSnapshot(List<Candidate> queue) {
        deadlinesNanos = new long[queue.size()];
        prefixes = new Prefix[queue.size()];
        Prefix prefix = EMPTY_PREFIX;
        for (Candidate query : queue) {
            double rowCount = query.getUnfinishedRowCount() + query.estimateUnreadRowCount();
            prefix = new Prefix(prefix.rowCount() + rowCount, Math.max(prefix.largestRowCount(), rowCount));
            long deadlineNanos = query.getDeadlineNanos();
            if (deadlineCount == 0 || deadlinesNanos[deadlineCount - 1] != deadlineNanos) {
                deadlinesNanos[deadlineCount++] = deadlineNanos;
            }
            prefixes[deadlineCount - 1] = prefix;
        }
    }

    Prefix getPrefix(long deadlineNanos) {
        int index = Arrays.binarySearch(deadlinesNanos, 0, deadlineCount, deadlineNanos);
        int lastIndex = index >= 0 ? index : -index - 2;
        return lastIndex < 0 ? EMPTY_PREFIX : prefixes[lastIndex];
    }
}
