package io.shunt.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.Explanation;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.cli.query.TimelineRenderer;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.TemporaryCluster;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadClusters;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.RuleGenerator;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code shunt demo}. */
@Command(
        name = "demo",
        description =
                "Starts a small cluster, screens parcels while it disturbs nodes and changes rules, and cleans up.")
public final class DemoCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload workload = readWorkload();
        try (TemporaryCluster cluster =
                new TemporaryCluster(WorkloadClusters.createSpec(workload), LaunchOptions.ATTACHED_WITH_FAULTS)) {
            ClusterDirectory directory = cluster.getDirectory();
            List<String> nodeIds = directory.getNodeIds();
            print("@|bold Starting %d processes:|@ %s", nodeIds.size(), String.join(" ", nodeIds));
            print("Each warms up first. After a build, a class cache is recorded too, so 2 cores need up to a minute.");
            long startNanos = System.nanoTime();
            cluster.getProcesses().start(nodeIds);
            cluster.getProcesses().awaitReady(nodeIds, TIMEOUT);
            print("Warm and ready after %.1f s.", (System.nanoTime() - startNanos) / 1e9);
            try (ShuntClient client = directory.connectClient()) {
                List<Rule> rules = new RuleGenerator(workload.seed())
                        .createRules(workload.rules().count());
                startNanos = System.nanoTime();
                long version = client.changeRules(RuleChange.of(rules, List.of()), TIMEOUT)
                        .join();
                print(
                        "Published %,d rules as version %d in %.1f s.",
                        rules.size(), version, (System.nanoTime() - startNanos) / 1e9);
                showTraffic(workload, client, new DemoScript(cluster.getProcesses(), client));
            }
        }
        print(
                "%nEvery process has ended, and the data is deleted. For a cluster that stays up: @|bold shunt cluster up --dir DIRECTORY|@");
        return 0;
    }

    private void showTraffic(Workload workload, ShuntClient client, DemoScript script)
            throws IOException, InterruptedException {
        print(
                "%n@|bold Screening %.0f scans/s within 150 to 300 ms, and sweeping the stored scans within 300 to 500 ms|@",
                workload.scans().ratePerSecond());
        print("%s", QueryCounts.HEADER);
        try (var traffic = new DemoTraffic(client, workload)) {
            long lastSecond = NANOSECONDS.toSeconds(workload.durationNanos());
            for (int second = 1; second <= lastSecond; second++) {
                traffic.sleepUntil(SECONDS.toNanos(second));
                print("%s", traffic.takeRow(second));
                script.runStep(second).ifPresent(description -> print("@|yellow        %s|@", description));
            }
            traffic.sleepUntil(workload.durationNanos() + workload.getMaxDeadlineNanos());
            Explanation explanation = traffic.getReplannedQuery();
            if (explanation != null) {
                print("%n@|bold One replanned query|@");
                spec.commandLine().getOut().print(TimelineRenderer.renderTimeline(explanation));
            }
            print("%n@|bold Outcome|@%n%s", traffic.formatSummary());
        }
    }

    private static Workload readWorkload() throws IOException {
        try (InputStream input = requireNonNull(DemoCommand.class.getResourceAsStream("workload.json"))) {
            return WorkloadParser.parse(new String(input.readAllBytes(), UTF_8), Map.of());
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the compile class path.
    private void print(String format, Object... arguments) {
        spec.commandLine()
                .getOut()
                .println(spec.commandLine().getColorScheme().ansi().string(format.formatted(arguments)));
    }
}
