package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ResultRow;
import io.shunt.api.Scan;
import io.shunt.api.SweepRequest;
import io.shunt.cli.TestCluster;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.DirectoryTrees;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** P8 on real processes and files, with N=4, W=3 and R=2. */
class ScanRecoveryIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new ClusterSpec().setNodeCounts(4, 1, 0, 1, 1));

    private static final List<String> STATIONS = List.of("intake-0", "intake-1", "intake-2", "intake-3");
    private static final int SCANS_PER_STORE = 2_000;

    /** Stored scans are dated before this, and so outside the sweeps of {@link CheckedTraffic}. */
    @SuppressWarnings("TimeInStaticInitializer") // The cases share one cluster, and so one window of scans.
    private static final Instant HISTORY_END = Instant.now().minusSeconds(60);

    private static final Instant HISTORY_START = HISTORY_END.minusSeconds(600);
    private static final List<String> STORED_PARCELS = new ArrayList<>();

    @BeforeAll
    static void publishRule() {
        CheckedTraffic.publishRule(CLUSTER.getClient());
    }

    @Test
    void keepsEveryScanWhileEachDiskInTurnComesBackEmptyOldOrCorrupt(@TempDir Path oldDisk) throws Exception {
        CLUSTER.start(STATIONS.toArray(String[]::new));
        storeHistory();
        copyFiles(getScanDirectory("intake-1"), oldDisk);
        storeHistory();

        try (var traffic = new CheckedTraffic(CLUSTER.getClient(), STATIONS)) {
            for (String nodeId : STATIONS) {
                traffic.awaitRound();
                CLUSTER.getProcesses().kill(List.of(nodeId));
                switch (nodeId) {
                    case "intake-1" -> {
                        DirectoryTrees.delete(getScanDirectory(nodeId));
                        copyFiles(oldDisk, getScanDirectory(nodeId));
                    }
                    case "intake-2" -> corruptSegments(nodeId);
                    default -> DirectoryTrees.delete(CLUSTER.getDirectory().getDataDirectory(nodeId));
                }
                CLUSTER.start(nodeId);
                assertThat(readMetric(nodeId, "storage_rows")).isGreaterThanOrEqualTo(STORED_PARCELS.size());
                assertThat(readMetric(nodeId, "storage_repaired_rows_total")).isGreaterThan(100);
                assertHistoryIsComplete();
            }
        }

        assertThat(readMetric("intake-2", "storage_corruptions_total")).isPositive();
    }

    @Test
    void keepsEveryScanThroughAWholeClusterKillWithOneMachineDeadAndOneDiskEmpty() throws Exception {
        CLUSTER.start(STATIONS.toArray(String[]::new));
        CLUSTER.getProcesses().kill(List.of("intake-1"));
        storeHistory();
        List<String> nodeIds = new ArrayList<>(CLUSTER.getDirectory().getNodeIds());
        CLUSTER.getProcesses().kill(nodeIds);

        // Of the three disks that hold the last scans, only intake-2's returns.
        DirectoryTrees.delete(CLUSTER.getDirectory().getDataDirectory("intake-0"));
        nodeIds.remove("intake-3");
        CLUSTER.start(nodeIds.toArray(String[]::new));
        storeHistory();
        CLUSTER.getProcesses().kill(List.of("intake-2"));

        assertHistoryIsComplete();
    }

    private static void storeHistory() {
        List<Scan> scans = IntStream.range(0, SCANS_PER_STORE)
                .mapToObj(index -> Scan.builder(
                                STATIONS.get(index % STATIONS.size()),
                                Integer.toString(index),
                                HISTORY_START.plusMillis(250L * index),
                                UUID.randomUUID().toString())
                        .build())
                .toList();
        CLUSTER.getClient().store(scans, TestCluster.TIMEOUT).join();
        scans.forEach(scan -> STORED_PARCELS.add(scan.parcel()));
    }

    private static void assertHistoryIsComplete() {
        List<ResultRow> rows = CLUSTER.getClient()
                .sweep(new SweepRequest(HISTORY_START, HISTORY_END, null, null, true, TestCluster.TIMEOUT, false))
                .join()
                .rows();
        assertThat(rows.stream().map(ResultRow::parcel).sorted().toList())
                .isEqualTo(STORED_PARCELS.stream().sorted().toList());
    }

    private static double readMetric(String nodeId, String name) {
        return CLUSTER.getFaults()
                .readMetrics(nodeId, TestCluster.TIMEOUT)
                .join()
                .get(name);
    }

    private static Path getScanDirectory(String nodeId) {
        return CLUSTER.getDirectory().getDataDirectory(nodeId).resolve("scans");
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }

    private static void copyFiles(Path sourceDirectory, Path targetDirectory) throws IOException {
        Files.createDirectories(targetDirectory);
        for (Path file : listFiles(sourceDirectory)) {
            Files.copy(file, targetDirectory.resolve(file.getFileName()));
        }
    }

    /** Overwrites some bytes of the first block of every segment. */
    private static void corruptSegments(String nodeId) throws IOException {
        for (Path path : listFiles(getScanDirectory(nodeId))) {
            if (path.toString().endsWith(".segment")) {
                try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                    file.seek(64);
                    file.writeBytes("corrupt");
                }
            }
        }
    }
}
