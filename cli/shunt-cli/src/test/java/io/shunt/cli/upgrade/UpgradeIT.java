package io.shunt.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.RuleVersion;
import io.shunt.api.Verdict;
import io.shunt.bench.http.Gateway;
import io.shunt.catalog.history.MatcherUpgrade;
import io.shunt.checker.CheckResult;
import io.shunt.cli.TestCluster;
import io.shunt.cli.TestCluster.CommandResult;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.LocalCluster;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.load.Caller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a cluster of the previous release's real jar under load, rolls it back, upgrades it again and finalizes. The load
 * comes from that release's Java client and gateway, and from this release's client.
 */
class UpgradeIT {
    private static final String WORKLOAD = """
            {"name": "upgrade", "duration_s": 1, "scans": {"rate_per_s": 1}, "rules": {"count": 1}, "queries": [],
             "cluster": {"intake": 3, "rule": 2, "mixed": 0, "coordinators": 2, "catalog": 3, "racks": 3}}
            """;
    private static final List<String> STATIONS = List.of("intake-0", "intake-1", "intake-2");

    /** Only this release's matcher finds {@link #MATCHER_RULE} in this shipper. */
    private static final String MATCHER_SHIPPER = "Quorvane A. International";

    private static final Rule MATCHER_RULE = new Rule(
            "matcher",
            Action.BLOCK,
            "",
            Conditions.builder().party("Quorvane International Ltd").build());

    private static final Rule SCORE_RULE = new Rule(
            "score",
            Action.INSPECT,
            "",
            Conditions.builder().keyword("mercury").minScore(500).build());

    @TempDir
    private Path scratchDirectory;

    @AutoClose
    private final NettyEventLoop loop = new NettyEventLoop("callers", new Metrics());

    private PreviousRelease previous;
    private Path clusterRoot;
    private Process gateway;

    @BeforeEach
    void startPreviousRelease() throws Exception {
        previous = PreviousRelease.build();
        clusterRoot = scratchDirectory.resolve("cluster");
        Path workloadFile = Files.writeString(scratchDirectory.resolve("workload.json"), WORKLOAD);
        requireSuccess(runPrevious("cluster", "up", "--workload=" + workloadFile));
        gateway = previous.createCommandProcess("gateway", "--port=0", "--dir=" + clusterRoot)
                .redirectError(clusterRoot.resolve("logs/gateway.out").toFile())
                .start();
    }

    /** The nodes are detached, as an operator's are. */
    @AfterEach
    void killProcesses() throws Exception {
        if (gateway != null) {
            gateway.destroyForcibly().waitFor();
        }
        if (clusterRoot != null && ClusterDirectory.exists(clusterRoot)) {
            try (var cluster = new LocalCluster(ClusterDirectory.open(clusterRoot), LaunchOptions.DETACHED)) {
                cluster.kill(cluster.getDirectory().getNodeIds());
            }
            Path logCopies =
                    Files.createDirectories(Path.of("target", "cluster-logs")).resolve("UpgradeIT");
            DirectoryTrees.delete(logCopies);
            DirectoryTrees.copy(clusterRoot.resolve("logs"), logCopies);
        }
    }

