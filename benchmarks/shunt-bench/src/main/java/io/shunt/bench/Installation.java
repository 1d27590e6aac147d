package io.shunt.bench;

import io.shunt.workload.report.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An unpacked archive or a checkout, of any release from 0.4.0 on. It is used only through its {@code bin/shunt}. */
public record Installation(Path root) {
    /** The file that {@code shunt bench node-commands} writes. The previous release reads it. */
    public record NodeCommands(Map<String, List<String>> commandByNodeId) {}

    public Installation {
        if (!Files.isExecutable(root.resolve("bin/shunt"))) {
            throw new IllegalArgumentException(root + " has no bin/shunt, expected an unpacked archive or a checkout");
        }
    }

    /** Returns the installation whose {@code bin/shunt} started this process. */
    public static Installation findCurrent() {
        String root = System.getProperty("shunt.home");
        if (root == null) {
            throw new IllegalArgumentException("shunt.home is not set; start this command with bin/shunt");
        }
        return new Installation(Path.of(root));
    }

    /** Starts a command, whose standard output includes its standard error. */
    Process startCommand(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(root.resolve("bin/shunt").toString()));
        command.addAll(List.of(arguments));
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        // These are the load generator's flags.
        builder.environment().remove("SHUNT_JAVA_OPTS");
        return builder.start();
    }

    /** Returns the command line that this release uses for each node of a benchmark's cluster. */
    NodeCommands readNodeCommands(Path clusterRoot) throws IOException, InterruptedException {
        Path file = clusterRoot.resolve("node-commands.json");
        Process process = startCommand("bench", "node-commands", "--dir=" + clusterRoot, "--output=" + file);
        String output = process.inputReader().readAllAsString();
        if (process.waitFor() != 0) {
            throw new IOException("%s exited with status %d: %s".formatted(root, process.exitValue(), output.strip()));
        }
        return Json.read(file, NodeCommands.class);
    }
}
