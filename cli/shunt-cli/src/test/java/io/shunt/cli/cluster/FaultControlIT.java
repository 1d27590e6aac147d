package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.cli.TestCluster;
import io.shunt.client.ScreenResult;
import io.shunt.node.fault.FaultSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FaultControlIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(TestCluster.createSmallSpec().setStandInCosts(100, 200));

    @BeforeAll
    static void publishRule() {
        CheckedTraffic.publishRule(CLUSTER.getClient());
    }

    @Test
    void countsStandInCpu() {
        double startNanos = readMetrics("rule-0").get("stand_in_cpu_nanos_total");

        screen(TestCluster.TIMEOUT).join();

        assertThat(readMetrics("rule-0").get("stand_in_cpu_nanos_total") - startNanos)
                .isGreaterThanOrEqualTo(200_000);
    }

    @Test
    void doesNotWaitForPausedNode() throws IOException {
        CLUSTER.getProcesses().pause("intake-0");
        try {
            CLUSTER.getFaults().set("intake-0", FaultSettings.NONE);
            assertThatThrownBy(() -> CLUSTER.getFaults()
                            .readMetrics("intake-0", Duration.ofMillis(200))
                            .join())
                    .hasCauseInstanceOf(TimeoutException.class);
        } finally {
            CLUSTER.getProcesses().resume("intake-0");
        }
        assertThat(readMetrics("intake-0")).containsEntry("ready", 1.0);
    }

    @Test
    void keepsPartitionAcrossRestartUntilItIsHealed() throws Exception {
        CLUSTER.getFaults()
                .set(
                        "rule-0",
                        FaultSettings.builder()
                                .dropFrom(Set.of("coordinator-0"))
                                .build());
        CLUSTER.getProcesses().kill(List.of("rule-0"));
        CLUSTER.start("rule-0");
        assertThatThrownBy(() -> screen(Duration.ofMillis(500)).join()).hasCauseInstanceOf(ShuntException.class);

        CLUSTER.getFaults().set("rule-0", FaultSettings.NONE);

        assertThat(screen(TestCluster.TIMEOUT).join().result().rowCount()).isOne();
    }

    private static CompletableFuture<ScreenResult> screen(Duration deadline) {
        return CLUSTER.getClient()
                .screen(new ScreenRequest(
                        List.of(Scan.builder("intake-0", "1", Instant.now(), "LF1")
                                .build()),
                        deadline));
    }

    private static Map<String, Double> readMetrics(String nodeId) {
        return CLUSTER.getFaults().readMetrics(nodeId, TestCluster.TIMEOUT).join();
    }
}
