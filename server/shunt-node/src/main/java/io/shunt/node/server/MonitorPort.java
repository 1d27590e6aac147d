package io.shunt.node.server;

import io.shunt.protocol.file.MarkerFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Names a node's monitor port in its data directory, where {@code shunt node status} finds it. */
public final class MonitorPort {
    private static final Logger LOG = LoggerFactory.getLogger(MonitorPort.class);

    private MonitorPort() {}

    /** Returns null if the node is not running, or does not listen yet. */
    public static @Nullable Integer findPort(Path dataDirectory) throws IOException {
        String value = locateMarker(dataDirectory).readValue();
        Matcher fields = Pattern.compile("(\\d{1,5})-pid-(\\d{1,10})").matcher(value == null ? "" : value);
        // Another node can have taken the port of one that has ended.
        return fields.matches()
                        && ProcessHandle.of(Long.parseLong(fields.group(2))).isPresent()
                ? Integer.valueOf(fields.group(1))
                : null;
    }

    static void publishPort(Path dataDirectory, int port) {
        LOG.info("Serving readiness and metrics on http://127.0.0.1:{}", port);
        try {
            locateMarker(dataDirectory)
                    .writeValue(port + "-pid-" + ProcessHandle.current().pid());
        } catch (IOException e) {
            LOG.warn("Cannot record the monitor port in the data directory: {}", e.toString());
        }
    }

    private static MarkerFile locateMarker(Path dataDirectory) {
        return new MarkerFile(dataDirectory, "node.monitor-port-");
    }
}
