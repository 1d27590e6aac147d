package io.shunt.node.config;

import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Rewrites the {@code tuning} of a cluster file that was written for the first release's scheduler. */
final class TuningMigration {
    /** They switched mechanisms that no longer exist, or that can no longer be turned off. */
    private static final List<String> REMOVED_KEYS = List.of(
            "spare_utilization",
            "random_sampling",
            "receiver_admission",
            "shedding",
            "shared_health",
            "stream_costs",
            "version_routing",
            "force_replan");

    /** Every policy used to accept them. */
    private static final List<String> HEDGE_KEYS = List.of("hedge_percentile", "hedge_budget");

    private TuningMigration() {}

    static void migrateDocument(ObjectNode document) {
        if (document.get("tuning") instanceof ObjectNode tuning) {
            String policy = document.path("policy").asString("");
            if (tuning.hasNonNull("force_replan") && policy.equals(ClusterConfig.DEFAULT_POLICY)) {
                document.put("policy", "replan-at-" + tuning.get("force_replan").asString(""));
            }
            tuning.remove(REMOVED_KEYS);
            if (!policy.equals("hedge")) {
                tuning.remove(HEDGE_KEYS);
            }
        }
    }
}
