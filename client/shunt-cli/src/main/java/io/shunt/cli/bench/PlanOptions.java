package io.shunt.cli.bench;

import io.shunt.bench.CpuLimits;
import io.shunt.bench.RunPlan;
import io.shunt.workload.Workload;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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

    RunPlan createPlan(Workload workload, WorkloadOptions options, List<RunPlan.Host> hosts, long clockUncertaintyMs) {
        if (auditRowCount < 0 || clockUncertaintyMs < 0) {
            throw new IllegalArgumentException("--audit-rows and --clock-uncertainty-ms must be at least 0");
        }
        Map<String, String> settings = options.getSettings();
        settings.put("cpu_limits", cpuLimits.name().toLowerCase(Locale.ROOT));
        if (hosts.size() > 1) {
            settings.put("hosts", Integer.toString(hosts.size()));
        }
        return new RunPlan(
                RunPlan.FORMAT_VERSION,
                workload.json(),
                options.getPolicy(),
                settings,
                cpuLimits,
                hosts,
                auditRowCount,
                clockUncertaintyMs);
    }
}
