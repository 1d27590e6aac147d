package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.PartQuery;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.protocol.wire.RecallSlice;
import io.shunt.protocol.wire.RecallStep;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.query.execution.EndedQuery;
import io.shunt.testkit.SimulatedNode;
import io.shunt.worker.StandInScorer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sweeps use the scores and verdicts of other queries. Every rule version blocks other rows. */
class ReuseTest {
    private static final List<EncodedScan> SCANS = TestCluster.createScans(1_000);

    private TestCluster cluster;
    private int scoredRowCount;
    private int joinedRowCount;

    @BeforeEach
    void startDefaultCluster() {
        startCluster(1 << 20);
    }

    private void startCluster(long cacheBytes) {
        cluster = new TestCluster(1, "adaptive", Map.of(), 200_000, 1, cacheBytes);
        cluster.ruleCount = 10_000;
        cluster.workers.values().forEach(worker -> worker.versions.addAll(List.of(2L, 3L)));
        cluster.network.observe((_, _, envelope) -> {
            TaskOutput output = envelope.getExecution().getOutput();
            scoredRowCount += output.getScoredRowCount();
            joinedRowCount += output.getJoinedRowCount();
        });
        cluster.storeEverywhere(SCANS);
    }

    @AfterEach
    void retainsNoClaim() {
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(readMetric("reuse_owned_rows")).isZero();
    }

    @Test
    void sweepUsesTheVerdictsOfScreens() {
        screenAll();

        QueryTrace.Reuse reuse = sweepAt(1).getTrace().getReuse();

        assertThat(List.of(scoredRowCount, joinedRowCount)).containsOnly(0);
        assertThat(reuse.getCachedRowCount()).isEqualTo(SCANS.size());
        assertThat(readMetric("reuse_rows_total{outcome=\"cached\"}")).isEqualTo(SCANS.size());
        assertThat(cluster.endedQueries)
                .filteredOn(EndedQuery::isPart)
                .extracting(EndedQuery::getReusedRowCount)
                .containsExactly(SCANS.size());
    }

    @Test
    void screenComputesItsRowsAlthoughTheyAreCached() {
        screenAll();

        assertExactResult(cluster.await(cluster.screen(SCANS, 5_000)), SCANS, 1);

        assertThat(joinedRowCount).isGreaterThanOrEqualTo(SCANS.size());
    }

    @Test
    void recallJobAddsNoRowToTheCache() {
        List<EncodedScan> recentScans = TestCluster.createScans(1_100).subList(1_000, 1_100);
        cluster.activeVersion = 2;
        cluster.await(cluster.screen(recentScans, 5_000));
        RecallStep.Builder step = RecallStep.newBuilder()
                .setMaxReadMillis(1_000)
                .setMaxCandidateCount(SCANS.size())
                .addSlices(RecallSlice.newBuilder()
                        .setFrom(TestCluster.createSweep().getFrom())
                        .setTo(TestCluster.createSweep().getTo()));
        Request.Builder request = Request.newBuilder()
                .setTimeoutMicros(5_000_000)
                .setSweep(TestCluster.createSweep()
                        .setAllStations(false)
                        .addStations("intake-0")
                        .setRecall(RecallQuery.newBuilder().setSinceVersion(1).setStep(step)))
                .setPart(PartQuery.newBuilder()
                        .setRuleVersion(2)
                        .setContentHash(ByteString.copyFromUtf8("hash-2"))
                        .addScorerNames("risk"));
        SimulatedNode root = cluster.network.addNode("coordinator-1");
        root.start(cluster.topology);
        joinedRowCount = 0;

        root.getLoop()
                .execute(() -> root.getPeer("coordinator-0")
                        .send(Envelope.newBuilder()
                                .setClient(ClientMessage.newBuilder().setRequest(request))
                                .build()));
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(joinedRowCount).isGreaterThan(recentScans.size());
        assertThat(readMetric("reuse_cache_rows")).isEqualTo(recentScans.size());
    }

    @Test
    void replicasDecideWhichRowsASweepHas() {
        List<EncodedScan> scans = TestCluster.createScans(1_200);
        // The last 200 are cached but not stored, and the first 200 are stored but not cached.
        cluster.await(cluster.screen(scans.subList(200, 1_200), 5_000));

        assertThat(sweepAt(1).getTrace().getReuse().getCachedRowCount()).isEqualTo(800);
    }

    @Test
    void concurrentSweepsComputeEachRowOnce() {
        List<Long> requestIds = List.of(cluster.sweep(5_000), cluster.sweep(5_100), cluster.sweep(4_900));

        requestIds.forEach(requestId -> assertExactResult(cluster.await(requestId), SCANS, 1));

        assertThat(joinedRowCount).isEqualTo(SCANS.size());
        assertThat(readMetric("reuse_rows_total{outcome=\"shared\"}")).isPositive();
    }

