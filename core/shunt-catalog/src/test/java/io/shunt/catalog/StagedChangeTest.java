package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createRule;
import static io.shunt.catalog.TestCluster.createRules;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.catalog.distribution.IndexCache;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.protocol.Pin;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.rules.MatchingVersion;
import io.shunt.rules.RuleIndex;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers take 3 s to index a large change, and each builds its own indexes. */
class StagedChangeTest {
    private static final List<Rule> LARGE_RULES = createRules("rule", 4_000);

    private TestCluster cluster;

    @BeforeEach
    void startCluster() {
        startCluster(1);
    }

    @Test
    void bansOvertakeALargeChangeWhichWorkersThenNeitherFetchNorIndexAgain() {
        CompletableFuture<CatalogResponse> large = startLargeChange();
        assertThat(cluster.measure(() -> cluster.upsert("ban"))).isLessThan(Duration.ofMillis(20));
        cluster.change(List.of(createRule("horn", "horn")), List.of("ivory"));
        var _ = cluster.network.drop((_, _, envelope) -> RuleSubscription.getCarriedVersion(envelope) > 0);

        assertThat(cluster.measure(() -> cluster.await(large))).isLessThan(Duration.ofMillis(2_100));

        assertThat(large.join().getVersion()).isEqualTo(4);
        assertWorkersMatch("ivory ban horn word7", "ban", "horn", "rule7");
    }

    @Test
    void changeWaitsPastItsTimeoutForWorkersThatAreStillIndexingAndDelaysNoBan() {
        cluster.stagingNanos = Duration.ofSeconds(25).toNanos();
        CompletableFuture<CatalogResponse> large = startLargeChange();
        cluster.scheduler.runFor(Duration.ofSeconds(19));

        assertThat(cluster.pin("coordinator-0").ruleVersion()).isEqualTo(1);
        assertThat(cluster.measure(() -> cluster.upsert("ban"))).isLessThan(Duration.ofMillis(20));

        assertThat(cluster.await(large).getVersion()).isEqualTo(3);
        assertWorkersMatch("ban word7", "ban", "rule7");
    }

    @Test
    void changeIsActivatedAlthoughNoWorkerEverFinishesItsIndex() {
        cluster.stagingNanos = Duration.ofHours(1).toNanos();
        var _ = startLargeChange();

        cluster.scheduler.runFor(Duration.ofMinutes(5));

        assertThat(cluster.pin("coordinator-0").ruleVersion()).isEqualTo(2);
    }

    @Test
    void changeIsStagedAgainIfAnotherHasTouchedItsRules() {
        CompletableFuture<CatalogResponse> large = startLargeChange();

        cluster.change(List.of(createRule("rule7", "horn")), List.of());

        assertThat(cluster.await(large).getVersion()).isEqualTo(3);
        assertWorkersMatch("horn word8", "rule8");
        assertWorkersMatch("word7", "rule7");
    }

    @Test
    void changeThatIsAlwaysTouchedIsCommittedWithoutStaging() {
        CompletableFuture<CatalogResponse> large = startLargeChange();

        for (int index = 0; index < 8; index++) {
            cluster.change(List.of(createRule("rule" + index, "horn")), List.of());
            cluster.scheduler.runFor(Duration.ofSeconds(1));
        }

        assertThat(large).isCompletedWithValueMatching(response -> !response.hasFailure());
    }

