package io.shunt.cli.cluster;

import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.query.StatusCommand;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Restarts nodes in batches under load, for {@code cluster restart} and {@code cluster upgrade}, whose options it holds. */
final class RollingRestart {
    private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** One bad row can interrupt a worker's scoring for a moment. */
    private static final int MAX_SCORING_POLL_COUNT = 5;

    /** One missed reply makes a node unreachable, and a peer's restart can make it unready for a moment. */
    private static final int MAX_HEALTH_POLL_COUNT = 15;

    @Parameters(paramLabel = "NODE", description = "Default: every reachable node.")
    private List<String> nodeIds = List.of();

    @Option(
            names = "--command",
            paramLabel = "COMMAND",
            description = "A shell command that restarts the node $SHUNT_NODE on $SHUNT_HOST. Required without --dir.")
    private @Nullable String shellCommand;

    @Option(names = "--dry-run", description = "Prints which nodes may restart together, and changes nothing.")
    private boolean isDryRun;

    @Option(
            names = "--max-unavailable",
            paramLabel = "PERCENT",
            description =
                    "Of the coordinators, of the intake nodes, and of the rule and mixed workers. Default: ${DEFAULT-VALUE}.")
    private int maxUnavailablePercent = 25;

    @Option(
            names = "--pause",
            paramLabel = "SECONDS",
            description = "How long a batch takes work before the next one is drained. Default: ${DEFAULT-VALUE}.")
    private int pauseSeconds = 5;

    @Option(
            names = "--max-miss-increase",
            paramLabel = "PERCENT",
            description =
                    "Stops if this much more of the screens or sweeps miss during a batch than before. Default: ${DEFAULT-VALUE}.")
    private double maxMissIncreasePercent = 0.1;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long a batch may take to be ready. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 600;

    @Option(names = "--allow-outage", description = "Also restarts nodes without which the cluster cannot serve.")
    private boolean allowsOutage;

    @Mixin
    private ConnectionOptions connection;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    /** What the restarts are for. */
    interface Goal {
        /** Returns whether a reachable node needs no restart. */
        boolean isReached(NodeStatus node);

        /** Runs before the first restart. */
        default void checkCluster(FleetStatus status) {}

        /** Returns why a restarted node stops the command, if it does. */
        default Optional<String> findProblem(NodeStatus node) {
            return Optional.empty();
        }
    }

    /** Returns the final status, or null after a dry run. */
    @Nullable
    FleetStatus run(Goal goal) throws IOException, InterruptedException {
        if (maxUnavailablePercent < 0
                || maxUnavailablePercent > 100
                || pauseSeconds < 0
                || !(maxMissIncreasePercent >= 0)
                || timeoutSeconds < 1) {
            throw new ParameterException(
                    spec.commandLine(),
                    "expected --max-unavailable from 0 to 100, --pause and --max-miss-increase of at least 0, and --timeout of at least 1");
        }
        try (ShuntClient client = connection.createClient()) {
            ClusterState topology = BatchRestart.readTopology(client);
            var records = new DrainRecords(getStateDirectory(), topology.getCatalogId());
            if (!isDryRun && !records.undoAbandonedDrains(ids -> undoDrain(client, ids))) {
                undoDrain(client, topology.getRestartDrainedNodeIdsList());
            }
            FleetStatus status = readCurrentStatus(client);
            goal.checkCluster(status);
            printDrains(status);
            if (!isDryRun && !allowsOutage) {
                status = awaitRedundancy(client, status, goal);
            }
            printSkippedNodes(status);
            Set<String> selectedIds = selectNodes(status, goal);
            RestartPlanner planner = createPlanner(client, status);
            checkNoOutage(planner, selectedIds);
            if (isDryRun) {
                planner.planBatches(selectedIds).forEach(batch -> getOut().println(String.join(" ", batch)));
                return null;
            }
            restartNodes(client, selectedIds, goal, new MissRateGuard(status, maxMissIncreasePercent / 100), records);
            return readCurrentStatus(client);
        }
    }

    private Path getStateDirectory() {
        Path clusterDirectory = connection.getDirectory();
        if (clusterDirectory != null) {
            return clusterDirectory;
        }
        String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
        return stateHome.isEmpty()
                ? Path.of(System.getProperty("user.home"), ".local/state/shunt")
                : Path.of(stateHome, "shunt");
    }

