package io.shunt.launcher;

import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Reserves loopback ports for a cluster directory, for as long as that directory exists. A stopped cluster therefore
 * finds its ports free when it starts again. The range ends below Linux's ephemeral ports, which an outbound connection
 * could otherwise take while a node is down.
 */
final class PortRegistry {
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int DEFAULT_END_PORT = 32_768;

    /** A lower range would be too small, so it is better to share the ephemeral one. */
    private static final int MIN_END_PORT = 8_192;

    private static final int BLOCK_SIZE = 8;

    private final Path registryDirectory;
    private final int blockCount;

    /** The ports are in the upper half of those below {@code firstEphemeralPort}. */
    PortRegistry(Path registryDirectory, int firstEphemeralPort) {
        int endPort =
                firstEphemeralPort < MIN_END_PORT ? DEFAULT_END_PORT : Math.min(DEFAULT_END_PORT, firstEphemeralPort);
        blockCount = endPort / 2 / BLOCK_SIZE;
        this.registryDirectory = registryDirectory;
    }

    static PortRegistry openDefault() throws IOException {
        int firstEphemeralPort = Files.isReadable(EPHEMERAL_RANGE_FILE)
                ? Integer.parseInt(
                        Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().replaceAll("\\s.*", ""))
                : DEFAULT_END_PORT;
        return new PortRegistry(
                Path.of(System.getProperty("java.io.tmpdir"), "shunt-ports-" + System.getProperty("user.name")),
                firstEphemeralPort);
    }

    /** Returns at least {@code count} ports that nothing listens on and that no other cluster has reserved. */
    Deque<Integer> reservePorts(Path clusterDirectory, int count) throws IOException {
        DurableFiles.createDirectories(registryDirectory);
        return FileLocks.callLocked(registryDirectory.resolve("lock"), () -> {
            // The marker, unlike the directory's path, does not come back when a new cluster is created at that path.
            Path marker = Files.createTempFile(clusterDirectory, ".ports-", "");
            Deque<Integer> ports = new ArrayDeque<>();
            // Other users have their own registries, so a random start makes a collision with them unlikely.
            int firstBlock = ThreadLocalRandom.current().nextInt(blockCount);
            for (int offset = 0; ports.size() < count; offset++) {
                if (offset == blockCount) {
                    Files.delete(marker);
                    throw new IOException(
                            "fewer than %d ports are free; delete unused cluster directories, which are listed in %s"
                                    .formatted(count, registryDirectory));
                }
                int firstPort = (blockCount + (firstBlock + offset) % blockCount) * BLOCK_SIZE;
                Path reservation = registryDirectory.resolve(Integer.toString(firstPort));
                if (!Files.exists(reservation) || !Files.exists(Path.of(Files.readString(reservation)))) {
                    Files.writeString(reservation, marker.toString());
                    IntStream.range(firstPort, firstPort + BLOCK_SIZE)
                            .filter(PortRegistry::isFree)
                            .forEach(ports::add);
                }
            }
            return ports;
        });
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
