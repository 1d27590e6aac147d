package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.cli.TestCluster;
import io.shunt.cli.query.StatusCommand;
import io.shunt.launcher.ProcessFile;
import io.shunt.node.config.ClusterSpec;
import io.shunt.protocol.wire.SetDraining;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class RollingRestartIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(new ClusterSpec().setNodeCounts(3, 1, 1, 2, 3), TestCluster.WITHOUT_FAULTS);

    private final Map<String, Integer> previousLogLengthByNode = new HashMap<>();

    @BeforeEach
    void recordLogLengths() throws IOException {
        for (String nodeId : CLUSTER.getDirectory().getNodeIds()) {
            previousLogLengthByNode.put(nodeId, readNewLog(nodeId).length());
        }
    }

    @Test
    void answersEveryQueryWhileEachNodeIsStoppedInTurnWithoutADrain() throws Exception {
        CheckedTraffic.publishRule(CLUSTER.getClient());
        try (var traffic = new CheckedTraffic(CLUSTER.getClient(), List.of("intake-0", "intake-1", "intake-2"))) {
            for (String nodeId : CLUSTER.getDirectory().getNodeIds()) {
                traffic.awaitRound();
                assertThat(CLUSTER.run("cluster", "stop", nodeId).exitCode()).isZero();
                assertStoppedCleanly(nodeId);
                traffic.awaitRound();
                CLUSTER.start(nodeId);
            }
        }
    }

    @Test
    void answersEveryQueryWhileANodeOfEachRoleIsStoppedWithoutADrain() throws Exception {
        CheckedTraffic.publishRule(CLUSTER.getClient());
        try (var traffic = new CheckedTraffic(CLUSTER.getClient(), List.of("intake-0", "intake-1", "intake-2"))) {
            for (String nodeId : List.of(awaitLeaderId(), "intake-0", "rule-0", "mixed-0", "coordinator-0")) {
                traffic.awaitRound();
                CLUSTER.getProcesses().stop(List.of(nodeId));
                traffic.awaitRound();
                CLUSTER.start(nodeId);
            }
        }
    }

    @Test
    void restartCommandRestartsEveryNodeUnderTrafficAndKeepsOperatorsDrain() throws Exception {
        CheckedTraffic.publishRule(CLUSTER.getClient());
        List<Long> previousPids = listPids();
        String leaderId = awaitLeaderId();
        CLUSTER.run("node", "drain", "intake-2");

        try (var traffic = new CheckedTraffic(CLUSTER.getClient(), List.of("intake-0", "intake-1", "intake-2"))) {
            traffic.awaitRound();
            assertThat(CLUSTER.run("cluster", "restart", "--pause=0").errors()).isEmpty();
        }

        for (String nodeId : CLUSTER.getDirectory().getNodeIds()) {
            assertStoppedCleanly(nodeId);
        }
        assertThat(readNewLog(leaderId)).contains("the catalog's leadership to catalog-");
        assertThat(listPids()).doesNotContainAnyElementsOf(previousPids);
        TestCluster.waitUntilAsserted(() -> assertThat(CLUSTER.run("status").output())
                .containsPattern("intake-2 .* draining")
                .contains("9 ready, 1 draining")
                .containsPattern("Builds: +10 on \\S+\\+\\p{XDigit}{8}\n"));
        CLUSTER.run("node", "drain", "intake-2", "--undo");
    }

    @Test
    void restartCommandStopsAndUndoesDrainIfOperatorsCommandRestartsNothing(@TempDir Path directory) {
        Path calls = directory.resolve("calls");
        String command = "--command=echo $SHUNT_NODE $SHUNT_HOST >> " + calls;

        assertThat(CLUSTER.run("cluster", "restart", "rule-0", "--timeout=1", command)
                        .errors())
                .contains("rule-0 has not restarted");
        assertThat(CLUSTER.run("cluster", "restart", "rule-0", "--command=exit 7")
                        .errors())
                .contains("status 7 for rule-0");

        assertThat(calls).hasContent("rule-0 127.0.0.1");
        TestCluster.waitUntilAsserted(
                () -> assertThat(CLUSTER.run("status").output()).contains("10 ready"));
    }

    @Test
    void upgradeCommandUndoesTheDrainOfAKilledCommand() throws IOException {
        String build = StatusCommand.readStatus(CLUSTER.getClient()).getNodes(0).getBuild();
        long catalogId = BatchRestart.readTopology(CLUSTER.getClient()).getCatalogId();
        new DrainRecords(CLUSTER.getDirectory().getProcessFile().resolveSibling(""), catalogId)
                .createRecord(List.of("rule-0", "removed-0"))
                .close();
        CLUSTER.run("node", "drain", "rule-0");
        // The command of another machine has drained these, and the operator has then drained the second one too.
        BatchRestart.setDraining(
                CLUSTER.getClient(),
                List.of("intake-0", "intake-1"),
                SetDraining.newBuilder().setDraining(true).setIsForRestart(true));
        CLUSTER.run("node", "drain", "intake-1");

        assertThat(CLUSTER.run("cluster", "upgrade", "--build=" + build).output())
                .contains("drain of rule-0", "drain of intake-0", "intake-1 stays drained");

        CLUSTER.run("node", "drain", "intake-1", "--undo");
        TestCluster.waitUntilAsserted(
                () -> assertThat(CLUSTER.run("status").output()).contains("10 ready"));
    }

    @Test
    void upgradeCommandSkipsNodesOfItsBuildAndStopsAtANodeThatReturnsWithAnother() throws IOException {
        List<Long> previousPids = listPids();
        String build = StatusCommand.readStatus(CLUSTER.getClient()).getNodes(0).getBuild();

        assertThat(CLUSTER.run("cluster", "upgrade", "--build=" + build).output())
                .isEqualTo("10 of 10 nodes run " + build + "\n");
        assertThat(listPids()).isEqualTo(previousPids);

        assertThat(CLUSTER.run("cluster", "upgrade", "coordinator-0", "coordinator-1", "--build=9.9.9+0", "--pause=0")
                        .errors())
                .contains("stopped with 1 nodes left", "has build=" + build + " after its restart, expected 9.9.9+0");
        assertThat(listPids()).filteredOn(pid -> !previousPids.contains(pid)).hasSize(1);
    }

    @Test
    void logsEveryVerdictOfACoordinatorThatIsStopping() throws Exception {
        CheckedTraffic.publishRule(CLUSTER.getClient());
        List<String> coordinatorIds = List.of("coordinator-0", "coordinator-1");
        Set<String> answeredParcels = ConcurrentHashMap.newKeySet();
        var isStopping = new AtomicBoolean();
        try (var executor = Executors.newSingleThreadExecutor()) {
            Future<?> screens = executor.submit(() -> {
                for (int index = 0; !isStopping.get(); index++) {
                    Scan scan = Scan.builder("intake-0", "1", Instant.now(), "stopping-" + index)
                            .build();
                    CLUSTER.getClient()
                            .screen(new ScreenRequest(List.of(scan), TestCluster.TIMEOUT))
                            .join();
                    answeredParcels.add(scan.parcel());
                }
            });
            try {
                for (int restartCount = 0; restartCount < 4; restartCount++) {
                    String nodeId = coordinatorIds.get(restartCount % 2);
                    assertThat(CLUSTER.run("cluster", "stop", nodeId).exitCode())
                            .isZero();
                    // The command can return before this JVM has reaped its child.
                    CLUSTER.getProcesses().stop(List.of(nodeId));
                    CLUSTER.start(nodeId);
                }
            } finally {
                isStopping.set(true);
            }
            screens.get();
        }

        assertThat(answeredParcels).isNotEmpty();
        CLUSTER.getProcesses().stop(coordinatorIds);
        CLUSTER.start(coordinatorIds.toArray(String[]::new));
        TestCluster.waitUntilAsserted(() ->
                assertThat(readLoggedParcels()).as("parcels with a record").containsAll(answeredParcels));
    }

    private void assertStoppedCleanly(String nodeId) throws IOException {
        assertThat(readNewLog(nodeId))
                .contains("\"Draining\"", "\"Stopped\"")
                .doesNotContain("still running", "Cannot write segment");
    }

    /** Returns what the node has logged during this test. */
    private String readNewLog(String nodeId) throws IOException {
        return Files.readString(CLUSTER.getDirectory().getLogFile(nodeId))
                .substring(previousLogLengthByNode.getOrDefault(nodeId, 0));
    }

    private static Set<String> readLoggedParcels() {
        return Pattern.compile("stopping-\\d+")
                .matcher(CLUSTER.run("decisions", "follow", "--until-now").output())
                .results()
                .map(match -> match.group())
                .collect(Collectors.toSet());
    }

    private static String awaitLeaderId() {
        return Awaitility.await()
                .atMost(TestCluster.TIMEOUT)
                .until(() -> StatusCommand.readStatus(CLUSTER.getClient()).getCatalogLeader(), id -> !id.isEmpty());
    }

    private static List<Long> listPids() throws IOException {
        return ProcessFile.read(CLUSTER.getDirectory().getProcessFile()).processes().stream()
                .map(ProcessFile.Entry::pid)
                .toList();
    }
}
