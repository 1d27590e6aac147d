package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.QueryTrace;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An idle coordinator keeps its round trips until the load begins, so they must not include the time to connect. */
final class SlowHandshakeTest {
    @Test
    void firstQueryExpectsAShortRoundTripAfterSlowHandshakes() {
        var cluster = new TestCluster(1, "adaptive", Map.of());
        Cancellable handshakes = cluster.network.hold((_, _, envelope) -> envelope.hasExecution());
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        handshakes.cancel();
        cluster.scheduler.runFor(Duration.ofSeconds(10));

        QueryTrace trace = cluster.await(cluster.screen(TestCluster.createScans(1), 150))
                .getResult()
                .getTrace();

        assertThat(trace.getAttemptsList())
                .isNotEmpty()
                .allSatisfy(attempt -> assertThat(attempt.getEstimatedMs()).isLessThan(10));
    }
}
