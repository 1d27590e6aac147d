package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.api.RowKey;
import io.shunt.decisionlog.spool.RecordClock;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.ParcelHash;
import io.shunt.storage.write.QuorumWriter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes frames to replica groups as decision rows. A screen's frame goes with the next write to its station's group, and any other
 * with the next write to any group. Without a write, a row leaves alone after {@link #MAX_DELAY_NANOS}.
 *
 * <p>A row needs nothing else of its group, and readers ask all groups. So after a failure, rows go to another group until the first
 * has confirmed a probe. Only the event loop calls it.
 */
final class Shipper {
    static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(200);
    static final int TARGET_ROW_BYTES = 128 << 10;

    private static final long WRITE_TIMEOUT_NANOS = SECONDS.toNanos(2);
    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 4;

    /** A fence cannot overtake a row whose transfer is faster. */
    private static final long MIN_SLOW_TRANSFER_NANOS = MILLISECONDS.toNanos(250);

    private static final long MAX_POSTDATING_NANOS = SECONDS.toNanos(60);

    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    /** Beyond it, the frames of a failed row are left to the spool. */
    private static final long MAX_HELD_BYTES = 8 << 20;

    private static final long MAX_BYTES_FOR_BACKLOG = 2 << 20;
    private static final int ANY_GROUP_ID = -1;

    /** Gets exactly one call for each frame. */
    interface Owner {
        void onConfirmed();

        /** The frame has left the heap, and must be shipped again. That never happens to a gap. */
        default void onDropped() {
            throw new IllegalStateException("a gap was dropped");
        }
    }

    private record Entry(Frame frame, Owner owner) {}

    private static final class Row {
        final List<Entry> entries = new ArrayList<>();
        long dueNanos;
        int byteCount;
        int failureCount;

        /** Added to the feed time, so that the row reaches its replicas before a fence does. */
        long postdatingNanos;

        void addEntry(Entry entry) {
            entries.add(entry);
            byteCount += entry.frame().batch().size();
        }
    }

    private final EventLoop loop;
    private final QuorumWriter writer;
    private final FeedClock clock;
    private final RecordClock recordClock;
    private final Runnable onProgress;
    private final ByteString coordinatorField;
    private final LongAdder retryCounter;
    private final Map<Integer, Row> openRowByGroupId = new LinkedHashMap<>();
    /** Every row that is open, being written or held. */
    private final Set<Row> rows = new LinkedHashSet<>();
    /** Rows that wait for a usable group. */
    private final Deque<Row> heldRows = new ArrayDeque<>();

    private final Set<Integer> failedGroupIds = new HashSet<>();
    private final Map<Integer, ReplicaGroup> groupById = new LinkedHashMap<>();
    private Topology topology = new Topology(ClusterState.getDefaultInstance());
    private int lastGroupId = ANY_GROUP_ID;
    private long byteCount;
    private boolean isTimerScheduled;
    /** Gives the rows of one instant different times, so that a page of the feed can end between them. */
    private int rowCount;

    /** {@code onProgress} runs when {@link #canTakeBacklog} may have become true. */
    Shipper(NodeContext context, QuorumWriter writer, FeedClock clock, RecordClock recordClock, Runnable onProgress) {
        this.loop = context.loop();
        this.writer = writer;
        this.clock = clock;
        this.recordClock = recordClock;
        this.onProgress = onProgress;
        coordinatorField = DecisionBatch.newBuilder()
                .setCoordinator(LoopIds.getNodeId(context.nodeId()))
                .build()
                .toByteString();
        retryCounter = context.metrics().getCounter("decision_log_retries_total");
        writer.setFlushListener(this::joinWrite);
    }

    /** The writer must already have {@code newTopology}. */
    void setTopology(Topology newTopology) {
        if (newTopology.getEpoch() > 0) {
            topology = newTopology;
            groupById.clear();
            topology.getState().getGroupsList().forEach(group -> groupById.put(group.getId(), group));
            loop.execute(this::sendHeldRows);
        }
    }

    void ship(Frame frame, Owner owner) {
        ReplicaGroup group = frame.station() == null ? null : topology.findGroup(frame.station());
        int groupId = group == null || !isUsable(group) ? ANY_GROUP_ID : group.getId();
        Row row = openRowByGroupId.get(groupId);
        if (row == null) {
            row = new Row();
            row.dueNanos = loop.nanoTime() + MAX_DELAY_NANOS;
            openRowByGroupId.put(groupId, row);
            rows.add(row);
            scheduleTimer();
        }
        row.addEntry(new Entry(frame, owner));
        byteCount += frame.batch().size();
        if (row.byteCount >= TARGET_ROW_BYTES) {
            sendOpenRow(groupId);
            loop.execute(writer::flushUnlessScansWait);
        }
    }

    /** Sends the open rows without waiting for a write. */
    void flush() {
        sendRowsDueBy(Long.MAX_VALUE);
    }

    boolean canTakeBacklog() {
        return byteCount < MAX_BYTES_FOR_BACKLOG && hasUsableGroup();
    }

    boolean hasUsableGroup() {
        return groupById.values().stream().anyMatch(this::isUsable);
    }

    boolean isCongested() {
        return byteCount >= MAX_HELD_BYTES / 2;
    }

    /** Returns encoded batches with the unconfirmed gaps, and the unconfirmed records that {@code search} selects. */
    List<ByteString> findRecords(DecisionsRequest search) {
        int parcelHash = ParcelHash.hashParcel(search.getParcel());
        return rows.stream()
                .flatMap(row -> row.entries.stream())
                .map(Entry::frame)
                .filter(frame -> frame.isGap()
                        || (search.getSelectsMatches() ? frame.station() != null : frame.mayHaveParcel(parcelHash)))
                .map(frame -> DecisionBatches.parse(coordinatorField.concat(frame.batch())))
                .map(batch -> search.getSelectsMatches()
                        ? DecisionBatches.selectMatches(batch)
                        : DecisionBatches.selectParcel(batch, search.getParcel()))
                .filter(batch -> batch.getQueriesCount() + batch.getGapsCount() > 0)
                .map(DecisionBatch::toByteString)
                .toList();
    }

    private boolean isUsable(ReplicaGroup group) {
        return !failedGroupIds.contains(group.getId()) && !topology.isGroupEmpty(group.getId());
    }

    private void joinWrite(ReplicaGroup group) {
        if (!openRowByGroupId.isEmpty() && groupById.containsKey(group.getId()) && isUsable(group)) {
            lastGroupId = group.getId();
            sendOpenRow(group.getId());
            sendOpenRow(ANY_GROUP_ID);
        }
    }

    private void scheduleTimer() {
        if (!isTimerScheduled && !openRowByGroupId.isEmpty()) {
            isTimerScheduled = true;
            loop.schedule(openRowByGroupId.values().iterator().next().dueNanos - loop.nanoTime(), () -> {
                isTimerScheduled = false;
                sendRowsDueBy(loop.nanoTime());
                scheduleTimer();
            });
        }
    }

    private void sendRowsDueBy(long dueNanos) {
        List<Integer> groupIds = openRowByGroupId.entrySet().stream()
                .filter(entry -> entry.getValue().dueNanos <= dueNanos)
                .map(Map.Entry::getKey)
                .toList();
        if (!groupIds.isEmpty()) {
            groupIds.forEach(this::sendOpenRow);
            writer.flushEarly();
        }
    }

    /** Without a usable group the row is still sent once, because the replicas that run then have a copy. */
    private void sendOpenRow(int groupId) {
        Row row = openRowByGroupId.remove(groupId);
        if (row == null) {
            return;
        }
        ReplicaGroup group = findUsableGroup(groupId);
        if (group == null) {
            group = groupById.get(lastGroupId);
        }
        if (group == null) {
            holdRow(row);
        } else {
            sendRow(row, group);
        }
    }

    /** Prefers {@code groupId}, and then the group of the last row, to which this loop is connected. */
    private @Nullable ReplicaGroup findUsableGroup(int groupId) {
        ReplicaGroup preferred = groupById.get(groupId == ANY_GROUP_ID ? lastGroupId : groupId);
        if (preferred != null && isUsable(preferred)) {
            return preferred;
        }
        List<ReplicaGroup> groups =
                groupById.values().stream().filter(this::isUsable).toList();
        return groups.isEmpty() ? null : groups.get(loop.random().nextInt(groups.size()));
    }

    private void sendRow(Row row, ReplicaGroup group) {
        lastGroupId = group.getId();
        List<int[]> parcelHashes = new ArrayList<>(row.entries.size());
        boolean hasGap = false;
        for (Entry entry : row.entries) {
            parcelHashes.add(entry.frame().parcelHashes());
            hasGap |= entry.frame().isGap();
        }
        ByteString header = DecisionRows.encodeHeader(parcelHashes);
        ByteBuffer payload = ByteBuffer.allocate(header.size() + coordinatorField.size() + row.byteCount);
        header.copyTo(payload);
        coordinatorField.copyTo(payload);
        row.entries.forEach(entry -> entry.frame().batch().copyTo(payload));
        long sentNanos = loop.nanoTime();
        long timeoutNanos = WRITE_TIMEOUT_NANOS << Math.min(row.failureCount, MAX_TIMEOUT_DOUBLING_COUNT);
        writeRow(
                group,
                hasGap,
                row.postdatingNanos,
                UnsafeByteOperations.unsafeWrap(payload.array()),
                timeoutNanos,
                isConfirmed -> {
                    long elapsedNanos = loop.nanoTime() - sentNanos;
                    if (isConfirmed && row.postdatingNanos > elapsedNanos) {
                        // A page that has caught up has every confirmed row, and no fence is ahead of the present.
                        loop.schedule(row.postdatingNanos - elapsedNanos, () -> finishWrite(row, group.getId(), true));
                    } else {
                        row.postdatingNanos = computePostdatingNanos(row.postdatingNanos, elapsedNanos, timeoutNanos);
                        finishWrite(row, group.getId(), isConfirmed);
                    }
                });
    }

    /**
     * Returns the postdating after an attempt. It grows if the replicas refused a slow transfer, which a fence may have overtaken.
     * It shrinks if they refused a fast one, which the postdating itself may have put too far ahead of their wall clocks.
     */
    private static long computePostdatingNanos(long previousNanos, long elapsedNanos, long timeoutNanos) {
        if (elapsedNanos < MIN_SLOW_TRANSFER_NANOS) {
            return previousNanos / 2;
        }
        return elapsedNanos < timeoutNanos
                ? Math.min(MAX_POSTDATING_NANOS, elapsedNanos + 2 * previousNanos)
                : previousNanos;
    }

    private long chooseKeyLow(boolean hasGap, long postdatingNanos) {
        if (FeatureGate.V0_6.isOpen(topology.getState())) {
            return postdatingNanos > 0 ? DecisionRows.POSTDATED_KEY_LOW : DecisionRows.PARTITIONED_KEY_LOW;
        }
        return hasGap ? DecisionRows.GAP_KEY_LOW : loop.random().nextLong(1, Long.MAX_VALUE);
    }

    private void writeRow(
            ReplicaGroup group,
            boolean hasGap,
            long postdatingNanos,
            ByteString payload,
            long timeoutNanos,
            Consumer<Boolean> onOutcome) {
        // Statistics and the retention take a row's feed time for a bound on the times of its records.
        long feedNanos = clock.getFeedNanos(group, recordClock.getTime(loop).atMillis());
        var row = new EncodedScan(
                group.getStations(0),
                Instant.EPOCH.plusNanos(feedNanos + postdatingNanos + (rowCount++ & 0xFFFF)),
                new RowKey(loop.random().nextLong(), chooseKeyLow(hasGap, postdatingNanos)),
                payload);
        // The writer may be in the middle of its own step.
        writer.writeDecisionRow(row, timeoutNanos, failure -> loop.execute(() -> onOutcome.accept(failure == null)));
    }

    private void finishWrite(Row row, int groupId, boolean isConfirmed) {
        if (isConfirmed) {
            removeRow(row);
            row.entries.forEach(entry -> entry.owner().onConfirmed());
            onProgress.run();
            return;
        }
        retryCounter.increment();
        row.failureCount++;
        if (failedGroupIds.add(groupId)) {
            probeGroup(groupId, 0);
        }
        holdRow(row);
        sendHeldRows();
    }

    private void holdRow(Row row) {
        if (byteCount <= MAX_HELD_BYTES
                || row.entries.stream().anyMatch(entry -> entry.frame().isGap())) {
            heldRows.add(row);
        } else {
            removeRow(row);
            row.entries.forEach(entry -> entry.owner().onDropped());
        }
    }

    private void removeRow(Row row) {
        rows.remove(row);
        byteCount -= row.byteCount;
    }

    private void sendHeldRows() {
        ReplicaGroup group = heldRows.isEmpty() ? null : findUsableGroup(ANY_GROUP_ID);
        if (group != null) {
            while (!heldRows.isEmpty()) {
                sendRow(heldRows.remove(), group);
            }
            writer.flushEarly();
        }
        onProgress.run();
    }

    /** A replica stores each attempt of a row that reaches it, so only a probe is repeated while the group cannot confirm. */
    private void probeGroup(int groupId, long postdatingNanos) {
        ReplicaGroup group = groupById.get(groupId);
        if (group == null) {
            failedGroupIds.remove(groupId);
            return;
        }
        long sentNanos = loop.nanoTime();
        writeRow(
                group,
                /* hasGap= */ false,
                postdatingNanos,
                DecisionRows.PROBE_PAYLOAD,
                WRITE_TIMEOUT_NANOS,
                isConfirmed -> {
                    if (isConfirmed) {
                        failedGroupIds.remove(groupId);
                        sendHeldRows();
                    } else {
                        // A longer transfer times out.
                        long nextNanos = Math.min(
                                WRITE_TIMEOUT_NANOS,
                                computePostdatingNanos(
                                        postdatingNanos, loop.nanoTime() - sentNanos, WRITE_TIMEOUT_NANOS));
                        loop.schedule(PROBE_INTERVAL_NANOS, () -> probeGroup(groupId, nextNanos));
                    }
                });
        writer.flushEarly();
    }
}
