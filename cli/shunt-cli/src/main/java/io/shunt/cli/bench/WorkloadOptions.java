package io.shunt.cli.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.node.config.ClusterSpec;
import io.shunt.query.SchedulingPolicy;
import io.shunt.simulator.CostProfile;
import io.shunt.simulator.Scenario;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadClusters;
import io.shunt.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that choose a workload and the engine's policy. */
public final class WorkloadOptions {
    /** Without a lag, slower writes make sweeps smaller, which would pass for capacity. */
    private static final double MIN_CAPACITY_LAG_MILLIS = 200;

    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    // Not required by the parser, which would then require it of subcommands too.
    @Option(names = "--workload", paramLabel = "FILE", description = "The workload file.")
    private @Nullable Path file;

    @Option(names = "--seed", paramLabel = "N", description = "Replaces the file's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "Replaces clients.count, the callers in the whole run.")
    private @Nullable Integer clientCount;

    @Option(
            names = "--set",
            paramLabel = "PATH=VALUE",
            description =
                    "Replaces a field of the file with a JSON value, as in scans.rate_per_s=8000. null removes it.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--policy",
            paramLabel = "NAME",
            description = "adaptive (default), static, hedge, greedy or reroute-only.")
    private String policy = SchedulingPolicy.DEFAULT_NAME;

    @Option(names = "--tuning", paramLabel = "KEY=VALUE", description = "Sets a parameter of the policy.")
    private Map<String, String> tuning = new LinkedHashMap<>();

    @Mixin
    private ReuseOption reuse = new ReuseOption();

    public Workload parseWorkload() throws IOException {
        if (file == null) {
            throw new ParameterException(
                    requireNonNull(command).commandLine(), "Missing required option: '--workload=FILE'");
        }
        return WorkloadParser.parse(file, collectOverrides());
    }

    private Map<String, String> collectOverrides() {
        Map<String, String> allOverrides = new LinkedHashMap<>(overrides);
        if (seed != null) {
            allOverrides.put("seed", seed.toString());
        }
        if (clientCount != null) {
            allOverrides.put("clients.count", clientCount.toString());
        }
        return allOverrides;
    }

    public ClusterSpec createClusterSpec(Workload workload) {
        var _ = SchedulingPolicy.create(policy, tuning);
        return WorkloadClusters.createSpec(workload)
                .setReuseCacheMib(reuse.getCacheMib())
                .setPolicy(policy, Map.copyOf(tuning));
    }

    Scenario createScenario() throws IOException {
        return new Scenario(
                parseWorkload(),
                policy,
                tuning,
                reuse.getCacheMib(),
                CostProfile.CALIBRATED,
                /* checksInvariants= */ false);
    }

    /** Returns the options of one run of a capacity search. */
    WorkloadOptions forCapacityRun(long newSeed, long scansPerSecond) throws IOException {
        var copy = new WorkloadOptions();
        copy.command = command;
        copy.file = file;
        copy.policy = policy;
        copy.tuning = tuning;
        copy.reuse = reuse;
        copy.seed = newSeed;
        copy.overrides = collectOverrides();
        copy.overrides.put("scans.rate_per_s", Long.toString(scansPerSecond));
        List<Workload.QueryClass> queries = parseWorkload().queries();
        for (int index = 0; index < queries.size(); index++) {
            if (queries.get(index) instanceof Workload.SweepClass sweep
                    && sweep.lagNanos().low() / 1e6 < MIN_CAPACITY_LAG_MILLIS) {
                double maxLagMillis =
                        Math.max(MIN_CAPACITY_LAG_MILLIS, sweep.lagNanos().high() / 1e6);
                copy.overrides.put(
                        "queries[" + index + "].lag_ms",
                        List.of(MIN_CAPACITY_LAG_MILLIS, maxLagMillis).toString());
            }
        }
        return copy;
    }

    boolean reusesResults() {
        return reuse.getCacheMib() > 0;
    }

    public String getPolicy() {
        return policy;
    }

    /** Returns the overrides and tuning parameters as the report lists them. */
    public Map<String, String> getSettings() {
        Map<String, String> settings = new TreeMap<>(collectOverrides());
        settings.remove("seed");
        tuning.forEach((key, value) -> settings.put("tuning." + key, value));
        return settings;
    }
}
