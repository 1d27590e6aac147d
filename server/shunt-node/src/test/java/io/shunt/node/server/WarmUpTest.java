package io.shunt.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterSpec;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WarmUpTest {
    /** A node ignores a failed warm-up, so only this test notices one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersEveryQueryOfARound(boolean usesTls) throws Exception {
        var nextPort = new AtomicInteger();
        ClusterConfig config = new ClusterSpec()
                .setTls(usesTls)
                .createConfig("", _ -> new Address("localhost", nextPort.incrementAndGet()));

        assertThat(WarmUp.run(config, 1)).isEqualTo(9);
    }
}
