package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.runtime.RateLimiter;
import io.shunt.protocol.wire.AcknowledgedProgress;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DiskProgress;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.GroupProgress;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.storage.store.ScanStore;
import io.shunt.storage.write.QuorumWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the catalog replicas how far this node's log has come, and asks them and the coordinators at a start. No peer can
 * reveal that a disk was rolled back if all that confirmed a write were. P8 does not rely on this. See
 * journal/bugs/rolled-back-disks.md.
 */
final class RollbackDetector {
    private static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(1);
    /** Lets each of a few commits be reported before it is acknowledged. */
    private static final int MAX_REPORT_BURST_SIZE = 10;

    /** When the load starts, all intake nodes send their bursts at once, and pins wait behind them. */
    private static final int FLEET_REPORT_BURST_SIZE = 400;
    /** An unchanged report is repeated after this many intervals, for a witness that has missed it. */
    private static final int MAX_IDLE_INTERVAL_COUNT = 5;

    /** How long a start waits for the witnesses beyond a majority. */
    private static final long REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

    /** How long a start waits for a coordinator whose connection has not failed. */
    private static final long COORDINATOR_TIMEOUT_NANOS = SECONDS.toNanos(1);

    /** With more coordinator loops, a start connects only to the {@link LikelyWriters} and the reported writers. */
    private static final int MAX_UNCONDITIONAL_QUERY_COUNT = 16;

    private final NodeContext context;
    private final ScanStore store;
    private final Collection<GroupReplica> replicas;
    private RateLimiter reportLimiter = new RateLimiter(REPORT_INTERVAL_NANOS, 1);
    private final Set<String> silentWitnessIds = new LinkedHashSet<>();
    /** Only these get reports, which replace what they know of the previous process. */
    private final List<String> answeredWitnessIds = new ArrayList<>();

    private final List<DiskProgress> replies = new ArrayList<>();
    private final List<Runnable> waiters = new ArrayList<>();
    private final Set<String> silentCoordinatorIds = new LinkedHashSet<>();
    /** Those of {@link #silentCoordinatorIds} for which the start still waits. */
    private final Set<String> awaitedCoordinatorIds = new LinkedHashSet<>();

    /** The coordinator loops that have got a log position from this process. */
    private final Set<String> writerIds = new LinkedHashSet<>();

    private final UnlistedCoordinators unlistedCoordinators;
    private final LikelyWriters likelyWriters = new LikelyWriters();
    private final List<DiskProgress> coordinatorReplies = new ArrayList<>();
    private final List<DiskProgress> peerProgress = new ArrayList<>();
    private ClusterState clusterState = ClusterState.getDefaultInstance();
    private List<String> coordinatorIds = List.of();
    private boolean hasAskedCoordinators;
    private boolean isStarted;
    private boolean hasTimedOut;
    private boolean isChecked;
    private DiskProgress reportedProgress = DiskProgress.getDefaultInstance();
    private int idleIntervalCount;

    /** {@code replicas} is a view of the node's present replicas. */
    RollbackDetector(NodeContext context, ScanStore store, Collection<GroupReplica> replicas) {
        this.context = context;
        this.store = store;
        this.replicas = replicas;
        this.unlistedCoordinators = new UnlistedCoordinators(context.network());
    }

    /** Called once, when the replicas of the catalog's groups exist. */
    void start(int intakeCount) {
        reportLimiter = new RateLimiter(
                REPORT_INTERVAL_NANOS,
                Math.clamp(FLEET_REPORT_BURST_SIZE / Math.max(1, intakeCount), 1, MAX_REPORT_BURST_SIZE));
        isStarted = true;
        context.loop().schedule(REPLY_TIMEOUT_NANOS, () -> {
            hasTimedOut = true;
            checkReplies();
        });
        onTimer();
        checkReplies();
    }

    /** An added witness gets reports once it has answered, and the start waits for no removed one. */
    void setWitnessIds(List<String> witnessIds) {
        answeredWitnessIds.retainAll(witnessIds);
        boolean wasSilentWitnessRemoved = silentWitnessIds.retainAll(witnessIds);
        witnessIds.stream().filter(id -> !answeredWitnessIds.contains(id)).forEach(silentWitnessIds::add);
        if (wasSilentWitnessRemoved) {
            checkReplies();
        }
    }

