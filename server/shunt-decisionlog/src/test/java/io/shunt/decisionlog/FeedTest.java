package io.shunt.decisionlog;

import static io.shunt.decisionlog.TestCluster.listParcels;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Verdict;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.RemovedCoordinator;
import io.shunt.query.execution.result.Decisions;
import io.shunt.storage.disk.MemoryDisk;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor passes no confirmed record without a gap. */
class FeedTest {
    private static final DecisionFeedRequest FROM_START = DecisionFeedRequest.fromStart();

    private TestCluster cluster = new TestCluster(1).startCoordinator();

    @Test
    void waitingReaderGetsARecordOnceWithinASecond() {
        String cursor = cluster.readPage(FROM_START).cursor();
        Instant startTime = cluster.getTime();
        cluster.recordScreen("P");

        DecisionPage page = cluster.readPage(FROM_START.withCursor(cursor).withMaxWait(Duration.ofSeconds(5)));

        assertThat(listParcels(page.decisions())).containsExactly("P");
        assertThat(cluster.getTime()).isBefore(startTime.plusSeconds(1));
        assertThat(cluster.readFeed(page.cursor()).decisions()).isEmpty();
    }

    @Test
    void coordinatorWithoutAPinnedTopologyGivesNoEmptyPage() {
        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(1));
        cluster.startCoordinator(/* hasPinned= */ false);

