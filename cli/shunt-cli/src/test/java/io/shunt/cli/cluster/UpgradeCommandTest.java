package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.wire.FleetStatus;
import org.junit.jupiter.api.Test;

class UpgradeCommandTest {
    private final UpgradeCommand.TargetBuild target =
            new UpgradeCommand.TargetBuild("0.6.0+1", new ProtocolVersions(6, 7));

    @Test
    void refusesARollbackAfterTheFinalization() {
        assertThatThrownBy(() -> target.checkCluster(createStatus(8)))
                .hasMessageContaining("cluster_version=8 is finalized");
    }

    @Test
    void refusesToSkipARelease() {
        target.checkCluster(createStatus(6));

        assertThatThrownBy(() -> target.checkCluster(createStatus(5))).hasMessageContaining("one release at a time");
    }

    private static FleetStatus createStatus(int clusterVersion) {
        return FleetStatus.newBuilder().setClusterVersion(clusterVersion).build();
    }
}
