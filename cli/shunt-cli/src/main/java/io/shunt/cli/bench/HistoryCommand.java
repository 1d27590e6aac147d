package io.shunt.cli.bench;

import io.shunt.bench.HistoryBenchmark;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt bench history}. */
@Command(
        name = "history",
        description =
                "Times parcel lookups, recall jobs, the feed and a restart on one replica group with generated tables.")
final class HistoryCommand implements Callable<Integer> {
    /** A week at the benchmark's rate. */
    private static final long MAX_SCAN_COUNT = 240_000_000;

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--scans",
            paramLabel = "N",
            description = "Each million takes about 180 MB in the temporary directory. Default: ${DEFAULT-VALUE}.")
    private long scanCount = 100_000_000;

    @Option(names = "--cgroups", description = "Limits each node to its cores, under the cgroup of this process.")
    private boolean usesCgroups;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (scanCount < 1 || scanCount > MAX_SCAN_COUNT) {
            throw new IllegalArgumentException("--scans=%d, expected 1 to %d".formatted(scanCount, MAX_SCAN_COUNT));
        }
        HistoryBenchmark.run(scanCount, usesCgroups, spec.commandLine().getOut()::println);
        return 0;
    }
}
