package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.testkit.KnownIssue;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RandomFaultRunTest {
    static LongStream listSeeds() {
        return Stream.of(
                        LongStream.rangeClosed(1, 40),
                        LongStream.range(
                                RandomWorkload.FIRST_GENERATION_SEED, RandomWorkload.FIRST_GENERATION_SEED + 10),
                        LongStream.range(RandomWorkload.FIRST_PROPOSAL_SEED, RandomWorkload.FIRST_PROPOSAL_SEED + 10),
                        LongStream.range(
                                RandomWorkload.FIRST_RECALL_JOB_SEED, RandomWorkload.FIRST_RECALL_JOB_SEED + 8),
                        // Several long sweeps meet on one join worker, which has no time to spare.
                        LongStream.of(6400, 8029, 9394),
                        // Each of these has found a bug.
                        LongStream.of(20000226, 20000479, 160000041, 280003575),
                        LongStream.of(280001075, 280003474, 280003528),
                        LongStream.of(1077, 1827, 5057, 5129, 5183, 6317, 6761, 6841, 7371, 7809),
                        LongStream.of(280000803),
                        LongStream.of(280004750, 280007984),
                        LongStream.of(5000071, 5000148, 5001920, 5002151, 5003295, 5004075, 9104305, 9105344),
                        LongStream.of(280006729),
                        LongStream.range(RandomWorkload.FIRST_EXTENDED_SEED, RandomWorkload.FIRST_EXTENDED_SEED + 10),
                        LongStream.range(RandomWorkload.FIRST_RECALL_SEED, RandomWorkload.FIRST_RECALL_SEED + 10),
                        LongStream.range(
                                RandomWorkload.FIRST_MULTI_LOOP_SEED, RandomWorkload.FIRST_MULTI_LOOP_SEED + 8),
                        LongStream.range(RandomWorkload.FIRST_PLACEMENT_SEED, RandomWorkload.FIRST_PLACEMENT_SEED + 10),
                        LongStream.range(RandomWorkload.FIRST_REUSE_SEED, RandomWorkload.FIRST_REUSE_SEED + 12),
                        LongStream.range(RandomWorkload.FIRST_ON_DEMAND_SEED, RandomWorkload.FIRST_ON_DEMAND_SEED + 10))
                .flatMapToLong(seeds -> seeds);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    @Execution(ExecutionMode.CONCURRENT)
    void keepsPromisesAndRecovers(long seed) {
        RandomFaultRun run = RandomFaultRun.run(seed);
        assertThat(run.failures())
                .as("bin/shunt simulate random-faults --seed %d", seed)
                .isEmpty();
        assertThat(run.excusedMisses()).isEmpty();
        assertThat(run.report().checked().queries()).isPositive();
    }

    /** See journal/bugs/seal-has-one-copy.md and journal/bugs/seal-deadlocks-activation.md. */
    @ParameterizedTest
    @ValueSource(longs = {290000110, 290001797})
    void answersACatalogRequestAfterTheFaultsHaveEnded(long seed) {
        assertThat(RandomFaultRun.run(seed).failures()).isEmpty();
    }

    /** See journal/bugs/sweep-keeps-former-members.md. */
    @Test
    void endsAllWorkAfterTheLastQuery() {
        assertThat(RandomFaultRun.run(290003115).failures()).isEmpty();
    }

    /** See journal/bugs/epoch-restarts-parts.md. */
    @ParameterizedTest
    @ValueSource(longs = {280007411, 290000131})
    void answersLongSweepsThatAreRebasedWhileTheTopologyChanges(long seed) {
        assertThat(RandomFaultRun.run(seed).failures()).isEmpty();
    }

    /** See journal/bugs/steady-clocks-block-feed-reset.md. */
    @ParameterizedTest
    @ValueSource(longs = {530009330, 540001089})
    void confirmsRecordsAfterNodesHaveStartedOnWrongClocks(long seed) {
        assertThat(RandomFaultRun.run(seed).failures()).isEmpty();
    }

    /** Known issue under the {@code hedge} baseline. See journal/bugs/feasible-sweeps-shed.md. */
    @Test
    void answersFeasibleSweepsThatFillALoneWorker() {
        List<String> failures = RandomFaultRun.run(5007721).failures();
        assertThat(failures).allMatch(failure -> failure.contains("missed after the faults ended"));

        KnownIssue.expectFailure(
                "missed after the faults ended", () -> assertThat(failures).isEmpty());
    }
}
