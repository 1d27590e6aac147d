package io.shunt.catalog;

import io.shunt.api.ShuntException;
import io.shunt.catalog.placement.PlacementChanges;
import io.shunt.catalog.placement.ReplicaPlacement;
import io.shunt.catalog.recovery.RevokedTokens;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.GroupRedundancy;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.RetentionIncreases;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogLineage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies an operator's request to the topology. A refusal is a {@link ShuntException}. */
public final class TopologyChanges {
    public static final String SCORERS_SUBJECT = "the scorers";

    public static final int MAX_MEMBER_COUNT = 4_096;
    private static final int MAX_TOKEN_COUNT = 1_000;
    private static final int MAX_MEMBER_BYTES = 1_024;
    private static final int TOKEN_HASH_BYTES = 32;
    private static final int MAX_PORT = 65_535;
    private static final Pattern TOKEN_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
    private static final Pattern ADDRESS = Pattern.compile("\\S+:([1-9][0-9]{0,4})");

    private final ClusterState.Builder topology;

    private TopologyChanges(ClusterState current) {
        topology = current.toBuilder().setEpoch(current.getEpoch() + 1);
    }

    /** Returns the topology of the next epoch. */
    public static ClusterState apply(ClusterState current, CatalogRequest request) {
        TopologyChanges changes = new TopologyChanges(current);
        switch (request.getKindCase()) {
            case ADD_MEMBER -> changes.addMember(request.getAddMember());
            case SET_DRAINING -> changes.setDraining(request.getSetDraining());
            case REMOVE_MEMBER -> changes.removeMember(request.getRemoveMember());
            case REPLACE_MEMBER -> changes.replaceMember(request.getReplaceMember());
            case RECONFIGURE_GROUP -> GroupChanges.startChange(changes.topology, request.getReconfigureGroup());
            case SET_DECOMMISSIONING ->
                PlacementChanges.setDecommissioning(changes.topology, request.getSetDecommissioning());
            case SET_STATION_CLOSED ->
                PlacementChanges.setStationClosed(changes.topology, request.getSetStationClosed());
            case START_REBALANCE -> changes.topology.setRebalancing(true);
            case CREATE_TOKEN, CREATE_EXPIRING_TOKEN -> changes.createToken(CatalogCodec.getCreatedToken(request));
            case ACTIVATE_SCORERS -> ScorerChanges.activateVersion(changes.topology, request.getActivateScorers());
            case PUBLISH_SCORERS -> ScorerChanges.publishVersion(changes.topology, request.getPublishScorers());
            case REMOVE_SCORERS -> ScorerChanges.removeVersion(changes.topology, request.getRemoveScorers());
            case CHANGE_SETTINGS -> SettingChanges.applyChange(changes.topology, request.getChangeSettings());
            case FINALIZE_UPGRADE -> changes.raiseClusterVersion(request.getFinalizeUpgrade());
            case ACCEPT_LOSS -> changes.acceptLoss();
            case REVOKE_TOKEN -> changes.revokeToken(request.getRevokeToken());
            default -> throw new IllegalArgumentException("kind=" + request.getKindCase());
        }
        return changes.topology.build();
    }

    /** Names the members or the token that {@code request} changes. The catalog stores these texts and compares them. */
    public static List<String> listSubjects(CatalogRequest request) {
        return switch (request.getKindCase()) {
            case ADD_MEMBER ->
                List.of(formatMemberSubject(request.getAddMember().getId()));
            case SET_DRAINING ->
                listNodeIds(request.getSetDraining())
                        .map(TopologyChanges::formatMemberSubject)
                        .toList();
            case REMOVE_MEMBER -> List.of(formatMemberSubject(request.getRemoveMember()));
            case REPLACE_MEMBER ->
                List.of(formatMemberSubject(request.getReplaceMember().getId()));
            case RECONFIGURE_GROUP ->
                List.of("group " + request.getReconfigureGroup().getGroupId());
            case SET_DECOMMISSIONING ->
                List.of(formatMemberSubject(request.getSetDecommissioning().getNodeId()));
            case SET_STATION_CLOSED ->
                List.of("station " + request.getSetStationClosed().getStation());
            case START_REBALANCE -> List.of();
            case CREATE_TOKEN, CREATE_EXPIRING_TOKEN ->
                List.of("token " + CatalogCodec.getCreatedToken(request).getName());
            case ACTIVATE_SCORERS, PUBLISH_SCORERS, REMOVE_SCORERS -> List.of(SCORERS_SUBJECT);
            case CHANGE_SETTINGS ->
                request.getChangeSettings().getValuesList().stream()
                        .map(value -> "setting " + value.getKey())
                        .toList();
            case FINALIZE_UPGRADE -> List.of("the cluster version");
            case ACCEPT_LOSS -> List.of();
            case REVOKE_TOKEN -> List.of("token " + request.getRevokeToken());
            default -> throw new IllegalArgumentException("kind=" + request.getKindCase());
        };
    }

