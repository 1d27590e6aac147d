package io.shunt.simulator;

import io.shunt.node.config.ClusterSpec;
import io.shunt.query.SchedulingPolicy;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadClusters;
import java.util.Map;

/**
 * Everything that determines a simulated run.
 *
 * @param reuseCacheMib 0 turns reuse off
 * @param checksInvariants whether the invariants are checked after every event, which is several times slower
 */
public record Scenario(
        Workload workload,
        String policy,
        Map<String, String> tuning,
        double reuseCacheMib,
        CostProfile costs,
        boolean checksInvariants) {
    /** Throws {@link IllegalArgumentException} for an unknown policy or tuning parameter, and for what the simulator lacks. */
    public Scenario {
        if (workload.clients().clientInterface() != Workload.ClientInterface.JAVA) {
            throw new IllegalArgumentException("clients.interface must be java, because the simulator has no HTTP");
        }
        if (workload.cost().usesScorerProcess()) {
            throw new IllegalArgumentException(
                    "cost.scorer_process must be false, because the simulator has no child processes");
        }
        var _ = WorkloadClusters.createSpec(workload).setReuseCacheMib(reuseCacheMib);
        tuning = Map.copyOf(tuning);
        var _ = SchedulingPolicy.create(policy, tuning);
    }

    /** Creates a scenario for a fault test, with {@link CostProfile#HIGH} and without reuse. */
    public Scenario(Workload workload, String policy, Map<String, String> tuning, boolean checksInvariants) {
        this(workload, policy, tuning, /* reuseCacheMib= */ 0, CostProfile.HIGH, checksInvariants);
    }

    ClusterSpec createClusterSpec() {
        return WorkloadClusters.createSpec(workload)
                .setReuseCacheMib(reuseCacheMib)
                .setPolicy(policy, tuning);
    }
}
