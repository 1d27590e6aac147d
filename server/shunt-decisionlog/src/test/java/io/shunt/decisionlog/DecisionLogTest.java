package io.shunt.decisionlog;

import static io.shunt.decisionlog.TestCluster.listParcels;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.ParcelHistory;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.decisionlog.spool.MemorySpool;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.CatalogLineage;
import io.shunt.query.execution.result.Decisions;
import io.shunt.query.execution.result.Decisions.QueryType;
import io.shunt.query.plan.Snapshot;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.ScanStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P9, and the lookup by parcel. */
class DecisionLogTest {
    private static final Match BLOCKED = new Match(Verdict.BLOCK, List.of("ivory", "z\"1"), List.of("trial"), true);

    private TestCluster cluster = new TestCluster(1).startCoordinator();

    @ParameterizedTest
    @EnumSource(QueryType.class)
    void findsEveryFieldBeforeAndAfterTheRecordIsReplicated(QueryType type) {
        String parcel = "P\"\\\n é😀" + "x".repeat(200);
        Scan scan = new Scan(
                "intake-0",
                "tunnel-2",
                "88213",
                Instant.parse("+10000-01-01T00:59:59.5Z"),
                parcel,
                "Łódź",
                "Norte SA",
                "gb",
                "NA",
                "0507",
                "UN3480",
                "text",
                0L,
                Long.MAX_VALUE,
                1.5);
        Instant time = cluster.getTime().truncatedTo(ChronoUnit.MILLIS);
        cluster.tryRecord(cluster.createDecisions(type, List.of(cluster.createScan(0, "other"), scan), BLOCKED));

        ParcelHistory history = cluster.findParcel(parcel);

        assertThat(history.decisions())
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("decisionId")
                .containsExactly(new Decision(
                        "",
                        "coordinator-0",
                        type.name().toLowerCase(Locale.ROOT),
                        time,
                        "0000000000000001",
                        8,
                        77,
                        BLOCKED,
                        Map.of("risk", 412),
                        "00000000000000ab",
                        scan));
        assertThat(history.gaps()).isEmpty();
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(cluster.spoolFiles.getFileCount()).isZero();
        assertThat(cluster.findParcel(parcel)).isEqualTo(history);
    }

    @Test
    void findsAParcelsScansAndVerdictsInEveryGroup() {
        cluster = new TestCluster(2).startCoordinator();
        List<Scan> scans = new ArrayList<>();
        for (int groupId : new int[] {1, 0, 1}) {
            scans.add(cluster.createScan(groupId, "P"));
            cluster.tryRecord(cluster.createDecisions(QueryType.SCREEN, List.of(scans.getLast()), BLOCKED));
            cluster.storeScan(scans.getLast());
            cluster.storeScan(cluster.createScan(groupId, "other"));
        }

        ParcelHistory history = cluster.findParcel("P");

        assertThat(history.scans()).isEqualTo(scans);
        assertThat(history.decisions()).extracting(Decision::scan).isEqualTo(scans);
        cluster.crashIntakes(4, 5, 6);
        assertThat(cluster.findParcel("P").gaps())
                .extracting(DecisionHistory.Gap::coordinator)
                .containsExactly("group-1");
    }

    @Test
    void recordsOfAScreenAndASweepAddNoMessageToTheNextWrite() {
        cluster = new TestCluster(2).startCoordinator();
        List<String> receiverIds = new ArrayList<>();
        cluster.network.observe((_, receiverId, envelope) -> {
            if (envelope.getStorage().hasWriteRequest()) {
                receiverIds.add(receiverId);
            }
        });
        cluster.recordScreen("P");
        cluster.tryRecord(cluster.createDecisions(QueryType.SWEEP, List.of(cluster.createScan(1, "P")), BLOCKED));
        cluster.runFor(Duration.ofMillis(150));

        cluster.storeScan(cluster.createScan(0, "later"));
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(receiverIds).containsExactlyInAnyOrderElementsOf(TestCluster.listIds(0, 1, 2, 3));
        assertThat(cluster.readFeed(null).decisions())
                .extracting(Decision::type)
                .containsExactly("screen", "sweep");
    }

    @Test
    void recordSurvivesTheLossOfItsCoordinatorsAndAReplicasDiskAfter250Millis() {
        cluster.recordScreen("P");
        cluster.runFor(Duration.ofMillis(250));

        cluster.spoolFiles = new MemorySpool.Files();
        cluster.startCoordinator();
        for (int index = 0; index < 4; index++) {
            cluster.crashIntakes(index);
            cluster.startIntake(index, new MemoryDisk());
            cluster.waitUntilReady();
        }

        assertThat(listParcels(cluster.findParcel("P").decisions())).containsExactly("P");
    }

