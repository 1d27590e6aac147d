package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.runtime.RateLimiter;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DiskProgress;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.GroupProgress;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.protocol.wire.StoreState;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.store.ScanStore;
import io.shunt.storage.store.StateFiles;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a catalog replica, stores how far each intake node's disk has come, for its {@link RollbackDetector}. There and on workers, it
 * also stores the number of each coordinator's latest run.
 */
public final class ProgressWitness implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(ProgressWitness.class);
    /** The sustained interval, which leaves the disk to the catalog's log. */
    private static final long SAVE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    private static final int SAVE_BURST_SIZE = 20;

    public static final Comparator<GroupProgress> PROGRESS_ORDER =
            Comparator.comparingLong(GroupProgress::getIncarnation).thenComparingLong(GroupProgress::getLogPosition);

    private final EventLoop loop;
    private final StateFiles files;
    private final BackgroundExecutor executor;
    private final RateLimiter saveLimiter = new RateLimiter(SAVE_INTERVAL_NANOS, SAVE_BURST_SIZE);
    private final SortedMap<String, DiskProgress> progressByNodeId = new TreeMap<>();

    /** The queries that arrived before the files were read. */
    private final Map<String, Peer> waitingSenderByNodeId = new TreeMap<>();

    private Topology topology = new Topology(ClusterState.getDefaultInstance());
    private boolean isLoaded;
    private boolean isDirty;
    private boolean isSaving;
    private boolean isFailing;

    /** Touches {@code disk} only from {@code executor}. */
    public ProgressWitness(EventLoop loop, Disk disk, BackgroundExecutor executor) {
        this.loop = loop;
        this.files = new StateFiles(disk);
        this.executor = executor;
    }

    @Override
    public void start() {
        executor.submit(files::read, this::finishLoad, exception -> retryAfterFailure(exception, this::start));
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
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
        StorageMessage message = envelope.getStorage();
        if (message.hasProgressReport()) {
            recordProgress(message.getProgressReport().getNodeId(), message.getProgressReport());
            saveChanges();
        } else if (message.hasProgressQuery() && (isLoaded || (isFailing && isCoordinator(sender)))) {
            sendProgress(sender, message);
        } else if (message.hasProgressQuery()) {
            waitingSenderByNodeId.put(sender.getId(), sender);
        }
    }

    /** A coordinator takes a missing number for a gap, so it need not wait for unreadable files. An intake node would trust its disk. */
    private boolean isCoordinator(Peer sender) {
        Member member = topology.findMember(sender.getId());
        return member != null && member.getRole() == NodeRole.COORDINATOR;
    }

    /** A group that {@code report} omits keeps its entry, and so does one for which a later report has arrived first. */
    private void recordProgress(String nodeId, DiskProgress report) {
        DiskProgress stored = getProgress(nodeId);
        boolean isForeign = stored.getClusterId() != 0
                && report.getClusterId() != 0
                && stored.getClusterId() != report.getClusterId();
        DiskProgress known = isForeign ? DiskProgress.getDefaultInstance() : stored;
        DiskProgress.Builder progress = known.toBuilder();
        if (report.getClusterId() != 0) {
            progress.setClusterId(report.getClusterId());
        }
        if (report.hasWriters()) {
            progress.setWriters(report.getWriters());
        }
        report.getProgressByGroupIdMap().forEach((groupId, groupProgress) -> {
            GroupProgress knownProgress = known.getProgressByGroupIdMap().get(groupId);
            if (knownProgress == null || PROGRESS_ORDER.compare(groupProgress, knownProgress) > 0) {
                progress.putProgressByGroupId(groupId, groupProgress);
            }
        });
        DiskProgress merged = progress.build();
        isDirty |= !merged.equals(stored);
        progressByNodeId.put(nodeId, merged);
    }

    private void finishLoad(List<StoreState> copies) {
        Map<String, DiskProgress> reportByNodeId = new TreeMap<>(progressByNodeId);
        progressByNodeId.clear();
        copies.forEach(copy -> copy.getProgressByNodeIdMap().forEach(this::recordProgress));
        reportByNodeId.forEach(this::recordProgress);
        isLoaded = true;
        isFailing = false;
        waitingSenderByNodeId.values().forEach(sender -> sendProgress(sender, StorageMessage.getDefaultInstance()));
        waitingSenderByNodeId.clear();
        saveChanges();
    }

    private void sendProgress(Peer sender, StorageMessage query) {
        StorageMessage.Builder reply = StorageMessage.newBuilder().setProgressReply(getProgress(sender.getId()));
        if (query.hasClockSample()) {
            reply.setClockSample(query.getClockSample().toBuilder().setWallTimeMillis(loop.wallTimeMillis()));
        }
        sender.send(Envelope.newBuilder().setStorage(reply).build());
    }

    private DiskProgress getProgress(String nodeId) {
        return progressByNodeId.getOrDefault(nodeId, DiskProgress.getDefaultInstance());
    }

    private void saveChanges() {
        if (isLoaded && isDirty && !isSaving) {
            save();
        }
    }

    private void save() {
        isSaving = true;
        if (!saveLimiter.tryAcquire(loop.nanoTime())) {
            loop.schedule(SAVE_INTERVAL_NANOS, this::save);
            return;
        }
        isDirty = false;
        // Pins wait for this loop, so the executor builds the message of all nodes.
        SortedMap<String, DiskProgress> snapshot = new TreeMap<>(progressByNodeId);
        executor.submit(
                () -> {
                    StoreState state = StoreState.newBuilder()
                            .setFormatVersion(StateFiles.ROW_FORMAT_VERSION)
                            .putAllProgressByNodeId(snapshot)
                            .build();
                    files.write(state);
                    return state;
                },
                _ -> {
                    isFailing = false;
                    isSaving = false;
                    saveChanges();
                },
                exception -> retryAfterFailure(exception, this::save));
    }

    private void retryAfterFailure(Exception exception, Runnable action) {
        if (!isFailing) {
            LOG.error("Cannot access the progress of the other nodes, in directory scans or runs; retrying", exception);
        }
        isFailing = true;
        loop.schedule(ScanStore.DISK_RETRY_NANOS, action);
    }
}
