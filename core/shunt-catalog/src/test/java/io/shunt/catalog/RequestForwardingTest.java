package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createRules;
import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.catalog.distribution.BlobTransfers;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ChunkRequest;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.GetDelta;
import io.shunt.protocol.wire.GetRules;
import io.shunt.testkit.SimulatedEventLoop;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestForwardingTest {
    private final TestCluster cluster = new TestCluster(3, 1);
    private boolean areReadsAbandoned;

    /** The follower that comes next in order may be unable to lead. */
    @Test
    void everyFollowerHearsOfAnUnreachableLeader() {
        Set<String> informedIds = new HashSet<>();
        cluster.network.drop((sender, receiver, envelope) -> {
            if (!envelope.getCatalog()
                    .getForwardedRequest()
                    .getUnreachableLeaderId()
                    .isEmpty()) {
                informedIds.add(receiver);
            }
            return sender.equals("coordinator-0") && receiver.equals("catalog-0");
        });

        cluster.call(TestCluster.createUpsert("ivory"));

        assertThat(informedIds).contains("catalog-1", "catalog-2");
    }

    /** The link carries 250 kbit/s, and then has no limit. */
    @Test
    void chunksBetweenReplicasFollowTheSpeedOfTheLink() {
        SimulatedEventLoop loop = cluster.getLoop("catalog-1");
        BlobTransfers sender = BlobTransfers.createWithoutRetries(loop);
        BlobTransfers receiver = BlobTransfers.createWithoutRetries(loop);
        List<Integer> chunkSizes = new ArrayList<>();
        AtomicInteger nanosPerByte = new AtomicInteger(32_000);
        Peer link = (Peer) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Peer.class}, (self, method, arguments) -> {
                    if (method.getName().equals("send")) {
                        CatalogMessage message = ((Envelope) arguments[0]).getCatalog();
                        int byteCount = message.getChunk().getData().size();
                        if (message.hasChunk()) {
                            chunkSizes.add(byteCount);
                        }
                        loop.schedule(
                                (long) byteCount * nanosPerByte.get(),
                                () -> (message.hasChunk() ? receiver : sender).onMessage((Peer) self, message));
                    }
                    return method.getName().equals("hashCode") ? (Object) 0 : true;
                });
        ByteString content = ByteString.copyFrom(new byte[500_000]);
        CompletableFuture<ByteString> download = new CompletableFuture<>();
        loop.execute(() ->
                receiver.download(link, sender.offer(1, content), download::complete, () -> download.cancel(false)));

        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(chunkSizes).isNotEmpty().allMatch(size -> size < 5_000);
        nanosPerByte.set(0);

        assertThat(cluster.await(download)).isEqualTo(content);
        assertThat(chunkSizes).contains(64 << 10);
    }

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
    void burstOfReadsDelaysNoChangeAndEndsWithItsCallers() {
        cluster.upsert("first");
        cluster.evaluationNanos = Duration.ofMillis(200).toNanos();
        List<CatalogResponse> responses = startDeltaReads("coordinator-0", 256, Duration.ofSeconds(2));
        cluster.scheduler.runFor(Duration.ofMillis(100));

        assertThat(cluster.measure(() -> cluster.upsert("urgent"))).isLessThan(Duration.ofMillis(1_500));

        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(responses)
                .hasSize(256)
                .map(response -> response.getFailure().getCode())
                .containsOnly("", "DEADLINE_EXCEEDED");
        AtomicInteger replyCount = new AtomicInteger();
        cluster.network.observe(
                (_, _, envelope) -> replyCount.addAndGet(envelope.getCatalog().hasForwardedReply() ? 1 : 0));
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(replyCount).hasValue(0);
    }

    @Test
    void endsTheReadsOfAbandonedQueriesBeforeTheirDeadline() {
        cluster.upsert("first");
        cluster.evaluationNanos = Duration.ofSeconds(1).toNanos();
        List<CatalogResponse> responses = startDeltaReads("coordinator-0", 20, Duration.ofSeconds(60));
        cluster.scheduler.runFor(Duration.ofMillis(50));

        areReadsAbandoned = true;
        cluster.scheduler.runFor(Duration.ofMillis(100));

        assertThat(responses).hasSize(20);
    }

    @Test
    void reportsOverloadWhenTheRunningReplicasHaveNoCapacityForARead() {
        TestCluster single = new TestCluster(1, 0);
        single.upsert("first");
        single.evaluationNanos = Duration.ofSeconds(10).toNanos();
        CatalogRequest read = CatalogRequest.newBuilder()
                .setGetRules(GetRules.getDefaultInstance())
                .build();
        var _ = Stream.generate(() -> single.startCall("coordinator-1", read, TestCluster.ADMIN))
                .limit(256)
                .toList();
        single.scheduler.runFor(Duration.ofMillis(100));

        single.assertRefused(read, ErrorCode.OVERLOADED, "other reads");
    }

    @Test
    void withdrawsIdleOffersPastTheLimitOfBytes() {
        BlobTransfers blobs = new BlobTransfers(cluster.getLoop("catalog-0"), 25_000);
        ByteString shared = ByteString.copyFrom(new byte[10_000]);
        List<ByteString> contents =
                List.of(ByteString.copyFrom(new byte[10_000]), shared, shared, ByteString.copyFrom(new byte[10_000]));
        IntStream.range(0, 4).forEach(id -> blobs.offer(id, contents.get(id)));
        List<Long> servedIds = new ArrayList<>();
        cluster.network.observe((_, _, envelope) -> {
            if (envelope.getCatalog().hasChunk()) {
                servedIds.add(envelope.getCatalog().getChunk().getBlobId());
            }
        });

        cluster.getLoop("catalog-0")
                .execute(() -> IntStream.range(0, 4)
                        .forEach(id -> blobs.onMessage(
                                cluster.nodeById.get("catalog-0").getPeer("rule-0"),
                                CatalogMessage.newBuilder()
                                        .setChunkRequest(
                                                ChunkRequest.newBuilder().setBlobId(id))
                                        .build())));
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(servedIds).containsExactly(1L, 2L, 3L);
    }

    /** Returns a live list of the responses. */
    private List<CatalogResponse> startDeltaReads(String coordinatorId, int readCount, Duration timeout) {
        CatalogRequest read = CatalogRequest.newBuilder()
                .setGetDelta(
                        GetDelta.newBuilder().setFromVersion(1).setToVersion(1).setMaxBytes(Limits.MAX_REQUEST_BYTES))
                .build();
        List<CatalogResponse> responses = new ArrayList<>();
        for (int index = 0; index < readCount; index++) {
            cluster.getLoop(coordinatorId)
                    .execute(() -> cluster.clientById
                            .get(coordinatorId)
                            .readDelta(read, timeout.toNanos(), () -> areReadsAbandoned, responses::add));
        }
        return responses;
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
