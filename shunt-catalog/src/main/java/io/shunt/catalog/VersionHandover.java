package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.PinReply;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The interval after an activation in which a replica's pins still have the previous version, and name the new one as
 * its successor. New sweeps use the successor, so the older sweeps have ended when the first screen returns it, and no
 * client has to rerun them. To the pin protocol this is a replica that applies the log late. The leader ends it
 * early when no coordinator runs an older sweep. See journal/version-pin.md.
 */
final class VersionHandover {
    private static final long MAX_DURATION_NANOS = MILLISECONDS.toNanos(250);
    private static final long REQUEST_LIFETIME_NANOS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final Map<String, Peer> coordinatorById = new LinkedHashMap<>();

    /** The coordinators that may still run a sweep on a version below {@link #successorVersion}. */
    private final Set<String> awaitedCoordinatorIds = new HashSet<>();

    private long successorVersion;
    private long requestedNanos;
    private long requestedAtNanos;
    private long endNanos;

    VersionHandover(EventLoop loop) {
        this.loop = loop;
    }

    /** The longest duration that a coordinator has requested lately applies. */
    void recordRequest(Peer coordinator, long durationNanos) {
        coordinatorById.put(coordinator.getId(), coordinator);
        if (durationNanos >= getRequestedNanos()) {
            requestedNanos = Math.min(durationNanos, MAX_DURATION_NANOS);
            requestedAtNanos = loop.nanoTime();
        }
    }

    /** A running handover is not extended, so frequent changes cannot hold the version back. */
    void start() {
        if (getRemainingNanos() == 0) {
            endNanos = loop.nanoTime() + getRequestedNanos();
        }
    }

    /** Sends {@code notice} to every connected coordinator that has pinned here, and awaits their consent. */
    void requestConsent(PinReply notice) {
        successorVersion = notice.getSuccessor().getVersion();
        awaitedCoordinatorIds.clear();
        awaitedCoordinatorIds.addAll(coordinatorById.keySet());
        coordinatorById
                .values()
                .forEach(peer ->
                        CatalogMessages.send(peer, CatalogMessage.newBuilder().setHandoverNotice(notice)));
    }

    /** Returns whether the handover to {@code version} needed only this coordinator's consent. */
    boolean recordConsent(String coordinatorId, long version) {
        return version == successorVersion
                && awaitedCoordinatorIds.remove(coordinatorId)
                && awaitedCoordinatorIds.isEmpty();
    }

    void onDisconnect(Peer peer) {
        coordinatorById.remove(peer.getId(), peer);
    }

    void finish() {
        endNanos = 0;
    }

    long getRemainingNanos() {
        return Math.max(0, endNanos - loop.nanoTime());
    }

    private long getRequestedNanos() {
        return loop.nanoTime() - requestedAtNanos < REQUEST_LIFETIME_NANOS ? requestedNanos : 0;
    }
}
