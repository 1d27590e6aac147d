package io.shunt.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.QueryResult;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.api.ScorerVersionStatus;
import io.shunt.api.ScreenRequest;
import io.shunt.cli.TestCluster;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.protocol.codec.Sha256;
import io.shunt.worker.StandInScorer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows the rollout of docs/scorers.md on real processes, whose cluster file has only the default stand-in. */
class ScorerRolloutIT {
    private static final String SOURCE = """
            public class Model implements io.shunt.api.Scorer {
                private final int score;

                public Model(java.util.Map<String, String> settings) {
                    score = Integer.parseInt(settings.get("score"));
                }

                @Override
                public int score(io.shunt.api.Scan scan) {
                    return score;
                }
            }
            """;

    private final Scan scan = Scan.builder("intake-0", "1", Instant.now(), "P1").build();

    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(new ClusterSpec().setNodeCounts(1, 2, 0, 1, 1), TestCluster.WITHOUT_FAULTS);

    @TempDir
    private Path directory;

    @Test
    void publishesComparesActivatesRollsBackAndRemoves() throws IOException, InterruptedException {
        Path source = Files.writeString(
                Files.createDirectory(directory.resolve("classes")).resolve("Model.java"), SOURCE);
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-cp", System.getProperty("shunt.classpath"), source.toString()))
                .isZero();
        TestCluster.publishRules(
                CLUSTER.getClient(),
                List.of(new Rule(
                        "risky",
                        Action.BLOCK,
                        "",
                        Conditions.builder().minScore(1_000).build())));
        ApiCaller api = ApiCaller.create(CLUSTER, "coordinator-0");
        String standInDigest = screenScan().scorerDigest();
        CLUSTER.getProcesses().stop(List.of("rule-1"));

        assertThat(publishYaml("many").errors()).contains("NumberFormatException", "shunt scorers remove");
        assertThat(CLUSTER.run("scorers", "remove", listVersions().get(1).digest())
                        .errors())
                .isEmpty();
        assertThat(publishYaml("1000").output()).contains("is published, and held by 2 of 2 running workers");
        String firstDigest = listVersions().get(1).digest();

        assertScore(standInDigest, StandInScorer.createWithoutCost("risk").score(scan));
        assertThat(CLUSTER.run("sweep", "--from", "1h", "--scorer-digest", firstDigest)
                        .output())
                .contains("1 block");
        assertThat(CLUSTER.run("sweep", "--from", "1h").output()).contains("0 block");
        assertThat(api.get("/v1/parcels/P1").assertSuccess().get("decisions").toString())
                .contains("clear")
                .doesNotContain("block");

        CLUSTER.start("rule-1");
        waitUntilHeldByAll(firstDigest);
        assertThat(CLUSTER.run("scorers", "activate").output()).contains(firstDigest + " is active");
        assertScore(firstDigest, 1_000);
        assertThat(CLUSTER.run("scorers", "activate").errors()).contains("no new version");

        String secondDigest = publishOverHttp(api);
        waitUntilHeldByAll(secondDigest);
        JsonNode swept = api.post(
                        "/v1/sweep",
                        "{\"from\": \"%s\", \"to\": \"%s\", \"scorer_digest\": \"%s\"}"
                                .formatted(scan.scannedAt(), Instant.now(), secondDigest))
                .assertSuccess();
        assertThat(swept.at("/rows/0/scores/risk").intValue()).isEqualTo(2_000);
        api.post("/v1/scorers/activate", "{\"digest\": \"" + secondDigest + "\"}")
                .assertSuccess();
        assertScore(secondDigest, 2_000);

        CLUSTER.getProcesses().stop(List.of("intake-0", "rule-0", "rule-1"));
        DirectoryTrees.delete(CLUSTER.getDirectory().getDataDirectory("rule-0"));
        CLUSTER.start("intake-0", "rule-1", "rule-0");
        waitUntilHeldByAll(secondDigest);
        waitUntilHeldByAll(firstDigest);
        CLUSTER.getClient()
                .getAdmin()
                .getScorers()
                .activateVersion(firstDigest, false, TestCluster.TIMEOUT)
                .join();
        assertScore(firstDigest, 1_000);

        api.post("/v1/scorers/remove", "{\"digest\": \"" + firstDigest + "\"}").assertError(400, "INVALID_ARGUMENT");
        api.post("/v1/scorers/remove", "{\"digest\": \"" + secondDigest + "\"}").assertSuccess();
        assertThat(CLUSTER.run("sweep", "--from", "1h", "--scorer-digest", secondDigest)
                        .errors())
                .contains("do not keep");
        assertThat(api.get("/v1/scorers")
                        .assertSuccess()
                        .at("/versions/0/digest")
                        .asString())
                .isEqualTo(firstDigest);
        api.get("/v1/status").assertSuccess();
        assertThat(CLUSTER.run("audit").output())
                .containsPattern("scorers_published +" + firstDigest)
                .containsPattern("scorers_removed +" + secondDigest);
    }

