package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RuleChange;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.SetDraining;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowLeaderDetectorTest {
    private TestCluster cluster = new TestCluster(3, 1);

    @BeforeEach
    void waitForBackoff() {
        cluster.scheduler.runFor(Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @CsvSource({"1, 600, 20, 0", "3, 80, 20, 0", "20, 80, 500, 0", "100, 10, 10, 0", "4, 80, 20, 1", "550, 80, 20, 2"})
    void leaderStepsDownOnlyAfterSeriesOfStallsAndAtBoundedRate(
            int stallCount, long stallMillis, long gapMillis, int expectedCount) {
        stallLoop("catalog-0", stallCount, stallMillis, gapMillis);

        assertThat(cluster.getLog(0).stepDownCount).isEqualTo(expectedCount);
    }

    @Test
    void newLeaderDoesNotStepDown() {
        cluster.log.setLeader("catalog-1");

        stallLoop("catalog-1", 50, 80, 20);

        assertThat(cluster.getLog(1).stepDownCount).isZero();
    }

    @Test
    void leaderDoesNotStepDownDuringImport() {
        cluster.network.drop((_, _, envelope) -> RuleSubscription.getCarriedVersion(envelope) > 0);
        var _ = cluster.startCall(
                CatalogCodec.encodeChange(RuleChange.of(TestCluster.createRules("rule", 1_000), List.of())));
        cluster.scheduler.runFor(Duration.ofMillis(100));

        stallLoop("catalog-0", 50, 80, 20);

        assertThat(cluster.getLog(0).stepDownCount).isZero();
    }

    @Test
    void leaderOfALargeClusterDoesNotStepDownDirectlyAfterAnEpoch() {
        cluster = new TestCluster(3, 400);
        waitForBackoff();
        var _ = cluster.startCall(CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId("rule-0").setDraining(true))
                .build());
        cluster.runUntil(() -> cluster.topologyById.get("catalog-0").getEpoch() == 2);

        stallLoop("catalog-0", 5, 50, 20);
        assertThat(cluster.getLog(0).stepDownCount).isZero();

        stallLoop("catalog-0", 7, 50, 20);
        assertThat(cluster.getLog(0).stepDownCount).isOne();
    }

    private void stallLoop(String nodeId, int stallCount, long stallMillis, long gapMillis) {
        for (int index = 0; index < stallCount; index++) {
            cluster.getLoop(nodeId).pause();
            cluster.scheduler.runFor(Duration.ofMillis(stallMillis));
            cluster.getLoop(nodeId).resume();
            cluster.scheduler.runFor(Duration.ofMillis(gapMillis));
        }
    }
}
