package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.SliceSource;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.HandoffStatus;
import io.shunt.protocol.wire.RepairReply;
import io.shunt.protocol.wire.RepairRequest;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ReplicaStatus;
import io.shunt.protocol.wire.RowDigest;
import io.shunt.protocol.wire.RowPage;
import io.shunt.protocol.wire.RowQuery;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.store.PageReader;
import io.shunt.storage.store.ScanStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's membership in one replica group. Each start, and each loss of rows, begins a new incarnation, which
 * registers with its peers, then acknowledges writes and merges from them, and then answers reads and repairs in the
 * background. A peer makes an incarnation durable before it replies, and echoes it in its acknowledgements.
 */
final class GroupReplica implements Merge.Owner {
    static final long REPAIR_INTERVAL_NANOS = SECONDS.toNanos(10);

    private static final Logger LOG = LoggerFactory.getLogger(GroupReplica.class);
    private static final long RECOVERY_RETRY_NANOS = MILLISECONDS.toNanos(200);
    /** The low bits of an incarnation are random, so that two starts on one old disk differ. */
    static final int NONCE_BITS = 36;

    ReplicaGroup group;

    private final NodeContext context;
    private final EventLoop loop;
    private final ScanStore store;
    private final PageReader reader;
    private final Runnable onReady;
    private final int ownIndex;
    private final IncarnationHistory history;
    private final RollbackQuorum rollbacks;
    private final LongAdder repairedRowCounter;
    private final List<NavigableMap<Long, RowDigest>> mergedDigestsByPeer = new ArrayList<>();
    /** The latest request of each peer that awaits a durable state. */
    private final NavigableMap<Integer, RepairRequest> deferredRequests = new TreeMap<>();

    private Recovery recovery;
    private Handoff handoff;
    /** 0 while a replica without state asks whether its peers remember an earlier incarnation. */
    private long incarnation;

    private boolean announced;
    private boolean ready;
    private boolean suspect;
    /** Whether the group was just added, and neither this disk nor any peer so far knows an earlier incarnation. */
    private boolean isNewGroup;

    /** Whether the disk had an incarnation when the store was opened. */
    private boolean hasState;

    /** Whether the replica became ready with the rows that it had lost in memory, and its state files still record the loss. */
    private boolean hasUnwrittenRepair;

    private boolean isClosed;
    /** Whether the topology is from before the group grew. Its smaller quorums would miss confirmed rows. */
    private boolean isOutdated;

    /** The replicas, this one included, that have rows which sweeps cannot find, as a bit mask. */
    private int replicasWithMisplacedRows;
    /** The replicas of all groups in this node's topology, which later ones never reduce. */
    private int totalReplicaCount;

    private long mergedRowCount;
    private @Nullable Merge merge;
    private int lastPeerIndex;
    /** The peers that were suspect or whose merge failed since the last timer, as a bit mask. */
    private int failedPeers;

    private Cancellable timer = () -> {};

    GroupReplica(NodeContext context, ScanStore store, PageReader reader, ReplicaGroup group, Runnable onReady) {
        this.context = context;
        this.loop = context.loop();
        this.store = store;
        this.reader = reader;
        this.group = group;
        this.onReady = onReady;
        this.ownIndex = group.getReplicasList().indexOf(context.nodeId());
        this.history = store.state.getHistory(group.getId());
        this.rollbacks = store.state.getRollbacks(group.getId());
        this.lastPeerIndex = ownIndex;
        this.recovery = new Recovery(group, loop.nanoTime(), /* isJoining= */ false, /* hasRestarted= */ false);
        this.handoff = new Handoff(group);
        this.repairedRowCounter = context.metrics().getCounter("storage_repaired_rows_total");
        group.getReplicasList().forEach(_ -> mergedDigestsByPeer.add(new TreeMap<>()));
    }

    /**
     * Starts a new incarnation on a store that was just opened, or for a group that was just learned.
     *
     * @param isStarted whether the catalog has recorded that the group has served
     * @param isAdded whether the group was just added, so that a lack of state is expected
     */
    void open(boolean isStarted, boolean isAdded) {
        isOutdated = !store.acceptsLoss() && history.hasServedLargerGroup(group.getReplicasCount(), ownIndex);
        if (isOutdated) {
            return;
        }
        history.initialize(group.getReplicasCount(), ownIndex);
        rollbacks.recordStart(ownIndex);
        if (store.acceptsLoss()) {
            rollbacks.clearStarts();
        }
        hasState = getIncarnations().get(ownIndex) != 0;
        isNewGroup = isAdded && !isStarted && !hasState;
        if (hasState) {
            startIncarnation();
            return;
        }
        // Peers with empty disks remember no earlier incarnation, so only the catalog can reveal this loss.
        if (isStarted) {
            store.state.setJoining(group.getId());
        }
        suspect = true;
        restartRecovery();
    }

