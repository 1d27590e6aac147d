package io.shunt.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.shunt.catalog.Generations;
import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.util.FileUtils;

/** The files of the Raft group, with the syncs that Ratis omits: it syncs no directory and no received snapshot. */
final class RatisDirectory {
    static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
    static final String DISCARDED_NAME = "discarded-log";

    private final Path root;
    private final Path groupDirectory;
    private final Path logDirectory;
    private final MetadataFiles metadataFiles;
    private final SnapshotDirectory snapshots;
    private volatile boolean needsRecovery;

    /** The names in the log's directory, and the content of its file with term and vote, at the last sync. */
    private List<String> syncedLogState = List.of();

    RatisDirectory(Path root) {
        this.root = root;
        groupDirectory = root.resolve(GROUP_ID.getUuid().toString());
        logDirectory = groupDirectory.resolve("current");
        metadataFiles = new MetadataFiles(logDirectory);
        snapshots = new SnapshotDirectory(groupDirectory);
    }

    /** Repairs what a crash or a full disk has left, and throws on corruption. Called before a server opens the files. */
    void recoverFiles() throws IOException {
        if (!Files.isDirectory(logDirectory)) {
            return;
        }
        // Ratis's lock. It throws while the previous server is still closing itself.
        try (FileChannel lockFile = FileChannel.open(groupDirectory.resolve("in_use.lock"), CREATE, WRITE);
                var _ = lockFile.lock()) {
            recoverMetadata();
            SegmentFiles.recoverFiles(logDirectory, snapshots.recoverFiles());
        }
    }

    /** Creates the files of a log that consists of one snapshot. */
    void writeSeed(List<ByteString> records) throws IOException {
        DurableFiles.createDirectories(logDirectory);
        // Ratis formats a directory that has no term, and that deletes its snapshots.
        metadataFiles.raiseTerm(Generations.SEED_POSITION.getCurrentTerm());
        snapshots.writeSeed(records);
        syncSnapshotDirectories();
    }

    /** Writes the seed into a log that has neither a snapshot nor an entry, and returns whether it had neither. It keeps the term and the vote. */
    boolean addSeedIfEmpty(List<ByteString> records) throws IOException {
        recoverFiles();
        if (snapshots.hasSnapshot() || (Files.isDirectory(logDirectory) && SegmentFiles.hasSegments(logDirectory))) {
            return false;
        }
        writeSeed(records);
        return true;
    }

    /** Deletes the log atomically. No server may have it open. */
    void discardLog() throws IOException {
        discardDirectory(groupDirectory);
    }

    /** Deletes {@code directory} atomically if it exists, and what an interrupted call has left beside it. */
    static void discardDirectory(Path directory) throws IOException {
        Path discarded = directory.resolveSibling(DISCARDED_NAME);
        FileUtils.deleteFully(discarded);
        if (Files.exists(directory)) {
            Files.move(directory, discarded, ATOMIC_MOVE);
            DurableFiles.sync(directory.resolveSibling("."));
            FileUtils.deleteFully(discarded);
        }
    }

    /** Rolls back failed metadata writes. */
    synchronized void recoverMetadata() throws IOException {
        metadataFiles.recoverFiles();
        syncedLogState = List.of();
        needsRecovery = false;
    }

    /** Whether a sync found the term file truncated. Ratis would not write it again before the next election. */
    boolean needsRecovery() {
        return needsRecovery;
    }

    Path getRoot() {
        return root;
    }

    /** Makes new segments and a replaced term and vote durable. Without such a change it does not sync. */
    synchronized void syncLog() throws IOException {
        List<String> logState = new ArrayList<>();
        try (Stream<Path> paths = Files.list(logDirectory)) {
            paths.map(Path::toString).sorted().forEach(logState::add);
        }
        logState.add(metadataFiles.readTermAndVote());
        if (!logState.equals(syncedLogState)) {
            if (!metadataFiles.backUpTermAndVote()) {
                needsRecovery = true;
                throw new IOException("a failed write truncated raft-meta in " + logDirectory);
            }
            DurableFiles.sync(logDirectory);
            syncedLogState = logState;
        }
    }

    /** Makes the next {@link #syncLog} sync. A truncation can replace a segment by another of the same name. */
    synchronized void invalidateSync() {
        syncedLogState = List.of();
    }

    SnapshotDirectory getSnapshots() {
        return snapshots;
    }

    /** Syncs the directories on the path to the snapshots. */
    void syncSnapshotDirectories() throws IOException {
        for (Path directory : List.of(groupDirectory.resolve("sm"), groupDirectory, root)) {
            DurableFiles.sync(directory);
        }
    }
}
