package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.TopologyPinner;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.HandoffStatus;
import io.shunt.protocol.wire.RepairReply;
import io.shunt.protocol.wire.RepairRequest;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ReplicaStatus;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.protocol.wire.WriteAck;
import io.shunt.storage.retention.Watermark;
import io.shunt.storage.store.PageReader;
import io.shunt.storage.store.ScanStore;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in one replica group, whose transitions {@link ReplicaState} lists. Each start, and each loss of rows,
 * begins a new incarnation, which registers with its peers in each epoch of the group. A peer makes the incarnation and the
 * epoch durable before it replies, and echoes the incarnation in its acknowledgements. Messages of other epochs are ignored.
 */
final class GroupReplica implements Merge.Owner, IncarnationTracker.Listener {
    static final long REPAIR_INTERVAL_NANOS = SECONDS.toNanos(10);

    private static final Logger LOG = LoggerFactory.getLogger(GroupReplica.class);
    private static final long RECOVERY_RETRY_NANOS = MILLISECONDS.toNanos(200);

    /** What a recovery starts from. */
    private enum Origin {
        /** The node was just added to the group, or the group to the cluster, so no quorum relies on it for any row. */
        ADDED,
        /** The disk has no state of the group, and may have lost it. */
        EMPTY_DISK,
        EARLIER_INCARNATION
    }

    final IncarnationTracker incarnations;
    final ReplicaResponder responder;
    ReplicaGroup group;

    private final EventLoop loop;
    private final String ownId;
    private final ScanStore store;
    private final TopologyPinner pinner;
    private final Runnable onReady;
    private final LossPolicy loss;
    private final PeerMerges merges;
    private final LongAdder repairedRowCounter;
    private final MisplacedRows misplacedRows;

    private ReplicaState state = ReplicaState.OPENING;
    private Origin origin = Origin.EMPTY_DISK;
    private List<String> peerIds = List.of();
    private Recovery recovery;
    private Handoff handoff;
    /** Present while this node is a member of a group with a pending change. */
    private @Nullable GroupCopy copy;

    private long mergedRowCount;
    private Cancellable timer = () -> {};

    GroupReplica(
            NodeContext context,
            ScanStore store,
            PageReader reader,
            TopologyPinner pinner,
            ReplicaGroup group,
            Runnable onReady) {
        this.loop = context.loop();
        this.ownId = context.nodeId();
        this.store = store;
        this.responder = new ReplicaResponder(context, store, reader, this);
        this.misplacedRows = new MisplacedRows(ownId);
        this.pinner = pinner;
        this.group = group;
        this.onReady = onReady;
        this.incarnations = new IncarnationTracker(context, store.state, group.getId(), this);
        this.loss = new LossPolicy(loop, store, group.getId());
        this.merges = new PeerMerges(loop, store, reader, this, group.getId());
        this.recovery = new Recovery(group, ownId, /* isFirstInEpoch= */ false, loop.nanoTime());
        this.handoff = new Handoff(group);
        this.repairedRowCounter = context.metrics().getCounter("storage_repaired_rows_total");
    }

    /**
     * Starts a new incarnation on a store that was just opened, or for a group that was just learned.
     *
     * @param isStarted whether the catalog has recorded that the group has served
     * @param isAdded whether this node cannot have acknowledged a confirmed write since it became a member
     */
    void open(boolean isStarted, boolean isAdded) {
        if (!store.acceptsLoss()
                && (!GroupSuccession.followsEpoch(group, store.state.getEpoch(group.getId()), ownId)
                        || incarnations.history.hasServedLargerGroup(group, ownId))) {
            state = ReplicaState.OUTDATED;
            return;
        }
        boolean isJoining = GroupChanges.isJoining(group, ownId);
        boolean isFirstJoin = isJoining && store.state.getEpoch(group.getId()) != group.getEpoch();
        adoptGroup(group);
        loss.recordAcceptance();
        if (store.acceptsLoss() || isFirstJoin) {
            incarnations.rollbacks.clearStarts();
        }
        if (isAdded && isJoining && isStarted) {
            origin = Origin.ADDED;
            incarnations.startMembership();
            return;
        }
        if ((isAdded && isJoining) || incarnations.history.getHighestIncarnation(ownId) != 0) {
            origin = isAdded && isJoining ? Origin.ADDED : Origin.EARLIER_INCARNATION;
            incarnations.startIncarnation();
            return;
        }
        origin = isAdded ? Origin.ADDED : Origin.EMPTY_DISK;
        // Peers with empty disks remember no earlier incarnation, so only the catalog can reveal this loss.
        if (isStarted && !isJoining) {
            store.state.setLostRows(group.getId(), true);
        }
        restartRecovery();
    }

