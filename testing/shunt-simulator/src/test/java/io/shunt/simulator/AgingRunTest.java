package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.testkit.KnownIssue;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AgingRunTest {
    /** See journal/bugs/expiry-gap-starts-after-delayed-record.md. */
    @Test
    void expiryGapCoversARecordThatWaitedInItsSpool() {
        assertThat(RandomFaultRun.run(400_000_012).failures()).isEmpty();
    }

    /** See journal/bugs/missed-change-and-two-deaths.md. */
    @Test
    void servesAfterAMissedChangeAndTwoDeaths() {
        List<String> failures = RandomFaultRun.run(410_000_099).failures();

        KnownIssue.expectFailure(
                "1 of 3 peers have answered", () -> assertThat(failures).isEmpty());
    }

    @Test
    void keepsPromisesWhileNodesWriteTablesScrubAndPurge() {
        List<RandomFaultRun> runs = LongStream.range(AgingRun.FIRST_SEED, AgingRun.FIRST_SEED + 4)
                .mapToObj(RandomFaultRun::run)
                .toList();

        assertThat(runs)
                .allSatisfy(run -> assertThat(run.failures())
                        .as("bin/shunt simulate random-faults --seed %d", run.seed())
                        .isEmpty());
        for (String name : List.of(
                "checked rows",
                "nodes that purged",
                "metric storage_tables_written_total",
                "metric storage_scrubbed_bytes_total")) {
            assertThat(runs).as(name).anyMatch(run -> run.totals().get(name) > 0);
        }
    }
}
