package io.shunt.cli.bench;

import io.shunt.bench.Benchmark;
import io.shunt.bench.CpuLimits;
import io.shunt.bench.Installation;
import io.shunt.bench.RunPlan;
import io.shunt.bench.Stack;
import io.shunt.workload.Node;
import io.shunt.workload.Workload;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a run on real processes, on one host or on several. */
final class PlanOptions {
    @Option(
            names = "--cpu-limits",
            paramLabel = "MECHANISM",
            description = "throttle (default) limits each stage executor; cgroup limits each whole process.")
    private CpuLimits cpuLimits = CpuLimits.THROTTLE;

    @Option(
            names = "--audit-rows",
            paramLabel = "N",
            description = "Stored rows to sweep after the run, from evenly spaced windows. Default: ${DEFAULT-VALUE}.")
    private long auditRowCount = 10_000;

    // Off by default, because traces cost the coordinators CPU time. See journal/decisions/time-profile.md.
    @Option(names = "--traces", description = "Traces a sample of the queries, and prints where their time went.")
    private boolean samplesTraces;

    /** Runs the workload with all its nodes and clients on this host. */
    Report runLocally(
            Stack stack,
            WorkloadOptions options,
            Benchmark benchmark,
            @Nullable Path keptDirectory,
            @Nullable Installation nextRelease,
            boolean checksDecisions)
            throws IOException, InterruptedException {
        Workload workload = options.parseWorkload();
        List<String> nodeIds =
                workload.cluster().getNodes().stream().map(Node::id).toList();
        RunPlan plan = createPlan(workload, options, List.of(new RunPlan.Host("localhost", nodeIds, true)), 0);
        return benchmark.runAlone(
                stack.adaptPlan(plan),
                options.createClusterSpec(workload),
                keptDirectory,
                nextRelease,
                checksDecisions);
    }

    RunPlan createPlan(Workload workload, WorkloadOptions options, List<RunPlan.Host> hosts, long clockUncertaintyMs) {
        if (auditRowCount < 0 || clockUncertaintyMs < 0) {
            throw new IllegalArgumentException("--audit-rows and --clock-uncertainty-ms must be at least 0");
        }
        Map<String, String> settings = options.getSettings();
        settings.put("cpu_limits", cpuLimits.name().toLowerCase(Locale.ROOT));
        if (samplesTraces) {
            settings.put(RunPlan.TRACES_SETTING, "on");
        }
        if (hosts.size() > 1) {
            settings.put("hosts", Integer.toString(hosts.size()));
        }
        return new RunPlan(
                RunPlan.FORMAT_VERSION,
                workload.json(),
                options.getPolicy(),
                options.reusesResults(),
                settings,
                cpuLimits,
                hosts,
                auditRowCount,
                clockUncertaintyMs);
    }
}