    /** Continues under {@code next} and returns true, unless it redefines the group, or removes this node or adds it again. */
    boolean tryReconfigure(ReplicaGroup next) {
        if (next.equals(group)) {
            return true;
        }
        if (!state.exchangesMessages() || !GroupSuccession.canContinue(group, next, ownId)) {
            return false;
        }
        boolean isCompletion = next.getEpoch() == group.getEpoch();
        boolean mayHaveMissedCopy = GroupSuccession.skipsConfiguration(group, next)
                || (state == ReplicaState.JOINING && !GroupChanges.isJoining(next, ownId));
        if (mayHaveMissedCopy) {
            // A change can be completed without a failed joining member, even one that has never heard of it.
            requireMerges();
        }
        adoptGroup(next);
        if (!state.isServing() || mayHaveMissedCopy) {
            // Peers that were merged before a change was complete need not have had the rows of earlier epochs.
            restartRecovery();
        } else if (isCompletion) {
            copy = null;
            handoff = new Handoff(group);
            merges.cancelMerge();
        } else {
            registerInEpoch();
        }
        return true;
    }

    private void adoptGroup(ReplicaGroup next) {
        group = next;
        List<String> participantIds = GroupChanges.listParticipants(group);
        peerIds = participantIds.stream().filter(id -> !id.equals(ownId)).toList();
        incarnations.adoptGroup(group);
        merges.setParticipants(participantIds, ownId);
        misplacedRows.retainNodes(participantIds);
        responder.dropRequestsOfOtherEpochs();
    }

    void retire() {
        state = ReplicaState.RETIRED;
        copy = null;
        merges.cancelMerge();
        timer.cancel();
    }

    void setMisplacedRows(boolean hasMisplacedRows, long topologyEpoch) {
        if (misplacedRows.recordOwnCheck(hasMisplacedRows, topologyEpoch)) {
            exchangeStatus();
        }
    }

    @Override
    public void exchangeStatus() {
        sendStatus(_ -> true);
    }

    /** Stops answering until peers confirm this incarnation again. They reply only to the node's current address. */
    void onAddressChanged() {
        if (state.exchangesMessages()) {
            requireMerges();
            restartRecovery();
        }
    }

    /** Called when another process with this node's id may have acknowledged writes. */
    private void requireMerges() {
        origin = origin == Origin.ADDED ? Origin.EMPTY_DISK : origin;
    }

    private void restartRecovery() {
        if (getIncarnation() == 0) {
            state = ReplicaState.DISCOVERING;
        } else {
            state = GroupChanges.isJoining(group, ownId) ? ReplicaState.JOINING : ReplicaState.RECOVERING;
        }
        merges.forgetDigests();
        mergedRowCount = 0;
        registerInEpoch();
    }

    private void registerInEpoch() {
        merges.cancelMerge();
        loss.recordRecoveryStart();
        recovery =
                new Recovery(group, ownId, /* isFirstInEpoch= */ state.isServing() || isNewMember(), loop.nanoTime());
        handoff = new Handoff(group);
        copy = null;
        if (group.hasChange() && isMember() && state != ReplicaState.DISCOVERING) {
            var newCopy = new GroupCopy(store, group, ownId, MILLISECONDS.toSeconds(loop.wallTimeMillis()));
            copy = newCopy;
            pinner.pinTopology(() -> {
                newCopy.recordPin();
                advance();
            });
        }
        scheduleTimer();
        advance();
    }

