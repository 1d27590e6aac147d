package io.shunt.api;

import java.util.Map;

/**
 * The state of a cluster, as its nodes report it.
 *
 * @param upgradeNotice the next step of an upgrade that is not finalized, or empty
 * @param ruleVersion 0 if no catalog replica reports one
 * @param catalogLeader empty if there is none
 * @param underReplicatedGroups the count of replica groups with a missing, unreachable or incomplete member
 * @param rebalancing whether a rebalance is running
 * @param healthByNodeId values such as {@code ready} and {@code unreachable}, as in {@code GET /v1/status}
 */
public record ClusterStatus(
        int clusterVersion,
        String upgradeNotice,
        long ruleVersion,
        String catalogLeader,
        int underReplicatedGroups,
        boolean rebalancing,
        Map<String, String> healthByNodeId) {}
