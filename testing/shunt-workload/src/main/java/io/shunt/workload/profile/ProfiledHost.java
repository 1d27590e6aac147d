package io.shunt.workload.profile;

import io.shunt.workload.profile.HostSamples.MachineSample;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A host of a run with its samples. */
public record ProfiledHost(String name, List<String> nodeIds, HostSamples samples) {
    /** Returns the machine's shares of time in the whole seconds that cover the interval. */
    TimeProfile.Machine measureMachine(double startSeconds, double endSeconds) {
        List<MachineSample> readings = samples.machineSamples();
        int startIndex = Math.clamp((long) Math.floor(startSeconds), 0, readings.size() - 2);
        MachineSample start = readings.get(startIndex);
        MachineSample end = readings.get(Math.clamp((long) Math.ceil(endSeconds), startIndex + 1, readings.size() - 1));
        return new TimeProfile.Machine(
                name,
                !nodeIds.isEmpty(),
                computeShares(start.cpuS(), end.cpuS(), sumValues(end.cpuS()) - sumValues(start.cpuS())),
                computeShares(start.pressureS(), end.pressureS(), end.clockS() - start.clockS()));
    }

    /** Returns no shares if {@code totalSeconds} is 0, as for the readings of a host that restarted in mid-run. */
    private static Map<String, Double> computeShares(
            Map<String, Double> start, Map<String, Double> end, double totalSeconds) {
        Map<String, Double> shares = new LinkedHashMap<>(totalSeconds > 0 ? end : Map.of());
        shares.replaceAll((key, seconds) -> (seconds - start.getOrDefault(key, 0.0)) / totalSeconds);
        return shares;
    }

    private static double sumValues(Map<String, Double> values) {
        return values.values().stream().mapToDouble(Double::doubleValue).sum();
    }
}
