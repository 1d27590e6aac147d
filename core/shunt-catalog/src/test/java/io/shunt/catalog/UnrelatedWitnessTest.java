package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.catalog.witness.WitnessStore;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.WitnessRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The worker rule-0 runs on a disk from another cluster, whose epoch is higher. A clone was restored from this cluster's backup. */
@ParameterizedClass(name = "isClone={0}")
@ValueSource(booleans = {false, true})
class UnrelatedWitnessTest {
    @Parameter
    boolean isClone;

    private final TestCluster otherCluster = new TestCluster(1, 1, 2);
    private final TestCluster cluster = new TestCluster(3, 1);

    @BeforeEach
    void moveDiskFromOtherCluster() throws IOException {
        for (int index = 0; index < 5; index++) {
            otherCluster.callSuccessfully(CatalogRequest.newBuilder()
                    .setCreateToken(TestCluster.createGrant("trial-" + index, TokenRole.MONITOR))
                    .build());
        }
        otherCluster.scheduler.runFor(Duration.ofSeconds(3));
        cluster.upsert("ivory");
        cluster.witnessStoreById.put("rule-0", otherCluster.witnessStoreById.get("rule-0"));
        if (isClone) {
            setRestoredRecord("clone-");
        }
        cluster.restart("rule-0");
    }

    /** Gives rule-0 the record of a catalog that was restored from this one. Only rule-0's address gets no {@code addressPrefix}. */
    private void setRestoredRecord(String addressPrefix) throws IOException {
        WitnessStore store = cluster.witnessStoreById.get("rule-0");
        WitnessRecord.Builder record = store.readRecord().toBuilder();
        ClusterState.Builder topology = record.getTopologyBuilder();
        topology.getLineageBuilder()
                .setOriginalCatalogId(
                        cluster.topologyById.get("catalog-0").getState().getCatalogId());
        for (Member.Builder member : topology.getMembersBuilderList()) {
            member.setAddress((member.getId().equals("rule-0") ? "" : addressPrefix) + member.getId() + ":7000");
        }
        store.writeRecord(record.build());
    }

    /** A restore after a forced recovery without records takes over the disks of its backup's cluster. */
    private void addPredecessor() throws IOException {
        WitnessStore store = cluster.witnessStoreById.get("rule-0");
        WitnessRecord.Builder record = store.readRecord().toBuilder();
        ClusterIdentities.addPredecessor(
                record.getTopologyBuilder(),
                cluster.topologyById.get("catalog-0").getState());
        store.writeRecord(record.build());
    }

    @Test
    void recordOfARestoredCatalogOnTheSameMachinesStopsTheCatalog() throws IOException {
        setRestoredRecord("");
        addPredecessor();

        cluster.restart("rule-0");
        var _ = cluster.startCall(TestCluster.createUpsert("coral"));
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getLog(0).haltReason).contains("which rule-0 has seen");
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