    /**
     * Compares the disk with what an earlier process of this node reported.
     *
     * @param lacksCommits whether that process had a longer log than this one found
     */
    void learnWitnessedIncarnation(long witnessedIncarnation, boolean lacksCommits) {
        history.addIncarnation(ownIndex, witnessedIncarnation);
        boolean isRolledBack = lacksCommits && history.isRestoredIncarnation(witnessedIncarnation);
        if (isRolledBack || history.hasForgottenIncarnation(ownIndex)) {
            LOG.warn("This disk is older than what the node last reported for group {}", group.getId());
            startIncarnation(/* lostRows= */ true);
        }
        if (isRolledBack) {
            rollbacks.recordOwnRollback(witnessedIncarnation, /* isLate= */ false);
        }
    }

    void recordStartPosition() {
        rollbacks.recordStartPosition(store.getStartPosition());
    }

    /** Handles a coordinator's record of a commit of {@code commitIncarnation} beyond the log that this process found. */
    void learnMissingCommit(long commitIncarnation) {
        learnRollback(commitIncarnation, /* isLate= */ ready);
    }

    /** Detects a rollback from which an earlier process may have recovered without knowing of it. */
    void checkEarlierCommit(long commitIncarnation, long logPosition) {
        if (rollbacks.wasCommitMissing(commitIncarnation, logPosition)) {
            learnRollback(commitIncarnation, /* isLate= */ true);
        }
    }

    private void learnRollback(long commitIncarnation, boolean isLate) {
        if (rollbacks.getOwnIncarnation() >= commitIncarnation || !history.isRestoredIncarnation(commitIncarnation)) {
            return;
        }
        LOG.warn("This disk was older than what the node last acknowledged for group {}", group.getId());
        rollbacks.recordOwnRollback(commitIncarnation, isLate);
        if (!isLate) {
            startIncarnation(/* lostRows= */ true);
        }
        checkForLostRows();
        exchangeStatus();
    }

    /** Continues a ready replica under {@code grownGroup}. It keeps answering reads, and acknowledges once it has registered again. */
    void growGroup(ReplicaGroup grownGroup) {
        group = grownGroup;
        while (mergedDigestsByPeer.size() < group.getReplicasCount()) {
            mergedDigestsByPeer.add(new TreeMap<>());
        }
        history.initialize(group.getReplicasCount(), ownIndex);
        store.state.markDirty();
        deferredRequests.clear();
        restartRecovery();
        ready = true;
    }

    /** Ends the membership, because a recovered catalog has removed or redefined the group. */
    void close() {
        isClosed = true;
        restartRecovery();
        timer.cancel();
    }

    /** While any replica has misplaced rows, all refuse reads, because the rows may belong to this group's stations. */
    void setMisplacedRows(boolean hasMisplacedRows, int newTotalReplicaCount) {
        boolean hasChanged =
                hasMisplacedRows != hasMisplacedRows(ownIndex) || newTotalReplicaCount != totalReplicaCount;
        totalReplicaCount = newTotalReplicaCount;
        recordMisplacedRows(ownIndex, hasMisplacedRows);
        if (hasChanged) {
            exchangeStatus();
        }
    }

    /** Sends this replica's status to every peer, which replies with its own. */
    void exchangeStatus() {
        if (announced) {
            sendStatus(_ -> true);
        }
    }

    /** Stops answering until peers confirm this incarnation again. They reply only to the node's current address. */
    void restartRecovery() {
        cancelMerge();
        boolean isJoining = ownIndex == group.getReplicasCount() - 1 && store.state.isJoining(group.getId());
        recovery = new Recovery(group, loop.nanoTime(), isJoining, hasState);
        handoff = new Handoff(group);
        mergedDigestsByPeer.forEach(Map::clear);
        announced = false;
        ready = false;
        mergedRowCount = 0;
        scheduleTimer();
        advance();
    }

    long getIncarnation() {
        return incarnation;
    }

    List<Long> getIncarnations() {
        return history.getHighestIncarnations();
    }

    boolean hasState() {
        return hasState;
    }

