package io.shunt.node.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogClient;
import io.shunt.coordinator.Coordinator;
import io.shunt.coordinator.admin.CoordinatorAdmin;
import io.shunt.http.CoordinatorBackend;
import io.shunt.http.HttpServer;
import io.shunt.node.NodeAssembly;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.protocol.Metrics;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.TokenLease;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.NettyNetwork;
import io.shunt.transport.NodeCredentials;
import io.shunt.transport.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: its components on an event loop, and its listeners. */
final class NodeServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

    private static final int MANY_ROWS_BYTES = 32 << 20;

    private final Metrics metrics = new Metrics();
    private final NettyEventLoop loop = new NettyEventLoop("event-loop", metrics);
    private final ServerResources resources;
    private final NettyNetwork network;
    private final NodeAssembly assembly;
    private @Nullable HttpServer httpServer;

    /** Starts the node, and returns once it listens. */
    NodeServer(ClusterFile clusterFile, MemberConfig member, NodeOptions options) throws IOException {
        FaultInjector faults =
                options.faultFile() == null ? null : enableFaults(clusterFile.config(), member, options.faultFile());
        NodeCredentials credentials = readCredentials(clusterFile, member.id());
        resources = new ServerResources(loop, clusterFile.config(), options, faults);
        network = resources.register(NettyNetwork.createForNode(
                loop, metrics, credentials, faults == null ? null : faults.getTransportFaults()));
        var context = new NodeContext(member.id(), loop, network, metrics);
        FaultDecorators decorators =
                faults == null ? FaultDecorators.NONE : FaultDecorators.create(faults::getSettings);
        assembly = EventLoops.call(loop, () -> new NodeAssembly(clusterFile, context, resources, decorators));

        ProcessMetrics.registerGauges(metrics, credentials.tls());
        Optional<CoordinatorBackend> httpBackend = EventLoops.call(loop, () -> {
            Optional<CoordinatorBackend> backend = assembly.findComponent(Coordinator.class)
                    .map(coordinator -> assembly.add(new CoordinatorBackend(
                            loop, metrics, coordinator, getTokenLease()::isTokenKnown, assembly::getUnreadyReason)));
            backend.ifPresent(present -> present.setOutcomeRecorder(
                    assembly.findComponent(CoordinatorAdmin.class).orElseThrow().getHttpOutcomes()));
            assembly.findComponent(CoordinatorAdmin.class).ifPresent(admin -> resources.serveDecisions(context, admin));
            network.addComponent(assembly);
            assembly.start();
            return backend;
        });
        MemberConfig local = member.withListenAddresses();
        network.listenForNodes(local.address().toString());
        if (httpBackend.isPresent()) {
            Address httpAddress = requireNonNull(local.httpAddress());
            httpServer = HttpServer.start(
                    new InetSocketAddress(httpAddress.host(), httpAddress.port()),
                    credentials.tls(),
                    httpBackend.get(),
                    metrics);
            network.listenForClients(String.valueOf(local.clientAddress()), getTokenLease()::isTokenKnown);
        }
    }

    private TokenLease getTokenLease() {
        return assembly.findComponent(CatalogClient.class).orElseThrow().getTokenLease();
    }

    static NodeCredentials readCredentials(ClusterFile clusterFile, String nodeId) throws IOException {
        return new NodeCredentials(
                nodeId,
                Files.readString(clusterFile.getClusterSecretFile()).strip(),
                clusterFile.config().tls() ? TlsFiles.locate(clusterFile.getSecretsDirectory(), nodeId) : null);
    }

    private FaultInjector enableFaults(ClusterConfig config, MemberConfig member, Path faultFile) throws IOException {
        LOG.warn("Fault injection is enabled, through {}", faultFile);
        var faults = new FaultInjector(config, member, loop);
        new FaultChannel(faultFile).serve(faults::applySettings, () -> EventLoops.call(loop, metrics::takeSnapshot));
        return faults;
    }

    /** Returns {@link StatusFile#READY}, or what the node waits for. */
    String readStatus() throws IOException {
        return EventLoops.call(loop, () -> Objects.requireNonNullElse(assembly.getUnreadyReason(), StatusFile.READY));
    }

    boolean holdsManyRows() throws IOException {
        return EventLoops.call(
                loop,
                () -> assembly.findComponent(Coordinator.class).isPresent()
                        && metrics.takeSnapshot().getOrDefault("buffered_row_bytes", 0.0) > MANY_ROWS_BYTES);
    }

    /** Directs new work to other nodes, and waits for the accepted work to end. */
    void drain() {
        LOG.info("Draining");

        awaitCallback("The drain", onIdle -> loop.execute(() -> assembly.drain(onIdle)));
    }

    @Override
    public void close() {
        if (httpServer != null) {
            httpServer.close();
        }
        // A drained node still answers, so its decision log and executors must outlast every connection.
        awaitCallback(
                "Closing the sockets and the decision log",
                onClosed -> network.closeSockets(() -> resources.closeDecisionLog(onClosed)));
        resources.close();
        loop.close();
    }

    /** Starts {@code action}, and waits until it runs its callback or {@link #DRAIN_TIMEOUT} passes. */
    private static void awaitCallback(String description, Consumer<Runnable> action) {
        var finished = new CompletableFuture<Boolean>();
        action.accept(() -> finished.complete(true));
        if (!finished.completeOnTimeout(false, DRAIN_TIMEOUT.toMillis(), MILLISECONDS)
                .join()) {
            LOG.warn("{} is still running after {} s", description, DRAIN_TIMEOUT.toSeconds());
        }
    }
}
