package io.shunt.query.execution.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.ScoreRanges;
import io.shunt.protocol.wire.TaskOutput;
import org.junit.jupiter.api.Test;

class RowResultsTest {
    @Test
    void scoreRangesAreUnknownIfTheWorkerReportsNone() {
        TaskOutput.Builder output = TaskOutput.newBuilder().setJoinedRowCount(1);

        assertThat(new RowResults(output.build(), 0).findScoreRanges(0)).isNull();
        assertThat(new RowResults(output.setHasScoreRanges(true).build(), 0).findScoreRanges(0))
                .isEqualTo(ScoreRanges.UNBOUNDED);
    }
}
