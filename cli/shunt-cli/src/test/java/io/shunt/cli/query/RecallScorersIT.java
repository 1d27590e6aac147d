package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.RecallJob;
import io.shunt.api.RecallJobPage;
import io.shunt.api.RecallJobRequest;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.cli.TestCluster;
import io.shunt.client.RecallJobs;
import io.shunt.node.config.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Recall jobs across a change of scorers that gives other scores. */
class RecallScorersIT {
    /** A scan's description has its score under each version. */
    private static final String SOURCE = """
            public class Model implements io.shunt.api.Scorer {
                private final int index;

                public Model(java.util.Map<String, String> settings) {
                    index = Integer.parseInt(settings.get("index"));
                }

                @Override
                public int score(io.shunt.api.Scan scan) {
                    return Integer.parseInt(scan.description().split(" ")[index]);
                }
            }
            """;

    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(new ClusterSpec().setNodeCounts(1, 2, 0, 1, 1), TestCluster.WITHOUT_FAULTS);

    @TempDir
    private Path directory;

    @Test
    void listsTheScansWhoseMatchesTheScorersOrTheRulesHaveChanged() throws IOException {
        Path source = Files.writeString(
                Files.createDirectory(directory.resolve("classes")).resolve("Model.java"), SOURCE);
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-cp", System.getProperty("shunt.classpath"), source.toString()))
                .isZero();
        long firstVersion = addRules(
                new Rule(
                        "risky",
                        Action.BLOCK,
                        "",
                        Conditions.builder().keyword("knife").minScore(500).build()),
                new Rule(
                        "ivory",
                        Action.INSPECT,
                        "",
                        Conditions.builder().keyword("ivory").build()));
        List<Scan> scans = Stream.of(
                        "raised: 1 900 knife",
                        "lowered: 900 1 knife ivory",
                        "high: 900 800 knife",
                        "low: 1 2 knife",
                        "repaired: invalid 900 knife",
                        "unknown: invalid 1 knife",
                        "unmatched: 1 900 socks",
                        "banned: 1 1 jade")
                .map(line -> line.split(": ", -1))
                .map(fields -> Scan.builder("intake-0", "1", Instant.now(), fields[0])
                        .description(fields[1])
                        .build())
                .toList();
        CLUSTER.getClient().store(scans, TestCluster.TIMEOUT).join();
        addRules(new Rule(
                "jade", Action.INSPECT, "", Conditions.builder().keyword("jade").build()));

        for (String evaluation : List.of("always", "on_demand")) {
            String previousDigest = activateScorers(0, evaluation);
            String activeDigest = activateScorers(1, evaluation);

            assertThat(runJob(RecallJobRequest.sinceScorerDigest(previousDigest)))
                    .containsExactlyInAnyOrder(
                            "raised CLEAR BLOCK",
                            "lowered BLOCK INSPECT",
                            "repaired CLEAR BLOCK",
                            "repaired failed",
                            "unknown failed");
            assertThat(runJob(RecallJobRequest.sinceScorerDigest(activeDigest))).isEmpty();
            assertThat(CLUSTER.run(
                                    "recalls",
                                    "start",
                                    "--wait",
                                    "--since-version",
                                    Long.toString(firstVersion),
                                    "--since-scorer-digest",
                                    previousDigest)
                            .output())
                    .contains("raised", "lowered", "repaired", "banned")
                    .doesNotContain("high", "unmatched");
        }
        assertThat(CLUSTER.run("recalls", "start", "--since-scorer-digest", "0".repeat(15) + "1")
                        .errors())
                .contains("do not keep");
    }

    private static long addRules(Rule... rules) {
        return CLUSTER.getClient()
                .changeRules(RuleChange.of(List.of(rules), List.of()), TestCluster.TIMEOUT)
                .join();
    }

    private String activateScorers(int index, String evaluation) throws IOException {
        Path file = Files.writeString(
                directory.resolve("scorers.yaml"),
                "scorers: [{name: risk, class_name: Model, class_path: [classes], evaluation: %s, settings: {index: '%d'}}]"
                        .formatted(evaluation, index));
        Matcher published = Pattern.compile("([0-9a-f]{16}) is published")
                .matcher(CLUSTER.run("scorers", "publish", file.toString()).output());
        assertThat(published.find()).isTrue();
        String digest = published.group(1);
        assertThat(CLUSTER.run("scorers", "activate", digest).output()).contains("is active");
        return digest;
    }

    private static List<String> runJob(RecallJobRequest request) {
        RecallJobs jobs = CLUSTER.getClient().getRecallJobs();
        String recallId = jobs.startJob(request, TestCluster.TIMEOUT).join().recallId();
        TestCluster.waitUntilAsserted(() -> assertThat(
                        jobs.getJob(recallId, null, TestCluster.TIMEOUT).join().job())
                .matches(job -> job.state() == RecallJob.State.SUCCEEDED));
        RecallJobPage page = jobs.getJob(recallId, null, TestCluster.TIMEOUT).join();
        return Stream.concat(
                        page.rows().stream()
                                .map(row -> "%s %s %s".formatted(row.parcel(), row.previousVerdict(), row.verdict())),
                        page.failedRows().stream().map(row -> row.parcel() + " failed"))
                .toList();
    }
}