    boolean canAcknowledge() {
        return store.isOpen() && announced && incarnation != 0 && recovery.isRegistered();
    }

    boolean isReady() {
        return ready && store.isLoaded();
    }

    boolean hasUnwrittenRepair() {
        return hasUnwrittenRepair;
    }

    boolean canAnswerReads() {
        return isReady() && replicasWithMisplacedRows == 0 && !mayHaveLostRows();
    }

    /** Returns whether a ready replica must first merge from a further peer, which may have the only copy of a commit. */
    boolean mayHaveLostRows() {
        return rollbacks.mayHaveLostRows(group) && !isLossAccepted();
    }

    String describeRecovery() {
        if (isOutdated) {
            return ("group %d had more replicas than the catalog's %d, which may have confirmed scans that this disk lacks; "
                            + "restore the catalog that had them, or create the file scans/%s and restart to accept the loss")
                    .formatted(group.getId(), group.getReplicasCount(), ScanStore.ACCEPT_LOSS_FILE_NAME);
        }
        String damagedFile = store.findDamagedFile();
        if (hasLostRows() && recovery.isWriteQuorumSuspect()) {
            return ("group %d may have lost confirmed scans: %s, and too few other replicas are intact; "
                            + "create the file scans/%s and restart to accept the loss")
                    .formatted(
                            group.getId(),
                            damagedFile == null
                                    ? "this disk is empty or old"
                                    : "file " + damagedFile + " is corrupt, missing or unreadable",
                            ScanStore.ACCEPT_LOSS_FILE_NAME);
        }
        return "recovering group %d: %s; %d rows are copied and about %d remain"
                .formatted(
                        group.getId(),
                        recovery.describeProgress(),
                        mergedRowCount,
                        merge == null ? 0 : merge.countMissingRows());
    }

    boolean isBusy(RowQuery query) {
        return isReady() && reader.isBusy(query);
    }

    /** Calls {@code onPage} once, with null if the page cannot be read. */
    void readPage(RowQuery query, SliceSource.@Nullable RowVisitor visitor, Consumer<@Nullable RowPage> onPage) {
        readInIncarnation(query, onRead -> reader.read(group.getId(), addStationNames(query), visitor, onRead), onPage);
    }

    private RowQuery addStationNames(RowQuery query) {
        return query.toBuilder().addAllStationNames(group.getStationsList()).build();
    }

    /** A cursor is valid only in the incarnation that issued it, because it points into that incarnation's cache or segments. */
    private void readInIncarnation(
            RowQuery query, Consumer<Consumer<@Nullable RowPage>> startRead, Consumer<@Nullable RowPage> onPage) {
        long readIncarnation = incarnation;
        if (!store.isLoaded()
                || incarnation == 0
                || (query.hasCursor() && query.getCursor().getIncarnation() != incarnation)) {
            onPage.accept(null);
            return;
        }
        startRead.accept(page -> {
            if (page == null || !store.isLoaded() || incarnation != readIncarnation) {
                onPage.accept(null);
            } else if (page.hasNextCursor()) {
                onPage.accept(page.toBuilder()
                        .setNextCursor(page.getNextCursor().toBuilder().setIncarnation(incarnation))
                        .build());
            } else {
                onPage.accept(page);
            }
        });
    }

    void onRequest(String senderId, RepairRequest request) {
        int peerIndex = learnStatus(senderId, request.getStatus());
        if (peerIndex >= 0) {
            deferredRequests.put(peerIndex, request);
            if (announced
                    && isStarting()
                    && request.getRequestId() == 0
                    && request.getIncarnations(ownIndex) != incarnation) {
                // The peer has just started, so it missed the announcement.
                sendRequest(peerIndex, RepairRequest.newBuilder());
            }
            advance();
        }
    }

    void onReply(String senderId, RepairReply reply) {
        int peerIndex = learnStatus(senderId, reply.getStatus());
        if (peerIndex < 0 || reply.getIncarnations(ownIndex) != incarnation) {
            return;
        }
        recovery.recordRegistration(peerIndex, reply.getSuspect());
        if (merge != null && merge.peerIndex == peerIndex) {
            merge.onReply(reply);
        }
        advance();
    }

