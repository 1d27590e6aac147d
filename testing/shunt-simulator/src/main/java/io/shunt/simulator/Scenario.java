package io.shunt.simulator;

import io.shunt.node.config.ClusterSpec;
import io.shunt.query.SchedulingPolicy;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadClusters;
import java.util.Map;

/**
 * Everything that determines a simulated run.
 *
 * @param checksInvariants whether the invariants are checked after every event, which is several times slower
 *
 */
public record Scenario(Workload workload, String policy, Map<String, String> tuning, boolean checksInvariants) {
    /** Throws {@link IllegalArgumentException} for an unknown policy or tuning parameter, and for HTTP callers. */
    public Scenario {
        if (workload.clients().clientInterface() != Workload.ClientInterface.JAVA) {
            throw new IllegalArgumentException("clients.interface must be java, because the simulator has no HTTP");
        }
        tuning = Map.copyOf(tuning);
        var _ = SchedulingPolicy.create(policy, tuning);
    }

    ClusterSpec createClusterSpec() {
        return WorkloadClusters.createSpec(workload).setPolicy(policy, tuning);
    }
}
