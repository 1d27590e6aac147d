package io.shunt.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.ClusterState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureGateTest {
    /** Epoch 0 is a cluster file, and cluster version 0 is the state of 0.3.0. */
    @ParameterizedTest
    @CsvSource({"1, 0, false", "1, 6, false", "1, 7, true", "0, 7, false"})
    void opensOnceTheCatalogHasItsClusterVersion(long epoch, int clusterVersion, boolean isExpectedOpen) {
        assertThat(FeatureGate.V0_6.isOpen(createState(epoch, clusterVersion))).isEqualTo(isExpectedOpen);
    }

    @Test
    void refusalNamesTheFeatureAndTheCommand() {
        assertThatThrownBy(() -> FeatureGate.V0_6.requireOpen(createState(1, ProtocolVersions.V0_5), "a proposal"))
                .isInstanceOfSatisfying(
                        ShuntException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.VERSION_CONFLICT))
                .hasMessageContainingAll("a proposal needs cluster_version=7", "shunt cluster finalize-upgrade");
    }

    private static ClusterState createState(long epoch, int clusterVersion) {
        return ClusterState.newBuilder()
                .setEpoch(epoch)
                .setClusterVersion(clusterVersion)
                .build();
    }
}