    /** Takes every step whose conditions hold. */
    void advance() {
        if (isClosed || isOutdated || !store.isOpen() || !store.state.isSaved()) {
            return;
        }
        while (!deferredRequests.isEmpty()) {
            Map.Entry<Integer, RepairRequest> entry = deferredRequests.pollFirstEntry();
            answerRequest(entry.getKey(), entry.getValue());
        }
        if (!announced) {
            announced = true;
            announceIncarnation();
        }
        if (incarnation == 0 && (isNewGroup ? recovery.knowsEarlierIncarnations() : recovery.canStartIncarnation())) {
            startIncarnation();
            return;
        }
        if (hasUnwrittenRepair && isReady()) {
            if (canClearLoss()) {
                store.state.setLostRows(group.getId(), false);
            } else {
                hasUnwrittenRepair = store.state.hasLostRows(group.getId());
            }
        }
        if (incarnation == 0 || !store.isLoaded()) {
            return;
        }
        if (ready) {
            continueHandoffs();
            return;
        }
        if (tryCompleteHandoff()) {
            finishRecovery();
            return;
        }
        if (merge != null) {
            return;
        }
        if (store.findDamagedFile() != null || isLossAccepted()) {
            recovery.requireMergeQuorum();
        }
        boolean lostRows = hasLostRows() && !isLossAccepted();
        // A first incarnation has acknowledged nothing, so no read quorum relies on it for any row.
        if (!isNewGroup && !(recovery.isComplete(lostRows, loop.nanoTime()) && tryInheritWatermark(lostRows))) {
            startMerge(peerIndex -> recovery.needsMerge(peerIndex, lostRows) && (failedPeers & (1 << peerIndex)) == 0);
        } else {
            finishRecovery();
        }
    }

    private void continueHandoffs() {
        if (merge == null && store.writer.getFailure() == null) {
            findNextPeer(peerIndex -> handoff.needsMerge(peerIndex) && (failedPeers & (1 << peerIndex)) == 0)
                    .ifPresent(this::startMergeFrom);
        }
    }

    private boolean tryCompleteHandoff() {
        long watermarkSecond = handoff.getWatermarkSecond();
        if (!recovery.isRegistered()
                || !handoff.isComplete(ownIndex, incarnation)
                || (watermarkSecond > store.state.getWatermarkSecond()
                        && store.purgePolicy.isPremature(watermarkSecond))) {
            return false;
        }
        cancelMerge();
        store.raiseWatermark(watermarkSecond);
        return true;
    }

    /** Returns whether the recovery has to wait for free space. */
    private boolean needsHandoff() {
        return !ready
                && store.isLoaded()
                && store.writer.getFailure() != null
                && (!store.writer.hasCapacity() || needsDurableRows());
    }

    private void finishRecovery() {
        if (canClearLoss()) {
            store.state.setLostRows(group.getId(), false);
        } else {
            LOG.info("Recovered group {} with {} rows copied from peers", group.getId(), mergedRowCount);
            ready = true;
            hasUnwrittenRepair = store.state.hasLostRows(group.getId());
            rollbacks.recordRecovery(group, recovery);
            suspect = false;
            failedPeers = 0;
            isNewGroup = false;
            scheduleTimer();
            onReady.run();
        }
    }

    private boolean canClearLoss() {
        return store.state.hasLostRows(group.getId()) && !store.writer.hasUnwrittenRowsToRead();
    }

    /**
     * This disk may be old without knowing it, so it cannot vouch for rows that its merged peers have purged. Returns false
     * if their retention has not ended, and a further peer may still have them.
     */
    private boolean tryInheritWatermark(boolean lostRows) {
        long watermarkSecond = recovery.getSupportedWatermarkSecond(lostRows);
        if (watermarkSecond > store.state.getWatermarkSecond() && store.purgePolicy.isPremature(watermarkSecond)) {
            if (store.acceptsLoss()) {
                return true;
            }
            if (recovery.hasUnmergedPeer()) {
                return false;
            }
        }
        store.raiseWatermark(watermarkSecond);
        return true;
    }

    /** Returns whether rows of this disk may be given up, because enough peers have intact disks or the loss is accepted. */
    boolean canReplaceRows() {
        return recovery.hasEnoughIntactPeers() || isLossAccepted();
    }

    /** A ready replica records the damage of files as repaired. */
    @Override
    public boolean needsDurableRows() {
        return store.findDamagedFile() != null;
    }

    /** Also true for a ready replica whose replaced rows wait in memory for a full disk. */
    private boolean hasLostRows() {
        return store.state.hasLostRows(group.getId()) || store.findDamagedFile() != null;
    }

