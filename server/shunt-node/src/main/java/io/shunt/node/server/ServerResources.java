package io.shunt.node.server;

import static java.util.Objects.requireNonNull;

import io.shunt.catalog.CatalogReplica;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.witness.WitnessFile;
import io.shunt.catalog.witness.WitnessStore;
import io.shunt.coordinator.admin.DecisionSource;
import io.shunt.decisionlog.legacy.LogFiles;
import io.shunt.decisionlog.legacy.SearchScheduler;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.decisionlog.spool.SpoolDirectory;
import io.shunt.node.FileScorerArchive;
import io.shunt.node.ScorerArchive;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.ScorerConfig;
import io.shunt.node.fault.SlowDisk;
import io.shunt.node.sandbox.ProcessSandbox;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Processor;
import io.shunt.query.execution.QueryObserver;
import io.shunt.raft.RatisLog;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.FileDisk;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.transport.ThreadPriority;
import io.shunt.worker.ThreadProcessor;
import io.shunt.worker.TimeSlice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads and files of one event loop of a real node. */
final class ServerResources extends ThreadResources {
    private static final Logger LOG = LoggerFactory.getLogger(ServerResources.class);

    private final ClusterFile clusterFile;
    private final ClusterConfig config;
    private final NodeOptions options;
    private final @Nullable FaultInjector faults;
    private final @Nullable ServerResources first;
    private @Nullable SpoolDirectory spoolDirectory;

    /** {@code first} belongs to the node's first event loop, and is null for that one. */
    ServerResources(
            EventLoop loop,
            ClusterFile clusterFile,
            NodeOptions options,
            @Nullable FaultInjector faults,
            @Nullable ServerResources first) {
        super(loop);
        this.first = first;
        this.clusterFile = clusterFile;
        config = clusterFile.config();
        this.options = options;
        this.faults = faults;
    }

    @Override
    public BackgroundExecutor createExecutor(String name) {
        BackgroundExecutor executor = super.createExecutor(name);
        if (name.equals("scan-write")) {
            executor.submit(Executors.callable(TimeSlice.SHORT::applyToCurrentThread), _ -> {}, _ -> {});
        }
        return executor;
    }

    @Override
    public Optional<BackgroundExecutor> createLowPriorityExecutor(String name) {
        BackgroundExecutor executor = createExecutor(name);
        executor.submit(Executors.callable(ThreadPriority::lowerCurrentThread), _ -> {}, _ -> {});
        return Optional.of(executor);
    }

    /** With one core or less, a thread for joins would add hand-offs and no parallelism. */
    @Override
    public Processor createProcessor(double cores) {
        return new ThreadProcessor(loop, cores <= 1 ? 0 : (int) Math.ceil(cores));
    }

    @Override
    public @Nullable ProcessSandbox openSandbox(ScorerArchive.Version version) throws IOException {
        return version.scorers().stream().noneMatch(ScorerConfig::needsChildProcess)
                ? null
                : register(new ProcessSandbox(version, options.dataDirectory().resolve("scorer-crash.log")));
    }

    @Override
    public BackgroundExecutor createPacedExecutor(String name, double cores) {
        return new PacedExecutor(createExecutor(name), cores);
    }

    @Override
    public ScorerArchive getScorerArchive() {
        return new FileScorerArchive(options.dataDirectory().resolve("scorers"));
    }

    @Override
    public Disk openDisk() throws IOException {
        Disk disk = new FileDisk(options.dataDirectory().resolve("scans"));
        return faults == null ? disk : new SlowDisk(disk, faults::delayFsync);
    }

    @Override
    public Disk openRunDisk() {
        try {
            return new FileDisk(options.dataDirectory().resolve("runs"));
        } catch (IOException e) {
            LOG.warn("Cannot create directory runs; the coordinators' run numbers stay in memory", e);
            return new MemoryDisk();
        }
    }

    @Override
    public ReplicatedLog openLog(NodeContext context) throws IOException {
        return register(
                new RatisLog(context, options.dataDirectory().resolve("catalog"), clusterFile.getAdminTokenFile()));
    }

    @Override
    public WitnessStore openWitnessStore() throws IOException {
        DurableFiles.createDirectories(options.dataDirectory());
        Path directory = options.dataDirectory();
        return WitnessFile.open(
                directory.resolve("witness"),
                List.of(
                        directory.resolve("scans"),
                        directory.resolve(LogFiles.DIRECTORY_NAME),
                        directory.resolve(SpoolDirectory.NAME)));
    }

    @Override
    public List<QueryObserver> createQueryObservers(NodeContext loopContext) {
        var context =
                new NodeContext(options.nodeId(), loopContext.loop(), loopContext.network(), loopContext.metrics());
        List<QueryObserver> observers = new ArrayList<>();
        if (TraceExporter.isConfigured()) {
            observers.add(register(new TraceExporter(context, createExecutor("trace-export"))));
        }
        if (options.faultFile() != null) {
            observers.add(new SlowRequestLog(options.faultFile())
                    .createObserver(context.nodeId(), createExecutor("slow-requests")));
        }
        return observers;
    }

    @Override
    public @Nullable Spool openDecisionSpool(NodeContext context) throws IOException {
        if (config.decisionLogMib() == 0) {
            SpoolDirectory.markUnrecordedRun(options.dataDirectory());
            return null;
        }
        spoolDirectory = first != null
                ? requireNonNull(first.spoolDirectory)
                : new SpoolDirectory(
                        options.dataDirectory(),
                        (long) config.decisionLogMib() << 20,
                        /* isUpgrade= */ Files.isDirectory(getLegacyLogDirectory()),
                        loop.wallTimeMillis());
        return spoolDirectory.openSpool(loop, createExecutor("decision-spool"));
    }

    @Override
    public @Nullable DecisionSource openLegacyDecisionLog(NodeContext context) throws IOException {
        Double cores = config.getMember(context.nodeId()).cores();
        return Files.isDirectory(getLegacyLogDirectory())
                ? new SearchScheduler(
                        context,
                        createExecutor("decision-search"),
                        getLegacyLogDirectory(),
                        cores == null ? getProcessorCount() : cores)
                : null;
    }

    private Path getLegacyLogDirectory() {
        return options.dataDirectory().resolve(LogFiles.DIRECTORY_NAME);
    }

    void serveRecoveryRequests(CatalogReplica replica) {
        new RecoveryFiles(options.dataDirectory())
                .serveRequests(loop, createExecutor("catalog-recovery"), replica::recoverCatalog);
    }
}
