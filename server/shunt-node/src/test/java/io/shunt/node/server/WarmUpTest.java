package io.shunt.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.client.ShuntClient;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterSpec;
import io.shunt.protocol.wire.NodeRole;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WarmUpTest {
    private static final int QUERIES_PER_ROUND = 9;

    /** A node ignores a failed step, so only this test notices one. */
    @ParameterizedTest
    @CsvSource({"COORDINATOR, true, 20", "INTAKE, false, 1", "RULE, true, 1"})
    void answersEveryQueryAndStep(NodeRole role, boolean usesTls, int roundCount) throws Exception {
        try (var _ = LogConfigurator.muteLog();
                var cluster = new WarmUpCluster(role, /* enablesFaults= */ !usesTls);
                ShuntClient client = WarmUp.connectClient(cluster.start(createConfig(usesTls)))) {
            var warmUp = new WarmUp(role, cluster, client);

            assertThat(warmUp.runRounds(roundCount, () -> false)).isEqualTo(roundCount * QUERIES_PER_ROUND);
            assertThat(warmUp.getFailureCount()).isZero();
        }
    }

    @Test
    void continuesAfterAFailedStep() throws Exception {
        try (var _ = LogConfigurator.muteLog();
                var cluster = new WarmUpCluster(NodeRole.RULE, /* enablesFaults= */ false);
                ShuntClient client = WarmUp.connectClient(cluster.start(createConfig(/* usesTls= */ false)))) {
            var warmUp = new WarmUp(NodeRole.RULE, cluster, client);
            warmUp.runRounds(1, () -> false);

            // The change of the group is now based on an earlier epoch.
            assertThat(warmUp.runRounds(3, () -> false)).isEqualTo(3 * QUERIES_PER_ROUND);
            assertThat(warmUp.getFailureCount()).isPositive();
        }
    }

    private static ClusterConfig createConfig(boolean usesTls) {
        var nextPort = new AtomicInteger();
        return new ClusterSpec()
                .setTls(usesTls)
                .createConfig("", _ -> new Address("localhost", nextPort.incrementAndGet()));
    }
}