    /** {@code newCoordinatorIds} has an id for each event loop. */
    void setCoordinatorIds(List<String> newCoordinatorIds, Topology topology) {
        clusterState = topology.getState();
        coordinatorIds = newCoordinatorIds;
        silentCoordinatorIds.retainAll(coordinatorIds);
        unlistedCoordinators.retainLoops(coordinatorIds);
        if (coordinatorIds.size() > MAX_UNCONDITIONAL_QUERY_COUNT) {
            likelyWriters.updateLoopIds(
                    topology,
                    coordinatorIds,
                    replicas.stream().map(replica -> replica.group.getId()).toList());
        }
    }

    /** Called when the segments are loaded. Runs {@code action} once a rollback that the witnesses know of is recorded. */
    void runAfterCheck(Runnable action) {
        waiters.add(action);
        checkReplies();
    }

    @Nullable
    String getUnreadyReason() {
        if (waiters.isEmpty()) {
            return null;
        }
        return hasEnoughWitnessReplies()
                ? "waiting for the coordinators to show that this disk is current"
                : "waiting for a majority of the catalog replicas to show that this disk is current; silent: "
                        + String.join(", ", silentWitnessIds);
    }

    void onReply(String witnessId, DiskProgress progress) {
        if (silentWitnessIds.remove(witnessId)) {
            answeredWitnessIds.add(witnessId);
            replies.add(ClusterIdentities.discardForeignProgress(clusterState, progress));
            checkReplies();
        }
    }

    /** Called for each message of a node, of any kind. */
    void recordSender(Peer sender) {
        if (!isChecked || unlistedCoordinators.hasSilentLoop()) {
            unlistedCoordinators.recordSender(sender);
        }
    }

    void onCoordinatorReply(Peer sender, AcknowledgedProgress progress) {
        boolean isFirstReply = unlistedCoordinators.isAcceptedConnection(sender)
                ? unlistedCoordinators.recordReply(sender, progress.getLoopId())
                : silentCoordinatorIds.remove(sender.getId());
        if (isFirstReply) {
            awaitedCoordinatorIds.retainAll(silentCoordinatorIds);
            progress.getConnectionsList().stream()
                    .filter(connection -> connection.getProgressByGroupIdCount() > 0)
                    .forEach(coordinatorReplies::add);
            peerProgress.addAll(progress.getPeerConnectionsList());
            checkReplies();
        }
    }

    void onDisconnect(Peer peer) {
        unlistedCoordinators.onDisconnect(peer);
        if (awaitedCoordinatorIds.remove(peer.getId())) {
            checkReplies();
        }
    }

    /** Compares the disk with the replies so far. Called for each replica that has just been opened too. */
    void checkReplica(GroupReplica replica) {
        if (!isChecked || !replica.getState().exchangesMessages()) {
            return;
        }
        IncarnationTracker incarnations = replica.incarnations;
        incarnations.rollbacks.recordStartPosition(store.getStartPosition());
        long witnessedIncarnation = 0;
        for (DiskProgress reply : replies) {
            GroupProgress progress = getGroupProgress(reply, replica);
            witnessedIncarnation = Math.max(witnessedIncarnation, progress.getIncarnation());
            incarnations.learnWitnessedIncarnation(
                    progress.getIncarnation(), progress.getLogPosition() > store.getStartPosition());
        }
        for (DiskProgress reply : coordinatorReplies) {
            GroupProgress progress = getGroupProgress(reply, replica);
            if (progress.getIncarnation() >= witnessedIncarnation
                    && progress.getLogPosition() > store.getStartPosition()) {
                incarnations.learnMissingCommit(
                        progress.getIncarnation(),
                        /* isLate= */ replica.getState().isServing());
            } else {
                incarnations.checkEarlierCommit(progress.getIncarnation(), progress.getLogPosition());
            }
        }
        peerProgress.forEach(peer -> incarnations.checkPeerCommit(peer.getNodeId(), getGroupProgress(peer, replica)));
        if (hasAskedCoordinators
                && silentCoordinatorIds.isEmpty()
                && !unlistedCoordinators.hasSilentLoop()
                && silentWitnessIds.isEmpty()) {
            incarnations.rollbacks.removeVerifiedStarts();
        }
    }

    private static GroupProgress getGroupProgress(DiskProgress progress, GroupReplica replica) {
        return progress.getProgressByGroupIdOrDefault(replica.group.getId(), GroupProgress.getDefaultInstance());
    }

    /** Returns the end of the last commit, for an acknowledgement to {@code writerId}, or 0 if the witnesses must not hear of it. */
    long recordAcknowledgement(String writerId) {
        if (!canReport()) {
            return 0;
        }
        if (writerIds.add(writerId)
                && coordinatorIds.size() > MAX_UNCONDITIONAL_QUERY_COUNT
                && !reportedProgress.getWriters().getLoopIdsList().contains(writerId)) {
            sendReport();
        }
        return store.getCommittedPosition();
    }

