package io.shunt.storage.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.ScanWriter;
import io.shunt.protocol.Topology;
import io.shunt.protocol.TopologyPinner;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopGroup;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.Network;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.AcknowledgedProgress;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DiskProgress;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.protocol.wire.WriteAck;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.row.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes scans from a coordinator to all replicas of their groups, and confirms them at a write quorum. */
public final class QuorumWriter implements Component, ScanWriter {
    /** The limit on unconfirmed rows. A single larger write is admitted while no other is pending. */
    public static final long MAX_PENDING_BYTES = 64 << 20;

    /** A group that has confirmed no batch for this long gets only half of that limit, which leaves the rest to the others. */
    private static final long STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    /** Of several groups, each may hold this multiple of the free memory, so a burst to one leaves a third of the limit. */
    private static final int GROUP_TO_FREE_BYTES_RATIO = 2;

    private static final int TARGET_BATCH_BYTES = 128 << 10;
    private static final int BATCH_OVERHEAD_BYTES = 1 << 10;
    private static final long TIMER_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

    /** The mean utilization spans this many replies, so one slow replica, which no quorum needs, counts little. */
    private static final int UTILIZATION_SAMPLE_COUNT = 16;

    private static final class Route {
        final ReplicaGroup group;
        final List<ReplicaLink> links;
        final Backlog backlog;

        @Nullable
        Batch openBatch;
        /** The size of the first batch of the last flush, which predicts the next one. */
        int firstBatchBytes;

        Route(ReplicaGroup group, List<ReplicaLink> links, Backlog backlog) {
            this.backlog = backlog;
            this.group = group;
            this.links = links;
        }
    }

    /** A group's share of {@link #pendingBytes}, in all of its epochs. */
    private static final class Backlog {
        long byteCount;
    }

    private record Station(Route route, int index) {}

    private record RoutedBatch(Batch batch, Route route) {}

    private final String loopId;
    private final EventLoop loop;
    private final Network network;
    private final TopologyPinner pinner;
    private final LoopGroup<QuorumWriter> loopWriters;
    private final RetentionWindow window;
    private final ProgressReporter progressReporter;
    private final Map<String, Station> stationByName = new HashMap<>();
    private final Map<String, ReplicaLink> linkByNodeId = new HashMap<>();
    private final Map<Integer, Backlog> backlogByGroupId = new HashMap<>();
    private final List<RoutedBatch> unsentBatches = new ArrayList<>();
    private final Map<Long, RoutedBatch> sentBatchById = new LinkedHashMap<>();
    private final Set<ReplicaLink> busyLinks = new LinkedHashSet<>();
    /** When each group was sent its first batch since it last confirmed one. */
    private final Map<Integer, Long> unconfirmedSinceNanosByGroupId = new HashMap<>();

    private final LongAdder retryCounter;
    /** Starts at random, so that an acknowledgement to this coordinator's previous process matches no batch. */
    private long nextBatchId;

    /** A majority of the catalog has it, so no later sweep uses an older one. */
    private Topology topology = new Topology(ClusterState.getDefaultInstance());

    private long pendingBytes;
    private long flushIntervalNanos;
    private double replicaUtilization;
    private boolean hasUnsentScans;
    private boolean timerScheduled;
    private boolean isPinning;
    private Consumer<ReplicaGroup> flushListener = _ -> {};

    /** The writer must get only pinned topologies. It calls {@code pinner} when a replica knows a later one. */
    public QuorumWriter(NodeContext context, TopologyPinner pinner) {
        this(context, pinner, new LoopGroup<>());
    }

    /** Adds the writer to {@code loopWriters}, which all event loops of a coordinator share. */
    public QuorumWriter(NodeContext context, TopologyPinner pinner, LoopGroup<QuorumWriter> loopWriters) {
        this.loopWriters = loopWriters;
        this.pinner = pinner;
        this.loopId = context.nodeId();
        this.loop = context.loop();
        this.network = context.network();
        this.window = new RetentionWindow(loop);
        this.progressReporter = new ProgressReporter(context);
        this.nextBatchId = loop.random().nextLong();
        this.retryCounter = context.metrics().getCounter("storage_write_retries_total");
        context.metrics().registerGauge("storage_unconfirmed_bytes", () -> pendingBytes);
        loopWriters.add(loop, this);
    }

