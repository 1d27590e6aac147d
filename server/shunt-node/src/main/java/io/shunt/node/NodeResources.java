package io.shunt.node;

import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.distribution.IndexCache;
import io.shunt.catalog.witness.WitnessStore;
import io.shunt.coordinator.admin.DecisionSource;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.node.sandbox.ProcessSandbox;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Processor;
import io.shunt.query.execution.QueryObserver;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.FileThresholds;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a server or the simulator supplies to a {@link NodeAssembly}, which asks only for what its role needs. */
public interface NodeResources {
    /** Returns the cores of a node for which the cluster file names none. */
    int getProcessorCount();

    long getMaxHeapBytes();

    /** Returns the CPU of a worker's stages. */
    Processor createProcessor(double cores);

    /** Returns a new executor. The one named {@code scan-write} does every fsync of {@link #openDisk}. */
    BackgroundExecutor createExecutor(String name);

    /** Returns a new executor whose work leaves most of the node's {@code cores} to queries. */
    default BackgroundExecutor createPacedExecutor(String name, double cores) {
        return createExecutor(name);
    }

    /** Returns a new executor whose thread yields the CPU to all others, unless there are no threads. */
    default Optional<BackgroundExecutor> createLowPriorityExecutor(String name) {
        return Optional.empty();
    }

    /** Returns an intake node's scan store, or a catalog replica's record of how far those have come. */
    Disk openDisk() throws IOException;

    /** Returns a worker's record of the coordinators' runs. */
    default Disk openRunDisk() {
        return new MemoryDisk();
    }

    default FileThresholds getFileThresholds() {
        return FileThresholds.DEFAULT;
    }

    /** Returns a catalog replica's log. */
    ReplicatedLog openLog(NodeContext context) throws IOException;

    /** Returns the store of a node outside the catalog. */
    default WitnessStore openWitnessStore() throws IOException {
        return new WitnessStore.InMemory();
    }

    default ScorerArchive getScorerArchive() {
        return ScorerArchive.NONE;
    }

    /** Starts the child processes of {@code version}, or returns null if its scorers run in this one. It blocks. */
    default @Nullable ProcessSandbox openSandbox(ScorerArchive.Version version) throws IOException {
        return null;
    }

    default IndexCache getIndexCache() {
        return IndexCache.NONE;
    }

    /** Returns a coordinator's observers, beside the one that collects its status. */
    default List<QueryObserver> createQueryObservers(NodeContext context) throws IOException {
        return List.of();
    }

    /** Returns the spool of a coordinator's event loop, or null if it records no verdicts. */
    @Nullable
    Spool openDecisionSpool(NodeContext context) throws IOException;

    /** Returns the searches of a coordinator's log from before release 0.4.0, or null if it has none. */
    default @Nullable DecisionSource openLegacyDecisionLog(NodeContext context) throws IOException {
        return null;
    }
}
