package io.shunt.workload;

import io.shunt.api.Conditions;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.wire.NodeRole;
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
                .setStandInCosts(
                        workload.cost().scoreNanos() / 1e3, workload.cost().joinNanos() / 1e3);
        if (workload.cost().scoreWaitNanos() > 0) {
            spec.setScorers(List.of(new ScorerConfig(
                    Conditions.DEFAULT_SCORER,
                    workload.cost().scoreNanos() / 1e3,
                    workload.cost().scoreWaitNanos() / 1e3,
                    null,
                    List.of(),
                    Map.of())));
        }
        cluster.cpuLimits().forEach((role, cores) -> spec.setCores(NodeRole.valueOf(role.name()), cores));
        return spec;
    }
}