    /** Reports a commit before it is acknowledged, except under load. The {@link QuorumWriter} makes up for that. */
    void reportProgress() {
        if (canReport() && reportLimiter.tryAcquire(context.loop().nanoTime())) {
            sendReport();
        }
    }

    private void sendReport() {
        reportedProgress = createProgress();
        idleIntervalCount = 0;
        send(answeredWitnessIds, StorageMessage.newBuilder().setProgressReport(reportedProgress));
    }

    /** While the disk has the position of an unchecked start, the next start would take a report for a rollback. */
    private boolean canReport() {
        return isChecked && !store.state.mayHaveUncheckedStart();
    }

    private boolean hasEnoughWitnessReplies() {
        return silentWitnessIds.isEmpty() || (hasTimedOut && answeredWitnessIds.size() > silentWitnessIds.size());
    }

    /** A coordinator may have been unable to tell the witnesses, or not have noticed yet that this node stopped. */
    private void askCoordinators() {
        hasAskedCoordinators = true;
        silentCoordinatorIds.addAll(coordinatorIds);
        if (coordinatorIds.size() > MAX_UNCONDITIONAL_QUERY_COUNT
                && replies.stream().allMatch(DiskProgress::hasWriters)) {
            silentCoordinatorIds.retainAll(replies.stream()
                    .flatMap(reply -> reply.getWriters().getLoopIdsList().stream())
                    .collect(Collectors.toSet()));
        }
        awaitedCoordinatorIds.addAll(silentCoordinatorIds);
        send(silentCoordinatorIds, StorageMessage.newBuilder().setProgressQuery(true));
        unlistedCoordinators.askLoops(coordinatorIds.stream()
                .filter(id -> !silentCoordinatorIds.contains(id))
                .toList());
        context.loop().schedule(COORDINATOR_TIMEOUT_NANOS, () -> {
            awaitedCoordinatorIds.clear();
            checkReplies();
        });
    }

    private void checkReplies() {
        if (isStarted
                && !isChecked
                && !hasAskedCoordinators
                && (coordinatorIds.size() <= MAX_UNCONDITIONAL_QUERY_COUNT
                        || (!replies.isEmpty() && hasEnoughWitnessReplies()))
                && replicas.stream().anyMatch(GroupReplica::hasEarlierIncarnation)) {
            askCoordinators();
        }
        isChecked |= isStarted && !waiters.isEmpty() && hasEnoughWitnessReplies() && awaitedCoordinatorIds.isEmpty();
        if (!isChecked || !store.isOpen()) {
            return;
        }
        replicas.forEach(this::checkReplica);
        store.state.clearUncheckedStart();
        while (!waiters.isEmpty()) {
            waiters.removeFirst().run();
        }
    }

    private void onTimer() {
        context.loop().schedule(REPORT_INTERVAL_NANOS, this::onTimer);
        send(silentWitnessIds, StorageMessage.newBuilder().setProgressQuery(true));
        send(silentCoordinatorIds, StorageMessage.newBuilder().setProgressQuery(true));
        unlistedCoordinators.repeatQueries();
        if (++idleIntervalCount >= MAX_IDLE_INTERVAL_COUNT || !createProgress().equals(reportedProgress)) {
            reportProgress();
        }
    }

    /** Omits an incarnation that may not be durable, because the next start would take it for a forgotten one. */
    private DiskProgress createProgress() {
        DiskProgress.Builder progress = DiskProgress.newBuilder()
                .setNodeId(context.nodeId())
                .setClusterId(ClusterIdentities.getClusterId(clusterState));
        Stream.of(likelyWriters.getLoopIds(), writerIds, silentCoordinatorIds)
                .flatMap(Collection::stream)
                .distinct()
                .forEach(progress.getWritersBuilder()::addLoopIds);
        for (GroupReplica replica : replicas) {
            if (replica.canAcknowledge()) {
                progress.putProgressByGroupId(
                        replica.group.getId(),
                        GroupProgress.newBuilder()
                                .setIncarnation(replica.getIncarnation())
                                .setLogPosition(store.getCommittedPosition())
                                .build());
            }
        }
        return progress.build();
    }

    private void send(Collection<String> peerIds, StorageMessage.Builder message) {
        Envelope envelope = Envelope.newBuilder().setStorage(message).build();
        peerIds.forEach(peerId -> context.network().getPeer(peerId).send(envelope));
    }
}