    private void acceptLoss() {
        CatalogLineage.Builder lineage = topology.getLineageBuilder();
        lineage.setAcceptedLossAtMillis(Math.max(lineage.getAcceptedLossAtMillis(), lineage.getStationsLostAtMillis()))
                .clearStationsLostAtMillis();
    }

    public static String formatMemberSubject(String nodeId) {
        return "member " + nodeId;
    }

    private static Stream<String> listNodeIds(SetDraining request) {
        return Stream.concat(Stream.of(request.getNodeId()), request.getAdditionalNodeIdsList().stream());
    }

    private void addMember(Member member) {
        int index = findMemberIndex(member.getId());
        // Adding a member again publishes a change of its cores, or of its rack's zone. A drained member stays so.
        if (index >= 0
                && member.toBuilder()
                        .clearZone()
                        .build()
                        .equals(topology.getMembers(index).toBuilder()
                                .clearZone()
                                .setLoopCount(member.getLoopCount())
                                .setDraining(member.getDraining())
                                .build())) {
            topology.getMembersBuilder(index).setLoopCount(member.getLoopCount());
            if (member.hasZone()) {
                topology.getMembersBuilderList().stream()
                        .filter(other -> other.getRack() == member.getRack())
                        .forEach(other -> other.setZone(member.getZone()));
            }
            placeNewStations(topology);
            return;
        }
        checkName("id", member.getId(), Topology.NAME_PATTERN);
        checkAddresses(member);
        check(index < 0, "a member with id='%s' exists", member.getId());
        check(
                topology.getMembersCount() < MAX_MEMBER_COUNT,
                "the cluster has the limit of %d members",
                MAX_MEMBER_COUNT);
        NodeRole role = member.getRole();
        check(
                role == NodeRole.INTAKE || role == NodeRole.CATALOG || isStateless(role),
                "role=%s cannot be added",
                role);
        if (role == NodeRole.INTAKE && new Topology(topology.build()).findGroup(member.getId()) != null) {
            PlacementChanges.markGroupsOnAllNodes(topology);
        }
        topology.addMembers(resolveZone(member));
        int previousGroupCount = topology.getGroupsCount();
        placeNewStations(topology);
        // Any other station without a group has lost it with an earlier catalog, and may have scans.
        // The station of a decommissioned node with this id has kept its group.
        topology.getGroupsList().stream()
                .skip(previousGroupCount)
                .filter(group -> group.getStationsList().equals(List.of(member.getId())))
                .forEach(group -> topology.addEmptyGroupIds(group.getId()));
    }

    /**
     * Gives a replica group to each intake node that has none. It takes them one at a time, in the order of the members, so
     * that a recovery arrives at the groups that their additions had created.
     */
    public static void placeNewStations(ClusterState.Builder topology) {
        Topology current = new Topology(topology.build());
        Map<Boolean, List<Member>> stationsByHasGroup = current.listRemainingIntakeNodes().stream()
                .collect(Collectors.partitioningBy(station -> current.findGroup(station.getId()) != null));
        List<Member> stations = new ArrayList<>(stationsByHasGroup.getOrDefault(true, List.of()));
        for (Member station : stationsByHasGroup.getOrDefault(false, List.of())) {
            stations.add(station);
            List<ReplicaGroup> groups = isLastGroupReduced(topology)
                    ? ReplicaPlacement.addDefaultGroups(stations, topology.getGroupsList())
                    : ReplicaPlacement.addGroups(stations, topology.getGroupsList());
            topology.clearGroups().addAllGroups(groups);
        }
    }

