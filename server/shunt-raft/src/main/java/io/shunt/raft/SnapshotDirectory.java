package io.shunt.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.protobuf.ByteString;
import io.shunt.catalog.Generations;
import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of the Raft group. Ratis receives one in a directory under {@code tmp/}, renames {@code sm/} to {@code
 * sm.tmpTIME/}, renames the received directory to {@code sm/}, and deletes the previous one.
 */
final class SnapshotDirectory {
    private final Path groupDirectory;
    private final Path snapshotDirectory;
    private final Path transferDirectory;

    SnapshotDirectory(Path groupDirectory) {
        this.groupDirectory = groupDirectory;
        snapshotDirectory = groupDirectory.resolve("sm");
        transferDirectory = groupDirectory.resolve("tmp");
    }

    /**
     * Leaves only the newest snapshot and its digest, whichever step of a write or an installation was interrupted.
     * Returns its position, or {@link TermIndex#INITIAL_VALUE}. If it is corrupt, this throws: an older one is no
     * substitute, because the log is purged past it.
     */
    TermIndex recoverFiles() throws IOException {
        deleteReceivedFiles();
        DurableFiles.createDirectories(snapshotDirectory);
        List<Path> paths = new ArrayList<>();
        try (var directories = Files.newDirectoryStream(groupDirectory, "{sm,sm.tmp*}")) {
            for (Path directory : directories) {
                paths.addAll(listTree(directory));
            }
        }
        paths.remove(snapshotDirectory);
        Path newest = findNewestSnapshot(paths);
        if (newest != null) {
            SnapshotFiles.verify(newest.toFile());
            Path file = Files.move(newest, snapshotDirectory.resolve(newest.getFileName()), ATOMIC_MOVE);
            DurableFiles.sync(snapshotDirectory);
            DurableFiles.sync(groupDirectory);
            paths.removeAll(List.of(
                    newest,
                    file,
                    MD5FileUtil.getDigestFileForFile(file.toFile()).toPath()));
            newest = file;
        }
        for (Path path : paths.reversed()) {
            Files.delete(path);
        }
        if (newest == null) {
            return TermIndex.INITIAL_VALUE;
        }
        repairDigest(newest);
        return getPosition(newest);
    }

    /** Checks the records of a completely received snapshot, makes it durable, and returns its position. */
    TermIndex verifyReceivedFiles() throws IOException {
        List<Path> paths = listTree(transferDirectory);
        Path file = findNewestSnapshot(paths);
        if (file == null) {
            throw new IOException(transferDirectory + " has no snapshot");
        }
        SnapshotFiles.verify(file.toFile());
        for (Path path : paths) {
            DurableFiles.sync(path);
        }
        return getPosition(file);
    }

    /** Writes the first snapshot of a generation. {@link #recoverFiles} adds its digest. */
    void writeSeed(List<ByteString> records) throws IOException {
        DurableFiles.createDirectories(snapshotDirectory);
        String name = SimpleStateMachineStorage.getSnapshotFileName(
                Generations.SEED_POSITION.getEntryTerm(), Generations.SEED_POSITION.getEntryIndex());
        SnapshotFiles.write(snapshotDirectory.resolve(name).toFile(), records);
        DurableFiles.sync(snapshotDirectory);
    }

    boolean hasSnapshot() throws IOException {
        return !Files.notExists(snapshotDirectory) && findNewestSnapshot(listTree(snapshotDirectory)) != null;
    }

    void deleteReceivedFiles() throws IOException {
        FileUtils.deleteFully(transferDirectory);
    }

    /** One unreadable digest file hides every snapshot from Ratis, and a full disk leaves an empty one. */
    private static void repairDigest(Path file) throws IOException {
        MD5Hash digest = MD5FileUtil.computeMd5ForFile(file.toFile());
        try {
            MD5FileUtil.verifySavedMD5(file.toFile(), digest);
        } catch (IOException _) {
            MD5FileUtil.saveMD5File(file.toFile(), digest);
        }
    }

    private static @Nullable Path findNewestSnapshot(List<Path> paths) {
        return paths.stream()
                .filter(path -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(path.getFileName().toString())
                        .matches())
                .max(Comparator.comparingLong(path -> getPosition(path).getIndex()))
                .orElse(null);
    }

    private static TermIndex getPosition(Path file) {
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
    }

    private static List<Path> listTree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.toList();
        }
    }
}
