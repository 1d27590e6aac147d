package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.workload.report.Report;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LivenessVerdictTest {
    @ParameterizedTest
    @CsvSource({
        "lookback, DEADLINE_EXCEEDED, 1.01, 1, 1, 0",
        "lookback, OVERLOADED,        1.2,  1, 1, 0",
        "lookback, OVERLOADED,        1.2,  2, 1, 1",
        "lookback, DEADLINE_EXCEEDED, 1.00, 1, 0, 1",
        "lookback, OVERLOADED,        0.5,  1, 0, 1",
        "lookback, INPUT_UNAVAILABLE, 1.2,  1, 0, 1",
        "lookback, LATE,              1.2,  1, 0, 1",
        "sweep,    OVERLOADED,        1.2,  1, 0, 1",
        "belt,     DEADLINE_EXCEEDED, 1.2,  1, 0, 1"
    })
    void excusesOnlyListedLookbackMissesInOverload(
            String queryClass, String code, double joinLoad, long missCount, int excusedCount, int failureCount) {
        var miss = Report.Miss.createUntraced(12.5, queryClass, 2_000, 2_000, 0, "", code, "", "");

        LivenessVerdict verdict = LivenessVerdict.judgeMisses(missCount, List.of(miss), _ -> joinLoad);

        assertThat(verdict.excusedMisses()).hasSize(excusedCount);
        assertThat(verdict.failures()).hasSize(failureCount);
    }

    @ParameterizedTest
    @CsvSource({"12.9, 1", "13.1, 2"})
    void excusesOneOfSeveralInfeasibleMissesThatOverlap(double atS, int excusedCount) {
        var first = Report.Miss.createUntraced(12, "lookback", 1_000, 1_000, 0, "", "OVERLOADED", "", "");
        var second = Report.Miss.createUntraced(atS, "lookback", 1_000, 1_000, 0, "", "OVERLOADED", "", "");

        LivenessVerdict verdict = LivenessVerdict.judgeMisses(2, List.of(first, second), _ -> 1.1);

        assertThat(verdict.excusedMisses()).hasSize(excusedCount);
        assertThat(verdict.failures()).hasSize(2 - excusedCount);
    }

    @ParameterizedTest
    @ValueSource(doubles = {12.9, 13.1})
    void excusesNoFeasibleMissBesideAnInfeasibleOne(double atS) {
        var infeasible = Report.Miss.createUntraced(12, "lookback", 1_000, 1_000, 0, "", "OVERLOADED", "", "");
        var other = Report.Miss.createUntraced(atS, "lookback", 1_000, 1_000, 0, "", "OVERLOADED", "", "");

        LivenessVerdict verdict =
                LivenessVerdict.judgeMisses(2, List.of(infeasible, other), miss -> miss.equals(infeasible) ? 1.1 : 0.8);

        assertThat(verdict.excusedMisses()).hasSize(1);
        assertThat(verdict.failures()).hasSize(1);
    }
}
