package io.shunt.workload.fault;

import io.shunt.node.fault.FaultSettings;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import org.jspecify.annotations.Nullable;

/** The real or simulated cluster that a {@link FaultDriver} acts on. Its event loop calls it, so no method may block. */
public interface FaultTarget {
    /** Replaces everything that is injected into {@code node}. The settings outlast a pause and a restart. */
    void applySettings(Node node, FaultSettings settings);

    /** Stops or continues a running process. A restarted process is not paused. */
    void setPaused(Node node, boolean isPaused);

    /** Kills a running or paused process. */
    void kill(Node node);

    /** Saves a crash-consistent copy of the node's disk under {@code snapshotId}. */
    void snapshotDisk(Node node, int snapshotId);

    /** Starts a killed process. {@code snapshotId} names its disk if {@code disk} is {@code OLD}. */
    void restart(Node node, Fault.Disk disk, int snapshotId);

    /** Returns the node id of the catalog leader, or null if none is known. */
    @Nullable
    String findCatalogLeader();
}