    ReplicaState getState() {
        return state;
    }

    long getIncarnation() {
        return incarnations.getIncarnation();
    }

    void addIncarnations(WriteAck.Builder ack) {
        for (String nodeId : group.getReplicasList()) {
            ack.addIncarnations(incarnations.history.getHighestIncarnation(nodeId));
        }
    }

    boolean hasEarlierIncarnation() {
        return origin == Origin.EARLIER_INCARNATION;
    }

    /** Returns whether the replica was added to a group that can answer reads without it, and has lost no row. */
    boolean isNewMember() {
        return origin == Origin.ADDED && group.hasChange();
    }

    boolean isMember() {
        return group.getReplicasList().contains(ownId);
    }

    boolean canAcknowledge() {
        return store.isOpen()
                && state.exchangesMessages()
                && state != ReplicaState.DISCOVERING
                && recovery.isAnnounced
                && recovery.isRegistered()
                && isMember();
    }

    /** Returns whether the replica has heard from enough peers to know of every confirmed fence of the feed. */
    boolean knowsFeedHorizon() {
        return canAcknowledge()
                && (state.isServing()
                        || (isNewMember() && copy != null && copy.getCopiedFromSecond() < Long.MAX_VALUE));
    }

    boolean isServing() {
        return state.isServing() && store.isLoaded();
    }

    /** Returns whether the replica counts towards a read quorum for the rows from {@code fromSecond} on. */
    boolean canAnswerReads(long fromSecond) {
        boolean hasRows =
                state.isServing() || (isNewMember() && copy != null && fromSecond >= copy.getCopiedFromSecond());
        return hasRows && store.isLoaded() && isMember() && misplacedRows.isEmpty() && !mayHaveLostRows();
    }

    /** Returns whether a serving replica must first merge from a further peer, which may have the only copy of a commit. */
    boolean mayHaveLostRows() {
        return incarnations.rollbacks.mayHaveLostRows() && !store.acceptsLoss();
    }

    @Nullable
    GroupCopyProgress describeCopy() {
        return copy == null ? null : copy.describeProgress(isTrustedByPeers() && !mayHaveLostRows());
    }

    String describeRecovery() {
        if (state == ReplicaState.OUTDATED) {
            return ("group %d had more replicas or a later epoch than the catalog's, and may have confirmed scans that this disk lacks; "
                            + "restore the catalog that had them, or create the file scans/%s and restart to accept the loss")
                    .formatted(group.getId(), ScanStore.ACCEPT_LOSS_FILE_NAME);
        }
        if (loss.hasLostRows() && recovery.isWriteQuorumSuspect()) {
            return loss.describeLoss();
        }
        GroupCopyProgress progress = describeCopy();
        if (state == ReplicaState.JOINING && progress != null) {
            return "joining group %d: %d rows are copied and about %d remain%s"
                    .formatted(
                            group.getId(),
                            progress.getRowCount(),
                            progress.getRemainingRowCount(),
                            progress.getLacksSpace() ? "; waiting for free disk space, or for writes to succeed" : "");
        }
        return "recovering group %d: %s; %d rows are copied and about %d remain"
                .formatted(group.getId(), recovery.describeProgress(), mergedRowCount, merges.countMissingRows());
    }

    void onRequest(String peerId, RepairRequest request) {
        if (!learnStatus(peerId, request.getGroupEpoch(), request.getStatus())) {
            return;
        }
        responder.deferRequest(peerId, request);
        if (isStarting() && request.getRequestId() == 0 && !incarnations.isEchoedBy(request.getStatus())) {
            // The peer has just started, so it missed the announcement.
            sendStatus(peerId::equals);
        }
        advance();
    }

