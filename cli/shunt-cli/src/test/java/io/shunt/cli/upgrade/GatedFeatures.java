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

    GatedFeatures(Path clusterRoot) throws IOException {
        this.clusterRoot = clusterRoot;
        Path ruleFile = Files.writeString(clusterRoot.resolve("gated.csv"), "id,action,un_number\nfuel,block,NA1993\n");
        features = List.of(new Feature("rules import " + ruleFile + " --source=gated", "1 added"));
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
