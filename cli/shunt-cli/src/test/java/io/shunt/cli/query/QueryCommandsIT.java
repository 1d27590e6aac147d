package io.shunt.cli.query;

import static io.shunt.cli.query.ApiCaller.JSON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.api.SweepRequest;
import io.shunt.cli.TestCluster;
import io.shunt.cli.TestCluster.CommandResult;
import io.shunt.node.config.ClusterSpec;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code screen}, {@code sweep}, {@code status} and {@code gateway} on real processes. */
class QueryCommandsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new ClusterSpec().setNodeCounts(2, 1, 0, 2, 1));

    @BeforeAll
    static void publishRule() {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));
    }

    @Test
    void screensAFileAndSweepsItAgain(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("scans.jsonl"),
                formatScan("intake-0", "A\\u001b[2J", "ivory") + "\n" + formatScan("intake-0", "B", "wood"));

        CommandResult screened = CLUSTER.run("screen", file.toString(), "--explain");
        CommandResult swept = CLUSTER.run(
                "sweep",
                "--from",
                "1h",
                "--station",
                "intake-0",
                "--include",
                "all",
                "--where",
                "{\"keyword\": \"wood\"}",
                "--json");

        assertThat(screened.exitCode()).as(screened.errors()).isZero();
        assertThat(screened.output())
                .containsPattern("block +A\\\\u001b\\[2J +intake-0 +1 +risk=\\d+ +ivory\nclear +B ")
                .contains("Rows: 2 (1 clear, 0 inspect, 1 block). Rule version: 1.", "Revision 0", "completed");
        assertThat(JSON.readTree(swept.output()).get("rows").findValuesAsString("parcel"))
                .containsExactly("B");
    }

    @Test
    void selectsAParcelInASweepButNotInARule() {
        Instant now = Instant.now();
        CLUSTER.getClient()
                .store(
                        List.of(
                                Scan.builder("intake-0", "1", now, "Pä-1").build(),
                                Scan.builder("intake-1", "2", now, "Pä-1").build(),
                                Scan.builder("intake-0", "3", now, "Pä-10").build()),
                        TestCluster.TIMEOUT)
                .join();
        Conditions where = Conditions.builder().parcel("Pä-1").build();

        CommandResult swept =
                CLUSTER.run("sweep", "--from", "5m", "--include", "all", "--where", "{\"parcel\": \"Pä-1\"}", "--json");

        assertThat(JSON.readTree(swept.output()).get("rows").findValuesAsString("id"))
                .containsExactlyInAnyOrder("1", "2");
        assertThat(CLUSTER.getClient()
                        .sweep(new SweepRequest(now, now.plusSeconds(1), null, where, true, TestCluster.TIMEOUT, false))
                        .join()
                        .rows())
                .extracting(ResultRow::id)
                .containsExactlyInAnyOrder("1", "2");
        assertThatThrownBy(() -> TestCluster.publishRules(
                        CLUSTER.getClient(), List.of(new Rule("one", Action.BLOCK, "", where))))
                .hasMessageContaining("parcel is allowed only in a sweep's where");
    }

    @Test
    void failsWithTheCauseOnInvalidInput(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("scans.json"), "[" + formatScan("intake-7", "A", "") + "]");

        assertThat(List.of(CLUSTER.run("screen", file.toString()), CLUSTER.run("sweep", "--from", "yesterday")))
                .allMatch(result -> result.output().isEmpty())
                .satisfiesExactly(
                        result -> assertThat(result.errors()).contains("INVALID_ARGUMENT", "intake-7"),
                        result -> assertThat(result.errors()).contains("--from=\"yesterday\""))
                .extracting(result -> result.exitCode())
                .containsExactly(1, 2);
    }

    @Test
    void sweepsTheScansOfAScannerWhoseClockIsAhead() {
        Scan scan = Scan.builder("intake-1", "1", Instant.now().plusSeconds(600), "AHEAD")
                .build();
        CLUSTER.getClient().store(List.of(scan), TestCluster.TIMEOUT).join();

        assertThat(CLUSTER.run("sweep", "--from", "5m", "--include", "all").output())
                .contains("AHEAD");
    }

    @Test
    void refusesASweepOfNoStations() {
        Instant now = Instant.now();
        SweepRequest request = new SweepRequest(now, now, List.of(), null, true, TestCluster.TIMEOUT, false);

        assertThatThrownBy(CLUSTER.getClient().sweep(request)::join).hasMessageContaining("stations is empty");
        for (String stations : List.of("", ",")) {
            assertThat(CLUSTER.run("sweep", "--from", "5m", "--station", stations)
                            .errors())
                    .contains("INVALID_ARGUMENT");
        }
    }

    @Test
    void printsUtf8InAnyLocaleAndFailsIfItCannotPrint(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("scans.json"), formatScan("intake-1", "Müller", ""));
        ProcessBuilder screen = TestCluster.createCommandProcess(
                "screen",
                file.toString(),
                "--json",
                "--dir",
                CLUSTER.getDirectory().getRoot().toString());
        screen.environment().put("LC_ALL", "C");

        Process printed = screen.start();
        assertThat(printed.inputReader(UTF_8).readLine()).contains("Müller");
        assertThat(printed.waitFor()).isZero();

        Process unprinted = screen.redirectOutput(new File("/dev/full")).start();
        assertThat(unprinted.errorReader().lines()).anyMatch(line -> line.contains("cannot write to standard output"));
        assertThat(unprinted.waitFor()).isOne();
    }

    @Test
    void printsStatusAsTextAndJson() {
        TestCluster.waitUntilAsserted(() -> assertThat(CLUSTER.run("status").output())
                .containsPattern("Catalog leader: +catalog-0")
                .containsPattern("Rule version: +1;")
                .containsPattern("intake-1 +intake"));
        assertThat(JSON.readTree(CLUSTER.run("status", "--json").output()).get("nodes"))
                .hasSize(6);
    }

    @Test
    void gatewayAnswersWhileEitherCoordinatorIsPaused() throws Exception {
        Process gateway = startGateway();
        try {
            String baseUrl = gateway.inputReader().readLine().replace("Listening on ", "");
            ApiCaller api = new ApiCaller(baseUrl, CLUSTER.getDirectory().readToken());
            String body = "{\"scans\": [" + formatScan("intake-1", "G", "ivory") + "]}";
            api.withToken("other").post("/v1/screen", body).assertError(401, "UNAUTHENTICATED");
            api.get("/v1/rules").assertSuccess();
            api.post("/v1/sweep", "{\"from\": \"%s\", \"to\": \"%<s\", \"stations\": []}".formatted(Instant.now()))
                    .assertError(400, "INVALID_ARGUMENT");
            TestCluster.waitUntilAsserted(() -> api.get("/health/ready").assertSuccess());

            CLUSTER.getProcesses().pause("rule-0");
            try {
                TestCluster.waitUntilAsserted(
                        () -> assertThat(api.get("/health/ready").assertError(503, "NOT_READY"))
                                .contains("no rule or mixed worker"));
            } finally {
                CLUSTER.getProcesses().resume("rule-0");
            }
            TestCluster.waitUntilAsserted(() -> api.get("/health/ready").assertSuccess());

            for (String coordinatorId : List.of("coordinator-0", "coordinator-1")) {
                CLUSTER.getProcesses().pause(coordinatorId);
                try {
                    JsonNode result = api.post("/v1/screen", body).assertSuccess();
                    assertThat(result.at("/rows/0/verdict").asString()).isEqualTo("block");
                    assertThat(result.get("stored").asBoolean()).isTrue();
                } finally {
                    CLUSTER.getProcesses().resume(coordinatorId);
                }
            }
        } finally {
            gateway.destroy();
            gateway.waitFor();
        }
    }

    @Test
    void gatewayAnswersNoScreenThatExpiredWhileItWasPaused() throws Exception {
        Process gateway = startGateway();
        try {
            URI baseUrl = URI.create(gateway.inputReader().readLine().replace("Listening on ", ""));
            String token = CLUSTER.getDirectory().readToken();
            String body = "{\"deadline_ms\": 1000, \"scans\": []}";
            ApiCaller api = new ApiCaller(baseUrl.toString(), token);
            warmUpGateway(api);

            sendSignal(gateway, "STOP");
            TestCluster.waitUntilAsserted(() -> assertThat(Path.of("/proc/" + gateway.pid(), "status"))
                    .content()
                    .contains("(stopped)"));
            try (var socket = new Socket(baseUrl.getHost(), baseUrl.getPort())) {
                socket.getOutputStream()
                        .write("POST /v1/screen HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                                .formatted(token, body.length(), body)
                                .getBytes(UTF_8));
                Thread.sleep(1_200);
                sendSignal(gateway, "CONT");

                assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                        .contains("DEADLINE_EXCEEDED");
            }
        } finally {
            gateway.destroyForcibly().waitFor();
        }
    }

    @Test
    void restartedGatewayStoresTheScansThatItHadAnsweredAsUnconfirmed() throws Exception {
        Process gateway = startGateway();
        try {
            var api = new ApiCaller(
                    gateway.inputReader().readLine().replace("Listening on ", ""),
                    CLUSTER.getDirectory().readToken());
            warmUpGateway(api);
            String body = "{\"deadline_ms\": 4000, \"scans\": [" + formatScan("intake-1", "SPOOLED", "ivory") + "]}";
            CLUSTER.getProcesses().kill(List.of("intake-0", "intake-1"));
            assertThat(api.post("/v1/screen", body)
                            .assertSuccess()
                            .get("stored")
                            .asBoolean())
                    .isFalse();
        } finally {
            gateway.destroyForcibly().waitFor();
            // They hold the write too.
            CLUSTER.getProcesses().kill(List.of("coordinator-0", "coordinator-1"));
            CLUSTER.start("intake-0", "intake-1", "coordinator-0", "coordinator-1");
        }

        Process restartedGateway = startGateway();
        try {
            TestCluster.waitUntilAsserted(() ->
                    assertThat(CLUSTER.run("sweep", "--from", "5m").output()).contains("SPOOLED"));
        } finally {
            restartedGateway.destroyForcibly().waitFor();
        }
    }

    private static void warmUpGateway(ApiCaller api) {
        TestCluster.waitUntilAsserted(() -> api.get("/health/ready").assertSuccess());
        api.post("/v1/screen", "{\"deadline_ms\": 30000, \"scans\": []}").assertSuccess();
    }

    private static Process startGateway() throws IOException {
        return TestCluster.createCommandProcess(
                        "gateway",
                        "--port",
                        "0",
                        "--dir",
                        CLUSTER.getDirectory().getRoot().toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static void sendSignal(Process process, String signalName) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signalName, process.pid()))
                        .start()
                        .waitFor())
                .isZero();
    }

    private static String formatScan(String station, String parcel, String description) {
        return """
                {"station": "%s", "id": "1", "scanned_at": "%s", "parcel": "%s", "description": "%s"}""".formatted(station, Instant.now().minusSeconds(5), parcel, description);
    }
}
