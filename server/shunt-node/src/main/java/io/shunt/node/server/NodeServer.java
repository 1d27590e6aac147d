package io.shunt.node.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.http.Backend;
import io.shunt.http.HttpServer;
import io.shunt.http.LoopBackends;
import io.shunt.http.MonitorServer;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.MemberConfig;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.transport.NodeCredentials;
import io.shunt.transport.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: its event loops and its listeners. */
final class NodeServer implements MonitorServer.Source, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

    private static final int MANY_ROWS_BYTES = 32 << 20;

    private final ClusterFile clusterFile;
    private final List<ServerLoop> loops = new ArrayList<>();
    private final MonitorServer monitorServer;
    private @Nullable HttpServer httpServer;

    /** Starts the node, and returns once it listens. */
    NodeServer(ClusterFile clusterFile, MemberConfig member, NodeOptions options) throws IOException {
        this.clusterFile = clusterFile;
        NodeCredentials credentials = readCredentials(clusterFile, member.id());
        while (loops.size() < member.countLoops()) {
            loops.add(new ServerLoop(clusterFile, options, credentials, List.copyOf(loops)));
        }
        ServerLoop first = loops.getFirst();
        if (options.faultFile() != null) {
            enableFaults(options.faultFile());
        }
        ProcessMetrics.registerGauges(first.getMetrics(), credentials.tls());
        List<Backend> httpBackends = new ArrayList<>();
        for (ServerLoop loop : loops) {
            loop.start().ifPresent(httpBackends::add);
        }
        MemberConfig local = member.withListenAddresses();
        first.getNetwork().listenForNodes(local.address().toString());
        if (!httpBackends.isEmpty()) {
            Address httpAddress = requireNonNull(local.httpAddress());
            httpServer = HttpServer.start(
                    new InetSocketAddress(httpAddress.host(), httpAddress.port()),
                    credentials.tls(),
                    httpBackends.size() == 1 ? httpBackends.getFirst() : new LoopBackends(httpBackends),
                    first.getMetrics());
            first.getNetwork()
                    .listenForClients(String.valueOf(local.clientAddress()), first.getTokenLease()::isTokenKnown);
        }
        monitorServer = startMonitorServer(clusterFile.config(), member);
        MonitorPort.publishPort(
                options.dataDirectory(), monitorServer.getAddress().getPort());
    }

    private MonitorServer startMonitorServer(ClusterConfig config, MemberConfig member) throws IOException {
        Address address = member.listen() == null ? null : member.listen().monitorAddress();
        if (address != null) {
            return MonitorServer.start(new InetSocketAddress(address.host(), address.port()), this);
        }
        while (true) {
            MonitorServer server =
                    MonitorServer.start(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), this);
            // The kernel can pick the port of a node on this machine that is not running now.
            if (config.members().stream()
                    .flatMap(other -> other.withListenAddresses().listAddresses())
                    .noneMatch(other -> other.port() == server.getAddress().getPort())) {
                return server;
            }
            server.close();
        }
    }

    static NodeCredentials readCredentials(ClusterFile clusterFile, String nodeId) throws IOException {
        return new NodeCredentials(
                nodeId,
                Files.readString(clusterFile.getClusterSecretFile()).strip(),
                clusterFile.config().tls() ? TlsFiles.locate(clusterFile.getSecretsDirectory(), nodeId) : null);
    }

    private void enableFaults(Path faultFile) throws IOException {
        LOG.warn("Fault injection is enabled, through {}", faultFile);
        new FaultChannel(faultFile)
                .serve(settings -> loops.forEach(loop -> loop.applyFaults(settings)), this::readMetrics);
    }

    @Override
    public CompletableFuture<Map<String, Double>> collectMetrics() {
        return collectFromLoops(ServerLoop::collectMetrics).thenApplyAsync(Metrics::mergeSnapshots);
    }

    @Override
    public CompletableFuture<Optional<String>> checkReadiness() {
        return collectFromLoops(ServerLoop::checkReadiness)
                .thenApply(reasons -> reasons.stream().flatMap(Optional::stream).findFirst());
    }

    private <T> CompletableFuture<List<T>> collectFromLoops(Function<ServerLoop, CompletableFuture<T>> reader) {
        List<CompletableFuture<T>> results = loops.stream().map(reader).toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    }

    private SortedMap<String, Double> readMetrics() {
        return Metrics.mergeSnapshots(
                collectFromLoops(ServerLoop::collectMetrics).join());
    }

    /** Returns {@link StatusFile#READY}, or what the node waits for. */
    String readStatus() {
        return checkReadiness().join().orElse(StatusFile.READY);
    }

    /** Fails if the cluster has finalized an upgrade to a newer release. */
    void checkRelease() throws IOException {
        Optional<String> refusal = loops.getFirst().readJoinRefusal();
        if (refusal.isPresent()) {
            throw new IOException(refusal.get());
        }
    }

    /** Compares the cluster file with the catalog's topology, which a ready node has. The settings of a catalog that awaits a restore are unknown. */
    void checkClusterFile() throws IOException {
        ClusterState state = loops.getFirst().readTopology().getState();
        if (!state.getLineage().getAwaitsRestore()) {
            clusterFile.checkSettings(state);
        }
    }

    /** Returns the sum of the queries, tasks and written rows that this process has received. */
    long countWorkItems() {
        return (long) readMetrics().entrySet().stream()
                .filter(metric -> Stream.of("queries_total", "tasks_total", "storage_written_rows_total")
                        .anyMatch(metric.getKey()::startsWith))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    boolean holdsManyRows() {
        return httpServer != null && readMetrics().getOrDefault("buffered_row_bytes", 0.0) > MANY_ROWS_BYTES;
    }

    /** Directs new work to other nodes, and waits for the accepted work to end. */
    void drain() throws InterruptedException {
        LOG.info("Draining");
        if (httpServer != null) {
            httpServer.beginStop();
        }
        awaitCallbacks("The drain", loops, ServerLoop::drain);
        if (httpServer != null && httpServer.awaitBalancer()) {
            // The requests that arrived meanwhile may have left unconfirmed writes.
            awaitCallbacks("The drain", loops, ServerLoop::drain);
        }
    }

    @Override
    public void close() {
        if (httpServer != null) {
            httpServer.close();
        }
        // A drained node still answers, so its decision log and executors must outlast every connection.
        awaitCallbacks(
                "Closing the sockets",
                loops,
                (loop, onClosed) -> loop.getNetwork().closeSockets(onClosed));
        awaitCallbacks("Closing the decision log", loops, ServerLoop::closeDecisionLog);
        monitorServer.close();
        loops.reversed().forEach(ServerLoop::close);
    }

    /** Starts {@code action} for each target, and waits until all have run their callback or {@link #DRAIN_TIMEOUT} passes. */
    private static void awaitCallbacks(
            String description, List<ServerLoop> targets, BiConsumer<ServerLoop, Runnable> action) {
        var finished = new CompletableFuture<Boolean>();
        var remainingCount = new AtomicInteger(targets.size());
        for (ServerLoop target : targets) {
            action.accept(target, () -> {
                if (remainingCount.decrementAndGet() == 0) {
                    finished.complete(true);
                }
            });
        }
        if (!finished.completeOnTimeout(false, DRAIN_TIMEOUT.toMillis(), MILLISECONDS)
                .join()) {
            LOG.warn("{} is still running after {} s", description, DRAIN_TIMEOUT.toSeconds());
        }
    }
}
