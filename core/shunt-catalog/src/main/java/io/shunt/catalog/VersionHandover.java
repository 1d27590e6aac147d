package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.Cancellable;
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
    static final long MAX_DURATION_NANOS = SECONDS.toNanos(2);
    private static final long REQUEST_LIFETIME_NANOS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final Runnable onEnded;
    private final Map<String, Peer> coordinatorById = new LinkedHashMap<>();

    /** The coordinators that may still run a sweep on a version below {@link #successorVersion}. */
    private final Set<String> awaitedCoordinatorIds = new HashSet<>();

    private long successorVersion;
    private long requestedNanos;
    private long requestedAtNanos;
    private long endNanos;
    private Cancellable timer = () -> {};

    /** {@code onEnded} runs when a handover ends by its timeout or by consent. */
    VersionHandover(EventLoop loop, Runnable onEnded) {
        this.onEnded = onEnded;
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
    void start(long version) {
        successorVersion = version;
        awaitedCoordinatorIds.clear();
        long durationNanos = getRequestedNanos();
        if (!isRunning() && durationNanos > 0) {
            endNanos = loop.nanoTime() + durationNanos;
            timer = loop.schedule(durationNanos, onEnded);
        }
    }

    /** Sends {@code notice} to every connected coordinator that has pinned here, and awaits their consent. */
    void requestConsent(PinReply notice) {
        awaitedCoordinatorIds.addAll(coordinatorById.keySet());
        for (Peer coordinator : coordinatorById.values()) {
            CatalogMessages.send(coordinator, CatalogMessage.newBuilder().setHandoverNotice(notice));
        }
    }

    void onConsent(Peer coordinator, long version) {
        if (version == successorVersion
                && awaitedCoordinatorIds.remove(coordinator.getId())
                && awaitedCoordinatorIds.isEmpty()) {
            cancel();
            onEnded.run();
        }
    }

    void onDisconnect(Peer peer) {
        if (coordinatorById.remove(peer.getId(), peer)) {
            onConsent(peer, successorVersion);
        }
    }

    void cancel() {
        timer.cancel();
        endNanos = 0;
    }

    boolean isRunning() {
        return getRemainingNanos() > 0;
    }

    long getRemainingNanos() {
        return Math.max(0, endNanos - loop.nanoTime());
    }

    private long getRequestedNanos() {
        return loop.nanoTime() - requestedAtNanos < REQUEST_LIFETIME_NANOS ? requestedNanos : 0;
    }
}