    /** Ignores the cluster file, whose groups and retention may differ from the catalog's. */
    @Override
    public void onTopology(Topology newTopology) {
        if (newTopology.getEpoch() == 0) {
            return;
        }
        topology = newTopology;
        window.update(topology);
        progressReporter.setWitnessIds(topology.getMembers(NodeRole.CATALOG).stream()
                .map(Member::getId)
                .toList());
        // A recovered catalog can redefine a group.
        stationByName.clear();
        for (ReplicaGroup group : topology.getState().getGroupsList()) {
            List<ReplicaLink> links = group.getReplicasList().stream()
                    .map(nodeId -> linkByNodeId.computeIfAbsent(nodeId, _ -> new ReplicaLink(network.getPeer(nodeId))))
                    .toList();
            var route = new Route(group, links, backlogByGroupId.computeIfAbsent(group.getId(), _ -> new Backlog()));
            for (int index = 0; index < group.getStationsCount(); index++) {
                stationByName.put(group.getStations(index), new Station(route, index));
            }
        }
        unsentBatches.replaceAll(this::followEpoch);
        for (RoutedBatch routed : List.copyOf(sentBatchById.values())) {
            RoutedBatch moved = followEpoch(routed);
            if (!moved.equals(routed)) {
                sentBatchById.remove(routed.batch().id);
                sendBatch(moved);
            }
        }
        flushLinks();
    }

    private RoutedBatch followEpoch(RoutedBatch routed) {
        ReplicaGroup group = routed.route().group;
        Station station = stationByName.get(group.getStations(0));
        if (station == null || !GroupChanges.isLaterConfiguration(station.route().group, group)) {
            return routed;
        }
        return new RoutedBatch(routed.batch().moveToEpoch(nextBatchId++, station.route().group), station.route());
    }

    @Override
    public void writeWithinRetention(
            List<EncodedScan> scans, long timeoutNanos, Consumer<@Nullable Failure> onOutcome) {
        TimeRange range = window.getWritableRange();
        Failure refusal = checkAdmission(scans, range);
        if (refusal == null || !refusal.getCode().equals(ErrorCode.OUTSIDE_RETENTION.name())) {
            startScanWrite(scans, refusal, timeoutNanos, failure -> onOutcome.accept(markTemporary(failure)));
            return;
        }
        List<EncodedScan> retained = scans.stream()
                .filter(scan -> RetentionWindow.contains(range, Rows.toEpochNanos(scan.scannedAt())))
                .toList();
        boolean isTemporary =
                scans.stream().anyMatch(scan -> window.mayBecomeWritable(Rows.toEpochNanos(scan.scannedAt())));
        Failure outcome = refusal.toBuilder().setIsTemporary(isTemporary).build();
        startScanWrite(
                retained,
                checkAdmission(retained, range),
                timeoutNanos,
                failure -> onOutcome.accept(failure == null ? outcome : markTemporary(failure)));
    }

    /** The replicas' clocks can be wrong, so their refusal of a time that this node accepts is not final. */
    private static @Nullable Failure markTemporary(@Nullable Failure failure) {
        return failure != null && Failures.decodeCode(failure) == ErrorCode.OUTSIDE_RETENTION
                ? failure.toBuilder().setIsTemporary(true).build()
                : failure;
    }

    @Override
    public void write(List<EncodedScan> scans, long timeoutNanos, Consumer<@Nullable Failure> onOutcome) {
        startScanWrite(scans, checkAdmission(scans, window.getWritableRange()), timeoutNanos, onOutcome);
    }

    /** Like {@link #write}, for one of the {@link DecisionRows}. Its station must be known, and the caller limits its memory. */
    public void writeDecisionRow(EncodedScan row, long timeoutNanos, Consumer<@Nullable Failure> onOutcome) {
        startWrite(List.of(row), /* refusal= */ null, timeoutNanos, onOutcome);
    }

