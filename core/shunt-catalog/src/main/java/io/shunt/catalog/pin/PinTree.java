package io.shunt.catalog.pin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.LoopIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Divides the catalog replicas' capacity for pins among the roots, which are the coordinators that ask the replicas. In a
 * cluster of up to {@link #MAX_DIRECT_COUNT} coordinators all are roots. In a larger one the first members are, and each of the
 * others asks a root. See journal/decisions/direct-pins.md.
 */
final class PinTree {
    /** The parent and its substitutes. */
    private static final int RELAY_COUNT = 3;

    /** All coordinators together start at most this many rounds at the replicas, which takes about 0.4 cores on each of five. */
    private static final long MAX_ROUNDS_PER_SECOND = 8_000;

    /** The children of one root together send it at most this many requests. */
    private static final long MAX_REQUESTS_PER_SECOND = 2_000;

    /** The part of that which children keep for their direct rounds. */
    private static final long CHILD_ROUNDS_PER_SECOND = 3_000;

    /** With more roots, the wait for a root's next round would exceed the round trip to a relay and the wait there. */
    private static final int MAX_DIRECT_COUNT = 64;

    private static final int MIN_ROOT_COUNT = 24;

    /** Callers start their rounds at least about this far apart, so a shorter interval would only add timers. */
    private static final long MIN_ROOT_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

    private PinTree() {}

    /**
     * @param relayIds the parent, and then random substitutes; empty for a root
     * @param intervalNanos the shortest time between this loop's rounds
     * @param relayWaitNanos the longest time for which a round waits for the rounds of its relays to start
     */
    record Placement(List<String> relayIds, long intervalNanos, long relayWaitNanos) {}

    static Placement placeCoordinator(List<String> coordinatorIds, String loopId, RandomGenerator random) {
        int count = coordinatorIds.size();
        if (LoopIds.getLoopIndex(loopId) > 0) {
            // The loops of a process share the rounds of its first one.
            String firstLoopId = LoopIds.getNodeId(loopId);
            Placement first = placeCoordinator(coordinatorIds, firstLoopId, random);
            return new Placement(
                    Stream.concat(Stream.of(firstLoopId), first.relayIds().stream())
                            .limit(RELAY_COUNT)
                            .toList(),
                    0,
                    first.relayWaitNanos() + Math.max(first.intervalNanos(), PinRelay.MIN_RELAYED_INTERVAL_NANOS));
        }
        // The square root about minimizes the sum of a child's and a root's interval.
        int rootCount = count <= MAX_DIRECT_COUNT ? count : Math.max(MIN_ROOT_COUNT, (int) Math.sqrt(2.0 * count));
        long rootIntervalNanos = SECONDS.toNanos(rootCount)
                / (MAX_ROUNDS_PER_SECOND - (rootCount < count ? CHILD_ROUNDS_PER_SECOND : 0));
        int index = coordinatorIds.indexOf(loopId);
        if (index < rootCount) {
            return new Placement(List.of(), rootIntervalNanos > MIN_ROOT_INTERVAL_NANOS ? rootIntervalNanos : 0, 0);
        }
        List<String> relayIds = new ArrayList<>(coordinatorIds.subList(0, rootCount));
        Collections.swap(relayIds, 0, index % rootCount);
        Collections.shuffle(relayIds.subList(1, rootCount), random);
        long childIntervalNanos = SECONDS.toNanos(count - rootCount) / rootCount / MAX_REQUESTS_PER_SECOND;
        return new Placement(relayIds.subList(0, RELAY_COUNT), childIntervalNanos, rootIntervalNanos);
    }
}