    @Test
    void keepsEveryPromiseThroughAnUpgradeARollbackAndTheFinalization() throws Exception {
        ClusterDirectory directory = ClusterDirectory.open(clusterRoot);
        Instant startTime = Instant.now();
        try (var previousClient = new PreviousClient(previous, directory);
                ShuntClient client = directory.connectClient();
                var traffic = new RecordedTraffic(loop, STATIONS, MATCHER_SHIPPER)) {
            traffic.publishRules(previousClient::publishRules, List.of(MATCHER_RULE, SCORE_RULE));
            var features = new GatedFeatures(clusterRoot);
            traffic.startQueries(1, previousClient);
            traffic.startQueries(2, Gateway.createCaller(loop, readGatewayPort(), directory.readToken()));
            traffic.startQueries(3, Caller.of(client));
            traffic.startRuleChanges(
                    List.of(previousClient::publishRules, rules -> TestCluster.publishRules(client, rules)));
            traffic.awaitRound();
            features.assertRefused("INVALID_ARGUMENT");
            forceSnapshots(traffic, client, directory);

            restartAllNodes(() -> runCurrent("cluster", "upgrade", "--pause=0"));
            traffic.awaitRound();
            features.assertRefused("needs cluster_version=" + ProtocolVersions.RELEASE.maxVersion());
            forceSnapshots(traffic, client, directory);
            TestCluster.waitUntilAsserted(
                    () -> assertThat(requireSuccess(runPrevious("status"))).contains("shunt cluster finalize-upgrade"));

            requireSuccess(runPrevious(
                    "catalog",
                    "backup",
                    scratchDirectory.resolve("early-backup").toString()));

            restartAllNodes(() -> runPrevious("cluster", "upgrade", "--pause=0"));
            traffic.awaitRound();

            restartAllNodes(() -> runCurrent("cluster", "upgrade", "--pause=0"));
            traffic.awaitRound();
            assertThat(listAuthors(client)).doesNotContain(MatcherUpgrade.AUTHOR);
            assertMatcherVerdict(traffic.sweep(0, previousClient, startTime), Verdict.CLEAR);

            traffic.recordFinalization();
            TestCluster.waitUntilAsserted(() -> requireSuccess(runCurrent("cluster", "finalize-upgrade")));
            TestCluster.waitUntilAsserted(
                    () -> assertThat(listAuthors(client)).containsOnlyOnce(MatcherUpgrade.AUTHOR));
            traffic.awaitRound();
            traffic.stop();
            assertMatcherVerdict(traffic.sweep(0, previousClient, startTime), Verdict.BLOCK);

            CheckResult result = traffic.checkHistory();
            assertThat(result.violations()).isEmpty();
            assertThat(result.checkedQueryCount())
                    .isGreaterThan(traffic.getScreenedParcels().size());
            features.assertAvailable();
            assertPreviousCommandsWork(traffic);
        }
        assertRollbackIsRefused(directory);
    }

    private int readGatewayPort() throws IOException {
        String line = gateway.inputReader().readLine();
        assertThat(line).startsWith("Listening on ");
        return Integer.parseInt(line.substring(line.lastIndexOf(':') + 1));
    }

    /** The command skips a node that takes over a second to report its status, and then asks to be repeated. */
    private static void restartAllNodes(Callable<CommandResult> upgrade) throws Exception {
        String output = requireSuccess(upgrade.call());
        assertThat(output).contains("Restarting ");
        if (output.contains("Repeat the command")) {
            output = requireSuccess(upgrade.call());
        }
        assertThat(output).contains("10 of 10 nodes run ");
    }

    /** Changes large rules until each replica has written a snapshot, which the other release then has to open. */
    private static void forceSnapshots(RecordedTraffic traffic, ShuntClient client, ClusterDirectory directory)
            throws IOException {
        Set<Path> previousFiles = listSnapshots(directory);
        do {
            String note = System.nanoTime() + "x".repeat(4_000);
            traffic.publishRules(
                    rules -> TestCluster.publishRules(client, rules),
                    IntStream.range(0, 500)
                            .mapToObj(index -> new Rule(
                                    "large-" + index,
                                    Action.BLOCK,
                                    note,
                                    Conditions.builder()
                                            .keyword("unused" + index)
                                            .build()))
                            .toList());
        } while (listSnapshots(directory).stream()
                        .filter(file -> !previousFiles.contains(file))
                        .map(Path::getParent)
                        .distinct()
                        .count()
                < 3);
    }

