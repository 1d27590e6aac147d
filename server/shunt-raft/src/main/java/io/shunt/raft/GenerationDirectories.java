package io.shunt.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Topology;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.ClusterState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * The logs of a replica's generations. The first is in the root directory, and each later one in {@code generation-NUMBER}, which
 * appears atomically with its topology and its seed. Only the latest is opened, and it replaces those that seals have ended.
 */
final class GenerationDirectories {
    private static final String PREFIX = "generation-";
    private static final String TOPOLOGY_FILE_NAME = "topology";

    private final Path root;
    private final DirectorySync syncDirectory;

    /** A directory that this process has created, and whose sync has failed. */
    private @Nullable Path unsyncedPath;

    /** @param topology names the generation and its replicas; null for the first generation */
    record LogDirectory(Path path, @Nullable Topology topology) {}

    interface DirectorySync {
        void sync(Path directory) throws IOException;
    }

    GenerationDirectories(Path root) {
        this(root, DurableFiles::sync);
    }

    GenerationDirectories(Path root, DirectorySync syncDirectory) {
        this.root = root;
        this.syncDirectory = syncDirectory;
    }

    LogDirectory findLatestDirectory() throws IOException {
        DurableFiles.createDirectories(root);
        Optional<Path> latest =
                listDirectories().stream().max(Comparator.comparingLong(GenerationDirectories::parseNumber));
        if (latest.isEmpty()) {
            return new LogDirectory(root, null);
        }
        ByteString topology = SnapshotFiles.readAllRecords(
                        latest.get().resolve(TOPOLOGY_FILE_NAME).toFile())
                .getFirst();
        return new LogDirectory(latest.get(), new Topology(ClusterState.parseFrom(topology)));
    }

    /** Without {@code seed} records, the log is empty. It throws if the disk has a log of that generation. */
    LogDirectory createDirectory(ClusterState topology, List<ByteString> seed) throws IOException {
        Path incomplete = root.resolve("incomplete-generation");
        LogDirectory created = getDirectory(topology);
        FileUtils.deleteFully(incomplete);
        if (created.path().equals(unsyncedPath)) {
            // Another sync could succeed without storing the earlier attempt's rename.
            Files.move(created.path(), incomplete, ATOMIC_MOVE);
            unsyncedPath = null;
            FileUtils.deleteFully(incomplete);
        }
        DurableFiles.createDirectories(incomplete);
        if (!seed.isEmpty()) {
            new RatisDirectory(incomplete).writeSeed(seed);
        }
        SnapshotFiles.write(incomplete.resolve(TOPOLOGY_FILE_NAME).toFile(), List.of(topology.toByteString()));
        DurableFiles.sync(incomplete);
        Files.move(incomplete, created.path(), ATOMIC_MOVE);
        unsyncedPath = created.path();
        syncDirectory.sync(root);
        unsyncedPath = null;
        return created;
    }

    LogDirectory getDirectory(ClusterState topology) {
        return new LogDirectory(root.resolve(PREFIX + topology.getGeneration().getNumber()), new Topology(topology));
    }

    /**
     * Deletes the logs from which only seals lead to {@code topology}'s generation, whose log has their whole history. A log from
     * before a recovery stays, because it may have the only copy of a lost change.
     */
    void deleteSealedLogs(ClusterState topology) throws IOException {
        long firstNumber = topology.getLineage().getGenerationNumber();
        long endNumber = topology.getGeneration().getNumber();
        FileUtils.deleteFully(root.resolve(RatisDirectory.DISCARDED_NAME));
        for (Path path : listDirectories()) {
            if (firstNumber <= parseNumber(path) && parseNumber(path) < endNumber) {
                RatisDirectory.discardDirectory(path);
            }
        }
        if (firstNumber == 0 && endNumber > 0) {
            new RatisDirectory(root).discardLog();
        }
    }

    private List<Path> listDirectories() throws IOException {
        try (Stream<Path> paths = Files.list(root)) {
            return paths.filter(path -> path.getFileName().toString().matches(PREFIX + "[0-9]{1,18}"))
                    .toList();
        }
    }

    private static long parseNumber(Path path) {
        return Long.parseLong(path.getFileName().toString().substring(PREFIX.length()));
    }
}
