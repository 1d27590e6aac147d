package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.Pin;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetRules;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinator 0 sends the changes, and coordinator 1 requests the handovers. */
class VersionHandoverTest {
    private final TestCluster cluster = new TestCluster(3, 0);

    @BeforeEach
    void createFirstVersion() {
        cluster.upsert("first");
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog-0", "catalog-1", "catalog-2"})
    void pinsPreviousVersionAndAcknowledgesOnlyWhenHandoverEnds(String leaderId) {
        cluster.log.setLeader(leaderId);
        requestHandover(200);
        CompletableFuture<CatalogResponse> response = activate(createUpsert("second"), 2);
        Pin.Successor successor = pin().successor();
        runFor(190);

        assertThat(successor.ruleVersion()).isEqualTo(2);
        assertThat(pin().ruleVersion()).isEqualTo(1);
        assertThat(cluster.getRules(GetRules.newBuilder()).version()).isEqualTo(1);
        assertThat(response).isNotDone();

        assertThat(cluster.measure(() -> cluster.await(response))).isLessThan(Duration.ofMillis(10));
        assertThat(pin())
                .extracting(Pin::ruleVersion, Pin::contentHash, Pin::successor)
                .containsExactly(2L, successor.contentHash(), null);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "200, 0, 200", "60000, 0, 2000", "200, 1100, 0"})
    void handoverLastsAsRecentlyRequestedUpToItsLimit(long requestedMillis, long idleMillis, long expectedMillis) {
        cluster.upsert("second");
        requestHandover(requestedMillis);
        runFor(idleMillis);

        assertThat(cluster.measure(() -> cluster.upsert("third")).toMillis())
                .isBetween(expectedMillis, expectedMillis + 10);
    }

    @Test
    void endsWhenNoCoordinatorRunsASweepOnAnEarlierVersion() {
        var sweepVersion = new AtomicLong(1);
        monitorSweeps(sweepVersion);
        requestHandover(250);
        CompletableFuture<CatalogResponse> response = activate(createUpsert("second"), 2);
        runFor(100);
        assertThat(pin().ruleVersion()).isEqualTo(1);
        assertThat(response).isNotDone();

        sweepVersion.set(2);

        assertThat(cluster.measure(() -> cluster.await(response))).isLessThan(Duration.ofMillis(10));
        assertThat(pin().ruleVersion()).isEqualTo(2);
    }

    @Test
    void consentToOneSuccessorDoesNotEndHandoverToTheNext() {
        monitorSweeps(new AtomicLong(2));
        requestHandover(250);
        Cancellable delay =
                cluster.network.hold((_, _, envelope) -> envelope.getCatalog().hasHandoverConsent());
        var _ = activate(createUpsert("second"), 2);
        var _ = activate(createUpsert("third"), 3);

        delay.cancel();
        runFor(50);

        assertThat(pin().ruleVersion()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"false, 200", "true, 0"})
    void waitsForPausedCoordinatorButNotForCrashedOne(boolean isCrashed, long expectedMillis) {
        monitorSweeps(new AtomicLong(2));
        requestHandover(200);
        if (isCrashed) {
            cluster.nodeById.get("coordinator-1").crash();
        } else {
            cluster.getLoop("coordinator-1").pause();
        }

        assertThat(cluster.measure(() -> cluster.upsert("second")).toMillis())
                .isBetween(expectedMillis, expectedMillis + 10);
    }

    @Test
    void endsWhenTheLastAwaitedCoordinatorCrashes() {
        monitorSweeps(new AtomicLong(1));
        requestHandover(250);
        CompletableFuture<CatalogResponse> response = activate(createUpsert("second"), 2);
        runFor(20);

        cluster.nodeById.get("coordinator-1").crash();

        assertThat(cluster.measure(() -> cluster.await(response))).isLessThan(Duration.ofMillis(10));
    }

