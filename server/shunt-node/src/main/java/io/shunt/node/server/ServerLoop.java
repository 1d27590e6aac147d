package io.shunt.node.server;

import static java.util.Objects.requireNonNull;

import io.shunt.catalog.CatalogClient;
import io.shunt.catalog.CatalogReplica;
import io.shunt.client.ScreenForwarder;
import io.shunt.coordinator.Coordinator;
import io.shunt.coordinator.admin.CoordinatorAdmin;
import io.shunt.decisionlog.DecisionLog;
import io.shunt.http.Backend;
import io.shunt.http.CoordinatorBackend;
import io.shunt.node.NodeAssembly;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.NettyNetwork;
import io.shunt.transport.NodeCredentials;
import io.shunt.transport.TransportFaults;
import io.shunt.worker.TimeSlice;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One event loop of a running node, with its components and connections. Only a coordinator has several. */
final class ServerLoop implements AutoCloseable {
    private final Metrics metrics = new Metrics();
    private final NettyEventLoop loop;
    private final @Nullable FaultInjector faults;
    private final ServerResources resources;
    private final NettyNetwork network;
    private final NodeContext context;
    private final NodeAssembly assembly;

    /** Builds the loop that follows {@code earlierLoops}. */
    ServerLoop(ClusterFile clusterFile, NodeOptions options, NodeCredentials credentials, List<ServerLoop> earlierLoops)
            throws IOException {
        ClusterConfig config = clusterFile.config();
        ServerLoop first = earlierLoops.isEmpty() ? null : earlierLoops.getFirst();
        loop = new NettyEventLoop(first == null ? "event-loop" : "event-loop-" + earlierLoops.size(), metrics);
        NodeRole role = config.getMember(options.nodeId()).role();
        // A join worker's loop joins rows itself, or passes its slice on to the threads that do.
        loop.execute(
                (role == NodeRole.RULE || role == NodeRole.MIXED ? TimeSlice.LONG : TimeSlice.SHORT)
                        ::applyToCurrentThread);
        faults = options.faultFile() == null
                ? null
                : new FaultInjector(config, config.getMember(options.nodeId()), loop);
        TransportFaults transportFaults = faults == null ? null : faults.getTransportFaults();
        FaultDecorators decorators =
                faults == null ? FaultDecorators.NONE : FaultDecorators.create(faults::getSettings);
        resources = new ServerResources(loop, clusterFile, options, faults, first == null ? null : first.resources);
        network = resources.register(
                first == null
                        ? NettyNetwork.createForNode(loop, metrics, credentials, transportFaults)
                        : first.network.addLoop(loop, metrics, transportFaults));
        context = new NodeContext(LoopIds.formatLoopId(options.nodeId(), earlierLoops.size()), loop, network, metrics);
        assembly = EventLoops.call(
                loop,
                () -> first == null
                        ? new NodeAssembly(clusterFile, context, resources, decorators)
                        : first.assembly.assembleLoop(context, resources));
    }

    /** Starts the components, and returns what serves the HTTP requests of a coordinator. */
    Optional<Backend> start() throws IOException {
        return EventLoops.call(loop, () -> {
            Optional<Backend> backend =
                    assembly.findComponent(Coordinator.class).map(this::addHttpBackend);

            network.addComponent(assembly);
            assembly.start();
            assembly.findComponent(CatalogReplica.class).ifPresent(resources::serveRecoveryRequests);
            return backend;
        });
    }

    private CoordinatorBackend addHttpBackend(Coordinator coordinator) {
        var backend = new CoordinatorBackend(
                loop,
                metrics,
                coordinator,
                getTokenLease()::isTokenKnown,
                () -> Optional.ofNullable(assembly.getUnreadyReason()).orElse(coordinator.getAvoidanceReason()));
        backend.setHomeFinder(coordinator::findHomeUrl);
        backend.setForwarder(assembly.add(new ScreenForwarder(context, coordinator)));
        backend.setMajorityProbe(coordinator::confirmMajority);
        backend.setOutcomeRecorder(
                assembly.findComponent(CoordinatorAdmin.class).orElseThrow().getHttpOutcomes());
        return assembly.add(backend);
    }

    TokenLease getTokenLease() {
        return assembly.findComponent(CatalogClient.class).orElseThrow().getTokenLease();
    }

    Metrics getMetrics() {
        return metrics;
    }

    NettyNetwork getNetwork() {
        return network;
    }

    void applyFaults(FaultSettings settings) {
        requireNonNull(faults).applySettings(settings);
    }

    CompletableFuture<Map<String, Double>> collectMetrics() {
        return CompletableFuture.supplyAsync(metrics::takeSnapshot, loop::execute);
    }

    CompletableFuture<Optional<String>> checkReadiness() {
        return CompletableFuture.supplyAsync(() -> Optional.ofNullable(assembly.getUnreadyReason()), loop::execute);
    }

    Optional<String> readJoinRefusal() throws IOException {
        return EventLoops.call(loop, () -> Optional.ofNullable(network.getJoinRefusal()));
    }

    Topology readTopology() throws IOException {
        return EventLoops.call(loop, assembly::getTopology);
    }

    void drain(Runnable onIdle) {
        loop.execute(() -> assembly.drain(onIdle));
    }

    /** Completes a coordinator's decision log after its last query. */
    void closeDecisionLog(Runnable onClosed) {
        loop.execute(
                () -> assembly.findComponent(DecisionLog.class).ifPresentOrElse(log -> log.close(onClosed), onClosed));
    }

    @Override
    public void close() {
        resources.close();
        loop.close();
    }
}