    void onReply(String peerId, RepairReply reply) {
        if (learnStatus(peerId, reply.getGroupEpoch(), reply.getStatus())
                && incarnations.isEchoedBy(reply.getStatus())) {
            recovery.recordRegistration(peerId, reply.getSuspect());
            merges.onReply(peerId, reply);
            advance();
        }
    }

    /** Takes every step whose conditions hold. */
    void advance() {
        if (!state.exchangesMessages() || !store.isOpen() || !store.state.isSaved()) {
            return;
        }
        responder.answerDeferredRequests();
        if (!recovery.isAnnounced) {
            recovery.isAnnounced = true;
            announceIncarnation();
        }
        if (state == ReplicaState.DISCOVERING) {
            if (origin == Origin.ADDED ? recovery.knowsEarlierIncarnations() : recovery.isRegistered()) {
                incarnations.startIncarnation();
            }
        } else if (store.isLoaded()) {
            switch (state) {
                case JOINING -> continueJoining();
                case RECOVERING -> continueRecovery();
                default -> continueServing();
            }
        }
    }

    private void continueJoining() {
        if (isCopying()) {
            continueCopy();
        } else {
            state = ReplicaState.RECOVERING;
            continueRecovery();
        }
    }

    private void continueRecovery() {
        if (tryCompleteHandoff()) {
            finishRecovery();
        } else if (!merges.isRunning()) {
            boolean lostRows = loss.hasLostRows() && !loss.isLossAccepted();
            if (origin == Origin.ADDED
                    || (recovery.isComplete(lostRows, loop.nanoTime())
                            && loss.tryInheritWatermark(recovery, lostRows))) {
                finishRecovery();
            } else {
                startMerge(peerId -> recovery.needsMerge(peerId, lostRows), Merge.Scope.RECOVERY);
            }
        }
    }

    private void continueServing() {
        if (state == ReplicaState.SERVING_FROM_MEMORY
                && !loss.tryClearLoss()
                && !store.state.hasLostRows(group.getId())) {
            state = ReplicaState.SERVING;
        }
        if (store.writer.getFailure() == null) {
            continueCopy();
            startMerge(handoff::needsMerge, Merge.Scope.RECOVERY);
        }
    }

    private boolean isCopying() {
        return copy != null && !copy.isComplete();
    }

    private void continueCopy() {
        GroupCopy runningCopy = copy;
        if (runningCopy != null) {
            startMerge(
                    peerId -> recovery.isRegisteredWith(peerId) && runningCopy.needsMerge(peerId),
                    runningCopy.getScope());
        }
    }

    private void startMerge(Predicate<String> isEligible, Merge.Scope scope) {
        if (!merges.isRunning()) {
            merges.findNextPeer(isEligible).ifPresent(peerId -> {
                handoff.recordMergeStart(scope.equals(Merge.Scope.RECOVERY));
                merges.startMerge(peerId, scope);
            });
        }
    }

    private boolean tryCompleteHandoff() {
        if (!recovery.isRegistered()
                || !handoff.isComplete(ownId, getIncarnation())
                || store.purgePolicy.coversUnexpiredRows(
                        Watermark.of(handoff.getWatermark().getSecond()))) {
            return false;
        }
        merges.cancelMerge();
        loss.inheritWatermark(handoff.getWatermark());
        return true;
    }

    /** Returns whether the recovery has to wait for free space. */
    private boolean needsHandoff() {
        return state == ReplicaState.RECOVERING
                && !group.hasChange()
                && store.isLoaded()
                && store.writer.getFailure() != null
                && (!store.writer.hasCapacity() || needsDurableRows());
    }

