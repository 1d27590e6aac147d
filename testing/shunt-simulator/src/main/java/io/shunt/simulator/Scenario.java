package io.shunt.simulator;

import io.shunt.node.config.ClusterSpec;
import io.shunt.query.SchedulingPolicy;
import io.shunt.testkit.SimulatedHost;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadClusters;
import java.util.List;
import java.util.Map;

/**
 * Everything that determines a simulated run.
 *
 * @param reuseCacheMib 0 turns reuse off
 * @param checksInvariants whether the invariants are checked after every event, which is several times slower
 * @param hosts the nodes of each role are dealt to these in turn. Without any, no node waits for a core
 */
public record Scenario(
        Workload workload,
        String policy,
        Map<String, String> tuning,
        double reuseCacheMib,
        CostProfile costs,
        boolean checksInvariants,
        List<SimulatedHost.Spec> hosts) {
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
        hosts = List.copyOf(hosts);
        var _ = SchedulingPolicy.create(policy, tuning);
    }

    public Scenario(
            Workload workload,
            String policy,
            Map<String, String> tuning,
            double reuseCacheMib,
            CostProfile costs,
            boolean checksInvariants) {
        this(workload, policy, tuning, reuseCacheMib, costs, checksInvariants, List.of());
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
