package io.shunt.simulator;

import io.shunt.node.fault.FaultSettings;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultTarget;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Adds the faults that a workload file cannot express: lost, duplicated and reordered messages, lost cancellations,
 * power loss and corrupt files. It keeps disk faults within the budget of one bad scan disk and one bad catalog disk at a time.
 */
final class UnreliableCluster implements FaultTarget {
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final double powerLossProbability;
    private final boolean hasRedundantScanDisks;
    private final boolean dropsCancellations;
    private final boolean replacesCatalogDisks;
    private @Nullable Machine badDiskMachine;
    private @Nullable Machine badCatalogMachine;

    UnreliableCluster(SimulatedCluster cluster, Workload workload) {
        this.cluster = cluster;
        random = workload.createRandom("unreliable cluster", 0);
        powerLossProbability = random.nextInt(3) / 2.0;
        dropsCancellations = random.nextInt(4) == 0;
        replacesCatalogDisks = workload.seed() >= RandomWorkload.FIRST_GENERATION_SEED;
        hasRedundantScanDisks = workload.cluster().getCount(Role.INTAKE) > 1;
    }

    /** Starts the message faults. Cancellations, if they are dropped, stay dropped after {@link #repairNetwork}. */
    void degradeNetwork() {
        SimulatedNetwork network = cluster.getNetwork();
        network.setLossProbability(drawProbability());
        network.setDuplicationProbability(drawProbability());
        network.setReordering(drawProbability(), Duration.ofMillis(random.nextBoolean() ? 20 : 1_500));
        cluster.getConsensus().setStallProbability(random.nextBoolean() ? 0 : 0.95);
        if (dropsCancellations) {
            network.drop((_, _, envelope) -> envelope.getExecution().hasCancelTaskId()
                    || envelope.getClient().hasCancelRequestId());
        }
    }

    void repairNetwork() {
        SimulatedNetwork network = cluster.getNetwork();
        network.setLossProbability(0);
        network.setDuplicationProbability(0);
        network.setReordering(0, Duration.ZERO);
        cluster.getConsensus().setStallProbability(0);
    }

    boolean dropsCancellations() {
        return dropsCancellations;
    }

    /** Returns how long work may outlast its query: without a cancellation, until {@code maxDeadline}. */
    Duration getIdleTimeout(Duration maxDeadline) {
        return dropsCancellations ? maxDeadline : Duration.ofMillis(100);
    }

    private double drawProbability() {
        return switch (random.nextInt(3)) {
            case 0 -> 0;
            case 1 -> random.nextDouble(0.02);
            default -> random.nextDouble(0.2);
        };
    }

    @Override
    public void kill(Node node) {
        releaseDiskBudget();
        cluster.getMachine(node).kill(random.nextDouble() < powerLossProbability);
    }

    @Override
    public void restart(Node node, Fault.Disk disk, int snapshotId) {
        releaseDiskBudget();
        Machine machine = cluster.getMachine(node);
        if (node.role() == Role.CATALOG
                && disk != Fault.Disk.KEEP
                && replacesCatalogDisks
                && (badCatalogMachine == null || badCatalogMachine.equals(machine))
                && cluster.getConsensus().canLoseDisk(node.id())) {
            badCatalogMachine = machine;
            machine.replaceDisk(disk, snapshotId);
        }
        boolean isWithinBudget = hasRedundantScanDisks && (badDiskMachine == null || badDiskMachine.equals(machine));
        if (node.role() != Role.INTAKE || disk == Fault.Disk.KEEP || !isWithinBudget) {
            machine.launch();
            return;
        }
        badDiskMachine = machine;
        if (random.nextInt(4) == 0) {
            machine.corruptDisk();
        } else {
            machine.replaceDisk(disk, snapshotId);
        }
        machine.launch();
    }

    /** A disk stops being bad when its node reports that it has caught up. */
    private void releaseDiskBudget() {
        if (badDiskMachine != null && badDiskMachine.getUnreadyReason() == null) {
            badDiskMachine = null;
        }
        if (badCatalogMachine != null && badCatalogMachine.getUnreadyReason() == null) {
            badCatalogMachine = null;
        }
    }

    @Override
    public void applySettings(Node node, FaultSettings settings) {
        cluster.applySettings(node, settings);
    }

    @Override
    public void setPaused(Node node, boolean isPaused) {
        cluster.setPaused(node, isPaused);
    }

    @Override
    public void snapshotDisk(Node node, int snapshotId) {
        cluster.snapshotDisk(node, snapshotId);
    }

    @Override
    public @Nullable String findCatalogLeader() {
        return cluster.findCatalogLeader();
    }
}
