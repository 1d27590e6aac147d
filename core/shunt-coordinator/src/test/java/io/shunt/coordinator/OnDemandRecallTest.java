package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import io.shunt.api.Scan;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.worker.StandInScorer;
import io.shunt.worker.scoring.LoadedScorer;
import io.shunt.worker.scoring.ScorerAdapter;
import io.shunt.worker.scoring.ScorerLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Recalls whose joins and result have different rule versions, with a shadow rule on the {@code on_demand} scorer {@code image}.
 * The enforcing rule on that scorer tests toys in odd versions, and books in even ones.
 */
class OnDemandRecallTest {
    private static final int IMAGE_SCORE = 600;
    private static final Rule SHADOW_RULE = new Rule(
                    "shadow",
                    Action.BLOCK,
                    "",
                    Conditions.builder().scorer("image").minScore(IMAGE_SCORE).build())
            .withMode(RuleMode.SHADOW);

    private TestCluster cluster;
    private int scanCount;
    private String failingDescription = "";

    @ParameterizedTest
    @CsvSource({"adaptive, 0", "score-first, 0", "switch-order, 0", "adaptive, 8000000"})
    void previewListsTheShadowRulesOfTheProposedVersion(String policy, long reuseCacheBytes) {
        startCluster(policy, reuseCacheBytes, 300);
        assertRows(cluster.sweep(60_000), 1, 1);

        assertRows(sendRecall(RecallQuery.newBuilder().setProposal(ByteString.copyFromUtf8("version 2"))), 1, 2);

        // The preview has left no verdict of other scores in the cache.
        assertRows(cluster.sweep(60_000), 1, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"adaptive", "score-first", "switch-order"})
    void previewTakesNoVerdictOfOtherScorersForARowThatNeedsAScore(String policy) {
        startCluster(policy, 8_000_000, 300);
        assertRows(cluster.sweep(60_000), 1, 1);
        activateScorers(6);

        assertRows(sendRecall(RecallQuery.newBuilder().setProposal(ByteString.copyFromUtf8("version 2"))), 1, 2);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyQueryMatchesTheModelAcrossChangesOfRulesAndScorers(long seed) {
        var random = new SplittableRandom(seed);
        startCluster(List.of("adaptive", "score-first", "switch-order").get((int) (seed % 3)), 8_000_000, 30);
        long version = 2;
        activateVersion(version);
        for (int step = 0; step < 60; step++) {
            switch (random.nextInt(5)) {
                case 0 -> activateVersion(++version);
                case 1 -> activateScorers(100L + step);
                case 2 -> assertRows(cluster.sweep(60_000), version, version);
                case 3 -> assertRows(sendRecall(RecallQuery.newBuilder()), version, version);
                default ->
                    assertRows(
                            sendRecall(RecallQuery.newBuilder()
                                    .setProposal(ByteString.copyFromUtf8("version " + (version + 1)))),
                            version,
                            version + 1);
            }
        }
    }

    /** With a large catalog, the delta rebases the verdicts. A recall of over 4,096 rows archives them. */
    @ParameterizedTest
    @CsvSource({"1, 0, 0", "1, 0, 300", "100000, 0, 300", "100000, 0, 1400", "1, 0, 1400", "100000, 8000000, 300"})
    void recallListsTheShadowRulesOfItsOwnVersion(int ruleCount, long reuseCacheBytes, long changeMillis) {
        startCluster("adaptive", reuseCacheBytes, 9_000);
        cluster.ruleCount = ruleCount;
        activateVersion(2);
        long requestId = sendRecall(RecallQuery.newBuilder());
        cluster.scheduler.runFor(Duration.ofMillis(5 + changeMillis));

        activateVersion(3);

        assertThat(TestCluster.getTriggers(assertRows(requestId, 2, 2))).contains("version");
        assertRows(cluster.sweep(60_000), 3, 3);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 300", "100000, 300"})
    void recallCallsNoScorerThatOnlyANewerVersionNeeds(int ruleCount, long changeMillis) {
        startCluster("adaptive", 0, 9_000);
        cluster.ruleCount = ruleCount;
        failingDescription = "tools";
        cluster.workers
                .values()
                .forEach(worker -> worker.furtherRules =
                        version -> version == 3 ? List.of(SHADOW_RULE, createImageRule("tools")) : listRules(version));
        activateVersion(2);
        long requestId = sendRecall(RecallQuery.newBuilder());
        cluster.scheduler.runFor(Duration.ofMillis(5 + changeMillis));

        activateVersion(3);

        assertThat(TestCluster.getTriggers(assertRows(requestId, 2, 2))).contains("version");
    }

    private void startCluster(String policy, long reuseCacheBytes, int count) {
        scanCount = count;
        cluster = new TestCluster(1, policy, Map.of(), 200_000, 1, reuseCacheBytes);
        cluster.coordinatorNode.getLoop().setAfterEachEvent(() -> {});
        cluster.constantRules = List.of(SHADOW_RULE);
        cluster.furtherScorers = processor -> List.of(LoadedScorer.createInWorker(
                "image", new ScorerAdapter(this::scoreImage), ScorerLimits.UNDECLARED, processor));
        cluster.workers.values().forEach(worker -> {
            worker.furtherRules = OnDemandRecallTest::listRules;
            worker.scorerByDigest.put(5L, StandInScorer.createWithoutCost("risk"));
        });
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setEpoch(1)
                .setScorerDigest(5)
                .addScorerNames("image")
                .addOnDemandScorerNames("image")
                .build());
        // Each version has a weight rule of its own that matches every scan, so a recall lists them all.
        cluster.storeEverywhere(IntStream.range(0, count)
                .mapToObj(
                        index -> EncodedScan.of(Scan.builder("intake-0", "" + index, TestCluster.NOW, "parcel-" + index)
                                .description(getDescription(index))
                                .weightG(9_000L)
                                .build()))
                .toList());
    }

    private int scoreImage(Scan scan) {
        if (scan.description().equals(failingDescription)) {
            throw new IllegalStateException("injected");
        }
        return IMAGE_SCORE;
    }

    private static String getDescription(int scanIndex) {
        return List.of("toys", "books", "tools").get(scanIndex % 3);
    }

    private static String getTestedKeyword(long version) {
        return version % 2 == 1 ? "toys" : "books";
    }

    private static List<Rule> listRules(long version) {
        return List.of(SHADOW_RULE, createImageRule(getTestedKeyword(version)));
    }

    private static Rule createImageRule(String keyword) {
        return new Rule(
                "image",
                Action.INSPECT,
                "",
                Conditions.builder()
                        .keyword(keyword)
                        .scorer("image")
                        .minScore(IMAGE_SCORE)
                        .build());
    }

    private void activateScorers(long digest) {
        cluster.workers
                .values()
                .forEach(worker -> worker.scorerByDigest.put(digest, StandInScorer.createWithoutCost("risk")));
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setEpoch(cluster.topology.getEpoch() + 1)
                .setScorerDigest(digest)
                .build());
    }

