package io.shunt.protocol;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupMove;
import io.shunt.protocol.wire.GroupMoves;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AssignmentTest {
    @ParameterizedTest
    @CsvSource({"100, 50", "10, 5", "11, 6", "10, 24", "1, 1", "7, 1"})
    void givesEachLoopAnEvenShareAndEachGroupEveryLoop(int groupCount, int loopCount) {
        var assignment = new Assignment(createState(groupCount, loopCount).build());

        assertThat(countGroups(assignment, groupCount, _ -> true).values())
                .hasSize(Math.min(groupCount, loopCount))
                .allMatch(count -> count <= Math.ceilDiv(groupCount, loopCount) && count >= groupCount / loopCount);
        for (int groupId = 0; groupId < groupCount; groupId++) {
            assertThat(assignment.listLoops(groupId))
                    .startsWith(assignment.getDefaultHome(groupId))
                    .containsExactlyInAnyOrderElementsOf(assignment.getLoops());
        }
    }

    @Test
    void movesNoGroupWhenGroupsAreAdded() {
        assertThat(countMovedGroups(createState(100, 50), createState(130, 50))).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 17, 49})
    void movesFewGroupsWhenACoordinatorIsAddedOrRemoved(int memberIndex) {
        assertThat(countMovedGroups(createState(100, 50), createState(100, 50).removeMembers(memberIndex)))
                .isBetween(2L, 20L);
    }

    @Test
    void spreadsTheGroupsOfALostLoopOverAsManyOthers() {
        var assignment = new Assignment(createState(160, 20).build());

        for (Member lost : assignment.getLoops()) {
            assertThat(countGroups(assignment, 160, loop -> !loop.equals(lost)).values())
                    .allMatch(count -> count <= 8 + 3)
                    .filteredOn(count -> count > 8)
                    .hasSizeGreaterThanOrEqualTo(6);
        }
    }

    @ParameterizedTest
    @CsvSource({"100, 48", "10, 6", "6, 24"})
    void hasTheFirstThreeLoopsOfEachGroupInThreeZones(int groupCount, int loopCount) {
        var assignment = new Assignment(createState(groupCount, loopCount).build());

        for (int groupId = 0; groupId < groupCount; groupId++) {
            assertThat(assignment.listLoops(groupId).subList(0, 3))
                    .map(Member::getZone)
                    .doesNotHaveDuplicates();
        }
        assertThat(countGroups(assignment, groupCount, loop -> loop.getZone() != 1)
                        .values())
                .allMatch(count -> count <= 2.5 * Math.ceilDiv(groupCount, loopCount));
    }

    @Test
    void spreadsFewGroupsOverTheZonesAlthoughTheMembersAreListedByZone() {
        ClusterState.Builder state = createState(3, 9);
        IntStream.range(0, 9).forEach(index -> state.getMembersBuilder(index).setZone(index / 3));
        var assignment = new Assignment(state.build());

        assertThat(IntStream.range(0, 3))
                .map(groupId -> assignment.getDefaultHome(groupId).getZone())
                .containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void prefersAnotherMachineToAnotherLoopOfTheHome() {
        ClusterState.Builder state = createState(16, 2);
        state.getMembersBuilderList()
                .forEach(member -> member.setRack(0).setZone(0).setLoopCount(8));
        var assignment = new Assignment(state.build());

        for (int groupId = 0; groupId < 16; groupId++) {
            assertThat(assignment.listLoops(groupId).subList(0, 2))
                    .map(loop -> LoopIds.getNodeId(loop.getId()))
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void appliesMovesAndIgnoresUnknownGroupsAndLoops() {
        var defaults = new Assignment(createState(4, 6).build());
        Assignment moved = defaults.withMoves(GroupMoves.newBuilder()
                .addMoves(GroupMove.newBuilder().setGroupId(0).addAllHomeIds(List.of("c5", "removed", "c4")))
                .addMoves(GroupMove.newBuilder().setGroupId(1).addHomeIds("removed"))
                .addMoves(GroupMove.newBuilder().setGroupId(9).addHomeIds("c1"))
                .build());

        assertThat(moved.listHomes(0)).map(Member::getId).containsExactly("c5", "c4");
        assertThat(moved.listLoops(0)).map(Member::getId).hasSize(6).startsWith("c5", "c4");
        assertThat(moved.listLoops(1)).isEqualTo(defaults.listLoops(1));
        assertThat(moved.hasGroup(9)).isFalse();
    }

    private static Map<Member, Long> countGroups(Assignment assignment, int groupCount, Predicate<Member> isLive) {
        return IntStream.range(0, groupCount)
                .mapToObj(groupId -> assignment.listLoops(groupId).stream()
                        .filter(isLive)
                        .findFirst()
                        .orElseThrow())
                .collect(groupingBy(loop -> loop, counting()));
    }

    private static long countMovedGroups(ClusterState.Builder before, ClusterState.Builder after) {
        var first = new Assignment(before.build());
        var second = new Assignment(after.build());
        return IntStream.range(0, before.getGroupsCount())
                .filter(groupId -> !first.getDefaultHome(groupId).equals(second.getDefaultHome(groupId)))
                .count();
    }

    private static ClusterState.Builder createState(int groupCount, int coordinatorCount) {
        ClusterState.Builder state = ClusterState.newBuilder();
        IntStream.range(0, groupCount)
                .forEach(groupId -> state.addGroupsBuilder().setId(groupId));
        IntStream.range(0, coordinatorCount)
                .forEach(index -> state.addMembersBuilder()
                        .setId("c" + index)
                        .setRole(NodeRole.COORDINATOR)
                        .setRack(index % 12)
                        .setZone(index % 3));
        return state;
    }
}
