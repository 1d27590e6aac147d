package io.shunt.cli.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.bench.Benchmark;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt bench merge}. */
@Command(name = "merge", description = "Checks the output of a run's hosts, and writes its report.")
final class MergeCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec command;

    @Option(
            names = "--report",
            required = true,
            paramLabel = "FILE",
            description = "Where to write the report as JSON.")
    private Path reportFile = Path.of("");

    @Parameters(
            arity = "1..*",
            paramLabel = "DIRECTORY",
            description = "Holds the hosts' output directories, at any depth.")
    private List<Path> directories = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        ReportOutput.prepareFile(reportFile);
        Report report = Benchmark.merge(directories);
        Json.write(reportFile, report);
        return ReportOutput.printSummary(report, requireNonNull(command).commandLine());
    }
}
