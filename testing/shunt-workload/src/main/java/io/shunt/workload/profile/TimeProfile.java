package io.shunt.workload.profile;

import io.shunt.workload.profile.HostSamples.ThreadTimes;
import java.util.List;
import java.util.Map;

/** Where the time of the whole run, or of one report window, went. docs/benchmarking.md describes the fields. */
public record TimeProfile(
        String span,
        List<Machine> machines,
        Map<String, RoleUsage> roles,
        List<LoadGroup> loadGroups,
        Map<String, ClassProfile> classes) {

    /** The values of {@code cpuShares} add up to 1. */
    public record Machine(
            String host, boolean hasNodes, Map<String, Double> cpuShares, Map<String, Double> pressureShares) {}

    /** The mean of a role's nodes, in seconds for each second. */
    public record RoleUsage(double throttledS, Map<String, ThreadTimes> threads) {}

    /** The queries of one load host, or of all that are {@link #LAGGING} or {@link #ON_SCHEDULE}. */
    public record LoadGroup(String name, List<String> hosts, double sendLagP999Ms, Map<String, ClassLoad> classes) {
        public static final String LAGGING = "lagging";
        public static final String ON_SCHEDULE = "on_schedule";
    }

    public record ClassLoad(long missed, Distribution latencyMs) {}

    /**
     * The traced queries of one class.
     *
     * @param waitsMs for the fastest 90%, the slowest 10% and the slowest 1%, the mean latency by what they awaited
     */
    public record ClassProfile(
            Distribution latencyMs, Map<String, Map<String, Double>> waitsMs, Map<String, PhaseProfile> phases) {}

    /**
     * Times count from a query's arrival at its coordinator.
     *
     * @param endMs over the queries, when the phase's last node had finished
     * @param halfOfNodesMs the median over the queries of when half of the phase's nodes had finished
     * @param ninetyPercentOfNodesMs the same for 90% of its nodes
     * @param causes for all tasks, each query's last, and the last of the slowest 10%, the count by {@link DelayCause}
     */
    public record PhaseProfile(
            Distribution endMs,
            double halfOfNodesMs,
            double ninetyPercentOfNodesMs,
            Map<String, Map<String, Long>> causes,
            Map<String, MachinePhase> machines) {}

    /** {@code lastCount} is the number of queries whose phase ended on this machine. */
    public record MachinePhase(Distribution taskEndMs, long lastCount) {}
}
