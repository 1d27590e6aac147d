package io.shunt.storage.store;

import io.shunt.protocol.RetentionIncreases;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.GroupState;
import io.shunt.protocol.wire.StoreState;
import io.shunt.storage.IncarnationHistory;
import io.shunt.storage.RollbackQuorum;
import io.shunt.storage.retention.Watermark;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The purge watermark, the manifest of the segments and the epoch and incarnations of each group. Each change is saved at once. */
public final class DurableState {
    private static final Logger LOG = LoggerFactory.getLogger(DurableState.class);

    /** Whoever changes it calls {@link #markDirty}. */
    final SegmentManifest manifest = new SegmentManifest();

    private Watermark watermark = Watermark.ZERO;

    /** The watermark after the last purge without a pin, or 0. */
    private long unpinnedWatermarkSecond;

    /** The last confirmed retention of the catalog, or 0. */
    private long retentionMillis;

    /** The shortest retention that the catalog has had, or 0. */
    private long shortestRetentionMillis;

    private long retentionLossMillis;

    private final EventLoop loop;
    private final StateFiles files;
    private final BackgroundExecutor writeExecutor;
    private final Runnable onSaved;
    private final Map<Integer, IncarnationHistory> historyByGroupId = new TreeMap<>();
    private final Map<Integer, RollbackQuorum> rollbacksByGroupId = new TreeMap<>();
    private final Set<Integer> groupIdsWithLostRows = new HashSet<>();
    private final Map<Integer, Long> epochByGroupId = new TreeMap<>();
    private final Map<Integer, Long> copiedEpochByGroupId = new TreeMap<>();
    private final Map<Integer, Long> acceptedLossNanosByGroupId = new TreeMap<>();
    /** The end of the log at the earliest start that has not been compared with the witnesses' reports, or -1. */
    private long uncheckedStartPosition = -1;

    /** See {@link FeedHorizon}. Whoever changes it calls {@link #markDirty}. */
    long feedLeaseNanos;

    long feedGeneration;
    long savedFeedLeaseNanos;
    /** The lease that the previous process left. */
    long restoredFeedLeaseNanos;

    private int formatVersion = StateFiles.ROW_FORMAT_VERSION;
    private int savedFormatVersion;
    private boolean isCheckSaved;
    private boolean isRestored;
    private boolean dirty;
    private boolean saving;
    private @Nullable String failure;

    /** Calls {@code onSaved} whenever every change has become durable. */
    DurableState(EventLoop loop, StateFiles files, BackgroundExecutor writeExecutor, Runnable onSaved) {
        this.loop = loop;
        this.files = files;
        this.writeExecutor = writeExecutor;
        this.onSaved = onSaved;
    }

    /** Merges the copies that {@link StateFiles#read} returned, and rewrites both. At a reload, they have nothing new. */
    void restore(List<StoreState> copies) {
        for (StoreState copy : isRestored ? List.<StoreState>of() : copies) {
            formatVersion = Math.max(formatVersion, copy.getFormatVersion());
            // A crash during a save leaves two different copies.
            watermark = watermark.unite(Watermark.decode(copy.getWatermarkSecond(), copy.getWatermarkHistory()));
            unpinnedWatermarkSecond = Math.max(unpinnedWatermarkSecond, copy.getUnpinnedWatermarkSecond());
            retentionMillis = Math.max(retentionMillis, copy.getRetentionMillis());
            shortestRetentionMillis =
                    RetentionIncreases.selectShorter(shortestRetentionMillis, copy.getShortestRetentionMillis());
            retentionLossMillis = Math.max(retentionLossMillis, copy.getRetentionLossMillis());
            manifest.merge(copy);
            feedGeneration = Math.max(feedGeneration, copy.getFeedGeneration());
            restoredFeedLeaseNanos = Math.max(restoredFeedLeaseNanos, copy.getFeedLeaseNanos());
            feedLeaseNanos = Math.max(feedLeaseNanos, restoredFeedLeaseNanos);
            for (GroupState group : copy.getGroupsList()) {
                getHistory(group.getGroupId()).merge(group);
                getRollbacks(group.getGroupId()).merge(group);
                epochByGroupId.merge(group.getGroupId(), group.getEpoch(), Math::max);
                copiedEpochByGroupId.merge(group.getGroupId(), group.getCopiedEpoch(), Math::min);
                raiseAcceptedLoss(group.getGroupId(), group.getAcceptedLossNanos());
                if (group.getLostRows()) {
                    setLostRows(group.getGroupId(), true);
                }
            }
        }
        // If only one copy has the position, the process that wrote it had either no commit yet, or a finished check.
        if (!isRestored && copies.stream().allMatch(StoreState::hasUncheckedStartPosition)) {
            copies.forEach(copy ->
                    uncheckedStartPosition = Math.max(uncheckedStartPosition, copy.getUncheckedStartPosition()));
        }
        isRestored = true;
        markDirty();
    }

