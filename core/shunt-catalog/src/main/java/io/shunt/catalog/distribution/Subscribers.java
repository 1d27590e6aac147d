package io.shunt.catalog.distribution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Member;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.Consumer;

/** The nodes that follow the topology through one catalog replica. */
public final class Subscribers {
    // Every replica announces a change at the same time, so an unpaced announcement would stall all pins. An
    // announcement and the fetch that follows it cost a replica up to 0.6 ms.
    private static final int BATCH_SIZE = 8;
    private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(12);

    private final EventLoop loop;
    private final Consumer<Peer> announcer;
    private final Map<String, Peer> subscriberById = new LinkedHashMap<>();
    private final LinkedHashSet<String> pendingIds = new LinkedHashSet<>();

    public Subscribers(EventLoop loop, Consumer<Peer> announcer) {
        this.loop = loop;
        this.announcer = announcer;
    }

    public void add(Peer subscriber) {
        subscriberById.put(subscriber.getId(), subscriber);
        announcer.accept(subscriber);
    }

    public void remove(Peer subscriber) {
        subscriberById.remove(subscriber.getId(), subscriber);
    }

    /** Announces in the order of the workers' tree, so that most have fetched {@code topology} from their parent by their turn. */
    public void announceTopology(Topology topology) {
        boolean isIdle = pendingIds.isEmpty();
        topology.getWorkers().stream()
                .map(Member::getId)
                .filter(subscriberById::containsKey)
                .forEach(pendingIds::add);
        pendingIds.addAll(subscriberById.keySet());
        // The roots must not wait for the rest of an earlier announcement.
        topology.getWorkers().stream()
                .limit(TopologySubscription.ROOT_COUNT)
                .map(Member::getId)
                .filter(subscriberById::containsKey)
                .forEach(pendingIds::addFirst);
        if (isIdle) {
            announceBatch();
        }
    }

    private void announceBatch() {
        for (int count = 0; count < BATCH_SIZE && !pendingIds.isEmpty(); count++) {
            Peer subscriber = subscriberById.get(pendingIds.removeFirst());
            if (subscriber != null) {
                announcer.accept(subscriber);
            }
        }
        if (!pendingIds.isEmpty()) {
            loop.schedule(BATCH_INTERVAL_NANOS, this::announceBatch);
        }
    }
}
