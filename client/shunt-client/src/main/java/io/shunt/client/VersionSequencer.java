package io.shunt.client;

import io.shunt.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;

/**
 * Delivers results in non-decreasing order of rule version.
 *
 * <p>An attempt returns at least the newest version that the client had received when it was sent. So a result with a
 * new version only has to wait for the queries that were already running, and none of them is run twice. When it cannot
 * wait any longer, those queries are rerun.
 */
final class VersionSequencer {
    private final EventLoop loop;

    /** The queries that are not ready for delivery, by the lowest version that they may deliver. */
    private final VersionIndex<QueryCall<?>> unreadyCalls = new VersionIndex<>();

    private final VersionIndex<OrderedCall<?>> readyCalls = new VersionIndex<>();
    private long newestVersion;
    /** The highest version that has been ready for delivery. */
    private long awaitedVersion;
    /** Any thread may read it. */
    private volatile long deliveredVersion;

    private boolean delivering;

    VersionSequencer(EventLoop loop) {
        this.loop = loop;
    }

    long getNewestVersion() {
        return newestVersion;
    }

    long getDeliveredVersion() {
        return deliveredVersion;
    }

    /** Records that {@code call} will not deliver less than {@code version}, which some pin has returned. */
    void setLowestVersion(QueryCall<?> call, long version) {
        newestVersion = Math.max(newestVersion, version);

        unreadyCalls.put(call, version);
        deliverReadyCalls();
    }

    /** Delivers the result of {@code call} once no other query may deliver a lower version. */
    void offer(OrderedCall<?> call, long version) {
        newestVersion = Math.max(newestVersion, version);
        unreadyCalls.remove(call);
        if (version == deliveredVersion) {
            call.deliver();
        } else {
            readyCalls.put(call, version);
            if (version > awaitedVersion) {
                awaitedVersion = version;
                long nextVersion = readyCalls.getLowestVersion();
                unreadyCalls.listBelow(nextVersion).forEach(olderCall -> olderCall.onNewerResultWaiting(nextVersion));
            }
            deliverReadyCalls();
        }
    }

    void remove(OrderedCall<?> call) {
        unreadyCalls.remove(call);
        readyCalls.remove(call);
        if (!readyCalls.isEmpty()) {
            // The future of the removed call has to complete first.
            loop.execute(this::deliverReadyCalls);
        }
    }

    /** Delivers every ready result up to {@code version} now. */
    void advanceTo(long version) {
        for (QueryCall<?> call : unreadyCalls.listBelow(version)) {
            call.onSuperseded(version);
        }
        deliverReadyCalls();
    }

    private void deliverReadyCalls() {
        if (delivering) {
            return;
        }
        delivering = true;
        while (!readyCalls.isEmpty() && readyCalls.getLowestVersion() <= unreadyCalls.getLowestVersion()) {
            deliveredVersion = readyCalls.getLowestVersion();
            readyCalls.removeFirst().deliver();
        }
        delivering = false;
    }

    /** Calls in order of version, and within a version in order of insertion. */
    private static final class VersionIndex<C extends OrderedCall<?>> {
        private final NavigableMap<Long, SequencedSet<C>> callsByVersion = new TreeMap<>();
        private final Map<C, Long> versionByCall = new HashMap<>();

        boolean isEmpty() {
            return callsByVersion.isEmpty();
        }

        long getLowestVersion() {
            return isEmpty() ? Long.MAX_VALUE : callsByVersion.firstKey();
        }

        void put(C call, long version) {
            Long previousVersion = versionByCall.get(call);
            if (previousVersion == null || previousVersion != version) {
                remove(call);
                versionByCall.put(call, version);
                callsByVersion
                        .computeIfAbsent(version, _ -> new LinkedHashSet<>())
                        .add(call);
            }
        }

        void remove(OrderedCall<?> call) {
            Long version = versionByCall.remove(call);
            if (version != null) {
                callsByVersion.computeIfPresent(
                        version, (_, calls) -> calls.remove(call) && calls.isEmpty() ? null : calls);
            }
        }

        C removeFirst() {
            C call = callsByVersion.firstEntry().getValue().getFirst();
            remove(call);
            return call;
        }

        List<C> listBelow(long version) {
            return callsByVersion.headMap(version).values().stream()
                    .flatMap(Set::stream)
                    .toList();
        }
    }
}
