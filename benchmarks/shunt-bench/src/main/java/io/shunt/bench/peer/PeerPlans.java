package io.shunt.bench.peer;

import io.shunt.bench.RunPlan;
import io.shunt.workload.Fault;
import io.shunt.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adapts a benchmark's plan to a peer, which has only Java callers and reuses no results. */
public final class PeerPlans {
    private PeerPlans() {}

    /** Throws {@link IllegalArgumentException} if the peer, which the report names {@code policy}, cannot run the plan. */
    public static RunPlan adaptPlan(
            RunPlan plan, String policy, List<String> faultKinds, Map<String, String> tuning, long auditRowCount) {
        Workload workload = plan.parseWorkload();
        if (workload.clients().clientInterface() != Workload.ClientInterface.JAVA) {
            throw new IllegalArgumentException(
                    "clients.interface must be java, because policy=" + policy + " has no HTTP API");
        }
        for (Fault fault : workload.faults()) {
            if (!faultKinds.contains(fault.effect().getKind())) {
                throw new IllegalArgumentException("fault kind=%s, expected one of %s under policy=%s"
                        .formatted(fault.effect().getKind(), faultKinds, policy));
            }
        }
        Map<String, String> settings = new TreeMap<>(plan.settings());
        settings.putAll(tuning);
        return new RunPlan(
                plan.formatVersion(),
                plan.workloadJson(),
                policy,
                false,
                settings,
                plan.cpuLimits(),
                plan.hosts(),
                auditRowCount,
                plan.clockUncertaintyMs());
    }
}
