package io.shunt.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterSpec;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class LoadWarmUpTest {
    @Test
    void sendsItsWorkloadToAPrivateCluster() throws Exception {
        var nextPort = new AtomicInteger();
        ClusterConfig config =
                new ClusterSpec().createConfig("", _ -> new Address("localhost", nextPort.incrementAndGet()));

        assertThat(LoadWarmUp.run(config, Duration.ofMillis(200))).isPositive();
    }
}
