package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.cli.TestCluster;
import io.shunt.json.JsonOutput;
import io.shunt.json.ScanJson;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.ScorerConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Makes the stand-in {@code image} an {@code on_demand} scorer of a running cluster, and uses it through every interface. */
class OnDemandScorerIT {
    private static final ScorerConfig RISK = ScorerConfig.createStandIn("risk", 0);
    private static final ScorerConfig IMAGE = ScorerConfig.createStandIn("image", 0);

    private static final Rule SHADOW_RULE = new Rule(
                    "trial",
                    Action.BLOCK,
                    "",
                    Conditions.builder()
                            .keyword("books")
                            .scorer("image")
                            .minScore(0)
                            .build())
            .withMode(RuleMode.SHADOW);

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            new ClusterSpec().setNodeCounts(1, 1, 0, 1, 1).setScorers(List.of(IMAGE, RISK)),
            TestCluster.WITHOUT_FAULTS);

    private final List<Scan> scans = Stream.of("toys", "books")
            .map(name -> Scan.builder("intake-0", name, Instant.now(), name)
                    .description(name)
                    .build())
            .toList();

    @Test
    void reportsTheScoreOnlyForRowsThatNeedIt(@TempDir Path directory) throws IOException, InterruptedException {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(createRule("toys"), SHADOW_RULE));
        assertThat(listScorerNames()).containsExactly(Set.of("image", "risk"), Set.of("image", "risk"));

        assertThat(screenScans().getLast().shadowRuleIds()).containsExactly("trial");

        activateOnDemand();

        assertThat(screenScans().getLast().shadowRuleIds()).isEmpty();

        assertThat(listScorerNames()).containsExactly(Set.of("image", "risk"), Set.of("risk"));
        String json = scans.stream()
                .map(scan -> JsonOutput.format(output -> ScanJson.write(output, scan)))
                .collect(Collectors.joining(",", "[", "]"));
        assertThat(post("/v1/screen", "{\"deadline_ms\": 10000, \"explain\": true, \"scans\": " + json + "}"))
                .containsPattern("\"rule_ids\":\\[\"check\"],\"scores\":\\{\"image\":\\d+,\"risk\":\\d+}")
                .containsPattern("\"rule_ids\":\\[],\"scores\":\\{\"risk\":\\d+}")
                .contains("\"subject\":\"order of Score(image)\"");
        Path scanFile = Files.writeString(directory.resolve("scans.json"), json);
        assertThat(CLUSTER.run("screen", scanFile.toString(), "--explain", "--deadline-ms", "10000")
                        .output())
                .contains("order of Score(image): ", "join_first", "score_first");

        assertThat(CLUSTER.run("rules", "test", scanFile.toString()).output())
                .contains("check")
                .doesNotContain("trial");
        TestCluster.waitUntilAsserted(
                () -> assertThat(CLUSTER.run("decisions", "books").output()).containsPattern("scores=\\{risk=\\d+}"));

        // The recall needs the score of the toys for their earlier verdict, but lists it only for the books.
        TestCluster.publishRules(CLUSTER.getClient(), List.of(createRule("books")));
        assertThat(post("/v1/recall", "{\"deadline_ms\": 10000, \"since_version\": 1, \"ignore_scorer_change\": true}"))
                .containsPattern("\"toys\",\"verdict\":\"clear\"[^{]*\\{\"risk\":\\d+}")
                .containsPattern("\"books\",\"verdict\":\"inspect\"[^{]*\\{\"image\":\\d+,\"risk\":\\d+}");
    }

    private static void activateOnDemand() throws IOException, InterruptedException {
        Path file = CLUSTER.getDirectory().getClusterFile().path();
        Map<Object, Object> fields =
                new LinkedHashMap<>((Map<?, ?>) ClusterFile.parseYaml(Files.readString(file), Object.class));
        fields.put("scorers", List.of(IMAGE.withEvaluation(ScorerConfig.Evaluation.ON_DEMAND), RISK));
        Files.writeString(file, ClusterFile.formatYaml(fields));
        assertThat(file).content().contains("evaluation: \"on_demand\"");
        for (String workerId : List.of("intake-0", "rule-0")) {
            CLUSTER.getProcesses().stop(List.of(workerId));
            CLUSTER.start(workerId);
        }
        TestCluster.waitUntilAsserted(
                () -> assertThat(CLUSTER.run("scorers", "activate").output()).contains("image (on_demand), risk"));
    }

    private List<Set<String>> listScorerNames() {
        return screenScans().stream().map(row -> row.scores().keySet()).toList();
    }

    private List<ResultRow> screenScans() {
        return CLUSTER.getClient()
                .screen(new ScreenRequest(scans, TestCluster.TIMEOUT))
                .join()
                .result()
                .rows();
    }

    private static String post(String path, String body) throws IOException, InterruptedException {
        URI uri = URI.create("http://"
                + CLUSTER.getDirectory().getConfig().getMember("coordinator-0").httpAddress() + path);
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
                            HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }

    private static Rule createRule(String keyword) {
        return new Rule(
                "check",
                Action.INSPECT,
                "",
                Conditions.builder()
                        .keyword(keyword)
                        .scorer("image")
                        .minScore(0)
                        .build());
    }
}
