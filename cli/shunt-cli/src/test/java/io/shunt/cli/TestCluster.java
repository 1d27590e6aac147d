package io.shunt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.FaultControl;
import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.LocalCluster;
import io.shunt.launcher.TemporaryCluster;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.server.NodeMain;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A cluster of real processes that the cases of one test class share. It starts with no rule version.
 *
 * <pre>{@code
 * @RegisterExtension
 * static final TestCluster CLUSTER = new TestCluster(TestCluster.createSmallSpec());
 * }</pre>
 */
public final class TestCluster implements BeforeAllCallback, AfterAllCallback {
    /** Generous enough for a loaded machine with 2 cores. */
    public static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Nodes ignore {@link #getFaults}, as they do in production. */
    public static final LaunchOptions WITHOUT_FAULTS = createLaunchOptions(_ -> List.of());

    public static final Rule IVORY_RULE = new Rule(
            "ivory", Action.BLOCK, "", Conditions.builder().keyword("ivory").build());

    private static final Duration READY_TIMEOUT = Duration.ofMinutes(4);

    private final ClusterSpec spec;
    private final LaunchOptions options;
    private TemporaryCluster cluster;
    private LocalCluster processes;
    private ShuntClient client;

    /** The outcome of a command. */
    public record CommandResult(int exitCode, String output, String errors) {}

    /** Creates a cluster whose nodes obey {@link #getFaults}. */
    public TestCluster(ClusterSpec spec) {
        this(spec, LaunchOptions.ATTACHED_WITH_FAULTS);
    }

    public TestCluster(ClusterSpec spec, LaunchOptions options) {
        this.spec = spec;
        this.options = options;
    }

    /** Returns the smallest cluster that works: {@code intake-0}, {@code rule-0}, {@code coordinator-0}, {@code catalog-0}. */
    public static ClusterSpec createSmallSpec() {
        return new ClusterSpec().setNodeCounts(1, 1, 0, 1, 1);
    }

    /** Returns options like {@link #WITHOUT_FAULTS} that put {@code commandPrefix} before each node's command. */
    public static LaunchOptions createLaunchOptions(Function<MemberConfig, List<String>> commandPrefix) {
        return new LaunchOptions(/* detached= */ false, /* faultsEnabled= */ false, NodeMain.class, commandPrefix);
    }

    /** Upserts {@code rules}, and returns the acknowledged version. */
    public static long publishRules(ShuntClient client, List<Rule> rules) {
        return client.changeRules(RuleChange.of(rules, List.of()), TIMEOUT).join();
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
        cluster = new TemporaryCluster(spec, options);
        processes = cluster.getProcesses();
        ClusterDirectory directory = cluster.getDirectory();
        start(directory.getNodeIds().toArray(String[]::new));
        client = directory.connectClient();
    }

    /** Ends the processes, and keeps a copy of their logs in {@code target/cluster-logs}. */
    @Override
    public void afterAll(ExtensionContext context) throws IOException, InterruptedException {
        if (client != null) {
            client.close();
        }
        processes.kill(ClusterDirectory.open(getDirectory().getRoot()).getNodeIds());

        Path logCopies = Files.createDirectories(
                Path.of("target", "cluster-logs", context.getRequiredTestClass().getSimpleName()));
        try (Stream<Path> logs = Files.list(getDirectory().getRoot().resolve("logs"))) {
            for (Path log : logs.toList()) {
                Files.copy(log, logCopies.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
        cluster.close();
    }

    /** Starts the nodes that are stopped, and waits until all are ready. */
    public void start(String... nodeIds) throws IOException, InterruptedException {
        processes.start(List.of(nodeIds));
        processes.awaitReady(List.of(nodeIds), READY_TIMEOUT);
    }

    /** Returns a client whose token has every role. */
    public ShuntClient getClient() {
        return client;
    }

    public LocalCluster getProcesses() {
        return processes;
    }

    public ClusterDirectory getDirectory() {
        return processes.getDirectory();
    }

    public FaultControl getFaults() {
        return new FaultControl(getDirectory());
    }

    /** Runs a command in this JVM, with {@code --dir} of this cluster added. */
    public CommandResult run(String... arguments) {
        return runCommand(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--dir", getDirectory().getRoot().toString()))
                .toArray(String[]::new));
    }

    /** Repeats {@code assertion} until it passes. Status and traces omit a node that takes over a second to report. */
    public static void waitUntilAsserted(ThrowingRunnable assertion) {
        Awaitility.await()
                .atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(100))
                .pollInSameThread()
                .untilAsserted(assertion);
    }

    /** Prepares a command that runs from the packaged jar, in a process of its own. */
    public static ProcessBuilder createCommandProcess(String... arguments) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Stream<String> command = Stream.of(
                java,
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-jar",
                System.getProperty("shunt.classpath"));
        return new ProcessBuilder(Stream.concat(command, Stream.of(arguments)).toArray(String[]::new));
    }

    /** Runs a command whose nodes get an invalid JVM flag, and asserts that it fails with that and {@code expectedError}. */
    public static void assertReportsInvalidJvmFlag(String expectedError, String... arguments)
            throws IOException, InterruptedException {
        ProcessBuilder command = createCommandProcess(arguments);
        command.environment().put("SHUNT_NODE_JAVA_OPTS", "-XX:+NoSuchFlag");
        Process process = command.start();
        assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).contains(expectedError, "NoSuchFlag");
        assertThat(process.waitFor()).isOne();
    }

    /** Runs a command in this JVM, and captures what it prints through picocli's writers. */
    public static CommandResult runCommand(String... arguments) {
        var output = new StringWriter();
        var errors = new StringWriter();
        int exitCode = ShuntCommand.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
        return new CommandResult(exitCode, output.toString(), errors.toString());
    }
}
