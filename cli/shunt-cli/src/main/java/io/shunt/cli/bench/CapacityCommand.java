package io.shunt.cli.bench;

import static io.shunt.bench.page.Formats.formatRanking;
import static io.shunt.bench.page.Formats.formatShare;
import static java.util.Objects.requireNonNull;

import io.shunt.bench.Stack;
import io.shunt.cli.TextTable;
import io.shunt.simulator.Scenario;
import io.shunt.simulator.Simulation;
import io.shunt.workload.Workload;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.PooledMisses;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt capacity}. */
@Command(name = "capacity", description = "Finds the highest scan rate at which a workload meets given miss rates.")
public final class CapacityCommand implements Callable<Integer> {
    private static final double DEFAULT_SCREEN_MISS_PERCENT = 0.001;
    private static final double DEFAULT_SWEEP_MISS_PERCENT = 0.01;

    @Spec
    private @Nullable CommandSpec command;

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Mixin
    private PlanOptions planOptions = new PlanOptions();

    @Mixin
    private MachineOptions machineOptions = new MachineOptions();

    @Option(
            names = "--max-miss",
            paramLabel = "CLASS=PERCENT",
            split = ",",
            description = "The highest miss rate of a class. Default: 0.001 for screens, and 0.01 for sweeps.")
    private Map<String, Double> maxMissPercents = Map.of();

    @Option(names = "--simulate", description = "Runs in the simulator instead of on real processes.")
    private boolean simulates;

    @Option(names = "--runs", paramLabel = "N", description = "Consecutive seeds to pool at each rate. Default: 1.")
    private int runCount = 1;

    @Option(names = "--precision", paramLabel = "PERCENT", description = "The precision of the rate. Default: 2.")
    private double precisionPercent = 2;

    @Option(names = "--report-dir", paramLabel = "DIRECTORY", description = "Writes each run's JSON report there.")
    private @Nullable Path reportDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CommandLine commandLine = requireNonNull(command).commandLine();
        Workload workload = workloadOptions.parseWorkload();
        Map<String, Double> limits = collectLimits(workload);
        if (runCount < 1 || !(precisionPercent > 0)) {
            throw new IllegalArgumentException("--runs and --precision must be positive");
        }
        if (reportDirectory != null) {
            Files.createDirectories(reportDirectory);
        }
        var search = new RateSearch(Math.round(workload.scans().ratePerSecond()), precisionPercent / 100);
        while (!search.isFinished()) {
            List<Report> reports = runSeeds(workload.seed(), search.getNextRate());
            for (Report report : reports) {
                if (reportDirectory != null) {
                    Json.write(
                            reportDirectory.resolve(
                                    "rate=%d_seed=%d.json".formatted(search.getNextRate(), report.seed())),
                            report);
                }
                if (!report.violations().isEmpty()) {
                    return ReportOutput.printSummary(report, commandLine);
                }
                ReportOutput.printWarnings(report, commandLine);
            }
            search.recordTrial(judgeTrial(search.getNextRate(), reports, limits, commandLine.getOut()));
        }
        if (search.getHighestPassedRate() == 0) {
            commandLine.getErr().println("no scan rate meets the miss rates");
            return 1;
        }
        commandLine.getOut().println("highest rate: " + search.getHighestPassedRate() + " scans/s");
        return 0;
    }

    /** Returns the highest miss rate of each class, in percent. */
    private Map<String, Double> collectLimits(Workload workload) {
        Map<String, Double> limits = new LinkedHashMap<>();
        workload.queries()
                .forEach(query -> limits.put(
                        query.name(),
                        query instanceof Workload.SweepClass
                                ? DEFAULT_SWEEP_MISS_PERCENT
                                : DEFAULT_SCREEN_MISS_PERCENT));
        maxMissPercents.forEach((name, percent) -> {
            if (limits.replace(name, percent) == null || !(percent >= 0 && percent <= 100)) {
                throw new IllegalArgumentException("--max-miss %s=%s, expected one of the classes %s and 0 to 100"
                        .formatted(name, percent, limits.keySet()));
            }
        });
        if (limits.values().stream().allMatch(percent -> percent == 100)) {
            throw new IllegalArgumentException("no class has a miss rate below 100%, so every scan rate would pass");
        }
        return limits;
    }

    /** Real runs take turns, and simulated ones run in parallel. */
    private List<Report> runSeeds(long firstSeed, long rate) throws IOException, InterruptedException {
        List<WorkloadOptions> runs = new ArrayList<>();
        for (int index = 0; index < runCount; index++) {
            runs.add(workloadOptions.forCapacityRun(firstSeed + index, rate));
        }
        List<Report> reports = new ArrayList<>();
        List<Scenario> scenarios = new ArrayList<>();
        for (WorkloadOptions options : runs) {
            if (simulates) {
                scenarios.add(options.createScenario());
            } else {
                reports.add(planOptions.runLocally(
                        Stack.SHUNT,
                        options,
                        machineOptions.createBenchmark(Stack.SHUNT, new PrintWriter(Writer.nullWriter())),
                        /* keptDirectory= */ null,
                        /* nextRelease= */ null,
                        /* checksDecisions= */ false));
            }
        }
        scenarios.parallelStream()
                .map(scenario ->
                        Simulation.run(scenario, runs.getFirst().getSettings()).report())
                .forEachOrdered(reports::add);
        return reports;
    }

    /** Prints the pooled misses of one rate, and returns whether they are within {@code limits}. */
    private static boolean judgeTrial(long rate, List<Report> reports, Map<String, Double> limits, PrintWriter output) {
        boolean hasPassed = true;
        List<String> descriptions = new ArrayList<>();
        for (Map.Entry<String, Double> limit : limits.entrySet()) {
            PooledMisses misses = PooledMisses.pool(reports.stream()
                    .map(report -> requireNonNull(report.classes().get(limit.getKey())))
                    .toList());
            hasPassed &= 100 * misses.getMissRate() <= limit.getValue();
            descriptions.add("%s %d of %d (%s), floor %d%s"
                    .formatted(
                            limit.getKey(),
                            misses.missCount(),
                            misses.queryCount(),
                            formatShare(misses.getMissRate()),
                            misses.floorMissCount(),
                            misses.causes().isEmpty() ? "" : ": " + formatRanking(misses.causes(), String::valueOf)));
        }
        output.println(TextTable.escapeText(
                "%7d scans/s  %s  %s".formatted(rate, hasPassed ? "pass" : "FAIL", String.join("; ", descriptions))));
        output.flush();
        return hasPassed;
    }
}
