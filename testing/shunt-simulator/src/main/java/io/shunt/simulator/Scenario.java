package io.shunt.simulator;

import io.shunt.client.ClientEngine;
import io.shunt.coordinator.CoordinatorSettings;
import io.shunt.node.config.ClusterSpec;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadClusters;
import java.util.Map;

/**
 * Everything that determines a simulated run.
 *
 * @param checksInvariants whether the invariants are checked after every event, which is several times slower
 * @param partGroupCount the most replica groups in one part of a split sweep
 */
public record Scenario(
        Workload workload, String policy, Map<String, String> tuning, boolean checksInvariants, int partGroupCount) {
    /** Throws {@link IllegalArgumentException} for an unknown policy or tuning parameter, and for HTTP callers. */
    public Scenario {
        if (workload.clients().clientInterface() != Workload.ClientInterface.JAVA) {
            throw new IllegalArgumentException("clients.interface must be java, because the simulator has no HTTP");
        }
        tuning = new CoordinatorSettings(policy, tuning).tuning();
    }

    public Scenario(Workload workload, String policy, Map<String, String> tuning, boolean checksInvariants) {
        this(workload, policy, tuning, checksInvariants, ClientEngine.DEFAULT_PART_GROUP_COUNT);
    }

    ClusterSpec createClusterSpec() {
        return WorkloadClusters.createSpec(workload).setPolicy(policy, tuning);
    }
}
