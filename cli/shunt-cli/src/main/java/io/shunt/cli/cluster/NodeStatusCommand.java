package io.shunt.cli.cluster;

import io.shunt.cli.TextTable;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.node.server.MonitorPort;
import io.shunt.node.server.StatusFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** {@code shunt node status}. */
@Command(
        name = "status",
        description = {
            "Shows what the nodes on this machine are waiting for. It needs no token, catalog or coordinator.",
            "It exits with 1 unless all are ready."
        })
final class NodeStatusCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(6);

    @Parameters(paramLabel = "NODE", arity = "0..1", description = "With --dir: one node. Default: all.")
    private @Nullable String nodeId;

    @Option(names = "--dir", paramLabel = "D", description = "The directory of a cluster that runs on this machine.")
    private @Nullable Path clusterDirectory;

    @Option(names = "--data", paramLabel = "DIRECTORY", description = "The data directory of one node.")
    private @Nullable Path dataDirectory;

    @Option(names = "--metrics", description = "Print one node's metrics instead, in the Prometheus text format.")
    private boolean printsMetrics;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Map<String, Path> directoryByNode = selectNodes();
        try (var client =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            if (printsMetrics) {
                printMetrics(client, List.copyOf(directoryByNode.values()));
                return 0;
            }
            int unreadyCount = 0;
            for (Map.Entry<String, Path> node : directoryByNode.entrySet()) {
                String status = StatusFile.READY;
                try {
                    var _ = fetchText(client, node.getValue(), "/health/ready");
                } catch (IOException e) {
                    status = String.valueOf(e.getMessage());
                    unreadyCount++;
                }
                spec.commandLine().getOut().println(TextTable.escapeText(node.getKey() + ": " + status));
            }
            if (unreadyCount > 0) {
                throw new IOException("%d of %d nodes are not ready".formatted(unreadyCount, directoryByNode.size()));
            }
            return 0;
        }
    }

    private Map<String, Path> selectNodes() throws IOException {
        if (dataDirectory != null && clusterDirectory == null && nodeId == null) {
            return Map.of(dataDirectory.toString(), dataDirectory);
        }
        if (clusterDirectory == null || dataDirectory != null) {
            throw new IllegalArgumentException("pass either --data, or --dir with an optional NODE");
        }
        ClusterDirectory cluster = ClusterDirectory.open(clusterDirectory);
        Map<String, Path> directoryByNode = new LinkedHashMap<>();
        for (String id : nodeId == null
                ? cluster.getNodeIds()
                : List.of(cluster.getConfig().getMember(nodeId).id())) {
            directoryByNode.put(id, cluster.getDataDirectory(id));
        }
        return directoryByNode;
    }

    private void printMetrics(HttpClient client, List<Path> directories) throws IOException, InterruptedException {
        if (directories.size() != 1) {
            throw new IllegalArgumentException("--metrics with --dir needs a NODE");
        }
        spec.commandLine()
                .getOut()
                .append(fetchText(client, directories.getFirst(), "/metrics"))
                .flush();
    }

    /** Throws an exception that describes the node's state, unless it answers with status 200. */
    private static String fetchText(HttpClient client, Path directory, String path)
            throws IOException, InterruptedException {
        if (!Files.isDirectory(directory)) {
            throw new IOException("the data directory " + directory + " does not exist");
        }
        Integer port = MonitorPort.findPort(directory);
        if (port == null) {
            throw new IOException("stopped, or still warming up");
        }
        HttpResponse<String> response;
        try {
            response = client.send(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                            .timeout(TIMEOUT)
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            throw new IOException("no answer on port=" + port + ": " + e, e);
        }
        if (response.statusCode() != 200) {
            throw new IOException(JsonMapper.shared()
                    .readTree(response.body())
                    .at("/error/message")
                    .asString());
        }
        return response.body();
    }
}
