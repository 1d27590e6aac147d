package io.shunt.bench;

import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Everything about a run on which its hosts must agree, except the start time.
 *
 * @param reusesResults whether the scores and the verdict of a row may serve several queries
 * @param settings the options that the report lists
 * @param auditRowCount about how many stored rows are swept after the run
 * @param clockUncertaintyMs the largest difference between the wall clocks of two hosts
 */
public record RunPlan(
        int formatVersion,
        String workloadJson,
        String policy,
        boolean reusesResults,
        Map<String, String> settings,
        CpuLimits cpuLimits,
        List<Host> hosts,
        long auditRowCount,
        long clockUncertaintyMs) {
    public static final int FORMAT_VERSION = 4;

    /** The key in {@code settings} that makes a sample of the queries ask for their traces. */
    public static final String TRACES_SETTING = "traces";

    /** A host with its share of the nodes. */
    public record Host(String name, List<String> nodeIds, boolean sendsLoad) {}

    public RunPlan {
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "format_version=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
        }
    }

    public Workload parseWorkload() {
        return WorkloadParser.parse(workloadJson, Map.of());
    }

    boolean samplesTraces() {
        return settings.containsKey(TRACES_SETTING);
    }

    List<Integer> getLoadHostIndexes() {
        return IntStream.range(0, hosts.size())
                .filter(index -> hosts.get(index).sendsLoad())
                .boxed()
                .toList();
    }

    /** Returns the host index of each client. The clients are dealt round-robin to the load hosts. */
    public List<Integer> assignClients() {
        List<Integer> loadHosts = getLoadHostIndexes();
        return IntStream.range(0, parseWorkload().clients().count())
                .mapToObj(index -> loadHosts.get(index % loadHosts.size()))
                .toList();
    }
}