    @Test
    void consentingCoordinatorKnowsSuccessorThatItsMajorityLacks() {
        requestHandover(200);
        cluster.getLog(1).holdApply();
        cluster.getLog(2).holdApply();
        cluster.network.drop((sender, _, envelope) ->
                sender.equals("catalog-0") && envelope.getCatalog().hasPinReply());

        var _ = activate(createUpsert("second"), 2);

        assertThat(pin().successor().ruleVersion()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog-0", "catalog-1", "catalog-2"})
    void coordinatorSendsNextChangeToTheLeaderOfTheLastHandover(String leaderId) {
        cluster.log.setLeader(leaderId);
        requestHandover(50);
        cluster.upsert("second");
        Set<String> receiverIds = new HashSet<>();
        cluster.network.observe((_, receiver, envelope) -> {
            if (envelope.getCatalog().hasForwardedRequest()) {
                receiverIds.add(receiver);
            }
        });

        cluster.await(cluster.startCall("coordinator-1", createUpsert("third"), TestCluster.ADMIN));

        assertThat(receiverIds).containsExactly(leaderId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog-0", "catalog-1", "catalog-2"})
    void handoverLastsItsFullDurationAfterThePreviousOneEndedEarly(String silentReplicaId) {
        monitorSweeps(new AtomicLong(2));
        requestHandover(250);
        cluster.upsert("second");
        runFor(150);
        var _ = activate(createUpsert("third"), 3);
        runFor(200);
        cluster.network.partition(List.of("coordinator-1"), List.of(silentReplicaId));

        assertThat(pin().ruleVersion()).isEqualTo(2);
    }

    @Test
    void refusesInvalidChangeAtOnceWithoutEndingHandover() {
        requestHandover(2_000);
        var _ = activate(createUpsert("second"), 2);
        CatalogRequest invalid = createUpsert("third").toBuilder()
                .setPayload(ByteString.copyFromUtf8("invalid"))
                .build();

        CompletableFuture<CatalogResponse> response = cluster.startCall(invalid);
        runFor(50);

        assertThat(response)
                .isCompletedWithValueMatching(
                        refusal -> refusal.getFailure().getCode().equals("INVALID_ARGUMENT"));
        assertThat(cluster.pin("coordinator-0").ruleVersion()).isEqualTo(1);
    }

    @Test
    void reportsConflictOnlyWhenTheNewerVersionIsReadable() {
        requestHandover(200);
        var _ = activate(createUpsert("second"), 2);

        CatalogResponse response = cluster.await(cluster.startCall(
                TestCluster.editOptions(createUpsert("third"), options -> options.setBaseVersion(1))));

        assertThat(response.getFailure().getCode()).isEqualTo("VERSION_CONFLICT");
        assertThat(cluster.getRules(GetRules.newBuilder()).version()).isEqualTo(2);
    }

    @Test
    void limitsVersionsAheadOfThePinnedOne() {
        requestHandover(2_000);
        List<CompletableFuture<CatalogResponse>> responses = IntStream.range(0, 30)
                .mapToObj(index -> cluster.startCall(createUpsert("rule-" + index)))
                .toList();
        runFor(1_500);

        assertThat(cluster.readMetric(cluster.log.leaderId, "catalog_head_version"))
                .isEqualTo(17);
        assertThat(responses).extracting(cluster::await).noneMatch(CatalogResponse::hasFailure);
    }

    @Test
    void laterActivationDoesNotExtendHandover() {
        requestHandover(200);
        var _ = activate(createUpsert("second"), 2);
        runFor(150);
        var _ = activate(createUpsert("third"), 3);
        Pin pin = pin();
        runFor(50);

        assertThat(pin.ruleVersion()).isEqualTo(1);
        assertThat(pin.successor().ruleVersion()).isEqualTo(3);
        assertThat(pin().ruleVersion()).isEqualTo(3);
    }

    @Test
    void acknowledgedRetryIsInEveryLaterPinWhileOtherReplicasAreInHandover() {
        requestHandover(250);
        CatalogRequest change =
                TestCluster.editOptions(createUpsert("second"), options -> options.setIdempotencyKey("key"));
        var _ = activate(change, 2);
        cluster.restart("coordinator-0");
        cluster.restart("catalog-0");
        // The restarted leader has no handover, and the retry must end that of a follower.
        cluster.network.drop((sender, _, envelope) ->
                sender.equals("catalog-0") && envelope.getCatalog().hasPinReply());

        assertThat(cluster.measure(() -> cluster.callSuccessfully(change))).isLessThan(Duration.ofMillis(150));
        assertThat(pin().ruleVersion()).isEqualTo(2);
    }

    @Test
    void restartedReplicasHaveNoHandover() {
        requestHandover(200);
        var _ = activate(createUpsert("second"), 2);
        cluster.restart("catalog-1");
        cluster.restart("catalog-2");

        assertThat(cluster.measure(() -> assertThat(pin().ruleVersion()).isEqualTo(2)))
                .isLessThan(Duration.ofMillis(100));
    }

    @Test
    void pinsSuccessorWhenDueAfterTheOnlyReplicaThatAppliedItFreezes() {
        Pin.Successor successor = learnSuccessorFromLeaderOnly();
        freezeLeaderAndItsCaller();
        assertThat(pin().ruleVersion()).isEqualTo(1);

        runUntilDue(successor);

        assertThat(pin().ruleVersion()).isEqualTo(2);
        cluster.restart("coordinator-1");
        assertThat(pin().contentHash()).isEqualTo(successor.contentHash());
    }

    @Test
    void newerSuccessorFromLaggingReplicasDoesNotPostponeTheEarlierOne() {
        Pin.Successor successor = learnSuccessorFromLeaderOnly();
        var _ = activate(createUpsert("third"), 3);
        freezeLeaderAndItsCaller();
        runFor(100);
        cluster.getLog(1).releaseApply();
        cluster.getLog(2).releaseApply();
        runFor(5);
        assertThat(pin().successor().ruleVersion()).isEqualTo(3);

        runUntilDue(successor);

        assertThat(pin().ruleVersion()).isEqualTo(3);
    }

    private Pin.Successor learnSuccessorFromLeaderOnly() {
        requestHandover(200);
        cluster.getLog(1).holdApply();
        cluster.getLog(2).holdApply();
        var _ = activate(createUpsert("second"), 2);
        Cancellable partition = cluster.network.partition(List.of("coordinator-1"), List.of("catalog-2"));
        Pin.Successor successor = pin().successor();
        partition.cancel();
        assertThat(successor.ruleVersion()).isEqualTo(2);
        return successor;
    }

    private void freezeLeaderAndItsCaller() {
        cluster.getLoop("catalog-0").pause();
        cluster.getLoop("coordinator-0").pause();
    }

    /** Coordinator 0 runs no sweep, and coordinator 1 runs one on {@code sweepVersion}. */
    private void monitorSweeps(AtomicLong sweepVersion) {
        cluster.clientById.get("coordinator-0").setSweepMonitor(_ -> false);
        cluster.clientById.get("coordinator-1").setSweepMonitor(version -> sweepVersion.get() < version);
    }

    private void requestHandover(long millis) {
        cluster.handoverNanos = Duration.ofMillis(millis).toNanos();
        pin();
        runFor(5);
    }

    private CompletableFuture<CatalogResponse> activate(CatalogRequest change, long version) {
        CompletableFuture<CatalogResponse> response = cluster.startCall(change);
        cluster.runUntil(() -> cluster.readMetric(cluster.log.leaderId, "rule_version") == version);
        runFor(1);
        return response;
    }

    private Pin pin() {
        return cluster.pin("coordinator-1");
    }

    private void runUntilDue(Pin.Successor successor) {
        cluster.scheduler.runFor(Duration.ofNanos(successor.dueNanos() - cluster.scheduler.nanoTime()));
    }

    private void runFor(long millis) {
        cluster.scheduler.runFor(Duration.ofMillis(millis));
    }
}