    /** Flushes between the regular flushes, whose interval stays as it is. */
    public void flushEarly() {
        flush(flushIntervalNanos);
    }

    /** Like {@link #flushEarly}, unless a regular flush is due anyway. Each further one would cost every replica a commit. */
    public void flushUnlessScansWait() {
        if (!hasUnsentScans) {
            flushEarly();
        }
    }

    /** {@code listener} is called before a group's queued rows are sent, and may add decision rows of that group to them. */
    public void setFlushListener(Consumer<ReplicaGroup> listener) {
        flushListener = listener;
    }

    private void startScanWrite(
            List<EncodedScan> scans,
            @Nullable Failure refusal,
            long timeoutNanos,
            Consumer<@Nullable Failure> onOutcome) {
        hasUnsentScans |= refusal == null && !scans.isEmpty();
        startWrite(scans, refusal, timeoutNanos, onOutcome);
    }

    private void startWrite(
            List<EncodedScan> scans,
            @Nullable Failure refusal,
            long timeoutNanos,
            Consumer<@Nullable Failure> onOutcome) {
        if (refusal != null || scans.isEmpty()) {
            loop.execute(() -> onOutcome.accept(refusal));
            return;
        }
        var write = new PendingWrite(loop.nanoTime() + timeoutNanos, onOutcome);
        for (EncodedScan scan : scans) {
            Station station = requireNonNull(stationByName.get(scan.station()));
            Route route = station.route();
            if (route.openBatch == null || route.openBatch.getSize() >= TARGET_BATCH_BYTES) {
                route.openBatch = new Batch(
                        nextBatchId++,
                        route.group,
                        route.openBatch == null ? route.firstBatchBytes : TARGET_BATCH_BYTES / 4);
                unsentBatches.add(new RoutedBatch(route.openBatch, route));
                addPendingBytes(route, BATCH_OVERHEAD_BYTES);
            }
            route.openBatch.add(write, scan, station.index());
            addPendingBytes(route, getRowBytes(scan));
        }
    }

    @Override
    public int flush(long intervalNanos) {
        flushIntervalNanos = intervalNanos;
        hasUnsentScans = false;
        for (int index = 0, count = unsentBatches.size(); index < count; index++) {
            flushListener.accept(unsentBatches.get(index).route().group);
        }
        for (RoutedBatch routed : unsentBatches) {
            if (routed.route().openBatch != null) {
                routed.route().openBatch = null;
                routed.route().firstBatchBytes = routed.batch().getSize();
            }
            sendBatch(routed);
        }
        unsentBatches.clear();
        int replicaCount = busyLinks.size();
        flushLinks();
        return replicaCount;
    }

    @Override
    public double getReplicaUtilization() {
        return replicaUtilization;
    }

    private void sendBatch(RoutedBatch routed) {
        sentBatchById.put(routed.batch().id, routed);
        unconfirmedSinceNanosByGroupId.putIfAbsent(routed.route().group.getId(), loop.nanoTime());
        for (int replicaIndex = 0; replicaIndex < routed.route().links.size(); replicaIndex++) {
            enqueue(routed, replicaIndex);
        }
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.STORAGE;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (!envelope.hasStorage() || sender.getTokenHash() != null) {
            return;
        }
        ReplicaLink link = linkByNodeId.get(sender.getId());
        if (envelope.getStorage().hasProgressQuery()) {
            answerProgressQuery(sender);
        }
        if (link == null || !envelope.getStorage().hasWriteReply()) {
            return;
        }
        long nowNanos = loop.nanoTime();
        link.recordReply(envelope.getStorage().getWriteReply().getRequestSentNanos(), nowNanos);
        replicaUtilization += (envelope.getStorage().getWriteReply().getUtilization() - replicaUtilization)
                / UTILIZATION_SAMPLE_COUNT;
        for (WriteAck ack : envelope.getStorage().getWriteReply().getAcksList()) {
            RoutedBatch routed = sentBatchById.get(ack.getBatchId());
            int replicaIndex = routed == null ? -1 : routed.route().links.indexOf(link);
            // Sweeps skip an empty group, so its batches are retried until the catalog has recorded its start.
            if (routed != null
                    && replicaIndex >= 0
                    && !topology.isGroupEmpty(routed.route().group.getId())
                    && ack.getIncarnationsCount() == routed.route().links.size()) {
                link.recordAck(routed.route().group.getId(), ack.getIncarnations(replicaIndex), ack.getLogPosition());
                if (ack.getLogPosition() != 0) {
                    progressReporter.removeReport(sender.getId());
                }
                routed.batch().acknowledge(replicaIndex, ack, nowNanos);
                if (routed.batch().isDone()) {
                    unconfirmedSinceNanosByGroupId.remove(routed.route().group.getId());
                }
                releaseIfDone(routed);
            }
        }
        link.flush(nowNanos, loop.wallTimeMillis(), flushIntervalNanos);
        for (long batchId : envelope.getStorage().getWriteReply().getOutdatedBatchIdsList()) {
            if (!isPinning && sentBatchById.containsKey(batchId)) {
                isPinning = true;
                pinner.pinTopology(() -> isPinning = false);
            }
        }
    }

