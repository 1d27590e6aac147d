package io.shunt.api;

import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request for the next page of the decision feed.
 *
 * @param cursor that of the previous page; null starts at the oldest record
 * @param maxWait how long to wait for a record before returning an empty page
 * @param verdicts the selected verdicts; empty selects all
 * @param partitionIndex which of the {@code partitionCount} disjoint parts of the feed to read, from 0
 * @param consumer the name under which coordinators report this consumer's position as a metric; null for none
 */
public record DecisionFeedRequest(
        @Nullable String cursor,
        Duration maxWait,
        Set<Verdict> verdicts,
        int partitionIndex,
        int partitionCount,
        @Nullable String consumer) {
    public static final Duration MAX_WAIT = Duration.ofSeconds(30);
    public static final int MAX_PARTITION_COUNT = 1_024;

    /** Throws {@link ShuntException} if a value is out of range. */
    public DecisionFeedRequest {
        if (maxWait.isNegative() || maxWait.compareTo(MAX_WAIT) > 0) {
            throw ShuntException.invalidArgument(
                    "wait_ms=%d, expected 0 to %d".formatted(maxWait.toMillis(), MAX_WAIT.toMillis()));
        }
        if (partitionIndex < 0 || partitionIndex >= partitionCount || partitionCount > MAX_PARTITION_COUNT) {
            throw ShuntException.invalidArgument("partition=%d/%d, expected INDEX/COUNT with 0 <= INDEX < COUNT <= %d"
                    .formatted(partitionIndex, partitionCount, MAX_PARTITION_COUNT));
        }
        verdicts = Set.copyOf(verdicts);
    }

    /** Returns a request for all records from the oldest one, which does not wait. */
    public static DecisionFeedRequest fromStart() {
        return new DecisionFeedRequest(null, Duration.ZERO, Set.of(), 0, 1, null);
    }

    public DecisionFeedRequest withCursor(@Nullable String newCursor) {
        return new DecisionFeedRequest(newCursor, maxWait, verdicts, partitionIndex, partitionCount, consumer);
    }

    public DecisionFeedRequest withMaxWait(Duration newMaxWait) {
        return new DecisionFeedRequest(cursor, newMaxWait, verdicts, partitionIndex, partitionCount, consumer);
    }

    public DecisionFeedRequest withVerdicts(Set<Verdict> newVerdicts) {
        return new DecisionFeedRequest(cursor, maxWait, newVerdicts, partitionIndex, partitionCount, consumer);
    }

    /** A cursor is valid only for the partition that returned it. Every partition has all gaps. */
    public DecisionFeedRequest withPartition(int index, int count) {
        return new DecisionFeedRequest(cursor, maxWait, verdicts, index, count, consumer);
    }

    /** Takes the partition as text, such as {@code 0/4}. */
    public DecisionFeedRequest withPartition(String partition) {
        if (!partition.matches("[0-9]{1,9}/[0-9]{1,9}")) {
            throw ShuntException.invalidArgument("partition=\"" + partition + "\", expected INDEX/COUNT, such as 0/4");
        }
        int slashIndex = partition.indexOf('/');
        return withPartition(
                Integer.parseInt(partition.substring(0, slashIndex)),
                Integer.parseInt(partition.substring(slashIndex + 1)));
    }

    public DecisionFeedRequest withConsumer(@Nullable String newConsumer) {
        return new DecisionFeedRequest(cursor, maxWait, verdicts, partitionIndex, partitionCount, newConsumer);
    }
}
