package io.shunt.transport;

import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Network faults that a benchmark injects at one node. A network that was created without this object has no code path
 * to them. Any thread may call the setters, and the event loop calls the functions that they take, with a node id or,
 * for a client, a label that starts with {@link NettyNetwork#CLIENT_ID_PREFIX}.
 */
public final class TransportFaults {
    private volatile ToLongFunction<String> roundTripNanos = _ -> 0;
    private volatile LongSupplier sendDelayNanos = () -> 0;
    private volatile Partition partition = new Partition(_ -> false, _ -> false);

    /**
     * Sets the round trip to each peer. A node adds all of it to what it sends to a client, or on a connection that it
     * opened. Delaying the replies too would cost the other node a wake-up for each.
     */
    public void setRoundTrip(ToLongFunction<String> nanosByPeerId) {
        roundTripNanos = nanosByPeerId;
    }

    /** Delays each packet that this node sends, and the later ones of its connection with it. The receiver sees it in {@code delayNanos}. */
    public void setSendDelay(LongSupplier nanosPerPacket) {
        sendDelayNanos = nanosPerPacket;
    }

    /** Replaces the sets of peers whose messages are dropped silently. Handshakes with them do not complete. */
    public void setPartition(Predicate<String> dropsSentTo, Predicate<String> dropsReceivedFrom) {
        partition = new Partition(dropsSentTo, dropsReceivedFrom);
    }

    /** Ends the partition. */
    public void heal() {
        setPartition(_ -> false, _ -> false);
    }

    long getDelayNanos(String peerId, boolean isAccepted) {
        boolean addsRoundTrip = !isAccepted || peerId.startsWith(NettyNetwork.CLIENT_ID_PREFIX);
        return sendDelayNanos.getAsLong() + (addsRoundTrip ? roundTripNanos.applyAsLong(peerId) : 0);
    }

    boolean dropsSentTo(String peerId) {
        return partition.dropsSentTo().test(peerId);
    }

    boolean dropsReceivedFrom(String peerId) {
        return partition.dropsReceivedFrom().test(peerId);
    }

    private record Partition(Predicate<String> dropsSentTo, Predicate<String> dropsReceivedFrom) {}
}
