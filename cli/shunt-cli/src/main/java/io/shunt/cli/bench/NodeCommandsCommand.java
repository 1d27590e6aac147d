package io.shunt.cli.bench;

import io.shunt.bench.Installation;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.LocalCluster;
import io.shunt.workload.report.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code shunt bench node-commands}, which the previous release's {@code shunt bench --upgrade-to} calls. */
@Command(name = "node-commands", hidden = true, description = "Writes the command line of each node of a benchmark.")
final class NodeCommandsCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "The cluster's directory.")
    private Path directory;

    @Option(names = "--output", required = true, paramLabel = "FILE", description = "Where to write them as JSON.")
    private Path outputFile;

    @Override
    public Integer call() throws IOException {
        try (var cluster = new LocalCluster(ClusterDirectory.open(directory), LaunchOptions.ATTACHED_WITH_FAULTS)) {
            Json.write(outputFile, new Installation.NodeCommands(cluster.createNodeCommands()));
        }
        return 0;
    }
}
