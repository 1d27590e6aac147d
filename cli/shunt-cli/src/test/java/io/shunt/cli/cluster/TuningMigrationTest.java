package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first release accepted each of these files. This module has the baseline policies on its class path. */
class TuningMigrationTest {
    private static final String MEMBERS = """
    format: 1
    members:
    - {id: catalog-0, role: catalog, rack: 0, address: "127.0.0.1:7001"}
    - {id: intake-0, role: intake, rack: 0, address: "127.0.0.1:7002"}
    - {id: rule-0, role: rule, rack: 0, address: "127.0.0.1:7003"}
    - {id: coordinator-0, role: coordinator, rack: 0, address: "127.0.0.1:7004",
       client_address: "127.0.0.1:7005", http_address: "127.0.0.1:7006"}
    """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"adaptive", "static", "hedge", "greedy", "reroute-only"})
    void keepsOnlyTheKeysThatStillHaveAnEffect(String policy) throws IOException {
        ClusterConfig config = readConfig("""
    policy: %s
    tuning: {batch_ms: 8, tick_ms: 3, silence_ms: 12, spare_utilization: 0.5, random_sampling: false,
             receiver_admission: false, shedding: false, shared_health: true, stream_costs: false,
             version_routing: false, hedge_percentile: 95, hedge_budget: 0.1}
    """.formatted(policy));

        Map<String, String> expected = new HashMap<>(Map.of("batch_ms", "8", "tick_ms", "3", "silence_ms", "12"));
        if (policy.equals("hedge")) {
            expected.putAll(Map.of("hedge_percentile", "95", "hedge_budget", "0.1"));
        }
        assertThat(config.policy()).isEqualTo(policy);
        assertThat(config.tuning()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"input", "scored", "joined"})
    void turnsAForcedReplanIntoItsPolicy(String checkpoint) throws IOException {
        assertThat(readConfig("tuning: {force_replan: " + checkpoint + "}").policy())
                .isEqualTo("replan-at-" + checkpoint);
    }

    @Test
    void rejectsAMisspelledKey() {
        assertThatThrownBy(() -> readConfig("tuning: {sheding: false}"))
                .hasMessageContaining("unknown tuning keys=[sheding]");
    }

    private ClusterConfig readConfig(String fields) throws IOException {
        return ClusterFile.read(Files.writeString(directory.resolve("cluster.yaml"), MEMBERS + fields))
                .config();
    }
}
