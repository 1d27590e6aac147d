package io.shunt.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each letter is a node id. The group starts as ABCD with W=3 and R=2. */
class GroupChangesTest {
    private final ClusterState.Builder topology = ClusterState.newBuilder()
            .setEpoch(10)
            .addAllMembers(parseIds("ABCDEFG").stream()
                    .map(id -> Member.newBuilder()
                            .setId(id)
                            .setRole(NodeRole.INTAKE)
                            .build())
                    .toList())
            .addGroups(ReplicaGroup.newBuilder()
                    .addAllReplicas(parseIds("ABCD"))
                    .setWriteQuorum(3)
                    .setReadQuorum(2));

    @Test
    void completesAReplacementOnceTheJoiningMemberAndAWriteQuorumHaveCopied() {
        ReplicaGroup group = startChange(0, "ABCE", 3, 2);

        assertThat(group.getEpoch()).isEqualTo(11);
        assertThat(GroupChanges.listCompleteMembers(group)).isEqualTo(parseIds("ABC"));
        assertThat(GroupChanges.listParticipants(group)).isEqualTo(parseIds("ABCED"));
        assertThat(List.of("ABC", "AE", "ADE"))
                .noneMatch(ids -> GroupChanges.canCompleteChange(group, ids::contains, _ -> false));
        assertThat(GroupChanges.canCompleteChange(group, "ABE"::contains, _ -> false))
                .isTrue();
        assertThat(GroupChanges.listParticipants(GroupChanges.completeChange(group)))
                .isEqualTo(parseIds("ABCE"));
    }

    @Test
    void usesTheLargerReadQuorumUntilTheChangeIsComplete() {
        ReplicaGroup grown = startChange(0, "ABCDEF", 4, 3);
        topology.setGroups(0, GroupChanges.completeChange(grown));

        ReplicaGroup shrunk = startChange(11, "ABEF", 3, 2);

        assertThat(List.of(grown, shrunk, GroupChanges.completeChange(shrunk)))
                .extracting(ReplicaGroup::getReadQuorum)
                .containsExactly(3, 3, 2);
    }

    @Test
    void supersedesAPendingChangeWithSourcesThatCoverBothEarlierEpochs() {
        startChange(0, "ABCEFG", 4, 3);

        ReplicaGroup group = startChange(11, "ABCE", 3, 2);

        assertThat(group.getChange().getSourcesList()).isEqualTo(parseIds("ABC"));
        assertThat(group.getChange().getSourceQuorum()).isEqualTo(3);
        assertThat(group.getReadQuorum()).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({
        "1, ABCE, 3, 2, base_group_epoch=1",
        "0, ABCX, 3, 2, not an intake node",
        "0, ABCC, 3, 2, repeats a node",
        "0, ABCE, 2, 2, W + R > N",
        "0, '', 0, 0, W + R > N",
        "0, AB, 1, 2, write_quorum=1",
        "0, AEFG, 3, 2, must keep 2"
    })
    void refusesAnInvalidChange(long baseEpoch, String ids, int writeQuorum, int readQuorum, String expectedMessage) {
        assertThatThrownBy(() -> startChange(baseEpoch, ids, writeQuorum, readQuorum))
                .hasMessageContaining(expectedMessage);
        assertThat(topology.getGroups(0).getEpoch()).isZero();
    }

    private ReplicaGroup startChange(long baseEpoch, String ids, int writeQuorum, int readQuorum) {
        GroupChanges.startChange(
                topology.setEpoch(topology.getEpoch() + 1),
                ReconfigureGroup.newBuilder()
                        .setBaseGroupEpoch(baseEpoch)
                        .setConfiguration(GroupConfiguration.newBuilder()
                                .addAllReplicas(parseIds(ids))
                                .setWriteQuorum(writeQuorum)
                                .setReadQuorum(readQuorum))
                        .build());
        return topology.getGroups(0);
    }

    private static List<String> parseIds(String letters) {
        return letters.chars().mapToObj(Character::toString).toList();
    }
}