    /** Joining the rows of all these sweeps would take the workers 3 s. */
    @Test
    void admitsABurstOfSweepsThatWillHit() {
        screenAll();
        sweepAt(1);
        cluster.coordinatorNode.getLoop().setAfterEachEvent(() -> {});

        List<Long> requestIds =
                Stream.generate(() -> cluster.sweep(400)).limit(30).toList();

        requestIds.forEach(requestId -> assertExactResult(cluster.await(requestId), SCANS, 1));
    }

    @Test
    void sweepSubscribesToAScreen() {
        long screenId = cluster.screen(SCANS, 2_000);

        assertThat(sweepAt(1).getTrace().getReuse().getSharedRowCount()).isPositive();

        assertExactResult(cluster.await(screenId), SCANS, 1);
        assertThat(joinedRowCount).isEqualTo(SCANS.size());
    }

    @Test
    void subscriberTakesOverFromACancelledOwner() {
        long ownerId = cluster.sweep(5_000);
        long subscriberId = cluster.sweep(6_000);
        cluster.scheduler.runUntil(() -> joinedRowCount >= 300, Duration.ofSeconds(1));

        cluster.send(ClientMessage.newBuilder().setCancelRequestId(ownerId));

        assertExactResult(cluster.await(subscriberId), SCANS, 1);
        assertThat(cluster.findResponse(ownerId)).isEmpty();
        assertThat(joinedRowCount).isLessThan(SCANS.size() + 200);
    }

    /** The rows of the later sweep take 100 ms of the workers, and follow 5,000 others in the queue of the earlier one. */
    @Test
    void sharedRowRunsAtTheEarliestDeadline() {
        List<EncodedScan> scans = TestCluster.createScans(6_000);
        cluster.coordinatorNode.getLoop().setAfterEachEvent(() -> {});
        cluster.storeEverywhere(scans.subList(SCANS.size(), scans.size()));
        long ownerId = cluster.sweep(50_000);
        cluster.scheduler.runUntil(() -> readMetric("reuse_owned_rows") > 5_000, Duration.ofSeconds(1));
        cluster.scheduler.runFor(Duration.ofMillis(30));
        cluster.workers.values().forEach(worker -> worker.storedScans.clear());
        List<EncodedScan> lastScans = scans.subList(5_000, 6_000);
        cluster.storeEverywhere(lastScans);

        ResultSummary result = assertExactResult(cluster.await(cluster.sweep(5_000)), lastScans, 1);

        assertThat(result.getTrace().getElapsedMs()).isLessThan(300);
        assertThat(cluster.findResponse(ownerId)).isEmpty();
        assertExactResult(cluster.await(ownerId), scans, 1);
        assertThat(joinedRowCount).isLessThan(scans.size() + 100);
    }

    @Test
    void rebasesCachedVerdictsWithOneDelta() {
        screenAll();

        assertThat(sweepAt(3).getTrace().getReuse().getRebasedRowCount()).isEqualTo(SCANS.size());
        assertThat(sweepAt(3).getTrace().getReuse().getCachedRowCount()).isEqualTo(SCANS.size());

        assertThat(List.of(scoredRowCount, joinedRowCount)).containsOnly(0);
        assertThat(cluster.deltaReadCount).isEqualTo(1);
    }

    /** The coordinator's rebase of such a row could outlast every sweep. */
    @Test
    void joinsOnlyACostlyRowAgainAfterASmallChange() {
        var partyRule = new Rule(
                "party",
                Action.BLOCK,
                "",
                Conditions.builder().party("Velmatek").build());
        cluster.workers
                .values()
                .forEach(worker -> worker.furtherRules = version -> version == 2 ? List.of(partyRule) : List.of());
        List<EncodedScan> costlyScans =
                List.of(EncodedScan.of(Scan.builder("intake-0", "costly", TestCluster.NOW, "costly")
                        .shipper("Ã¶&amp;├╢ bra? Р°, ".repeat(100))
                        .weightG(1_000L)
                        .build()));
        List<EncodedScan> scans =
                Stream.concat(SCANS.stream(), costlyScans.stream()).toList();
        cluster.storeEverywhere(costlyScans);
        assertExactResult(cluster.await(cluster.screen(costlyScans, 5_000)), costlyScans, 1);
        screenAll();
        cluster.activeVersion = 2;

        ResultSummary first = assertExactResult(cluster.await(cluster.sweep(5_000)), scans, 2);
        ResultSummary second = assertExactResult(cluster.await(cluster.sweep(5_000)), scans, 2);

        assertThat(first.getTrace().getReuse().getRebasedRowCount()).isEqualTo(SCANS.size());
        assertThat(second.getTrace().getReuse().getCachedRowCount()).isEqualTo(scans.size());
        assertThat(scoredRowCount).isZero();
    }