    @Test
    void workerThatIsStillIndexingAtTheCommitFinishesItsIndex() {
        Cancellable delay = cluster.network.hold((_, receiverId, envelope) ->
                receiverId.equals("rule-0") && RuleSubscription.getCarriedVersion(envelope) > 0);
        cluster.workerById
                .values()
                .forEach(worker -> worker.setLoadSource(() ->
                        WorkerLoad.newBuilder().setSpeed(1).setParallelism(1).build()));
        CompletableFuture<CatalogResponse> large = startLargeChange();
        cluster.scheduler.runFor(Duration.ofMillis(1_500));
        delay.cancel();
        cluster.upsert("ban");
        var _ = cluster.network.drop((_, _, envelope) -> RuleSubscription.getCarriedVersion(envelope) > 0);

        cluster.await(large);
        assertThat(cluster.workerById.get("rule-0").getNewestVersion()).isEqualTo(2);
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertWorkersMatch("ban word7", "ban", "rule7");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logEntryHasTheCompiledRulesOnlyForStragglers(boolean hasStraggler) {
        var _ = cluster.network.drop((_, receiverId, envelope) ->
                hasStraggler && receiverId.equals("rule-0") && RuleSubscription.getCarriedVersion(envelope) > 0);
        cluster.workerById
                .values()
                .forEach(worker -> worker.setLoadSource(() ->
                        WorkerLoad.newBuilder().setSpeed(1).setParallelism(1).build()));

        CatalogCommand command = CatalogCodec.parse(
                CatalogCommand.parser(),
                cluster.proposeWithoutCommit(CatalogCodec.encodeChange(RuleChange.of(LARGE_RULES, List.of()))));

        assertThat(command.hasStagedCommit()).isTrue();
        assertThat(command.hasCompiledDelta()).isEqualTo(hasStraggler);
    }

    @Test
    void newLeaderCommitsAChangeThatItsPredecessorStaged() {
        CompletableFuture<CatalogResponse> large = startLargeChange();

        cluster.nodeById.get("catalog-0").crash();
        cluster.log.setLeader("catalog-1");

        assertThat(cluster.await(large).getVersion()).isEqualTo(2);
        assertWorkersMatch("ivory word7", "ivory", "rule7");
    }

    @Test
    void leaderSharesTheSendingWithItsFollowers() {
        Set<String> senderIds = new HashSet<>();
        cluster.network.observe((senderId, receiverId, envelope) -> {
            if (receiverId.startsWith("rule") && envelope.getCatalog().hasChunk()) {
                senderIds.add(senderId);
            }
        });

        var _ = startLargeChange();

        assertThat(senderIds).hasSizeGreaterThan(1);
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, 12);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyHeldIndexHasTheRulesOfItsVersionUnderRandomChangesAndFaults(int seed) {
        startCluster(seed);
        cluster.stagingNanos = Duration.ofSeconds(1).toNanos();
        var random = new Random(seed);
        cluster.network.setLossProbability(0.02);
        cluster.network.setDuplicationProbability(0.05);
        cluster.network.setReordering(0.1, Duration.ofMillis(500));
        List<CompletableFuture<CatalogResponse>> responses = new ArrayList<>();
        for (int step = 0; step < 25; step++) {
            int firstIndex = random.nextInt(4) * 2_000;
            String keyword = "step" + step + "x";
            int ruleCount = random.nextInt(6) == 0 ? 3_000 : 1;
            List<Rule> upserts = IntStream.range(firstIndex, firstIndex + ruleCount)
                    .mapToObj(index -> createRule("rule" + index, keyword + index))
                    .toList();
            responses.add(cluster.startCall(CatalogCodec.encodeChange(RuleChange.of(upserts, List.of()))));
            switch (random.nextInt(12)) {
                case 0 -> cluster.restart("rule-" + random.nextInt(6));
                case 1 -> cluster.log.setLeader("catalog-" + random.nextInt(3));
                default -> {}
            }
            cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(1_500)));
        }
        cluster.network.setLossProbability(0);
        assertThat(responses).map(cluster::await).noneMatch(CatalogResponse::hasFailure);
        cluster.scheduler.runFor(Duration.ofSeconds(10));

        Pin pin = cluster.pin("coordinator-0");
        List<Rule> rules = cluster.getRules(GetRules.newBuilder()).rules();
        RuleIndex expected = RuleIndex.build(rules, List.of("risk"), MatchingVersion.fromNumber(pin.matchingVersion()));
        for (int step = 0; step < 25; step++) {
            String description = "step%1$dx0 step%1$dx2000 step%1$dx4000 step%1$dx6000 step%1$dx2999".formatted(step);
            assertWorkersMatch(description, matchScan(expected, description).toArray(String[]::new));
        }
    }

    private void startCluster(long seed) {
        cluster = new TestCluster(3, 6, seed);
        cluster.indexCache = IndexCache.NONE;
        cluster.stagingNanos = Duration.ofSeconds(3).toNanos();
        List.copyOf(cluster.workerById.keySet()).forEach(cluster::restart);
        cluster.upsert("ivory");
    }

    private CompletableFuture<CatalogResponse> startLargeChange() {
        CompletableFuture<CatalogResponse> response =
                cluster.startCall(CatalogCodec.encodeChange(RuleChange.of(LARGE_RULES, List.of())));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(response).isNotDone();
        return response;
    }

    private void assertWorkersMatch(String description, String... expectedIds) {
        Pin pin = cluster.pin("coordinator-0");
        assertThat(cluster.workerById.values())
                .allSatisfy(worker -> assertThat(
                                matchScan(worker.findMatcher(pin.ruleVersion(), pin.contentHash()), description))
                        .containsExactly(expectedIds));
    }

    private static List<String> matchScan(RowMatcher matcher, String description) {
        return matcher.match(
                        Scan.builder("intake-0", "1", Instant.EPOCH, "P1")
                                .description(description)
                                .build(),
                        new int[] {0})
                .ruleIds();
    }
}
