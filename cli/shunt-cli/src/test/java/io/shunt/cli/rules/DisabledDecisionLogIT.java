package io.shunt.cli.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.cli.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DisabledDecisionLogIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(TestCluster.createSmallSpec());

    @Test
    void reportsARunWithoutALogAsAGap() throws Exception {
        Path clusterFile = CLUSTER.getDirectory().getClusterFile().path();
        String enabled = Files.readString(clusterFile);

        for (String content : List.of(enabled.replaceFirst("decision_log_mib: \\d+", "decision_log_mib: 0"), enabled)) {
            CLUSTER.getProcesses().stop(List.of("coordinator-0"));
            Files.writeString(clusterFile, content);
            CLUSTER.start("coordinator-0");
        }

        TestCluster.waitUntilAsserted(
                () -> assertThat(CLUSTER.run("decisions", "LF1").errors()).contains("wrote no log"));
    }
}