    /** Ends the option to open this disk with 0.4.0. Before {@link #restore}, a save would overwrite the state, so that saves it. */
    public void raiseFormatVersion() {
        if (formatVersion < StateFiles.FORMAT_VERSION) {
            formatVersion = StateFiles.FORMAT_VERSION;
            if (isRestored) {
                markDirty();
            }
        }
    }

    boolean allowsColumns() {
        return savedFormatVersion >= StateFiles.FORMAT_VERSION;
    }

    public boolean isSaved() {
        return !dirty && !saving;
    }

    /** Returns why the last save failed, or null if it succeeded. */
    @Nullable
    String getFailure() {
        return failure;
    }

    /** Returns the epoch second before which this node may lack confirmed rows. */
    public long getWatermarkSecond() {
        return watermark.getSecond();
    }

    public Watermark getWatermark() {
        return watermark;
    }

    void setWatermark(Watermark newWatermark) {
        if (!newWatermark.equals(watermark)) {
            watermark = newWatermark;
            unpinnedWatermarkSecond = Math.min(unpinnedWatermarkSecond, watermark.getSecond());
            markDirty();
        }
    }

    public long getUnpinnedWatermarkSecond() {
        return unpinnedWatermarkSecond;
    }

    void markWatermarkUnpinned() {
        unpinnedWatermarkSecond = watermark.getSecond();
        markDirty();
    }

    public long getRetentionMillis() {
        return retentionMillis;
    }

    public long getShortestRetentionMillis() {
        return shortestRetentionMillis;
    }

    /** Returns whether a forced recovery since the last {@link #recordRetention} may have lost an increase to the recorded retention. */
    boolean hasLostRetention(Topology topology) {
        return topology.getState().getRetentionMillis() < retentionMillis
                && topology.getLastLossMillis() != retentionLossMillis;
    }

    /** {@code earlierRetentionMillis} is the shortest retention before an increase, or 0. {@code lossMillis} is {@link Topology#getLastLossMillis}. */
    void recordRetention(long newRetentionMillis, long earlierRetentionMillis, long lossMillis) {
        long shortestMillis = RetentionIncreases.selectShorter(
                shortestRetentionMillis, RetentionIncreases.selectShorter(newRetentionMillis, earlierRetentionMillis));
        if (newRetentionMillis != retentionMillis
                || shortestMillis != shortestRetentionMillis
                || lossMillis != retentionLossMillis) {
            retentionLossMillis = lossMillis;
            retentionMillis = newRetentionMillis;
            shortestRetentionMillis = shortestMillis;
            markDirty();
        }
    }

    /** Whoever changes the result calls {@link #markDirty}. */
    public IncarnationHistory getHistory(int groupId) {
        return historyByGroupId.computeIfAbsent(groupId, _ -> new IncarnationHistory());
    }

    public RollbackQuorum getRollbacks(int groupId) {
        return rollbacksByGroupId.computeIfAbsent(
                groupId, _ -> new RollbackQuorum(getHistory(groupId), this::markDirty));
    }

    /** Returns the groups of which this disk has been a replica, whether or not the topology has them. */
    public Set<Integer> getGroupIds() {
        return historyByGroupId.keySet();
    }

    public boolean hasLostRows(int groupId) {
        return groupIdsWithLostRows.contains(groupId);
    }

