package io.shunt.storage;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.ScanSource;
import io.shunt.protocol.SliceSource;
import io.shunt.protocol.SliceSource.RowVisitor;
import io.shunt.protocol.Topology;
import io.shunt.protocol.TopologyPinner;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.IntakeHealth;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.RetentionReport;
import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.protocol.wire.WriteBatch;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.OverlayDisk;
import io.shunt.storage.store.FileThresholds;
import io.shunt.storage.store.HistoryReader;
import io.shunt.storage.store.PageReader;
import io.shunt.storage.store.ScanStore;
import io.shunt.storage.store.Scrubber;
import io.shunt.storage.store.SliceSplitter;
import io.shunt.storage.store.StoredStation;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The scan storage of an intake node, for every replica group that it belongs to. */
public final class ScanReplica implements Component, ScanSource, SliceSource {
    private static final Logger LOG = LoggerFactory.getLogger(ScanReplica.class);

    private final NodeContext context;
    private final TopologyPinner pinner;
    private final EpochGate epochGate;
    private final DiskMonitor diskMonitor;
    private final ScanStore store;
    private final PageReader reader;
    private final Scrubber scrubber;
    private final RollbackDetector rollbackDetector;
    private final StationCheck stationCheck;
    private final UtilizationMeter utilizationMeter;
    private final WriteHandler writeHandler;
    private final ReadHandler readHandler;
    private final HistoryHandler historyHandler;
    private final Map<Integer, GroupReplica> replicaByGroupId = new TreeMap<>();
    /** Every group of {@link #topology}. */
    private final Map<Integer, ReplicaGroup> groupById = new LinkedHashMap<>();

    private @Nullable String address;
    /** The latest topology, until the first pin of this process. */
    private @Nullable Topology unpinnedTopology;
    /** Empty until the node has a topology from the catalog. */
    private Topology topology = new Topology(ClusterState.getDefaultInstance());

    private boolean hasRuleVersion;

    /** Creates a replica whose scrubber shares {@code readExecutor}. */
    public ScanReplica(
            NodeContext context,
            TopologyPinner pinner,
            Disk baseDisk,
            BackgroundExecutor writeExecutor,
            BackgroundExecutor readExecutor) {
        this(context, pinner, baseDisk, FileThresholds.DEFAULT, writeExecutor, readExecutor, readExecutor);
    }

    /** Creates a replica whose reads of decision records share {@code readExecutor}. */
    public ScanReplica(
            NodeContext context,
            TopologyPinner pinner,
            Disk baseDisk,
            FileThresholds thresholds,
            BackgroundExecutor writeExecutor,
            BackgroundExecutor readExecutor,
            BackgroundExecutor scrubExecutor) {
        this(context, pinner, baseDisk, thresholds, writeExecutor, readExecutor, scrubExecutor, readExecutor);
    }

