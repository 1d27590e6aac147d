package io.shunt.peer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.grpc.Channel;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.shunt.node.Scorers;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.node.fault.FaultSettings;
import io.shunt.node.server.EventLoops;
import io.shunt.node.server.FaultChannel;
import io.shunt.node.server.FaultInjector;
import io.shunt.node.server.LogConfigurator;
import io.shunt.node.server.NodeOptions;
import io.shunt.node.server.StatusFile;
import io.shunt.peer.wire.JoinResponse;
import io.shunt.peer.wire.Publication;
import io.shunt.peer.wire.Task;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.storage.ScanReplica;
import io.shunt.storage.disk.FileDisk;
import io.shunt.storage.write.QuorumWriter;
import io.shunt.transport.BackgroundThread;
import io.shunt.transport.NettyEventLoop;
import io.shunt.worker.ThreadProcessor;
import java.io.IOException;
import java.io.OutputStream;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** One process of the peer stack, under the benchmark's launcher. A catalog process has no job, and stays idle. */
public final class PeerNode {
    private final NodeOptions options = NodeOptions.fromSystemProperties();
    private final ClusterFile clusterFile = ClusterFile.read(options.clusterFile());
    private final ClusterConfig config = clusterFile.config();
    private final MemberConfig member = config.getMember(options.nodeId());
    private final Metrics metrics = new Metrics();
    private final NettyEventLoop loop = new NettyEventLoop("event-loop", metrics);
    private final FaultInjector faults = new FaultInjector(config, member, loop);
    private final Set<SocketAddress> rackAddresses = config.members().stream()
            .filter(other -> other.rack() == member.rack())
            .map(other -> Channels.resolveAddress(other.address()))
            .collect(Collectors.toSet());
    private final Channels channels = new Channels(loop, this::getRequestDelayNanos);
    private final Map<String, ManagedChannel> channelByNodeId = new HashMap<>();
    private final StoreNetwork network = new StoreNetwork(member.id(), loop, this::getChannel);
    private final NodeContext context = new NodeContext(member.id(), loop, network, metrics);
    private final ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(Methods.SERVICE_NAME);

    private PeerNode() throws IOException {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        NodeOptions options = NodeOptions.fromSystemProperties();
        LogConfigurator.configureNode(options.nodeId(), options.logFile());
        new PeerNode().start();
        // The launcher holds the other end of standard input.
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }

    private void start() throws IOException, InterruptedException {
        new FaultChannel(requireNonNull(options.faultFile()))
                .serve(faults::applySettings, () -> EventLoops.call(loop, metrics::takeSnapshot));
        Component store = EventLoops.call(loop, () -> {
            Component component = switch (member.role()) {
                case COORDINATOR -> assembleCoordinator();
                case INTAKE -> assembleIntake();
                case RULE, MIXED -> assembleJoinWorker();
                default -> new Component() {};
            };
            // This stack has no catalog, and the store ignores the groups of epoch 0.
            network.startStore(
                    component,
                    new Topology(config.toClusterState().toBuilder()
                            .clearMembers()
                            .setEpoch(1)
                            .build()));
            return component;
        });
        // The caller adds the round trip between nodes. As in Shunt, a coordinator adds that of its clients.
        channels.serve(
                member.address(),
                service.build(),
                () -> faults.getSettings().drawSendDelayNanos(loop.random())
                        + (member.role() == NodeRole.COORDINATOR
                                ? faults.getSettings().crossRackRttNanos()
                                : 0));
        while (EventLoops.call(loop, () -> store.getUnreadyReason() != null || !isConnected())) {
            Thread.sleep(100);
        }
        StatusFile.write(requireNonNull(options.statusFile()), StatusFile.READY);
    }

    /** Skips the reconnection backoff of channels whose servers started later. */
    private boolean isConnected() {
        List<ManagedChannel> unready = channelByNodeId.values().stream()
                .filter(channel -> channel.getState(true) != ConnectivityState.READY)
                .toList();
        channelByNodeId.values().forEach(ManagedChannel::resetConnectBackoff);
        return unready.isEmpty();
    }