    public void setLostRows(int groupId, boolean lostRows) {
        if (lostRows ? groupIdsWithLostRows.add(groupId) : groupIdsWithLostRows.remove(groupId)) {
            markDirty();
        }
    }

    /** Returns the feed time up to which an operator has given up rows of the group, or 0. */
    public long getAcceptedLossNanos(int groupId) {
        return acceptedLossNanosByGroupId.getOrDefault(groupId, 0L);
    }

    public void raiseAcceptedLoss(int groupId, long feedNanos) {
        if (feedNanos > getAcceptedLossNanos(groupId)) {
            acceptedLossNanosByGroupId.put(groupId, feedNanos);
            markDirty();
        }
    }

    public long getEpoch(int groupId) {
        return epochByGroupId.getOrDefault(groupId, 0L);
    }

    public void setEpoch(int groupId, long epoch) {
        if (epoch != getEpoch(groupId)) {
            epochByGroupId.put(groupId, epoch);
            markDirty();
        }
    }

    /** Returns the epoch in which this source has finished its copy, or 0. */
    public long getCopiedEpoch(int groupId) {
        return copiedEpochByGroupId.getOrDefault(groupId, 0L);
    }

    public void setCopiedEpoch(int groupId, long epoch) {
        if (epoch != getCopiedEpoch(groupId)) {
            copiedEpochByGroupId.put(groupId, epoch);
            markDirty();
        }
    }

    /** Returns the position of {@link #setUncheckedStart}, which lasts across restarts, or -1. */
    long getUncheckedStartPosition() {
        return uncheckedStartPosition;
    }

    void setUncheckedStart(long position) {
        if (position != uncheckedStartPosition) {
            uncheckedStartPosition = position;
            markDirty();
        }
    }

    public void clearUncheckedStart() {
        setUncheckedStart(-1);
    }

    /** Returns false once {@link #clearUncheckedStart} is durable. */
    public boolean mayHaveUncheckedStart() {
        return !isCheckSaved;
    }

    public void markDirty() {
        if (isSaved()) {
            loop.execute(this::save);
        }
        dirty = true;
    }

    private void save() {
        dirty = false;
        saving = true;
        StoreState.Builder builder = StoreState.newBuilder().setFormatVersion(formatVersion);
        historyByGroupId.forEach((groupId, history) -> history.writeTo(builder.addGroupsBuilder()
                .setGroupId(groupId)
                .setLostRows(hasLostRows(groupId))
                .setRollback(getRollbacks(groupId).createState())
                .setAcceptedLossNanos(getAcceptedLossNanos(groupId))
                .setCopiedEpoch(getCopiedEpoch(groupId))
                .setEpoch(getEpoch(groupId))));
        builder.setWatermarkSecond(watermark.getSecond())
                .setWatermarkHistory(watermark.getHistory())
                .setUnpinnedWatermarkSecond(unpinnedWatermarkSecond)
                .setRetentionMillis(retentionMillis)
                .setRetentionLossMillis(retentionLossMillis)
                .setShortestRetentionMillis(shortestRetentionMillis);
        manifest.writeTo(builder);
        builder.setFeedLeaseNanos(feedLeaseNanos).setFeedGeneration(feedGeneration);
        if (uncheckedStartPosition >= 0) {
            builder.setUncheckedStartPosition(uncheckedStartPosition);
        }
        StoreState state = builder.build();
        writeExecutor.submit(
                () -> {
                    files.write(state);
                    return state;
                },
                this::finishSave,
                exception -> {
                    if (failure == null) {
                        LOG.error("Cannot write the state files; retrying", exception);
                    }
                    failure = "cannot write the state files: " + exception.getMessage();
                    loop.schedule(ScanStore.DISK_RETRY_NANOS, this::save);
                });
    }

    private void finishSave(StoreState state) {
        isCheckSaved = !state.hasUncheckedStartPosition();
        savedFormatVersion = state.getFormatVersion();
        savedFeedLeaseNanos = state.getFeedLeaseNanos();
        saving = false;
        failure = null;
        if (dirty) {
            save();
        } else {
            onSaved.run();
        }
    }
}
