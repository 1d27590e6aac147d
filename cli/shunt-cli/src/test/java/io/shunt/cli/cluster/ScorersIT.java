package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.FailedRow;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.cli.TestCluster;
import io.shunt.client.WireClient;
import io.shunt.json.JsonOutput;
import io.shunt.json.ScanJson;
import io.shunt.node.ScorerDigests;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.FailedRows;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ReadinessRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scorer that is compiled here and loaded by real workers, which have no fault injection. */
class ScorersIT {
    private static final String SOURCE = """
            public class Model implements io.shunt.api.Scorer {
                // It takes over two thirds of an intake node's heap.
                private final byte[] weights = new byte[90 << 20];

                @Override
                public int score(io.shunt.api.Scan scan) {
                    if (scan.parcel().equals("throws")) {
                        throw new AssertionError("unreadable");
                    }
                    if (scan.parcel().startsWith("oversized")) {
                        throw new IllegalArgumentException(scan.parcel());
                    }
                    synchronized (this) {
                        switch (scan.parcel()) {
                            case "exits" -> System.exit(1);
                            case "halts" -> Runtime.getRuntime().halt(1);
                            case "exhausts" -> System.out.println(new long[2_000_000_000]);
                            case "locks" -> new java.util.concurrent.Semaphore(0).acquireUninterruptibly();
                            case "misdescribes" -> throw new IllegalStateException() {
                                @Override
                                public String getMessage() {
                                    return scan.shipper().strip();
                                }
                            };
                            default -> {}
                        }
                    }
                    if (new java.io.File(System.getProperty("shunt.data"), "broken").exists()) {
                        throw new IllegalStateException("confidential " + scan.parcel());
                    }
                    long endNanos = System.nanoTime() + 60_000_000_000L;
                    while (scan.parcel().matches("sleeps|spins") && System.nanoTime() - endNanos < 0) {
                        if (scan.parcel().equals("sleeps")) {
                            java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000);
                        }
                    }
                    return SCORE;
                }

                public static class Second implements io.shunt.api.Scorer {
                    public int score(io.shunt.api.Scan scan) {
                        return 700;
                    }
                }
            }
            """;