    private void finishRecovery() {
        if (loss.hasLostRows()) {
            loss.raiseWatermarkIfExpired();
            store.state.setCopiedEpoch(group.getId(), 0);
        } else if (copy != null) {
            copy.restoreCompletion();
        }
        if (loss.tryClearLoss()) {
            return;
        }
        LOG.info("Recovered group {} with {} rows copied from peers", group.getId(), mergedRowCount);
        state = store.state.hasLostRows(group.getId()) ? ReplicaState.SERVING_FROM_MEMORY : ReplicaState.SERVING;
        origin = Origin.EARLIER_INCARNATION;
        incarnations.rollbacks.recordRecovery(recovery);
        merges.resumePeers();
        scheduleTimer();
        onReady.run();
    }

    /** Returns whether rows of this disk may be given up, because enough peers have intact disks or the loss is accepted. */
    boolean canReplaceRows() {
        return recovery.hasEnoughIntactPeers() || loss.isLossAccepted();
    }

    /** A serving replica records the damage of files as repaired. */
    @Override
    public boolean needsDurableRows() {
        return store.findDamagedFile() != null;
    }

    /** The replica of a new group can answer reads before it is registered. */
    private boolean isStarting() {
        return !state.isServing() || !recovery.isRegistered() || isCopying();
    }

    @Override
    public void sendRequest(String peerId, RepairRequest.Builder request) {
        request.setGroupId(group.getId()).setGroupEpoch(group.getEpoch()).setStatus(createStatus());
        responder.sendToPeer(peerId, StorageMessage.newBuilder().setRepairRequest(request));
    }

    @Override
    public void onRowsMerged(int rowCount) {
        mergedRowCount += rowCount;
        repairedRowCounter.add(rowCount);
    }

    @Override
    public void onMergeEnded(Merge merge, boolean succeeded) {
        // A peer lowers a watermark in the future at its next start or write.
        boolean isUsable = succeeded
                && !store.purgePolicy.isPurgeUndecided(merge.getPeerUnpinnedSecond())
                && (store.acceptsLoss()
                        || !store.purgePolicy.isInFuture(
                                merge.getPeerWatermark().getSecond()));
        boolean isDurable = !store.writer.hasUnwrittenRowsToRead();
        boolean isFromServingPeer = isUsable && merge.wasPeerReady() && isDurable;
        boolean isPeerSuspect = merge.wasPeerSuspect()
                || (state == ReplicaState.RECOVERING && loss.isSecondBadDisk(merge.getPeerUnpinnedSecond()));
        if (isUsable && merge.scope.purpose() != Merge.Purpose.COPY) {
            recovery.recordMerge(merge, isPeerSuspect);
            if (!merge.wasPeerSuspect()) {
                incarnations.rollbacks.recordMerge(merge.peerId, isDurable);
            }
        }
        if (isFromServingPeer && handoff.recordMerge(merge.peerId, merge.getPeerWatermark())) {
            exchangeStatus();
        }
        boolean isProgress = !isPeerSuspect && (state == ReplicaState.RECOVERING ? isUsable : isFromServingPeer);
        if (isProgress && copy != null && isCopying() && state != ReplicaState.RECOVERING) {
            isProgress = copy.recordMerge(merge);
        }
        if (!isProgress) {
            merges.postponePeer(merge.peerId);
        }
        if (merge.hasTimedOut()) {
            merges.recordTimeout(merge.peerId);
        }
        advance();
    }

    @Override
    public void onIncarnationStarted(boolean lostRows) {
        if (lostRows) {
            requireMerges();
        }
        restartRecovery();
    }

