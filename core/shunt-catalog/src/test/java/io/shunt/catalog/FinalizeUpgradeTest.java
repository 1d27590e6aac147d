package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.rules.MatchingVersion;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FinalizeUpgradeTest {
    private static final int VERSION = ProtocolVersions.RELEASE.maxVersion();

    private final TestCluster cluster = TestCluster.createUnfinalized(3, 1);

    @Test
    void clusterVersionReachesEveryNodeAndNeverFalls() {
        cluster.callSuccessfully(createRequest(VERSION).build());
        cluster.callSuccessfully(createRequest(VERSION - 1).build());
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.topologyById.values())
                .extracting(topology -> topology.getState().getClusterVersion())
                .containsOnly(VERSION);
    }

    @Test
    void isAnsweredOnlyOnceQueriesUseTheNewMatcher() {
        cluster.upsert("ivory");
        // The activation then waits for its timeout.
        var _ = cluster.network.isolate("rule-0");

        cluster.finalizeUpgrade();

        assertThat(cluster.pin("coordinator-0").matchingVersion()).isEqualTo(MatchingVersion.LATEST.getNumber());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void asksTheIntakeNodesForTheirRetentionOnlyAfterAForcedRecovery(boolean wasForced) {
        ClusterState.Builder state = ClusterState.newBuilder().setEpoch(1).setClusterVersion(ProtocolVersions.V0_5);
        state.getLineageBuilder().setAcceptedLossAtMillis(wasForced ? 1 : 0);

        ClusterState finalized =
                TopologyChanges.apply(state.build(), createRequest(VERSION).build());

        assertThat(finalized.getIsRetentionUnconfirmed()).isEqualTo(wasForced);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsAGroupThatWasReducedBeforeIt(boolean isReduced) {
        ReplicaGroup group = cluster.pin("coordinator-0").topology().getState().getGroups(0);
        if (isReduced) {
            cluster.callSuccessfully(CatalogRequest.newBuilder()
                    .setReconfigureGroup(ReconfigureGroup.newBuilder()
                            .setGroupId(group.getId())
                            .setConfiguration(GroupConfiguration.newBuilder()
                                    .addAllReplicas(group.getReplicasList().subList(0, 3))
                                    .setWriteQuorum(2)
                                    .setReadQuorum(2)))
                    .build());
        }

        cluster.finalizeUpgrade();

        assertThat(cluster.pin("coordinator-0").topology().getState().getDefaultSizeGroupIdsList())
                .isEqualTo(isReduced ? List.of(group.getId()) : List.of());
    }

    @Test
    void leaderRefusesAVersionThatItDoesNotSupport() {
        cluster.assertRefused(createRequest(VERSION + 1).build(), ErrorCode.INVALID_ARGUMENT, "supports at most");
    }

    @Test
    void memberAddedAfterTheCheckIsAConflict() {
        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setAddMember(TestCluster.createMember("rule-9", NodeRole.RULE, 0))
                .build());

        cluster.assertRefused(createRequest(VERSION).setBaseEpoch(1).build(), ErrorCode.VERSION_CONFLICT, "rule-9");
    }

    @Test
    void repeatSucceedsAfterAChangeOfMembers() {
        cluster.finalizeUpgrade();
        long baseEpoch = cluster.pin("coordinator-0").topology().getEpoch();
        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setAddMember(TestCluster.createMember("rule-9", NodeRole.RULE, 0))
                .build());

        assertThat(cluster.callSuccessfully(
                                createRequest(VERSION).setBaseEpoch(baseEpoch).build())
                        .hasFailure())
                .isFalse();
    }

    @Test
    void olderReplicaAppliesNothingPastTheFinalization() {
        CatalogCommand command = CatalogState.createCommand()
                .setTopology(ClusterState.newBuilder().setEpoch(1).setClusterVersion(VERSION + 1))
                .build();

        assertThatThrownBy(() -> new CatalogStateMachine(() -> {}).apply(command.toByteString()))
                .hasMessageContaining("install the newer release");
    }

    @Test
    void clusterFileEnablesNoNewerVersion() {
        assertThat(Topology.getClusterVersion(
                        ClusterState.newBuilder().setClusterVersion(VERSION + 1).build()))
                .isEqualTo(ProtocolVersions.RELEASE.minVersion());
    }

    private static CatalogRequest.Builder createRequest(int version) {
        return CatalogRequest.newBuilder().setFinalizeUpgrade(version);
    }
}
