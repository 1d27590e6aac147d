package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.TokenRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The worker rule-0 runs on a disk from another cluster, whose epoch is higher. */
class UnrelatedWitnessTest {
    private final TestCluster otherCluster = new TestCluster(1, 1, 2);
    private final TestCluster cluster = new TestCluster(3, 1);

    @BeforeEach
    void moveDiskFromOtherCluster() {
        for (int index = 0; index < 5; index++) {
            otherCluster.callSuccessfully(CatalogRequest.newBuilder()
                    .setCreateToken(TestCluster.createGrant("trial-" + index, TokenRole.MONITOR))
                    .build());
        }
        otherCluster.scheduler.runFor(Duration.ofSeconds(3));
        cluster.upsert("ivory");
        cluster.witnessStoreById.put("rule-0", otherCluster.witnessStoreById.get("rule-0"));
        cluster.restart("rule-0");
    }

    @Test
    void runningCatalogContinues() {
        assertThat(cluster.upsert("coral")).isEqualTo(2);
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getLog(0).haltReason).isNull();
        assertThat(cluster.upsert("horn")).isEqualTo(3);
    }

    @Test
    void catalogRestarts() {
        cluster.restartOnLog(List.copyOf(cluster.log.commands), List.of());

        assertThat(cluster.upsert("coral")).isEqualTo(2);
    }

    @Test
    void recoveryKeepsTheRulesAndTokensOfMostWitnesses() {
        assertThat(cluster.await(cluster.startRecovery("catalog-0", null))
                        .getFailure()
                        .getMessage())
                .isEmpty();
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(cluster.pin("coordinator-0").ruleVersion()).isEqualTo(1);
        assertHasOnlyOwnToken();
    }

    @Test
    void emptyCatalogTakesTheTopologyOfMostWitnesses() {
        cluster.restartOnLog(List.of(), List.of());

        assertHasOnlyOwnToken();
    }

    @Test
    void catalogDoesNotStartIfMostWitnessesLackItsRecord() {
        cluster.witnessStoreById.keySet().retainAll(List.of("rule-0"));

        cluster.restartOnLog(List.copyOf(cluster.log.commands), List.of());

        assertThat(cluster.replicaById.get("catalog-0").getUnreadyReason()).contains("which rule-0 has seen");
    }

    @Test
    void nodeRefusesTheTopologyOfALaterGenerationToo() throws IOException {
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        cluster.callSuccessfully(SealTest.createRemoval("catalog-2"));

        cluster.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(cluster.witnessStoreById
                        .get("rule-0")
                        .readRecord()
                        .getTopology()
                        .getCatalogId())
                .isEqualTo(otherCluster.topologyById.get("catalog-0").getState().getCatalogId());
    }

    private void assertHasOnlyOwnToken() {
        ClusterState topology = cluster.pin("coordinator-0").topology().getState();
        assertThat(topology.getTokensList()).containsExactly(TestCluster.ADMIN);
    }
}