    /** An intake node knows a writer by its first loop, and an idle loop may not notice for long that the node has restarted. */
    private void answerProgressQuery(Peer sender) {
        String nodeId = sender.getId();
        Consumer<List<AcknowledgedProgress>> sendReply = parts -> {
            AcknowledgedProgress.Builder progress =
                    AcknowledgedProgress.newBuilder().setLoopId(loopId);
            parts.forEach(progress::mergeFrom);
            sender.send(Envelope.newBuilder()
                    .setStorage(StorageMessage.newBuilder().setAcknowledgedProgress(progress))
                    .build());
        };
        if (LoopIds.getLoopIndex(loopId) == 0) {
            loopWriters.collectResults(
                    loop, (writer, onResult) -> onResult.accept(writer.describeProgress(nodeId)), sendReply);
        } else {
            sendReply.accept(List.of(describeProgress(nodeId)));
        }
    }

    private AcknowledgedProgress describeProgress(String nodeId) {
        ReplicaLink link = linkByNodeId.get(nodeId);
        if (link == null) {
            return AcknowledgedProgress.getDefaultInstance();
        }
        List<DiskProgress> connections = link.listAcknowledgedProgress();
        AcknowledgedProgress.Builder progress =
                AcknowledgedProgress.newBuilder().addAllConnections(connections);
        if (!connections.isEmpty()) {
            stationByName.values().stream()
                    .filter(station -> station.route().links.contains(link))
                    .flatMap(station -> station.route().links.stream())
                    .filter(peerLink -> !peerLink.equals(link))
                    .distinct()
                    .forEach(peerLink -> progress.addAllPeerConnections(peerLink.listAcknowledgedProgress()));
        }
        return progress.build();
    }

    @Override
    public void onDisconnect(Peer peer) {
        ReplicaLink link = linkByNodeId.get(peer.getId());
        DiskProgress progress = link == null ? null : link.takeProgress();
        if (progress != null) {
            progressReporter.addReport(progress);
        }
        progressReporter.onDisconnect(peer.getId());
    }

    private @Nullable Failure checkAdmission(List<EncodedScan> scans, TimeRange range) {
        if (scans.isEmpty()) {
            return null;
        }
        long minEpochNanos = Long.MAX_VALUE;
        long maxEpochNanos = Long.MIN_VALUE;
        long writeBytes = 0;
        for (EncodedScan scan : scans) {
            if (!stationByName.containsKey(scan.station())) {
                return Failures.create(ErrorCode.INVALID_ARGUMENT, "unknown station=" + scan.station());
            }
            long epochNanos = Rows.toEpochNanos(scan.scannedAt());
            minEpochNanos = Math.min(minEpochNanos, epochNanos);
            maxEpochNanos = Math.max(maxEpochNanos, epochNanos);
            writeBytes += getRowBytes(scan);
        }
        Failure refusal = RetentionWindow.check(range, minEpochNanos, maxEpochNanos);
        if (refusal != null || pendingBytes == 0 || pendingBytes + writeBytes <= MAX_PENDING_BYTES / 2) {
            return refusal;
        }
        if (pendingBytes + writeBytes > MAX_PENDING_BYTES) {
            return Failures.create(
                    ErrorCode.OVERLOADED,
                    "cause=memory: %d bytes of scans await confirmation, and the limit is %d"
                            .formatted(pendingBytes, MAX_PENDING_BYTES));
        }
        long freeBytes = MAX_PENDING_BYTES - pendingBytes - writeBytes;
        return scans.stream()
                .map(EncodedScan::station)
                .filter(station -> isStalled(station) || exceedsShare(station, freeBytes))
                .findFirst()
                .map(station -> Failures.create(
                        ErrorCode.OVERLOADED,
                        "cause=quorum: %d bytes of scans await confirmation, and the replicas of station=%s are not confirming writes in time"
                                .formatted(pendingBytes, station)))
                .orElse(null);
    }

