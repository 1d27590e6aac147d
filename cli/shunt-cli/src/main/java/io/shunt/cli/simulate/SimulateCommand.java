package io.shunt.cli.simulate;

import io.shunt.cli.bench.ReportOutput;
import io.shunt.cli.bench.ReuseOption;
import io.shunt.node.config.ClusterConfig;
import io.shunt.simulator.CostProfile;
import io.shunt.simulator.Scenario;
import io.shunt.simulator.Simulation;
import io.shunt.testkit.SimulatedHost;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs every combination of the given workloads, policies, tuning values and seeds in the simulator. */
@Command(
        name = "simulate",
        description = "Runs workloads on a simulated cluster, checks every answer, and pools the seeds in a table.",
        subcommands = {RandomFaultsCommand.class, NearCapacityCommand.class})
public final class SimulateCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private Jobs jobs = new Jobs();

    @Option(names = "--workload", paramLabel = "FILE", split = ",", description = "Workload files.")
    private List<Path> workloadFiles = List.of();

    @Option(names = "--policy", paramLabel = "NAME", split = ",", description = "Policies. Default: adaptive.")
    private List<String> policies = List.of(ClusterConfig.DEFAULT_POLICY);

    @Option(names = "--seed", paramLabel = "N", split = ",", description = "Seeds. Default: the workload's.")
    private List<Long> seeds = List.of();

    @Option(
            names = "--tuning",
            paramLabel = "KEY=VALUE",
            description = "Sets a parameter of the policy. Values separated by commas are compared.")
    private Map<String, String> tuning = Map.of();

    @Option(
            names = "--set",
            paramLabel = "PATH=VALUE",
            description = "Replaces a value of the workload, such as scans.rate_per_s=8000.")
    private Map<String, String> overrides = Map.of();

    @Mixin
    private ReuseOption reuse = new ReuseOption();

    @Option(
            names = "--costs",
            paramLabel = "PROFILE",
            description = "The engine's CPU costs: calibrated (default) as on real processes, high, or fleet.")
    private CostProfile costs = CostProfile.CALIBRATED;

    @Option(
            names = "--hosts",
            paramLabel = "SHARE",
            split = ",",
            description =
                    "Deals the nodes to virtual machines, of which a hypervisor takes these shares, such as 0.1,0.3.")
    private List<Double> stolenShares = List.of();

    @Option(names = "--host-cores", paramLabel = "N", description = "The cores of each of those machines. Default: 8.")
    private int hostCoreCount = 8;

    @Option(names = "--check-invariants", description = "Checks the invariants after every event, which is slow.")
    private boolean checksInvariants;

    @Option(names = "--report-dir", paramLabel = "DIRECTORY", description = "Writes each run's JSON report there.")
    private @Nullable Path reportDirectory;

    @Option(names = "--misses", paramLabel = "N", description = "Lists up to N missed queries of each run.")
    private int listedMissCount;

    @Override
    public Integer call() throws IOException {
        if (workloadFiles.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "Missing required option: '--workload=FILE'");
        }
        List<Scenario> scenarios = createScenarios();
        if (reportDirectory != null) {
            Files.createDirectories(reportDirectory);
        }
        PooledTable table = new PooledTable();
        List<String> violations = new ArrayList<>();
        jobs.runAll(scenarios.stream(), scenario -> Run.simulate(scenario, overrides), run -> {
            printRun(run);
            writeReport(run);
            table.add(run.getLabel(), run.report());
            run.report().violations().forEach(violation -> violations.add(run.getName() + ": " + violation));
        });
        table.print(spec.commandLine().getOut());
        violations.forEach(spec.commandLine().getErr()::println);
        return violations.isEmpty() ? 0 : 1;
    }

    private List<Scenario> createScenarios() throws IOException {
        List<SimulatedHost.Spec> hosts = stolenShares.stream()
                .map(share -> new SimulatedHost.Spec(hostCoreCount, share))
                .toList();
        List<Scenario> scenarios = new ArrayList<>();
        for (Path file : workloadFiles) {
            List<Workload> workloads = parseForEachSeed(file);
            for (String policy : policies) {
                for (Map<String, String> values : expandTuning()) {
                    workloads.forEach(workload -> scenarios.add(new Scenario(
                            workload, policy, values, reuse.getCacheMib(), costs, checksInvariants, hosts)));
                }
            }
        }
        return scenarios;
    }

    private List<Workload> parseForEachSeed(Path file) throws IOException {
        Workload workload = WorkloadParser.parse(file, overrides);
        return seeds.isEmpty()
                ? List.of(workload)
                : seeds.stream()
                        .map(seed -> WorkloadParser.parse(workload.json(), Map.of("seed", seed.toString())))
                        .toList();
    }

    /** Returns every combination of one value for each key. */
    private List<Map<String, String>> expandTuning() {
        List<Map<String, String>> combinations = List.of(Map.of());
        for (Map.Entry<String, String> parameter : tuning.entrySet()) {
            List<Map<String, String>> extended = new ArrayList<>();
            for (Map<String, String> combination : combinations) {
                for (String value : parameter.getValue().split(",", -1)) {
                    extended.add(new TreeMap<>(combination));
                    extended.getLast().put(parameter.getKey(), value);
                }
            }
            combinations = extended;
        }
        return combinations;
    }

    private void printRun(Run run) {
        PrintWriter out = spec.commandLine().getOut();
        Report report = run.report();
        out.printf(
                Locale.ROOT,
                "%s: missed=%d violations=%d trace=%016x in %.1f s%n",
                run.getName(),
                report.classes().values().stream()
                        .mapToLong(Report.ClassSummary::missed)
                        .sum(),
                report.checked().violations(),
                run.traceHash(),
                run.elapsedNanos() / 1e9);
        Stream.concat(
                        ReportOutput.describeOverhead(report),
                        report.warnings().stream().map("warning: "::concat))
                .forEach(line -> out.println("  " + line));
        report.misses().stream()
                .limit(Math.max(0, listedMissCount))
                .forEach(miss -> out.printf(
                        Locale.ROOT,
                        "  %8.3f s %s %s, %s: %s %s%n",
                        miss.atS(),
                        miss.queryClass(),
                        miss.attribution().describe(),
                        miss.code(),
                        miss.message(),
                        miss.faults()));
        out.flush();
    }

    private void writeReport(Run run) {
        try {
            if (reportDirectory != null) {
                Json.write(reportDirectory.resolve(run.getName().replaceAll("[^\\w.=-]", "_") + ".json"), run.report());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record Run(Scenario scenario, Report report, long traceHash, long elapsedNanos) {
        static Run simulate(Scenario scenario, Map<String, String> overrides) {
            long startNanos = System.nanoTime();
            Simulation.Outcome outcome = Simulation.run(scenario, overrides);
            return new Run(scenario, outcome.report(), outcome.traceHash(), System.nanoTime() - startNanos);
        }

        /** Returns what the runs that are pooled have in common. */
        String getLabel() {
            StringBuilder label = new StringBuilder(report.workload() + " " + report.policy());
            new TreeMap<>(scenario.tuning())
                    .forEach((key, value) ->
                            label.append(' ').append(key).append('=').append(value));
            return label.toString();
        }

        String getName() {
            return getLabel() + " seed=" + report.seed();
        }
    }
}
