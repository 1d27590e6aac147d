package io.shunt.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.NodeRole;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WarmUpKindTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "first start, INTAKE, true, true, FULL",
        "power failure, INTAKE, false, true, DEFERRED",
        "power failure, COORDINATOR, false, true, DEFERRED",
        "rolling restart, RULE, false, false, QUICK",
        "rolling restart, COORDINATOR, false, false, FULL",
        "replaced disk, INTAKE, true, false, QUICK"
    })
    void selectsTheWarmUp(
            String scenario, NodeRole role, boolean isDiskNew, boolean areMostPeersDown, WarmUpKind expected) {
        assertThat(WarmUpKind.select(role, isDiskNew, areMostPeersDown))
                .as(scenario)
                .isEqualTo(expected);
    }
}
