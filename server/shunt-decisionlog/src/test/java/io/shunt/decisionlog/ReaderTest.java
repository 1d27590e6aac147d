package io.shunt.decisionlog;

import static io.shunt.decisionlog.TestCluster.listParcels;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionPage;
import io.shunt.api.ErrorCode;
import io.shunt.api.ParcelHistory;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.FeedResponse;
import io.shunt.query.execution.result.Decisions;
import io.shunt.testkit.MessageFilter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader makes progress on each healthy group, keeps finished work, and gets bounded pages. */
class ReaderTest {
    private static final DecisionFeedRequest FROM_START = DecisionFeedRequest.fromStart();

    /** With this many scans, a screen's record is a row of about 128 KiB. */
    private static final int SCANS_PER_SCREEN = 64;

    private TestCluster cluster = new TestCluster(1).startCoordinator();
    private int parcelCount;

    @ParameterizedTest
    @ValueSource(strings = {"no write quorum", "no reads", "slow reads"})
    void failingGroupDoesNotThrottleTheOthers(String fault) {
        cluster = new TestCluster(2).startCoordinator();
        int recordCount = recordScreens(0, 200);
        cluster.recordScreen(1, "other");
        cluster.runFor(Duration.ofSeconds(1));
        MessageFilter isReadOfGroup1 =
                (_, receiverId, envelope) -> envelope.getStorage().hasHistoryRequest()
                        && TestCluster.listIds(4, 5, 6, 7).contains(receiverId);
        switch (fault) {
            case "no write quorum" -> cluster.crashIntakes(4, 5);
            case "no reads" -> cluster.network.drop(isReadOfGroup1);
            default ->
                cluster.network.setLinkModel((sender, _, _) ->
                        TestCluster.listIds(4, 5, 6, 7).contains(sender.getId()) ? 700_000_000 : 100_000);
        }
        Instant startTime = cluster.getTime();

        DecisionFeedRequest request = FROM_START;
        for (int readCount = 0; readCount < recordCount; ) {
            DecisionPage page = cluster.readPage(request);
            readCount += page.decisions().size();
            request = request.withCursor(page.cursor());
            assertThat(page.isCaughtUp()).isFalse();
        }

        assertThat(cluster.getTime()).isBefore(startTime.plusMillis(1_500));
    }

    @Test
    void callerWithoutAWaitDoesNotSpinWhileAGroupIsDown() {
        cluster = new TestCluster(2).startCoordinator();
        cluster.crashIntakes(4, 5);
        String cursor = cluster.readPage(FROM_START).cursor();
        Instant startTime = cluster.getTime();

        cluster.readPage(FROM_START.withCursor(cursor));

        assertThat(cluster.getTime()).isAfter(startTime.plusMillis(900));
    }

    @Test
    void readThatOutlastsItsRequestServesTheNextOne() {
        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(1));
        cluster.readStepNanos = SECONDS.toNanos(12);

        assertThatThrownBy(() -> cluster.readPage(FROM_START)).hasMessageContaining("in time");

