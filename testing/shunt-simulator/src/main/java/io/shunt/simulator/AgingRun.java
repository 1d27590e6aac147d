package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.client.WireClient;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.SetDecommissioning;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * One seed in which stored data ages: under random faults, nodes write tables, scrub and purge, the retention changes, and the
 * planner replaces members. Afterwards the groups must be full, the unexpired scans readable and the feed complete.
 */
final class AgingRun {
    static final long FIRST_SEED = 400_000_001;
    static final long LAST_SEED = 500_000_000;

    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final int REPLICA_COUNT = 4;

    private AgingRun() {}

    static RandomFaultRun run(long seed) {
        Workload workload = WorkloadParser.parse(AgingWorkload.drawJson(seed), Map.of());
        var scenario = new Scenario(workload, "adaptive", Map.of(), /* checksInvariants= */ true);
        try {
            Path spoolRoot = Files.createTempDirectory("shunt-spools-");
            try {
                boolean usesFiles = workload.createRandom("spool", 0).nextInt(3) == 0;
                return runScenario(
                        scenario, new StorageProfile(AgingWorkload.drawThresholds(seed), usesFiles ? spoolRoot : null));
            } catch (RuntimeException | AssertionError | StackOverflowError e) {
                return RandomFaultRun.createFailure(scenario, e);
            } finally {
                DirectoryTrees.delete(spoolRoot);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static RandomFaultRun runScenario(Scenario scenario, StorageProfile storage) {
        Workload workload = scenario.workload();
        var simulation = new Simulation(scenario, /* requiresApproval= */ false, storage);
        SimulatedCluster cluster = simulation.getCluster();
        simulation.getFeed().start();
        var retention = new RetentionChurn(simulation, workload.createRandom("retention", 0));
        var scans = new LateScanDriver(simulation, workload.createRandom("late scans", 0));
        List<Node> removedNodes = new ArrayList<>(scheduleDecommissions(cluster, workload));

        simulation.runFaults(
                new UnreliableCluster(cluster, workload), SECONDS.toNanos(AgingWorkload.FAULT_PHASE_SECONDS));
        scans.stop();
        retention.stop();
        skewClock(cluster, workload);
        simulation.finishLoad();

        List<String> failures = new ArrayList<>(awaitFullGroups(simulation, removedNodes));
        removedNodes.addAll(simulation.getDeadNodes());
        cluster.awaitReadyExcept(removedNodes, RECOVERY_TIMEOUT);
        failures.addAll(scans.finish(retention));
        failures.addAll(simulation.getFeed().finish(sentAt -> retention.mayHaveExpired(sentAt, sentAt)));

        Map<String, Long> totals = new TreeMap<>(Map.of("checked rows", scans.getCheckedScanCount()));
        cluster.sumCounters().forEach((name, value) -> totals.put("metric " + name, Math.round(value)));
        totals.put(
                "nodes that purged",
                cluster.getMachines().stream()
                        .filter(machine -> machine.readGauge("storage_watermark_seconds") > 0)
                        .count());
        cluster.getMachines().forEach(machine -> machine.kill(/* losesPower= */ false));
        return new RandomFaultRun(workload.seed(), scenario, failures, List.of(), totals, null);
    }

    /** Returns the intake nodes that an operator will decommission during the faults. */
    private static List<Node> scheduleDecommissions(SimulatedCluster cluster, Workload workload) {
        RandomGenerator random = workload.createRandom("decommission", 0);
        List<Node> nodes = new ArrayList<>(workload.cluster().getNodes(Role.INTAKE));
        Collections.shuffle(nodes, random);
        int spareCount = nodes.size() - REPLICA_COUNT - AgingWorkload.MAX_DEAD_COUNT;
        List<Node> decommissionedNodes = nodes.subList(0, random.nextInt(spareCount + 1));
        SimulatedCluster.Client client = cluster.startClient();
        double startS = AgingWorkload.drawRepairStartS(workload.seed());
        client.loop()
                .schedule(
                        (long) (startS * 1e9) + workload.warmupNanos(),
                        () -> decommissionedNodes.forEach(node -> requestDecommission(client, node)));
        return decommissionedNodes;
    }

    /** In some runs, gives one coordinator a wrong clock for the rest of the run, which must stop no record. */
    private static void skewClock(SimulatedCluster cluster, Workload workload) {
        RandomGenerator random = workload.createRandom("lasting clock skew", 0);
        if (random.nextInt(4) == 0) {
            cluster.applySettings(
                    workload.cluster().getNodes(Role.COORDINATOR).getFirst(),
                    FaultSettings.builder()
                            .clockOffsetMillis(random.nextLong(-20_000_000, 20_000_000))
                            .build());
        }
    }

    /** Repeats the request until it is acknowledged. */
    private static void requestDecommission(SimulatedCluster.Client client, Node node) {
        CatalogRequest request = CatalogRequest.newBuilder()
                .setSetDecommissioning(
                        SetDecommissioning.newBuilder().setNodeId(node.id()).setDecommissioning(true))
                .build();
        var _ = WireClient.of(client.api())
                .callCatalog(request, Duration.ofSeconds(2))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        client.loop().schedule(MILLISECONDS.toNanos(500), () -> requestDecommission(client, node));
                    }
                });
    }

    /** Returns what the planner has left undone after {@link #RECOVERY_TIMEOUT}. */
    private static List<String> awaitFullGroups(Simulation simulation, List<Node> decommissionedNodes) {
        long endNanos = simulation.getScheduler().nanoTime() + RECOVERY_TIMEOUT.toNanos();
        List<String> failures;
        do {
            simulation.getScheduler().runFor(Duration.ofSeconds(3));
            ClusterState topology = simulation.readTopology();
            failures = new ArrayList<>();
            for (ReplicaGroup group : topology.getGroupsList()) {
                long liveCount = group.getReplicasList().stream()
                        .filter(id -> simulation.getDeadNodes().stream()
                                .noneMatch(node -> node.id().equals(id)))
                        .count();
                if (group.hasChange() || liveCount != REPLICA_COUNT) {
                    failures.add("liveness: a group is not full beside dead_nodes=%s: %s"
                            .formatted(simulation.getDeadNodes(), group));
                }
            }
            for (Member member : topology.getMembersList()) {
                if (decommissionedNodes.stream().anyMatch(node -> node.id().equals(member.getId()))) {
                    failures.add("liveness: the decommission of " + member.getId() + " has not ended");
                }
            }
        } while (!failures.isEmpty() && simulation.getScheduler().nanoTime() < endNanos);
        return failures;
    }
}
