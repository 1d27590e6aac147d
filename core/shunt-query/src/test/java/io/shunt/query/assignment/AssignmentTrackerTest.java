package io.shunt.query.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Assignment;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.GroupMove;
import io.shunt.protocol.wire.LoadReport;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Six loops with real trackers and balancers, whose loads are the sums of their groups' loads. */
class AssignmentTrackerTest {
    private static final int LOOP_COUNT = 6;
    private static final int GROUP_COUNT = 24;

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final Topology topology = createTopology();
    private final Assignment defaults = new Assignment(topology.getState());
    private final List<Loop> loops = new ArrayList<>();
    private final double[] groupLoads = new double[GROUP_COUNT];

    private final class Loop implements Component {
        final SimulatedNode node;
        AssignmentTracker tracker;
        double load;
        double slowdown = 1;
        float screenDelayShare;
        boolean isAlive;

        Loop(SimulatedNode node) {
            this.node = node;

            isAlive = true;
            tracker = new AssignmentTracker(
                    node.getContext(),
                    () -> LoadReport.newBuilder()
                            .setLoad((float) Math.min(2, load))
                            .setScreenDelayShare(screenDelayShare));
            node.start(topology, this);
        }

        void pause() {
            isAlive = false;
            node.getLoop().pause();
        }

        @Override
        public void onTopology(Topology newTopology) {
            tracker.adoptTopology(newTopology);
        }

