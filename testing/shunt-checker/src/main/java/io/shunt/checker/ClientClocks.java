package io.shunt.checker;

import java.time.Duration;
import java.util.function.IntUnaryOperator;

/**
 * The clocks that timed a history. Clients on one host share a clock, so the order of their events is exact.
 *
 * @param hostIndexByClient maps a client id to the index of its host
 * @param uncertainty the largest difference between the clocks of two hosts
 */
public record ClientClocks(IntUnaryOperator hostIndexByClient, Duration uncertainty) {
    public static final ClientClocks SINGLE_HOST = new ClientClocks(_ -> 0, Duration.ZERO);

    Timestamp createTimestamp(int clientId, long timeNanos) {
        return new Timestamp(hostIndexByClient.applyAsInt(clientId), timeNanos);
    }

    /** Returns the lowest reading that the clock of {@code hostIndex} can have had at {@code event}. */
    long getEarliestNanos(Timestamp event, int hostIndex) {
        return event.nanos() - (event.hostIndex() == hostIndex ? 0 : uncertainty.toNanos());
    }

    boolean isCertainlyBefore(Timestamp first, Timestamp second) {
        return first.nanos() < getEarliestNanos(second, first.hostIndex());
    }
}
