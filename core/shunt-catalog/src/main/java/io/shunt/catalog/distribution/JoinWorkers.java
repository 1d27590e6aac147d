package io.shunt.catalog.distribution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicaContext;
import io.shunt.catalog.TopologyChanges;
import io.shunt.catalog.history.StagedChange;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Announcement;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.Readiness;
import io.shunt.protocol.wire.RelayedAnnouncement;
import io.shunt.protocol.wire.StagedOffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of the join workers: it polls them, through a follower if they do not answer, and sums their reports. Time
 * is counted in the {@link Activator}'s ticks, so a pause of the leader is one tick.
 */
final class JoinWorkers {
    /** While the leader waits for holders, a worker is asked for its load this often, and a holder half as often. */
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(150);

    /** A worker that has not answered for this many ticks is also asked through a follower. */
    private static final int RELAY_TICK_COUNT = 3;

    /** A worker that has not answered for this many ticks is ignored. */
    private static final int MAX_SILENT_TICK_COUNT = 5;

    /** Applies instead if most workers are silent. It suffices to ask each through every follower. */
    private static final int MAX_MAJORITY_SILENT_TICK_COUNT = 75;

    private final ReplicaContext replica;
    private Map<String, Worker> workerById = new LinkedHashMap<>();
    private List<String> replicaIds = List.of();
    private List<String> followerIds = List.of();
    private long tickCount;

    static final class Worker {
        private boolean isDraining;
        private Readiness report = Readiness.getDefaultInstance();

        /** The follower that relayed the last report, or null. */
        private @Nullable String relayId;

        private int relayAttemptCount;
        private boolean isRelayPending;
        private long announcedVersion;
        private long announcedStagedId;
        private long announcedNanos;
        /** The tick of the oldest unanswered announcement. */
        private long silentSinceTick = Long.MAX_VALUE;

        boolean holdsVersion(long version) {
            return report.getNewestVersion() >= version;
        }

        /** Only the leader has a staged change, so a worker that it does not reach must wait for the commit. */
        boolean hasStaged(long stagedId) {
            return report.getStagedId() == stagedId || relayId != null;
        }
    }

    /**
     * The sums over the workers that answer.
     *
     * @param reportedBusyCores their last reported load
     * @param busyCores the same, but a worker that has not answered its last poll counts as saturated
     * @param isAnyIndexing whether one that is no holder is building an index
     * @param isMajoritySilent whether fewer than half answer
     */
    record Capacity(
            double totalCores,
            double holderCores,
            double reportedBusyCores,
            double busyCores,
            boolean areAllHolders,
            boolean isAnyIndexing,
            boolean isMajoritySilent) {}

    JoinWorkers(ReplicaContext replica) {
        this.replica = replica;
    }

    void onTopology(Topology topology) {
        replicaIds = CatalogMessages.getReplicaIds(topology);
        followerIds = replicaIds.stream()
                .filter(id -> !id.equals(replica.node().nodeId()))
                .toList();
        Map<String, Worker> workers = new LinkedHashMap<>();
        for (Member member : topology.getState().getMembersList()) {
            if (TopologyChanges.isJoinWorker(member.getRole())) {
                Worker worker = workerById.getOrDefault(member.getId(), new Worker());
                worker.isDraining = member.getDraining();
                workers.put(member.getId(), worker);
            }
        }
        workerById = workers;
    }

    int getCount() {
        return workerById.size();
    }

    long getTickCount() {
        return tickCount;
    }

    void advanceTick() {
        tickCount++;
    }

    /** Returns whether the worker has indexed more than before. */
    boolean addReport(String senderId, Readiness report) {
        boolean isRelayed = !report.getWorkerId().isEmpty();
        Worker worker = workerById.get(isRelayed ? report.getWorkerId() : senderId);
        if (worker == null) {
            return false;
        }
        boolean hasAdvanced = report.getNewestVersion() > worker.report.getNewestVersion()
                || (report.getStagedId() != 0 && report.getStagedId() != worker.report.getStagedId());
        // A worker that was only slow answers both ways.
        if (!isRelayed || worker.silentSinceTick != Long.MAX_VALUE) {
            worker.relayId = isRelayed ? senderId : null;
        }
        worker.report = report;

        worker.silentSinceTick = Long.MAX_VALUE;
        worker.isRelayPending = false;
        return hasAdvanced;
    }

    /** Opening the connections would otherwise delay a new leader's first change. Workers do not answer this message. */
    void connectToWorkers() {
        workerById
                .keySet()
                .forEach(id ->
                        sendAnnouncement(id, createAnnouncement(replica.node().nodeId())));
    }

