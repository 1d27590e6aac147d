package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createRules;
import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetRules;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestForwardingTest {
    private final TestCluster cluster = new TestCluster(3, 1);

    @Test
    void secondLargeImportWaitsAtTheLeaderOrIsRefusedByTheSameCoordinator() {
        List<Rule> rules = IntStream.range(0, 8_500)
                .mapToObj(index -> new Rule(
                        "rule-" + index,
                        Action.BLOCK,
                        "x".repeat(4_000),
                        Conditions.builder().origin("GB").build()))
                .toList();
        CatalogRequest change = CatalogCodec.encodeChange(RuleChange.of(rules, List.of()));
        assertThat((long) change.getPayload().size()).isGreaterThan(Limits.MAX_REQUEST_BYTES / 2);
        Cancellable delay = cluster.network.hold((_, _, envelope) -> RuleSubscription.getCarriedVersion(envelope) > 0);
        CompletableFuture<CatalogResponse> first = cluster.startCall(change);
        cluster.runUntil(() -> cluster.readMetric("catalog-0", "catalog_head_version") == 1);

        CompletableFuture<CatalogResponse> second = cluster.startCall("coordinator-1", change, TestCluster.ADMIN);
        cluster.assertRefused(change, ErrorCode.OVERLOADED, "the request was not sent");
        cluster.scheduler.runFor(Duration.ofSeconds(6));
        assertThat(second).isNotDone();
        delay.cancel();

        assertThat(cluster.await(first).getVersion()).isEqualTo(1);
        assertThat(cluster.await(second).getVersion()).isEqualTo(2);
    }

    @Test
    void followsFirstRedirectWithoutDelay() {
        for (String leaderId : List.of("catalog-1", "catalog-2")) {
            cluster.log.setLeader(leaderId);
            cluster.scheduler.runFor(Duration.ofMillis(10));

            assertThat(cluster.measure(() -> cluster.upsert(leaderId))).isLessThan(Duration.ofMillis(10));
        }
    }

    @Test
    void leavesAStoppedLeaderAfterOneUnansweredPoll() {
        cluster.upsert("first");
        cluster.nodeById.get("catalog-0").crash();
        cluster.log.setLeader("catalog-2");
        cluster.scheduler.runFor(Duration.ofMillis(10));

        assertThat(cluster.measure(() -> cluster.upsert("second"))).isLessThan(Duration.ofMillis(50));
    }

    @Test
    void readsFromAnotherReplicaAfterOneWasSilent() {
        cluster.upsert("first");
        cluster.nodeById.get("catalog-0").crash();
        cluster.getRules(GetRules.newBuilder());

        assertThat(cluster.measure(() -> cluster.getRules(GetRules.newBuilder())))
                .isLessThan(Duration.ofMillis(10));
    }

    @Test
    void boundsTheBytesThatConcurrentReadsHoldOnACoordinator() {
        cluster.change(
                IntStream.range(0, 1_000)
                        .mapToObj(index -> new Rule(
                                "rule-" + index,
                                Action.BLOCK,
                                "x".repeat(4_000),
                                Conditions.builder().origin("GB").build()))
                        .toList(),
                List.of());
        CatalogRequest read = CatalogRequest.newBuilder()
                .setGetRules(GetRules.getDefaultInstance())
                .build();

        Cancellable loss =
                cluster.network.drop((_, _, envelope) -> envelope.getCatalog().hasChunk());
        List<CompletableFuture<CatalogResponse>> responses =
                Stream.generate(() -> cluster.startCall(read)).limit(100).toList();
        cluster.scheduler.runFor(Duration.ofMillis(200));
        loss.cancel();

        assertThat(responses.stream()
                        .map(response -> cluster.await(response).getFailure().getCode())
                        .distinct())
                .containsExactlyInAnyOrder("", "OVERLOADED");
        assertThat(cluster.getRules(GetRules.newBuilder()).rules()).hasSize(1_000);
    }

    @Test
    void reportsUnknownOutcomeWhenNoReplicaLeads() {
        cluster.log.setLeader(null);

        assertThat(cluster.measure(
                        () -> cluster.assertRefused(createUpsert("first"), ErrorCode.OUTCOME_UNKNOWN, "may still")))
                .isLessThan(Duration.ofSeconds(4));
    }

    @Test
    void transfersLargeImportInBoundedMessagesOverLossyNetwork() {
        AtomicInteger maxMessageBytes = new AtomicInteger();
        cluster.network.observe(
                (_, _, envelope) -> maxMessageBytes.accumulateAndGet(envelope.getSerializedSize(), Math::max));
        cluster.network.setLossProbability(0.1);
        cluster.network.setDuplicationProbability(0.1);
        List<Rule> rules = createRules("rule-with-a-long-id-", 40_000);

        cluster.change(rules, List.of());

        assertThat(new HashSet<>(cluster.getRules(GetRules.newBuilder()).rules()).equals(new HashSet<>(rules)))
                .isTrue();
        assertThat(cluster.workerById.get("rule-0").getNewestVersion()).isEqualTo(1);
        assertThat(maxMessageBytes.get()).isLessThan(257 << 10);
    }
}