    private static final List<String> WORKER_IDS = List.of("intake-0", "rule-0", "rule-1");
    private static final Path CLASS_DIRECTORY = Path.of("target", "test-scorer").toAbsolutePath();

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            new ClusterSpec().setNodeCounts(1, 2, 0, 1, 1).setScorers(List.of(compileScorer(100))),
            TestCluster.WITHOUT_FAULTS);

    @BeforeAll
    static void publishRules() {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(createRule("risk")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"throws", "sleeps", "spins"})
    void poisonRowCostsOnlyItsOwnVerdict(String parcel, @TempDir Path directory)
            throws IOException, InterruptedException {
        Instant startTime = Instant.now();
        String scans = Stream.of("healthy", parcel)
                .map(name -> JsonOutput.format(json -> ScanJson.write(json, createScan(name))))
                .collect(Collectors.joining(",", "[", "]"));

        HttpResponse<String> refusal = postScreen(scans, "fail");
        assertThat(refusal.body())
                .contains("SCORER_FAILED", "scorer=risk", "parcel=" + parcel)
                .doesNotContain("verdict");
        assertThat(refusal.statusCode()).isEqualTo(422);
        assertThat(postScreen(scans, "list").body())
                .contains(
                        "\"row_count\":2",
                        "\"parcel\":\"healthy\",\"verdict\"",
                        "\"parcel\":\"" + parcel + "\",\"scorer\":\"risk\"");
        assertThat(postScreen(scans, "skip").statusCode()).isEqualTo(400);
        assertThat(CLUSTER.run(
                                "screen",
                                Files.writeString(directory.resolve("scans.json"), scans)
                                        .toString(),
                                "--on-score-error",
                                "list",
                                "--deadline-ms",
                                "3000")
                        .output())
                .containsPattern("none +" + parcel)
                .contains("1 without a verdict");

        QueryResult swept = CLUSTER.getClient()
                .sweep(new SweepRequest(
                        startTime,
                        Instant.now(),
                        null,
                        Conditions.builder().keyword(parcel).build(),
                        true,
                        Duration.ofSeconds(3),
                        false,
                        false,
                        OnScoreError.LIST))
                .join();
        assertThat(swept.failedRows()).extracting(FailedRow::parcel).containsExactly(parcel);
        assertThat(swept.verdictCounts().values()).containsOnly(0L);
        assertThat(screenScan().rows()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "exits, System.exit, 60",
        "halts, ended its process, 60",
        "exhausts, OutOfMemoryError, 60",
        "misdescribes, NullPointerException, 60",
        "locks, did not return, 12"
    })
    void fatalRowIsNamedAndEndsNoWorker(String parcel, String expectedCause, int timeoutSeconds) {
        assertThatThrownBy(() -> CLUSTER.getClient()
                        .screen(new ScreenRequest(
                                List.of(createScan("healthy"), createScan(parcel)), Duration.ofSeconds(timeoutSeconds)))
                        .join())
                .hasMessageContainingAll("scorer=risk", "parcel=" + parcel, expectedCause);

        assertThat(screenScan().rows()).hasSize(1);
        waitUntilEveryWorkerScores();
    }

    @Test
    void brokenWorkersLogNoScanFieldAndRecoverWhileIdle() throws IOException {
        for (String workerId : WORKER_IDS) {
            Files.createFile(CLUSTER.getDirectory().getDataDirectory(workerId).resolve("broken"));
        }
        try {
            // A worker finds that it is broken only with a row. An unexpected outcome of any screen ends the wait.
            Awaitility.await()
                    .atMost(TestCluster.TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .pollInSameThread()
                    .until(() -> {
                        assertThatThrownBy(ScorersIT::screenScan).hasMessageContaining("confidential");
                        return String.valueOf(catchThrowable(ScorersIT::checkReadiness))
                                .contains("active scorers");
                    });
        } finally {
            for (String workerId : WORKER_IDS) {
                Files.delete(CLUSTER.getDirectory().getDataDirectory(workerId).resolve("broken"));
            }
        }

        waitUntilEveryWorkerScores();
        TestCluster.waitUntilAsserted(
                () -> assertThatCode(ScorersIT::checkReadiness).doesNotThrowAnyException());
        assertThat(CLUSTER.getDirectory().getLogFile("rule-0"))
                .content()
                .contains("IllegalStateException at Model.score")
                .doesNotContain("confidential");
    }

    /** Sends the request on which a gateway's readiness depends. */
    private static void checkReadiness() {
        AdminRequest request = AdminRequest.newBuilder()
                .setReadiness(ReadinessRequest.getDefaultInstance())
                .build();
        WireClient.of(CLUSTER.getClient())
                .callAdmin(request, Duration.ofMillis(800))
                .join();
    }

    private static void waitUntilEveryWorkerScores() {
        TestCluster.waitUntilAsserted(() -> {
            String status = CLUSTER.run("status").output();
            assertThat(status).containsPattern("Nodes: +5 ready");
        });
    }

    @Test
    void listsOver4MibOfFailedRows() {
        Instant startTime = Instant.now();
        List<Scan> scans = IntStream.range(0, 10_000)
                .mapToObj(index -> Scan.builder(
                                "intake-0", index + "-".repeat(120), startTime, "oversized" + "-".repeat(115))
                        .description("oversized")
                        .build())
                .toList();
        CLUSTER.getClient().store(scans, Duration.ofSeconds(60)).join();

        QueryResult result = CLUSTER.getClient()
                .sweep(new SweepRequest(
                        startTime,
                        startTime.plusMillis(1),
                        null,
                        Conditions.builder().keyword("oversized").build(),
                        true,
                        Duration.ofSeconds(60),
                        false,
                        false,
                        OnScoreError.LIST))
                .join();

        assertThat(result.failedRows().stream().map(FailedRow::id).collect(Collectors.toSet()))
                .hasSize(scans.size());
        assertThat(result.failedRows().stream()
                        .mapToInt(row -> FailedRows.encode(row).getSerializedSize())
                        .sum())
                .isGreaterThan(4 << 20);
        assertThat(result.rowCount()).isEqualTo(scans.size());
        assertThat(result.verdictCounts().values()).containsOnly(0L);
    }

    @Test
    void rollsOutNewCodeAndANewScorerWithoutMixingVersions(@TempDir Path directory)
            throws IOException, InterruptedException {
        String oldDigest = screenScan().scorerDigest();
        compileScorer(900);
        restartWorker("rule-0");
        assertScreens(oldDigest, Map.of("risk", 100), List.of());
        TestCluster.waitUntilAsserted(
                () -> assertThat(CLUSTER.run("scorers", "status").output()).contains("3 of 3", "1 of 3"));
        assertThat(CLUSTER.run("scorers", "activate").errors()).contains("is missing on intake-0, rule-1");

        restartWorker("intake-0");
        CLUSTER.getProcesses().stop(List.of("rule-1"));
        DirectoryTrees.delete(CLUSTER.getDirectory().getDataDirectory("rule-1"));
        // With a file in place of this directory, it cannot copy the active scorers from another worker.
        Files.createFile(Files.createDirectories(
                        CLUSTER.getDirectory().getDataDirectory("rule-1").resolve("scorers"))
                .resolve("transfers"));
        CLUSTER.start("rule-1");
        assertScreens(oldDigest, Map.of("risk", 100), List.of());
        TestCluster.waitUntilAsserted(() -> assertThat(CLUSTER.run("status").output())
                .contains(oldDigest)
                .containsPattern("rule-0.*inactive scorer digest")
                .containsPattern("rule-1.*not_scoring.*lacks the active scorers"));
        assertThat(CLUSTER.getDirectory().getLogFile("rule-1")).content().contains("It scores no rows");
        var restart = CLUSTER.run("cluster", "restart", "rule-1", "--pause", "0");
        assertThat(restart.errors()).contains("rule-1 cannot score after its restart: lacks the active scorers");
        Path scanFile = Files.writeString(
                directory.resolve("scans.json"),
                JsonOutput.format(json -> ScanJson.write(json, createScan("healthy"))));
        assertThat(CLUSTER.run("rules", "test", scanFile.toString()).errors())
                .contains("differ from the active scorer_digest=" + oldDigest);

        assertThat(CLUSTER.run("scorers", "activate").errors()).isEmpty();
        String newDigest = screenScan().scorerDigest();
        assertThat(newDigest).isNotEqualTo(oldDigest);
        assertThat(CLUSTER.run("rules", "test", scanFile.toString()).output()).contains("1 block");
        assertScreens(newDigest, Map.of("risk", 900), List.of("risk"));
        assertThat(CLUSTER.run("recall", "--since-version", "1").errors())
                .contains("since_version=1 spans a change of scorers");
        assertThat(CLUSTER.run("recall", "--since-version", "1", "--ignore-scorer-change")
                        .output())
                .contains("0 changed");

        assertThat(CLUSTER.run("scorers", "activate", oldDigest, "--allow-partial")
                        .errors())
                .isEmpty();
        assertScreens(oldDigest, Map.of("risk", 100), List.of());

        ClusterFile file = CLUSTER.getDirectory().getClusterFile();
        Map<Object, Object> fields =
                new LinkedHashMap<>((Map<?, ?>) ClusterFile.parseYaml(Files.readString(file.path()), Object.class));
        fields.put(
                "scorers",
                List.of(
                        compileScorer(900),
                        ScorerConfig.createForClass(
                                "second", "Model$Second", List.of(CLASS_DIRECTORY.toString()), Map.of())));
        Files.writeString(file.path(), ClusterFile.formatYaml(fields));
        restartWorker("rule-0");
        assertThat(CLUSTER.run("scorers", "activate").errors()).contains("several inactive digests");
        String extendedDigest = HexFormat.of()
                .toHexDigits(ScorerDigests.computeDigest(
                        ClusterFile.read(file.path()).config().scorers(), CLASS_DIRECTORY));
        TestCluster.waitUntilAsserted(
                () -> assertThat(CLUSTER.run("scorers", "activate", extendedDigest, "--allow-partial")
                                .errors())
                        .isEmpty());
        TestCluster.publishRules(CLUSTER.getClient(), List.of(createRule("second")));
        assertScreens(extendedDigest, Map.of("risk", 900, "second", 700), List.of("risk", "second"));
        restartDrainedWorker("rule-1");
        restartWorker("intake-0");
    }

    private static void assertScreens(
            String expectedDigest, Map<String, Integer> expectedScores, List<String> expectedRuleIds) {
        for (int count = 0; count < 40; count++) {
            QueryResult result = screenScan();
            assertThat(result.rows().getFirst().scores()).isEqualTo(expectedScores);
            assertThat(result.rows().getFirst().ruleIds()).isEqualTo(expectedRuleIds);
            assertThat(result.scorerDigest()).isEqualTo(expectedDigest);
        }
    }

    private static void restartWorker(String nodeId) throws IOException, InterruptedException {
        CLUSTER.getProcesses().stop(List.of(nodeId));
        CLUSTER.start(nodeId);
    }

    private static void restartDrainedWorker(String nodeId) throws IOException, InterruptedException {
        assertThat(CLUSTER.run("node", "drain", nodeId).errors()).isEmpty();
        CLUSTER.getProcesses().stop(List.of(nodeId));
        TestCluster.waitUntilAsserted(
                () -> assertThat(CLUSTER.run("status").output()).containsPattern(nodeId + ".*unreachable"));

        assertThat(CLUSTER.run("cluster", "restart", nodeId).errors()).isEmpty();

        ClusterState topology = WireClient.of(CLUSTER.getClient())
                .callCatalog(CatalogRequest.newBuilder().setGetTopology(true).build(), TestCluster.TIMEOUT)
                .join()
                .getTopology();
        assertThat(new Topology(topology).findMember(nodeId).getDraining()).isTrue();
        assertThat(CLUSTER.run("node", "drain", nodeId, "--undo").errors()).isEmpty();
    }

    private static QueryResult screenScan() {
        return CLUSTER.getClient()
                .screen(new ScreenRequest(List.of(createScan("healthy")), TestCluster.TIMEOUT))
                .join()
                .result();
    }

    private static HttpResponse<String> postScreen(String scans, String onScoreError)
            throws IOException, InterruptedException {
        URI uri = URI.create("http://"
                + CLUSTER.getDirectory().getConfig().getMember("coordinator-0").httpAddress() + "/v1/screen");
        String body =
                "{\"deadline_ms\": 3000, \"on_score_error\": \"%s\", \"scans\": %s}".formatted(onScoreError, scans);
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(uri)
                            .version(HttpClient.Version.HTTP_1_1)
                            .header(
                                    "Authorization",
                                    "Bearer " + CLUSTER.getDirectory().readToken())
                            .header("Content-Type", "application/json")
                            .POST(HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    private static Scan createScan(String parcel) {
        return Scan.builder("intake-0", "1", Instant.now(), parcel)
                .description(parcel)
                .build();
    }

    private static Rule createRule(String scorer) {
        return new Rule(
                scorer,
                Action.BLOCK,
                "",
                Conditions.builder().scorer(scorer).minScore(500).build());
    }

    /** Replaces the class file in place. */
    private static ScorerConfig compileScorer(int score) {
        try {
            Path source = Files.writeString(
                    Files.createDirectories(CLASS_DIRECTORY).resolve("Model.java"),
                    SOURCE.replace("SCORE", Integer.toString(score)));
            assertThat(ToolProvider.getSystemJavaCompiler()
                            .run(null, null, null, "-cp", System.getProperty("shunt.classpath"), source.toString()))
                    .isZero();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ScorerConfig.createForClass("risk", "Model", List.of(CLASS_DIRECTORY.toString()), Map.of());
    }
}