    /** Returns whether the operator has accepted the loss, or every row from before this recovery has expired. */
    private boolean isLossAccepted() {
        return store.acceptsLoss()
                || recovery.getElapsedNanos(loop.nanoTime())
                        > MILLISECONDS.toNanos(store.window.getRetentionMillis() + RetentionWindow.MAX_FUTURE_MILLIS);
    }

    /** The replica of a new group can answer reads before it is registered. */
    private boolean isStarting() {
        return !ready || !recovery.isRegistered();
    }

    @Override
    public void sendRequest(int peerIndex, RepairRequest.Builder request) {
        request.setGroupId(group.getId())
                .clearIncarnations()
                .addAllIncarnations(getIncarnations())
                .setStatus(createStatus());
        send(peerIndex, StorageMessage.newBuilder().setRepairRequest(request));
    }

    @Override
    public void onRowsMerged(int rowCount) {
        mergedRowCount += rowCount;
        repairedRowCounter.add(rowCount);
    }

    @Override
    public void onMergeEnded(Merge endedMerge, boolean succeeded) {
        merge = null;
        // A peer lowers a watermark in the future at its next start or write.
        boolean isUsable = succeeded
                && (store.acceptsLoss() || !store.purgePolicy.isInFuture(endedMerge.getPeerWatermarkSecond()));
        if (isUsable) {
            recovery.recordMerge(endedMerge);
        }
        if (isUsable && !endedMerge.wasPeerSuspect()) {
            rollbacks.recordMerge(endedMerge.peerIndex, /* isDurable= */ !store.writer.hasUnwrittenRowsToRead());
        }
        boolean countsForHandoff = isUsable && endedMerge.wasPeerReady() && !store.writer.hasUnwrittenRowsToRead();
        if (countsForHandoff && handoff.recordMerge(endedMerge)) {
            exchangeStatus();
        }
        if (!isUsable || endedMerge.wasPeerSuspect() || (ready && !countsForHandoff)) {
            failedPeers |= 1 << endedMerge.peerIndex;
        }
        advance();
    }

    private void startIncarnation() {
        startIncarnation(history.hasForgottenIncarnation(ownIndex));
    }

    private void startIncarnation(boolean lostRows) {
        if (lostRows) {
            isNewGroup = false;
            store.state.setLostRows(group.getId(), true);
        }
        long counter = (getIncarnations().get(ownIndex) >>> NONCE_BITS) + 1;
        incarnation = (counter << NONCE_BITS) | loop.random().nextLong(1L << NONCE_BITS);
        history.addOwnIncarnation(ownIndex, incarnation, lostRows);
        store.state.markDirty();
        restartRecovery();
    }

    /** Merges a peer's status, and returns its index, or -1 if its message must be ignored. */
    private int learnStatus(String senderId, ReplicaStatus status) {
        int peerIndex = group.getReplicasList().indexOf(senderId);
        if (peerIndex < 0
                || peerIndex == ownIndex
                || isOutdated
                || !store.isOpen()
                || status.getRecentIncarnationsCount()
                        != history.getRecentIncarnations().size()) {
            return -1;
        }
        store.clocks.recordTime(senderId, status.getWallTimeMillis());
        // A peer whose topology is from a stale catalog replica takes the rows of later groups as misplaced.
        if (status.getTotalReplicaCount() >= totalReplicaCount) {
            recordMisplacedRows(peerIndex, status.getHasMisplacedRows());
        }
        if (history.addRecentIncarnations(status.getRecentIncarnationsList())) {
            store.state.markDirty();
        }
        rollbacks.recordPeerRollback(peerIndex, status.getRolledBackIncarnation());
        checkForLostRows();
        handoff.recordStatus(peerIndex, status.getHandoff());
        return peerIndex;
    }

    private void checkForLostRows() {
        rollbacks.markLostQuorum(group);
        rollbacks.invalidateEarlierMerges();
        if (history.hasForgottenIncarnation(ownIndex)) {
            startIncarnation();
        }
    }

    private void recordMisplacedRows(int replicaIndex, boolean hasMisplacedRows) {
        if (hasMisplacedRows != hasMisplacedRows(replicaIndex)) {
            replicasWithMisplacedRows ^= 1 << replicaIndex;
        }
    }

    private boolean hasMisplacedRows(int replicaIndex) {
        return (replicasWithMisplacedRows & (1 << replicaIndex)) != 0;
    }

