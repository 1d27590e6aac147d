package io.shunt.cli.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.bench.Installation;
import io.shunt.bench.Stack;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code shunt bench}. */
@Command(
        name = "bench",
        description = "Runs a workload on real processes and checks every answer. Exits with 1 after a violation.",
        subcommands = {
            PrepareCommand.class,
            HostCommand.class,
            MergeCommand.class,
            NodeCommandsCommand.class,
            HistoryCommand.class
        })
public final class BenchCommand implements Callable<Integer> {
    private final Stack stack;

    @Spec
    private @Nullable CommandSpec command;

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    private PlanOptions planOptions = new PlanOptions();

    @Mixin
    private MachineOptions machineOptions = new MachineOptions();

    @Option(names = "--report", paramLabel = "FILE", description = "Where to write the report as JSON.")
    private @Nullable Path reportFile;

    @Option(
            names = "--keep",
            paramLabel = "DIRECTORY",
            description = "Runs the cluster in this new directory, and keeps its data, logs and histories.")
    private @Nullable Path keptDirectory;

    @Option(
            names = "--upgrade-to",
            paramLabel = "DIRECTORY",
            description =
                    "The next release's archive or checkout. The nodes are upgraded, rolled back and upgraded again.")
    private @Nullable Path nextReleaseDirectory;

    @Option(
            names = "--check-decisions",
            description = "After the run, compares every delivered verdict with the decision feed.")
    private boolean checksDecisions;

    public BenchCommand() {
        this(Stack.SHUNT);
    }

    public BenchCommand(Stack stack) {
        this.stack = stack;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        var commandLine = requireNonNull(command).commandLine();

        if (reportFile == null) {
            throw new ParameterException(commandLine, "Missing required option: '--report=FILE'");
        }
        ReportOutput.prepareFile(reportFile);
        Report report = planOptions.runLocally(
                stack,
                workloadOptions,
                machineOptions.createBenchmark(stack, commandLine.getErr()),
                keptDirectory,
                nextReleaseDirectory == null ? null : new Installation(nextReleaseDirectory),
                checksDecisions);
        Json.write(reportFile, report);
        int exitCode = ReportOutput.printSummary(report, commandLine);
        if (nextReleaseDirectory != null) {
            commandLine
                    .getOut()
                    .append(UpgradeTable.format(report.faults(), report.series()))
                    .flush();
        }
        return exitCode;
    }
}