    @Test
    void restartedCoordinatorShipsItsSpoolWithTheSameIds() {
        cluster.recordScreen("P");
        List<Decision> decisions = cluster.findParcel("P").decisions();
        cluster.crashIntakes(0, 1, 2, 3);

        cluster.startCoordinator().startCoordinator();
        cluster.restartIntakes(0, 1, 2, 3);

        assertThat(cluster.readFeed(null).decisions()).hasSize(1).isEqualTo(decisions);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAGapForARecordThatPowerLossOrAnEmptyDiskTook(boolean losesDisk) {
        Instant time = cluster.getTime();
        cluster.recordScreen("P");
        cluster.spoolFiles.losePower();
        cluster.spoolFiles = losesDisk ? new MemorySpool.Files() : cluster.spoolFiles;

        cluster.startCoordinator();

        ParcelHistory history = cluster.findParcel("P");
        assertThat(history.decisions()).isEmpty();
        assertThat(history.gaps())
                .singleElement()
                .matches(gap -> gap.from() == null && !gap.to().isBefore(time.truncatedTo(ChronoUnit.MILLIS)));
        assertThat(cluster.readFeed(null).gaps()).isEqualTo(history.gaps());
        assertThat(cluster.findParcel("other").gaps()).isEqualTo(history.gaps());
        assertThat(cluster.findParcel("P", cluster.getTime()).gaps()).isEmpty();
    }

    @Test
    void gapCoversALostRecordAlthoughTheNextRunsClockIsBehind() {
        Instant time = cluster.getTime().truncatedTo(ChronoUnit.MILLIS);
        cluster.recordScreen("P");
        cluster.spoolFiles.losePower();
        cluster.clockOffsetMillis = -60_000;

        assertThat(cluster.startCoordinator().readFeed(null).gaps())
                .anyMatch(gap -> !gap.to().isBefore(time));
    }

    /** Two replicas accept the loss, and the others recover from them. Those then outlast the first two. */
    @Test
    void acceptedLossOfAGroupsDisksIsAGapUntilTheRetentionHasPassed() throws IOException {
        String cursor = cluster.readFeed(null).cursor();
        Instant time = cluster.getTime();
        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(3));
        cluster.crashIntakes(0, 1, 2, 3);
        for (int index = 0; index < 4; index++) {
            var disk = new MemoryDisk();
            if (index < 2) {
                disk.write(ScanStore.ACCEPT_LOSS_FILE_NAME, 0, new byte[0]);
            }
            cluster.startIntake(index, disk);
        }
        cluster.waitUntilReady();
        cluster.restartIntakes(0, 1, 2, 3);
        cluster.changeMembers(2, 3, 4, 5);

        assertGapUntilTheRetentionHasPassed(cursor, time, "group-0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryThatMayHaveLostGroupsIsAGapUntilTheRetentionHasPassed(boolean isAccepted) {
        String cursor = cluster.readFeed(null).cursor();
        Instant time = cluster.getTime().truncatedTo(ChronoUnit.MILLIS);
        cluster.publishTopology(cluster.topology.getState().toBuilder()
                .setEpoch(2)
                .setLineage(
                        isAccepted
                                ? CatalogLineage.newBuilder().setAcceptedLossAtMillis(time.toEpochMilli())
                                : CatalogLineage.newBuilder().setStationsLostAtMillis(time.toEpochMilli())));

        assertGapUntilTheRetentionHasPassed(cursor, time, "catalog");
    }

    private void assertGapUntilTheRetentionHasPassed(String cursor, Instant time, String source) {
        DecisionPage feed = cluster.readFeed(cursor);
        for (List<DecisionHistory.Gap> gaps : List.of(
                feed.gaps(),
                cluster.readFeed(null).gaps(),
                cluster.findParcel("P").gaps())) {
            assertThat(gaps)
                    .singleElement()
                    .matches(gap -> gap.coordinator().equals(source)
                            && gap.from() == null
                            && !gap.to().isBefore(time));
        }
        assertThat(cluster.readFeed(feed.cursor()).gaps()).isEmpty();
        // Only the purge of a later row proves that the retention has passed.
        cluster.storeScan(cluster.createScan(0, "later"));
        cluster.runFor(TestCluster.RETENTION.dividedBy(2));
        assertThat(cluster.findParcel("P").gaps()).hasSize(1);
        cluster.runFor(TestCluster.RETENTION.multipliedBy(3).dividedBy(2));
        assertThat(cluster.findParcel("P").gaps()).isEmpty();
    }

    @Test
    void backlogSurvivesPowerLossOnceItIsSynced() {
        cluster.crashIntakes(0, 1, 2, 3);
        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(2));

        cluster.spoolFiles.losePower();
        cluster.startCoordinator().restartIntakes(0, 1, 2, 3);

        assertThat(listParcels(cluster.readFeed(null).decisions())).containsExactly("P");
    }

