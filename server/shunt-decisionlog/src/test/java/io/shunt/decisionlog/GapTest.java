package io.shunt.decisionlog;

import static io.shunt.decisionlog.TestCluster.listParcels;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionHistory.Gap;
import io.shunt.api.DecisionPage;
import io.shunt.api.ParcelHistory;
import io.shunt.api.RuleMatcher;
import io.shunt.decisionlog.history.FeedCursors;
import io.shunt.decisionlog.spool.MemorySpool;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.FeedCursor;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RemovedCoordinator;
import io.shunt.query.execution.result.Decisions;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.testkit.KnownIssue;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every reader reports a gap wherever a delivered verdict's record may be missing, and no wall clock decides that. */
class GapTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private TestCluster cluster = new TestCluster(1);

    @BeforeEach
    void finalizeUpgrade() {
        cluster.finalizeUpgrade();
    }

    /** Each run ends with a record that only its spool has, and the next starts on the same, an empty or any earlier disk. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void everyRecordIsFoundOrCoveredAfterRandomRestarts(int seed) {
        var random = new Random(seed);
        List<MemorySpool.Files> backups = new ArrayList<>();
        Map<String, Instant> timeByParcel = new LinkedHashMap<>();
        for (int runIndex = 0; runIndex < 8; runIndex++) {
            cluster.startCoordinator().runFor(Duration.ofMillis(1_500));
            timeByParcel.put("P" + runIndex, cluster.getTime().truncatedTo(ChronoUnit.MILLIS));
            cluster.recordScreen("P" + runIndex);
            if (random.nextBoolean()) {
                cluster.stopCoordinator();
            }
            cluster.coordinator.crash();
            Instant stopTime = cluster.getTime();
            backups.add(cluster.spoolFiles.copy());
            switch (random.nextInt(4)) {
                case 0 -> cluster.spoolFiles = new MemorySpool.Files();
                case 1 -> cluster.spoolFiles.losePower();
                default ->
                    cluster.spoolFiles =
                            backups.get(random.nextInt(backups.size())).copy();
            }
            TestCluster.WITNESS_IDS.stream().filter(_ -> random.nextInt(3) == 0).forEach(cluster::startEmptyWitness);
            cluster.startCoordinator().runFor(Duration.ofSeconds(1));

            DecisionPage feed = cluster.readFeed(DecisionFeedRequest.fromStart(), cluster.getTime());
            timeByParcel.forEach((parcel, time) -> {
                if (!listParcels(feed.decisions()).contains(parcel)) {
                    assertCovered(feed.gaps(), time);
                    assertCovered(cluster.findParcel(parcel).gaps(), time);
                    assertCovered(cluster.getStatistics(null, stopTime).gaps(), time);
                }
            });
            cluster.stopCoordinator();
        }
    }

    @Test
    void oldDiskIsAGapAlthoughItsOnlyWitnessAnswersLate() {
        cluster.startCoordinator().runFor(Duration.ofSeconds(1));
        cluster.stopCoordinator();
        MemorySpool.Files backup = cluster.spoolFiles.copy();
        Cancellable partition = cluster.network.isolate("catalog-0");
        cluster.startCoordinator();
        Instant time = cluster.getTime();
        cluster.recordScreen("lost");
        cluster.coordinator.crash();
        partition.cancel();
        cluster.startEmptyWitness("catalog-1");
        cluster.restartIntakes(0, 1, 2, 3);
        partition = cluster.network.isolate("catalog-2");
        cluster.spoolFiles = backup;
        cluster.startCoordinator().runFor(Duration.ofSeconds(1));

        partition.cancel();

        assertCovered(cluster.readFeed(null).gaps(), time);
    }

    @Test
    void oldDiskIsAGapAlthoughTheCatalogReplicasReturnToTheSameMoment() {
        var witnessDisk = new MemoryDisk();
        cluster.startWitness("catalog-0", witnessDisk);
        cluster.startCoordinator().runFor(Duration.ofSeconds(1));
        cluster.stopCoordinator();
        MemorySpool.Files backup = cluster.spoolFiles.copy();
        MemoryDisk witnessBackup = witnessDisk.copy();
        Instant time = cluster.startCoordinator().getTime();
        cluster.recordScreen("lost");
        cluster.coordinator.crash();

        TestCluster.WITNESS_IDS.forEach(id -> cluster.startWitness(id, witnessBackup.copy()));
        cluster.spoolFiles = backup;

        assertCovered(cluster.startCoordinator().readFeed(null).gaps(), time);
    }

    /** Known issue: this state equals one in which the later run never happened. */
    @Test
    void oldDiskIsAGapIfNoDiskKnowsTheLaterRun() {
        var witnessDisk = new MemoryDisk();
        cluster.startWitness("catalog-0", witnessDisk);
        cluster.startCoordinator().runFor(Duration.ofSeconds(1));
        cluster.stopCoordinator();
        MemorySpool.Files backup = cluster.spoolFiles.copy();
        MemoryDisk witnessBackup = witnessDisk.copy();
        cluster.crashIntakes(0, 1, 2, 3);
        Instant time = cluster.startCoordinator().getTime();
        cluster.recordScreen("lost");
        cluster.coordinator.crash();

        TestCluster.WITNESS_IDS.forEach(id -> cluster.startWitness(id, witnessBackup.copy()));
        cluster.restartIntakes(0, 1, 2, 3);
        cluster.spoolFiles = backup;

        List<Gap> gaps = cluster.startCoordinator().readFeed(null).gaps();
        KnownIssue.expectFailure("the gaps, expected one", () -> assertCovered(gaps, time));
    }

    @Test
    void oldDiskIsAGapIfOnlyAJoinWorkerKnowsTheLaterRun() {
        ClusterState.Builder state = cluster.topology.getState().toBuilder();
        state.addMembersBuilder().setId("rule-0").setAddress("rule-0").setRole(NodeRole.RULE);
        cluster.topology = new Topology(state.build());
        var workerDisk = new MemoryDisk();
        var witnessDisk = new MemoryDisk();
        cluster.startWitness("rule-0", workerDisk);
        cluster.startWitness("catalog-0", witnessDisk);
        cluster.startCoordinator().runFor(Duration.ofSeconds(1));
        cluster.stopCoordinator();
        MemorySpool.Files backup = cluster.spoolFiles.copy();
        MemoryDisk witnessBackup = witnessDisk.copy();
        cluster.crashIntakes(0, 1, 2, 3);
        Instant time = cluster.startCoordinator().getTime();
        cluster.recordScreen("lost");
        cluster.runFor(Duration.ofMillis(10));
        cluster.coordinator.crash();

        TestCluster.WITNESS_IDS.forEach(id -> cluster.startWitness(id, witnessBackup.copy()));
        cluster.startWitness("rule-0", workerDisk);
        cluster.restartIntakes(0, 1, 2, 3);
        cluster.spoolFiles = backup;

        assertCovered(cluster.startCoordinator().readFeed(null).gaps(), time);
    }

    @Test
    void recordsVerdictsAndAGapIfTheWitnessesCannotReadTheirFiles() {
        cluster.startCoordinator().runFor(Duration.ofSeconds(1));
        Instant time = cluster.getTime();
        cluster.stopCoordinator();
        Disk unreadableDisk =
                (Disk) Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, _, _) -> {
                    throw new IOException("Input/output error");
                });
        TestCluster.WITNESS_IDS.forEach(id -> cluster.startWitness(id, unreadableDisk));

        cluster.startCoordinator().runFor(Duration.ofSeconds(1));

        assertThat(cluster.log.tryRecordNow(cluster.createDecisions(
                        Decisions.QueryType.SCREEN, List.of(cluster.createScan(0, "P")), RuleMatcher.Match.CLEAR)))
                .isTrue();
        assertCovered(cluster.readFeed(null).gaps(), time);
    }

    @Test
    void sendsNoVerdictUntilAMajorityOfTheWitnessesKnowsTheRun() {
        cluster.startCoordinator().stopCoordinator();
        cluster.crashWitness("catalog-0");
        cluster.crashWitness("catalog-1");
        cluster.startCoordinator();
        Decisions decisions = cluster.createDecisions(
                Decisions.QueryType.SCREEN, List.of(cluster.createScan(0, "P")), RuleMatcher.Match.CLEAR);
        var isRecorded = new AtomicBoolean();

        assertThat(cluster.log.tryRecordNow(decisions)).isFalse();
        cluster.log.recordInBackground(decisions, () -> isRecorded.set(true), _ -> {});
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(isRecorded).isFalse();
        assertThat(cluster.findParcel("P").gaps())
                .singleElement()
                .matches(gap -> gap.reason().contains("not yet compared"));
        cluster.startEmptyWitness("catalog-0");
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(isRecorded).isTrue();
        assertThat(cluster.findParcel("P").gaps()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"awaits restore", "restored later", "new"})
    void emptyDiskIsAGapUnlessTheCatalogIsNew(String catalog) {
        ClusterState.Builder state = cluster.topology.getState().toBuilder();
        state.getLineageBuilder().setAwaitsRestore(catalog.equals("awaits restore"));
        cluster.publishTopology(state);
        cluster.startCoordinator();

        state.getLineageBuilder().setAwaitsRestore(false).setHighestVersion(catalog.equals("restored later") ? 7 : 0);
        cluster.publishTopology(state.setEpoch(state.getEpoch() + 1));

        assertThat(cluster.readFeed(null).gaps()).hasSize(catalog.equals("new") ? 0 : 1);
    }

    @Test
    void replicaWhoseClockIsAheadHidesNoRecordAndNoGap() {
        cluster.startCoordinator().recordScreen("P");
        removeCoordinator("coordinator-1", 0);
        cluster.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < 2; index++) {
            cluster.crashIntakes(index);
            cluster.startIntake(index, cluster.getDisk(index), 2 * HOUR_MILLIS);
            cluster.waitUntilReady();
        }

        for (int lookupCount = 0; lookupCount < 20; lookupCount++) {
            ParcelHistory history = cluster.findParcel("P");
            assertThat(listParcels(history.decisions())).containsExactly("P");
            assertThat(history.gaps()).extracting(Gap::coordinator).containsExactly("coordinator-1");
        }
        assertThat(cluster.getStatistics(null, null).gaps())
                .extracting(Gap::coordinator)
                .containsExactly("coordinator-1");
        assertThat(cluster.findParcel("P", cluster.getTime().plusSeconds(600)).gaps())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void feedReportsARemovalWithAnEarlierTimeThanTheLastOne(boolean isCursorOfPreviousRelease) {
        cluster.startCoordinator();
        removeCoordinator("coordinator-1", HOUR_MILLIS);
        String cursor = isCursorOfPreviousRelease
                ? FeedCursors.encode(
                        FeedCursor.newBuilder()
                                .setRemovalsThroughMillis(cluster.getTime().toEpochMilli() + HOUR_MILLIS)
                                .build(),
                        false)
                : cluster.readFeed(null).cursor();

        removeCoordinator("coordinator-2", 0);

        DecisionPage feed = cluster.readFeed(cursor);
        assertThat(feed.gaps()).extracting(Gap::coordinator).containsExactly("coordinator-2");
        assertThat(cluster.readFeed(feed.cursor()).gaps()).isEmpty();
    }

    @Test
    void gapCoversARemovalByALeaderWhoseClockIsBehind() {
        cluster.startCoordinator();
        Instant time = cluster.getTime().minusSeconds(1);

        removeCoordinator("coordinator-1", -HOUR_MILLIS);

        assertCovered(cluster.findParcel("P", time).gaps(), time);
        assertCovered(cluster.readFeed(null).gaps(), time);
    }

    @Test
    void lookupFromBeforeAPurgeHasAGap() {
        Instant time = cluster.startCoordinator().getTime();
        cluster.recordScreen("P");
        cluster.runFor(TestCluster.RETENTION.multipliedBy(2));

        assertThat(cluster.findParcel("P").decisions()).isEmpty();
        assertThat(cluster.findParcel("P").gaps()).isEmpty();
        assertCovered(cluster.findParcel("P", time).gaps(), time);
        assertCovered(cluster.findParcel("P", Instant.EPOCH).gaps(), time);
    }

    /** The cursor has no position in the group, which it cannot reach until the record has expired. */
    @Test
    void expiredRecordOfAnUnreadGroupIsAGap() {
        cluster = new TestCluster(2).startCoordinator();
        Cancellable filter = cluster.network.drop(
                (_, receiverId, envelope) -> envelope.getStorage().hasHistoryRequest()
                        && TestCluster.listIds(4, 5, 6, 7).contains(receiverId));
        String cursor = cluster.readPage(DecisionFeedRequest.fromStart()).cursor();
        Instant time = cluster.getTime();
        cluster.recordScreen(1, "expired");
        for (int pageCount = 0; pageCount < 4; pageCount++) {
            cluster.runFor(TestCluster.RETENTION.dividedBy(2));
            cursor = cluster.readPage(DecisionFeedRequest.fromStart().withCursor(cursor))
                    .cursor();
        }
        filter.cancel();

        DecisionPage feed = cluster.readFeed(cursor);

        assertThat(feed.decisions()).isEmpty();
        assertThat(feed.gaps()).extracting(Gap::coordinator).containsExactly("group-1");
        assertCovered(feed.gaps(), time);
        assertThat(cluster.readFeed(null).gaps()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordFromBeforeANewCursorIsAGapOnlyIfItExpiresUnread(boolean isExpired) {
        cluster = new TestCluster(2).startCoordinator();
        cluster.recordScreen(1, "purged");
        cluster.runFor(TestCluster.RETENTION);
        Instant time = cluster.getTime();
        cluster.recordScreen(1, "P");
        cluster.runFor(TestCluster.RETENTION.minusMinutes(1));
        Cancellable filter = cluster.network.drop(
                (_, receiverId, envelope) -> envelope.getStorage().hasHistoryRequest()
                        && TestCluster.listIds(4, 5, 6, 7).contains(receiverId));
        String cursor = cluster.readPage(DecisionFeedRequest.fromStart()).cursor();
        cluster.runFor(isExpired ? TestCluster.RETENTION.minusMinutes(2) : Duration.ZERO);
        filter.cancel();

        DecisionPage feed = cluster.readFeed(cursor);

        if (isExpired) {
            assertThat(feed.decisions()).isEmpty();
            assertCovered(feed.gaps(), time);
        } else {
            assertThat(listParcels(feed.decisions())).containsExactly("P");
            assertThat(feed.gaps()).isEmpty();
        }
    }

    private void removeCoordinator(String id, long clockOffsetMillis) {
        cluster.publishTopology(cluster.topology.getState().toBuilder()
                .setEpoch(cluster.topology.getEpoch() + 1)
                .addRemovedCoordinators(RemovedCoordinator.newBuilder()
                        .setId(id)
                        .setRemovedAtMillis(cluster.getTime().toEpochMilli() + clockOffsetMillis)));
    }

    private static void assertCovered(List<Gap> gaps, Instant time) {
        assertThat(gaps).as("the gaps, expected one at time=%s", time).anyMatch(gap -> FileSpoolTest.covers(gap, time));
    }
}
