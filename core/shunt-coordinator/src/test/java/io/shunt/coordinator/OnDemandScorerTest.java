package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.worker.StandInScorer;
import io.shunt.worker.scoring.LoadedScorer;
import io.shunt.worker.scoring.ScorerAdapter;
import io.shunt.worker.scoring.ScorerLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Queries on a cluster with a second scorer, {@code image}, that is {@code on_demand} and costs 5 ms. Version 1 tests it on toys,
 * version 2 on books, version 3 on every scan, and version 4 on none.
 */
class OnDemandScorerTest {
    private static final long IMAGE_COST_NANOS = 5_000_000;
    private static final long SCORER_DIGEST = 5;
    private static final int MIN_IMAGE_SCORE = 500;
    private static final String ORDER = "order of Score(image)";

    private final List<String> imageScoredIds = new ArrayList<>();
    private BiConsumer<Scan, Processor> beforeImageScoring = (_, _) -> {};
    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "adaptive",
                "score-first",
                "join-first",
                "switch-order",
                "replan-at-input",
                "replan-at-scored",
                "replan-at-joined"
            })
    void everyPlanGivesTheSameResult(String policy) {
        startCluster(policy);
        List<EncodedScan> scans = createScans(400, index -> index % 3 == 0);
        cluster.storeEverywhere(scans);

        assertResult(cluster.screen(scans.subList(0, 3), 1_000), scans.subList(0, 3), 1);
        assertResult(cluster.screen(scans, 10_000), scans, 1);
        assertResult(cluster.sweep(10_000), scans, 1);

        assertThat(cluster.loggedDecisions.getFirst().items())
                .map(decision -> decision.scores().get(1) != null)
                .containsExactly(true, false, false);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void switchesAtEveryCheckpointWhileMessagesAreLostDuplicatedAndReordered(long seed) {
        startCluster("switch-order");
        var random = new SplittableRandom(seed);
        cluster.network.drop((_, _, envelope) -> envelope.hasExecution() && random.nextInt(10) == 0);
        cluster.network.setDuplicationProbability(0.2);
        cluster.network.setReordering(0.2, Duration.ofMillis(30));
        List<EncodedScan> scans = createScans(60, _ -> random.nextBoolean());
        beforeImageScoring = (scan, _) -> failIf(scan.description().equals("books") && random.nextInt(4) == 0);
        cluster.storeEverywhere(scans);

        for (int count = 0; count < 5; count++) {
            assertThat(listOrders(assertResult(cluster.screen(scans, 30_000), scans, 1)))
                    .contains("score_first", "join_first");
            assertResult(cluster.sweep(30_000), scans, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"score-first", "join-first"})
    void queriesWithAnOverdueRowWaitForTheSameCalls(String policy) {
        startCluster(policy);
        List<EncodedScan> scans = createScans(200, _ -> true);
        assertResult(cluster.screen(scans, 10_000), scans, 1);
        List<EncodedScan> slowScans = scans.subList(7, 8);
        imageScoredIds.clear();
        beforeImageScoring = (scan, processor) -> processor.sleep(scan.id().equals("7") ? 600_000_000 : 0);

        List<Long> requestIds = new ArrayList<>();
        for (int count = 0; count < 4; count++) {
            requestIds.add(cluster.screen(slowScans, 2_000));
            cluster.scheduler.runFor(Duration.ofMillis(130));
        }

        requestIds.forEach(requestId -> assertResult(requestId, slowScans, 1));
        assertThat(imageScoredIds).filteredOn("7"::equals).hasSize(2);
    }

    @Test
    void scoresOnlyTheRowsThatNeedIt() {
        startCluster("adaptive");
        List<EncodedScan> scans = createScans(500, index -> index % 100 == 0);

        ResultSummary result = assertResult(cluster.screen(scans, 10_000), scans, 1);

        assertThat(imageScoredIds).containsOnly("0", "100", "200", "300", "400");
        assertThat(listOrders(result)).containsOnly("join_first");
    }

    @Test
    void changesTheOrderForTheRemainingRowsWhenTheSelectivityChanges() {
        startCluster("adaptive");
        List<EncodedScan> scans = createScans(4_000, index -> index < 2_000);
        cluster.coordinatorNode.getLoop().setAfterEachEvent(() -> {});

        ResultSummary result = assertResult(cluster.screen(scans, 60_000), scans, 1);

        assertThat(listOrders(result)).containsExactly("join_first", "score_first", "join_first");
        assertThat(imageScoredIds).hasSizeBetween(2_000, 2_200);
        assertThat(result.getTrace().getPlansList())
                .filteredOn(plan -> plan.getEndedBy().startsWith("needed_share="))
                .hasSizeGreaterThanOrEqualTo(2)
                .allMatch(plan -> plan.getEndedBy().endsWith("of the " + ORDER));
        assertThat(result.getTrace().getRevisionsList())
                .filteredOn(revision -> revision.getReason().contains(ORDER + ": score_first replaces join_first"))
                .map(QueryTrace.Revision::getTrigger)
                .containsExactly("cardinality");
    }

    @Test
    void smallScreensFollowTheSelectivityOfTheirLaneWithoutARevision() {
        startCluster("adaptive");
        List<EncodedScan> toys = createScans(2, _ -> true);
        List<EncodedScan> books = createScans(2, _ -> false);

        assertThat(listOrders(repeatScreen(toys, 1))).containsExactly("join_first");
        ResultSummary result = repeatScreen(toys, 250);
        assertThat(listOrders(result)).containsExactly("score_first");
        assertThat(result.getReplanCount()).isZero();
        assertThat(listOrders(repeatScreen(books, 50))).containsExactly("join_first");
    }

    @ParameterizedTest
    @CsvSource({"3, 4, score_first, join_first", "1, 3, join_first, score_first"})
    void changesTheOrderWhenTheRuleVersionChanges(long version, long newVersion, String order, String newOrder) {
        startCluster("adaptive");
        cluster.coordinatorNode.getLoop().setAfterEachEvent(() -> {});
        activateVersion(version);
        List<EncodedScan> scans = createScans(12_000, _ -> false);
        long requestId = cluster.screen(scans, 60_000);
        cluster.scheduler.runFor(Duration.ofMillis(version == 3 ? 3_000 : 300));

        activateVersion(newVersion);

        assertThat(listOrders(assertResult(requestId, scans, newVersion))).endsWith(order, newOrder);
    }

    @ParameterizedTest
    @CsvSource({"join-first, 1", "join-first, 100000", "score-first, 100000", "switch-order, 100000"})
    void rebaseAddsNewlyNeededScoresAndDropsTheOthers(String policy, int ruleCount) {
        startCluster(policy);
        cluster.coordinatorNode.getLoop().setAfterEachEvent(() -> {});
        // With a large catalog, the delta rebases the verdicts.
        cluster.ruleCount = ruleCount;
        List<EncodedScan> scans = createScans(6_000, index -> index % 8 == 0);
        cluster.storeEverywhere(scans);
        long requestId = cluster.sweep(60_000);
        cluster.scheduler.runFor(Duration.ofMillis(policy.equals("score-first") ? 2_500 : 700));

        activateVersion(2);

        assertThat(TestCluster.getTriggers(assertResult(requestId, scans, 2))).contains("version");
    }

    @ParameterizedTest
    @CsvSource({"score-first, false", "score-first, true", "switch-order, false", "switch-order, true"})
    void dropsTheFailuresOfRowsThatDoNotNeedTheScorer(String policy, boolean hangs) {
        startCluster(policy);
        beforeImageScoring = (scan, processor) -> {
            if (scan.description().equals("books") && hangs) {
                processor.sleep(60_000_000_000L);
            }
            failIf(scan.description().equals("books"));
        };
        List<EncodedScan> scans = createScans(12, index -> index % 4 != 0);
        cluster.storeEverywhere(scans);

        assertResult(cluster.screen(scans, 2_000), scans, 1);
        assertResult(cluster.sweep(2_000), scans, 1);
    }

    @Test
    void stopsScoringFirstAfterAFailureOnARowThatDoesNotNeedTheScorer() {
        startCluster("adaptive");
        List<EncodedScan> scans = createScans(2_000, index -> index != 1_500);
        beforeImageScoring = (scan, _) -> failIf(scan.id().equals("1500"));

        ResultSummary result = assertResult(cluster.screen(scans, 60_000), scans, 1);

        assertThat(listOrders(result)).containsExactly("join_first", "score_first", "join_first");
        assertThat(result.getTrace().getPlansList())
                .map(QueryTrace.Plan::getEndedBy)
                .contains("scorer=image failed on a row that does not need it");
    }

    @ParameterizedTest
    @ValueSource(strings = {"score-first", "join-first"})
    void failsOnlyTheRowsThatNeedABrokenScorer(String policy) {
        startCluster(policy);
        beforeImageScoring = (_, _) -> failIf(true);
        List<EncodedScan> scans = createScans(4, index -> index == 0);

        assertThat(cluster.await(cluster.screen(scans, 5_000)).getFailure().getMessage())
                .contains("image");
        ResultSummary listing = cluster.await(screenListingFailures(scans)).getResult();

        assertThat(listing.getFailedRowsList())
                .map(row -> row.getId() + " " + row.getScorer())
                .containsExactly("0 image");
        assertThat(listing.getRowsCount()).isEqualTo(3);
        assertResult(cluster.screen(scans.subList(1, 4), 150), scans.subList(1, 4), 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsAFailureFromBeforeThePinIfThePinnedVersionDoesNotNeedTheScorer(boolean listsFailedRows) {
        startCluster("join-first");
        List<EncodedScan> scans = createScans(2, index -> index == 0);
        beforeImageScoring =
                (scan, _) -> failIf(scan.id().equals("0") && scan.description().equals("toys"));
        assertThat(cluster.await(cluster.screen(scans, 5_000)).getFailure().getCode())
                .isEqualTo("SCORER_FAILED");
        // The screen starts under version 1, where its first row is quarantined.
        cluster.pinDelayNanos = 100_000_000;
        long requestId = listsFailedRows ? screenListingFailures(scans) : cluster.screen(scans, 5_000);
        cluster.workers.values().forEach(worker -> worker.versions.add(2L));
        cluster.activeVersion = 2;

        assertResult(requestId, scans, 2);
    }

    @Test
    void reusesScoresAndComputesThoseThatANewVersionNeeds() {
        startCluster("adaptive", /* reuseCacheBytes= */ 8 << 20);
        cluster.ruleCount = 100_000;
        List<EncodedScan> scans = createScans(200, index -> index % 2 == 0);
        cluster.storeEverywhere(scans);
        assertResult(cluster.screen(scans, 10_000), scans, 1);
        imageScoredIds.clear();

        assertResult(cluster.sweep(10_000), scans, 1);
        assertThat(imageScoredIds).isEmpty();

        for (long version = 2; version <= 4; version++) {
            activateVersion(version);
            assertResult(cluster.sweep(10_000), scans, version);
        }
    }

    private void startCluster(String policy) {
        startCluster(policy, 0);
    }

    private void startCluster(String policy, long reuseCacheBytes) {
        cluster = new TestCluster(1, policy, Map.of(), 200_000, 1, reuseCacheBytes);
        cluster.furtherScorers = processor -> List.of(LoadedScorer.createInWorker(
                "image", new ScorerAdapter(scan -> scoreImage(scan, processor)), ScorerLimits.UNDECLARED, processor));
        cluster.workers.values().forEach(worker -> {
            worker.furtherRules = OnDemandScorerTest::listImageRules;
            worker.scorerByDigest.put(SCORER_DIGEST, worker.scorerByDigest.get(0L));
        });
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setEpoch(1)
                .setScorerDigest(SCORER_DIGEST)
                .addScorerNames("image")
                .addOnDemandScorerNames("image")
                .build());
        List<EncodedScan> scans = createScans(100, index -> index % 5 == 0);
        assertResult(cluster.screen(scans, 10_000), scans, 1);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        cluster.loggedDecisions.clear();
        imageScoredIds.clear();
    }

    private int scoreImage(Scan scan, Processor processor) {
        beforeImageScoring.accept(scan, processor);
        imageScoredIds.add(scan.id());
        return new StandInScorer("image", IMAGE_COST_NANOS, processor).score(scan);
    }

    private static void failIf(boolean fails) {
        if (fails) {
            throw new IllegalStateException("injected");
        }
    }

    private static List<String> listTestedKeywords(long version) {
        return List.of(List.of("toys"), List.of("books"), List.of("toys", "books"), List.<String>of())
                .get((int) version - 1);
    }

    private static List<Rule> listImageRules(long version) {
        return listTestedKeywords(version).stream()
                .map(keyword -> new Rule(
                        "image-" + keyword,
                        Action.INSPECT,
                        "",
                        Conditions.builder()
                                .keyword(keyword)
                                .scorer("image")
                                .minScore(MIN_IMAGE_SCORE)
                                .build()))
                .toList();
    }

    /** The workers drop the other versions, so running queries are rebased. */
    private void activateVersion(long version) {
        cluster.activeVersion = version;
        cluster.workers.values().forEach(worker -> {
            worker.versions.clear();
            worker.versions.add(version);
        });
    }

    /** The scans have no weight, so only the rules on {@code image} match them. */
    private static List<EncodedScan> createScans(int count, IntPredicate isToy) {
        return IntStream.range(0, count)
                .mapToObj(
                        index -> EncodedScan.of(Scan.builder("intake-0", "" + index, TestCluster.NOW, "parcel-" + index)
                                .description(isToy.test(index) ? "toys" : "books")
                                .build()))
                .toList();
    }

    private long screenListingFailures(List<EncodedScan> scans) {
        return cluster.submit(
                Request.newBuilder()
                        .setScreen(ScreenQuery.newBuilder()
                                .setListFailedRows(true)
                                .addAllScans(
                                        scans.stream().map(EncodedScan::payload).toList())),
                5_000);
    }

    private ResultSummary repeatScreen(List<EncodedScan> scans, int count) {
        for (int index = 1; index < count; index++) {
            assertResult(cluster.screen(scans, 300), scans, 1);
        }
        return assertResult(cluster.screen(scans, 300), scans, 1);
    }

    /** Returns the chosen order of each plan that changed it. */
    private static List<String> listOrders(ResultSummary result) {
        List<String> orders = new ArrayList<>();
        for (QueryTrace.Plan plan : result.getTrace().getPlansList()) {
            assertThat(plan.getChoices(0).getSubject()).isEqualTo(ORDER);
            String order = plan.getChoices(0).getChosen().getName();
            if (orders.isEmpty() || !orders.getLast().equals(order)) {
                orders.add(order);
            }
        }
        return orders;
    }

    private ResultSummary assertResult(long requestId, List<EncodedScan> scans, long version) {
        Response response = cluster.await(requestId);
        assertThat(response.getFailure().getMessage()).isEmpty();
        ResultSummary result = response.getResult();
        assertThat(result.getRuleVersion()).isEqualTo(version);
        assertThat(result.getRowsCount()).isEqualTo(scans.size());
        Map<String, RowVerdict> rowById = TestCluster.decodeRows(result).stream()
                .collect(Collectors.toMap(RowVerdict::getId, Function.identity()));
        for (EncodedScan encoded : scans) {
            Scan scan = ScanCodec.decode(encoded.payload());
            Integer imageScore = listTestedKeywords(version).contains(scan.description())
                    ? StandInScorer.createWithoutCost("image").score(scan)
                    : null;
            RowVerdict row = rowById.get(scan.id());
            assertThat(RowVerdictCodec.decodeScores(row))
                    .containsExactly(StandInScorer.createWithoutCost("risk").score(scan), imageScore);
            assertThat(row.getRuleIdsList())
                    .isEqualTo(
                            imageScore != null && imageScore >= MIN_IMAGE_SCORE
                                    ? List.of("image-" + scan.description())
                                    : List.of());
        }
        return result;
    }
}