    private ReplicaStatus createStatus() {
        HandoffStatus.Builder handoffStatus = isRecovered() ? handoff.createStatus() : HandoffStatus.newBuilder();
        return ReplicaStatus.newBuilder()
                .setHandoff(handoffStatus.setRequestedIncarnation(needsHandoff() ? incarnation : 0))
                .setWallTimeMillis(loop.wallTimeMillis())
                .addAllRecentIncarnations(history.getRecentIncarnations())
                .setHasMisplacedRows(hasMisplacedRows(ownIndex))
                .setTotalReplicaCount(totalReplicaCount)
                .setRolledBackIncarnation(rollbacks.getReportedIncarnation())
                .build();
    }

    private void announceIncarnation() {
        sendStatus(peerIndex -> !recovery.isRegisteredWith(peerIndex));
    }

    private void sendStatus(IntPredicate isReceiver) {
        for (int peerIndex = 0; peerIndex < group.getReplicasCount(); peerIndex++) {
            if (peerIndex != ownIndex && isReceiver.test(peerIndex)) {
                sendRequest(peerIndex, RepairRequest.newBuilder());
            }
        }
    }

    /** Digests omit the rows in memory, so a peer cannot recover them from this replica. */
    private boolean isRecovered() {
        return isReady() && !hasUnwrittenRepair;
    }

    private void answerRequest(int peerIndex, RepairRequest request) {
        boolean isRecovered = isRecovered();
        RepairReply.Builder reply = RepairReply.newBuilder()
                .setGroupId(group.getId())
                .addAllIncarnations(getIncarnations())
                .setStatus(createStatus())
                .setRequestId(request.getRequestId())
                .setReady(isRecovered)
                .setSuspect((!isRecovered && (suspect || hasLostRows())) || mayHaveLostRows());
        if (request.hasRowQuery()) {
            RowQuery query = request.getRowQuery();
            readInIncarnation(
                    query, onRead -> reader.readForMerge(group.getId(), addStationNames(query), onRead), page -> {
                        if (page != null) {
                            reply.setRowPage(page);
                        }
                        sendReply(peerIndex, reply);
                    });
            return;
        }
        if (store.isLoaded() && request.hasDigestQuery()) {
            reply.setDigestPage(Digests.answerQuery(
                    store.index.getBuckets(group.getId()), request.getDigestQuery(), loop.nanoTime()));
        }
        sendReply(peerIndex, reply);
    }

    private void sendReply(int peerIndex, RepairReply.Builder reply) {
        reply.setWatermarkSecond(store.state.getWatermarkSecond());
        send(peerIndex, StorageMessage.newBuilder().setRepairReply(reply));
    }

    /** Sends replies to the topology's address too, so that a replaced node that is still running cannot register. */
    private void send(int peerIndex, StorageMessage.Builder message) {
        context.network()
                .getPeer(group.getReplicas(peerIndex))
                .send(Envelope.newBuilder().setStorage(message).build());
    }

    /** Starts a merge with the next eligible peer in round-robin order. */
    private void startMerge(IntPredicate isEligible) {
        findNextPeer(isEligible).ifPresent(peerIndex -> {
            lastPeerIndex = peerIndex;
            startMergeFrom(peerIndex);
        });
    }

    private OptionalInt findNextPeer(IntPredicate isEligible) {
        return IntStream.rangeClosed(1, group.getReplicasCount())
                .map(step -> (lastPeerIndex + step) % group.getReplicasCount())
                .filter(peerIndex -> peerIndex != ownIndex && isEligible.test(peerIndex))
                .findFirst();
    }

    private void startMergeFrom(int peerIndex) {
        boolean includesAllSeconds = !ready || handoff.needsMerge(peerIndex);
        handoff.recordMergeStart(includesAllSeconds);
        merge = new Merge(
                loop,
                store,
                reader,
                this,
                group.getId(),
                peerIndex,
                includesAllSeconds,
                mergedDigestsByPeer.get(peerIndex));
        merge.start();
    }

    private void cancelMerge() {
        if (merge != null) {
            merge.cancel();
            merge = null;
        }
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
        failedPeers = 0;
        if (isLossAccepted()) {
            rollbacks.clearStarts();
        }
        if (replicasWithMisplacedRows != 0 || needsHandoff()) {
            exchangeStatus();
        }
        if (isStarting()) {
            if (announced) {
                announceIncarnation();
            }
            advance();
        } else if (merge == null && store.isLoaded() && store.writer.getFailure() == null) {
            startMerge(_ -> true);
        }
    }
}
