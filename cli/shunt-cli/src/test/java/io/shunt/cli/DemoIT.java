package io.shunt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class DemoIT {
    private static final Pattern DATA_ARGUMENT = Pattern.compile("-Dshunt\\.data=(.+?)/data/");

    /** The processes of a running demo, and the temporary directory of their cluster. */
    private record Nodes(List<ProcessHandle> processes, Path clusterDirectory) {}

    @Test
    void showsRuleChangeAndReplanThenCleansUp() throws Exception {
        Process demo = startDemo();
        Nodes nodes = awaitNodes(demo, "Published 20,000 rules as version 1");

        assertThat(demo.inputReader().lines().collect(Collectors.joining("\n")))
                .contains(
                        "was clear (version 1), and is now block (version 2)",
                        "One replanned query",
                        "Every process has ended");
        assertThat(demo.waitFor()).isZero();
        assertCleanedUp(nodes);
    }

    @Test
    void cleansUpWhenTerminatedWhileNodeIsPaused() throws Exception {
        Process demo = startDemo();
        Nodes nodes = awaitNodes(demo, "Paused rule-0");

        demo.destroy();

        assertThat(demo.waitFor(TestCluster.TIMEOUT)).isTrue();
        assertCleanedUp(nodes);
    }

    private static Process startDemo() throws IOException {
        return TestCluster.createCommandProcess("demo")
                .redirectErrorStream(true)
                .start();
    }

    private static Nodes awaitNodes(Process demo, String expectedLine) throws IOException {
        BufferedReader reader = demo.inputReader();
        var output = new StringBuilder();
        while (output.indexOf(expectedLine) < 0) {
            String line = reader.readLine();
            assertThat(line).as("the line after:%n%s", output).isNotNull();
            output.append(line).append('\n');
        }
        List<ProcessHandle> processes = demo.children().toList();
        Matcher data =
                DATA_ARGUMENT.matcher(processes.getFirst().info().commandLine().orElseThrow());
        assertThat(data.find()).isTrue();
        Path clusterDirectory = Path.of(data.group(1));
        assertThat(clusterDirectory.resolve("cluster.yaml")).exists();
        return new Nodes(processes, clusterDirectory);
    }

    private static void assertCleanedUp(Nodes nodes) {
        assertThat(nodes.processes()).hasSize(12).noneMatch(ProcessHandle::isAlive);
        assertThat(nodes.clusterDirectory()).doesNotExist();
    }
}