    /** Each of these rows is within the budget of one row. */
    @Test
    void joinsRowsAgainThatExceedTheBudgetOfTheirBatch() {
        var partyRule = new Rule(
                "party",
                Action.BLOCK,
                "",
                Conditions.builder().party("Velmatek").build());
        cluster.workers
                .values()
                .forEach(worker -> worker.furtherRules = version -> version == 2 ? List.of(partyRule) : List.of());
        List<EncodedScan> scans = IntStream.range(0, 200)
                .mapToObj(index -> EncodedScan.of(Scan.builder("intake-0", "slow-" + index, TestCluster.NOW, "slow")
                        .shipper("Дом и сад. ".repeat(50))
                        .weightG(1_000L)
                        .build()))
                .toList();
        List<EncodedScan> allScans =
                Stream.concat(SCANS.stream(), scans.stream()).toList();
        cluster.storeEverywhere(scans);
        assertExactResult(cluster.await(cluster.sweep(5_000)), allScans, 1);
        cluster.activeVersion = 2;

        ResultSummary summary = assertExactResult(cluster.await(cluster.sweep(5_000)), allScans, 2);

        assertThat(summary.getTrace().getReuse().getRebasedRowCount()).isBetween(SCANS.size() + 1, allScans.size() - 1);
    }

    /** The second call of each sweep has a newer pin, and the delta is too large for a rebase. */
    @Test
    void runningSweepsJoinEachRowOnceMoreAfterALargeChange() {
        cluster.ruleCount = 1;
        screenAll();
        List.of(7L, 8L, 9L).forEach(queryId -> cluster.await(callSweep(queryId)));
        cluster.activeVersion = 2;

        List<Long> requestIds = List.of(callSweep(7), callSweep(8), callSweep(9));

        requestIds.forEach(requestId -> assertExactResult(cluster.await(requestId), SCANS, 2));
        assertThat(joinedRowCount).isEqualTo(SCANS.size());
    }

    private long callSweep(long queryId) {
        return cluster.submit(
                Request.newBuilder()
                        .setProgressIntervalMicros(500_000)
                        .setSweep(TestCluster.createSweep().setQueryId(queryId).addPartCoordinators("coordinator-0")),
                20_000);
    }

    @Test
    void rebasePaysItsShareOfTheJoinCost() {
        screenAll();
        long startNanos = cluster.deltaProcessor.getCpuTimeNanos();

        sweepAt(2);

        // Two forms of 10,000 rules, and 400 µs for a whole join.
        assertThat(cluster.deltaProcessor.getCpuTimeNanos() - startNanos).isBetween(79_000L, 80_000L);
    }

    @Test
    void joinsAgainIfTheDeltaIsMostOfTheCatalog() {
        cluster.ruleCount = 1;

        assertJoinsAgainAt(2);
    }

    @Test
    void joinsAgainIfTheCachedVersionHasAnotherHistory() {
        cluster.deltaOriginHashPrefix = "other-";

        assertJoinsAgainAt(2);
    }

    @Test
    void joinsAgainIfTheCatalogIsSilent() {
        cluster.deltaDelayNanos = SECONDS.toNanos(10);
        screenAll();
        cluster.activeVersion = 2;

        assertExactResult(cluster.await(cluster.sweep(500)), SCANS, 2);

        assertThat(joinedRowCount).isGreaterThanOrEqualTo(SCANS.size());
    }

    @Test
    void joinsAgainUnderANewMatcher() {
        screenAll();
        cluster.matchingVersion++;

        sweepAt(2);

        assertThat(joinedRowCount).isGreaterThanOrEqualTo(SCANS.size());
        assertThat(cluster.deltaReadCount).isZero();
    }

    @Test
    void scoresEveryRowAgainUnderOtherScorersButKeepsItsVerdict() {
        screenAll();
        activateScorer(_ -> 1_234);

        ResultSummary result = cluster.await(cluster.sweep(5_000)).getResult();

        assertThat(TestCluster.decodeRows(result))
                .hasSameSizeAs(SCANS)
                .extracting(RowVerdict::getScoresList)
                .containsOnly(List.of(1_234));
        assertThat(joinedRowCount).isZero();
        assertThat(result.getTrace().getReuse().getRebasedRowCount()).isEqualTo(SCANS.size());
        assertThat(cluster.await(cluster.sweep(5_000))
                        .getResult()
                        .getTrace()
                        .getReuse()
                        .getCachedRowCount())
                .isEqualTo(SCANS.size());
    }

