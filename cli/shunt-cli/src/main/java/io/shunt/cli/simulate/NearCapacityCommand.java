package io.shunt.cli.simulate;

import io.shunt.cli.TextTable;
import io.shunt.node.config.ClusterConfig;
import io.shunt.simulator.NearCapacityWorkload;
import io.shunt.simulator.Scenario;
import io.shunt.simulator.Simulation;
import io.shunt.workload.Workload;
import io.shunt.workload.report.Report;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a range of seeds of {@link NearCapacityWorkload}. */
@Command(
        name = "near-capacity",
        description =
                "Runs randomly drawn workloads near the join workers' capacity, and totals the misses of each class.")
final class NearCapacityCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private SeedRange seeds = new SeedRange();

    @Option(names = "--policy", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
    private String policy = ClusterConfig.DEFAULT_POLICY;

    @Option(names = "--tuning", paramLabel = "KEY=VALUE", description = "Sets a parameter of the policy.")
    private Map<String, String> tuning = Map.of();

    private final Map<String, List<Report.ClassSummary>> runsByClass = new TreeMap<>();
    private int violationCount;

    private record Run(Workload workload, Report report) {}

    @Override
    public Integer call() {
        seeds.runAll(this::simulateSeed, this::recordRun);
        var table = new TextTable("CLASS", "QUERIES", "MISSED", "RUNS WITH A MISS", "MOST IN ONE RUN");
        runsByClass.forEach((name, runs) -> {
            LongSummaryStatistics misses =
                    runs.stream().mapToLong(Report.ClassSummary::missed).summaryStatistics();
            table.addRow(
                    name,
                    runs.stream().mapToLong(Report.ClassSummary::queries).sum(),
                    misses.getSum(),
                    runs.stream().filter(run -> run.missed() > 0).count(),
                    misses.getMax());
        });
        spec.commandLine().getOut().append(table.format()).flush();
        return violationCount == 0 ? 0 : 1;
    }

    private Run simulateSeed(long seed) {
        Workload workload = NearCapacityWorkload.draw(seed);
        var scenario = new Scenario(workload, policy, tuning, /* checksInvariants= */ false);
        return new Run(workload, Simulation.run(scenario, Map.of()).report());
    }

    private void recordRun(Run run) {
        PrintWriter out = spec.commandLine().getOut();
        Workload workload = run.workload();
        if (seeds.getCount() == 1) {
            out.println(workload.json());
        }
        out.printf(
                "seed=%d clients=%d score_wait_us=%d faults=%s missed:",
                workload.seed(),
                workload.clients().count(),
                workload.cost().scoreWaitNanos() / 1_000,
                workload.faults().stream()
                        .map(fault -> fault.effect().getKind())
                        .toList());
        run.report().classes().forEach((name, summary) -> {
            runsByClass.computeIfAbsent(name, _ -> new ArrayList<>()).add(summary);
            out.printf(" %s=%d", name, summary.missed());
        });
        out.println();
        out.flush();
        violationCount += run.report().violations().size();
        run.report()
                .violations()
                .forEach(
                        violation -> spec.commandLine().getErr().println("seed=" + workload.seed() + ": " + violation));
    }
}
