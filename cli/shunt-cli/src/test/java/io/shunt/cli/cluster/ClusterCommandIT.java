package io.shunt.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.cli.TestCluster;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.LocalCluster;
import io.shunt.launcher.ProcessFile;
import io.shunt.node.config.DirectoryTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands from the packaged jar, in processes that end before the nodes do. */
class ClusterCommandIT {
    private static final String WORKLOAD = """
            {"name": "small", "seed": 1, "warmup_s": 0, "duration_s": 1,
             "cluster": {"intake": 1, "rule": 2, "mixed": 0, "coordinators": 1, "catalog": 1, "racks": 2},
             "scans": {"rate_per_s": 1, "streams": 1}, "rules": {"count": 1, "hit_rate": 0}, "cost": {"score_us": 1, "join_us": 2},
             "queries": [{"class": "belt", "type": "screen", "scans_per_query": 1, "deadline_ms": 150}]}
            """;

    @TempDir
    private Path temporaryDirectory;

    @AfterEach
    void killNodes() throws Exception {
        ClusterDirectory directory = ClusterDirectory.open(getRoot());
        new LocalCluster(directory, LaunchOptions.DETACHED).kill(directory.getNodeIds());
    }

    @Test
    void keepsDataAndPortsAcrossStopsAndStarts() throws Exception {
        Path workload = Files.writeString(temporaryDirectory.resolve("workload.json"), WORKLOAD);
        assertThat(runClusterCommand("up", "--workload", workload.toString())).contains("5 nodes are ready; started 5");
        ClusterDirectory directory = ClusterDirectory.open(getRoot());
        var cluster = new LocalCluster(directory, LaunchOptions.DETACHED);
        ProcessFile first = ProcessFile.read(directory.getProcessFile());
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.getProcessFile())))
                .isEqualTo("rw-------");
        assertThat(first.processes())
                .extracting(entry -> entry.id() + " " + entry.role() + " " + entry.rack())
                .containsExactly(
                        "catalog-0 catalog 0",
                        "intake-0 intake 0",
                        "rule-0 rule 0",
                        "rule-1 rule 1",
                        "coordinator-0 coordinator 0");
        assertThat(first.processes())
                .allSatisfy(entry -> assertThat(ProcessHandle.of(entry.pid())
                                .orElseThrow()
                                .info()
                                .command()
                                .orElseThrow())
                        .endsWith("/java"));
        long version;
        try (ShuntClient client =
                ShuntClient.connect(List.of(first.processes().getLast().client()), first.token())) {
            version = CheckedTraffic.publishRule(client);
        }

        Process duplicate = startCommand(
                "node",
                "run",
                "intake-0",
                "--config",
                directory.getClusterFile().path().toString(),
                "--data",
                directory.getDataDirectory("intake-0").toString());
        assertThat(new String(duplicate.getInputStream().readAllBytes(), UTF_8))
                .contains("is in use by another process");
        assertThat(duplicate.waitFor()).isOne();

        cluster.kill(List.of("rule-0", "rule-1"));
        DirectoryTrees.delete(directory.getDataDirectory("rule-0"));
        TestCluster.assertReportsInvalidJvmFlag(
                "rule-0 is not running", "cluster", "start", "rule-0", "--dir=" + getRoot());
        assertThat(runClusterCommand("start", "rule-0")).contains("rule-0 is starting");
        assertThat(runClusterCommand("up")).contains("5 nodes are ready; started 1");
        assertThat(ProcessFile.read(directory.getProcessFile()).processes().getLast())
                .isEqualTo(first.processes().getLast());

        assertThat(runClusterCommand("set", "retention_s=7200")).contains("retention_s=7200", "repair_after_s=300");
        cluster.pause("intake-0");
        runClusterCommand("down");
        for (String nodeId : directory.getNodeIds()) {
            assertThat(cluster.findProcess(nodeId)).isEmpty();
        }

        runClusterCommand("up");
        try (ShuntClient client =
                ShuntClient.connect(List.of(first.processes().getLast().client()), first.token())) {
            assertThat(client.getRules(TestCluster.TIMEOUT).join().version()).isEqualTo(version);
            assertThat(client.getAdmin().getSettings(TestCluster.TIMEOUT).join())
                    .containsEntry("retention_s", "7200");
        }

        cluster.kill(List.of("rule-0"));
        Path clusterFile = directory.getClusterFile().path();
        Files.writeString(
                clusterFile, Files.readString(clusterFile).replace("retention_s: 3600", "retention_s: 86400"));
        cluster.start("rule-0");
        assertThatThrownBy(() -> cluster.awaitReady(List.of("rule-0"), ClusterCommand.READY_TIMEOUT))
                .hasMessageContaining("shunt cluster set retention_s=86400");
    }

    private Path getRoot() {
        return temporaryDirectory.resolve("my cluster");
    }

    private String runClusterCommand(String... arguments) throws IOException, InterruptedException {
        Process process = startCommand(Stream.of(new String[] {"cluster"}, arguments, new String[] {
                    "--dir", getRoot().toString()
                })
                .flatMap(Stream::of)
                .toArray(String[]::new));
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    private static Process startCommand(String... arguments) throws IOException {
        return TestCluster.createCommandProcess(arguments)
                .redirectErrorStream(true)
                .start();
    }
}
