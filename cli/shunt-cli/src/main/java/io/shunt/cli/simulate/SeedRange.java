package io.shunt.cli.simulate;

import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that runs one simulation for each of some consecutive seeds. */
final class SeedRange {
    @Mixin
    private Jobs jobs = new Jobs();

    @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: 1.")
    private long firstSeed = 1;

    @Option(names = "--count", paramLabel = "N", description = "Seeds to run. Default: 1, which is shown in detail.")
    private int seedCount = 1;

    int getCount() {
        return seedCount;
    }

    /** Applies {@code simulate} to each seed, and passes the outcomes in order on the calling thread. */
    <O> void runAll(Function<Long, O> simulate, Consumer<O> onOutcome) {
        if (seedCount < 1) {
            throw new IllegalArgumentException("count=" + seedCount + ", expected at least 1");
        }
        jobs.runAll(LongStream.range(0, seedCount).mapToObj(index -> firstSeed + index), simulate, onOutcome);
    }
}