    /** Announces the head version and {@code staged} to each worker whose turn it is. */
    void pollWorkers(@Nullable StagedChange staged) {
        CatalogState state = replica.getState();
        long now = replica.getLoop().nanoTime();
        long head = state.headVersion();
        long stagedId = staged == null ? 0 : staged.getId();
        // The leader is sure to have the delta; a large one is worth a retry at a follower that does not have it yet.
        boolean isLarge = staged != null || state.getVersion(head).getDelta().size() > BlobTransfers.MAX_INLINE_BYTES;
        Map<String, RelayedAnnouncement.Builder> relayedByFollowerId = new TreeMap<>();
        workerById.forEach((id, worker) -> {
            long elapsedNanos = now - worker.announcedNanos;
            boolean isHolder = worker.holdsVersion(head) && (staged == null || worker.report.getStagedId() == stagedId);
            boolean isDue = isHolder
                    ? (state.activeVersion() < head || staged != null) && elapsedNanos >= 2 * POLL_INTERVAL_NANOS
                    : worker.announcedVersion != head
                            || worker.announcedStagedId != stagedId
                            || elapsedNanos >= POLL_INTERVAL_NANOS;
            if (isDue) {
                worker.announcedVersion = head;
                worker.announcedStagedId = stagedId;
                worker.announcedNanos = now;
                worker.silentSinceTick = Math.min(worker.silentSinceTick, tickCount);
                worker.isRelayPending = true;
                String sourceId = isLarge
                        ? replicaIds.get(replica.getLoop().random().nextInt(replicaIds.size()))
                        : replica.node().nodeId();
                sendAnnouncement(id, createPoll(sourceId, staged));
            }
            String followerId = worker.isRelayPending ? selectRelay(worker) : null;
            if (followerId != null) {
                worker.isRelayPending = false;
                relayedByFollowerId
                        .computeIfAbsent(
                                followerId,
                                _ -> RelayedAnnouncement.newBuilder().setAnnouncement(createPoll(followerId, staged)))
                        .addWorkerIds(id);
            }
        });
        relayedByFollowerId.forEach((followerId, relayed) -> CatalogMessages.send(
                replica.node().network().getPeer(followerId),
                CatalogMessage.newBuilder().setRelayedAnnouncement(relayed)));
    }

    private @Nullable String selectRelay(Worker worker) {
        if (followerIds.isEmpty() || worker.silentSinceTick > tickCount - RELAY_TICK_COUNT) {
            return worker.relayId;
        }
        return followerIds.get(worker.relayAttemptCount++ % followerIds.size());
    }

    private Announcement.Builder createAnnouncement(String sourceId) {
        return replica.stateMachine().createAnnouncement(sourceId).setIsCurrent(true);
    }

    private Announcement.Builder createPoll(String sourceId, @Nullable StagedChange staged) {
        Announcement.Builder poll = createAnnouncement(sourceId).setReadinessRequested(true);
        return staged == null
                ? poll
                : poll.setStagedOffer(StagedOffer.newBuilder()
                        .setId(staged.getId())
                        .setBaseVersion(staged.base().getVersion()));
    }

    private void sendAnnouncement(String workerId, Announcement.Builder announcement) {
        CatalogMessages.send(
                replica.node().network().getPeer(workerId),
                CatalogMessage.newBuilder().setAnnouncement(announcement));
    }

    Capacity measureCapacity(Predicate<Worker> isHolder) {
        List<Worker> workers = workerById.values().stream()
                .filter(worker -> !worker.isDraining)
                .toList();
        List<Worker> responsive = listResponsive(workers, isHolder);
        boolean isMajoritySilent = 2 * responsive.size() < workers.size();
        if (responsive.isEmpty()) {
            // Coordinators now use the drained workers.
            workers = List.copyOf(workerById.values());
            responsive = listResponsive(workers, isHolder);
        }
        // Until it answers, a worker without a known capacity counts as an average one.
        double meanCores = workers.stream()
                .mapToDouble(worker -> worker.report.getCapacityCores())
                .filter(cores -> cores > 0)
                .average()
                .orElse(0);
        double totalCores = 0;
        double holderCores = 0;
        double reportedBusyCores = 0;
        double busyCores = 0;
        for (Worker worker : responsive) {
            boolean isLoadKnown = isHolder.test(worker) || worker.silentSinceTick == Long.MAX_VALUE;
            double cores =
                    isLoadKnown || worker.report.getCapacityCores() > 0 ? worker.report.getCapacityCores() : meanCores;
            totalCores += cores;
            holderCores += isHolder.test(worker) ? cores : 0;
            reportedBusyCores += worker.report.getBusyCores();
            busyCores += isLoadKnown ? worker.report.getBusyCores() : cores;
        }
        return new Capacity(
                totalCores,
                holderCores,
                reportedBusyCores,
                busyCores,
                responsive.stream().allMatch(isHolder),
                responsive.stream().anyMatch(worker -> !isHolder.test(worker) && worker.report.getIsIndexing()),
                isMajoritySilent);
    }

    /** If most workers are silent, the cause is more likely the leader's own connections. */
    private List<Worker> listResponsive(List<Worker> workers, Predicate<Worker> isHolder) {
        List<Worker> responsive = listResponsive(workers, isHolder, MAX_SILENT_TICK_COUNT);
        return 2 * responsive.size() < workers.size()
                ? listResponsive(workers, isHolder, MAX_MAJORITY_SILENT_TICK_COUNT)
                : responsive;
    }

    private List<Worker> listResponsive(List<Worker> workers, Predicate<Worker> isHolder, int maxSilentTickCount) {
        return workers.stream()
                .filter(worker -> isHolder.test(worker) || worker.silentSinceTick > tickCount - maxSilentTickCount)
                .toList();
    }
}
