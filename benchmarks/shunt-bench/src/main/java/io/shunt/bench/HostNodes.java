package io.shunt.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.FaultControl;
import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.LocalCluster;
import io.shunt.node.fault.FaultSettings;
import io.shunt.node.fault.SlowRequest;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultTarget;
import io.shunt.workload.profile.HostSamples.RoleSample;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The node processes of this host, as the target of the fault schedule. Closing it kills them. */
final class HostNodes implements FaultTarget, AutoCloseable {
    private static final Duration METRICS_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final LocalCluster cluster;
    private final FaultControl control;
    private final List<String> replicaIds;
    private final Map<Node, NodeProcess> processes = new LinkedHashMap<>();
    /** Each node uses at most one thread at a time. Actions that come after the shutdown are dropped. */
    private final ExecutorService executor = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            10,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("fault-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private final Consumer<String> onWarning;
    private volatile @Nullable String leaderId;

    HostNodes(
            Stack stack,
            Workload workload,
            ClusterDirectory directory,
            List<String> nodeIds,
            @Nullable Cgroups cgroups,
            Watchdog watchdog,
            Consumer<String> onWarning) {
        this.onWarning = onWarning;
        cluster = new LocalCluster(
                directory,
                new LaunchOptions(
                        false,
                        true,
                        stack.getNodeMainClass(),
                        member -> cgroups == null ? List.of() : cgroups.getCommandPrefix(member.id())));
        control = new FaultControl(directory);
        replicaIds =
                workload.cluster().getNodes(Role.CATALOG).stream().map(Node::id).toList();
        var environment = new NodeProcess.Environment(
                cluster, control, cgroups, watchdog, executor, workload.cost().usesScorerProcess(), onWarning);
        workload.cluster().getNodes().stream()
                .filter(node -> nodeIds.contains(node.id()))
                .forEach(node ->
                        processes.put(node, new NodeProcess(node.id(), environment, limitsStart(workload, node))));
    }

    private static boolean limitsStart(Workload workload, Node node) {
        return workload.faults().stream()
                .anyMatch(fault -> fault.effect() instanceof Fault.Kill kill
                        && kill.limitsStart()
                        && fault.target().candidates().contains(node));
    }

    List<Node> getNodes() {
        return List.copyOf(processes.keySet());
    }

    NodeMeter getMeter(Node node) {
        return getProcess(node).getMeter();
    }

    Map<String, RoleSample> readRoleSamples() {
        Map<String, RoleSample> samples = new HashMap<>();
        processes.forEach(
                (node, process) -> samples.merge(node.role().getLabel(), process.readRoleSample(), RoleSample::add));
        return samples;
    }

    List<SlowRequest> readSlowRequests() throws IOException {
        List<SlowRequest> requests = new ArrayList<>();
        for (String nodeId : getNodeIds()) {
            requests.addAll(control.readSlowRequests(nodeId));
        }
        return requests;
    }

    void start() throws IOException {
        cluster.start(getNodeIds());
        for (NodeProcess process : processes.values()) {
            process.attachProcess();
        }
    }

    void awaitReady(Duration timeout) throws IOException, InterruptedException {
        cluster.awaitReady(getNodeIds(), timeout);
    }

    void requireProcesses() throws IOException {
        for (String nodeId : getNodeIds()) {
            cluster.requireProcess(nodeId);
        }
    }

    /** Waits until each join worker has indexed a rule version. Reading all metrics also loads the code behind them. */
    void awaitRuleVersion(Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<Node> waitingNodes = getNodes();
        while (!waitingNodes.isEmpty()) {
            requireProcesses();
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("%s has no rule version after %d s"
                        .formatted(waitingNodes.getFirst().id(), timeout.toSeconds()));
            }
            Map<Node, CompletableFuture<Map<String, Double>>> readings = new HashMap<>();
            waitingNodes.forEach(node -> readings.put(node, readMetrics(node)));
            waitingNodes = waitingNodes.stream()
                    .filter(node -> requireNonNull(readings.get(node)).join().getOrDefault("rule_version", 0.0) == 0)
                    .filter(node -> node.role() == Role.RULE || node.role() == Role.MIXED)
                    .toList();
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Asks this host's catalog replicas for the leader. A later {@link #findCatalogLeader} has the answer. */
    @SuppressWarnings("FutureReturnValueIgnored") // The reading cannot fail.
    void refreshCatalogLeader() {
        for (Node node : processes.keySet()) {
            if (node.role() == Role.CATALOG) {
                readMetrics(node)
                        .thenAccept(metrics -> replicaIds.stream()
                                .filter(id ->
                                        metrics.getOrDefault("catalog_known_leader{leader=\"" + id + "\"}", 0.0) == 1)
                                .forEach(id -> leaderId = id));
            }
        }
    }

    /** Waits until the submitted faults are applied, and warns of each node that ended without being killed. */
    void checkProcesses(List<Node> deadNodes) throws IOException {
        for (Node node : processes.keySet()) {
            getProcess(node).getLastAction().join();
            if (!deadNodes.contains(node) && cluster.findProcess(node.id()).isEmpty()) {
                onWarning.accept(node.id() + " exited on its own; see "
                        + cluster.getDirectory().getLogFile(node.id()));
            }
        }
    }

    @Override
    public void applySettings(Node node, FaultSettings settings) {
        NodeProcess process = getProcess(node);
        process.submit(() -> process.applySettings(settings));
    }

    @Override
    public void setPaused(Node node, boolean isPaused) {
        NodeProcess process = getProcess(node);
        process.submit(() -> process.setPaused(isPaused));
    }

    @Override
    public void kill(Node node) {
        NodeProcess process = getProcess(node);
        process.submit(() -> {
            if (cluster.findProcess(node.id()).isEmpty()) {
                onWarning.accept(node.id() + " exited on its own before it was killed");
            }
            process.kill();
        });
    }

    @Override
    public void snapshotDisk(Node node, int snapshotId) {
        NodeProcess process = getProcess(node);
        process.submit(() -> process.snapshotDisk(snapshotId));
    }

    @Override
    public void restart(Node node, Fault.Disk disk, int snapshotId) {
        NodeProcess process = getProcess(node);
        process.submit(() -> process.restart(disk, snapshotId));
    }

    /** Stops the node gracefully, and starts {@code command} instead, without waiting for either. */
    void replaceProcess(String nodeId, List<String> command) {
        processes.forEach((node, process) -> {
            if (node.id().equals(nodeId)) {
                process.submit(() -> process.replaceProcess(command));
            }
        });
    }

    @Override
    public @Nullable String findCatalogLeader() {
        if (leaderId == null) {
            onWarning.accept("no catalog leader was known, so a fault picked a random replica");
        }
        return leaderId;
    }

    @Override
    public void close() {
        executor.close();
        cluster.close();
    }

    /** Returns no metrics if the node does not reply. */
    private CompletableFuture<Map<String, Double>> readMetrics(Node node) {
        return control.readMetrics(node.id(), METRICS_TIMEOUT).exceptionally(_ -> Map.of());
    }

    private List<String> getNodeIds() {
        return processes.keySet().stream().map(Node::id).toList();
    }

    private NodeProcess getProcess(Node node) {
        return requireNonNull(processes.get(node));
    }
}
