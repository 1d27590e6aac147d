package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.protocol.wire.FleetStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollingRestartTest {
    private static final FleetStatus STALE =
            FleetStatus.newBuilder().setTopologyEpoch(4).build();
    private static final FleetStatus CURRENT =
            FleetStatus.newBuilder().setTopologyEpoch(5).build();

    @Test
    void usesNoStatusThatLacksTheLastDrain() throws Exception {
        assertThat(RollingRestart.awaitStatus(List.of(STALE, CURRENT).iterator()::next, 5, Duration.ofMinutes(1)))
                .isEqualTo(CURRENT);
        assertThatThrownBy(() -> RollingRestart.awaitStatus(() -> STALE, 5, Duration.ZERO))
                .hasMessageEndingWith("topology_epoch=4, expected at least 5");
    }
}
