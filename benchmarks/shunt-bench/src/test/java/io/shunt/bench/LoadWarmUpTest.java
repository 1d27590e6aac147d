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
    void sendsQueriesAndRuleChangesToAPrivateCluster() throws Exception {
        var nextPort = new AtomicInteger();
        ClusterConfig config =
                new ClusterSpec().createConfig("", _ -> new Address("localhost", nextPort.incrementAndGet()));

        LoadWarmUp.Counts counts = LoadWarmUp.run(config, Duration.ofSeconds(2));

        assertThat(counts.queryCount()).isPositive();
        assertThat(counts.changeCount()).isPositive();
    }
}
