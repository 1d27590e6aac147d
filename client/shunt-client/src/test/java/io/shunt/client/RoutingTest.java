package io.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.GroupMove;
import io.shunt.protocol.wire.GroupMoves;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTest {
    private final TestCluster cluster = new TestCluster(6);

    @Test
    void sendsEachGroupToOneCoordinatorUnderEvenLoad() {
        SplittableRandom random = new SplittableRandom(1);
        cluster.runScreens(12_000, _ -> random.nextInt(24));

        long preferredCount = cluster.exchanges.stream()
                .filter(exchange -> {
                    String station = ScanCodec.decode(
                                    exchange.request.getScreen().getScans(0))
                            .station();
                    return exchange.getCoordinator().equals(cluster.get(Integer.parseInt(station.substring(1)) % 6));
                })
                .count();
        assertThat(preferredCount).isGreaterThan(11_700);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void leavesOtherCoordinatorsIdleWhileThePreferredOnesAreNotBusy(int groupCount) {
        cluster.runScreens(12_000, index -> index % groupCount);

        assertThat(cluster.coordinators)
                .filteredOn(coordinator -> !coordinator.exchanges.isEmpty())
                .hasSize(groupCount);
    }

    @Test
    void followsAMoveASplitAndTheirEnd() {
        moveFirstStation(1, "coordinator-3");
        assertThat(listCoordinatorsOfScreens()).containsOnly(cluster.get(3));

        moveFirstStation(2, "coordinator-3", "coordinator-4");
        assertThat(listCoordinatorsOfScreens()).containsOnly(cluster.get(3), cluster.get(4));

        moveFirstStation(3);
        assertThat(listCoordinatorsOfScreens()).containsOnly(cluster.get(0));
    }

    @Test
    void adoptsOlderMovesOnlyOnceNoCoordinatorHasItsOwn() {
        moveFirstStation(7, "coordinator-3");
        moveFirstStation(1, "coordinator-4");
        assertThat(listCoordinatorsOfScreens()).containsOnly(cluster.get(3));

        cluster.runFor(5_000);
        assertThat(listCoordinatorsOfScreens()).containsOnly(cluster.get(4));
    }

    @Test
    void staysWithABusyHomeAndSendsItNoPings() {
        cluster.get(0).loadPerRequest = 0.012f;
        int pingCount = cluster.get(0).pingCount;

        cluster.runScreens(2_000, _ -> 0);

        assertThat(cluster.get(0).exchanges).hasSize(2_000);
        assertThat(cluster.get(0).pingCount - pingCount).isLessThanOrEqualTo(1);
    }

    @Test
    void staysWithAStallingHomeWhileItsSubstitutesAreFull() {
        cluster.coordinators.forEach(coordinator -> coordinator.baseLoad = 1.1f);
        cluster.get(0).baseLoad = 2;
        cluster.runScreens(600, index -> index % 6);
        cluster.get(0).exchanges.clear();

        cluster.runScreens(600, index -> index % 6);

        assertThat(cluster.get(0).exchanges).hasSize(100);
    }

    @Test
    void sendsNoHedgesFromBusyHomesToSubstitutesThatAreBusyToo() {
        cluster.coordinators.forEach(coordinator -> coordinator.baseLoad = 0.8f);
        cluster.runScreens(60, index -> index % 6);
        cluster.get(0).handler = exchange -> exchange.answerAfter(120);

        cluster.runScreens(600, index -> index % 6);
        assertThat(cluster.countAttempts("hedge")).isZero();

        cluster.coordinators.subList(1, 6).forEach(coordinator -> coordinator.baseLoad = 0.3f);
        cluster.runScreens(600, index -> index % 6);
        assertThat(cluster.countAttempts("hedge")).isPositive();
    }

    @Test
    void takesTheMedianLoadForThatOfASubstituteFromWhichItHasNotHeard() {
        cluster.peerLoad = 1;
        cluster.coordinators.forEach(coordinator -> coordinator.baseLoad = 1);
        cluster.runScreens(2_000, _ -> 0);
        cluster.get(0).handler = exchange -> exchange.answerAfter(120);

        cluster.runScreens(600, _ -> 0);

        assertThat(cluster.get(0).exchanges).hasSize(2_600);
    }

    @Test
    void connectsToFewCoordinatorsOfALargeFleetAndToMoreAsThoseFail() {
        var large = new TestCluster(48);
        large.runScreens(2_000, _ -> 0);
        List<ScriptedCoordinator> connected = large.coordinators.stream()
                .filter(coordinator -> coordinator.pingCount > 0)
                .toList();
        assertThat(connected).hasSizeBetween(4, 9);

        connected.forEach(coordinator -> coordinator.node.crash());
        large.runFor(1);

        assertThat(large.runScreens(100, _ -> 0)).noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 11, 21})
    void firstScreenOfAConnectedStationGoesToTheCoordinatorOfTheLaterOnes(int stationIndex) {
        var large = new TestCluster(48);
        large.client.connectStations(List.of("s" + stationIndex, "unknown"));
        large.runFor(100);

        large.runScreens(200, _ -> stationIndex);

        assertThat(large.coordinators)
                .filteredOn(coordinator -> !coordinator.exchanges.isEmpty())
                .hasSize(1);
    }

    @Test
    void divertsNothingBetweenBusyCoordinatorsOfDifferentGroups() {
        // Loads of 1 and 0.75.
        cluster.coordinators.forEach(coordinator -> coordinator.loadPerRequest = 0.045f);
        cluster.get(0).loadPerRequest = 0.06f;
        cluster.runScreens(6_000, index -> index % 6);
        cluster.get(0).exchanges.clear();

        cluster.runScreens(6_000, index -> index % 6);

        assertThat(cluster.get(0).exchanges).hasSize(1_000);
    }

    @Test
    void skipsTheRackOfASilentCoordinatorForFirstAttemptsToo() {

        cluster.coordinators
                .subList(0, 2)
                .forEach(coordinator -> coordinator.node.getLoop().pause());
        cluster.waitFor(cluster.screen(0));

        cluster.runScreens(100, _ -> 0);

        assertThat(cluster.countAttempts("hedge")).isEqualTo(1);
    }

    @Test
    void movesAWholeGroupFromAStallingHomeToOneSubstitute() {
        cluster.get(0).baseLoad = 2;
        cluster.runScreens(100, _ -> 0);

        assertThat(Set.copyOf(listCoordinatorsOfScreens())).hasSize(1).doesNotContain(cluster.get(0));
    }

    @Test
    void avoidsACoordinatorThatStallsUnderAnyLoadUntilItRecovers() {
        ScriptedCoordinator slowed = cluster.get(0);
        slowed.handler = exchange -> {
            slowed.node.getLoop().pause();
            cluster.runAfter(60, slowed.node.getLoop()::resume);
            exchange.answerAfter(1);
        };
        assertThat(cluster.runScreens(20_000, index -> index % 6))
                .noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(slowed.exchanges.size()).isLessThan(100);

        slowed.handler = ScriptedCoordinator.Exchange::answer;
        cluster.runScreens(8_000, index -> index % 6);
        slowed.exchanges.clear();
        cluster.runScreens(600, index -> index % 6);

        assertThat(slowed.exchanges).hasSize(100);
    }

    @Test
    void keepsUsingCoordinatorsThatStallAsOftenAsMostOthers() {
        List<ScriptedCoordinator> stalled = cluster.coordinators.subList(0, 5);
        for (int startMillis = 0; startMillis < 1_500; startMillis += 500) {
            cluster.runAfter(
                    startMillis,
                    () -> stalled.forEach(
                            coordinator -> coordinator.node.getLoop().pause()));
            cluster.runAfter(
                    startMillis + 60,
                    () -> stalled.forEach(
                            coordinator -> coordinator.node.getLoop().resume()));
        }
        cluster.runScreens(1_400, index -> index % 6);

        cluster.get(5).exchanges.clear();
        cluster.runScreens(300, index -> index % 6);

        assertThat(cluster.get(5).exchanges).hasSize(50);
    }

    @Test
    void returnsTheStationsOfARestartedHomeOneByOne() {
        List<Integer> stationCounts = new ArrayList<>();
        for (float share : new float[] {1, 0.75f, 0.5f, 0.25f, 0}) {
            cluster.get(0).deferredShare = share;
            cluster.runScreens(300, index -> 6 * (index % 4));
            cluster.get(0).exchanges.clear();
            cluster.runScreens(40, index -> 6 * (index % 4));
            stationCounts.add(cluster.get(0).exchanges.size() / 10);
            assertThat(cluster.get(0).exchanges.size() % 10).isZero();
        }

        assertThat(stationCounts).isSorted().startsWith(0).endsWith(4).containsAnyOf(1, 2, 3);
    }

    @Test
    void passesOverManyRestartedCoordinatorsUnlessTheOnlyWarmOneIsFull() {
        cluster.coordinators.subList(0, 5).forEach(coordinator -> coordinator.deferredShare = 1);
        cluster.runScreens(60, index -> index % 6);
        assertThat(listCoordinatorsOfScreens()).containsOnly(cluster.get(5));

        cluster.get(5).baseLoad = 1;
        cluster.runScreens(10, _ -> 0);
        assertThat(listCoordinatorsOfScreens()).containsOnly(cluster.get(0));
    }

    @Test
    void sendsASweepToTheCoordinatorOfTheLastScreen() {
        cluster.waitFor(cluster.screen(4));
        cluster.waitFor(cluster.sweep());

        assertThat(cluster.get(4).exchanges).hasSize(2);
    }

    @Test
    void followsAddedAndRemovedCoordinators() {
        ScriptedCoordinator added = cluster.addCoordinator();
        cluster.topology =
                cluster.topology.toBuilder().removeMembers(1).removeMembers(0).build();
        cluster.runFor(1_100);

        cluster.runScreens(240, index -> index % 24);

        assertThat(added.exchanges).isNotEmpty();
        assertThat(cluster.get(0).exchanges).isEmpty();
        assertThat(cluster.get(1).exchanges).isEmpty();
    }

    @Test
    void startsCallsInBatchesUnderLoadAndAtOnceWhenIdle() {
        Set<Long> arrivalTimes = new TreeSet<>();
        cluster.setHandler(_ -> arrivalTimes.add(cluster.scheduler.nanoTime()));
        long startNanos = cluster.scheduler.nanoTime();

        for (int index = 0; index < 40; index++) {
            var _ = cluster.screen(0);
            cluster.scheduler.runFor(Duration.ofNanos(50_000));
        }
        cluster.runFor(1);

        assertThat(cluster.exchanges).hasSize(40);
        assertThat(arrivalTimes.stream().map(nanos -> nanos - startNanos))
                .containsExactly(100_000L, 1_100_000L, 2_100_000L);
    }

    private void moveFirstStation(long version, String... homeIds) {
        int groupId = new Topology(cluster.topology).requireGroup("s0").getId();
        cluster.moves = GroupMoves.newBuilder()
                .setVersion(version)
                .addMoves(GroupMove.newBuilder().setGroupId(groupId).addAllHomeIds(List.of(homeIds)))
                .build();
        cluster.runScreens(100, _ -> 0);
    }

    private List<ScriptedCoordinator> listCoordinatorsOfScreens() {
        cluster.exchanges.clear();
        cluster.runScreens(100, _ -> 0);
        return cluster.exchanges.stream()
                .map(ScriptedCoordinator.Exchange::getCoordinator)
                .toList();
    }
}
