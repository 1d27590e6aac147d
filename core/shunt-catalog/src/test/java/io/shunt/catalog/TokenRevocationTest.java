package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.testkit.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TokenRevocationTest {
    private static final TokenGrant ALICE = TestCluster.createGrant("alice", TokenRole.ANALYST, TokenRole.OPERATOR);
    private static final TokenGrant BOB = TestCluster.createGrant("bob", TokenRole.OPERATOR);

    private final TestCluster cluster = new TestCluster(3, 1);
    private Cancellable partition;

    @BeforeEach
    void createToken() {
        cluster.await(startCall(TestCluster.createUpsert("ivory").toBuilder()));
    }

    @Test
    void acknowledgesNewTokenWhenEveryCoordinatorKnowsIt() {
        assertThat(getLease().isTokenKnown(ALICE.getTokenHash())).isTrue();
        assertThat(getLease().isTokenKnown(BOB.getTokenHash())).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void coordinatorThatIsReadyAfterALongOutageCanVerifyTokens(boolean restarts) {
        dropMessages(_ -> true);
        if (restarts) {
            cluster.restart("coordinator-1");
        }
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        CatalogClient client = cluster.clientById.get("coordinator-1");
        assertThat(client.getUnreadyReason()).isNotNull();

        partition.cancel();
        for (int millis = 0; millis < 2_000 && client.getUnreadyReason() != null; millis++) {
            cluster.scheduler.runFor(Duration.ofMillis(1));
        }

        assertThat(client.getUnreadyReason()).isNull();
        cluster.scheduler.runFor(Duration.ofMillis(restarts ? 0 : 5));
        assertThat(getLease().isValid()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"800, true", "1100, true", "1100, false"})
    void leaseOfASlowFirstRoundIsRenewedBeforeItExpires(long delayMillis, boolean requestsPin) {
        Cancellable delay = cluster.network.hold((_, receiverId, envelope) ->
                receiverId.equals("coordinator-1") && envelope.getCatalog().hasPinReply());
        cluster.restart("coordinator-1");
        cluster.scheduler.runFor(Duration.ofMillis(1));
        if (requestsPin) {
            cluster.clientById.get("coordinator-1").requestPin(_ -> {});
        }
        cluster.scheduler.runFor(Duration.ofMillis(delayMillis));

        delay.cancel();

        for (int step = 0; step < 200; step++) {
            cluster.scheduler.runFor(Duration.ofMillis(10));
            assertThat(getLease().isValid()).as("step=%d", step).isTrue();
        }
    }

    @Test
    void leaseOnASlowClockEndsBeforeTheWaitOnAFastClock() {
        Topology topology = cluster.pin("coordinator-1").topology();
        var clock = new SimulatedEventLoop(cluster.scheduler);
        var lease = new TokenLease(clock);
        lease.renew(topology, clock.nanoTime());

        // Linux slews each of the two clocks by up to 10%.
        cluster.scheduler.runFor(Duration.ofNanos(TokenLease.EXPIRY_WAIT_NANOS * 9 / 11));

        assertThat(lease.isValid()).isFalse();
    }

    @Test
    void idleCoordinatorKeepsItsLease() {
        for (int step = 0; step < 500; step++) {
            if (step % 130 == 0) {
                cluster.pin("coordinator-1");
            }
            cluster.scheduler.runFor(Duration.ofMillis(10));
            assertThat(getLease().isValid()).isTrue();
        }
    }

    @Test
    void restartedCoordinatorVerifiesNoTokenWithoutMajority() {
        dropMessages(CatalogMessage::hasPinRequest);
        cluster.restart("coordinator-1");
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        for (TokenGrant grant : List.of(TestCluster.ADMIN, ALICE)) {
            assertThatThrownBy(() -> getLease().isTokenKnown(grant.getTokenHash()))
                    .hasMessageContaining("no majority");
        }
    }

    @Test
    void refusesRequestsThatPartitionedCoordinatorAcceptedAfterRevocation() {
        dropMessages(CatalogMessage::hasPinRequest);
        revokeToken();
        assertThat(getLease().isValid()).isFalse();

        assertRefusedAfterHealing(List.of(
                startCall(TestCluster.createUpsert("late").toBuilder()),
                startCall(CatalogRequest.newBuilder().setCreateToken(BOB)),
                startCall(CatalogRequest.newBuilder().setGetRules(GetRules.getDefaultInstance()))));
    }

    @Test
    void refusesChangeThatWasPinnedBeforeRevocationAndArrivesAfterIt() {
        dropMessages(CatalogMessage::hasForwardedRequest);
        var responses = List.of(
                startCall(TestCluster.createUpsert("late").toBuilder()),
                startCall(CatalogRequest.newBuilder().setCreateToken(BOB)));
        cluster.scheduler.runFor(Duration.ofMillis(50));
        revokeToken();

        assertRefusedAfterHealing(responses);
    }

    private void assertRefusedAfterHealing(List<CompletableFuture<CatalogResponse>> responses) {
        cluster.scheduler.runFor(Duration.ofMillis(200));
        partition.cancel();

        assertThat(responses)
                .map(response -> cluster.await(response).getFailure().getCode())
                .containsOnly("UNAUTHENTICATED");
        Pin pin = cluster.pin("coordinator-0");
        assertThat(pin.ruleVersion()).isOne();
        assertThat(pin.topology().getState().getTokensList()).containsExactly(TestCluster.ADMIN);
    }

    private CompletableFuture<CatalogResponse> startCall(CatalogRequest.Builder request) {
        return cluster.startCall("coordinator-1", request.build(), ALICE);
    }

    private void revokeToken() {
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("alice").build());
    }

    private void dropMessages(Predicate<CatalogMessage> isDropped) {
        partition = cluster.network.drop(
                (senderId, _, envelope) -> senderId.equals("coordinator-1") && isDropped.test(envelope.getCatalog()));
    }

    private TokenLease getLease() {
        return cluster.clientById.get("coordinator-1").getTokenLease();
    }
}
