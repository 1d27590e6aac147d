package io.shunt.workload.report;

import static io.shunt.workload.TestWorkloads.MILLISECOND;
import static io.shunt.workload.TestWorkloads.SECOND;
import static io.shunt.workload.TestWorkloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.workload.generator.Query;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The join workers have 3 cores, which join 750 rows in a deadline of 100 ms. */
class MissFloorTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            faults=[]                                                                          | 750
            faults=[{'kind': 'pause', 'target': {'role': 'rule'}, 'at_s': 1.05}]               | 500
            faults=[{'kind': 'partition', 'target': {'role': 'rule'}, 'at_s': 0}]              | 250
            faults=[{'kind': 'slow_cpu', 'factor': 2, 'target': {'role': 'mixed'}, 'at_s': 0}] | 625
            cost.score_us=1600                                                                 | 250
            """)
    void missesAQueryOnlyBeyondTheCpuOfItsBottleneck(String override, int maxRowCount) {
        assertThat(findMisses(override, createOutcome(1_000, maxRowCount - 1))).isEmpty();
        assertThat(findMisses(override, createOutcome(1_000, maxRowCount + 1))).hasSize(1);
    }

    @Test
    void dropsOneLargeQueryInsteadOfSeveralSmallOnes() {
        Outcome large = createOutcome(1_000, 700);

        assertThat(findMisses(
                        "faults=[]",
                        createOutcome(1_002, 200),
                        createOutcome(1_001, 200),
                        large,
                        createOutcome(1_060, 700)))
                .containsExactly(large.query());
    }

    private static List<Query> findMisses(String override, Outcome... outcomes) {
        var floor = new MissFloor(
                createWorkload("cluster.cpu_limit={'intake': 0.25, 'rule': 0.5, 'mixed': 0.5}", override), SECOND);
        List.of(outcomes).forEach(floor::add);
        return floor.findMisses();
    }

    private static Outcome createOutcome(long atMillis, int rowCount) {
        return new Outcome(
                new Query.Screen(0, atMillis * MILLISECOND, 100 * MILLISECOND, 0, rowCount, false),
                0,
                null,
                rowCount,
                rowCount);
    }
}
