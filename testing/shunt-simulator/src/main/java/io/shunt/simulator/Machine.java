package io.shunt.simulator;

import static java.util.Objects.requireNonNull;

import io.shunt.catalog.CatalogReplica;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.distribution.IndexCache;
import io.shunt.catalog.witness.WitnessStore;
import io.shunt.coordinator.Coordinator;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.node.NodeAssembly;
import io.shunt.node.NodeResources;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.node.fault.FaultSettings;
import io.shunt.node.fault.SlowDisk;
import io.shunt.node.fault.SlowRequest;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.RecoveryRequest;
import io.shunt.query.execution.QueryObserver;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.FileThresholds;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedHost;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.report.Measurements;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The machine of one node: its disk and injected faults, which outlast its processes. */
final class Machine {
    private final Node node;
    private final Environment environment;
    private final RandomGenerator random;
    private final Map<Integer, MemoryDisk> snapshotById = new HashMap<>();
    // The counters of the processes that have ended.
    private final Map<String, Double> retiredCounters = new TreeMap<>();

    private final List<SlowRequest> slowRequests = new ArrayList<>();
    private MemoryDisk disk = new MemoryDisk();
    private WitnessStore witnessStore = new WitnessStore.InMemory();
    private SpoolDisk spoolDisk;
    /** When the spool may have lost records, on the virtual clock. */
    private final List<Long> spoolLossNanos = new ArrayList<>();

    private FaultSettings settings = FaultSettings.NONE;
    private long retiredCpuNanos;
    private boolean paused;
    private Cancellable pendingBoot = () -> {};
    private CompletableFuture<Boolean> recovery = new CompletableFuture<>();
    /** The event loops of the running process. Each is a node of the simulated network. */
    private final List<Loop> loops = new ArrayList<>();

    private record Loop(SimulatedNode endpoint, NodeAssembly assembly, Resources resources) {}

    /** What the machines of a cluster share. */
    record Environment(
            VirtualScheduler scheduler,
            SimulatedNetwork network,
            SimulatedConsensus consensus,
            ClusterFile clusterFile,
            IndexCache indexCache,
            CostProfile costs,
            List<SimulatedHost> hosts,
            StorageProfile storage,
            boolean checksInvariants) {}

    Machine(Node node, Environment environment) {
        this.node = node;
        this.environment = environment;
        random = environment.scheduler().splitRandom();
        spoolDisk = environment.storage().createSpoolDisk();
    }

    Node getNode() {
        return node;
    }

    List<SlowRequest> getSlowRequests() {
        return slowRequests;
    }

    List<Long> getSpoolLossNanos() {
        return spoolLossNanos;
    }

    FaultSettings getSettings() {
        return settings;
    }

    void applySettings(FaultSettings newSettings) {
        settings = newSettings;
    }

    void setPaused(boolean isPaused) {
        for (Loop loop : loops) {
            if (isPaused && !paused) {
                loop.endpoint().getLoop().pause();
            } else if (!isPaused && paused) {
                loop.endpoint().getLoop().resume();
            }
        }
        paused = isPaused;
    }

    /** Launches a process, which listens after its boot time. */
    void launch() {
        pendingBoot = environment.scheduler().schedule(Hardware.drawBootNanos(random), this::boot);
    }

