package io.shunt.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.cli.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class UnconfirmedScreenIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(TestCluster.createSmallSpec());

    @Test
    void printsTheVerdictBeforeTheWriteIsConfirmed(@TempDir Path directory) throws Exception {
        TestCluster.publishRules(CLUSTER.getClient(), List.of(TestCluster.IVORY_RULE));
        CLUSTER.getProcesses().kill(List.of("intake-0"));
        Path scans = Files.writeString(directory.resolve("scans.json"), """
                {"station": "intake-0", "id": "1", "scanned_at": "%s", "parcel": "LF1", "description": "ivory"}""".formatted(Instant.now()));
        Path output = directory.resolve("output");

        Process command = TestCluster.createCommandProcess(
                        "screen",
                        scans.toString(),
                        "--deadline-ms",
                        "5000",
                        "--dir",
                        CLUSTER.getDirectory().getRoot().toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            TestCluster.waitUntilAsserted(() -> assertThat(output).content().contains("block", "not stored yet"));
            CLUSTER.start("intake-0");
            assertThat(command.waitFor(TestCluster.TIMEOUT)).isTrue();
            assertThat(command.exitValue()).isZero();
        } finally {
            command.destroyForcibly();
        }
    }
}