    @Test
    void shipsToAnotherGroupWhileTheStationsGroupIsDown() {
        cluster = new TestCluster(2).startCoordinator();
        cluster.crashIntakes(0, 1, 2, 3);

        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(4));

        assertThat(cluster.spoolFiles.getFileCount()).isZero();
        assertThat(listParcels(cluster.findParcel("P").decisions())).containsExactly("P");
    }

    @Test
    void longOutageKeepsItsBacklogInFilesAndStoresEachRowAtMostTwice() {
        cluster.crashIntakes(2, 3);
        for (int second = 0; second < 30; second++) {
            cluster.tryRecord(createSweep("P" + second, 1_000, 500));
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(cluster.getMetric("decision_log_backlog_bytes")).isGreaterThan(12e6);
        assertThat(cluster.findParcel("P20-0").gaps())
                .singleElement()
                .matches(gap -> gap.reason().contains("waiting in the coordinator's spool"));

        cluster.restartIntakes(2, 3);
        DecisionPage feed = cluster.readFeed(null);

        assertThat(feed.decisions().stream()
                        .map(Decision::decisionId)
                        .distinct()
                        .count())
                .isEqualTo(30_000);
        assertThat(feed.decisions().size()).isLessThanOrEqualTo(60_000);
        assertThat(feed.gaps()).isEmpty();
        assertThat(cluster.spoolFiles.getFileCount()).isZero();
    }

    @Test
    void recordsALargeResultInTheBackgroundWhileSmallOnesContinue() {
        var isRecorded = new CompletableFuture<Boolean>();
        Decisions large = createSweep("P", 100_000, 100);
        assertThat(cluster.log.tryRecordNow(large)).isFalse();
        cluster.log.recordInBackground(large, () -> isRecorded.complete(true), _ -> isRecorded.complete(false));

        cluster.recordScreen("small");

        assertThat(isRecorded).isNotDone();
        assertThat(cluster.readFeed(null).decisions().size()).isEqualTo(100_001);
        assertThat(isRecorded).isCompletedWithValue(true);
        assertThat(cluster.getMetric("decision_log_records_total")).isEqualTo(100_001);
    }

    @Test
    void continuedLookupsReturnEveryRecordOfAFrequentParcel() {
        for (int count = 0; count < 40; count++) {
            Scan scan = Scan.builder("intake-0", "1", cluster.getTime(), "NOREAD")
                    .description("x".repeat(2_000))
                    .build();
            for (int repeatCount = 0; repeatCount < 50; repeatCount++) {
                cluster.tryRecord(cluster.createDecisions(QueryType.SCREEN, List.of(scan), Match.CLEAR));
            }
            cluster.runFor(Duration.ofMillis(300));
        }

        ParcelHistory page = cluster.findParcel("NOREAD");
        List<Decision> decisions = new ArrayList<>(page.decisions());
        assertThat(page.gaps()).singleElement().matches(gap -> gap.reason().contains("size limit"));
        for (int pageCount = 1; pageCount < 10 && !page.gaps().isEmpty(); pageCount++) {
            page = cluster.findParcel("NOREAD", page.gaps().getFirst().from());
            decisions.addAll(page.decisions());
        }

        assertThat(decisions.size()).isEqualTo(2_000);
    }

    @Test
    void continuedLookupPassesATimeWithTooManyFindings() {
        Instant time = cluster.getTime().truncatedTo(ChronoUnit.MILLIS);
        for (int count = 0; count < 10; count++) {
            cluster.tryRecord(cluster.createDecisions(
                    QueryType.SCREEN,
                    List.of(cluster.createScan(0, "P")),
                    new Match(Verdict.BLOCK, List.of("r".repeat(900_000)))));
        }
        cluster.runFor(Duration.ofSeconds(1));
        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.findParcel("P", time).gaps())
                .extracting(DecisionHistory.Gap::from, DecisionHistory.Gap::to)
                .containsExactly(tuple(time, time), tuple(time.plusNanos(1), null));
        assertThat(cluster.findParcel("P", time.plusNanos(1)).decisions()).hasSize(1);
    }

    @Test
    void recordTellsTheLowestScoreFromAnAbsentOne() {
        var item = new Decisions.Decision(
                ScanCodec.encode(cluster.createScan(0, "P")), Arrays.asList(Integer.MIN_VALUE, null), Match.CLEAR);

        cluster.tryRecord(new Decisions(1, QueryType.SCREEN, TestCluster.SNAPSHOT, 1, 300, List.of(item)));

        assertThat(cluster.readFeed(null).decisions().getFirst().scores()).isEqualTo(Map.of("risk", Integer.MIN_VALUE));
    }

    @Test
    void attemptsOfOneQueryShareTheirIdUnlessTheOutcomeDiffers() {
        Decisions first = cluster.createDecisions(QueryType.SCREEN, List.of(cluster.createScan(0, "P")), BLOCKED);
        cluster.tryRecord(first);
        cluster.runFor(Duration.ofMillis(50));
        cluster.tryRecord(first);
        var newer = new Snapshot(9, ByteString.EMPTY, 77, 0xab, TestCluster.SNAPSHOT.scorerNames(), ScorerSet.NONE);
        cluster.tryRecord(new Decisions(first.queryId(), QueryType.SCREEN, newer, 1, 300, first.items()));

        assertThat(cluster.readFeed(null).decisions()).hasSize(3);
        assertThat(cluster.findParcel("P").decisions())
                .extracting(Decision::ruleVersion)
                .containsExactly(8L, 9L);
    }

    @Test
    void countsTheRuleIdsBeyondARecordsSizeLimit() {
        List<String> ruleIds = IntStream.range(0, 20_000)
                .mapToObj(index -> index + "x".repeat(100))
                .toList();
        cluster.tryRecord(cluster.createDecisions(
                QueryType.SCREEN, List.of(cluster.createScan(0, "P")), new Match(Verdict.INSPECT, ruleIds)));

        Decision decision = cluster.readFeed(null).decisions().getFirst();

        assertThat(decision.omittedRuleCount()).isBetween(9_000, 11_000);
        assertThat(decision.match().ruleIds()).isEqualTo(ruleIds.subList(0, 20_000 - decision.omittedRuleCount()));
    }

    /** Tables have columns from cluster version 6. */
    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void lookupAndFeedFindTheRowsOfTables(int clusterVersion) {
        cluster.publishTopology(cluster.topology.getState().toBuilder()
                .setEpoch(2)
                .setClusterVersion(clusterVersion)
                .setRetentionMillis(Duration.ofHours(2).toMillis()));
        cluster.startCoordinator();
        List<Scan> scans = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            scans.add(cluster.createScan(0, "P7-7"));
            cluster.storeScan(scans.getLast());
            cluster.tryRecord(createSweep("P" + round, 1_000, 2_000));
            cluster.runFor(Duration.ofMillis(500));
        }
        ParcelHistory history = cluster.findParcel("P7-7");
        assertThat(history.scans()).isEqualTo(scans);
        assertThat(history.decisions()).hasSize(1);
        assertThat(history.gaps()).hasSize(1);

        cluster.runFor(Duration.ofMinutes(11));
        cluster.restartIntakes(0, 1, 2, 3);

        assertThat(cluster.getDisk(0).listFiles()).anyMatch(name -> name.endsWith(".table"));
        assertThat(cluster.findParcel("P7-7")).isEqualTo(history);
        for (int index = 0; index < 1_000; index++) {
            assertThat(cluster.findParcel("P20-" + index).decisions()).hasSize(1);
        }
        assertThat(cluster.readFeed(null).decisions().size()).isEqualTo(40_000);
    }

    private Decisions createSweep(String parcelPrefix, int rowCount, int descriptionLength) {
        List<Scan> scans = IntStream.range(0, rowCount)
                .mapToObj(index -> Scan.builder("intake-0", "1", cluster.getTime(), parcelPrefix + "-" + index)
                        .description("x".repeat(descriptionLength))
                        .build())
                .toList();
        return cluster.createDecisions(QueryType.SWEEP, scans, BLOCKED);
    }
}