    /** Divides a limit on the process evenly among its event loops. 0 lifts it. */
    void setCpuLimit(double cores) {
        int loopCount = getConfig().countLoops();
        for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
            environment.network().setCpuLimit(LoopIds.formatLoopId(node.id(), loopIndex), cores / loopCount);
        }
    }

    private long getWakeUpNanos() {
        return environment.costs().getWakeUpNanos(node.role());
    }

    private MemberConfig getConfig() {
        return environment.clusterFile().config().getMember(node.id());
    }

    private void boot() {
        for (int loopIndex = 0; loopIndex < getConfig().countLoops(); loopIndex++) {
            loops.add(createLoop(loopIndex));
        }
        Address clientAddress = getConfig().clientAddress();
        for (Loop loop : loops) {
            loop.endpoint().start(loop.assembly());
            if (clientAddress != null) {
                loop.endpoint().listen(LoopIds.formatLoopId(clientAddress.toString(), loops.indexOf(loop)));
            }
            if (paused) {
                loop.endpoint().getLoop().pause();
            }
        }
    }

    private Loop createLoop(int loopIndex) {
        SimulatedNode endpoint = environment.network().addNode(LoopIds.formatLoopId(node.id(), loopIndex));
        endpoint.getLoop().setWakeUpCostNanos(environment.costs().getWarmWakeUpNanos(), getWakeUpNanos());
        List<SimulatedHost> hosts = environment.hosts();
        endpoint.getLoop().setHost(hosts.isEmpty() ? null : hosts.get(node.index() % hosts.size()));
        var resources = new Resources(endpoint);
        NodeAssembly assembly;
        try {
            assembly = loopIndex > 0
                    ? loops.getFirst().assembly().assembleLoop(endpoint.getContext(), resources)
                    : new NodeAssembly(
                            environment.clusterFile(),
                            endpoint.getContext(),
                            resources,
                            FaultDecorators.create(() -> settings, resources::getStageCpuNanos));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var epochCharger = new EpochCharger(endpoint.getLoop(), assembly::getTopology, environment.costs());
        Optional<Coordinator> checkedCoordinator =
                assembly.findComponent(Coordinator.class).filter(_ -> environment.checksInvariants());
        endpoint.getLoop().setAfterEachEvent(() -> {
            epochCharger.chargeNewEpoch();
            checkedCoordinator.ifPresent(Coordinator::checkInvariants);
        });
        return new Loop(endpoint, assembly, resources);
    }

    /** Ends the process. A power loss also drops its unsynced writes, and closes no connection. */
    void kill(boolean losesPower) {
        pendingBoot.cancel();
        recovery.complete(false);
        paused = false;
        if (loops.isEmpty()) {
            return;
        }
        addRunningCounters(retiredCounters);
        retiredCpuNanos = getCpuNanos();
        for (Loop loop : loops) {
            loop.resources().interruptWrite();
            if (losesPower) {
                loop.endpoint().powerOff();
            } else {
                loop.endpoint().crash();
            }
        }
        if (losesPower) {
            disk.losePower(random);
            spoolLossNanos.add(environment.scheduler().nanoTime());
        }
        spoolDisk.endProcess(losesPower);
        loops.clear();
    }

    void snapshotDisk(int snapshotId) {
        snapshotById.put(snapshotId, disk.copy());
        environment.consensus().snapshotDisk(node.id(), snapshotId);
    }

    void replaceDisk(Fault.Disk state, int snapshotId) {
        if (state != Fault.Disk.KEEP) {
            witnessStore = new WitnessStore.InMemory();
            spoolDisk = environment.storage().createSpoolDisk();
            spoolLossNanos.add(environment.scheduler().nanoTime());
        }
        if (state != Fault.Disk.KEEP && node.role() == Role.CATALOG) {
            environment.consensus().replaceDisk(node.id(), state, snapshotId);
        }
        disk = switch (state) {
            case KEEP -> disk;
            case EMPTY -> new MemoryDisk();
            case OLD -> Objects.requireNonNullElseGet(snapshotById.remove(snapshotId), MemoryDisk::new);
        };
    }

    /** Runs {@code shunt catalog recover}, and reports whether it succeeded before the process ended. */
    void recoverCatalog(Consumer<Boolean> onFinished) {
        if (loops.isEmpty()) {
            onFinished.accept(false);
            return;
        }
        CompletableFuture<Boolean> outcome = new CompletableFuture<>();
        recovery = outcome;
        var _ = outcome.thenAccept(onFinished);
        CatalogReplica replica = getComponent(CatalogReplica.class);
        loops.getFirst()
                .endpoint()
                .getLoop()
                .execute(() -> replica.recoverCatalog(
                        RecoveryRequest.getDefaultInstance(), result -> outcome.complete(!result.hasFailure())));
    }

    /** Returns a component of the running process's first event loop. */
    <T extends Component> T getComponent(Class<T> type) {
        return loops.getFirst().assembly().findComponent(type).orElseThrow();
    }

    void corruptDisk() {
        disk.corrupt(random);
    }

    @Nullable
    String getUnreadyReason() {
        return loops.isEmpty()
                ? "not running"
                : loops.stream()
                        .map(loop -> loop.assembly().getUnreadyReason())
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    /** Returns a gauge of the running process, or 0. */
    double readGauge(String name) {
        return takeSnapshot().getOrDefault(name, 0.0);
    }

    private Map<String, Double> takeSnapshot() {
        return Metrics.mergeSnapshots(loops.stream()
                .map(loop -> loop.endpoint().getContext().metrics().takeSnapshot())
                .toList());
    }

    /** Adds the counters of all this machine's processes to {@code totals}. */
    void addCounters(Map<String, Double> totals) {
        retiredCounters.forEach((name, value) -> totals.merge(name, value, Double::sum));
        addRunningCounters(totals);
    }

    private void addRunningCounters(Map<String, Double> totals) {
        takeSnapshot().forEach((name, value) -> {
            if (Measurements.isCounter(name)) {
                totals.merge(name, value, Double::sum);
            }
        });
    }

    long getCpuNanos() {
        return retiredCpuNanos
                + loops.stream()
                        .mapToLong(loop -> loop.endpoint().getLoop().getConsumedCpuNanos())
                        .sum();
    }

    private final class Resources implements NodeResources {
        private final SimulatedNode owner;
        private final List<SimulatedBackgroundExecutor> executors = new ArrayList<>();
        private boolean diesBeforeSync;
        private @Nullable VirtualProcessor processor;

        private Resources(SimulatedNode owner) {
            this.owner = owner;
        }

        /** Ends the write in progress, if any, either before or after its sync. */
        private void interruptWrite() {
            diesBeforeSync = random.nextBoolean();
            executors.forEach(SimulatedBackgroundExecutor::abort);
        }

        @Override
        public long getMaxHeapBytes() {
            return Hardware.MAX_HEAP_BYTES;
        }

        @Override
        public int getProcessorCount() {
            return Hardware.PROCESSOR_COUNT;
        }

        @Override
        public Processor createProcessor(double cores) {
            processor = new VirtualProcessor(
                    environment.scheduler(),
                    owner.getLoop(),
                    cores <= 1 ? 0 : (int) Math.ceil(cores),
                    getWakeUpNanos());
            return processor;
        }

        private long getStageCpuNanos() {
            return requireNonNull(processor).getConsumedCpuNanos();
        }

        @Override
        public BackgroundExecutor createExecutor(String name) {
            var executor = new SimulatedBackgroundExecutor(owner.getLoop(), () -> {
                owner.getLoop().recordOtherThreadCpu(getWakeUpNanos());
                return switch (name) {
                    case "scan-write" -> Hardware.drawFsyncNanos(random) + settings.fsyncDelayNanos();
                    case "witness" -> 2 * (Hardware.drawFsyncNanos(random) + settings.fsyncDelayNanos());
                    case "rule-index", "rule-staging" -> Hardware.drawIndexBuildNanos(random);
                    default -> Hardware.drawHandOffNanos(random);
                };
            });
            executors.add(executor);
            return executor;
        }

        @Override
        public IndexCache getIndexCache() {
            return environment.indexCache();
        }

        @Override
        public List<QueryObserver> createQueryObservers(NodeContext context) {
            QueryObserver recorder = SlowRequest.createObserver(node.id(), slowRequests::add);
            return environment.checksInvariants() ? List.of(recorder, new QueryAudit()) : List.of(recorder);
        }

        @Override
        public Disk openDisk() {
            return new SlowDisk(disk, () -> {
                if (diesBeforeSync) {
                    throw new IllegalStateException(node.id() + " died before the sync");
                }
            });
        }

        @Override
        public FileThresholds getFileThresholds() {
            return environment.storage().thresholds();
        }

        @Override
        public Spool openDecisionSpool(NodeContext context) throws IOException {
            return spoolDisk.openSpool(context, createExecutor("decision-spool"));
        }

        @Override
        public WitnessStore openWitnessStore() {
            return witnessStore;
        }

        @Override
        public ReplicatedLog openLog(NodeContext context) {
            return environment.consensus().openLog(owner);
        }
    }
}
