package io.shunt.node.server;

import io.shunt.node.fault.FaultSettings;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/**
 * Both ends of the local control channel of a node that runs with faults enabled. The settings are in a file, so that
 * they apply again after a restart. Beside it is a Unix socket: for each connection, the node reads the file again and
 * replies with its metrics. File permissions guard both, and neither is reachable over the network.
 */
public final class FaultChannel {
    private static final Logger LOG = LoggerFactory.getLogger(FaultChannel.class);
    private static final JsonMapper MAPPER = new JsonMapper();
    private static final int BACKLOG = 4_096;

    private final Path settingsFile;
    private final UnixDomainSocketAddress socketAddress;

    @FunctionalInterface
    public interface MetricsReader {
        Map<String, Double> readMetrics() throws IOException;
    }

    public FaultChannel(Path settingsFile) {
        this.settingsFile = settingsFile;
        socketAddress = UnixDomainSocketAddress.of(settingsFile + ".sock");
    }

    /** Stores the settings and notifies the node without waiting: a paused or stopped node applies them later. */
    public void sendSettings(FaultSettings settings) throws IOException {
        RuntimeFiles.replace(settingsFile, MAPPER.writeValueAsString(settings));
        try (SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX)) {
            channel.configureBlocking(false);
            channel.connect(socketAddress);
        } catch (IOException _) {
            // The node is not running, and reads the file when it starts.
        }
    }

    /** Blocks until the node has applied the stored settings and replied, or until the thread is interrupted. */
    public Map<String, Double> readMetrics() throws IOException {
        try (SocketChannel channel = SocketChannel.open(socketAddress)) {
            byte[] reply = Channels.newInputStream(channel).readAllBytes();
            if (reply.length == 0) {
                throw new IOException(socketAddress + " closed without a reply");
            }
            return MAPPER.readValue(reply, new TypeReference<>() {});
        }
    }

    private FaultSettings readSettings() throws IOException {
        return Files.exists(settingsFile)
                ? MAPPER.readValue(Files.readString(settingsFile), FaultSettings.class)
                : FaultSettings.NONE;
    }

    /** Applies the stored settings, and then serves the socket on a daemon thread. */
    public void serve(Consumer<FaultSettings> applySettings, MetricsReader metrics) throws IOException {
        Files.deleteIfExists(socketAddress.getPath());
        ServerSocketChannel server =
                ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(socketAddress, BACKLOG);
        applySettings.accept(readSettings());
        Thread.ofPlatform().name("fault-channel").daemon().start(() -> {
            while (server.isOpen()) {
                try (SocketChannel connection = server.accept()) {
                    applySettings.accept(readSettings());
                    Channels.newOutputStream(connection).write(MAPPER.writeValueAsBytes(metrics.readMetrics()));
                } catch (IOException e) {
                    // The sender of a notification does not wait for the reply.
                    LOG.debug("A connection to {} failed", socketAddress, e);
                }
            }
        });
    }
}