    /**
     * Creates a replica that touches {@code baseDisk} only from the executors.
     *
     * @param baseReadExecutor separate from {@code baseWriteExecutor}, so that a slow sync delays no read
     * @param scrubExecutor separate too, because it reads whole tables
     * @param historyExecutor reads the decision records. A read fails if its segment is deleted meanwhile, and another replica is asked
     */
    public ScanReplica(
            NodeContext context,
            TopologyPinner pinner,
            Disk baseDisk,
            FileThresholds thresholds,
            BackgroundExecutor baseWriteExecutor,
            BackgroundExecutor baseReadExecutor,
            BackgroundExecutor scrubExecutor,
            BackgroundExecutor historyExecutor) {
        this.diskMonitor =
                new DiskMonitor(context.loop(), baseDisk, baseWriteExecutor, baseReadExecutor, scrubExecutor);
        BackgroundExecutor writeExecutor = diskMonitor.writeExecutor;
        BackgroundExecutor readExecutor = diskMonitor.readExecutor;
        this.context = context;
        this.pinner = pinner;
        this.epochGate = new EpochGate(pinner);
        var disk = new OverlayDisk(baseDisk);
        this.store =
                new ScanStore(context, pinner, disk, thresholds, writeExecutor, readExecutor, new ScanStore.Listener() {
                    @Override
                    public void onOpened() {
                        if (topology.getEpoch() > 0) {
                            store.updateRetention(topology);
                        }
                        replicaByGroupId.values().forEach(replica -> openReplica(replica, /* wasAbsent= */ false));
                        checkStoredGroups();
                    }

                    @Override
                    public void onStationsChanged(Set<StoredStation> stations) {
                        stationCheck.checkChange(stations, topology);
                    }

                    @Override
                    public void checkStartPosition(Runnable onChecked) {
                        rollbackDetector.runAfterCheck(onChecked);
                    }

                    @Override
                    public void onCommit() {
                        rollbackDetector.reportProgress();
                        for (GroupReplica replica : replicaByGroupId.values()) {
                            if (replica.getState() == ReplicaState.SERVING_FROM_MEMORY) {
                                replica.advance();
                            }
                        }
                    }

                    @Override
                    public void onProgress() {
                        replicaByGroupId.values().forEach(GroupReplica::advance);
                        dismissDamageOfFormerGroups();
                        scrubber.verifyTables();
                    }

                    @Override
                    public boolean requestRowReplacement() {
                        replicaByGroupId.values().forEach(GroupReplica::exchangeStatus);
                        return topology.getEpoch() > 0
                                && streamRecoveringReplicas().allMatch(GroupReplica::canReplaceRows);
                    }

                    @Override
                    public boolean isSpare() {
                        return replicaByGroupId.isEmpty()
                                && store.state.getGroupIds().stream().allMatch(ScanReplica.this::hasLeftGroup);
                    }

                    @Override
                    public void afterWaiters() {
                        writeHandler.sendReplies();
                    }
                });
        Metrics metrics = context.metrics();
        this.reader = new PageReader(store, disk, readExecutor, metrics);
        this.readHandler = new ReadHandler(store, this::findReadableReplica);
        this.historyHandler = new HistoryHandler(
                context, store, new HistoryReader(store, disk, historyExecutor), this::findReadableReplica);
        this.scrubber = new Scrubber(context, store, disk, diskMonitor.scrubExecutor);
        this.rollbackDetector = new RollbackDetector(context, store, replicaByGroupId.values());
        this.stationCheck = new StationCheck(context.nodeId(), store, replicaByGroupId.values());
        this.utilizationMeter = new UtilizationMeter(context.loop());
        this.writeHandler = new WriteHandler(
                store,
                replicaByGroupId,
                () -> streamRecoveringReplicas().findAny().isPresent(),
                rollbackDetector::recordAcknowledgement,
                utilizationMeter,
                metrics);
        metrics.registerGauge(
                "storage_recovering_groups", () -> streamRecoveringReplicas().count());
        metrics.registerGauge(
                "storage_copying_groups",
                () -> listCopies().stream()
                        .filter(copy -> !copy.getIsComplete())
                        .count());
        metrics.registerGauge(
                "storage_copy_remaining_rows",
                () -> listCopies().stream()
                        .mapToLong(GroupCopyProgress::getRemainingRowCount)
                        .sum());
    }

    /** Sets the node's CPU quota, against which the replica reports its utilization to writers. */
    public void setCpuCores(double cores) {
        utilizationMeter.setCpuCores(cores);
    }

    @Override
    public void start() {
        store.start();
        scrubber.scheduleNextSegment();
        diskMonitor.start(store::findNewestFileName);
    }

    /** The cluster file's groups and retention may differ from the catalog's, so epoch 0 supplies only the address. */
    @Override
    public void onTopology(Topology newTopology) {
        Member member = newTopology.findMember(context.nodeId());
        String newAddress = member == null ? "" : member.getAddress();
        if (address != null && !address.equals(newAddress)) {
            LOG.warn("The topology moved this node from address={} to address={}", address, newAddress);
            replicaByGroupId.values().forEach(GroupReplica::onAddressChanged);
        }
        address = newAddress;
        if (newTopology.getEpoch() == 0) {
            return;
        }
        if (topology.getEpoch() > 0) {
            applyTopology(newTopology);
            return;
        }
        // An earlier process may have known a later epoch of a group, which an old or empty disk has forgotten.
        boolean isFirst = unpinnedTopology == null;
        unpinnedTopology = newTopology;
        if (isFirst) {
            pinner.pinTopology(() -> {
                applyTopology(requireNonNull(unpinnedTopology));
                unpinnedTopology = null;
            });
        }
    }