        assertThat(listParcels(cluster.readPage(FROM_START).decisions())).containsExactly("P");
    }

    @Test
    void pageIsBoundedWhateverTheNumberOfGroups() {
        cluster = new TestCluster(40).startCoordinator();
        int recordCount =
                IntStream.range(0, 40).map(groupId -> recordScreens(groupId, 3)).sum();
        cluster.runFor(Duration.ofSeconds(1));
        Set<String> parcels = new HashSet<>();

        for (FeedResponse page = FeedResponse.getDefaultInstance(); !page.getIsCaughtUp(); ) {
            page = cluster.await(
                            startPoll(FROM_START.withCursor(page.getCursor().isEmpty() ? null : page.getCursor())))
                    .getFeed();
            assertThat(page.getSerializedSize()).isLessThan(4_600_000);
            parcels.addAll(listParcels(DecisionCodec.decodePage(page).decisions()));
        }

        assertThat(parcels).hasSize(recordCount);
    }

    @Test
    void manyPartitionsOnASlowDiskAllGetAPageAndLeaveTurnsForALookup() {
        recordScreens(0, 20);
        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(1));
        cluster.readStepNanos = MILLISECONDS.toNanos(150);

        List<CompletableFuture<AdminResponse>> polls = IntStream.range(0, 48)
                .mapToObj(index -> startPoll(FROM_START.withPartition(index, 48)))
                .toList();
        cluster.runFor(Duration.ofMillis(500));
        Instant startTime = cluster.getTime();

        assertThat(listParcels(cluster.findParcel("P").decisions())).containsExactly("P");
        assertThat(cluster.getTime()).isBefore(startTime.plusSeconds(2));
        polls.forEach(poll ->
                assertThat(cluster.await(poll).getFeed().getPositionNanos()).isPositive());
    }

    @Test
    void repeatsOfASlowLookupAreNoFurtherReads() {
        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(1));
        cluster.readStepNanos = SECONDS.toNanos(4);
        cluster.readStepCount = 0;

        assertThat(listParcels(cluster.findParcel("P").decisions())).containsExactly("P");

        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.readStepCount).isEqualTo(4);
    }

    @Test
    void statisticsRunInTurnAndThoseThatCannotStartAreRefused() {
        cluster.finalizeUpgrade();
        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(1));
        cluster.readStepNanos = MILLISECONDS.toNanos(400);

        List<CompletableFuture<AdminResponse>> calls = IntStream.range(0, 32)
                .mapToObj(_ -> cluster.startCall(
                        AdminRequest.newBuilder().setStatistics(DecisionCodec.encodeStatisticsQuery(null, null))))
                .toList();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(calls)
                .filteredOn(call -> !call.isCompletedExceptionally())
                .hasSizeGreaterThan(5)
                .allMatch(call -> call.resultNow().getStatistics().getGapBatchesCount() == 0);
        assertThat(calls)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .isNotEmpty()
                .allMatch(call -> call.exceptionNow() instanceof ShuntException refusal
                        && refusal.getCode() == ErrorCode.OVERLOADED);
    }

    @Test
    void fullDisksAnswerLookups() {
        cluster.recordScreen("P");
        cluster.runFor(Duration.ofSeconds(1));
        IntStream.range(0, 4).forEach(index -> cluster.getDisk(index).setCapacity(0));
        recordScreens(0, 20);
        cluster.runFor(Duration.ofSeconds(1));

        ParcelHistory history = cluster.findParcel("P");

        assertThat(cluster.getMetric("storage_unconfirmed_bytes")).isPositive();
        assertThat(listParcels(history.decisions())).containsExactly("P");
        assertThat(history.gaps()).isEmpty();
    }

    @Test
    void coordinatorThatStartsMoreThanTheRetentionBehindConfirmsRecords() {
        cluster.stopCoordinator();
        cluster.clockOffsetMillis = -2 * TestCluster.RETENTION.toMillis();

        cluster.startCoordinator().recordScreen("P");

        assertThat(listParcels(cluster.readFeed(null).decisions())).containsOnly("P");
    }

    /** The second half of the rows is written after the finalization, when one partition has read the first half and the others have not. */
    @Test
    void everyCopyOfARecordIsInOnePartitionAfterTheFinalizationAndNoRecordIsLostAcrossIt() {
        recordScreens(0, 10);
        DecisionPage earlyPage = cluster.readFeed(
                FROM_START.withPartition(0, 3), cluster.getTime().plusSeconds(1));
        cluster.finalizeUpgrade();
        for (int index = 0; index < 30; index++) {
            Decisions decisions = cluster.createDecisions(
                    Decisions.QueryType.SCREEN,
                    List.of(cluster.createScan(0, "P" + parcelCount++)),
                    RuleMatcher.Match.CLEAR);
            cluster.tryRecord(decisions);
            cluster.runFor(Duration.ofMillis(90));
            cluster.tryRecord(decisions);
        }
        cluster.startCoordinator();

        List<String> parcels = new ArrayList<>(listParcels(earlyPage.decisions()));
        for (int index = 0; index < 3; index++) {
            DecisionPage feed = cluster.readFeed(
                    FROM_START.withPartition(index, 3).withCursor(index == 0 ? earlyPage.cursor() : null),
                    cluster.getTime().plusSeconds(1));
            assertThat(feed.decisions()).isNotEmpty();
            assertThat(feed.gaps()).hasSize(1);
            parcels.addAll(Set.copyOf(listParcels(feed.decisions())));
        }

        assertThat(parcels).hasSize(parcelCount).doesNotHaveDuplicates();
    }

    /** A row reaches one replica after another, while the consumer's fences pass at once. */
    @ParameterizedTest
    @ValueSource(longs = {200, 450, 600})
    void rowOnASlowLinkIsConfirmedWhileAConsumerFollowsTheFeed(long millisPerReplica) {
        cluster.finalizeUpgrade();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.network.setLinkModel((sender, receiver, _) -> sender.getId().equals(TestCluster.COORDINATOR_ID)
                        && receiver.getId().startsWith("intake-")
                ? MILLISECONDS.toNanos(millisPerReplica)
                        * (1 + TestCluster.listIds(0, 1, 2, 3).indexOf(receiver.getId()))
                : 100_000);
        cluster.startOtherReader();
        var isConfirmed = new AtomicBoolean();
        cluster.recordScreen("P");
        cluster.log.runAfterConfirmation(() -> isConfirmed.set(true));

        List<String> parcels = new ArrayList<>();
        DecisionFeedRequest request = FROM_START.withMaxWait(Duration.ofSeconds(1));
        for (Instant endTime = cluster.getTime().plusMillis(40 * millisPerReplica); !isConfirmed.get(); ) {
            assertThat(cluster.getTime()).isBefore(endTime);
            DecisionPage page = cluster.readPage(request);
            parcels.addAll(listParcels(page.decisions()));
            request = request.withCursor(page.cursor());
        }
        parcels.addAll(listParcels(cluster.readFeed(request.cursor()).decisions()));

        assertThat(parcels).containsOnly("P");
    }

    /** Members fail and disks slow down at random while a consumer follows the feed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void feedHasEveryRecordAfterRandomFaults(int seed) {
        cluster = new TestCluster(3).startCoordinator();
        var random = new Random(seed);
        Set<String> parcels = new HashSet<>();
        DecisionFeedRequest request = FROM_START;
        for (int roundIndex = 0; roundIndex < 12; roundIndex++) {
            int groupId = 1 + random.nextInt(2);
            Cancellable partition = cluster.network.partition(
                    List.of(TestCluster.COORDINATOR_ID),
                    TestCluster.listIds(IntStream.range(4 * groupId, 4 * groupId + random.nextInt(5))
                            .toArray()));
            cluster.readStepNanos = MILLISECONDS.toNanos(random.nextBoolean() ? 1 : random.nextInt(1_500));
            recordScreens(random.nextInt(3), random.nextInt(12));
            for (int pageCount = random.nextInt(4); pageCount > 0; pageCount--) {
                DecisionPage page = cluster.readPage(request);
                assertThat(page.gaps()).isEmpty();
                parcels.addAll(listParcels(page.decisions()));
                request = request.withCursor(page.cursor());
            }
            partition.cancel();
        }
        cluster.readStepNanos = 1_000_000;

        parcels.addAll(listParcels(cluster.readFeed(request.cursor()).decisions()));

        assertThat(parcels).hasSize(parcelCount);
    }

    private CompletableFuture<AdminResponse> startPoll(DecisionFeedRequest request) {
        return cluster.startCall(AdminRequest.newBuilder().setFeed(DecisionCodec.encodeFeedRequest(request)));
    }

    /** Returns the number of records. */
    private int recordScreens(int groupId, int screenCount) {
        for (int count = 0; count < screenCount; count++) {
            assertThat(cluster.tryRecord(createScreen(groupId))).isTrue();
            cluster.runFor(Duration.ofMillis(5));
        }
        return screenCount * SCANS_PER_SCREEN;
    }

    private Decisions createScreen(int groupId) {
        List<Scan> scans = IntStream.range(0, SCANS_PER_SCREEN)
                .mapToObj(_ -> cluster.createScan(groupId, "P" + parcelCount++))
                .toList();
        return cluster.createDecisions(
                Decisions.QueryType.SCREEN, scans, new RuleMatcher.Match(Verdict.INSPECT, List.of("r".repeat(2_000))));
    }
}