    /** With {@code ruleVersion} 2, a rebase has brought the threshold into the cached verdicts. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void joinsOnlyTheRowsWhoseNewScoreCrossesAThreshold(long ruleVersion) {
        var rule = new Rule(
                "risky", Action.BLOCK, "", Conditions.builder().minScore(2_000).build());
        cluster.workers
                .values()
                .forEach(worker -> worker.furtherRules = version -> version == ruleVersion ? List.of(rule) : List.of());
        screenAll();
        sweepAt(ruleVersion);
        activateScorer(scan -> scan.id().endsWith("7") ? 2_000 : 1_999);

        ResultSummary result = cluster.await(cluster.sweep(5_000)).getResult();

        assertThat(TestCluster.decodeRows(result))
                .hasSameSizeAs(SCANS)
                .allSatisfy(row ->
                        assertThat(row.getRuleIdsList().contains("risky")).isEqualTo(row.getScores(0) == 2_000));
        assertThat(joinedRowCount).isEqualTo(SCANS.size() / 10);

        joinedRowCount = 0;
        activateScorer(_ -> 0);

        assertThat(TestCluster.decodeRows(cluster.await(cluster.sweep(5_000)).getResult()))
                .noneMatch(row -> row.getRuleIdsList().contains("risky"));
        assertThat(joinedRowCount).isEqualTo(SCANS.size() / 10);
    }

    /** The screen starts under the last pin, and finishes its rows before its own pin arrives. */
    @Test
    void screenThatRestartsUnderOtherScorersIsNotJoinedAgain() {
        screenAll();
        List<EncodedScan> scans = TestCluster.createScans(SCANS.size() + 3).subList(SCANS.size(), SCANS.size() + 3);
        activateScorer(StandInScorer.createWithoutCost("risk"));
        cluster.pinDelayNanos = MILLISECONDS.toNanos(50);

        ResultSummary result = assertExactResult(cluster.await(cluster.screen(scans, 500)), scans, 1);

        assertThat(result.getScorerDigest()).isEqualTo(1);
        assertThat(List.of(scoredRowCount, joinedRowCount)).containsExactly(6, 3);
        assertThat(result.getTrace().getReuse().getRebasedRowCount()).isEqualTo(3);
    }

    @Test
    void joinsAgainIfBothTheScorersAndTheRulesHaveChanged() {
        screenAll();
        activateScorer(StandInScorer.createWithoutCost("risk"));

        sweepAt(2);

        assertThat(joinedRowCount).isGreaterThanOrEqualTo(SCANS.size());
    }

    private void activateScorer(Scorer scorer) {
        long digest = cluster.topology.getState().getScorerDigest() + 1;
        cluster.workers.values().forEach(worker -> worker.scorerByDigest.put(digest, scorer));
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setEpoch(cluster.topology.getEpoch() + 1)
                .setScorerDigest(digest)
                .build());
    }

    @Test
    void keepsNoFailure() {
        cluster.beforeScoring = (scan, _) -> {
            if (scan.id().equals("5")) {
                throw new IllegalStateException("injected failure");
            }
        };
        long listingId = cluster.submit(
                Request.newBuilder().setSweep(TestCluster.createSweep().setListFailedRows(true)), 5_000);
        long strictId = cluster.sweep(6_000);

        assertThat(cluster.await(listingId).getResult().getFailedRowsList()).hasSize(1);
        assertThat(cluster.await(strictId).getFailure().getCode()).isEqualTo("SCORER_FAILED");

        cluster.beforeScoring = (_, _) -> {};
        cluster.scheduler.runFor(Duration.ofMinutes(10));
        assertThat(sweepAt(1).getTrace().getReuse().getCachedRowCount()).isEqualTo(SCANS.size() - 1);
    }

    @Test
    void replicasScoreWhileFewRowsHit() {
        startCluster(2_000);
        screenAll();
        sweepAt(1);

        assertThat(sweepAt(1).getTrace().getAttemptsList())
                .extracting(QueryTrace.Attempt::getOperator)
                .contains("read_score");
    }

    private void assertJoinsAgainAt(long version) {
        screenAll();

        QueryTrace.Reuse reuse = sweepAt(version).getTrace().getReuse();

        assertThat(scoredRowCount).isZero();
        assertThat(joinedRowCount).isGreaterThanOrEqualTo(SCANS.size());
        assertThat(reuse.getScoreHitCount()).isEqualTo(SCANS.size());
    }

    /** Fills the cache under version 1, and resets the counts of computed rows. */
    private void screenAll() {
        assertExactResult(cluster.await(cluster.screen(SCANS, 5_000)), SCANS, 1);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        scoredRowCount = 0;
        joinedRowCount = 0;
    }

    private ResultSummary sweepAt(long version) {
        cluster.activeVersion = version;
        return assertExactResult(cluster.await(cluster.sweep(5_000)), SCANS, version);
    }

    private int readMetric(String name) {
        return cluster.coordinatorNode
                .getContext()
                .metrics()
                .takeSnapshot()
                .get(name)
                .intValue();
    }
}