        @Override
        public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
            tracker.tryHandle(sender, envelope.getExecution());
        }
    }

    AssignmentTrackerTest() {
        IntStream.range(0, LOOP_COUNT).forEach(index -> loops.add(new Loop(network.addNode("c" + index))));
    }

    @ParameterizedTest
    @CsvSource({"0.1, 0.15", "0.19, 0.2", "0.3, 0.4"})
    void movesNothingWhileNoLoopIsBusyOrAllAreAlike(double usualLoad, double loadOfFirstLoop) {
        Arrays.fill(groupLoads, usualLoad);
        groupLoads[listDefaultGroups(0).getFirst()] = loadOfFirstLoop;

        runSeconds(10);

        assertThat(getAssignment().getMoves().getVersion()).isZero();
    }

    @Test
    void movesWholeGroupsOffABusyLoopOnceAndReturnsThemWhenItIsCalm() {
        Arrays.fill(groupLoads, 0.05);
        listDefaultGroups(0).forEach(groupId -> groupLoads[groupId] = 0.3);

        runSeconds(2);
        long version = getAssignment().getMoves().getVersion();
        runSeconds(30);

        assertThat(loops).allMatch(loop -> loop.load <= CoordinatorRouting.BUSY_LOAD);
        assertThat(loops)
                .map(loop -> loop.tracker.getAssignment().getMoves().getVersion())
                .containsOnly(version);
        assertThat(getAssignment().getMoves().getMovesList())
                .map(GroupMove::getHomeIdsCount)
                .containsExactly(1, 1);

        Arrays.fill(groupLoads, 0.05);
        runSeconds(10);
        assertThat(getAssignment().getMoves().getMovesList()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 4.8", "2, 2.4", "4, 1.2", "1, 1.5"})
    void splitsFewHotGroupsOfManyOverTheLoopsAndMergesThemAfterwards(int activeGroupCount, double groupLoad) {
        Arrays.fill(groupLoads, 0, activeGroupCount, groupLoad);

        runSeconds(30);

        double evenLoad = activeGroupCount * groupLoad / LOOP_COUNT;
        assertThat(loops).allMatch(loop -> loop.load <= Math.max(CoordinatorRouting.BUSY_LOAD, 1.2 * evenLoad));

        Arrays.fill(groupLoads, 0.05);
        runSeconds(120);
        assertThat(getAssignment().getMoves().getMovesList()).isEmpty();
    }

    @Test
    void movesTheNeighborsOfAHotGroupInsteadOfSplittingIt() {
        Arrays.fill(groupLoads, 0.1);
        int hotGroupId = listDefaultGroups(0).getFirst();
        groupLoads[hotGroupId] = 0.6;

        runSeconds(10);

        assertThat(loops).allMatch(loop -> loop.load <= CoordinatorRouting.BUSY_LOAD);
        assertThat(getAssignment().listHomes(hotGroupId)).hasSize(1);
    }

    @Test
    void evensOutTheLoadWithinASecondOfLosingTheBalancerAndOtherLoops() {
        Arrays.fill(groupLoads, 0.11);
        runSeconds(2);

        List.of(5, 4, 1).forEach(index -> loops.get(index).pause());
        runSeconds(1);

        assertThat(loops).filteredOn(loop -> loop.isAlive).allMatch(loop -> loop.load < 0.9);
    }

    @Test
    void keepsTheMovesWhenTheBalancerRestarts() {
        listDefaultGroups(0).forEach(groupId -> groupLoads[groupId] = 0.3);
        runSeconds(2);
        List<GroupMove> moves = getAssignment().getMoves().getMovesList();

        loops.removeLast().node.crash();
        loops.add(new Loop(network.addNode("c5")));
        runSeconds(2);

        assertThat(moves).isNotEmpty();
        assertThat(loops)
                .map(loop -> loop.tracker.getAssignment().getMoves().getMovesList())
                .containsOnly(moves);
    }

    @Test
    void emptiesASlowLoopWithoutSplittingItsGroups() {
        Arrays.fill(groupLoads, 0.08);
        loops.getFirst().slowdown = 10;

        runSeconds(3);

        assertThat(loops.getFirst().load).isZero();
        assertThat(getAssignment().getMoves().getMovesList())
                .map(GroupMove::getHomeIdsCount)
                .containsOnly(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "4, 0", "6, 0"})
    void reportsAsOutliersOnlyAMinorityOfSlowLoops(int slowCount, int expectedCount) {
        Arrays.fill(groupLoads, 0.05);
        loops.subList(0, slowCount).forEach(loop -> loop.slowdown = 10);

        runSeconds(1);

        assertThat(loops).filteredOn(loop -> loop.tracker.isOutlier()).hasSize(expectedCount);
        loops.forEach(loop -> loop.slowdown = 1);
        runSeconds(5);
        assertThat(loops).noneMatch(loop -> loop.tracker.isOutlier());
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 6"})
    void throttlesSweepsOnEveryLoopUnlessTheDelayIsLocal(int delayedCount, int expectedCount) {
        loops.subList(0, delayedCount).forEach(loop -> loop.screenDelayShare = 0.8f);

        runSeconds(2);

        assertThat(loops)
                .filteredOn(loop -> loop.tracker.getSweepThrottle().getAdmittedShare() < 1)
                .hasSize(expectedCount);
    }

    private Assignment getAssignment() {
        return loops.getFirst().tracker.getAssignment();
    }

    private List<Integer> listDefaultGroups(int loopIndex) {
        return IntStream.range(0, GROUP_COUNT)
                .filter(groupId -> getLoop(defaults.getDefaultHome(groupId)).equals(loops.get(loopIndex)))
                .boxed()
                .toList();
    }

    private Loop getLoop(Member member) {
        return loops.get(Integer.parseInt(member.getId().substring(1)));
    }

    /** Every 50 ms, a group sends 100 requests for each unit of its load, as its clients would route them. */
    private void runSeconds(int seconds) {
        for (int step = 0; step < 20 * seconds; step++) {
            loops.forEach(loop -> loop.load = 0);
            for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
                int homeCount = getAssignment().listHomes(groupId).size();
                List<Loop> liveLoops = getAssignment().listLoops(groupId).stream()
                        .map(this::getLoop)
                        .filter(loop -> loop.isAlive)
                        .toList();
                for (Loop loop : liveLoops.subList(0, Math.min(homeCount, liveLoops.size()))) {
                    loop.load += loop.slowdown * groupLoads[groupId] / homeCount;
                    for (int index = 0; index < Math.round(100 * groupLoads[groupId] / homeCount); index++) {
                        loop.tracker.recordRequest("s" + groupId);
                    }
                }
            }
            scheduler.runFor(Duration.ofMillis(50));
        }
    }

    private static Topology createTopology() {
        ClusterState.Builder state = ClusterState.newBuilder();
        IntStream.range(0, GROUP_COUNT)
                .forEach(groupId -> state.addGroupsBuilder().setId(groupId).addStations("s" + groupId));
        IntStream.range(0, LOOP_COUNT)
                .forEach(index -> state.addMembersBuilder()
                        .setId("c" + index)
                        .setRole(NodeRole.COORDINATOR)
                        .setRack(index));
        return new Topology(state.build());
    }
}