    private boolean exceedsShare(String station, long freeBytes) {
        return topology.getState().getGroupsCount() > 1
                && requireNonNull(stationByName.get(station)).route().backlog.byteCount
                        > GROUP_TO_FREE_BYTES_RATIO * freeBytes;
    }

    private boolean isStalled(String station) {
        Long sinceNanos = unconfirmedSinceNanosByGroupId.get(
                topology.requireGroup(station).getId());
        return sinceNanos != null && loop.nanoTime() - sinceNanos > STALL_TIMEOUT_NANOS;
    }

    private static int getRowBytes(EncodedScan scan) {
        return Rows.HEADER_BYTES + scan.payload().size();
    }

    private void enqueue(RoutedBatch routed, int replicaIndex) {
        ReplicaLink link = routed.route().links.get(replicaIndex);
        link.enqueue(routed.batch(), replicaIndex);
        busyLinks.add(link);
    }

    private void flushLinks() {
        long nowNanos = loop.nanoTime();
        busyLinks.removeIf(link -> {
            link.flush(nowNanos, loop.wallTimeMillis(), flushIntervalNanos);
            return !link.hasQueuedBatches();
        });
        if (!timerScheduled && !(sentBatchById.isEmpty() && busyLinks.isEmpty())) {
            timerScheduled = true;
            loop.schedule(TIMER_INTERVAL_NANOS, this::onTimer);
        }
    }

    private void addPendingBytes(Route route, long byteCount) {
        pendingBytes += byteCount;
        route.backlog.byteCount += byteCount;
    }

    private void releaseIfDone(RoutedBatch routed) {
        Batch batch = routed.batch();
        if (batch.isDone() && sentBatchById.remove(batch.id) != null) {
            addPendingBytes(routed.route(), -(batch.getSize() + BATCH_OVERHEAD_BYTES));
        }
    }

    private void onTimer() {
        timerScheduled = false;
        long nowNanos = loop.nanoTime();
        // A copy, because an outcome's callback can write and flush.
        for (RoutedBatch routed : List.copyOf(sentBatchById.values())) {
            routed.batch().expire(nowNanos);
            releaseIfDone(routed);
            if (!routed.batch().isDone()) {
                retry(routed, nowNanos);
            }
        }
        busyLinks.forEach(ReplicaLink::dropFinishedBatches);
        flushLinks();
    }

    private void retry(RoutedBatch routed, long nowNanos) {
        Batch batch = routed.batch();
        long backoffNanos =
                Math.min(ReplicaLink.MIN_RETRY_NANOS << Math.min(batch.retryCount, 8), ReplicaLink.MAX_RETRY_NANOS);
        boolean retried = false;
        for (int replicaIndex = 0; replicaIndex < batch.sendNanos.length; replicaIndex++) {
            long sendNanos = batch.sendNanos[replicaIndex];
            if (batch.isAwaiting(replicaIndex)
                    && nowNanos - sendNanos >= backoffNanos
                    && routed.route().links.get(replicaIndex).tryAcquireRetry(sendNanos, nowNanos)) {
                enqueue(routed, replicaIndex);
                retryCounter.increment();
                retried = true;
            }
        }
        if (retried) {
            batch.retryCount++;
        }
    }
}
