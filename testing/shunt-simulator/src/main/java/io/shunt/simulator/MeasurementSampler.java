package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.node.fault.SlowRequest;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Node;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.report.Measurements;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Samples the counters and CPU time of the machines, as the benchmark does with real processes. */
final class MeasurementSampler {
    private static final long SECOND_NANOS = SECONDS.toNanos(1);

    private final Collection<Machine> machines;
    private final List<SimulatedCluster.Client> clients;
    private final Map<Long, Map<String, Double>> counterSamples = new TreeMap<>();
    private final Map<String, Double> cpuSecondsByRole = new TreeMap<>();
    private final List<List<Double>> rackCores = new ArrayList<>();
    private final long[] lastCpuNanos;

    MeasurementSampler(
            VirtualScheduler scheduler,
            Collection<Machine> machines,
            List<SimulatedCluster.Client> clients,
            Workload workload,
            long originNanos) {
        this.clients = clients;
        this.machines = machines;
        lastCpuNanos = new long[machines.size()];
        for (int rack = 0; rack < workload.cluster().rackCount(); rack++) {
            rackCores.add(new ArrayList<>());
        }
        for (long timeNanos : Measurements.getSampleTimes(workload)) {
            scheduler.scheduleAt(originNanos + timeNanos, () -> sampleCounters(timeNanos));
        }
        scheduler.scheduleAt(originNanos, this::takeCpuIncreases);
        for (long startNanos = 0; startNanos < workload.durationNanos(); startNanos += SECOND_NANOS) {
            scheduler.scheduleAt(
                    originNanos + Math.min(startNanos + SECOND_NANOS, workload.durationNanos()), this::sampleCpu);
        }
    }

    Measurements createMeasurements(List<FaultMark> faults) {
        List<SlowRequest> slowRequests = machines.stream()
                .flatMap(machine -> machine.getSlowRequests().stream())
                .toList();
        return new Measurements(
                counterSamples, cpuSecondsByRole, rackCores, Map.of(), 0, 0, slowRequests, faults, List.of());
    }

    private void sampleCounters(long timeNanos) {
        Map<String, Double> totals = new TreeMap<>();
        for (Machine machine : machines) {
            Map<String, Double> counters = new TreeMap<>();
            machine.addCounters(counters);
            Measurements.addRoleCounter(machine.getNode().role(), counters)
                    .forEach((name, value) -> totals.merge(name, value, Double::sum));
        }
        clients.forEach(client -> Measurements.selectClientCounters(
                        client.api().getMetrics().takeSnapshot())
                .forEach((name, value) -> totals.merge(name, value, Double::sum)));
        counterSamples.put(timeNanos, totals);
    }

    private void sampleCpu() {
        double[] cores = new double[rackCores.size()];
        takeCpuIncreases().forEach((node, cpuSeconds) -> {
            cores[node.rack()] += cpuSeconds;
            cpuSecondsByRole.merge(node.role().getLabel(), cpuSeconds, Double::sum);
        });
        for (int rack = 0; rack < cores.length; rack++) {
            rackCores.get(rack).add(cores[rack]);
        }
    }

    /** Returns each node's CPU seconds since the previous call. */
    private Map<Node, Double> takeCpuIncreases() {
        Map<Node, Double> increases = new LinkedHashMap<>();
        for (Machine machine : machines) {
            int index = increases.size();
            increases.put(machine.getNode(), (machine.getCpuNanos() - lastCpuNanos[index]) / 1e9);
            lastCpuNanos[index] = machine.getCpuNanos();
        }
        return increases;
    }
}
