package io.shunt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.ShuntException;
import io.shunt.cli.bench.BenchCommand;
import io.shunt.cli.bench.CapacityCommand;
import io.shunt.cli.bench.ReportCommand;
import io.shunt.cli.cluster.AuditCommand;
import io.shunt.cli.cluster.CatalogCommand;
import io.shunt.cli.cluster.ClusterCommand;
import io.shunt.cli.cluster.NodeCommand;
import io.shunt.cli.cluster.ScorersCommand;
import io.shunt.cli.cluster.StationCommand;
import io.shunt.cli.cluster.TokenCommand;
import io.shunt.cli.demo.DemoCommand;
import io.shunt.cli.history.ParcelCommand;
import io.shunt.cli.query.GatewayCommand;
import io.shunt.cli.query.RecallCommand;
import io.shunt.cli.query.RecallsCommand;
import io.shunt.cli.query.ScreenCommand;
import io.shunt.cli.query.StatusCommand;
import io.shunt.cli.query.SweepCommand;
import io.shunt.cli.rules.DecisionsCommand;
import io.shunt.cli.rules.RulesCommand;
import io.shunt.cli.simulate.SimulateCommand;
import io.shunt.transport.HostResolver;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code shunt} command. A failure exits with status 1, a usage error with 2, and both print their cause. */
@Command(
        name = "shunt",
        description = "Screens parcel scans against a versioned rule catalog, within a deadline.",
        mixinStandardHelpOptions = true,
        versionProvider = ShuntCommand.VersionProvider.class,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT)
public final class ShuntCommand {
    /** In the order of the help text. */
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            // One class on each line.
            DemoCommand.class,
            ClusterCommand.class,
            RulesCommand.class,
            DecisionsCommand.class,
            ParcelCommand.class,
            StatusCommand.class,
            ScreenCommand.class,
            SweepCommand.class,
            RecallCommand.class,
            RecallsCommand.class,
            GatewayCommand.class,
            NodeCommand.class,
            StationCommand.class,
            TokenCommand.class,
            AuditCommand.class,
            ScorersCommand.class,
            CatalogCommand.class,
            BenchCommand.class,
            CapacityCommand.class,
            ReportCommand.class,
            SimulateCommand.class,
            CommandLine.HelpCommand.class);

    private ShuntCommand() {}

    public static void main(String[] arguments) {
        HostResolver.configureJvmCache();
        // UTF-8 in any locale, so that no character of a scan or rule is printed as a question mark.
        CommandLine commandLine = createCommandLine(arguments)
                .setOut(new PrintWriter(new EscapingWriter(new PrintWriter(System.out, false, UTF_8)), true))
                .setErr(new PrintWriter(System.err, true, UTF_8));
        for (int index = 0; index < arguments.length; index++) {
            // The JVM puts this character for each byte that it cannot decode. A search for the result would find
            // nothing.
            if (arguments[index].contains("\uFFFD")) {
                commandLine
                        .getErr()
                        .printf(
                                "shunt: argument %d is not valid %s; set LC_ALL to an installed locale with your terminal's encoding%n",
                                index + 1, System.getProperty("native.encoding"));
                System.exit(CommandLine.ExitCode.USAGE);
            }
        }
        int exitCode = commandLine.execute(arguments);
        if (commandLine.getOut().checkError() && exitCode == 0) {
            commandLine.getErr().println("shunt: cannot write to standard output; the output is incomplete");
            exitCode = 1;
        }
        System.exit(exitCode);
    }

    /** Builds the parser for these arguments. It omits the other subcommands, whose reflection would slow start-up. */
    public static CommandLine createCommandLine(String... arguments) {
        String name = arguments.length == 0 || arguments[0].equals("help") ? "" : arguments[0];
        List<Class<?>> selected = SUBCOMMANDS.stream()
                .filter(type -> type.getAnnotation(Command.class).name().equals(name))
                .toList();
        var commandLine = new CommandLine(new ShuntCommand());
        (selected.isEmpty() ? SUBCOMMANDS : selected).forEach(commandLine::addSubcommand);
        return configure(commandLine);
    }

    /** Sets how the commands parse values and print failures. */
    public static CommandLine configure(CommandLine commandLine) {
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((failure, failed, _) -> {
                    ("shunt: " + describeFailure(failure))
                            .lines()
                            .map(TextTable::escapeText)
                            .forEach(failed.getErr()::println);
                    return failure instanceof UsageException ? CommandLine.ExitCode.USAGE : 1;
                });
    }

    /** Returns the message of an expected failure, and rethrows any other, for which picocli prints a stack trace. */
    private static String describeFailure(Exception failure) throws Exception {
        boolean isWrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException;
        if (isWrapper && failure.getCause() instanceof Exception cause) {
            return describeFailure(cause);
        }
        return switch (failure) {
            case ShuntException refusal -> refusal.getCode() + ": " + refusal.getMessage();
            case NoSuchFileException missing -> missing.getMessage() + ": no such file or directory";
            case AccessDeniedException denied -> denied.getMessage() + ": permission denied";
            case IOException _, IllegalArgumentException _, TimeoutException _ -> String.valueOf(failure.getMessage());
            default -> throw failure;
        };
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"shunt " + ShuntCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
