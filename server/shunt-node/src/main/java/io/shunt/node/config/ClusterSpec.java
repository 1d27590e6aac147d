package io.shunt.node.config;

import io.shunt.api.Conditions;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.wire.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * The shape of a generated cluster, as the launcher and the simulator build it. Nodes are named {@code ROLE-N}, and
 * each role is dealt round-robin into the racks. A new instance describes a cluster of 14 nodes in 4 racks.
 */
public final class ClusterSpec {
    private final Map<NodeRole, Integer> nodeCounts = new EnumMap<>(Map.of(
            NodeRole.INTAKE, 4, NodeRole.RULE, 3, NodeRole.MIXED, 1, NodeRole.COORDINATOR, 3, NodeRole.CATALOG, 3));
    private final Map<NodeRole, Double> coresByRole = new EnumMap<>(NodeRole.class);
    private int rackCount = 4;
    private int zoneCount = 1;
    private Duration retention = ClusterConfig.DEFAULT_RETENTION;
    private Duration repairAfter = ClusterSetting.DEFAULT_REPAIR_AFTER;
    private List<ScorerConfig> scorers = List.of(ScorerConfig.createStandIn(Conditions.DEFAULT_SCORER, 0));
    private double reuseCacheMib = ClusterConfig.DEFAULT_REUSE_CACHE_MIB;
    private double joinCostUs;
    private String policy = ClusterConfig.DEFAULT_POLICY;
    private Map<String, String> tuning = Map.of();
    private boolean tls;

    /** Gives out the addresses of the nodes. */
    @FunctionalInterface
    public interface AddressAllocator {
        /** Returns an unused address of the node. */
        Address allocateAddress(String nodeId);
    }

    public ClusterSpec setNodeCounts(int intake, int rule, int mixed, int coordinators, int catalog) {
        nodeCounts.putAll(Map.of(
                NodeRole.INTAKE,
                intake,
                NodeRole.RULE,
                rule,
                NodeRole.MIXED,
                mixed,
                NodeRole.COORDINATOR,
                coordinators,
                NodeRole.CATALOG,
                catalog));
        return this;
    }

    public ClusterSpec setRackCount(int count) {
        Validation.checkRange("racks", count, 1, 10_000);
        rackCount = count;
        return this;
    }

    /** Puts rack r into zone r mod {@code count}. */
    public ClusterSpec setZoneCount(int count) {
        Validation.checkRange("zones", count, 1, 10_000);
        zoneCount = count;
        return this;
    }

    public ClusterSpec setRetention(Duration duration) {
        retention = duration;
        return this;
    }

    public ClusterSpec setRepairAfter(Duration duration) {
        repairAfter = duration;
        return this;
    }

    /** Sets the cores that each node of a role plans for. This does not enforce a limit. */
    public ClusterSpec setCores(NodeRole role, double cores) {
        coresByRole.put(role, cores);
        return this;
    }

    /** Sets the cost for each row of the only scorer, the stand-in {@code risk}, and of the join. */
    public ClusterSpec setStandInCosts(double scoreUs, double joinUs) {
        joinCostUs = joinUs;
        return setScorers(List.of(ScorerConfig.createStandIn(Conditions.DEFAULT_SCORER, scoreUs)));
    }

    public ClusterSpec setScorers(List<ScorerConfig> configs) {
        scorers = configs;
        return this;
    }

    /** 0 turns reuse off. */
    public ClusterSpec setReuseCacheMib(double mib) {
        ClusterConfig.checkReuseCacheMib(mib);
        reuseCacheMib = mib;
        return this;
    }

    public ClusterSpec setPolicy(String name, Map<String, String> parameters) {
        policy = name;
        tuning = parameters;
        return this;
    }

    public ClusterSpec setTls(boolean isEnabled) {
        tls = isEnabled;
        return this;
    }

    /** Returns the number of addresses that {@link #createConfig} allocates. */
    public int countAddresses() {
        return nodeCounts.values().stream().mapToInt(count -> count).sum()
                + 2 * nodeCounts.getOrDefault(NodeRole.COORDINATOR, 0);
    }

    /** Returns a complete configuration in which {@code adminToken} has every role. */
    public ClusterConfig createConfig(String adminToken, AddressAllocator allocator) {
        List<MemberConfig> members = new ArrayList<>();
        for (NodeRole role : MemberConfig.ROLES) {
            for (int index = 0; index < nodeCounts.getOrDefault(role, 0); index++) {
                String nodeId = MemberConfig.formatRole(role) + "-" + index;
                members.add(MemberConfig.create(
                                nodeId,
                                role,
                                index % rackCount,
                                coresByRole.get(role),
                                () -> allocator.allocateAddress(nodeId))
                        .withZone(zoneCount == 1 ? null : index % rackCount % zoneCount));
            }
        }
        return new ClusterConfig(
                ClusterConfig.FORMAT,
                tls,
                List.of(),
                retention.toMillis() / 1e3,
                repairAfter.toMillis() / 1e3,
                ClusterConfig.DEFAULT_DECISION_LOG_MIB,
                reuseCacheMib,
                scorers,
                joinCostUs,
                policy,
                tuning,
                members,
                GroupConfig.placeStations(members, /* quorums= */ null),
                List.of(TokenConfig.createAdmin(adminToken)));
    }
}
