package io.shunt.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.node.config.DirectoryTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortRegistryTest {
    @TempDir
    private Path directory;

    @Test
    void staysBelowALoweredEphemeralRange() throws IOException {
        var registry = new PortRegistry(directory.resolve("registry"), 16_384);

        assertThat(registry.reservePorts(directory, 100)).allMatch(port -> port >= 8_192 && port < 16_384);
    }

    @Test
    void keepsPortsReservedUntilClusterDirectoryIsDeleted() throws IOException {
        var registry = new PortRegistry(directory.resolve("registry"), 32_768);
        Path firstCluster = Files.createDirectory(directory.resolve("first"));
        Path secondCluster = Files.createDirectory(directory.resolve("second"));

        Set<Integer> firstPorts = Set.copyOf(registry.reservePorts(firstCluster, 8_000));
        Set<Integer> secondPorts = Set.copyOf(registry.reservePorts(secondCluster, 1_000));

        assertThat(firstPorts).hasSizeGreaterThanOrEqualTo(8_000).allMatch(port -> port < 32_768);
        assertThat(Collections.disjoint(firstPorts, secondPorts)).isTrue();
        assertThatThrownBy(() -> registry.reservePorts(secondCluster, 8_000))
                .hasMessageContaining("fewer than 8000 ports are free");
        DirectoryTrees.delete(firstCluster);
        Files.createDirectory(firstCluster);
        assertThat(registry.reservePorts(firstCluster, 8_000)).hasSizeGreaterThanOrEqualTo(8_000);
    }
}