    private Component assembleCoordinator() {
        var writer = new QuorumWriter(context, Runnable::run);
        ManagedChannel joinWorkers = channels.connectBalanced(
                PeerClient.findAddresses(config, NodeRole.RULE, NodeRole.MIXED),
                Map.of(Methods.JOIN_SCREEN, PeerTuning.SCREEN_HEDGE_MS, Methods.JOIN_SWEEP, PeerTuning.SWEEP_HEDGE_MS));
        var coordinator = new PeerCoordinator(loop, config, writer, joinWorkers, this::getChannel);
        service.addMethod(
                        Methods.SCREEN,
                        new HedgeLimiter<>(Calls.createHandler(batch -> coordinator.screen(batch, Context.current()))))
                .addMethod(Methods.SWEEP, Calls.createHandler(batch -> coordinator.sweep(batch, Context.current())))
                .addMethod(Methods.PUBLISH, Calls.createHandler(publication -> {
                    coordinator.activateVersion(publication.getVersion());
                    joinWorkers.resetConnectBackoff();
                    return CompletableFuture.completedFuture(Publication.getDefaultInstance());
                }));
        return writer;
    }

    private Component assembleIntake() throws IOException {
        var replica = new ScanReplica(
                context,
                Runnable::run,
                new FileDisk(options.dataDirectory().resolve("scans")),
                new BackgroundThread("scan-write", loop),
                new BackgroundThread("scan-read", loop));
        PeerWorker worker = createWorker(new RulerMatcher());
        service.addMethod(Methods.STORE, network.createHandler())
                .addMethod(Methods.READ, Calls.createHandler(task -> worker.read(replica, task, Context.current())));
        return replica;
    }

    private Component assembleJoinWorker() throws IOException {
        var matcher = new RulerMatcher();
        PeerWorker worker = createWorker(matcher);
        var version = new AtomicLong();
        metrics.registerGauge("rule_version", version::get);
        var indexer = new BackgroundThread("rule-index", loop);
        ServerCallHandler<Task, JoinResponse> join = Calls.createHandler(task -> worker.join(task, Context.current()));
        service.addMethod(Methods.JOIN_SCREEN, join)
                .addMethod(Methods.JOIN_SWEEP, join)
                .addMethod(Methods.PUBLISH, Calls.createHandler(publication -> {
                    var response = new CompletableFuture<Publication>();
                    indexer.submit(
                            () -> {
                                RuleDelta delta = RuleDelta.parseFrom(publication.getDelta());
                                matcher.apply(
                                        publication.getVersion(),
                                        CatalogCodec.decodeUpserts(delta),
                                        delta.getDeletedIdsList());
                                version.set(publication.getVersion());
                                return Publication.getDefaultInstance();
                            },
                            response::complete,
                            response::completeExceptionally);
                    return response;
                }));
        return new Component() {};
    }

    private PeerWorker createWorker(RulerMatcher matcher) throws IOException {
        double cores = member.cores() == null ? Runtime.getRuntime().availableProcessors() : member.cores();
        FaultDecorators decorators = FaultDecorators.create(faults::getSettings);
        Processor processor = decorators.decorateProcessor(
                new ThreadProcessor(loop, cores <= 1 ? 0 : (int) Math.ceil(cores)), cores, context);
        boolean scorerBlocks = requireNonNullElse(config.scorers().getFirst().standInWaitUs(), 0.0) > 0;
        return new PeerWorker(
                loop,
                processor,
                decorators.decorateScorer(Scorers.createStandIn(config.scorers().getFirst(), processor), processor),
                scorerBlocks ? Executors.newFixedThreadPool(PeerTuning.SCORER_THREADS.getValue()) : null,
                matcher,
                Math.round(config.joinCostUs() * 1_000));
    }

    private Channel getChannel(String nodeId) {
        return channelByNodeId.computeIfAbsent(
                nodeId, _ -> channels.connect(config.getMember(nodeId).address()));
    }

    private long getRequestDelayNanos(SocketAddress server) {
        FaultSettings settings = faults.getSettings();
        return settings.drawSendDelayNanos(loop.random())
                + (rackAddresses.contains(server) ? settings.sameRackRttNanos() : settings.crossRackRttNanos());
    }
}
