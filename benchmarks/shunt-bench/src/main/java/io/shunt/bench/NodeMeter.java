package io.shunt.bench;

import io.shunt.launcher.FaultControl;
import io.shunt.workload.profile.HostSamples.ThreadTimes;
import io.shunt.workload.report.Measurements;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The CPU time, memory and counters of one node, summed over its restarts. Thread-safe. */
final class NodeMeter {
    /** The latest readings of one process of the node. */
    private static final class Incarnation {
        final ProcessHandle process;
        /** Includes the scorer processes, even those that have ended. */
        final Map<ProcessHandle, Double> cpuSecondsByProcess = new HashMap<>();

        final ThreadMeter threads;
        Map<String, Double> metrics = Map.of();

        Incarnation(ProcessHandle process) {
            this.process = process;
            threads = new ThreadMeter(Path.of("/proc/" + process.pid() + "/task"));
        }
    }

    private final String nodeId;
    private final FaultControl control;
    private final boolean hasChildProcesses;
    private final List<Incarnation> incarnations = new ArrayList<>();
    private double peakRssMib;

    NodeMeter(String nodeId, FaultControl control, boolean hasChildProcesses) {
        this.hasChildProcesses = hasChildProcesses;
        this.nodeId = nodeId;
        this.control = control;
    }

    synchronized void addProcess(ProcessHandle process) {
        incarnations.add(new Incarnation(process));
    }

    synchronized double readCpuSeconds() {
        Incarnation latest = incarnations.getLast();
        Stream.concat(Stream.of(latest.process), hasChildProcesses ? latest.process.children() : Stream.empty())
                .forEach(process ->
                        latest.cpuSecondsByProcess.merge(process, OperatingSystem.readCpuSeconds(process), Math::max));
        return incarnations.stream()
                .flatMap(incarnation -> incarnation.cpuSecondsByProcess.values().stream())
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    /** Omits the scorer processes. */
    synchronized Map<String, ThreadTimes> readThreadTimes() {
        return incarnations.stream()
                .flatMap(incarnation -> incarnation.threads.readTimes().entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, ThreadTimes::add));
    }

    synchronized double readPeakRssMib() {
        peakRssMib = Math.max(peakRssMib, OperatingSystem.readPeakRssMib(incarnations.getLast().process));
        return peakRssMib;
    }

    /**
     * Returns the counters. A paused node replies when it continues, and has counted nothing meanwhile. For a node that
     * does not reply within {@code timeout}, the result has its previous reading.
     */
    synchronized CompletableFuture<Map<String, Double>> readCounters(Duration timeout) {
        Incarnation latest = incarnations.getLast();
        return control.readMetrics(nodeId, timeout).handle((metrics, _) -> updateCounters(latest, metrics));
    }

    private synchronized Map<String, Double> updateCounters(
            Incarnation incarnation, @Nullable Map<String, Double> metrics) {
        if (metrics != null) {
            incarnation.metrics = metrics;
        }
        Map<String, Double> counters = new HashMap<>();
        incarnations.forEach(each -> each.metrics.forEach((name, value) -> counters.merge(name, value, Double::sum)));
        counters.keySet().removeIf(name -> !Measurements.isCounter(name));
        return counters;
    }
}