    /** The quorums of such a group are not the operator's choice. */
    private static boolean isLastGroupReduced(ClusterState.Builder topology) {
        if (topology.getGroupsCount() == 0) {
            return false;
        }
        ReplicaGroup group = topology.getGroupsList().getLast();
        return GroupRedundancy.hasDefaultSize(topology, group)
                || topology.getShrunkGroupIdsList().contains(group.getId());
    }

    private void setDraining(SetDraining request) {
        List<String> nodeIds = listNodeIds(request).distinct().toList();
        List<String> restartDrainedIds = topology.getMembersList().stream()
                .filter(Member::getDraining)
                .map(Member::getId)
                .filter(id -> topology.getRestartDrainedNodeIdsList().contains(id) && !nodeIds.contains(id))
                .toList();
        topology.clearRestartDrainedNodeIds().addAllRestartDrainedNodeIds(restartDrainedIds);
        if (request.getDraining() && request.getIsForRestart() && FeatureGate.V0_6.isOpen(topology.build())) {
            topology.addAllRestartDrainedNodeIds(nodeIds);
        }
        nodeIds.forEach(id -> setDraining(id, request.getDraining()));
    }

    private void setDraining(String nodeId, boolean isDraining) {
        Member.Builder member = topology.getMembersBuilder(getMemberIndex(nodeId));
        check(
                member.getRole() != NodeRole.CATALOG,
                "id='%s' is a catalog replica, which does not drain",
                member.getId());
        boolean takesWork = !member.getDraining();
        member.setDraining(isDraining);
        if (takesWork && isJoinWorker(member.getRole())) {
            checkUndrainedWorker(nodeId);
        }
    }

    private void checkUndrainedWorker(String nodeId) {
        check(
                topology.getMembersList().stream()
                        .anyMatch(other -> isJoinWorker(other.getRole()) && !other.getDraining()),
                "id='%s' is the last rule or mixed worker that is not drained, and every query needs one",
                nodeId);
    }

    private void removeMember(String nodeId) {
        int index = getMemberIndex(nodeId);
        NodeRole role = topology.getMembers(index).getRole();
        if (role == NodeRole.CATALOG) {
            topology.removeMembers(index);
            check(
                    topology.getMembersList().stream().anyMatch(other -> other.getRole() == role),
                    "id='%s' is the last catalog replica",
                    nodeId);
            return;
        }
        check(
                isStateless(role),
                "id='%s' has role=%s and holds data; it can only be replaced or decommissioned",
                nodeId,
                role);
        boolean takesWork = !topology.getMembers(index).getDraining();
        topology.removeMembers(index);
        boolean isCoordinator = role == NodeRole.COORDINATOR;
        check(
                topology.getMembersList().stream()
                        .map(Member::getRole)
                        .anyMatch(other -> isCoordinator ? other == role : isJoinWorker(other)),
                "id='%s' is the last %s",
                nodeId,
                isCoordinator ? "coordinator" : "rule or mixed worker");
        if (takesWork && !isCoordinator) {
            checkUndrainedWorker(nodeId);
        }
    }

    private void replaceMember(Member replacement) {
        int index = getMemberIndex(replacement.getId());
        Member member = replacement.toBuilder()
                .setRole(topology.getMembers(index).getRole())
                .build();
        checkAddresses(member);
        topology.setMembers(index, resolveZone(member));
    }

    /** Returns {@code member} with the zone of its rack, and refuses another zone. */
    private Member resolveZone(Member member) {
        Member rackMember = topology.getMembersList().stream()
                .filter(other -> other.getRack() == member.getRack())
                .findFirst()
                .orElse(member);
        check(
                !member.hasZone() || member.getZone() == rackMember.getZone(),
                "zone=%d, but rack=%d is in zone=%d",
                member.getZone(),
                member.getRack(),
                rackMember.getZone());
        return rackMember.hasZone()
                ? member.toBuilder().setZone(rackMember.getZone()).build()
                : member;
    }

