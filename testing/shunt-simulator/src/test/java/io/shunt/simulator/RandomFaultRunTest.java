package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RandomFaultRunTest {
    static LongStream listSeeds() {
        return Stream.of(
                        LongStream.rangeClosed(1, 40),
                        // Several long sweeps meet on one join worker, which has no time to spare.
                        LongStream.of(6400, 8029, 9394),
                        LongStream.range(RandomWorkload.FIRST_EXTENDED_SEED, RandomWorkload.FIRST_EXTENDED_SEED + 10),
                        LongStream.range(RandomWorkload.FIRST_RECALL_SEED, RandomWorkload.FIRST_RECALL_SEED + 10),
                        LongStream.range(
                                RandomWorkload.FIRST_MULTI_LOOP_SEED, RandomWorkload.FIRST_MULTI_LOOP_SEED + 8))
                .flatMapToLong(seeds -> seeds);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsPromisesAndRecovers(long seed) {
        RandomFaultRun run = RandomFaultRun.run(seed);
        assertThat(run.failures())
                .as("bin/shunt simulate random-faults --seed %d", seed)
                .isEmpty();
        assertThat(run.report().checked().queries()).isPositive();
    }
}