    private void undoDrain(ShuntClient client, List<String> recordedIds) {
        List<String> drainedIds = BatchRestart.readTopology(client).getMembersList().stream()
                .filter(Member::getDraining)
                .map(Member::getId)
                .filter(recordedIds::contains)
                .toList();
        BatchRestart.undoDrain(client, drainedIds);
        drainedIds.forEach(id -> getOut().println("Undid an interrupted command's drain of " + id));
    }

    /** Before cluster version 7, a command that was killed on another machine has left no record of its drains. */
    private void printDrains(FleetStatus status) {
        status.getNodesList().stream()
                .filter(node -> !isDryRun && node.getHealth() == NodeStatus.Health.DRAINING)
                .forEach(node -> getOut().printf(
                                "%s stays drained until you run: shunt node drain %1$s --undo%n", node.getId()));
    }

    /** A coordinator can lack the last drain, or its undoing, for a second. */
    private FleetStatus readCurrentStatus(ShuntClient client) throws IOException, InterruptedException {
        long epoch = BatchRestart.readTopology(client).getEpoch();
        return awaitStatus(() -> StatusCommand.readStatus(client), epoch, getTimeout());
    }

    static FleetStatus awaitStatus(Supplier<FleetStatus> readStatus, long minEpoch, Duration timeout)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        FleetStatus status = readStatus.get();
        while (status.getTopologyEpoch() < minEpoch) {
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                throw new IOException("%s has topology_epoch=%d, expected at least %d"
                        .formatted(status.getCoordinator(), status.getTopologyEpoch(), minEpoch));
            }
            Thread.sleep(POLL_INTERVAL);
            status = readStatus.get();
        }
        return status;
    }

    /** Waits while only unready nodes prevent a restart, because the batch of an interrupted command may still be starting. */
    private FleetStatus awaitRedundancy(ShuntClient client, FleetStatus firstStatus, Goal goal)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        List<String> printedIds = List.of();
        for (FleetStatus status = firstStatus; ; status = readCurrentStatus(client)) {
            List<String> awaitedIds = createPlanner(client, status).listAwaitedNodeIds(selectNodes(status, goal));
            if (awaitedIds.isEmpty()
                    || System.nanoTime() - startNanos > getTimeout().toNanos()) {
                return status;
            }
            if (!printedIds.containsAll(awaitedIds)) {
                getOut().println("Waiting up to %d s until these nodes are ready: %s"
                        .formatted(timeoutSeconds, String.join(" ", awaitedIds)));
                printedIds = awaitedIds;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void printSkippedNodes(FleetStatus status) {
        status.getNodesList().stream()
                .filter(node -> nodeIds.isEmpty() && node.getHealth() == NodeStatus.Health.UNREACHABLE)
                .forEach(node -> spec.commandLine()
                        .getErr()
                        .println("shunt: warning: skipping " + node.getId() + ", which is unreachable"));
    }

    private Set<String> selectNodes(FleetStatus status, Goal goal) {
        Set<String> unknownIds = new TreeSet<>(nodeIds);
        Set<String> selectedIds = new TreeSet<>();
        for (NodeStatus node : status.getNodesList()) {
            boolean isNamed = unknownIds.remove(node.getId());
            if ((isNamed || (nodeIds.isEmpty() && node.getHealth() != NodeStatus.Health.UNREACHABLE))
                    && !goal.isReached(node)) {
                selectedIds.add(node.getId());
            }
        }
        if (!unknownIds.isEmpty()) {
            throw new IllegalArgumentException("the cluster has no member with id=" + String.join(", ", unknownIds));
        }
        return selectedIds;
    }

    /** Plans each batch on a fresh status, so a node that fails meanwhile delays the batches that depend on it. */
    private void restartNodes(
            ShuntClient client, Set<String> selectedIds, Goal goal, MissRateGuard guard, DrainRecords records)
            throws IOException, InterruptedException {
        NodeRestarter restarter = createRestarter();
        Set<String> pendingIds = new TreeSet<>(selectedIds);
        long startNanos = System.nanoTime();
        long progressNanos = startNanos;
        var restartedNodes = new RestartedNodes();
        while (!pendingIds.isEmpty()) {
            FleetStatus status = readCurrentStatus(client);
            pendingIds.retainAll(
                    status.getNodesList().stream().map(NodeStatus::getId).collect(Collectors.toSet()));
            RestartPlanner planner = createPlanner(client, status);
            List<String> batch = planner.planBatches(pendingIds).stream()
                    .filter(ids ->
                            allowsOutage || planner.findOutage(ids.getFirst()).isEmpty())
                    .findFirst()
                    .orElse(List.of());
            if (batch.isEmpty()) {
                if (System.nanoTime() - progressNanos > getTimeout().toNanos()) {
                    checkNoOutage(planner, pendingIds);
                }
                Thread.sleep(POLL_INTERVAL);
                continue;
            }
            getOut().println("Restarting " + String.join(" ", batch));
            List<NodeStatus> nodes = status.getNodesList().stream()
                    .filter(node -> batch.contains(node.getId()))
                    .toList();
            new BatchRestart(client, nodes, getTimeout())
                    .execute(restarter, records)
                    .forEach(node -> restartedNodes.recordUptime(node, System.nanoTime()));
            batch.forEach(pendingIds::remove);
            getOut().printf(
                            "Restarted %d of %d nodes in %.0f s%n",
                            selectedIds.size() - pendingIds.size(),
                            selectedIds.size(),
                            (System.nanoTime() - startNanos) / 1e9);
            Thread.sleep(Duration.ofSeconds(pauseSeconds));
            checkScoring(client, batch);
            FleetStatus laterStatus = awaitHealthyStatus(client, restartedNodes, pendingIds.size());
            Optional<String> problem = laterStatus.getNodesList().stream()
                    .filter(node -> batch.contains(node.getId()))
                    .flatMap(node -> goal.findProblem(node).stream())
                    .findFirst()
                    .or(() -> guard.findIncrease(laterStatus, status.getCollectedAtMillis()));
            if (problem.isPresent()) {
                throw new IOException("stopped with %d nodes left: %s".formatted(pendingIds.size(), problem.get()));
            }
            progressNanos = System.nanoTime();
        }
    }

    /** A bad build or setting may crash a node only once it takes work, so this covers the earlier batches too. */
    private FleetStatus awaitHealthyStatus(ShuntClient client, RestartedNodes restartedNodes, int pendingCount)
            throws IOException, InterruptedException {
        for (int pollCount = 1; ; pollCount++) {
            long requestedAtNanos = System.nanoTime();
            FleetStatus status = readCurrentStatus(client);
            List<String> problems = restartedNodes.listProblems(status, requestedAtNanos);
            if (problems.isEmpty()) {
                restartedNodes.refreshUptimes(status, System.nanoTime());
                return status;
            }
            if (pollCount == MAX_HEALTH_POLL_COUNT) {
                throw new IOException(
                        "stopped with %d nodes left: %s".formatted(pendingCount, String.join("; ", problems)));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** A ready worker may lack the active scorers, and scorers that fail show that only once the worker has had rows. */
    private static void checkScoring(ShuntClient client, List<String> batch) throws IOException, InterruptedException {
        for (int pollCount = 1; ; pollCount++) {
            String problems = StatusCommand.readStatus(client).getNodesList().stream()
                    .filter(node -> batch.contains(node.getId()) && node.getCannotScore())
                    .map(node -> node.getId() + " cannot score after its restart: " + node.getScorerProblem())
                    .collect(Collectors.joining("; "));
            if (problems.isEmpty()) {
                return;
            }
            if (pollCount == MAX_SCORING_POLL_COUNT) {
                throw new IOException(problems);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void checkNoOutage(RestartPlanner planner, Set<String> selectedIds) {
        String outages = selectedIds.stream()
                .flatMap(id -> planner.findOutage(id).map(outage -> id + " (" + outage + ")").stream())
                .collect(Collectors.joining(", "));
        if (!allowsOutage && !outages.isEmpty()) {
            throw new IllegalArgumentException(
                    "the cluster cannot serve without " + outages + "; " + planner.describeRemedy(selectedIds));
        }
    }

    private RestartPlanner createPlanner(ShuntClient client, FleetStatus status) {
        return new RestartPlanner(
                status,
                WireClient.of(client).discover(DISCOVERY_TIMEOUT).join().getGroupsList(),
                maxUnavailablePercent / 100.0);
    }

    private NodeRestarter createRestarter() {
        if (shellCommand != null) {
            return NodeRestarter.createForCommand(shellCommand, getTimeout());
        }
        Path directory = connection.getDirectory();
        if (directory == null) {
            throw new IllegalArgumentException("pass --dir for a local cluster, or else --command");
        }
        return NodeRestarter.createForDirectory(directory);
    }

    private Duration getTimeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }

    private PrintWriter getOut() {
        return spec.commandLine().getOut();
    }
}