    private void applyTopology(Topology newTopology) {
        Topology previous = topology;
        topology = newTopology;
        store.updateRetention(topology);
        store.copyThrottle.setTopology(topology);
        store.state.raiseFormatVersion();
        if (!topology.getState().getGroupsList().equals(previous.getState().getGroupsList())) {
            updateReplicas(previous);
            store.setOnlyReplica(
                    replicaByGroupId.values().stream().anyMatch(replica -> replica.group.getReplicasCount() == 1));
            checkStoredGroups();
        }
        stationCheck.updateReplicas(topology);
        List<String> coordinatorIds = topology.getLoops().stream()
                .filter(loop -> loop.getRole() == NodeRole.COORDINATOR)
                .map(Member::getId)
                .toList();
        rollbackDetector.setCoordinatorIds(coordinatorIds, topology);
        Set<String> peerIds = new HashSet<>(coordinatorIds);
        replicaByGroupId.values().forEach(replica -> peerIds.addAll(GroupChanges.listParticipants(replica.group)));
        store.clocks.retainNodes(peerIds);
        rollbackDetector.setWitnessIds(topology.getMembers(NodeRole.CATALOG).stream()
                .map(Member::getId)
                .toList());
        if (previous.getEpoch() == 0) {
            rollbackDetector.start(topology.getMembers(NodeRole.INTAKE).size());
        }
    }

    private void updateReplicas(Topology previous) {
        groupById.clear();
        topology.getState().getGroupsList().forEach(group -> groupById.put(group.getId(), group));
        for (GroupReplica replica : List.copyOf(replicaByGroupId.values())) {
            ReplicaGroup group = groupById.get(replica.group.getId());
            if (group == null || !replica.tryReconfigure(group)) {
                replicaByGroupId.remove(replica.group.getId());
                replica.retire();
            }
        }
        for (ReplicaGroup group : groupById.values()) {
            if (!replicaByGroupId.containsKey(group.getId())
                    && GroupChanges.listParticipants(group).contains(context.nodeId())) {
                var replica = new GroupReplica(context, store, reader, pinner, group, this::onReplicaReady);
                replicaByGroupId.put(group.getId(), replica);
                if (store.isOpen()) {
                    ReplicaGroup earlier = previous.findGroup(group.getStations(0));
                    openReplica(
                            replica,
                            earlier != null && !earlier.getReplicasList().contains(context.nodeId()));
                }
            }
        }
    }

    /** {@code wasAbsent} is true if this process knew the group without this node, so that no earlier one has joined. */
    private void openReplica(GroupReplica replica, boolean wasAbsent) {
        boolean isStarted = topology.isGroupStarted(replica.group.getId());
        replica.open(
                isStarted,
                (wasAbsent && GroupChanges.isJoining(replica.group, context.nodeId()))
                        || (!isStarted && topology.isGroupEmpty(replica.group.getId())));
        rollbackDetector.checkReplica(replica);
    }

    /** The rows of a group that this node has left are safe elsewhere once no change of that group is pending. */
    private void checkStoredGroups() {
        Set<Integer> deletableGroupIds = new HashSet<>();
        for (int groupId : store.isOpen() ? store.state.getGroupIds() : Set.<Integer>of()) {
            ReplicaGroup group = groupById.get(groupId);
            if (group != null && stationCheck.hasLeftGroup(group)) {
                store.state.setEpoch(groupId, group.getEpoch());
                store.state.setLostRows(groupId, false);
                if (!group.hasChange()) {
                    deletableGroupIds.add(groupId);
                }
            }
        }
        stationCheck.checkStore(topology);
        store.retiredSegments.setGroupIds(stationCheck.getFailure() == null ? deletableGroupIds : Set.of());
        dismissDamageOfFormerGroups();
    }

    /** No quorum relies on those rows. If the node joined a group again, its peers would count it as a lost disk. */
    private void dismissDamageOfFormerGroups() {
        if (store.isLoaded() && topology.getEpoch() > 0 && store.findDamagedFile() != null) {
            onReplicaReady();
        }
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (sender.getTokenHash() != null) {
            return;
        }
        rollbackDetector.recordSender(sender);
        if (envelope.hasCatalog()) {
            hasRuleVersion |=
                    envelope.getCatalog().getAnnouncement().getPosition().getActiveVersion() > 0;
        }
        StorageMessage message = envelope.getStorage();
        if (!hasLaterEpoch(message)
                || !epochGate.tryDefer(message.getSerializedSize(), () -> handleMessage(sender, message))) {
            handleMessage(sender, message);
        }
    }

    private boolean hasLaterEpoch(StorageMessage message) {
        for (WriteBatch batch : message.getWriteRequest().getBatchesList()) {
            if (isLaterEpoch(batch.getGroupId(), batch.getGroupEpoch())) {
                return true;
            }
        }
        if (message.hasHistoryRequest()) {
            return needsLaterEpoch(message.getHistoryRequest().getGroup());
        }
        return isLaterEpoch(
                message.getRepairRequest().getGroupId(),
                message.getRepairRequest().getGroupEpoch());
    }

