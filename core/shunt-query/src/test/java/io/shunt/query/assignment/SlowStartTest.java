package io.shunt.query.assignment;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import org.junit.jupiter.api.Test;

class SlowStartTest {
    private final SlowStart slowStart = new SlowStart();

    @Test
    void lowersTheDeferredShareFromTheFirstPinAndMoreSlowlyWhileBusy() {
        assertThat(slowStart.updateDeferredShare(null, 0, 0)).isEqualTo(1);
        assertThat(slowStart.updateDeferredShare(createPin(3), 0, SECONDS.toNanos(10)))
                .isEqualTo(1);
        assertThat(slowStart.updateDeferredShare(createPin(3), 0.3, SECONDS.toNanos(12)))
                .isEqualTo(0.5);
        assertThat(slowStart.updateDeferredShare(createPin(3), 0.9, SECONDS.toNanos(20)))
                .isEqualTo(0.25);
        assertThat(slowStart.updateDeferredShare(createPin(3), 0.3, SECONDS.toNanos(22)))
                .isZero();
    }

    @Test
    void defersNothingInANewCluster() {
        assertThat(slowStart.updateDeferredShare(createPin(0), 0, 0)).isZero();
        assertThat(slowStart.updateDeferredShare(createPin(1), 0, 1)).isZero();
    }

    private static Pin createPin(long ruleVersion) {
        return new Pin(ruleVersion, ByteString.EMPTY, 0, new Topology(ClusterState.getDefaultInstance()));
    }
}
