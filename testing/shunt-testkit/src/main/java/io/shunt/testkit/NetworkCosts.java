package io.shunt.testkit;

/** The CPU time that the transport takes from an event loop. The messages of one flush to one peer share a packet. */
public record NetworkCosts(long sendPacketNanos, long receivePacketNanos, long messageNanos, double byteNanos) {
    public static final NetworkCosts FREE = new NetworkCosts(0, 0, 0, 0);
}
