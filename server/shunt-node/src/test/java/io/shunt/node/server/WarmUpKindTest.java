package io.shunt.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.NodeRole;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WarmUpKindTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "first start, INTAKE, true, 0, FULL",
        "power failure, INTAKE, false, 0, DEFERRED",
        "power failure, COORDINATOR, false, 0, DEFERRED",
        "loss of most workers, INTAKE, false, 0.5, DEFERRED",
        "loss of most coordinators, COORDINATOR, false, 0.1, QUICK",
        "rolling restart, RULE, false, 0.9, QUICK",
        "rolling restart, COORDINATOR, false, 0.9, FULL",
        "first start, CATALOG, true, 0, FULL",
        "power failure, CATALOG, false, 0, QUICK",
        "replaced disk beside a minority, CATALOG, true, 0.25, QUICK",
        "replaced disk, INTAKE, true, 1, QUICK"
    })
    void selectsTheWarmUp(
            String scenario, NodeRole role, boolean isDiskNew, double livePeerShare, WarmUpKind expected) {
        assertThat(WarmUpKind.select(role, isDiskNew, livePeerShare))
                .as(scenario)
                .isEqualTo(expected);
    }
}