        assertThat(listParcels(cluster.readPage(FROM_START).decisions())).containsExactly("P");
    }

    @Test
    void hasARecordThatAnyOneReplicaMissed() {
        for (int index = 0; index < 4; index++) {
            Cancellable partition =
                    cluster.network.partition(List.of(TestCluster.COORDINATOR_ID), TestCluster.listIds(index));
            cluster.recordScreen("P" + index);
            cluster.runFor(Duration.ofMillis(600));
            partition.cancel();
        }

        for (int readCount = 0; readCount < 10; readCount++) {
            assertThat(listParcels(cluster.readPage(FROM_START).decisions())).containsExactly("P0", "P1", "P2", "P3");
        }
    }

    /** The reader's clock is ahead, and the writer starts without an estimate of the group's. */
    @ParameterizedTest
    @ValueSource(strings = {"none", "restart", "empty disks", "new members"})
    void recordWithATimeBehindTheCursorIsWrittenAgain(String event) {
        cluster.coordinator.getLoop().stepWallClock(120_000);
        String cursor = cluster.readPage(FROM_START).cursor();
        cluster.startCoordinator();
        switch (event) {
            case "restart" -> cluster.restartIntakes(0, 1, 2, 3);
            case "empty disks" ->
                IntStream.range(0, 4).forEach(index -> {
                    cluster.crashIntakes(index);
                    cluster.startIntake(index, new MemoryDisk());
                    cluster.waitUntilReady();
                });
            case "new members" -> {
                cluster.changeMembers(2, 3, 4, 5);
                cluster.crashIntakes(0, 1);
                cluster.startIntake(0, new MemoryDisk());
                cluster.startIntake(1, new MemoryDisk());
                cluster.changeMembers(0, 1, 4, 5);
            }
            default -> {}
        }

        cluster.startCoordinator().recordScreen("late");

        assertThat(listParcels(cluster.readFeed(cursor).decisions())).containsOnly("late");
    }

    @Test
    void cursorSurvivesTheReplacementOfEveryMemberAndOfTheCoordinator() {
        cluster.recordScreen("read");
        String cursor = cluster.readFeed(null).cursor();
        cluster.recordScreen("unread");
        cluster.stopCoordinator();
        cluster.startCoordinator();

        cluster.changeMembers(2, 3, 4, 5);
        cluster.crashIntakes(0, 1);
        cluster.startIntake(0, new MemoryDisk());
        cluster.startIntake(1, new MemoryDisk());
        cluster.changeMembers(0, 1, 4, 5);
        DecisionPage feed = cluster.readFeed(cursor);

        assertThat(listParcels(feed.decisions())).containsExactly("unread");
        assertThat(feed.gaps()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, -60_000, 60_000, 3_600_000})
    void coordinatorWithAWrongClockDelaysNoRecord(long offsetMillis) {
        String cursor = cluster.readFeed(null).cursor();
        cluster.startCoordinator();
        cluster.coordinator.getLoop().stepWallClock(offsetMillis);

        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(3));
        cluster.coordinator.getLoop().stepWallClock(-offsetMillis);

        assertThat(listParcels(cluster.readFeed(cursor).decisions())).containsExactly("P");
    }

    @ParameterizedTest
    @CsvSource({"1, 3600000", "1, -3600000", "4, 60000", "2, 3600000", "4, 3600000", "4, -3600000"})
    void replicasWithAWrongClockDelayNoRecord(int replicaCount, long offsetMillis) {
        String cursor = cluster.readFeed(null).cursor();
        for (long stepMillis : new long[] {offsetMillis, -offsetMillis}) {
            IntStream.range(0, replicaCount).forEach(index -> cluster.stepIntakeClock(index, stepMillis));
            cluster.storeScan(cluster.createScan(0, "P"));
            cluster.recordScreen("P" + stepMillis);

            DecisionPage feed = cluster.readFeed(
                    FROM_START.withCursor(cursor), cluster.getTime().plusSeconds(1));

            assertThat(listParcels(feed.decisions())).containsOnly("P" + stepMillis);
            cursor = feed.cursor();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {480_000, 3_600_000})
    void hasTheRecordsOfATimeWhenAllClocksWereAhead(long offsetMillis) {
        cluster.coordinator.getLoop().stepWallClock(60_000);
        String cursor = cluster.readFeed(null).cursor();
        cluster.coordinator.getLoop().stepWallClock(-60_000);
        for (long stepMillis : new long[] {offsetMillis, -offsetMillis}) {
            IntStream.range(0, 4).forEach(index -> cluster.stepIntakeClock(index, stepMillis));
            cluster.coordinator.getLoop().stepWallClock(stepMillis);
            cluster.storeScan(cluster.createScan(0, "P"));
            cluster.recordScreen("P" + stepMillis);
            cluster.runFor(Duration.ofSeconds(1));
        }

        DecisionPage feed = cluster.readFeed(cursor);

        assertThat(listParcels(feed.decisions())).containsOnly("P" + offsetMillis, "P" + -offsetMillis);
        assertThat(cluster.readFeed(feed.cursor()).decisions()).isEmpty();
    }

    /** The reset puts the fence 5 minutes ahead of the clocks, so the cursor's lead over it is the rest of {@code offsetMillis}. */
    @ParameterizedTest
    @ValueSource(longs = {330_000, 540_000, 3_600_000})
    void cursorAheadOfTheFenceRewindsAfterAReset(long offsetMillis) {
        String cursor = null;
        for (long stepMillis : new long[] {offsetMillis, -offsetMillis}) {
            IntStream.range(0, 4).forEach(index -> cluster.stepIntakeClock(index, stepMillis));
            cluster.coordinator.getLoop().stepWallClock(stepMillis);
            cluster.storeScan(cluster.createScan(0, "P"));
            if (cursor == null) {
                cursor = cluster.readFeed(null).cursor();
            }
            cluster.recordScreen("P" + stepMillis);
            cluster.runFor(Duration.ofSeconds(1));
        }

        DecisionPage feed = cluster.readFeed(cursor);

        assertThat(listParcels(feed.decisions())).contains("P" + -offsetMillis);
        assertThat(feed.gaps()).singleElement().matches(gap -> gap.reason().contains("the clocks were wrong"));
    }

    /** The coordinator's steady clock stays ahead after the correction of the wall clocks. */
    @Test
    void coordinatorThatStartedWhenAllClocksWereAheadConfirmsRecordsAfterTheCorrection() {
        IntStream.range(0, 4).forEach(index -> cluster.stepIntakeClock(index, 3_600_000));
        cluster.clockOffsetMillis = 3_600_000;
        String cursor = cluster.startCoordinator().readFeed(null).cursor();
        IntStream.range(0, 4).forEach(index -> cluster.stepIntakeClock(index, -3_600_000));
        cluster.coordinator.getLoop().stepWallClock(-3_600_000);
        var isConfirmed = new AtomicBoolean();

        cluster.recordScreen("P");
        cluster.log.runAfterConfirmation(() -> isConfirmed.set(true));
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(isConfirmed).isTrue();
        assertThat(listParcels(cluster.readFeed(cursor).decisions())).containsOnly("P");
    }

    @Test
    void cursorFromTheFutureGetsARecordOfATimeWhenTheClocksWereRightInBetween() {
        String cursor = null;
        for (long stepMillis : new long[] {3_600_000, -3_600_000, 3_600_000}) {
            IntStream.range(0, 4).forEach(index -> cluster.stepIntakeClock(index, stepMillis));
            cluster.coordinator.getLoop().stepWallClock(stepMillis);
            cluster.storeScan(cluster.createScan(0, "P"));
            if (stepMillis < 0) {
                cluster.recordScreen("between");
                cluster.runFor(Duration.ofSeconds(5));
            } else if (cursor == null) {
                cursor = cluster.readFeed(null).cursor();
            }
        }

        assertThat(listParcels(cluster.readFeed(cursor).decisions())).containsOnly("between");
    }

    /** The cursor has read further into the future than the second record is, and no running replica sees the correction. */
    @Test
    void hasARecordFromTheFutureAlthoughEveryReplicaRestartedWithARightClock() {
        String cursor = cluster.readFeed(null).cursor();
        for (long offsetMillis : new long[] {7_200_000, 3_600_000}) {
            IntStream.range(0, 4).forEach(index -> cluster.stepIntakeClock(index, offsetMillis));
            cluster.coordinator.getLoop().stepWallClock(offsetMillis);
            cluster.storeScan(cluster.createScan(0, "P"));
            cluster.recordScreen("P" + offsetMillis);
            cluster.runFor(Duration.ofSeconds(3));
            cluster.stopCoordinator();
            cluster.restartIntakes(0, 1, 2, 3);

            DecisionPage feed = cluster.startCoordinator().readFeed(cursor);

            assertThat(listParcels(feed.decisions())).contains("P" + offsetMillis);
            cursor = feed.cursor();
        }
        assertThat(cluster.readFeed(cursor).decisions()).isEmpty();
    }

    @Test
    void expiredCursorGetsOneGapAndTheRetainedRecords() {
        String cursor = cluster.readFeed(null).cursor();
        Instant lostTime = cluster.getTime().plusMillis(200);
        cluster.recordScreen("expired");
        cluster.runFor(TestCluster.RETENTION.multipliedBy(2));
        cluster.recordScreen("retained");

        DecisionPage feed = cluster.readFeed(cursor);

        assertThat(listParcels(feed.decisions())).containsExactly("retained");
        assertThat(feed.gaps())
                .singleElement()
                .matches(gap -> gap.from() == null && gap.to().isAfter(lostTime));
        assertThat(cluster.readFeed(null).gaps()).isEmpty();
    }

    @Test
    void unreachableGroupHoldsBackOnlyItsOwnRecords() {
        cluster = new TestCluster(2).startCoordinator();
        for (int groupId = 0; groupId < 2; groupId++) {
            cluster.tryRecord(cluster.createDecisions(
                    Decisions.QueryType.SCREEN, List.of(cluster.createScan(groupId, "P" + groupId)), Match.CLEAR));
        }
        cluster.runFor(Duration.ofSeconds(1));
        cluster.crashIntakes(0, 1, 2);

        DecisionPage page = cluster.readPage(FROM_START);
        cluster.restartIntakes(0, 1, 2);

        assertThat(listParcels(page.decisions())).containsExactly("P1");
        assertThat(page.position()).isEqualTo(Instant.EPOCH);
        assertThat(listParcels(cluster.readFeed(page.cursor()).decisions())).containsExactly("P0");
        cluster.crashIntakes(0, 1, 2, 4, 5, 6);
        assertThatThrownBy(() -> cluster.readPage(FROM_START)).hasMessageContaining("no replica group");
    }

    @Test
    void partitionsDivideTheRecordsAndAllGetTheGaps() {
        cluster.startCoordinator().runFor(Duration.ofSeconds(1));
        for (int index = 0; index < 30; index++) {
            cluster.recordScreen("P" + index);
            cluster.runFor(Duration.ofMillis(250));
        }
        List<String> parcels = new ArrayList<>();

        for (int index = 0; index < 3; index++) {
            DecisionPage feed = cluster.readFeed(
                    FROM_START.withPartition(index, 3), cluster.getTime().plusSeconds(1));
            assertThat(feed.decisions()).isNotEmpty();
            assertThat(feed.gaps()).hasSize(1);
            parcels.addAll(listParcels(feed.decisions()));
            assertThatThrownBy(() -> cluster.readFeed(feed.cursor()))
                    .hasMessageContaining("cursor belongs to partition");
        }

        assertThat(parcels).hasSize(30).doesNotHaveDuplicates();
    }

    @Test
    void selectsVerdicts() {
        for (Verdict verdict : Verdict.values()) {
            Match match = verdict == Verdict.CLEAR ? Match.CLEAR : new Match(verdict, List.of("rule"));
            cluster.tryRecord(cluster.createDecisions(
                    Decisions.QueryType.SCREEN, List.of(cluster.createScan(0, verdict.name())), match));
        }

        DecisionPage feed = cluster.readFeed(
                FROM_START.withVerdicts(Set.of(Verdict.BLOCK, Verdict.INSPECT)),
                cluster.getTime().plusSeconds(1));

        assertThat(listParcels(feed.decisions())).containsExactlyInAnyOrder("BLOCK", "INSPECT");
    }

    @Test
    void reportsARemovedCoordinatorOnce() {
        cluster.publishTopology(cluster.topology.getState().toBuilder()
                .setEpoch(2)
                .addRemovedCoordinators(RemovedCoordinator.newBuilder()
                        .setId("coordinator-1")
                        .setRemovedAtMillis(cluster.getTime().toEpochMilli())));

        DecisionPage feed = cluster.readFeed(null);

        assertThat(feed.gaps()).extracting(DecisionHistory.Gap::coordinator).containsExactly("coordinator-1");
        assertThat(cluster.readFeed(feed.cursor()).gaps()).isEmpty();
    }

    @Test
    void metricKeepsThePositionOfAConsumerThatHasStopped() {
        DecisionPage page = cluster.readPage(FROM_START);
        cluster.readPage(FROM_START.withCursor(page.cursor()).withConsumer("archive"));
        cluster.runFor(Duration.ofMinutes(1));

        assertThat((long) cluster.getMetric(
                        "decision_feed_position_seconds{consumer=\"archive\",partition=\"0/1\",loop=\"0\"}"))
                .isEqualTo(page.position().getEpochSecond());
    }
}
