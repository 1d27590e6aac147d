package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.cli.TestCluster;
import io.shunt.client.ShuntClient;
import io.shunt.http.GatewayBackend;
import io.shunt.http.HttpServer;
import io.shunt.http.spool.ScanSpool;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.ProcessFile;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.fault.FaultSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Tokens, stations and versions through the loss of the catalog, as HTTP callers see them. The cases build on each other. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DisasterRecoveryIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new ClusterSpec().setNodeCounts(1, 1, 0, 2, 1));

    private static Instant scanTime;

    @TempDir
    private static Path directory;

    /** Has the cluster file's token, which is revoked. */
    private static ApiCaller revokedApi;

    private static ApiCaller api;
    private static String backup;
    private static int confirmedCount;

    @BeforeAll
    static void replaceTokenOfClusterFile() throws IOException {
        scanTime = Instant.now();
        backup = directory.resolve("catalog.backup").toString();
        revokedApi = ApiCaller.create(CLUSTER, "coordinator-0");
        String token = createToken("second");
        api = revokedApi.withToken(token);
        assertThat(CLUSTER.run("token", "revoke", "admin").errors()).isEmpty();
        Files.writeString(CLUSTER.getDirectory().getClusterFile().getAdminTokenFile(), token);
        upsertRule(api, "ivory").assertSuccess();
    }

    @Test
    @Order(1)
    void revokedTokenHasNoEffectThroughPartitionedCoordinator() throws Exception {
        ApiCaller formerApi = ApiCaller.create(CLUSTER, "coordinator-1").withToken(createToken("former"));
        setDroppedSenders(Set.of("catalog-0"));
        api.post("/v1/tokens/revoke", "{\"name\": \"former\"}").assertSuccess();

        try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<ApiCaller.Outcome>> outcomes = new ArrayList<>(List.of(
                    callers.submit(() -> upsertRule(formerApi, "late")),
                    callers.submit(() -> formerApi.post("/v1/scans", "{" + formatScans("intake-0", 1) + "}")),
                    // A screen of over 16 scans is never forwarded.
                    callers.submit(() -> screen(formerApi, 17)),
                    callers.submit(() -> sweep(formerApi))));
            TestCluster.waitUntilAsserted(() -> assertThat(readMetrics()).containsEntry("running_queries", 2.0));
            Future<ApiCaller.Outcome> smallScreen = callers.submit(() -> screen(formerApi, 1));
            outcomes.add(smallScreen);
            TestCluster.waitUntilAsserted(
                    () -> assertThat(smallScreen.isDone() || readMetrics().get("running_queries") == 3)
                            .as("the small screen was refused elsewhere, or waits for its pin here")
                            .isTrue());
            setDroppedSenders(Set.of());
            for (Future<ApiCaller.Outcome> outcome : outcomes) {
                assertThat(outcome.get().status()).isIn(401, 503);
            }
        } finally {
            setDroppedSenders(Set.of());
        }

        ApiCaller validApi = ApiCaller.create(CLUSTER, "coordinator-1");
        TestCluster.waitUntilAsserted(() -> validApi.get("/v1/rules").assertSuccess());
        sweep(formerApi).assertError(401, "UNAUTHENTICATED");
        assertSweep(api, 1);
    }

    @Test
    @Order(2)
    void restartedCoordinatorVerifiesNoTokenWithoutCatalog() throws Exception {
        CLUSTER.getProcesses().kill(List.of("catalog-0", "coordinator-0"));
        CLUSTER.getProcesses().start("coordinator-0");
        TestCluster.waitUntilAsserted(() ->
                assertThat(CLUSTER.getProcesses().readStatus("coordinator-0")).contains("majority"));

        revokedApi.get("/v1/status").assertError(503, "CATALOG_UNAVAILABLE");
        api.get("/v1/status").assertError(503, "CATALOG_UNAVAILABLE");

        CLUSTER.start("catalog-0", "coordinator-0");
        assertSweep(api, 1);
    }

    @Test
    @Order(3)
    void restoreKeepsStationsAndRevocationsAndServesRunningGateway() throws Exception {
        addStation("intake-1");
        assertThat(CLUSTER.run("catalog", "backup", backup).errors()).isEmpty();
        addStation("intake-2");
        upsertRule(api, "lost").assertSuccess();
        String token = CLUSTER.getDirectory().readToken();
        try (ShuntClient client = CLUSTER.getDirectory().connectClient();
                ScanSpool spool =
                        ScanSpool.open(CLUSTER.getDirectory().getRoot().resolve("spool"), List.of("test"), 1, client);
                HttpServer server = HttpServer.start(
                        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                        null,
                        new GatewayBackend(client, token, spool),
                        client.getMetrics())) {
            var gateway = new ApiCaller("http://127.0.0.1:" + server.getPort(), token);
            assertSweep(gateway, 2);

            restartCluster("catalog-0"::equals);
            assertThat(gateway.get("/health/ready").status()).isEqualTo(503);
            revokedApi.get("/v1/status").assertError(401, "UNAUTHENTICATED");
            assertThat(CLUSTER.run("catalog", "restore", backup).output()).contains("active as version 1003");

            gateway.get("/health/ready").assertSuccess();
            assertSweep(gateway, 1_003);
        }
        assertThat(api.get("/v1/rules?version=2").assertError(400, "INVALID_ARGUMENT"))
                .contains("lost");
    }

    @Test
    @Order(4)
    void forcedRecoveryOfAnOldDiskReplacesTokensAndRefusesEarlierSweeps() throws Exception {
        Path disk = CLUSTER.getDirectory().getDataDirectory("catalog-0");
        ApiCaller formerApi = api.withToken(createToken("former"));
        CLUSTER.getProcesses().pause("catalog-0");
        DirectoryTrees.copy(disk, directory.resolve("old-disk"));
        CLUSTER.getProcesses().resume("catalog-0");
        upsertRule(api, "lost").assertSuccess();
        assertThat(CLUSTER.run("token", "revoke", "former").errors()).isEmpty();
        CLUSTER.getProcesses().kill(List.of("catalog-0"));

        DirectoryTrees.delete(disk);
        DirectoryTrees.copy(directory.resolve("old-disk"), disk);
        CLUSTER.getProcesses().start("catalog-0");
        TestCluster.waitUntilAsserted(
                () -> assertThat(CLUSTER.getProcesses().readStatus("catalog-0")).contains("disks are old"));
        assertThat(CLUSTER.run("catalog", "recover", "catalog-0").errors()).contains("--force");

        Path tokenFile = directory.resolve("new.token");
        assertThat(CLUSTER.run("catalog", "recover", "catalog-0", "--force", "--new-token-file=" + tokenFile)
                        .errors())
                .isEmpty();

        Files.writeString(CLUSTER.getDirectory().getClusterFile().getAdminTokenFile(), Files.readString(tokenFile));
        ApiCaller newApi = api.withToken(Files.readString(tokenFile).strip());
        TestCluster.waitUntilAsserted(() -> newApi.get("/v1/rules").assertSuccess());
        formerApi.get("/v1/rules").assertError(401, "UNAUTHENTICATED");
        api.get("/v1/rules").assertError(401, "UNAUTHENTICATED");
        assertThat(sweep(newApi).assertError(503, "INPUT_UNAVAILABLE")).contains("accept-loss");

        assertThat(CLUSTER.run("catalog", "accept-loss").errors()).isEmpty();
        long version = newApi.get("/v1/rules").assertSuccess().get("version").asLong();
        assertThat(version).isGreaterThan(2_004);
        assertSweep(newApi, version);
    }

    @Test
    @Order(5)
    void restoreWithoutSurvivorsNeedsFloorAndReplacesTokens() throws Exception {
        restartCluster(_ -> true);
        confirmedCount = 0;
        revokedApi.get("/v1/status").assertError(401, "UNAUTHENTICATED");
        ClusterFile file = CLUSTER.getDirectory().getClusterFile();
        Files.writeString(
                file.getAdminTokenFile(),
                Files.readString(file.getSecretsDirectory().resolve("recovery.token")));
        assertThat(CLUSTER.run("catalog", "restore", backup).errors()).contains("--version-floor");

        long restoreStartMillis = System.currentTimeMillis();
        assertThat(CLUSTER.run("catalog", "restore", backup, "--version-floor=3000")
                        .errors())
                .isEmpty();
        long restoreEndMillis = System.currentTimeMillis();

        api.get("/v1/rules").assertError(401, "UNAUTHENTICATED");
        ApiCaller admin = api.withToken(
                ProcessFile.read(CLUSTER.getDirectory().getProcessFile()).token());
        sweep(admin).assertError(503, "INPUT_UNAVAILABLE");
        assertThat(CLUSTER.run("catalog", "accept-loss").errors()).isEmpty();
        long version = admin.get("/v1/rules").assertSuccess().get("version").asLong();
        assertThat(version).isBetween(restoreStartMillis + 1, restoreEndMillis + 1);
        assertSweep(admin, version);
    }

    /** The directory is opened again, because commands have changed the cluster file. */
    private static void restartCluster(Predicate<String> losesDisk) throws IOException, InterruptedException {
        ClusterFile file =
                ClusterDirectory.open(CLUSTER.getDirectory().getRoot()).getClusterFile();
        for (MemberConfig member : file.config().members()) {
            CLUSTER.getDirectory().putMember(member);
        }
        List<String> nodeIds = CLUSTER.getDirectory().getNodeIds();
        CLUSTER.getProcesses().kill(nodeIds);
        for (String nodeId : nodeIds.stream().filter(losesDisk).toList()) {
            DirectoryTrees.delete(CLUSTER.getDirectory().getDataDirectory(nodeId));
        }
        CLUSTER.start(nodeIds.toArray(String[]::new));
    }

    private static void addStation(String station) {
        assertThat(CLUSTER.run("node", "add", station).errors()).isEmpty();
        api.post("/v1/scans", "{" + formatScans(station, 1) + "}").assertSuccess();
        confirmedCount++;
    }

    private static void assertSweep(ApiCaller caller, long expectedVersion) {
        JsonNode result = sweep(caller).assertSuccess();
        assertThat(result.get("rule_version").asLong()).isEqualTo(expectedVersion);
        assertThat(result.get("row_count").asInt()).isEqualTo(confirmedCount);
        sweep(revokedApi).assertError(401, "UNAUTHENTICATED");
    }

    private static void setDroppedSenders(Set<String> senderIds) throws IOException {
        CLUSTER.getFaults()
                .set(
                        "coordinator-1",
                        FaultSettings.builder().dropFrom(senderIds).build());
        readMetrics();
    }

    private static Map<String, Double> readMetrics() {
        return CLUSTER.getFaults()
                .readMetrics("coordinator-1", TestCluster.TIMEOUT)
                .join();
    }

    private static String createToken(String name) {
        return CLUSTER.run("token", "create", name, "--role=controller,analyst,operator")
                .output()
                .strip();
    }

    private static ApiCaller.Outcome upsertRule(ApiCaller caller, String id) {
        return caller.post(
                "/v1/rules/changes",
                "{\"upsert\": [{\"id\": \"%1$s\", \"action\": \"block\", \"keyword\": \"%1$s\"}]}".formatted(id));
    }

    private static ApiCaller.Outcome screen(ApiCaller caller, int scanCount) {
        return caller.post("/v1/screen", "{\"deadline_ms\": 20000, " + formatScans("intake-0", scanCount) + "}");
    }

    private static ApiCaller.Outcome sweep(ApiCaller caller) {
        return caller.post(
                "/v1/sweep",
                "{\"deadline_ms\": 20000, \"from\": \"%s\", \"to\": \"%s\"}"
                        .formatted(scanTime, scanTime.plusSeconds(1)));
    }

    private static String formatScans(String station, int scanCount) {
        String scan = "{\"station\": \"%s\", \"id\": \"1\", \"scanned_at\": \"%s\", \"parcel\": \"P\"}"
                .formatted(station, scanTime);
        return "\"scans\": " + Collections.nCopies(scanCount, scan);
    }
}
