package io.shunt.workload.report;

import static java.util.Objects.requireNonNull;

import io.shunt.node.fault.FaultSettings;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultDriver;
import io.shunt.workload.fault.FaultTarget;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The CPU time that a set of nodes has under the workload's faults, which it learns as the target of their schedule. */
final class CpuSupply implements FaultTarget {
    /** Stands for a process without a CPU limit. */
    private static final double UNLIMITED_CORES = 1_000;

    private record Step(double cpuNanos, double cores) {}

    private final Map<Node, Double> coresByNode = new LinkedHashMap<>();
    private final Set<Node> stoppedNodes = new HashSet<>();
    private final NavigableMap<Long, Step> stepByTime = new TreeMap<>(Map.of(0L, new Step(0, 0)));
    private final VirtualScheduler scheduler = new VirtualScheduler(0);
    private final long originNanos = scheduler.nanoTime();

    private CpuSupply() {}

    static CpuSupply compute(Workload workload, Set<Role> roles) {
        var supply = new CpuSupply();
        List<Node> nodes = workload.cluster().getNodes().stream()
                .filter(node -> roles.contains(node.role()))
                .toList();
        new FaultDriver(workload, nodes, new SimulatedEventLoop(supply.scheduler), supply).start(supply.originNanos);
        supply.scheduler.runFor(Duration.ofNanos(workload.getEndNanos()));
        return supply;
    }

    /** Returns the CPU time from the end of warm-up until {@code timeNanos}. */
    double getCpuNanos(long timeNanos) {
        Map.Entry<Long, Step> step = requireNonNull(stepByTime.floorEntry(timeNanos));
        return step.getValue().cpuNanos() + step.getValue().cores() * (double) (timeNanos - step.getKey());
    }

    @Override
    public void applySettings(Node node, FaultSettings settings) {
        double cores = settings.throttleCores() > 0 ? settings.throttleCores() : UNLIMITED_CORES;
        boolean isIsolated = settings.dropTo().contains(FaultSettings.CLIENTS);
        coresByNode.put(node, isIsolated ? 0 : cores / settings.cpuSlowdown() / settings.instructionSlowdown());
        recordStep();
    }

    @Override
    public void setPaused(Node node, boolean isPaused) {
        if (isPaused) {
            stoppedNodes.add(node);
        } else {
            stoppedNodes.remove(node);
        }
        recordStep();
    }

    @Override
    public void kill(Node node) {
        setPaused(node, true);
    }

    @Override
    public void restart(Node node, Fault.Disk disk, int snapshotId) {
        setPaused(node, false);
    }

    @Override
    public void snapshotDisk(Node node, int snapshotId) {}

    @Override
    public @Nullable String findCatalogLeader() {
        return null;
    }

    private void recordStep() {
        long timeNanos = scheduler.nanoTime() - originNanos;
        double cores = coresByNode.entrySet().stream()
                .filter(node -> !stoppedNodes.contains(node.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .sum();
        stepByTime.put(timeNanos, new Step(getCpuNanos(timeNanos), cores));
    }
}
