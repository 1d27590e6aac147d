package io.shunt.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterSpec;
import io.shunt.protocol.wire.NodeRole;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WarmUpTest {
    /** A node ignores a failed warm-up, so only this test notices one. */
    @ParameterizedTest
    @CsvSource({"COORDINATOR, true", "INTAKE, false", "RULE, true"})
    void answersEveryQueryOfARound(NodeRole role, boolean usesTls) throws Exception {
        var nextPort = new AtomicInteger();
        ClusterConfig config = new ClusterSpec()
                .setTls(usesTls)
                .createConfig("", _ -> new Address("localhost", nextPort.incrementAndGet()));

        assertThat(WarmUp.run(config, role, /* enablesFaults= */ !usesTls, 1, () -> false))
                .isEqualTo(9);
    }
}