    /** The workers drop the other versions. */
    private void activateVersion(long version) {
        cluster.activeVersion = version;
        cluster.workers.values().forEach(worker -> {
            worker.versions.clear();
            worker.versions.add(version);
        });
    }

    private long sendRecall(RecallQuery.Builder recall) {
        return cluster.submit(
                Request.newBuilder().setSweep(TestCluster.createSweep().setRecall(recall.setSinceVersion(1))), 60_000);
    }

    private ResultSummary assertRows(long requestId, long pinnedVersion, long resultVersion) {
        Response response = cluster.await(requestId);
        assertThat(response.getFailure().getMessage()).isEmpty();
        assertThat(response.getResult().getRuleVersion()).isEqualTo(pinnedVersion);
        assertThat(response.getResult().getRowsCount()).isEqualTo(scanCount);
        TestCluster.decodeRows(response.getResult()).forEach(row -> {
            boolean needsImage = getDescription(Integer.parseInt(row.getId())).equals(getTestedKeyword(resultVersion));
            assertThat(row.getShadowRuleIdsList()).isEqualTo(needsImage ? List.of("shadow") : List.of());
            assertThat(row.getRuleIdsList().contains("image")).isEqualTo(needsImage);
            assertThat(RowVerdictCodec.decodeScores(row).get(1)).isEqualTo(needsImage ? IMAGE_SCORE : null);
        });
        return response.getResult();
    }
}
