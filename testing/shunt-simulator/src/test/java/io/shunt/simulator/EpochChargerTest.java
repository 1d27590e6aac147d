package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochChargerTest {
    @ParameterizedTest
    @CsvSource({"FLEET, 100000", "CALIBRATED, 0", "HIGH, 0"})
    void chargesEachEpochOnceForEveryMember(CostProfile costs, long expectedCpuNanos) {
        var loop = new SimulatedEventLoop(new VirtualScheduler(1));
        ClusterState.Builder state = ClusterState.newBuilder()
                .addMembers(Member.newBuilder().setId("first"))
                .addMembers(Member.newBuilder().setId("second"));
        var charger = new EpochCharger(loop, () -> new Topology(state.build()), costs);

        for (long epoch : new long[] {0, 1, 1, 4, 4}) {
            state.setEpoch(epoch);
            charger.chargeNewEpoch();
        }

        assertThat(loop.getConsumedCpuNanos()).isEqualTo(expectedCpuNanos);
    }
}
