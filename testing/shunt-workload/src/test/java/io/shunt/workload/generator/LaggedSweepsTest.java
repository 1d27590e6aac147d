package io.shunt.workload.generator;

import static io.shunt.workload.TestWorkloads.MILLISECOND;
import static io.shunt.workload.TestWorkloads.SECOND;
import static io.shunt.workload.TestWorkloads.createGenerator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.junit.jupiter.api.Test;

class LaggedSweepsTest {
    @Test
    void readsASmallShareOfTheOlderScans() {
        List<Query.Sweep> sweeps = LaggedSweeps.createSweeps(
                createGenerator("faults=[{'kind': 'pause', 'target': {}, 'at_s': 1, 'for_s': 1}]"));

        long stationNanos = sweeps.stream()
                .mapToLong(sweep -> sweep.stationIndexes().cardinality() * (sweep.toNanos() - sweep.fromNanos()))
                .sum();
        assertThat(stationNanos / (8 * 20e9)).isCloseTo(LaggedSweeps.SCAN_SHARE, withinPercentage(2));
        assertThat(sweeps)
                .allMatch(sweep -> sweep.fromNanos() >= -2 * SECOND
                        && sweep.scheduledNanos() - sweep.toNanos() >= 500 * MILLISECOND);
    }

    @Test
    void addsNoLoadWithoutFaults() {
        assertThat(LaggedSweeps.createSweeps(createGenerator())).isEmpty();
    }
}
