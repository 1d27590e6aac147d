package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Announcement;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.Readiness;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The second step of a publication, on the leader: announces committed versions to the join workers, and activates a
 * version when enough of them have built its index. A new leader resumes from the replicated state alone.
 */
final class Activator {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(20);

    /** A worker that has not answered for this long is announced to again, and does not count as healthy. */
    private static final long ANSWER_TIMEOUT_NANOS = MILLISECONDS.toNanos(150);

    /** While a version awaits activation, a ready worker is asked for its load this often. */
    private static final long LOAD_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(750);

    private static final double READY_SHARE = 0.8;

    /** The share that suffices after {@link #STRAGGLER_TIMEOUT_NANOS}. */
    private static final double MIN_READY_SHARE = 0.5;

    private static final long STRAGGLER_TIMEOUT_NANOS = SECONDS.toNanos(2);

    /** Until the timeout, the ready workers must also be able to take all the work at this utilization. */
    private static final double MAX_READY_UTILIZATION = 0.65;

    private static final long CAPACITY_TIMEOUT_NANOS = SECONDS.toNanos(8);

    /** Workers that are busier than that already may still lose this share of their capacity. */
    private static final double TOLERATED_CAPACITY_LOSS = 0.03;

    /** With fewer ready workers, activation costs misses, so it waits this long, and longer for a large change. */
    private static final long BASE_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private static final long TIMEOUT_PER_RULE_NANOS = MICROSECONDS.toNanos(100);

    /** After the ready share is reached, the other workers get a further quarter of the time so far, within bounds. */
    private static final long MIN_GRACE_NANOS = MILLISECONDS.toNanos(10);

    private static final long MAX_GRACE_NANOS = MILLISECONDS.toNanos(300);

    /** How long after an activation stragglers are still announced to. Later they rely on their subscriptions. */
    private static final long FOLLOW_UP_NANOS = SECONDS.toNanos(1);

    private final ReplicaContext replica;
    private final NavigableMap<Long, PendingVersion> pendingVersions = new TreeMap<>();
    private Map<String, JoinWorker> workerById = new LinkedHashMap<>();
    private List<String> replicaIds = List.of();
    private long announceUntilNanos;
    private boolean wasFollower;
    private boolean isActivating;
    private Cancellable tick = () -> {};

    private static final class JoinWorker {
        boolean isDraining;
        long readyVersion;
        long readyNanos;
        double capacityCores;
        double busyCores;
        long announcedVersion;
        long announcedNanos;
        long silentSinceNanos = Long.MAX_VALUE;

        boolean needsAnnouncement(CatalogState state, long now) {
            long head = state.headVersion();
            return readyVersion < head
                    ? announcedVersion != head || now - announcedNanos >= ANSWER_TIMEOUT_NANOS
                    : state.activeVersion() < head
                            && now - Math.max(readyNanos, announcedNanos) >= LOAD_POLL_INTERVAL_NANOS;
        }

        boolean isHealthy(long version, long now) {
            return readyVersion >= version || silentSinceNanos > now - ANSWER_TIMEOUT_NANOS;
        }
    }

    private static final class PendingVersion {
        final long startNanos;
        long activationNanos;

        PendingVersion(long startNanos, VersionInfo info) {
            this.startNanos = startNanos;
            activationNanos = startNanos
                    + BASE_TIMEOUT_NANOS
                    + TIMEOUT_PER_RULE_NANOS * (info.getAddedCount() + info.getModifiedCount());
        }
    }

    /** Sums over the healthy workers. */
    private record Capacity(double busyCores, double healthyCores, double readyCores) {
        boolean isEnough() {
            return readyCores >= busyCores / MAX_READY_UTILIZATION || isNearlyComplete();
        }

        boolean isNearlyComplete() {
            return exceedsShare(1 - TOLERATED_CAPACITY_LOSS);
        }

        boolean exceedsShare(double share) {
            return readyCores > share * healthyCores;
        }
    }

    Activator(ReplicaContext replica) {
        this.replica = replica;
    }

    void onTopology(Topology topology) {
        replicaIds = CatalogMessages.getReplicaIds(topology);
        Map<String, JoinWorker> workers = new LinkedHashMap<>();
        for (Member member : topology.getState().getMembersList()) {
            if (TopologyChanges.isJoinWorker(member.getRole())) {
                JoinWorker worker = workerById.getOrDefault(member.getId(), new JoinWorker());
                worker.isDraining = member.getDraining();
                workers.put(member.getId(), worker);
            }
        }
        workerById = workers;
    }

    void onReadiness(String workerId, Readiness readiness) {
        JoinWorker worker = workerById.get(workerId);
        if (worker != null) {
            boolean hasAdvanced = readiness.getNewestVersion() > worker.readyVersion;
            worker.readyVersion = readiness.getNewestVersion();
            worker.capacityCores = readiness.getCapacityCores();
            worker.busyCores = readiness.getBusyCores();
            worker.silentSinceNanos = Long.MAX_VALUE;
            if (hasAdvanced) {
                worker.readyNanos = replica.getLoop().nanoTime();
                update();
            }
        }
    }

