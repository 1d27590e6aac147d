package io.shunt.node.config;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.shunt.catalog.placement.ReplicaPlacement;
import io.shunt.protocol.Quorums;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica group of the founding cluster. The file lists the groups, where it could derive them, so that a later edit
 * of its members cannot move a station away from its scans.
 */
public record GroupConfig(
        @JsonProperty(required = true) int id,
        List<String> stations,
        List<String> replicas,
        int writeQuorum,
        int readQuorum) {
    public GroupConfig {
        Validation.checkRange("id", id, 0, Integer.MAX_VALUE);
        Validation.checkDistinct("replica", replicas.stream());
        Validation.check(
                !stations.isEmpty() && replicas.containsAll(stations),
                () -> "group id=%d has stations=%s, expected one or more of its replicas".formatted(id, stations));
        var _ = new Quorums(replicas.size(), writeQuorum, readQuorum);
    }

    /** Places the stations of a new cluster, with the default quorums if {@code quorums} is null. */
    public static List<GroupConfig> placeStations(List<MemberConfig> members, @Nullable Quorums quorums) {
        List<Member> intakeNodes = members.stream()
                .filter(member -> member.role() == NodeRole.INTAKE)
                .map(member -> member.toMember(false))
                .toList();
        return ReplicaPlacement.createGroups(intakeNodes, quorums == null ? Quorums.getDefault(intakeNodes) : quorums)
                .stream()
                .map(group -> new GroupConfig(
                        group.getId(),
                        group.getStationsList(),
                        group.getReplicasList(),
                        group.getWriteQuorum(),
                        group.getReadQuorum()))
                .toList();
    }

    ReplicaGroup toGroup() {
        return ReplicaGroup.newBuilder()
                .setId(id)
                .addAllStations(stations)
                .addAllReplicas(replicas)
                .setWriteQuorum(writeQuorum)
                .setReadQuorum(readQuorum)
                .build();
    }
}