    private TestCluster.CommandResult publishYaml(String score) throws IOException {
        return CLUSTER.run(
                "scorers",
                "publish",
                Files.writeString(directory.resolve("new.yaml"), formatYaml(score))
                        .toString());
    }

    private static String formatYaml(String score) {
        return "scorers: [{name: risk, class_name: Model, class_path: [classes], settings: {score: '%s'}}]"
                .formatted(score);
    }

    /** Sends the package in two parts. */
    private String publishOverHttp(ApiCaller api) throws IOException {
        var output = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(output)) {
            zip.putNextEntry(new ZipEntry("scorers.yaml"));
            zip.write(formatYaml("2000").getBytes(UTF_8));
            zip.putNextEntry(new ZipEntry("classes/Model.class"));
            Files.copy(directory.resolve("classes/Model.class"), zip);
        }
        byte[] bytes = output.toByteArray();
        String target = "/v1/scorers/publish?sha256=%s&byte_count=%d&offset="
                .formatted(
                        HexFormat.of()
                                .formatHex(
                                        Sha256.hash(ByteString.copyFrom(bytes)).toByteArray()),
                        bytes.length);
        String token = api.post("/v1/tokens/create", "{\"name\": \"ana\", \"roles\": [\"analyst\"]}")
                .assertSuccess()
                .get("token")
                .asString();
        api.withToken(token).postBytes("/v1/scorers/publish", bytes).assertError(403, "PERMISSION_DENIED");
        api.postBytes("/v1/scorers/publish", Arrays.copyOf(bytes, 100)).assertError(400, "INVALID_ARGUMENT");
        assertThat(api.postBytes(target + 0, Arrays.copyOf(bytes, 100))
                        .assertSuccess()
                        .toString())
                .isEqualTo("{\"stored_byte_count\":100}");
        return api.postBytes(target + 100, Arrays.copyOfRange(bytes, 100, bytes.length))
                .assertSuccess()
                .get("digest")
                .asString();
    }

    private static List<ScorerVersionStatus> listVersions() {
        return CLUSTER.getClient()
                .getAdmin()
                .getScorers()
                .listVersions(TestCluster.TIMEOUT)
                .join();
    }

    private static void waitUntilHeldByAll(String digest) {
        TestCluster.waitUntilAsserted(() -> assertThat(listVersions())
                .anyMatch(version -> version.digest().equals(digest)
                        && version.holdingWorkerIds().size() == 3));
    }

    private void assertScore(String expectedDigest, int expectedScore) {
        QueryResult result = screenScan();
        assertThat(result.scorerDigest()).isEqualTo(expectedDigest);
        assertThat(result.rows().getFirst().scores()).containsEntry("risk", expectedScore);
    }

    private QueryResult screenScan() {
        return CLUSTER.getClient()
                .screen(new ScreenRequest(List.of(scan), TestCluster.TIMEOUT))
                .join()
                .result();
    }
}
