package io.shunt.cli.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.bench.Benchmark;
import io.shunt.bench.Placement;
import io.shunt.bench.RunPlan;
import io.shunt.cli.TextTable;
import io.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt bench prepare}. */
@Command(name = "prepare", description = "Plans a run on several hosts, and generates its token and certificates.")
final class PrepareCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec command;

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    private PlanOptions planOptions = new PlanOptions();

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIRECTORY",
            description = "A new directory, to copy to every host.")
    private Path directory = Path.of("");

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "Names or addresses, in order of host index.")
    private List<String> hostNames = new ArrayList<>();

    @Option(
            names = "--load-hosts",
            paramLabel = "N",
            description = "How many of the last hosts send the load and run no nodes. Default: ${DEFAULT-VALUE}.")
    private int loadHostCount = 1;

    @Option(names = "--placement", paramLabel = "NAME", description = "balanced (default), racks or machines.")
    private Placement placement = Placement.BALANCED;

    @Option(
            names = "--first-port",
            paramLabel = "PORT",
            description = "Each host's nodes use consecutive ports from here. Default: ${DEFAULT-VALUE}.")
    private int firstPort = 7_000;

    @Option(
            names = "--clock-uncertainty-ms",
            paramLabel = "N",
            description = "The largest difference between two hosts' clocks. Default: ${DEFAULT-VALUE}.")
    private long clockUncertaintyMs = 200;

    @Override
    public Integer call() throws IOException {
        Workload workload = workloadOptions.parseWorkload();
        List<RunPlan.Host> hosts = placement.assignHosts(workload.cluster(), hostNames, loadHostCount);
        RunPlan plan = planOptions.createPlan(workload, workloadOptions, hosts, clockUncertaintyMs);
        Benchmark.prepare(plan, workloadOptions.createClusterSpec(workload), firstPort, directory);
        var table = new TextTable("INDEX", "HOST", "SHARE");
        for (int index = 0; index < hosts.size(); index++) {
            RunPlan.Host host = hosts.get(index);
            table.addRow(
                    index,
                    host.name(),
                    host.sendsLoad()
                            ? Collections.frequency(plan.assignClients(), index) + " clients"
                            : String.join(" ", host.nodeIds()));
        }
        requireNonNull(command).commandLine().getOut().append(table.format()).flush();
        return 0;
    }
}
