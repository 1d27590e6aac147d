package io.shunt.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.ReplicatedLog;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Reassembles commands from log entries for the catalog's state machine, and stores its snapshots. */
final class RatisStateMachine extends BaseStateMachine {
    /** Ratis repeats a failed transfer without a delay of its own. */
    static final long TRANSFER_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    /** What an entry counts for at least, so that many small entries also lead to a snapshot. */
    private static final int MIN_ENTRY_BYTES = 4 << 10;

    private static final long TRUNCATION_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage() {
        // Ratis calls it before each transfer, and silently repeats one whose file is missing or short.
        @Override
        public @Nullable File getSnapshotDir() {
            SingleFileSnapshotInfo snapshot = getLatestSnapshot();
            if (snapshot != null
                    && snapshot.getFile().getPath().toFile().length()
                            != snapshot.getFile().getFileSize()) {
                listener.onUnreadableFile(snapshot.getFile().getPath() + " is missing or has changed its size");
                LockSupport.parkNanos(TRANSFER_RETRY_DELAY_NANOS);
            }
            return super.getSnapshotDir();
        }
    };
    private final ReplicatedLog.StateMachine catalog;
    private final RatisDirectory directory;
    private final long snapshotIntervalBytes;
    private final Listener listener;
    private long bytesSinceSnapshot;

    /** The last entry that the catalog has. A reopened log replays earlier ones, which must not set the catalog back. */
    private volatile long catalogIndex;

    /** The last entry that the catalog has started to apply. Ratis advances its own position only afterwards. */
    private volatile @Nullable TermIndex applyingEntry;

    private CommandAssembler assembler = new CommandAssembler();

    /** Called on Ratis's threads. */
    interface Listener {
        void onApplied();

        void onLeaderChanged();

        void onSnapshotDue();

        void onUnreadableFile(String cause);

        void onFailure(String cause);
    }

    RatisStateMachine(
            ReplicatedLog.StateMachine catalog,
            long catalogIndex,
            RatisDirectory directory,
            long snapshotIntervalBytes,
            Listener listener) {
        this.catalog = catalog;
        this.catalogIndex = catalogIndex;
        this.directory = directory;
        this.snapshotIntervalBytes = snapshotIntervalBytes;
        this.listener = listener;
        // Keeps the replicas from taking their snapshots, and the GC pauses that follow, at the same entry.
        bytesSinceSnapshot = ThreadLocalRandom.current().nextLong(snapshotIntervalBytes / 2);
    }

    long getCatalogIndex() {
        return catalogIndex;
    }

