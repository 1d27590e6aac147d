package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.Limits;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ScorerVersion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScorerChangesTest {
    private ClusterState state = ClusterState.newBuilder()
            .setClusterVersion(ProtocolVersions.V0_5)
            .setScorerDigest(1)
            .addScorerNames("risk")
            .build();

    @Test
    void keepsThePublishedVersionsAndThePreviousOne() {
        publishVersion(2, "risk");
        assertThat(listKeptDigests()).containsExactly(1L, 2L);
        assertThat(KeptScorerVersions.getVersion(state, 2).getHasBeenActive()).isFalse();

        activateVersion(2, "risk");
        activateVersion(2, "risk");
        assertThat(listKeptDigests()).containsExactly(2L, 1L);

        activateVersion(3, "risk");
        assertThat(listKeptDigests()).containsExactly(3L, 2L);
        activateVersion(4, "risk");
        assertThat(listKeptDigests()).containsExactly(4L, 3L, 2L);
        assertThat(KeptScorerVersions.getVersion(state, 2).getHasBeenActive()).isTrue();

        removeVersion(2);
        removeVersion(3);
        assertThat(listKeptDigests()).containsExactly(4L);
    }

    @Test
    void restoreReplacesTheScorersOfAnEarlierRecordButNotAnotherCatalogsActivation() {
        state = state.toBuilder().setCatalogId(5).build();
        activateVersion(2, "risk");
        ClusterState.Builder earlierRecord = state.toBuilder();
        ClusterState.Builder otherCatalog = state.toBuilder().setCatalogId(6);
        activateVersion(3, "risk");

        ScorerChanges.restoreScorers(earlierRecord, state);
        ScorerChanges.restoreScorers(otherCatalog, state);

        assertThat(earlierRecord.getScorerDigest()).isEqualTo(3);
        assertThat(otherCatalog.getScorerDigest()).isEqualTo(2);
    }

    @Test
    void restoreReplacesAnEarlierRecordWithOtherNamesButNotAnotherCatalogsActivation() {
        state = state.toBuilder().setCatalogId(5).build();
        activateVersion(2, "risk", "image");
        ClusterState.Builder earlierRecord = state.toBuilder();
        ClusterState.Builder otherCatalog = state.toBuilder().setCatalogId(6);
        activateVersion(3, "risk");
        publishVersion(4, "risk", "density");
        activateVersion(4, "risk", "density");

        ScorerChanges.restoreScorers(earlierRecord, state);
        ScorerChanges.restoreScorers(otherCatalog, state);

        assertThat(earlierRecord.getScorerDigest()).isEqualTo(4);
        assertThat(earlierRecord.getScorerNamesList()).containsExactly("risk", "density");
        assertThat(otherCatalog.getScorerDigest()).isEqualTo(2);
        assertThat(otherCatalog.getScorerNamesList()).containsExactly("risk", "image");
    }

    @Test
    void restoreKeepsTheClusterFilesScorersIfTheBackupHadYetToActivateThem() {
        ClusterState.Builder newCluster = state.toBuilder().setCatalogId(6).setScorerDigest(2);
        publishVersion(2, "risk");

        ScorerChanges.restoreScorers(newCluster, state);

        assertThat(newCluster.getScorerDigest()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreReplacesTheClusterFilesRetiredScorersThatWerePublishedAgain(boolean isActivePublished) {
        ClusterState.Builder newCluster = state.toBuilder().setCatalogId(6);
        activateVersion(2, "risk");
        if (isActivePublished) {
            publishVersion(3, "risk");
        }
        activateVersion(3, "risk");
        publishVersion(1, "risk");

        ScorerChanges.restoreScorers(newCluster, state);

        assertThat(newCluster.getScorerDigest()).isEqualTo(3);
    }

    @Test
    void refusesInvalidChanges() {
        assertThatThrownBy(() -> removeVersion(1)).hasMessageContaining("is active");
        assertThatThrownBy(() -> removeVersion(2)).hasMessageContaining("do not keep");
        assertThatThrownBy(() -> publishVersion(2, "image", "risk")).hasMessageContaining("at the end");
        publishVersion(2, "risk", "image");
        assertThatThrownBy(() -> activateVersion(2, "risk")).hasMessageContaining("published with other scorers");
    }

    @Test
    void limitsThePublishedVersions() {
        for (int index = 0; index < Limits.MAX_PUBLISHED_SCORER_VERSION_COUNT; index++) {
            publishVersion(10 + index, "risk");
        }
        publishVersion(10, "risk");

        assertThatThrownBy(() -> publishVersion(2, "risk")).hasMessageContaining("shunt scorers remove");
        assertThat(listKeptDigests()).hasSize(1 + Limits.MAX_PUBLISHED_SCORER_VERSION_COUNT);
    }

    @Test
    void aSecondOperatorConfirmsEachVersionThatTheWorkersWouldLoadOrActivate() {
        state = state.toBuilder().setRequireSecondOperator(true).build();
        ClusterState initial = state;

        publishVersion(2, "risk");
        assertThat(SecondOperator.describeGuardedChange(initial, state))
                .isEqualTo("load scorer_digest=0000000000000002");
        ClusterState published = state;
        activateVersion(2, "risk");
        assertThat(SecondOperator.describeGuardedChange(published, state))
                .isEqualTo("activate scorer_digest=0000000000000002");
        activateVersion(3, "risk");
        assertThat(SecondOperator.describeGuardedChange(published, state))
                .isEqualTo("load scorer_digest=0000000000000003");
    }

    private List<Long> listKeptDigests() {
        return KeptScorerVersions.listVersions(state).stream()
                .map(ScorerVersion::getDigest)
                .toList();
    }

    private void publishVersion(long digest, String... names) {
        applyRequest(CatalogRequest.newBuilder()
                .setPublishScorers(ScorerVersion.newBuilder().setDigest(digest).addAllNames(List.of(names))));
    }

    private void activateVersion(long digest, String... names) {
        applyRequest(CatalogRequest.newBuilder()
                .setActivateScorers(
                        ActivateScorers.newBuilder().setDigest(digest).addAllNames(List.of(names))));
    }

    private void removeVersion(long digest) {
        applyRequest(CatalogRequest.newBuilder().setRemoveScorers(digest));
    }

    private void applyRequest(CatalogRequest.Builder request) {
        state = TopologyChanges.apply(state, request.build());
    }
}
