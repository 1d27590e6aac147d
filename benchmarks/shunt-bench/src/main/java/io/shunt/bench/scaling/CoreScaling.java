package io.shunt.bench.scaling;

import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.TemporaryCluster;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.server.NodeMain;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.RuleGenerator;
import io.shunt.workload.generator.ScanGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Saturates one coordinator or rule worker that is confined to some processors, and prints its throughput. The rules,
 * scans and stand-in costs are a workload's. docs/benchmarking.md has the command.
 */
public final class CoreScaling {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();
    private static final int SCAN_COUNT = 1 << 15;

    private CoreScaling() {}

    /** The rows that the load has had answered, and those that failed. */
    record RowCounts(LongAdder answered, LongAdder failed) {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length < 5 || !List.of("coordinator", "rule").contains(arguments[0])) {
            throw new IllegalArgumentException(
                    "expected coordinator|rule CORES WORKLOAD WARMUP_S DURATION_S [PATH=VALUE...]");
        }
        NodeRole role = NodeRole.valueOf(arguments[0].toUpperCase(Locale.ROOT));
        int cores = Integer.parseInt(arguments[1]);
        Workload workload = WorkloadParser.parse(
                Path.of(arguments[2]),
                Stream.of(arguments)
                        .skip(5)
                        .map(override -> override.split("=", 2))
                        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
        var spec = new ClusterSpec()
                .setCores(role, cores)
                .setStandInCosts(
                        workload.cost().scoreNanos() / 1e3, workload.cost().joinNanos() / 1e3);
        if (role == NodeRole.COORDINATOR) {
            spec.setNodeCounts(workload.cluster().getCount(Role.INTAKE), 6, 0, 1, 3)
                    .setCores(NodeRole.INTAKE, 2)
                    .setCores(NodeRole.RULE, 2);
        } else {
            spec.setNodeCounts(1, 1, 0, 1, 1);
        }
        var options = new LaunchOptions(false, false, NodeMain.class, member -> confineNode(member, role, cores));
        try (var cluster = new TemporaryCluster(spec, options)) {
            List<String> nodeIds = cluster.getDirectory().getNodeIds();
            cluster.getProcesses().start(nodeIds);
            cluster.getProcesses().awaitReady(nodeIds, TIMEOUT);
            try (ShuntClient client = cluster.getDirectory().connectClient()) {
                var rules = new RuleGenerator(workload.seed())
                        .createRules(workload.rules().count());
                client.changeRules(RuleChange.of(rules, List.of()), Duration.ofSeconds(30))
                        .join();
            }
            confineOwnProcess(cores);
            var generator = new ScanGenerator(workload, Instant.now());
            List<Scan> scans = LongStream.range(0, SCAN_COUNT)
                    .mapToObj(generator::createScan)
                    .toList();
            var counts = new RowCounts(new LongAdder(), new LongAdder());
            if (role == NodeRole.COORDINATOR) {
                ScreenLoad.startLoad(cluster.getDirectory(), scans, cores, counts);
            } else {
                TaskLoad.startLoad(cluster.getDirectory(), scans, cores, counts);
            }
            Thread.sleep(Duration.ofSeconds(Long.parseLong(arguments[3])));
            ProcessHandle node = cluster.getProcesses().requireProcess(arguments[0] + "-0");
            System.out.printf(
                    "%s cores=%d %s%n", arguments[0], cores, measureRates(node, counts, Long.parseLong(arguments[4])));
        }
    }

    /** The measured node gets the first processors, and the other nodes the rest. */
    private static List<String> confineNode(MemberConfig member, NodeRole role, int cores) {
        return List.of("taskset", "-c", member.role() == role ? "0-" + (cores - 1) : listOtherProcessors(cores));
    }

    private static String listOtherProcessors(int cores) {
        return cores + "-" + (PROCESSOR_COUNT - 1);
    }

    private static void confineOwnProcess(int cores) throws IOException, InterruptedException {
        String pid = Long.toString(ProcessHandle.current().pid());
        int status = new ProcessBuilder("taskset", "-a", "-p", "-c", listOtherProcessors(cores), pid)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
        if (status != 0) {
            throw new IOException("taskset exited with status=" + status + ", expected 0");
        }
    }

    private static String measureRates(ProcessHandle node, RowCounts counts, long seconds) throws InterruptedException {
        Duration startCpu = node.info().totalCpuDuration().orElseThrow();
        counts.answered().reset();
        counts.failed().reset();
        Thread.sleep(Duration.ofSeconds(seconds));
        return String.format(
                Locale.ROOT,
                "rows_per_s=%d failed_rows=%d busy_cores=%.2f",
                counts.answered().sum() / seconds,
                counts.failed().sum(),
                node.info().totalCpuDuration().orElseThrow().minus(startCpu).toMillis() / 1e3 / seconds);
    }
}
