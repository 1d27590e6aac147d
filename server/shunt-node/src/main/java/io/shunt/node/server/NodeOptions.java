package io.shunt.node.server;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How one server process runs. The launcher passes these to the JVM as system properties.
 *
 * @param logFile null logs to standard output
 * @param statusFile where the node reports its progress towards readiness; see {@link StatusFile}
 * @param faultFile enables fault injection; see {@link FaultChannel}
 * @param exitsWithParent whether the node halts when its standard input closes, as it does when the launcher dies
 */
public record NodeOptions(
        Path clusterFile,
        String nodeId,
        Path dataDirectory,
        @Nullable Path logFile,
        @Nullable Path statusFile,
        @Nullable Path faultFile,
        boolean exitsWithParent) {
    /** Returns the JVM argument that tells the process of this data directory from any other. */
    public static String formatDataArgument(Path dataDirectory) {
        return "-Dshunt.data=" + dataDirectory;
    }

    public List<String> toJvmArguments() {
        List<String> arguments = new ArrayList<>(
                List.of(formatDataArgument(dataDirectory), "-Dshunt.id=" + nodeId, "-Dshunt.config=" + clusterFile));
        BiConsumer<String, @Nullable Object> addIfPresent = (name, value) -> {
            if (value != null) {
                arguments.add("-Dshunt." + name + "=" + value);
            }
        };
        addIfPresent.accept("log", logFile);
        addIfPresent.accept("status", statusFile);
        addIfPresent.accept("faults", faultFile);

        addIfPresent.accept("exitWithParent", exitsWithParent);
        return arguments;
    }

    public static NodeOptions fromSystemProperties() {
        return new NodeOptions(
                requireNonNull(findPath("config"), "shunt.config is not set"),
                requireNonNull(System.getProperty("shunt.id"), "shunt.id is not set"),
                requireNonNull(findPath("data"), "shunt.data is not set"),
                findPath("log"),
                findPath("status"),
                findPath("faults"),
                Boolean.getBoolean("shunt.exitWithParent"));
    }

    private static @Nullable Path findPath(String name) {
        String value = System.getProperty("shunt." + name);
        return value == null ? null : Path.of(value);
    }
}
