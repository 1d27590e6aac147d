package io.shunt.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.cli.TestCluster;
import io.shunt.cli.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A command for each feature that needs this release's cluster version. */
final class GatedFeatures {
    private record Feature(String command, String expectedOutput) {}

    private final Path clusterRoot;
    private final List<Feature> features;

    GatedFeatures(Path clusterRoot, String scorerDigest) throws IOException {
        this.clusterRoot = clusterRoot;
        Path ruleFile = Files.writeString(clusterRoot.resolve("proposed.csv"), "id,action,keyword\nhorn,block,horn\n");
        features = List.of(
                new Feature("rules import " + ruleFile + " --source=proposed --propose", "Created proposal 1"),
                new Feature("rules proposals", "open"),
                new Feature("rules statistics", "ivory"),
                new Feature("sweep --from=1h --scorer-digest=" + scorerDigest, "block"),
                new Feature("scorers publish " + clusterRoot.resolve("cluster.yaml"), scorerDigest + " is published"),
                new Feature("recalls start --since-version=1 --wait", "succeeded"),
                new Feature("rules import " + ruleFile + " --source=recalled --recall", "Started a recall job"),
                new Feature("token create expiring --role=monitor --expires=1d", "\n"),
                new Feature("cluster set require_approval=true", "require_approval=true"),
                new Feature("audit", "token_created"));
    }

    void assertRefused(String expectedError) {
        for (Feature feature : features) {
            CommandResult result = runCommand(feature);

            assertThat(result.errors()).as(feature.command()).contains(expectedError);
            assertThat(result.exitCode()).isOne();
        }
    }

    void assertAvailable() {
        for (Feature feature : features) {
            CommandResult result = runCommand(feature);

            assertThat(result.exitCode())
                    .as("%s: %s", feature.command(), result.errors())
                    .isZero();
            assertThat(result.output()).as(feature.command()).contains(feature.expectedOutput());
        }
    }

    private CommandResult runCommand(Feature feature) {
        return TestCluster.runCommand(
                Stream.concat(Stream.of(feature.command().split(" ")), Stream.of("--dir=" + clusterRoot))
                        .toArray(String[]::new));
    }
}