    private void raiseClusterVersion(int version) {
        int maxVersion = ProtocolVersions.RELEASE.maxVersion();
        check(
                version <= maxVersion,
                "cluster_version=%d, but the catalog leader supports at most %d",
                version,
                maxVersion);
        Topology previous = new Topology(topology.build());
        topology.setClusterVersion(Math.max(topology.getClusterVersion(), version));
        if (!FeatureGate.V0_6.isOpen(previous.getState()) && previous.getLastLossMillis() > 0) {
            // That recovery could not ask the intake nodes for a retention that it had lost.
            RetentionIncreases.markUnconfirmed(topology);
        }
        if (!FeatureGate.V0_6.isOpen(previous.getState()) && FeatureGate.V0_6.isOpen(topology.build())) {
            ClusterIdentities.storeClusterId(topology);
        }
    }

    private void createToken(TokenGrant grant) {
        if (topology.getTokensList().contains(grant)) {
            return;
        }
        checkName("name", grant.getName(), TOKEN_NAME);
        int hashBytes = grant.getTokenHash().size();
        check(hashBytes == TOKEN_HASH_BYTES, "token_hash has %d bytes, expected %d", hashBytes, TOKEN_HASH_BYTES);
        List<TokenRole> roles = grant.getRolesList();
        check(
                !roles.isEmpty() && Set.copyOf(roles).size() == roles.size() && Tokens.ROLES.containsAll(roles),
                "roles=%s, expected one or more of controller, analyst, operator and monitor",
                roles);
        check(topology.getTokensCount() < MAX_TOKEN_COUNT, "the cluster has the limit of %d tokens", MAX_TOKEN_COUNT);
        for (TokenGrant other : topology.getTokensList()) {
            check(!isSameToken(grant, other), "the token name='%s' has the same name or value", other.getName());
        }
        topology.addTokens(grant);
    }

    private void revokeToken(String name) {
        List<TokenGrant> remaining = topology.getTokensList().stream()
                .filter(grant -> !grant.getName().equals(name))
                .toList();
        check(remaining.size() < topology.getTokensCount(), "no token has name='%s'", name);
        check(
                remaining.stream().anyMatch(Tokens::isPermanentOperator),
                "name='%s' is the last operator token that does not expire; create another first",
                name);
        RevokedTokens.revoke(topology, grant -> grant.getName().equals(name));
    }

    private static boolean isSameToken(TokenGrant left, TokenGrant right) {
        return left.getName().equals(right.getName()) || left.getTokenHash().equals(right.getTokenHash());
    }

    public static boolean isJoinWorker(NodeRole role) {
        return role == NodeRole.RULE || role == NodeRole.MIXED;
    }

    private static boolean isStateless(NodeRole role) {
        return isJoinWorker(role) || role == NodeRole.COORDINATOR;
    }

    private void checkAddresses(Member member) {
        int byteCount = member.getSerializedSize();
        check(
                byteCount <= MAX_MEMBER_BYTES,
                "the member has %d bytes, expected at most %d",
                byteCount,
                MAX_MEMBER_BYTES);
        checkAddress("address", member.getAddress());
        if (member.getRole() == NodeRole.COORDINATOR) {
            checkAddress("client_address", member.getClientAddress());
        }
        for (Member other : topology.getMembersList()) {
            check(
                    other.getId().equals(member.getId()) || !other.getAddress().equals(member.getAddress()),
                    "address='%s' belongs to id='%s'",
                    other.getAddress(),
                    other.getId());
        }
    }

    private int findMemberIndex(String nodeId) {
        return topology.getMembersList().stream().map(Member::getId).toList().indexOf(nodeId);
    }

    private int getMemberIndex(String nodeId) {
        int index = findMemberIndex(nodeId);
        check(index >= 0, "no member has id='%s'", nodeId);
        return index;
    }

    private static void checkAddress(String field, String value) {
        Matcher matcher = ADDRESS.matcher(value);
        check(
                matcher.matches() && Integer.parseInt(matcher.group(1)) <= MAX_PORT,
                "%s='%s', expected host:port",
                field,
                value);
    }

    static void checkName(String field, String value, Pattern pattern) {
        check(pattern.matcher(value).matches(), "%s='%s', expected a match of %s", field, value, pattern);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static void check(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw ShuntException.invalidArgument(format.formatted(arguments));
        }
    }
}