    private boolean isLaterEpoch(int groupId, long groupEpoch) {
        return groupEpoch > 0
                && topology.getEpoch() > 0
                && groupEpoch
                        > groupById
                                .getOrDefault(groupId, ReplicaGroup.getDefaultInstance())
                                .getEpoch();
    }

    private void handleMessage(Peer sender, StorageMessage message) {
        if (message.hasWriteRequest()) {
            writeHandler.write(sender, message.getWriteRequest());
        } else if (message.hasHistoryRequest()) {
            historyHandler.answerRequest(sender, message.getHistoryRequest());
        } else if (message.hasRepairRequest()) {
            GroupReplica replica =
                    replicaByGroupId.get(message.getRepairRequest().getGroupId());
            if (replica != null) {
                replica.onRequest(sender.getId(), message.getRepairRequest());
            }
        } else if (message.hasRepairReply()) {
            GroupReplica replica = replicaByGroupId.get(message.getRepairReply().getGroupId());
            if (replica != null) {
                replica.onReply(sender.getId(), message.getRepairReply());
                writeHandler.sendHeldAcks();
            }
        } else if (message.hasProgressReply()) {
            rollbackDetector.onReply(sender.getId(), message.getProgressReply());
        } else if (message.hasAcknowledgedProgress()) {
            rollbackDetector.onCoordinatorReply(sender, message.getAcknowledgedProgress());
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        rollbackDetector.onDisconnect(peer);
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (topology.getEpoch() == 0 && store.isOpen()) {
            return unpinnedTopology == null
                    ? "waiting for the topology from a catalog replica"
                    : "waiting for a majority of the catalog replicas";
        }
        return Stream.of(
                        diskMonitor.describeStall(),
                        rollbackDetector.getUnreadyReason(),
                        store.getUnreadyReason(),
                        streamRecoveringReplicas()
                                .findFirst()
                                .map(GroupReplica::describeRecovery)
                                .orElse(null),
                        replicaByGroupId.values().stream()
                                        .anyMatch(replica -> replica.getState() == ReplicaState.SERVING_FROM_MEMORY)
                                ? "writing the scans that were copied from peers"
                                : null,
                        replicaByGroupId.values().stream().anyMatch(GroupReplica::mayHaveLostRows)
                                ? "this disk has lost its last scans; waiting for the other replicas, which may have the only copy"
                                : null,
                        // Until the first rule version no sweep runs, and a restore can still correct the groups.
                        hasRuleVersion ? stationCheck.getFailure() : null,
                        store.purgePolicy.getUnreadyReason(),
                        describeVerification())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** The node serves meanwhile, but no restart, replacement or change of members may rely on its disk yet. */
    private @Nullable String describeVerification() {
        long tableCount = scrubber.countUnverifiedTables();
        return tableCount == 0 ? null : VERIFYING_PREFIX + "scans: %d tables remain".formatted(tableCount);
    }

    @Override
    public void read(ScanRange range, Consumer<ScanPage> onPage) {
        readPage(ScanSlice.newBuilder().setRange(range).build(), null, onPage);
    }

    /** Without a {@code visitor}, the page has the rows. */
    @Override
    public void readPage(ScanSlice slice, @Nullable RowVisitor visitor, Consumer<ScanPage> onPage) {
        if (needsLaterEpoch(slice.getRange())
                && epochGate.tryDefer(slice.getSerializedSize(), () -> readHandler.readPage(slice, visitor, onPage))) {
            return;
        }
        readHandler.readPage(slice, visitor, onPage);
    }

    /** In the epochs that this node has missed, it may have left the group and been added again. */
    private boolean needsLaterEpoch(ScanRange range) {
        GroupReplica replica = replicaByGroupId.get(range.getGroupId());
        return isLaterEpoch(range.getGroupId(), range.getGroupEpoch())
                && !(range.hasPreviousGroupEpoch()
                        && replica != null
                        && replica.group.getEpoch() == range.getPreviousGroupEpoch());
    }

    private @Nullable GroupReplica findReadableReplica(ScanRange range) {
        GroupReplica replica = replicaByGroupId.get(range.getGroupId());
        return replica != null
                        && !needsLaterEpoch(range)
                        && replica.canAnswerReads(range.getFrom().getEpochSecond())
                ? replica
                : null;
    }

    @Override
    public @Nullable ScanDigest findDigest(ScanSlice slice) {
        return readHandler.findDigest(slice);
    }

    @Override
    public List<ScanSlice> splitSlice(ScanSlice slice, int maxRowCount) {
        return SliceSplitter.splitSlice(
                slice, store.index.getBuckets(slice.getRange().getGroupId()), maxRowCount);
    }

    /** Returns whether this node's replica of a group both answers reads and acknowledges writes. */
    public boolean isGroupReady(int groupId) {
        GroupReplica replica = replicaByGroupId.get(groupId);
        return replica != null
                && store.isLoaded()
                && replica.getState() == ReplicaState.SERVING
                && replica.canAcknowledge();
    }

    /** Returns this node's progress in each pending change of a group of which it is a member. */
    public List<GroupCopyProgress> listCopies() {
        return replicaByGroupId.values().stream()
                .map(GroupReplica::describeCopy)
                .filter(Objects::nonNull)
                .map(this::addDiskHealth)
                .toList();
    }

    /** The end of the change lets the leaving sources delete their copies. The leader moves a copy that lacks space. */
    private GroupCopyProgress addDiskHealth(GroupCopyProgress copy) {
        if (isDiskReliable()) {
            return copy;
        }
        boolean isBlocked = diskMonitor.describeStall() != null
                && GroupChanges.isJoining(requireNonNull(groupById.get(copy.getGroupId())), context.nodeId());
        return copy.toBuilder()
                .setIsComplete(false)
                .setLacksSpace(copy.getLacksSpace() || isBlocked)
                .build();
    }

    /** Returns what the catalog leader needs to place replicas. A group's size is its share of this disk's rows. */
    public IntakeHealth.Builder describeHealth() {
        // With a premature watermark, the store would discard copied rows.
        boolean canCopy = store.isLoaded() && !store.purgePolicy.isPremature(store.state.getWatermarkSecond());
        IntakeHealth.Builder health = IntakeHealth.newBuilder()
                .addAllCopies(listCopies())
                .setSpareBytes(canCopy ? store.freeSpace.pollSpareBytes() : 0);
        ClusterState state = topology.getState();
        RetentionReport.Builder report =
                store.isOpen() && (state.getRetentionIncrease().hasPending() || state.getIsRetentionUnconfirmed())
                        ? store.purgePolicy.describePurges(
                                state.getIsRetentionUnconfirmed(), store.state.getUnpinnedWatermarkSecond())
                        : null;
        if (report != null) {
            health.setRetention(report.setTopologyEpoch(state.getEpoch())
                    .setFirstRowSecond(store.getFirstRowSecond())
                    .setRecordedRetentionMillis(store.state.getRetentionMillis())
                    .setShortestRetentionMillis(store.state.getShortestRetentionMillis()));
        }
        long rowCount = store.state.getGroupIds().stream()
                .mapToLong(store.index::getRowCount)
                .sum();
        double bytesPerRow = (double) store.getSegmentBytes() / (double) Math.max(1, rowCount);
        // A member that has too few running peers to acknowledge writes is still a source for their replacements.
        replicaByGroupId.values().stream()
                .filter(replica -> replica.getState() == ReplicaState.SERVING && replica.isMember())
                .filter(_ -> store.isLoaded() && isDiskReliable())
                .map(replica -> replica.group.getId())
                .forEach(groupId -> health.putBytesByReadyGroupId(
                        groupId, (long) (bytesPerRow * (double) store.index.getRowCount(groupId))));
        return health;
    }

    private boolean isDiskReliable() {
        return scrubber.countUnverifiedTables() == 0 && diskMonitor.describeStall() == null;
    }

    private boolean isGroupRecovered(int groupId) {
        GroupReplica replica = replicaByGroupId.get(groupId);
        return replica != null && (replica.isServing() || replica.isNewMember());
    }

    private boolean hasLeftGroup(int groupId) {
        ReplicaGroup group = groupById.get(groupId);
        return group != null && stationCheck.hasLeftGroup(group);
    }

    private void onReplicaReady() {
        if (streamRecoveringReplicas().findAny().isEmpty()) {
            store.markRepaired(groupId -> isGroupRecovered(groupId) || hasLeftGroup(groupId));
        }
    }

    /** Omits new members, and the empty groups of other stations, which may be waiting for those to start. No sweep needs either. */
    private Stream<GroupReplica> streamRecoveringReplicas() {
        return replicaByGroupId.values().stream()
                .filter(replica -> !isGroupRecovered(replica.group.getId())
                        && (!topology.isGroupEmpty(replica.group.getId())
                                || replica.group.getStationsList().contains(context.nodeId())));
    }
}
