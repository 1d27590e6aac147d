package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.cli.TestCluster;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.DirectoryTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** P2, P3 and P7 on real processes, with five catalog replicas. */
class CatalogRecoveryIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new ClusterSpec().setNodeCounts(1, 1, 0, 1, 5));

    private static final List<String> REPLICA_IDS =
            IntStream.range(0, 5).mapToObj(index -> "catalog-" + index).toList();
    private static final Duration REFUSAL_DEADLINE = Duration.ofMillis(500);

    /** Version {@code v} has {@code v} rules, of which {@code "marker-" + v} is the newest. */
    private static long acknowledgedVersion;

    @BeforeAll
    static void publishRule() {
        acknowledgedVersion = CheckedTraffic.publishRule(CLUSTER.getClient());
    }

    @BeforeEach
    void startReplicas() throws Exception {
        start(REPLICA_IDS);
    }

    @Test
    void replicaThatCannotWriteItsStatusFileKeepsRunningAndWritesItLater() throws Exception {
        CLUSTER.getProcesses().kill(List.of("catalog-0"));
        CLUSTER.getProcesses().start("catalog-0");
        Path statusFile = CLUSTER.getDirectory().getStatusFile("catalog-0");
        Files.createDirectory(statusFile);
        TestCluster.waitUntilAsserted(() -> assertThat(CLUSTER.getDirectory().getLogFile("catalog-0"))
                .content()
                .contains("Cannot write the status file"));

        Files.delete(statusFile);

        CLUSTER.getProcesses().awaitReady(List.of("catalog-0"), TestCluster.TIMEOUT);
    }

    @Test
    void keepsChangesWhenLeaderAndFollowerReturnOnOldAndEmptyDisks(@TempDir Path oldDisk) throws Exception {
        try (var traffic = new CheckedTraffic(CLUSTER.getClient(), List.of("intake-0"))) {
            List<String> ids = listLeaderFirst();
            CLUSTER.getProcesses().pause(ids.getFirst());
            copyTree(getDisk(ids.getFirst()), oldDisk.resolve("copy"));
            CLUSTER.getProcesses().resume(ids.getFirst());
            changeRulesAndScreen();

            CLUSTER.getProcesses().kill(ids.subList(0, 2));
            changeRulesAndScreen();
            DirectoryTrees.delete(getDisk(ids.get(0)));
            copyTree(oldDisk.resolve("copy"), getDisk(ids.get(0)));
            DirectoryTrees.delete(getDisk(ids.get(1)));
            start(ids.subList(0, 2));
            traffic.awaitRound();

            CLUSTER.getProcesses().kill(ids.subList(2, 4));
            changeRulesAndScreen();
        }
    }

    @Test
    void continuesWhileLeaderIsPausedAndAfterItResumes() throws Exception {
        try (var traffic = new CheckedTraffic(CLUSTER.getClient(), List.of("intake-0"))) {
            List<String> ids = listLeaderFirst();
            CLUSTER.getProcesses().pause(ids.getFirst());
            try {
                changeRulesAndScreen();
                traffic.awaitRound();
            } finally {
                CLUSTER.getProcesses().resume(ids.getFirst());
            }

            CLUSTER.getProcesses().kill(ids.subList(1, 3));
            changeRulesAndScreen();
        }
    }

    @Test
    void refusesWithoutMajorityAndRecoversWhenItReturns() throws Exception {
        List<String> pausedIds = listLeaderFirst().subList(0, 3);
        for (String id : pausedIds) {
            CLUSTER.getProcesses().pause(id);
        }
        try {
            pausedIds.forEach(CatalogRecoveryIT::waitUntilStopped);
            assertRefusesQueriesAndChanges();
        } finally {
            for (String id : pausedIds) {
                CLUSTER.getProcesses().resume(id);
            }
        }

        changeRulesAndScreen();
    }

    @Test
    void restartedMajorityAnswersWhileOthersStayDead() throws Exception {
        CLUSTER.getProcesses().kill(List.of("catalog-4"));
        changeRulesAndScreen();
        CLUSTER.getProcesses().kill(REPLICA_IDS.subList(0, 2));
        start(REPLICA_IDS.subList(0, 2));
        changeRulesAndScreen();

        List<String> nodeIds = new ArrayList<>(CLUSTER.getDirectory().getNodeIds());
        CLUSTER.getProcesses().kill(nodeIds);
        nodeIds.removeAll(REPLICA_IDS.subList(3, 5));
        start(nodeIds);

        changeRulesAndScreen();
    }

    @Test
    void wholeClusterRestartWaitsForOnlyDiskWithLatestChange() throws Exception {
        CLUSTER.getProcesses().kill(REPLICA_IDS.subList(3, 5));
        changeRulesAndScreen();
        CLUSTER.getProcesses().kill(CLUSTER.getDirectory().getNodeIds());
        DirectoryTrees.delete(getDisk("catalog-1"));
        DirectoryTrees.delete(getDisk("catalog-2"));
        List<String> startedIds = new ArrayList<>(CLUSTER.getDirectory().getNodeIds());
        startedIds.remove("catalog-0");
        CLUSTER.getProcesses().start(startedIds);
        Awaitility.await()
                .atMost(TestCluster.TIMEOUT.multipliedBy(4))
                .until(() -> CLUSTER.getProcesses().readStatus("catalog-1").contains("no answer from [catalog-0]"));
        assertRefusesQueriesAndChanges();

        start(CLUSTER.getDirectory().getNodeIds());

        changeRulesAndScreen();
    }

    /** The version number shows that no earlier change was lost, and the verdict that the query obeys this one. */
    private static void changeRulesAndScreen() {
        String marker = "marker-" + (acknowledgedVersion + 1);
        assertThat(CLUSTER.getClient()
                        .changeRules(createChange(marker), TestCluster.TIMEOUT)
                        .join())
                .isEqualTo(++acknowledgedVersion);

        QueryResult result = screen(marker, TestCluster.TIMEOUT).join();
        assertThat(result.ruleVersion()).isEqualTo(acknowledgedVersion);
        assertThat(result.rows().getFirst().ruleIds()).containsExactly(marker);
        assertThat(CLUSTER.getClient().getRules(TestCluster.TIMEOUT).join().rules())
                .hasSize((int) acknowledgedVersion);
    }

    private static void assertRefusesQueriesAndChanges() {
        assertThat(getErrorCode(screen("books", REFUSAL_DEADLINE)).getHttpStatus())
                .isIn(503, 504);
        assertThat(getErrorCode(CLUSTER.getClient().changeRules(createChange("refused"), REFUSAL_DEADLINE)))
                .isIn(ErrorCode.CATALOG_UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);
    }

    /** It is conditional on version 0, unless it is a marker, so a late attempt of a refused change has no effect. */
    private static RuleChange createChange(String keyword) {
        var rule = new Rule(
                keyword,
                Action.INSPECT,
                "",
                Conditions.builder().keyword(keyword).build());
        return new RuleChange(
                List.of(rule), List.of(), false, "", keyword.startsWith("marker") ? null : 0L, null, false);
    }

    /** The scan is dated before the sweeps of {@link CheckedTraffic}. */
    private static CompletableFuture<QueryResult> screen(String description, Duration deadline) {
        Scan scan = Scan.builder("intake-0", "1", Instant.now().minusSeconds(1_200), "P1")
                .description(description)
                .build();
        return CLUSTER.getClient()
                .screen(new ScreenRequest(List.of(scan), deadline))
                .thenApply(screened -> screened.result());
    }

    private static ErrorCode getErrorCode(CompletableFuture<?> outcome) {
        Throwable failure = outcome.handle((_, thrown) -> thrown).join();
        assertThat(failure).isNotNull();
        return ((ShuntException) (failure instanceof CompletionException ? failure.getCause() : failure)).getCode();
    }

    private static List<String> listLeaderFirst() {
        // A committed change implies a leader.
        changeRulesAndScreen();
        Map<String, Double> isLeaderById = REPLICA_IDS.stream()
                .collect(Collectors.toMap(
                        id -> id,
                        id -> CLUSTER.getFaults()
                                .readMetrics(id, TestCluster.TIMEOUT)
                                .join()
                                .get("catalog_leader")));
        return REPLICA_IDS.stream()
                .sorted(Comparator.comparingDouble(id -> -isLeaderById.get(id)))
                .toList();
    }

    /** SIGSTOP is asynchronous: a thread can answer a pin after the signal was sent. */
    private static void waitUntilStopped(String nodeId) {
        Awaitility.await()
                .atMost(TestCluster.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> {
                    long pid = CLUSTER.getProcesses()
                            .findProcess(nodeId)
                            .orElseThrow()
                            .pid();
                    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
                        for (Path thread : threads.toList()) {
                            if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
                                return false;
                            }
                        }
                    }
                    return true;
                });
    }

    private static void start(List<String> nodeIds) throws Exception {
        CLUSTER.start(nodeIds.toArray(String[]::new));
    }

    private static Path getDisk(String nodeId) {
        return CLUSTER.getDirectory().getDataDirectory(nodeId).resolve("catalog");
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