    /** Merges a peer's status. Returns false if its message must be ignored. */
    private boolean learnStatus(String peerId, long groupEpoch, ReplicaStatus status) {
        if (!state.exchangesMessages()
                || !store.isOpen()
                || groupEpoch != group.getEpoch()
                || !peerIds.contains(peerId)
                || !status.getIncarnationsByNodeIdMap().keySet().containsAll(group.getReplicasList())) {
            return false;
        }
        merges.recordMessage(peerId);
        store.clocks.recordTime(peerId, status.getWallTimeMillis());
        misplacedRows.recordPeerStatus(peerId, status);
        // A reader follows an adopted lease, so adopting a peer's later ones too would drive the feed clock ahead.
        if (!knowsFeedHorizon() && !recovery.isRegisteredWith(peerId)) {
            store.feedHorizon.adoptLease(status.getFeedLeaseNanos());
        }
        store.feedHorizon.adoptGeneration(status.getFeedGeneration());
        store.state.raiseAcceptedLoss(group.getId(), status.getAcceptedLossNanos());
        incarnations.learnStatus(peerId, status);
        handoff.recordStatus(peerId, status.getHandoff());
        return true;
    }

    private ReplicaStatus createStatus() {
        HandoffStatus.Builder handoffStatus = isTrustedByPeers() ? handoff.createStatus() : HandoffStatus.newBuilder();
        ReplicaStatus.Builder status = ReplicaStatus.newBuilder()
                .setHandoff(handoffStatus.setRequestedIncarnation(needsHandoff() ? getIncarnation() : 0))
                .setWallTimeMillis(loop.wallTimeMillis())
                .setAcceptedLossNanos(store.state.getAcceptedLossNanos(group.getId()))
                .setFeedLeaseNanos(store.feedHorizon.getLeaseNanos())
                .setFeedGeneration(store.feedHorizon.getGeneration());
        misplacedRows.addToStatus(status);
        incarnations.addToStatus(status);
        return status.build();
    }

    private void announceIncarnation() {
        sendStatus(peerId -> !recovery.isRegisteredWith(peerId));
    }

    private void sendStatus(Predicate<String> isReceiver) {
        if (recovery.isAnnounced && state.exchangesMessages()) {
            peerIds.stream().filter(isReceiver).forEach(peerId -> sendRequest(peerId, RepairRequest.newBuilder()));
        }
    }

    private boolean isTrustedByPeers() {
        return state == ReplicaState.SERVING && store.isLoaded();
    }

    /** Returns a reply with this replica's state, and no result. */
    RepairReply.Builder createReply() {
        boolean isTrusted = isTrustedByPeers();
        return RepairReply.newBuilder()
                .setGroupId(group.getId())
                .setGroupEpoch(group.getEpoch())
                .setStatus(createStatus())
                .setRowCount(store.index.getRowCount(group.getId()))
                .setReady(isTrusted)
                .setHasCopied(isTrusted && copy != null && copy.isComplete() && !mayHaveLostRows())
                .setSuspect((!isTrusted && (!hasEarlierIncarnation() || loss.hasLostRows())) || mayHaveLostRows());
    }

    private void scheduleTimer() {
        timer.cancel();
        // Without space for their rows, merges fail only after reading them.
        boolean lacksSpace = store.isLoaded() && !store.writer.hasCapacity() && store.writer.getFailure() != null;
        long delayNanos = isStarting() && !lacksSpace
                ? RECOVERY_RETRY_NANOS
                : loop.random().nextLong(REPAIR_INTERVAL_NANOS / 2, REPAIR_INTERVAL_NANOS * 3 / 2);
        timer = loop.schedule(delayNanos, this::onTimer);
    }

    private void onTimer() {
        scheduleTimer();
        merges.resumePeers();
        if (incarnations.rollbacks.mayHaveLostRows()) {
            loss.raiseWatermarkIfExpired();
        }
        if (loss.isLossAccepted()) {
            incarnations.rollbacks.clearStarts();
        }
        if (!misplacedRows.isEmpty() || needsHandoff()) {
            exchangeStatus();
        }
        if (isStarting()) {
            announceIncarnation();
            advance();
        }
        if ((!isStarting() || mayHaveLostRows()) && isServing() && store.writer.getFailure() == null) {
            startMerge(handoff::needsMerge, Merge.Scope.RECOVERY);
            startMerge(_ -> true, Merge.Scope.REPAIR);
        }
    }
}