    RaftServer.Division getDivision() throws IOException {
        return getServer().join().getDivision(getGroupId());
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        storage.init(raftStorage);
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot == null && directory.getSnapshots().hasSnapshot()) {
            // Ratis reports a read error as the absence of a snapshot.
            throw new IOException("cannot read the snapshot or its digest in " + directory.getRoot());
        }
        startFromSnapshot(snapshot);
    }

    /** Ratis calls it, as a follower, when a received snapshot is about to replace the previous one and the log. */
    @Override
    public void pause() {
        try {
            TermIndex snapshot = directory.getSnapshots().verifyReceivedFiles();
            getLifeCycle().transition(LifeCycle.State.PAUSING);
            RaftLog log = getDivision().getRaftLog();
            TermIndex ownEntry = log.getTermIndex(snapshot.getIndex());
            if (ownEntry != null && !ownEntry.equals(snapshot)) {
                // No entry from there on is committed. Ratis discards only a log that ends within the snapshot.
                var _ = RaftChannel.awaitReply(
                        "the local log", log.truncate(snapshot.getIndex()), TRUNCATION_TIMEOUT_NANOS);
                directory.syncLog();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        getLifeCycle().transition(LifeCycle.State.PAUSED);
    }

    /** Whether a received snapshot has started to replace the files, and is not loaded yet. */
    boolean isInstallingSnapshot() {
        return getLifeCycleState() != LifeCycle.State.RUNNING;
    }

    /** Makes the installed snapshot the one that {@link #getLatestSnapshot} returns. */
    void registerInstalledSnapshot() throws IOException {
        if (storage.loadLatestSnapshot() == null) {
            throw new IOException("cannot find the installed snapshot in " + directory.getRoot());
        }
    }

    @Override
    public void reinitialize() throws IOException {
        registerInstalledSnapshot();
        startFromSnapshot(storage.getLatestSnapshot());
    }

    private void startFromSnapshot(@Nullable SingleFileSnapshotInfo snapshot) throws IOException {
        getLifeCycle().startAndTransition(() -> loadSnapshot(snapshot), IOException.class);
        listener.onApplied();
    }

    private synchronized void loadSnapshot(@Nullable SingleFileSnapshotInfo snapshot) throws IOException {
        if (snapshot != null) {
            if (snapshot.getIndex() > catalogIndex) {
                SnapshotFiles.readRecords(snapshot.getFile().getPath().toFile(), catalog::restoreSnapshot);
                catalogIndex = snapshot.getIndex();
            }
            assembler = new CommandAssembler();
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }
    }

    /** Ratis calls it before each flush of the log, so no entry counts as flushed before its segment's name is durable. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            directory.syncLog();
            return super.flush(index);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    /** The reply is the entry's term, or empty if the fragment does not continue the incomplete command. */
    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        applyingEntry = TermIndex.valueOf(entry);
        boolean isAccepted = assembler.addEntry(entry, command -> {
            if (entry.getIndex() > catalogIndex) {
                catalog.apply(command);
                catalogIndex = entry.getIndex();
            }
        });
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        listener.onApplied();
        bytesSinceSnapshot += Math.max(
                MIN_ENTRY_BYTES, entry.getStateMachineLogEntry().getLogData().size());
        if (bytesSinceSnapshot >= snapshotIntervalBytes && !assembler.hasPartialCommand()) {
            bytesSinceSnapshot = 0;
            listener.onSnapshotDue();
        }
        return CompletableFuture.completedFuture(
                isAccepted ? Message.valueOf(Long.toString(entry.getTerm())) : Message.EMPTY);
    }

    /** Returns a committed entry that is not behind the catalog's state. */
    @Nullable
    TermIndex getCommittedEntry() {
        return Stream.of(applyingEntry, getLastAppliedTermIndex())
                .filter(Objects::nonNull)
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    synchronized List<ByteString> readUnappliedCommands() throws IOException {
        RaftLog log = getDivision().getRaftLog();
        TermIndex applied = getLastAppliedTermIndex();
        CommandAssembler copy = assembler.copy();
        List<ByteString> commands = new ArrayList<>();
        for (long index = applied == null ? 0 : applied.getIndex() + 1; index < log.getNextIndex(); index++) {
            LogEntryProto entry = log.get(index);
            if (entry.hasStateMachineLogEntry()) {
                var _ = copy.addEntry(entry, commands::add);
            }
        }
        return commands;
    }

    @Override
    public synchronized long takeSnapshot() throws IOException {
        TermIndex position = getLastAppliedTermIndex();
        if (assembler.hasPartialCommand() || position.getIndex() < catalogIndex) {
            bytesSinceSnapshot = snapshotIntervalBytes;
            return RaftLog.INVALID_LOG_INDEX;
        }
        File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
        SnapshotFiles.write(file, catalog.createSnapshot());
        FileInfo fileInfo = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
        // Ratis deletes the log up to the snapshot next.
        directory.syncSnapshotDirectories();
        storage.updateLatestSnapshot(new SingleFileSnapshotInfo(fileInfo, position));
        return position.getIndex();
    }

    /** Ratis takes no snapshot unless an entry was applied after the latest one. Any thread may call it. */
    synchronized void rewriteSnapshotIfCurrent() throws IOException {
        SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
        if (snapshot != null && snapshot.getTermIndex().equals(getLastAppliedTermIndex())) {
            var _ = takeSnapshot();
        }
    }

    void verifyLatestSnapshot() {
        try {
            SnapshotFiles.verify(storage.getLatestSnapshot().getFile().getPath().toFile());
        } catch (IOException e) {
            listener.onUnreadableFile(e.toString());
        }
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId memberId, RaftPeerId leaderId) {
        listener.onLeaderChanged();
    }

    @Override
    public void notifyLeaderReady() {
        listener.onLeaderChanged();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        listener.onLeaderChanged();
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        listener.onFailure(cause.toString());
    }
}
