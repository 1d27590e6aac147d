package io.shunt.cli.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.bench.Stack;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt bench host}. */
@Command(
        name = "host",
        description = "Runs this host's share of a prepared run. Repeat it after a crash to resume on the same data.")
final class HostCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec command;

    @Mixin
    private MachineOptions machineOptions = new MachineOptions();

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIRECTORY",
            description = "A copy of the prepared directory, which is only read.")
    private Path directory = Path.of("");

    @Option(
            names = "--host-index",
            required = true,
            paramLabel = "N",
            description = "This host's position in the host list, from 0.")
    private int hostIndex;

    @Option(
            names = "--start-at",
            required = true,
            paramLabel = "SECONDS",
            description = "The Unix time at which warm-up starts on all hosts.")
    private long startEpochSecond;

    @Option(
            names = "--work-dir",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Gets a subdirectory with the nodes' data and logs.")
    private Path workDirectory = Path.of("");

    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Gets this host's measurements and histories.")
    private Path outputDirectory = Path.of("");

    @Option(
            names = "--linger-s",
            paramLabel = "SECONDS",
            description = "How long the nodes stay up after the run, for the audit. Default: ${DEFAULT-VALUE}.")
    private long lingerSeconds = 30;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var commandLine = requireNonNull(command).commandLine();
        return machineOptions
                .createBenchmark(Stack.SHUNT, commandLine.getErr())
                .runHost(
                        directory,
                        hostIndex,
                        Instant.ofEpochSecond(startEpochSecond),
                        workDirectory,
                        outputDirectory,
                        Duration.ofSeconds(lingerSeconds))
                .map(report -> ReportOutput.printSummary(report, commandLine))
                .orElse(0);
    }
}