    private static Set<Path> listSnapshots(ClusterDirectory directory) throws IOException {
        Set<Path> files = new HashSet<>();
        for (String nodeId : List.of("catalog-0", "catalog-1", "catalog-2")) {
            Path snapshotDirectory =
                    directory.getDataDirectory(nodeId).resolve("catalog/00000000-0000-0000-0000-000000000001/sm");
            try (var checksums = Files.newDirectoryStream(snapshotDirectory, "snapshot.*.md5")) {
                checksums.forEach(files::add);
            }
        }
        return files;
    }

    private static List<String> listAuthors(ShuntClient client) {
        return client.getRuleHistory(0, 1_000, TestCluster.TIMEOUT).join().stream()
                .map(RuleVersion::author)
                .toList();
    }

    private static void assertMatcherVerdict(QueryResult sweep, Verdict expectedVerdict) {
        assertThat(sweep.rows())
                .filteredOn(row -> row.id().endsWith("-0"))
                .extracting(ResultRow::verdict)
                .containsExactly(expectedVerdict, expectedVerdict, expectedVerdict);
    }

    private void assertPreviousCommandsWork(RecordedTraffic traffic) throws Exception {
        TestCluster.waitUntilAsserted(() -> assertThat(requireSuccess(runPrevious("status")))
                .contains("10 ready")
                .doesNotContain("finalize-upgrade"));
        assertThat(requireSuccess(runPrevious("rules", "export"))).contains(MATCHER_RULE.id());
        Path backupFile = scratchDirectory.resolve("backup");
        requireSuccess(runPrevious("catalog", "backup", backupFile.toString()));
        requireSuccess(runCurrent("catalog", "backup", backupFile.toString()));
        TestCluster.waitUntilAsserted(() -> {
            CommandResult feed = runPrevious("decisions", "follow", "--until-now");
            assertThat(feed.errors()).doesNotContain("gap");
            assertThat(Pattern.compile("parcel-\\d+-\\d+")
                            .matcher(requireSuccess(feed))
                            .results()
                            .map(MatchResult::group)
                            .collect(Collectors.toSet()))
                    .isEqualTo(traffic.getScreenedParcels());
        });
    }

    private void assertRollbackIsRefused(ClusterDirectory directory) throws Exception {
        assertThat(runPrevious("cluster", "upgrade").errors()).contains("is finalized");

        requireSuccess(runCurrent("cluster", "stop", "rule-0"));
        runPrevious("cluster", "start", "rule-0");

        TestCluster.waitUntilAsserted(
                () -> assertThat(directory.getOutputFile("rule-0")).content().contains("is finalized"));
    }

    private CommandResult runPrevious(String... arguments) throws IOException, InterruptedException {
        return runProcess(previous.createCommandProcess(addDirectory(arguments)));
    }

    private CommandResult runCurrent(String... arguments) throws IOException, InterruptedException {
        ProcessBuilder command = TestCluster.createCommandProcess(addDirectory(arguments));
        command.command().add(1, "-Dshunt.nodeClasspath=" + System.getProperty("shunt.nodeClasspath"));
        return runProcess(command);
    }

    private String[] addDirectory(String... arguments) {
        return Stream.concat(Stream.of(arguments), Stream.of("--dir=" + clusterRoot))
                .toArray(String[]::new);
    }

    private CommandResult runProcess(ProcessBuilder command) throws IOException, InterruptedException {
        // The test starts 40 nodes, and needs none of them to be fast.
        command.environment().put("SHUNT_NODE_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Dshunt.warmUpRounds=1");
        Path errorFile = scratchDirectory.resolve("errors");
        Process process = command.redirectError(errorFile.toFile()).start();
        String output = process.inputReader().readAllAsString();
        return new CommandResult(process.waitFor(), output, Files.readString(errorFile));
    }

    /** Returns the command's output. */
    private static String requireSuccess(CommandResult result) {
        assertThat(result.exitCode()).as(result.errors()).isZero();
        return result.output();
    }
}
