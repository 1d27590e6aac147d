package io.shunt.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.QueryResult;
import io.shunt.api.Scan;
import io.shunt.api.SweepRequest;
import io.shunt.cli.TestCluster;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.LocalCluster;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.storage.store.OldSegments;
import io.shunt.storage.store.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The previous release's real jar reads a table that this release has written before the finalization. No peer can replace its rows. */
class TableRollbackIT {
    private static final String WORKLOAD = """
            {"name": "rollback", "duration_s": 1, "scans": {"rate_per_s": 1}, "rules": {"count": 1}, "queries": [],
             "cost": {"score_us": 0, "join_us": 0},
             "cluster": {"intake": 1, "rule": 1, "mixed": 0, "coordinators": 1, "catalog": 1, "racks": 1}}
            """;

    /** With their records, these take a little more than the segments of one table. */
    private static final int SCAN_COUNT = 18_000;

    @TempDir
    private Path scratchDirectory;

    private final Instant startTime = Instant.now().minusSeconds(1_200);

    @AfterEach
    void killProcesses() throws Exception {
        if (ClusterDirectory.exists(getClusterRoot())) {
            try (var cluster = new LocalCluster(ClusterDirectory.open(getClusterRoot()), LaunchOptions.DETACHED)) {
                cluster.kill(cluster.getDirectory().getNodeIds());
            }
        }
    }

    @Test
    void previousReleaseReadsEveryScanAndRecordOfANewTable() throws Exception {
        PreviousRelease previous = PreviousRelease.build();
        Path workloadFile = Files.writeString(scratchDirectory.resolve("workload.json"), WORKLOAD);
        runCommand(previous.createCommandProcess("cluster", "up", "--workload=" + workloadFile));
        ClusterDirectory directory = ClusterDirectory.open(getClusterRoot());
        Path scanDirectory = directory.getDataDirectory("intake-0").resolve("scans");
        runCommand(previous.createCommandProcess("cluster", "stop", "intake-0"));
        OldSegments.writeScreenedScans(
                scanDirectory,
                IntStream.range(0, SCAN_COUNT).mapToObj(this::createScan).toList(),
                TestCluster.IVORY_RULE.id());

        ProcessBuilder currentStart = TestCluster.createCommandProcess("cluster", "up");
        currentStart.command().add(1, "-Dshunt.nodeClasspath=" + System.getProperty("shunt.nodeClasspath"));
        runCommand(currentStart);
        TestCluster.waitUntilAsserted(() -> assertThat(DirectoryTrees.list(scanDirectory))
                .anyMatch(file -> file.toString().endsWith(".table")));
        TestCluster.waitUntilAsserted(() ->
                assertThat(scanDirectory.resolve(Segment.formatFileName(1))).doesNotExist());
        runCommand(previous.createCommandProcess("cluster", "stop", "intake-0"));
        runCommand(previous.createCommandProcess("cluster", "up"));

        try (ShuntClient client = directory.connectClient()) {
            TestCluster.publishRules(client, List.of(TestCluster.IVORY_RULE));
            QueryResult sweep = client.sweep(
                            new SweepRequest(startTime, Instant.now(), null, null, false, TestCluster.TIMEOUT, false))
                    .join();
            assertThat(sweep.rowCount()).isEqualTo(SCAN_COUNT);
            assertThat(client.findParcel("LF7", null, TestCluster.TIMEOUT).join())
                    .satisfies(history -> assertThat(history.scans()).containsExactly(createScan(7)))
                    .satisfies(history -> assertThat(history.decisions()).hasSize(1));
        }
        assertThat(runCommand(previous.createCommandProcess("decisions", "follow", "--until-now"))
                        .lines()
                        .filter(line -> line.contains("\"type\":\"screen\""))
                        .distinct()
                        .count())
                .isEqualTo(SCAN_COUNT);
    }

    private Scan createScan(int index) {
        return Scan.builder("intake-0", "1", startTime.plusMillis(index), "LF" + index)
                .description("cotton shirts ".repeat(140))
                .build();
    }

    private Path getClusterRoot() {
        return scratchDirectory.resolve("cluster");
    }

    /** Returns the output of a command on the cluster, which must succeed. */
    private String runCommand(ProcessBuilder command) throws IOException, InterruptedException {
        command.command(Stream.concat(command.command().stream(), Stream.of("--dir=" + getClusterRoot()))
                .toList());
        command.environment().put("SHUNT_NODE_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Dshunt.warmUpRounds=1");
        Path errorFile = scratchDirectory.resolve("errors");
        Process process = command.redirectError(errorFile.toFile()).start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(Files.readString(errorFile)).isZero();
        return output;
    }
}
