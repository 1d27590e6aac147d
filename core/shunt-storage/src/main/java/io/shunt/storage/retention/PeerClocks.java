package io.shunt.storage.retention;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The wall clocks of other nodes, as their latest messages reported them. A delayed message makes a clock seem slow. */
public final class PeerClocks {
    private final EventLoop loop;
    /** The reported wall time minus this node's monotonic time. */
    private final Map<String, Long> offsetMillisByNodeId = new HashMap<>();

    public PeerClocks(EventLoop loop) {
        this.loop = loop;
    }

    public void recordTime(String nodeId, long wallTimeMillis) {
        offsetMillisByNodeId.put(nodeId, wallTimeMillis - NANOSECONDS.toMillis(loop.nanoTime()));
    }

    /** Forgets every other node, whose last report would otherwise outlast a correction of the clocks. */
    public void retainNodes(Set<String> nodeIds) {
        offsetMillisByNodeId.keySet().retainAll(nodeIds);
    }

    /** Returns the latest time that over half of the clocks have reached, or 0 if none is known. */
    long getMajorityMillis() {
        long[] offsets = offsetMillisByNodeId.values().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        return offsets.length == 0 ? 0 : offsets[(offsets.length - 1) / 2] + NANOSECONDS.toMillis(loop.nanoTime());
    }

    /** Returns a time that is behind only if this node's clock and the majority's both are. */
    long getPresentMillis() {
        return Math.max(loop.wallTimeMillis(), getMajorityMillis());
    }
}
