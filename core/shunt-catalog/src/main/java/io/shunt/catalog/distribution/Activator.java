package io.shunt.catalog.distribution;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicaContext;
import io.shunt.catalog.TopologyChanges;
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
 * version as soon as those that have built its index can carry the load. A new leader resumes from the replicated
 * state alone. See journal/decisions/rule-distribution.md.
 */
public final class Activator {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(20);

    /** While a version awaits activation, a worker is asked for its load this often, and a holder half as often. */
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(150);

    /** A worker that has not answered for this many ticks is ignored. A pause of the leader is one tick. */
    private static final int MAX_SILENT_TICK_COUNT = 5;

    /** If most workers are silent, the cause is more likely the leader's own connections. */
    private static final int MAX_MAJORITY_SILENT_TICK_COUNT = 100;

    /** The holders of a version need the capacity for the whole load, and this share of the fleet's spare capacity. */
    private static final double REQUIRED_SPARE_SHARE = 0.25;

    /** The longest wait for further holders, after those that the load itself needs. */
    private static final int MAX_GRACE_TICK_COUNT = 15;

    /**
     * Sweeps join their cached rows again after a large change, which can double the load. The holders then need that
     * capacity too, for at most this many ticks after they have the capacity for the present load.
     */
    private static final int MAX_REJOIN_GRACE_TICK_COUNT = 50;

    /** A change is large if it has over this many rules, and over a hundredth of the catalog. */
    private static final int MAX_SMALL_RULE_COUNT = 100;

    /** Even a saturated fleet may lose this share of its capacity. */
    private static final double TOLERATED_CAPACITY_LOSS = 0.03;

    /** A version is activated after this long, and longer for a large change, even if that costs misses. */
    private static final long BASE_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** The minimum wait if most workers are silent. Within it, workers that reach a follower renew their subscriptions. */
    private static final long MAJORITY_SILENT_TIMEOUT_NANOS = SECONDS.toNanos(3);

    private static final long TIMEOUT_PER_RULE_NANOS = MICROSECONDS.toNanos(100);

    /** Applies instead if it gives more, as for a few rules with long lists. */
    private static final long TIMEOUT_PER_BYTE_NANOS = 800;

    /** How long after an activation stragglers are still announced to. Later they rely on their subscriptions. */
    private static final long FOLLOW_UP_NANOS = SECONDS.toNanos(1);

    private final ReplicaContext replica;
    private final NavigableMap<Long, PendingVersion> pendingByVersion = new TreeMap<>();
    private Map<String, JoinWorker> workerById = new LinkedHashMap<>();
    private List<String> replicaIds = List.of();
    private long announceUntilNanos;
    private long tickCount;

    /** When a worker last reported a newer version. */
    private long advancedAtTick;

    private boolean wasFollower;
    private boolean isActivating;
    private boolean isTickScheduled;

    private static final class PendingVersion {
        final long startTick;
        final long startNanos;
        final long deadlineNanos;
        final boolean isLarge;

        /** Until then, the holders must have almost all the capacity. */
        long graceEndTick;

        /** Until then, the holders must have the capacity for twice the load. */
        long rejoinGraceEndTick;

        PendingVersion(long startTick, long startNanos, long deadlineNanos, boolean isLarge) {
            this.isLarge = isLarge;
            this.startTick = startTick;
            this.startNanos = startNanos;
            this.deadlineNanos = deadlineNanos;
        }

        /** The longer the necessary holders took, the longer the others take to follow. */
        void restartGrace(long advancedAtTick) {
            graceEndTick = advancedAtTick + Math.clamp((advancedAtTick - startTick) / 4, 0, MAX_GRACE_TICK_COUNT);
            rejoinGraceEndTick = advancedAtTick + MAX_REJOIN_GRACE_TICK_COUNT;
        }
    }

    private static final class JoinWorker {
        boolean isDraining;
        long readyVersion;
        double capacityCores;
        double busyCores;
        long announcedVersion;
        long announcedNanos;

        /** The tick of the oldest unanswered announcement. */
        long silentSinceTick = Long.MAX_VALUE;

        boolean hasReported;

