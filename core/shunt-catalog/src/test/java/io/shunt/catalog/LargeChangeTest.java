package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createRule;
import static io.shunt.catalog.TestCluster.createRules;
import static io.shunt.catalog.TestCluster.editOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleChangePreview;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.testkit.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeChangeTest {
    private static final Duration COMPILATION_TIME = Duration.ofSeconds(12);

    private final TestCluster cluster = new TestCluster(3, 1);
    private final List<Rule> rules = new ArrayList<>(createRules("rule", 5_000));

    @BeforeEach
    void publishFirstVersion() {
        cluster.change(rules.subList(0, 2), List.of());
        cluster.compilationNanos = COMPILATION_TIME.toNanos();
    }

    @Test
    void smallChangesOvertakeALargeOneWhichThenAppliesToTheirResult() {
        CompletableFuture<CatalogResponse> large = startChange(encodeUpserts(rules));

        assertThat(cluster.measure(() -> cluster.upsert("ban"))).isLessThan(Duration.ofMillis(100));
        cluster.change(List.of(createRule("rule0", "edited"), rules.get(2)), List.of("rule1"));

        assertThat(cluster.await(large).getVersion()).isEqualTo(4);
        rules.add(createRule("ban", "ban"));
        rules.sort(Comparator.comparing(Rule::id));
        assertThat(cluster.getRules(GetRules.newBuilder()).rules()).isEqualTo(rules);
        assertThat(cluster.workerById.get("rule-0").getNewestVersion()).isEqualTo(4);
    }

    @Test
    void overtakenChangeIsStagedWithoutAnEvaluationForWhichBansWait() {
        List<Long> baseVersions = new ArrayList<>();
        var _ = cluster.network.observe((_, _, envelope) -> {
            if (envelope.getCatalog().getAnnouncement().hasStagedOffer()) {
                baseVersions.add(
                        envelope.getCatalog().getAnnouncement().getStagedOffer().getBaseVersion());
            }
        });
        CompletableFuture<CatalogResponse> large = startChange(encodeUpserts(rules));

        cluster.upsert("ban");

        assertThat(cluster.await(large).getVersion()).isEqualTo(3);
        assertThat(baseVersions).containsOnly(1L);
    }

    @Test
    void banWaitsForTheLastEvaluationOfALargeChange() {
        var isStaged = new AtomicBoolean();
        var _ = cluster.network.observe((_, _, envelope) -> isStaged.compareAndSet(
                false, envelope.getCatalog().getAnnouncement().hasStagedOffer()));
        var _ = startChange(encodeUpserts(rules));
        cluster.upsert("first");
        long smallEvaluationNanos = cluster.evaluationNanos;
        cluster.evaluationNanos = Duration.ofSeconds(1).toNanos();
        cluster.runUntil(isStaged::get);
        cluster.scheduler.runFor(Duration.ofMillis(200));
        cluster.evaluationNanos = smallEvaluationNanos;

        Duration latency = cluster.measure(() -> cluster.upsert("ban"));

        KnownIssue.expectFailure("to be less than", () -> assertThat(latency).isLessThan(Duration.ofMillis(100)));
    }

    @Test
    void bansThatNeedACompilationInterruptAMuchLargerOneAtMostFourTimes() {
        cluster.compilationNanos = Duration.ofSeconds(2).toNanos();
        CompletableFuture<CatalogResponse> large = startChange(encodeUpserts(createRules("rule", 30_000)));

        List<CompletableFuture<CatalogResponse>> bans = IntStream.range(0, 5)
                .mapToObj(index -> startChange(encodeUpserts(List.of(createList("ban" + index)))))
                .toList();

        assertThat(bans).map(ban -> cluster.await(ban).getVersion()).containsExactly(2L, 3L, 4L, 5L, 7L);
        assertThat(cluster.await(large).getVersion()).isEqualTo(6);
        assertThat(cluster.getRules(GetRules.newBuilder()).rules()).hasSize(30_005);
    }

    @Test
    void banOvertakesTheDeletionOfALargeRule() {
        cluster.change(List.of(createList("list"), createList("other")), List.of());
        CompletableFuture<CatalogResponse> deletion =
                startChange(CatalogCodec.encodeChange(RuleChange.of(List.of(), List.of("list"))));

        assertThat(cluster.upsert("ban")).isEqualTo(3);
        assertThat(cluster.await(deletion).getVersion()).isEqualTo(4);
    }

    @Test
    void overtakenImportConflictsInsteadOfUndoingTheBan() {
        CompletableFuture<CatalogResponse> large = startChange(editOptions(
                encodeUpserts(rules), options -> options.setBaseVersion(1).setReplaceAll(true)));

        cluster.upsert("ban");

        assertThat(cluster.await(large).getFailure().getCode()).isEqualTo("VERSION_CONFLICT");
    }

    @Test
    void largePreviewDelaysNoBanAndKeepsItsBaseVersion() {
        CompletableFuture<CatalogResponse> preview = startChange(CatalogCodec.toPreviewRequest(encodeUpserts(rules)));
        CompletableFuture<CatalogResponse> large = startChange(encodeUpserts(rules));

        assertThat(cluster.measure(() -> cluster.upsert("ban"))).isLessThan(Duration.ofMillis(100));

        assertThat(CatalogCodec.decodePreview(cluster.await(preview)))
                .extracting(
                        RuleChangePreview::baseVersion,
                        RuleChangePreview::ruleCount,
                        result -> result.upsert().size())
                .containsExactly(1L, 5_000, 4_998);
        assertThat(cluster.await(large).getVersion()).isEqualTo(3);
    }

    @Test
    void overtakenReplacementWithoutABaseConflicts() {
        CompletableFuture<CatalogResponse> large =
                startChange(editOptions(encodeUpserts(rules), options -> options.setReplaceAll(true)));

        cluster.upsert("ban");

        assertThat(cluster.await(large).getFailure().getMessage()).contains("version 2 by admin changed \"ban\"");
    }

    @Test
    void overtakenMergeKeepsTheBan() {
        CompletableFuture<CatalogResponse> large = startChange(
                CatalogCodec.encodeChange(RuleChange.mergeRules(cluster.getRules(GetRules.newBuilder()), rules)));

        cluster.upsert("ban");

        assertThat(cluster.await(large).getVersion()).isEqualTo(3);
        assertThat(cluster.getRules(GetRules.newBuilder()).rules())
                .hasSize(5_001)
                .contains(createRule("ban", "ban"));
    }

    @Test
    void repeatOfACompilingChangeGetsItsVersion() {
        CatalogRequest request = editOptions(encodeUpserts(rules), options -> options.setIdempotencyKey("key"));
        CompletableFuture<CatalogResponse> first = startChange(request);
        CompletableFuture<CatalogResponse> repeat = startChange(request);

        assertThat(cluster.await(first).getVersion()).isEqualTo(2);
        assertThat(cluster.await(repeat).getVersion()).isEqualTo(2);
    }

    @Test
    void refusesAChangeWhoseTokenWasRevokedWhileItCompiled() {
        CompletableFuture<CatalogResponse> large = cluster.startCall(
                "coordinator-1", encodeUpserts(rules), TestCluster.createGrant("analyst", TokenRole.ANALYST));
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("analyst").build());

        assertThat(cluster.await(large).getFailure().getCode()).isEqualTo("UNAUTHENTICATED");
    }

    @Test
    void waitsLongerForWorkersToIndexFewRulesWithLongLists() {
        CompletableFuture<CatalogResponse> large = commitWithoutIndexing();

        cluster.scheduler.runFor(Duration.ofMillis(9_500));

        assertThat(large).isNotDone();
        assertThat(cluster.await(large).getVersion()).isEqualTo(2);
    }

    @Test
    void banDoesNotShortenTheWaitForWorkersToIndexALargeChange() {
        CompletableFuture<CatalogResponse> large = commitWithoutIndexing(createRules("rule", 50_000));
        CompletableFuture<CatalogResponse> ban = startChange(TestCluster.createUpsert("ban"));

        // The ban's own timeout of 10 s passes, and the large change's of 15 s does not.
        cluster.scheduler.runFor(Duration.ofSeconds(12));

        assertThat(ban).isCompletedWithValueMatching(response -> response.getVersion() == 2);
        assertThat(cluster.pin("coordinator-0").ruleVersion()).isEqualTo(2);
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(large).isCompletedWithValueMatching(response -> response.getVersion() == 3);
    }

    @Test
    void banDoesNotWaitForWorkersToIndexALargeChange() {
        var _ = commitWithoutIndexing();

        Duration latency = cluster.measure(() -> cluster.upsert("ban"));

        assertThat(latency).isLessThan(Duration.ofMillis(20));
    }

    private CompletableFuture<CatalogResponse> commitWithoutIndexing() {
        return commitWithoutIndexing(IntStream.range(0, 10)
                .mapToObj(index -> createList("list" + index))
                .toList());
    }

    private CompletableFuture<CatalogResponse> commitWithoutIndexing(List<Rule> upserts) {
        cluster.compilationNanos = 0;
        cluster.network.drop((_, receiver, envelope) ->
                receiver.equals("rule-0") && envelope.getCatalog().hasChunk());
        return startChange(encodeUpserts(upserts));
    }

    private CompletableFuture<CatalogResponse> startChange(CatalogRequest request) {
        CompletableFuture<CatalogResponse> response = cluster.startCall(request);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        return response;
    }

    private static CatalogRequest encodeUpserts(List<Rule> upserts) {
        return CatalogCodec.encodeChange(RuleChange.of(upserts, List.of()));
    }

    private static Rule createList(String id) {
        String[] keywords =
                IntStream.range(0, 10_000).mapToObj(index -> "word" + index).toArray(String[]::new);
        return new Rule(
                id, Action.BLOCK, "", Conditions.builder().keyword(keywords).build());
    }
}
