package io.shunt.workload.report;

import static io.shunt.workload.TestWorkloads.MILLISECOND;
import static io.shunt.workload.TestWorkloads.SECOND;
import static io.shunt.workload.TestWorkloads.createGenerator;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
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
        assertThat(findMisses(override, false, createScreen(1_000, maxRowCount - 1)))
                .isEmpty();
        assertThat(findMisses(override, false, createScreen(1_000, maxRowCount + 1)))
                .hasSize(1);
    }

    @Test
    void dropsOneLargeQueryInsteadOfSeveralSmallOnes() {
        Query.Screen large = createScreen(1_000, 700);
        assertThat(findMisses(
                        "faults=[]",
                        false,
                        createScreen(1_002, 200),
                        createScreen(1_001, 200),
                        large,
                        createScreen(1_060, 700)))
                .containsExactly(large);
    }

    @Test
    void chargesARowOnceWithReuse() {
        Query.Screen first = createScreen(1_000, 700);
        var resend = new Query.Screen(0, first.scheduledNanos(), first.deadlineNanos(), 0, 700, true);

        assertThat(findMisses("faults=[]", false, first, resend)).hasSize(1);
        assertThat(findMisses("faults=[]", true, first, resend)).isEmpty();
    }

    private static List<Query> findMisses(String override, boolean reusesResults, Query.Screen... screens) {
        ScanGenerator generator =
                createGenerator("cluster.cpu_limit={'intake': 0.25, 'rule': 0.5, 'mixed': 0.5}", override);
        var floor = new MissFloor(generator.getWorkload(), SECOND, reusesResults);
        for (Query.Screen screen : screens) {
            var rows = new RowCosts();
            screen.getScanIds(generator).forEach(scanId -> rows.addScan(generator, scanId));
            floor.add(new Outcome(screen, 0, null, rows, new RowCosts()));
        }
        return floor.findMisses();
    }

    private static Query.Screen createScreen(long atMillis, int rowCount) {
        return new Query.Screen(0, atMillis * MILLISECOND, 100 * MILLISECOND, 0, rowCount, false);
    }
}
