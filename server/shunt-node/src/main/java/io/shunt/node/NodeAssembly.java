package io.shunt.node;

import io.shunt.catalog.CatalogClient;
import io.shunt.catalog.CatalogReplica;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.catalog.distribution.TopologySubscription;
import io.shunt.catalog.pin.IntakePinner;
import io.shunt.catalog.placement.GroupAdoption;
import io.shunt.catalog.placement.GroupRegistration;
import io.shunt.catalog.placement.IntakeProber;
import io.shunt.catalog.placement.PlacementController;
import io.shunt.catalog.placement.ProbeResponder;
import io.shunt.catalog.scorer.ScorerAdoption;
import io.shunt.catalog.scorer.ScorerRegistration;
import io.shunt.catalog.witness.CatalogWitness;
import io.shunt.coordinator.Coordinator;
import io.shunt.coordinator.admin.CoordinatorAdmin;
import io.shunt.coordinator.admin.ScorerUploads;
import io.shunt.coordinator.admin.StatusReporter;
import io.shunt.decisionlog.DecisionLog;
import io.shunt.decisionlog.FeedClock;
import io.shunt.decisionlog.LocalDecisions;
import io.shunt.decisionlog.history.HistoryService;
import io.shunt.decisionlog.recall.JobServices;
import io.shunt.decisionlog.recall.RecallJobRunner;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.config.ScorerConfig;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.node.sandbox.ProcessSandbox;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.LoopGroup;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.query.SchedulingPolicy;
import io.shunt.query.admission.HeapBudget;
import io.shunt.query.execution.QueryObserver;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.delta.SharedDeltas;
import io.shunt.query.execution.result.DecisionRecorder;
import io.shunt.storage.ProgressWitness;
import io.shunt.storage.ScanReplica;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.write.QuorumWriter;
import io.shunt.worker.FilteredScanSource;
import io.shunt.worker.SliceReader;
import io.shunt.worker.Worker;
import io.shunt.worker.WorkerSettings;
import io.shunt.worker.scoring.LoadedScorer;
import io.shunt.worker.scoring.ScorerAdapter;
import io.shunt.worker.scoring.ScorerLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The components of one event loop of a node, composed by role, as a single component. {@link #start} gives them the cluster file's
 * topology, and they get each newer one that the node learns. Only the event loop calls it.
 */
public final class NodeAssembly implements Component {
    private final ClusterFile clusterFile;
    private final NodeContext context;
    private final NodeResources resources;
    private final FaultDecorators faults;
    private final List<Component> components = new ArrayList<>();
    private final Map<Envelope.KindCase, List<Component>> receiversByKind = new EnumMap<>(Envelope.KindCase.class);
    private final SharedState shared;
    private final @Nullable CatalogWitness witness;
    private @Nullable TopologySubscription subscription;
    private Topology topology;
    private Consumer<Runnable> drainAction = Runnable::run;
    private boolean draining;

    /** What the event loops of a coordinator have in common. */
    private record SharedState(
            LoopGroup<CoordinatorAdmin> admins,
            LoopGroup<QuorumWriter> writers,
            HeapBudget heap,
            SharedDeltas deltas) {}

    /** Builds the node {@code context.nodeId()}. A production node passes {@link FaultDecorators#NONE}. */
    public NodeAssembly(ClusterFile clusterFile, NodeContext context, NodeResources resources, FaultDecorators faults)
            throws IOException {
        this(
                clusterFile,
                context,
                resources,
                faults,
                new SharedState(
                        new LoopGroup<>(),
                        new LoopGroup<>(),
                        new HeapBudget(resources.getMaxHeapBytes()),
                        new SharedDeltas()));
    }

    private NodeAssembly(
            ClusterFile clusterFile,
            NodeContext context,
            NodeResources resources,
            FaultDecorators faults,
            SharedState shared)
            throws IOException {
        this.shared = shared;
        this.clusterFile = clusterFile;
        this.context = new NodeContext(
                context.nodeId(), faults.decorateLoop(context.loop()), context.network(), context.metrics());
        this.resources = resources;
        this.faults = faults;
        topology = new Topology(clusterFile.config().toClusterState());
        MemberConfig member = clusterFile.config().getMember(LoopIds.getNodeId(context.nodeId()));
        // The witness inspects the disk before any other component writes to it.
        witness = member.role() != NodeRole.CATALOG && LoopIds.getLoopIndex(context.nodeId()) == 0
                ? new CatalogWitness(this.context, resources.openWitnessStore(), resources.createExecutor("witness"))
                : null;
        switch (member.role()) {
            case CATALOG -> assembleCatalog();
            case COORDINATOR -> assembleCoordinator(member);
            case INTAKE -> assembleIntake(member);
            case RULE, MIXED -> assembleWorker(member, null, createRuleSubscription(member));
            case NODE_ROLE_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalArgumentException("role=" + member.role());
        }
        if (witness != null) {
            add(witness);
        }
    }

    /** Builds a further {@linkplain LoopIds event loop} of this coordinator. That loop calls it, before any has started. */
    public NodeAssembly assembleLoop(NodeContext loopContext, NodeResources loopResources) throws IOException {
        return new NodeAssembly(clusterFile, loopContext, loopResources, faults, shared);
    }

    private void assembleCatalog() throws IOException {
        ReplicatedLog log = resources.openLog(context);
        var replica = new CatalogReplica(
                context,
                log,
                resources.createExecutor("catalog"),
                resources.createExecutor("catalog-compile"),
                this::onTopology);
        add(new GroupAdoption(context, log, replica.getTurns()));
        add(new PlacementController(context, log, replica.getTurns(), resources.createExecutor("placement")));
        add(new ProgressWitness(context.loop(), resources.openDisk(), resources.createExecutor("scan-write")));
        add(new ScorerAdoption(context.loop(), log, replica::canPropose));
        drainAction = add(replica)::drain;
        add(new StatusReporter(context, this::getUnreadyReason));
    }

    private void assembleCoordinator(MemberConfig member) throws IOException {
        var catalog = add(new CatalogClient(context, this::onTopology));
        if (witness != null) {
            catalog.setAnnouncementListener(witness::recordAnnouncedTopology);
        }
        var writer =
                add(new QuorumWriter(context, onPinned -> catalog.requestPin(_ -> onPinned.run()), shared.writers()));
        if (LoopIds.getLoopIndex(context.nodeId()) == 0) {
            add(new IntakeProber(context));
        }
        var adminExecutor = resources.createExecutor("admin");
        var admin = add(new CoordinatorAdmin(context, this::getUnreadyReason, adminExecutor, shared.admins()));
        List<QueryObserver> observers = new ArrayList<>(List.of(admin));
        observers.addAll(resources.createQueryObservers(context));
        var deltas = new DeltaService(
                context.loop(),
                catalog,
                resources.createProcessor(1),
                shared.deltas(),
                Math.round(clusterFile.config().joinCostUs() * 1_000));
        var policy = SchedulingPolicy.create(
                clusterFile.config().policy(), clusterFile.config().tuning());
        long reuseCacheBytes =
                Math.min((long) (clusterFile.config().reuseCacheMib() * (1 << 20)), resources.getMaxHeapBytes() / 8);
        var feedClock = add(new FeedClock(context.loop()));
        Spool spool = resources.openDecisionSpool(context);
        DecisionLog decisionLog = spool == null
                ? null
                : add(new DecisionLog(context, spool, writer, feedClock, onPin -> catalog.requestPin(onPin::accept)));
        boolean isFirstLoop = LoopIds.getLoopIndex(context.nodeId()) == 0;
        admin.setDecisionSource(new LocalDecisions(
                context.nodeId(), decisionLog, isFirstLoop ? resources.openLegacyDecisionLog(context) : null));
        // The components lack a pinned topology that conflicts with the witness, and a lookup then times out.
        var history = add(new HistoryService(
                context,
                admin,
                adminExecutor,
                writer,
                feedClock,
                onPinned -> catalog.requestPin(pin -> {
                    if (topology.getEpoch() >= pin.topology().getEpoch()) {
                        onPinned.run();
                    }
                })));
        Coordinator coordinator = add(new Coordinator(
                context,
                policy,
                shared.heap(),
                reuseCacheBytes / member.countLoops(),
                catalog,
                deltas,
                catalog,
                writer,
                add(new ScorerUploads(context, history)),
                observers,
                decisionLog == null ? DecisionRecorder.NONE : decisionLog));
        coordinator.setCpuCores(getCores(member));
        var jobServices = new JobServices(
                coordinator::submitJobStep,
                catalog::changeRecallJob,
                writer,
                feedClock,
                decisionLog == null ? Runnable::run : decisionLog::runAfterConfirmation);
        RecallJobRunner jobRunner = isFirstLoop ? add(new RecallJobRunner(context, jobServices)) : null;
        drainAction = onIdle -> {
            if (jobRunner != null) {
                jobRunner.drain();
            }
            coordinator.drain(decisionLog == null ? onIdle : () -> decisionLog.drain(onIdle));
        };
    }

    private void assembleIntake(MemberConfig member) throws IOException {
        Disk disk = resources.openDisk();
        var pinner = add(new IntakePinner(context, getSubscription().getExchange(), this::onTopology));
        BackgroundExecutor writeExecutor = resources.createExecutor("scan-write");
        BackgroundExecutor readExecutor = resources.createExecutor("scan-read");
        var replica = add(new ScanReplica(
                context,
                pinner,
                disk,
                resources.getFileThresholds(),
                writeExecutor,
                readExecutor,
                resources.createExecutor("scan-scrub"),
                resources.createLowPriorityExecutor("history-read").orElse(readExecutor)));
        replica.setCpuCores(getCores(member));
        add(new GroupRegistration(context, replica::isGroupReady, replica::listCopies));
        add(new ProbeResponder(context.nodeId(), () -> getUnreadyReason() == null, replica::describeHealth));
        Worker worker = assembleWorker(
                member,
                new FilteredScanSource(
                        replica,
                        resources.createExecutor("scan-filter"),
                        resources.createExecutor("scan-filter-costly"),
                        context.loop().random()),
                null);
        worker.setSliceReader(new SliceReader(
                context.loop(),
                replica,
                resources.createExecutor("scan-recall"),
                getCores(member),
                () -> worker.describeLoad().getUtilization()));
    }

    private RuleSubscription createRuleSubscription(MemberConfig member) {
        var subscription = new RuleSubscription(
                context,
                resources.createPacedExecutor("rule-index", getCores(member)),
                resources.createPacedExecutor("rule-staging", getCores(member)),
                resources.getIndexCache());
        add(faults.decorateRuleSubscription(subscription, context));
        return subscription;
    }

    private TopologySubscription getSubscription() {
        if (subscription == null) {
            subscription = new TopologySubscription(context, this::onTopology);
        }
        return subscription;
    }

    private double getCores(MemberConfig member) {
        return member.cores() == null ? resources.getProcessorCount() : member.cores();
    }

    private Worker assembleWorker(
            MemberConfig member, @Nullable FilteredScanSource scans, @Nullable RuleSubscription rules)
            throws IOException {
        ClusterConfig config = clusterFile.config();
        double cores = getCores(member);
        Processor processor = faults.decorateProcessor(resources.createProcessor(cores), cores, context);
        ScorerVersions scorers = createScorerVersions(processor, cores);
        var settings = new WorkerSettings(scorers, Math.round(config.joinCostUs() * 1_000), cores);
        Worker worker = add(new Worker(context, settings, processor, scans, rules));
        drainAction = worker::drain;
        if (rules != null) {
            rules.setLoadSource(worker::describeLoad);
        }
        // A coordinator's runs must stay known if the catalog replicas return to old disks together with it.
        add(new ProgressWitness(context.loop(), resources.openRunDisk(), resources.createExecutor("run-witness")));
        add(getSubscription());
        add(new StatusReporter(context, this::getUnreadyReason, (_, report) -> scorers.addToReport(report)));
        return worker;
    }

    private ScorerVersions createScorerVersions(Processor processor, double cores) throws IOException {
        ScorerArchive archive = resources.getScorerArchive();
        var versions = add(new ScorerVersions(
                context,
                archive,
                archive.addVersion(
                        clusterFile.config().scorers(), clusterFile.path().resolveSibling("")),
                version -> loadScorers(version, processor, cores),
                () -> resources.createExecutor("scorer-load"),
                faults::isScorerAlias));
        if (archive instanceof FileScorerArchive files) {
            var packages = add(new ScorerPackageServer(
                    context.loop(),
                    new ScorerPackageStore(files),
                    resources.createExecutor("scorer-chunks"),
                    resources.createExecutor("scorer-packages"),
                    versions::postponeDeletion));
            versions.setFetcher(add(new ScorerFetcher(context, packages)));
        }
        if (versions.hasConfiguredScorers()) {
            add(new ScorerRegistration(context, versions.describeScorers()));
        }
        return versions;
    }

    private LoadedScorers loadScorers(ScorerArchive.Version version, Processor processor, double cores)
            throws IOException {
        ProcessSandbox sandbox = resources.openSandbox(version);
        List<LoadedScorer> scorers = new ArrayList<>();
        for (ScorerConfig config : version.scorers()) {
            scorers.add(
                    sandbox != null && config.needsChildProcess()
                            ? sandbox.connectScorer(config, cores, context, processor, faults)
                            : LoadedScorer.createInWorker(
                                    config.name(),
                                    new ScorerAdapter(
                                            faults.decorateScorer(Scorers.createStandIn(config, processor), processor)),
                                    Scorers.resolveLimits(config, ScorerLimits.UNDECLARED, cores),
                                    processor));
        }
        return new LoadedScorers(version, scorers, sandbox == null ? () -> {} : sandbox::close);
    }

    /** Adds a component, before {@link #start}. */
    public <T extends Component> T add(T component) {
        components.add(component);
        for (Envelope.KindCase kind : Envelope.KindCase.values()) {
            if (component.receivesKind(kind)) {
                receiversByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(component);
            }
        }
        return component;
    }

    public <T extends Component> Optional<T> findComponent(Class<T> type) {
        return components.stream().filter(type::isInstance).map(type::cast).findFirst();
    }

    public Topology getTopology() {
        return topology;
    }

    /** Refuses new work, and runs {@code onIdle} when the accepted work has ended. */
    public void drain(Runnable onIdle) {
        draining = true;
        drainAction.accept(onIdle);
    }

    @Override
    public void start() {
        onTopology(topology);
        components.forEach(Component::start);
    }

    @Override
    public void onTopology(Topology newTopology) {
        if (witness != null && witness.conflictsWith(newTopology)) {
            // Its retention could purge this node's scans.
            witness.onTopology(newTopology);
            return;
        }
        topology = newTopology;
        // No component may use the new cluster version on a connection to an older node.
        context.network().raiseClusterVersion(newTopology.getClusterVersion());
        for (Member member : newTopology.getLoops()) {
            context.network().setAddress(member.getId(), member.getAddress());
        }
        components.forEach(component -> component.onTopology(newTopology));
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        // Whatever the components check, a client must never reach the protocols between nodes.
        if (sender.getTokenHash() == null || envelope.hasClient()) {
            List<Component> receivers = receiversByKind.getOrDefault(envelope.getKindCase(), List.of());
            for (int index = 0; index < receivers.size(); index++) {
                receivers.get(index).onMessage(sender, envelope, delayNanos);
            }
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        components.forEach(component -> component.onDisconnect(peer));
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (draining) {
            return "draining before it stops";
        }
        String joinRefusal = context.network().getJoinRefusal();
        if (joinRefusal != null) {
            return joinRefusal;
        }
        if (witness != null && witness.hasConflict()) {
            // The other components only wait for the topology that it has refused.
            return witness.getUnreadyReason();
        }
        String nodeId = LoopIds.getNodeId(context.nodeId());
        if (topology.findMember(nodeId) == null) {
            return "not a member of the cluster; add it with: shunt node add " + nodeId;
        }
        return components.stream()
                .map(Component::getUnreadyReason)
                .filter(Objects::nonNull)
                // A verification is the reason only if the node serves.
                .min(Comparator.comparing(reason -> reason.startsWith(VERIFYING_PREFIX)))
                .orElse(null);
    }
}
