package io.shunt.storage;

import io.shunt.protocol.BackgroundExecutor;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.wire.GroupState;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.StoreState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The purge watermark, the manifest of the segments and the incarnations of each group. Each change is saved at once. */
final class DurableState {
    private static final Logger LOG = LoggerFactory.getLogger(DurableState.class);

    /** Whoever changes it calls {@link #markDirty}. */
    final SegmentManifest manifest = new SegmentManifest();

    private final EventLoop loop;
    private final StateFiles files;
    private final BackgroundExecutor writeExecutor;
    private final Runnable onSaved;
    private final Map<Integer, List<Long>> incarnationsByGroup = new TreeMap<>();
    private final Set<Integer> groupIdsWithLostRows = new HashSet<>();
    private long watermarkSecond;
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

    /** Merges the copies that {@link StateFiles#read} returned, and rewrites both. */
    void restore(List<StoreState> copies) {
        for (StoreState copy : copies) {
            watermarkSecond = Math.max(watermarkSecond, copy.getWatermarkSecond());
            manifest.merge(copy);
            for (GroupState group : copy.getGroupsList()) {
                mergeIncarnations(group.getGroupId(), group.getIncarnationsList());
                if (group.getLostRows()) {
                    groupIdsWithLostRows.add(group.getGroupId());
                }
            }
        }
        markDirty();
    }

    boolean isSaved() {
        return !dirty && !saving;
    }

    /** Returns why the last save failed, or null if it succeeded. */
    @Nullable
    String getFailure() {
        return failure;
    }

    /** Returns the epoch second before which this node may lack confirmed rows. */
    long getWatermarkSecond() {
        return watermarkSecond;
    }

    void raiseWatermark(long epochSecond) {
        if (epochSecond > watermarkSecond) {
            watermarkSecond = epochSecond;
            markDirty();
        }
    }

    /** Returns an immutable list with the highest known incarnation of each replica; 0 means none. */
    List<Long> getIncarnations(ReplicaGroup group) {
        List<Long> incarnations = incarnationsByGroup.get(group.getId());
        return incarnations != null && incarnations.size() == group.getReplicasCount()
                ? incarnations
                : Collections.nCopies(group.getReplicasCount(), 0L);
    }

    /** Raises each incarnation of a group to at least the given one. */
    void raiseIncarnations(int groupId, List<Long> incarnations) {
        if (mergeIncarnations(groupId, incarnations)) {
            markDirty();
        }
    }

    boolean hasLostRows(int groupId) {
        return groupIdsWithLostRows.contains(groupId);
    }

    void setLostRows(int groupId, boolean lostRows) {
        if (lostRows ? groupIdsWithLostRows.add(groupId) : groupIdsWithLostRows.remove(groupId)) {
            markDirty();
        }
    }

    private boolean mergeIncarnations(int groupId, List<Long> incarnations) {
        List<Long> known = incarnationsByGroup.getOrDefault(groupId, List.of());
        List<Long> merged = new ArrayList<>(incarnations);
        for (int index = 0; index < Math.min(known.size(), merged.size()); index++) {
            merged.set(index, Math.max(merged.get(index), known.get(index)));
        }
        incarnationsByGroup.put(groupId, List.copyOf(merged));
        return !merged.equals(known);
    }

    void markDirty() {
        if (isSaved()) {
            loop.execute(this::save);
        }
        dirty = true;
    }

    private void save() {
        dirty = false;
        saving = true;
        StoreState.Builder builder = StoreState.newBuilder()
                .setFormatVersion(StateFiles.FORMAT_VERSION)
                .setWatermarkSecond(watermarkSecond);
        incarnationsByGroup.forEach((groupId, incarnations) -> builder.addGroups(GroupState.newBuilder()
                .setGroupId(groupId)
                .addAllIncarnations(incarnations)
                .setLostRows(hasLostRows(groupId))));
        manifest.writeTo(builder);
        StoreState state = builder.build();
        writeExecutor.submit(
                () -> {
                    files.write(state);
                    return state;
                },
                _ -> finishSave(),
                exception -> {
                    if (failure == null) {
                        LOG.error("Cannot write the state files; retrying", exception);
                    }
                    failure = "cannot write the state files: " + exception.getMessage();
                    loop.schedule(ScanStore.DISK_RETRY_NANOS, this::save);
                });
    }

    private void finishSave() {
        saving = false;
        failure = null;
        if (dirty) {
            save();
        } else {
            onSaved.run();
        }
    }
}