        boolean needsAnnouncement(CatalogState state, long now) {
            long head = state.headVersion();
            return readyVersion < head
                    ? announcedVersion != head || now - announcedNanos >= POLL_INTERVAL_NANOS
                    : state.activeVersion() < head && now - announcedNanos >= 2 * POLL_INTERVAL_NANOS;
        }
    }

    public Activator(ReplicaContext replica) {
        this.replica = replica;
    }

    public void onTopology(Topology topology) {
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

    public void onReadiness(String workerId, Readiness readiness) {
        JoinWorker worker = workerById.get(workerId);
        if (worker != null) {
            boolean hasAdvanced = readiness.getNewestVersion() > worker.readyVersion;
            worker.readyVersion = readiness.getNewestVersion();
            worker.capacityCores = readiness.getCapacityCores();
            worker.busyCores = readiness.getBusyCores();
            worker.silentSinceTick = Long.MAX_VALUE;
            worker.hasReported = true;
            if (hasAdvanced) {
                advancedAtTick = tickCount;
                update();
            }
        }
    }

    /** Called after each change of the state or of the leader. */
    public void update() {
        CatalogState state = replica.getState();
        long now = replica.getLoop().nanoTime();
        if (state.getPublishedVersion() > state.activeVersion()) {
            announceUntilNanos = now + FOLLOW_UP_NANOS;
        }
        boolean isLeader = replica.canPropose();
        // A replica that leads from its start is busy with the workers' subscriptions.
        if (isLeader && wasFollower) {
            connectToWorkers(state);
        }
        wasFollower = !isLeader && (wasFollower || !replica.isLeader()) && replica.isCurrent();
        if (!isLeader || now >= announceUntilNanos) {
            pendingByVersion.clear();
            return;
        }
        pendingByVersion.headMap(state.activeVersion(), true).clear();
        for (StoredVersion stored : state.listVersions(state.activeVersion(), state.headVersion())) {
            pendingByVersion.computeIfAbsent(
                    stored.getInfo().getVersion(),
                    _ -> new PendingVersion(
                            tickCount, now, computeDeadlineNanos(stored, now), isLarge(stored.getInfo())));
        }
        announce(state, now);
        pendingByVersion.descendingMap().forEach((version, pending) -> {
            if (!isActivating
                    && replica.barrier().hasRecordedVersion(version)
                    && (now >= pending.deadlineNanos || hasEnoughHolders(version, pending))) {
                activate(version);
            }
        });
        if (!isTickScheduled) {
            isTickScheduled = true;
            replica.getLoop().schedule(TICK_NANOS, () -> {
                isTickScheduled = false;
                tickCount++;
                update();
            });
        }
    }

    private static boolean isLarge(VersionInfo info) {
        return (info.getVersion() > 1 && info.getMatchingVersion() != 0)
                || info.getAddedCount() + info.getModifiedCount() + info.getDeletedCount()
                        > Math.max(MAX_SMALL_RULE_COUNT, info.getRuleCount() / 100);
    }

    /** Activating a version also activates those before it, which workers index first, so their timeouts must pass too. */
    private long computeDeadlineNanos(StoredVersion stored, long now) {
        VersionInfo info = stored.getInfo();
        Map.Entry<Long, PendingVersion> previous = pendingByVersion.lowerEntry(info.getVersion());
        int compiledRuleCount =
                info.getMatchingVersion() != 0 ? info.getRuleCount() : info.getAddedCount() + info.getModifiedCount();
        long previousRemainingNanos = previous == null ? 0 : previous.getValue().deadlineNanos - now;
        return now
                + Math.max(BASE_TIMEOUT_NANOS, previousRemainingNanos)
                + Math.max(
                        TIMEOUT_PER_RULE_NANOS * compiledRuleCount,
                        TIMEOUT_PER_BYTE_NANOS * stored.getDelta().size());
    }

    /** Opening the connections would otherwise delay a new leader's first change. Workers do not answer this message. */
    private void connectToWorkers(CatalogState state) {
        workerById
                .keySet()
                .forEach(id -> sendAnnouncement(state, id, replica.node().nodeId(), /* requestsReadiness= */ false));
    }

    private void sendAnnouncement(CatalogState state, String workerId, String sourceId, boolean requestsReadiness) {
        Announcement.Builder announcement =
                state.createAnnouncement(sourceId).setIsCurrent(true).setReadinessRequested(requestsReadiness);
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
            worker.silentSinceTick = Math.min(worker.silentSinceTick, tickCount);
            String sourceId = isLarge
                    ? replicaIds.get(replica.getLoop().random().nextInt(replicaIds.size()))
                    : replica.node().nodeId();
            sendAnnouncement(state, id, sourceId, /* requestsReadiness= */ true);
        });
    }

    /** Rebases and rescreens follow a change, so holders that can carry the load still wait briefly for others. */
    private boolean hasEnoughHolders(long version, PendingVersion pending) {
        List<JoinWorker> workers = workerById.values().stream()
                .filter(worker -> !worker.isDraining)
                .toList();
        List<JoinWorker> responsiveWorkers = listResponsive(workers, version, MAX_SILENT_TICK_COUNT);
        if (2 * responsiveWorkers.size() < workers.size()) {
            responsiveWorkers = listResponsive(workers, version, MAX_MAJORITY_SILENT_TICK_COUNT);
        }
        boolean isMajoritySilent = 2 * responsiveWorkers.size() < workers.size();
        // The allowance for the change's size is needed only if no undrained worker shows how long the indexing takes.
        long waitStartNanos =
                responsiveWorkers.isEmpty() ? pending.deadlineNanos - BASE_TIMEOUT_NANOS : pending.startNanos;
        if (responsiveWorkers.isEmpty()) {
            // Coordinators now use the drained workers.
            workers = List.copyOf(workerById.values());
            responsiveWorkers = listResponsive(workers, version, MAX_MAJORITY_SILENT_TICK_COUNT);
            isMajoritySilent |= 2 * responsiveWorkers.size() < workers.size();
        }
        if (isMajoritySilent && replica.getLoop().nanoTime() < waitStartNanos + MAJORITY_SILENT_TIMEOUT_NANOS) {
            return false;
        }
        // A worker counts as saturated until it answers, and as one of average capacity until its first answer.
        double meanCores = workers.stream()
                .filter(worker -> worker.hasReported)
                .mapToDouble(worker -> worker.capacityCores)
                .average()
                .orElse(0);
        double totalCores = 0;
        double busyCores = 0;
        double holderCores = 0;
        for (JoinWorker worker : responsiveWorkers) {
            double cores = worker.hasReported ? worker.capacityCores : meanCores;
            totalCores += cores;
            busyCores += worker.readyVersion >= version || worker.silentSinceTick == Long.MAX_VALUE
                    ? worker.busyCores
                    : cores;
            holderCores += worker.readyVersion >= version ? worker.capacityCores : 0;
        }
        // Each poll briefly raises busyCores, which must not prolong the wait.
        if (holderCores
                <= responsiveWorkers.stream()
                        .mapToDouble(worker -> worker.busyCores)
                        .sum()) {
            pending.restartGrace(advancedAtTick);
        }
        double spareShare = tickCount < pending.graceEndTick ? 1 : REQUIRED_SPARE_SHARE;
        boolean expectsRejoins = tickCount < pending.rejoinGraceEndTick
                && pendingByVersion.headMap(version, true).values().stream().anyMatch(earlier -> earlier.isLarge);
        double spareCores = Math.max(spareShare * (totalCores - busyCores), expectsRejoins ? busyCores : 0);
        double requiredCores = Math.min(busyCores + spareCores, (1 - TOLERATED_CAPACITY_LOSS) * totalCores);
        return holderCores > requiredCores
                || responsiveWorkers.stream().allMatch(worker -> worker.readyVersion >= version);
    }

    private List<JoinWorker> listResponsive(List<JoinWorker> workers, long version, int maxSilentTickCount) {
        return workers.stream()
                .filter(worker ->
                        worker.readyVersion >= version || worker.silentSinceTick > tickCount - maxSilentTickCount)
                .toList();
    }

    private void activate(long version) {
        isActivating = true;
        ByteString command = CatalogState.createCommand()
                .setBaseState(replica.getState().getId())
                .setActivatedVersion(version)
                .build()
                .toByteString();
        replica.log().append(command, _ -> isActivating = false);
    }
}