    /** Called after each change of the state or of the leader. */
    void update() {
        CatalogState state = replica.getState();
        long now = replica.getLoop().nanoTime();
        if (state.getPublishedVersion() > state.activeVersion()) {
            announceUntilNanos = now + FOLLOW_UP_NANOS;
        }
        boolean isLeader = replica.isLeader() && replica.isCurrent();
        // A replica that leads from its start is busy with the workers' subscriptions.
        if (isLeader && wasFollower) {
            connectToWorkers(state);
        }
        wasFollower = !isLeader && replica.isCurrent();
        if (!isLeader || now >= announceUntilNanos) {
            pendingVersions.clear();
            return;
        }
        pendingVersions.headMap(state.activeVersion(), true).clear();
        for (StoredVersion stored : state.listVersions(state.activeVersion(), state.headVersion())) {
            pendingVersions.computeIfAbsent(
                    stored.getInfo().getVersion(), _ -> new PendingVersion(now, stored.getInfo()));
        }
        announce(state, now);
        for (Map.Entry<Long, PendingVersion> entry :
                pendingVersions.descendingMap().entrySet()) {
            if (!isActivating && isDue(entry.getKey(), entry.getValue(), now)) {
                activate(entry.getKey());
            }
        }
        boolean hasStraggler =
                workerById.values().stream().anyMatch(worker -> worker.readyVersion < state.headVersion());
        tick.cancel();
        if (hasStraggler || !pendingVersions.isEmpty()) {
            long delayNanos = pendingVersions.values().stream()
                    .mapToLong(pending -> pending.activationNanos - now)
                    .filter(remainingNanos -> remainingNanos > 0)
                    .reduce(TICK_NANOS, Math::min);
            tick = replica.getLoop().schedule(delayNanos, this::update);
        }
    }

    /** Opening the connections would otherwise delay a new leader's first change. Workers do not answer this message. */
    private void connectToWorkers(CatalogState state) {
        workerById
                .keySet()
                .forEach(id -> sendAnnouncement(state, id, replica.node().nodeId(), /* requestsReadiness= */ false));
    }

    private void sendAnnouncement(CatalogState state, String workerId, String sourceId, boolean requestsReadiness) {
        Announcement.Builder announcement = state.createAnnouncement(sourceId, Long.MAX_VALUE)
                .setIsCurrent(true)
                .setReadinessRequested(requestsReadiness);
        CatalogMessages.send(
                replica.node().network().getPeer(workerId),
                CatalogMessage.newBuilder().setAnnouncement(announcement));
    }

    private void announce(CatalogState state, long now) {
        long head = state.headVersion();
        // The leader is sure to have the delta; a large one is worth a retry at a follower that does not have it yet.
        boolean isLarge = state.getVersion(head).getDelta().size() > BlobTransfers.MAX_INLINE_BYTES;
        workerById.forEach((id, worker) -> {
            if (!worker.needsAnnouncement(state, now)) {
                return;
            }
            worker.announcedVersion = head;
            worker.announcedNanos = now;
            worker.silentSinceNanos = Math.min(worker.silentSinceNanos, now);
            String sourceId = isLarge
                    ? replicaIds.get(replica.getLoop().random().nextInt(replicaIds.size()))
                    : replica.node().nodeId();
            sendAnnouncement(state, id, sourceId, /* requestsReadiness= */ true);
        });
    }

    private boolean isDue(long version, PendingVersion pending, long now) {
        int workerCount = 0;
        int healthyCount = 0;
        int readyCount = 0;
        for (JoinWorker worker : workerById.values()) {
            if (!worker.isDraining) {
                boolean isReady = worker.readyVersion >= version;
                workerCount++;
                healthyCount += worker.isHealthy(version, now) ? 1 : 0;
                readyCount += isReady ? 1 : 0;
            }
        }
        long elapsedNanos = now - pending.startNanos;
        Capacity capacity = sumCapacity(version, now);
        boolean hasReadyShare = readyCount >= READY_SHARE * healthyCount || capacity.exceedsShare(READY_SHARE);
        // Until the straggler timeout, silence of most workers is more likely a pause of this replica than their
        // failure.
        boolean hasEnoughWorkers = elapsedNanos < STRAGGLER_TIMEOUT_NANOS
                ? hasReadyShare && readyCount >= MIN_READY_SHARE * workerCount
                : readyCount >= MIN_READY_SHARE * healthyCount && readyCount > 0;
        if (hasEnoughWorkers && (elapsedNanos >= CAPACITY_TIMEOUT_NANOS || capacity.isEnough())) {
            long graceNanos = readyCount == healthyCount || capacity.isNearlyComplete()
                    ? 0
                    : Math.clamp(elapsedNanos / 4, MIN_GRACE_NANOS, MAX_GRACE_NANOS);
            pending.activationNanos = Math.min(pending.activationNanos, now + graceNanos);
        }
        return now >= pending.activationNanos;
    }

    private Capacity sumCapacity(long version, long now) {
        double busyCores = 0;
        double healthyCores = 0;
        double readyCores = 0;
        for (JoinWorker worker : workerById.values()) {
            if (!worker.isDraining && worker.isHealthy(version, now)) {
                busyCores += worker.busyCores;
                healthyCores += worker.capacityCores;
                readyCores += worker.readyVersion >= version ? worker.capacityCores : 0;
            }
        }
        return new Capacity(busyCores, healthyCores, readyCores);
    }

    private void activate(long version) {
        isActivating = true;
        ByteString command = CatalogState.createCommand()
                .setActivatedVersion(version)
                .build()
                .toByteString();
        replica.log().append(command, _ -> isActivating = false);
    }
}
