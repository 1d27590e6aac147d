package io.shunt.cli.simulate;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Runs simulations in parallel. */
final class Jobs {
    private static final int QUEUED_RUNS_PER_JOB = 8;

    @Option(names = "--jobs", paramLabel = "N", description = "Runs at once. Default: the processors, at most 8.")
    private int jobCount = Math.min(8, Runtime.getRuntime().availableProcessors());

    /** Applies {@code simulate} to each input, and passes the outcomes in order on the calling thread. */
    <I, O> void runAll(Stream<I> inputs, Function<I, O> simulate, Consumer<O> onOutcome) {
        if (jobCount < 1) {
            throw new IllegalArgumentException("jobs=" + jobCount + ", expected at least 1");
        }
        // While one thread initializes SLF4J, the others get a substitute that accepts no filter.
        var _ = LoggerFactory.getILoggerFactory();
        try (ExecutorService pool = Executors.newFixedThreadPool(jobCount)) {
            Deque<CompletableFuture<O>> pending = new ArrayDeque<>();
            inputs.forEachOrdered(input -> {
                pending.add(CompletableFuture.supplyAsync(() -> simulate.apply(input), pool));
                if (pending.size() > QUEUED_RUNS_PER_JOB * jobCount) {
                    onOutcome.accept(pending.remove().join());
                }
            });
            pending.forEach(outcome -> onOutcome.accept(outcome.join()));
        }
    }
}
