package io.shunt.workload;

import io.shunt.api.Conditions;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.workload.Workload.SecondScorer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Converts a workload's {@code cluster} and {@code cost} for the launcher and the simulator. */
public final class WorkloadClusters {
    private WorkloadClusters() {}

    public static ClusterSpec createSpec(Workload workload) {
        Workload.Cluster cluster = workload.cluster();
        ClusterSpec spec = new ClusterSpec()
                .setNodeCounts(
                        cluster.getCount(Role.INTAKE),
                        cluster.getCount(Role.RULE),
                        cluster.getCount(Role.MIXED),
                        cluster.getCount(Role.COORDINATOR),
                        cluster.getCount(Role.CATALOG))
                .setRackCount(cluster.rackCount())
                .setZoneCount(cluster.zoneCount())
                .setStandInCosts(
                        workload.cost().scoreNanos() / 1e3, workload.cost().joinNanos() / 1e3);
        if (cluster.repairAfter() != null) {
            spec.setRepairAfter(cluster.repairAfter());
        }
        Workload.Cost cost = workload.cost();
        List<ScorerConfig> scorers = new ArrayList<>();
        ScorerConfig first = createStandIn(
                Conditions.DEFAULT_SCORER, cost.scoreNanos(), cost.scoreWaitNanos(), cost.usesScorerProcess());
        scorers.add(cost.scoresOnDemand() ? first.withEvaluation(ScorerConfig.Evaluation.ON_DEMAND) : first);
        SecondScorer second = cost.secondScorer();
        if (second != null) {
            scorers.add(
                    createStandIn(SecondScorer.NAME, second.scoreNanos(), second.waitNanos(), cost.usesScorerProcess())
                            .withEvaluation(ScorerConfig.Evaluation.ON_DEMAND));
        }
        spec.setScorers(List.copyOf(scorers));
        cluster.cpuLimits().forEach((role, cores) -> spec.setCores(NodeRole.valueOf(role.name()), cores));
        return spec;
    }

    public static List<String> listScorerNames(Workload workload) {
        return workload.cost().secondScorer() == null
                ? List.of(Conditions.DEFAULT_SCORER)
                : List.of(Conditions.DEFAULT_SCORER, SecondScorer.NAME);
    }

    public static List<String> listOnDemandScorerNames(Workload workload) {
        return listScorerNames(workload).stream()
                .filter(name -> workload.cost().scoresOnDemand() || name.equals(SecondScorer.NAME))
                .toList();
    }

    private static ScorerConfig createStandIn(String name, long costNanos, long waitNanos, boolean usesProcess) {
        var config = new ScorerConfig(
                name, costNanos / 1e3, waitNanos == 0 ? null : waitNanos / 1e3, null, List.of(), Map.of());
        return usesProcess ? config.withChildProcess() : config;
    }
}
