package io.shunt.storage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.ScanSource;
import io.shunt.protocol.SliceSource;
import io.shunt.protocol.Topology;
import io.shunt.protocol.TopologyPinner;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.IntakeHealth;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.RowCursor;
import io.shunt.protocol.wire.RowPage;
import io.shunt.protocol.wire.RowQuery;
import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.protocol.wire.WriteBatch;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.OverlayDisk;
import io.shunt.storage.row.Rows;
import io.shunt.storage.store.Bucket;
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
    private final ScanStore store;
    private final PageReader reader;
    private final Scrubber scrubber;
    private final RollbackDetector rollbackDetector;
    private final StationCheck stationCheck;
    private final WriteHandler writeHandler;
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

    /**
     * Creates a replica that touches {@code baseDisk} only from the two executors.
     *
     * @param readExecutor separate from {@code writeExecutor}, so that a slow sync delays no read
     */
    public ScanReplica(
            NodeContext context,
            TopologyPinner pinner,
            Disk baseDisk,
            BackgroundExecutor writeExecutor,
            BackgroundExecutor readExecutor) {
        this.context = context;
        this.pinner = pinner;
        this.epochGate = new EpochGate(pinner);
        var disk = new OverlayDisk(baseDisk);
        this.store = new ScanStore(context, disk, writeExecutor, readExecutor, new ScanStore.Listener() {
            @Override
            public void onOpened() {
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
            }

            @Override
            public boolean requestRowReplacement() {
                replicaByGroupId.values().forEach(GroupReplica::exchangeStatus);
                return topology.getEpoch() > 0 && streamRecoveringReplicas().allMatch(GroupReplica::canReplaceRows);
            }

            @Override
            public void afterWaiters() {
                writeHandler.sendReplies();
            }
        });
        Metrics metrics = context.metrics();
        this.reader = new PageReader(store, disk, readExecutor, metrics);
        this.historyHandler = new HistoryHandler(
                store, new HistoryReader(context.loop(), store, disk, readExecutor), this::findReadableReplica);
        this.scrubber = new Scrubber(context, store, disk, readExecutor);
        this.rollbackDetector = new RollbackDetector(context, store, replicaByGroupId.values());
        this.stationCheck = new StationCheck(context.nodeId(), store, replicaByGroupId.values());
        this.writeHandler = new WriteHandler(
                store,
                replicaByGroupId,
                () -> streamRecoveringReplicas().findAny().isPresent(),
                rollbackDetector::recordAcknowledgement,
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

    @Override
    public void start() {
        store.start();
        scrubber.scheduleNextSegment();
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
        store.window.update(topology);
        if (!topology.getState().getGroupsList().equals(previous.getState().getGroupsList())) {
            updateReplicas(previous);
            store.setOnlyReplica(
                    replicaByGroupId.values().stream().anyMatch(replica -> replica.group.getReplicasCount() == 1));
            checkStoredGroups();
        }
        stationCheck.updateReplicas(topology);
        rollbackDetector.setCoordinatorIds(topology.getLoops().stream()
                .filter(loop -> loop.getRole() == NodeRole.COORDINATOR)
                .map(Member::getId)
                .toList());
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
            rollbackDetector.onCoordinatorReply(sender.getId(), message.getAcknowledgedProgress());
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        rollbackDetector.onDisconnect(peer.getId());
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (topology.getEpoch() == 0 && store.isOpen()) {
            return unpinnedTopology == null
                    ? "waiting for the topology from a catalog replica"
                    : "waiting for a majority of the catalog replicas";
        }
        return Stream.of(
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
                        store.purgePolicy.getUnreadyReason())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    @Override
    public void read(ScanRange range, Consumer<ScanPage> onPage) {
        readPage(ScanSlice.newBuilder().setRange(range).build(), null, onPage);
    }

    /** Without a {@code visitor}, the page has the rows. */
    @Override
    public void readPage(ScanSlice slice, @Nullable RowVisitor visitor, Consumer<ScanPage> onPage) {
        if (needsLaterEpoch(slice.getRange())
                && epochGate.tryDefer(slice.getSerializedSize(), () -> readPageNow(slice, visitor, onPage))) {
            return;
        }
        readPageNow(slice, visitor, onPage);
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

    private void readPageNow(ScanSlice slice, @Nullable RowVisitor visitor, Consumer<ScanPage> onPage) {
        GroupReplica replica = findReadableReplica(slice.getRange());
        RowQuery.Builder query = replica == null ? null : createQuery(slice.getRange(), replica);
        if (replica == null || query == null || store.window.isOutdatedFor(slice)) {
            onPage.accept(createEmptyPage(ScanPage.Status.UNAVAILABLE));
            return;
        }
        // A fast wall clock may cause a refusal, but no omission: only the watermark proves that a row has expired.
        long fromNanos = slice.getSkipsExpiredRows()
                ? Math.max(query.getRange().getFromNanos(), SECONDS.toNanos(store.state.getWatermarkSecond()))
                : query.getRange().getFromNanos();
        if (!slice.getSkipsExpiredRows()
                && fromNanos
                        < store.getAcceptedRange().getFromNanos()
                                - MILLISECONDS.toNanos(store.window.getReadGraceMillis())) {
            onPage.accept(createEmptyPage(ScanPage.Status.OUTSIDE_RETENTION));
            return;
        }
        TimeRange requestedRange = query.getRange();
        query.setPartitionMask(slice.getPartitionMask())
                .setPartitionIndex(slice.getPartitionIndex())
                .getRangeBuilder()
                .setFromNanos(fromNanos);
        var priority = slice.hasRequiredFrom() ? PageReader.Priority.JOB : PageReader.Priority.QUERY;
        replica.responder.readPage(query.build(), visitor, priority, page -> {
            ScanPage.Status refusal = store.purgePolicy.checkRange(requestedRange, slice.getSkipsExpiredRows());
            if (refusal != null) {
                onPage.accept(createEmptyPage(refusal));
            } else if (hasPurgedRequiredRows(slice)) {
                onPage.accept(createEmptyPage(ScanPage.Status.OUTSIDE_RETENTION));
            } else if (Rows.toEpochSecond(fromNanos) < store.state.getWatermarkSecond()) {
                // A job may skip these rows, so its read succeeds when it is repeated.
                onPage.accept(createEmptyPage(
                        slice.hasRequiredFrom() ? ScanPage.Status.BUSY : ScanPage.Status.OUTSIDE_RETENTION));
            } else if (page == null || findReadableReplica(slice.getRange()) == null) {
                onPage.accept(createEmptyPage(
                        replica.responder.isBusy(query.build()) ? ScanPage.Status.BUSY : ScanPage.Status.UNAVAILABLE));
            } else {
                ScanPage.Builder result = ScanPage.newBuilder()
                        .setStatus(page.hasNextCursor() ? ScanPage.Status.PARTIAL : ScanPage.Status.COMPLETE)
                        .setNextCursor(page.getNextCursor().toByteString());
                onPage.accept(visitor == null ? addRows(result, page) : result.build());
            }
        });
    }

    private boolean hasPurgedRequiredRows(ScanSlice slice) {
        if (!slice.hasRequiredFrom()) {
            return false;
        }
        TimeRange range = toTimeRange(slice.getRange());
        long fromNanos =
                Math.max(range.getFromNanos(), Rows.toEpochNanos(ScanCodec.decodeTime(slice.getRequiredFrom())));
        return fromNanos < range.getToNanos()
                && store.purgePolicy.checkRange(
                                range.toBuilder().setFromNanos(fromNanos).build(), /* skipsExpiredRows= */ false)
                        != null;
    }

    /** The index has a digest of the durable rows of each second, for all stations together. */
    @Override
    public @Nullable ScanDigest findDigest(ScanSlice slice) {
        ScanRange range = slice.getRange();
        GroupReplica replica = findReadableReplica(range);
        if (replica == null
                || store.purgePolicy.checkRange(toTimeRange(range), /* skipsExpiredRows= */ false) != null
                || store.writer.hasUnwrittenRowsToRead()
                || slice.getPartitionMask() != 0
                || range.getFrom().getNano() != 0
                || range.getTo().getNano() != 0
                || !range.getStationsList().containsAll(replica.group.getStationsList())
                || range.getFrom().getEpochSecond()
                        <= Rows.toEpochSecond(store.getAcceptedRange().getFromNanos())) {
            return null;
        }
        var total = new Bucket();
        for (Bucket bucket : store.index
                .getBuckets(range.getGroupId())
                .subMap(range.getFrom().getEpochSecond(), range.getTo().getEpochSecond())
                .values()) {
            if (bucket.cachedRows != null) {
                return null;
            }
            total.merge(bucket);
        }
        return ScanDigest.newBuilder()
                .setRowCount(total.getScanCount())
                .setKeyHighSum(total.getScanKeySum())
                .build();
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
                .toList();
    }

    /** Returns what the catalog leader needs to place replicas. A group's size is its share of this disk's rows. */
    public IntakeHealth.Builder describeHealth() {
        // With a premature watermark, the store would discard copied rows.
        boolean canCopy = store.isLoaded() && !store.purgePolicy.isPremature(store.state.getWatermarkSecond());
        IntakeHealth.Builder health = IntakeHealth.newBuilder()
                .addAllCopies(listCopies())
                .setSpareBytes(canCopy ? store.freeSpace.pollSpareBytes() : 0);
        long rowCount = store.state.getGroupIds().stream()
                .mapToLong(store.index::getRowCount)
                .sum();
        double bytesPerRow = (double) store.getSegmentBytes() / (double) Math.max(1, rowCount);
        replicaByGroupId.keySet().stream()
                .filter(this::isGroupReady)
                .forEach(groupId -> health.putBytesByReadyGroupId(
                        groupId, (long) (bytesPerRow * (double) store.index.getRowCount(groupId))));
        return health;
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

    private static TimeRange toTimeRange(ScanRange range) {
        return TimeRange.newBuilder()
                .setFromNanos(Rows.toEpochNanos(ScanCodec.decodeTime(range.getFrom())))
                .setToNanos(Rows.toEpochNanos(ScanCodec.decodeTime(range.getTo())))
                .build();
    }

    /** Returns null if the range names a station of another group, or if its cursor is malformed. */
    private static RowQuery.@Nullable Builder createQuery(ScanRange range, GroupReplica replica) {
        RowQuery.Builder query = RowQuery.newBuilder().setRange(toTimeRange(range));
        for (String station : range.getStationsList()) {
            int stationIndex = replica.group.getStationsList().indexOf(station);
            if (stationIndex < 0) {
                return null;
            }
            query.addStationIndexes(stationIndex);
        }
        if (range.getCursor().isEmpty()) {
            return query;
        }
        try {
            return query.setCursor(RowCursor.parseFrom(range.getCursor()));
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    private static ScanPage addRows(ScanPage.Builder result, RowPage page) {

        Rows.visitRows(
                page.getRows().toByteArray(),
                (keyHigh, keyLow, bytes, payloadOffset, payloadLength) -> result.addRows(KeyedScan.newBuilder()
                        .setKeyHigh(keyHigh)
                        .setKeyLow(keyLow)
                        .setPayload(UnsafeByteOperations.unsafeWrap(bytes, payloadOffset, payloadLength))));
        return result.build();
    }

    private static ScanPage createEmptyPage(ScanPage.Status status) {
        return ScanPage.newBuilder().setStatus(status).build();
    }
}
