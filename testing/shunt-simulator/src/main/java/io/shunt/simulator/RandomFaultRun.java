package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.load.ControlDriver;
import io.shunt.workload.report.Report;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seed of the random-fault mode: a safety phase with every kind of fault, and then a liveness phase in which the
 * cluster must recover, answer in time every query that it has the capacity for, and become idle.
 *
 * @param failures empty if the seed passed
 * @param excusedMisses the misses of the liveness phase for which the join workers had no capacity
 * @param totals what happened, which shows whether the seeds reach the rare branches. Empty if the run ended early
 * @param report null if the run ended early, and for an {@link AgingRun}
 */
public record RandomFaultRun(
        long seed,
        Scenario scenario,
        List<String> failures,
        List<String> excusedMisses,
        Map<String, Long> totals,
        @Nullable Report report) {
    private static final List<String> POLICIES =
            List.of("adaptive", "adaptive", "adaptive", "adaptive", "reroute-only", "greedy", "hedge", "static");
    private static final List<String> ORDER_POLICIES = List.of("switch-order", "switch-order", "score-first");
    private static final List<String> CHECKPOINTS = List.of("input", "scored", "joined");

    public static RandomFaultRun run(long seed) {
        if (seed >= AgingRun.FIRST_SEED && seed <= AgingRun.LAST_SEED) {
            return AgingRun.run(seed);
        }
        Scenario scenario = drawScenario(seed);
        try {
            Simulation simulation = new Simulation(
                    scenario,
                    /* requiresApproval= */ seed >= RandomWorkload.FIRST_PROPOSAL_SEED,
                    StorageProfile.DEFAULT);
            UnreliableCluster cluster = new UnreliableCluster(simulation.getCluster(), scenario.workload());
            simulation.getFeed().start();
            cluster.degradeNetwork();
            RandomGenerator random = scenario.workload().createRandom("membership", 0);
            Cancellable churn =
                    random.nextInt(3) == 0 ? MembershipChurn.start(simulation.getCluster(), random) : () -> {};
            Cancellable placementChurn = seed >= RandomWorkload.FIRST_PLACEMENT_SEED
                    ? PlacementChurn.start(
                            simulation.getCluster(), scenario.workload().createRandom("placement", 0))
                    : () -> {};
            Cancellable catalogChurn = seed >= RandomWorkload.FIRST_GENERATION_SEED
                    ? CatalogChurn.start(
                            simulation.getCluster(), scenario.workload().createRandom("generations", 0))
                    : () -> {};
            RecallDriver recalls = seed >= RandomWorkload.FIRST_RECALL_SEED
                    ? RecallDriver.start(simulation, scenario.workload().createRandom("recalls", 0))
                    : null;
            if (recalls != null && seed >= RandomWorkload.FIRST_RECALL_JOB_SEED) {
                recalls.scheduleJobs(scenario.workload().createRandom("recall-jobs", 0));
            }
            List<FaultMark> faults = simulation.runFaults(cluster, SECONDS.toNanos(RandomWorkload.FAULT_PHASE_SECONDS));
            cluster.repairNetwork();
            churn.cancel();
            placementChurn.cancel();
            catalogChurn.cancel();
            JoinLedger ledger = new JoinLedger(
                    () -> simulation.getScheduler().nanoTime() - simulation.getOriginNanos(),
                    scenario.workload(),
                    cluster.dropsCancellations());
            simulation.getCluster().getNetwork().drop(ledger);
            simulation.finishLoad();
            if (recalls != null) {
                recalls.awaitJobs(faults);
            }
            Duration maxDeadline = Duration.ofNanos(scenario.workload().getMaxDeadlineNanos());
            List<String> failures =
                    new ArrayList<>(findBusyNodes(simulation, cluster.getIdleTimeout(maxDeadline), "load"));
            Report report = simulation.createReport(faults, Map.of());
            failures.addAll(report.violations());
            if (recalls != null) {
                recalls.runFinalRecall();
                failures.addAll(simulation.checkRecalls(recalls, faults));
            }
            LivenessVerdict verdict = LivenessVerdict.judgeReport(report, ledger);
            failures.addAll(verdict.failures());
            failures.addAll(findBusyNodes(simulation, cluster.getIdleTimeout(ControlDriver.AUDIT_DEADLINE), "audit"));
            ClusterState topology = simulation.readTopology();
            failures.addAll(findUnrestoredMembers(simulation, topology.getMembersList()));
            topology.getGroupsList().stream()
                    .filter(ReplicaGroup::hasChange)
                    .forEach(group -> failures.add(
                            "liveness: the change of group %d has not ended: sources=%s, source_quorum=%d, replicas=%s"
                                    .formatted(
                                            group.getId(),
                                            group.getChange().getSourcesList(),
                                            group.getChange().getSourceQuorum(),
                                            group.getReplicasList())));
            failures.addAll(simulation.checkProposals());
            failures.addAll(findSuspectingCoordinators(simulation));
            failures.addAll(simulation.getFeed().finish());
            return new RandomFaultRun(seed, scenario, failures, verdict.excusedMisses(), countEvents(report), report);
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            return createFailure(scenario, e);
        }
    }

    private static Scenario drawScenario(long seed) {
        Workload workload = WorkloadParser.parse(RandomWorkload.drawJson(seed), RandomWorkload.drawOverrides(seed));
        RandomGenerator random = workload.createRandom("policy", 0);
        String policy = POLICIES.get(random.nextInt(POLICIES.size()));
        boolean forcesReplans = policy.equals("adaptive") && random.nextInt(3) == 0;
        if (forcesReplans) {
            policy = "replan-at-" + CHECKPOINTS.get(random.nextInt(CHECKPOINTS.size()));
        }
        if (seed >= RandomWorkload.FIRST_ON_DEMAND_SEED && random.nextBoolean()) {
            policy = ORDER_POLICIES.get(random.nextInt(ORDER_POLICIES.size()));
        }
        // By default, these clusters have so few workers that every shard has them all, and none borrows any.
        Map<String, String> tuning =
                random.nextBoolean() ? Map.of("workers_per_shard", "1", "shards_per_worker", "1") : Map.of();
        return new Scenario(
                workload,
                policy,
                tuning,
                RandomWorkload.drawReuseCacheMib(seed),
                CostProfile.HIGH,
                /* checksInvariants= */ true);
    }

    static RandomFaultRun createFailure(Scenario scenario, Throwable failure) {
        StringWriter stackTrace = new StringWriter();
        failure.printStackTrace(new PrintWriter(stackTrace));
        return new RandomFaultRun(
                scenario.workload().seed(), scenario, List.of(stackTrace.toString()), List.of(), Map.of(), null);
    }

    private static Map<String, Long> countEvents(Report report) {
        Map<String, Long> totals = new TreeMap<>();
        totals.put("checked queries", report.checked().queries());
        totals.put("checked rows", report.checked().rows() + report.checked().auditedRows());
        report.faults().forEach(mark -> totals.merge("fault " + mark.kind(), 1L, Long::sum));
        report.classes()
                .values()
                .forEach(summary ->
                        summary.errors().forEach((code, count) -> totals.merge("error " + code, count, Long::sum)));
        report.counters().forEach((name, value) -> totals.put("metric " + name, Math.round(value)));
        return totals;
    }

    /** Without this check, the liveness phase could pass on the other members after {@link MembershipChurn} lost one. */
    private static List<String> findUnrestoredMembers(Simulation simulation, List<Member> members) {
        return simulation.getCluster().getInitialTopology().getState().getMembersList().stream()
                .filter(member -> !members.contains(member))
                .map(member -> "liveness: " + member.getId() + " is removed or draining after the faults ended")
                .toList();
    }

    /** Without this check, the liveness phase could pass on the other workers while one stays excluded. */
    private static List<String> findSuspectingCoordinators(Simulation simulation) {
        return simulation.getCluster().getMachines().stream()
                .filter(machine -> machine.readGauge("suspect_workers") > 0)
                .map(machine -> "liveness: %s still suspects a worker after the faults ended"
                        .formatted(machine.getNode().id()))
                .toList();
    }

    /** Runs for {@code idleTimeout} after the last query of {@code phase}, and names the nodes that still have work. */
    private static List<String> findBusyNodes(Simulation simulation, Duration idleTimeout, String phase) {
        simulation.getScheduler().runFor(idleTimeout);
        return simulation.getCluster().getMachines().stream()
                .filter(machine -> machine.readGauge("worker_tasks")
                                + machine.readGauge("running_queries")
                                + machine.readGauge("reuse_owned_rows")
                        > 0)
                .map(machine -> "liveness: %s still has work %d ms after the last query of the %s"
                        .formatted(machine.getNode().id(), idleTimeout.toMillis(), phase))
                .toList();
    }
}
