package io.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.codec.ScanCodec;
import io.shunt.testkit.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void spreadsFewGroupsOverAllCoordinatorsWhenTheyAreBusy(int groupCount) {
        setGroupCount(groupCount);
        // An even share of the requests is a load of 0.8, and none may be full.
        cluster.coordinators.forEach(coordinator -> coordinator.loadPerRequest = 0.8f * 6 / 100);
        cluster.runScreens(12_000, index -> index % groupCount);

        assertThat(cluster.coordinators)
                .extracting(coordinator -> coordinator.exchanges.size())
                .allMatch(count -> count < 2_000 / 0.8);
    }

    /** Known issue. See journal/bugs/restored-checks.md. */
    @ParameterizedTest
    @CsvSource({"1, 4100", "2, 3300", "4, 2500"})
    void spreadsFewActiveGroupsOfManyOverAllCoordinatorsWhenTheyAreBusy(int activeGroupCount, int knownMaxCount) {
        // An even share of the requests is a load of 0.8.
        cluster.coordinators.forEach(coordinator -> coordinator.loadPerRequest = 0.8f * 6 / 100);
        cluster.runScreens(12_000, index -> index % activeGroupCount);

        assertThat(cluster.coordinators)
                .extracting(coordinator -> coordinator.exchanges.size())
                .allMatch(count -> count <= knownMaxCount);
        KnownIssue.expectFailure(
                "request count of the preferred coordinator",
                () -> assertThat(cluster.coordinators)
                        .as("request count of the preferred coordinator")
                        .extracting(coordinator -> coordinator.exchanges.size())
                        .allMatch(count -> count < 2_000 * 1.2));
    }

    @Test
    void spillsAHotGroupToCoordinatorsThatHaveGroupsOfTheirOwn() {
        // Each other coordinator has a load of 0.3, and the hot group alone would be a load of 1.5.
        cluster.coordinators.forEach(coordinator -> coordinator.loadPerRequest = 0.03f);
        cluster.runScreens(2_000, index -> 1 + index % 10);
        cluster.get(0).exchanges.clear();

        cluster.runScreens(12_000, index -> index % 2 == 0 ? 0 : 1 + index / 2 % 5);

        assertThat(cluster.get(0).exchanges.size() * 0.03 / 120).isBetween(0.65, 1.0);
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
        setGroupCount(1);
        cluster.coordinators
                .subList(0, 2)
                .forEach(coordinator -> coordinator.node.getLoop().pause());
        cluster.waitFor(cluster.screen(0));

        cluster.runScreens(100, _ -> 0);

        assertThat(cluster.countAttempts("hedge")).isEqualTo(1);
    }

    @Test
    void divertsEachGroupToASpareCoordinatorOfItsOwn() {
        var large = new TestCluster(48);
        large.runScreens(2_400, index -> index % 24);
        large.exchanges.forEach(exchange -> exchange.getCoordinator().loadPerRequest = 0.3f);

        large.runScreens(12_000, index -> index % 24);

        assertThat(large.coordinators)
                .allSatisfy(coordinator -> assertThat(coordinator.exchanges.stream()
                                .map(exchange -> ScanCodec.decode(
                                                exchange.request.getScreen().getScans(0))
                                        .station())
                                .distinct())
                        .hasSize(1));
    }

    @Test
    void movesMostOfAGroupAwayFromASlowCoordinator() {
        cluster.get(0).loadPerRequest = 0.25f;
        cluster.runScreens(12_000, index -> index % 6);

        assertThat(cluster.get(0).exchanges).hasSizeLessThan(2_000 / 3);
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

    private void setGroupCount(int groupCount) {
        cluster.topology = cluster.topology.toBuilder()
                .setEpoch(cluster.topology.getEpoch() + 1)
                .clearGroups()
                .addAllGroups(cluster.topology.getGroupsList().subList(0, groupCount))
                .build();
        cluster.runFor(1_100);
    }
}
