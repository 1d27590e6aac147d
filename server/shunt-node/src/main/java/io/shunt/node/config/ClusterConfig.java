package io.shunt.node.config;

import io.shunt.catalog.placement.ReplicaPlacement;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.query.SchedulingPolicy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The content of a cluster file. Construction validates it and throws {@link IllegalArgumentException}.
 *
 * @param tls whether every connection uses TLS, which any address outside loopback requires
 * @param sharedNames further host names in the certificate of every coordinator, such as that of a load balancer
 * @param retentionS the first value of {@link ClusterSetting#RETENTION}
 * @param repairAfterS the first value of {@link ClusterSetting#REPAIR_AFTER}
 * @param decisionLogMib the size of each coordinator's decision log; 0 turns it off
 * @param reuseCacheMib the memory in which each coordinator keeps scores and verdicts for other queries; 0 turns reuse off
 * @param joinCostUs the stand-in cost of the join for each row
 * @param tuning overrides of the policy's parameters
 * @param replicaGroups empty until the cluster is initialized
 * @param localTokens the first tokens of a cluster in one directory, whose commands keep them up to date
 */
public record ClusterConfig(
        int format,
        boolean tls,
        List<String> sharedNames,
        double retentionS,
        double repairAfterS,
        int decisionLogMib,
        double reuseCacheMib,

        List<ScorerConfig> scorers,
        double joinCostUs,
        String policy,
        Map<String, String> tuning,
        List<MemberConfig> members,
        List<GroupConfig> replicaGroups,
        List<TokenConfig> localTokens) {
    public static final int FORMAT = 1;
    public static final Duration DEFAULT_RETENTION = Duration.ofHours(1);
    public static final int DEFAULT_DECISION_LOG_MIB = 1_024;
    public static final double DEFAULT_REUSE_CACHE_MIB = 32;
    public static final String DEFAULT_POLICY = "adaptive";

    public ClusterConfig {
        Validation.check(format == FORMAT, () -> "format=%d, expected format=%d".formatted(format, FORMAT));
        Validation.checkRange("retention_s", retentionS, 1, ClusterSetting.MAX_DURATION.toSeconds());
        Validation.checkRange("repair_after_s", repairAfterS, 0, ClusterSetting.MAX_DURATION.toSeconds());
        Validation.checkRange("decision_log_mib", decisionLogMib, 0, 1 << 24);
        checkReuseCacheMib(reuseCacheMib);
        Validation.checkRange("join_cost_us", joinCostUs, 0, 1_000_000);
        ScorerConfig.validateList(scorers);
        Validation.checkDistinct("token", localTokens.stream().map(TokenConfig::name));
        var _ = SchedulingPolicy.create(policy, tuning);
        sharedNames.forEach(name -> Validation.check(
                Address.isHost(name),
                () -> "shared_names has \"" + name + "\", expected a host name or IP address without a port"));

        validateMembers(members, tls);
        validateZones(members);
        validateGroups(replicaGroups, members);
    }

    /** The limit is an eighth of a coordinator's default heap. */
    static void checkReuseCacheMib(double mib) {
        Validation.checkRange("reuse_cache_mib", mib, 0, 512);
    }

    private static void validateMembers(List<MemberConfig> members, boolean tls) {
        Validation.checkDistinct("member", members.stream().map(MemberConfig::id));
        Validation.checkDistinct("address", members.stream().flatMap(MemberConfig::listAddresses));
        members.stream()
                .flatMap(member -> Stream.of(member, member.withListenAddresses()))
                .flatMap(MemberConfig::listAddresses)
                .forEach(address -> Validation.check(
                        tls || address.isLoopback(),
                        () -> "address=" + address + " is outside loopback, which requires tls: true"));
        List<NodeRole> roles = members.stream().map(MemberConfig::role).toList();
        for (NodeRole role : List.of(NodeRole.CATALOG, NodeRole.COORDINATOR, NodeRole.INTAKE)) {
            Validation.check(roles.contains(role), () -> "members has no " + MemberConfig.formatRole(role) + " node");
        }
        Validation.check(
                roles.contains(NodeRole.RULE) || roles.contains(NodeRole.MIXED),
                () -> "members has no rule or mixed node");
    }

    private static void validateZones(List<MemberConfig> members) {
        Map<Integer, Integer> zoneByRack = new HashMap<>();
        for (MemberConfig member : members) {
            int zone = Objects.requireNonNullElse(member.zone(), 0);
            int rackZone = zoneByRack.computeIfAbsent(member.rack(), _ -> zone);
            Validation.check(
                    zone == rackZone,
                    () -> "%s has zone=%d, but rack=%d is in zone=%d"
                            .formatted(member.id(), zone, member.rack(), rackZone));
        }
    }

    private static void validateGroups(List<GroupConfig> groups, List<MemberConfig> members) {
        Validation.checkDistinct("group id", groups.stream().map(GroupConfig::id));
        Validation.checkDistinct("station", groups.stream().flatMap(group -> group.stations().stream()));
        Set<String> intakeIds = members.stream()
                .filter(member -> member.role() == NodeRole.INTAKE)
                .map(MemberConfig::id)
                .collect(Collectors.toSet());
        // A decommissioned node leaves the members, but its station stays.
        Set<String> stations =
                groups.stream().flatMap(group -> group.stations().stream()).collect(Collectors.toSet());
        groups.stream()
                .flatMap(group -> group.replicas().stream())
                .forEach(replica -> Validation.check(
                        intakeIds.contains(replica) || (stations.contains(replica) && !intakeIds.isEmpty()),
                        () -> "replica_groups names " + replica + ", which is not an intake member"));
    }

    public MemberConfig getMember(String nodeId) {
        return members.stream()
                .filter(member -> member.id().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the cluster file has no member with id=" + nodeId));
    }

    public List<MemberConfig> getMembers(NodeRole role) {
        return members.stream().filter(member -> member.role() == role).toList();
    }

    public ClusterConfig withMembers(List<MemberConfig> newMembers) {
        return copy(newMembers, localTokens);
    }

    public ClusterConfig withLocalTokens(List<TokenConfig> newTokens) {
        return copy(members, newTokens);
    }

    private ClusterConfig copy(List<MemberConfig> newMembers, List<TokenConfig> newTokens) {
        return new ClusterConfig(
                format,
                tls,
                sharedNames,
                retentionS,
                repairAfterS,
                decisionLogMib,
                reuseCacheMib,
                scorers,
                joinCostUs,
                policy,
                tuning,
                newMembers,
                replicaGroups,
                newTokens);
    }

    /** Returns the topology of epoch 0, which a node uses until it learns a newer one from the catalog. */
    public ClusterState toClusterState() {
        List<Member> wireMembers =
                members.stream().map(member -> member.toMember(tls)).toList();
        return ClusterState.newBuilder()
                .addAllMembers(wireMembers)
                .addAllGroups(ReplicaPlacement.replaceAbsentReplicas(
                        wireMembers,
                        replicaGroups.stream().map(GroupConfig::toGroup).toList()))
                .addAllTokens(localTokens.stream().map(TokenConfig::toGrant).toList())
                .addAllScorerNames(scorers.stream().map(ScorerConfig::name).toList())
                .addAllOnDemandScorerNames(ScorerConfig.listOnDemandNames(scorers))
                .setScorerDigest(ScorerConfig.computeSettingsDigest(scorers))
                .setRetentionMillis(Math.round(retentionS * 1_000))
                .setRepairAfterMillis(Math.round(repairAfterS * 1_000))
                .setClusterVersion(ProtocolVersions.RELEASE.maxVersion())
                .build();
    }
}
