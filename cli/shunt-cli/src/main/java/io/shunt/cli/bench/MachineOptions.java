package io.shunt.cli.bench;

import io.shunt.bench.Benchmark;
import io.shunt.bench.Stack;
import io.shunt.cli.TextTable;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that depend on the machine that runs nodes. */
final class MachineOptions {
    @Option(
            names = "--cgroup-parent",
            paramLabel = "DIRECTORY",
            description = "The cgroup under which the nodes' cgroups are created. Default: that of this process.")
    private @Nullable Path cgroupParent;

    Benchmark createBenchmark(Stack stack, PrintWriter progress) {
        return new Benchmark(stack, cgroupParent, line -> progress.println(TextTable.escapeText(line)));
    }
}
