package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.catalog.Generations;
import io.shunt.protocol.wire.ClusterState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GenerationDirectoriesTest {
    private static final ClusterState TOPOLOGY = ClusterState.newBuilder()
            .setGeneration(Generations.createGeneration(1, 7))
            .build();
    private static final List<ByteString> SEED = List.of(ByteString.copyFromUtf8("seed"));

    @TempDir
    Path root;

    @Test
    void createsTheDirectoryAgainAfterAFailedSync() throws IOException {
        var syncCount = new AtomicInteger();
        var directories = new GenerationDirectories(root, _ -> {
            if (syncCount.incrementAndGet() == 1) {
                throw new IOException("Input/output error");
            }
        });
        assertThatThrownBy(() -> directories.createDirectory(TOPOLOGY, SEED)).isInstanceOf(IOException.class);

        Path path = directories.createDirectory(TOPOLOGY, SEED).path();

        assertThat(directories.findLatestDirectory().topology().getState()).isEqualTo(TOPOLOGY);
        assertThat(readSeed(path)).isEqualTo(SEED);
    }

    @Test
    void keepsAnExistingLogOfTheSameGeneration() throws IOException {
        var directories = new GenerationDirectories(root);
        Path path = directories.createDirectory(TOPOLOGY, SEED).path();

        for (GenerationDirectories process : List.of(directories, new GenerationDirectories(root))) {
            assertThatThrownBy(() -> process.createDirectory(TOPOLOGY, List.of()))
                    .isInstanceOf(IOException.class);
        }

        assertThat(readSeed(path)).isEqualTo(SEED);
    }

    @Test
    void addsASeedOnlyToAnEmptyLogAndKeepsItsVote() throws IOException {
        Path path = new GenerationDirectories(root)
                .createDirectory(TOPOLOGY, List.of())
                .path();
        Path termFile = Files.createDirectories(getGroupDirectory(path).resolve("current"))
                .resolve("raft-meta");
        Files.writeString(termFile, "#\nterm=4\nvotedFor=catalog-1\n");
        var directory = new RatisDirectory(path);

        assertThat(directory.addSeedIfEmpty(SEED)).isTrue();
        assertThat(directory.addSeedIfEmpty(List.of(ByteString.copyFromUtf8("other"))))
                .isFalse();

        assertThat(readSeed(path)).isEqualTo(SEED);
        assertThat(termFile).content().contains("term=4", "catalog-1");
    }

    @Test
    void deletesOnlyTheLogsSinceTheLastRecovery() throws IOException {
        var directories = new GenerationDirectories(root);
        new RatisDirectory(root).writeSeed(SEED);
        ClusterState.Builder topology = TOPOLOGY.toBuilder();
        topology.getLineageBuilder().setGenerationNumber(3);
        for (long number : List.of(1L, 3L, 4L, 5L)) {
            directories.createDirectory(
                    topology.setGeneration(Generations.createGeneration(number, 7))
                            .build(),
                    SEED);
        }

        directories.deleteSealedLogs(topology.build());

        assertThat(root.toFile().list())
                .containsExactlyInAnyOrder(
                        RatisDirectory.GROUP_ID.getUuid().toString(), "generation-1", "generation-5");
    }

    private static Path getGroupDirectory(Path path) {
        return path.resolve(RatisDirectory.GROUP_ID.getUuid().toString());
    }

    private static List<ByteString> readSeed(Path path) throws IOException {
        return SnapshotFiles.readAllRecords(
                getGroupDirectory(path).resolve("sm/snapshot.1_1").toFile());
    }
}
