package io.shunt.client;

import static io.shunt.client.TestCluster.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.client.ScriptedCoordinator.Exchange;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One coordinator's refusal does not end the resending of a screen's scans. */
class ResendRefusalTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final TestCluster cluster = new TestCluster(2);

    @Test
    void storesElsewhereWhatOneCoordinatorsClockRefuses() {
        cluster.get(0).handler = ResendRefusalTest::refuseWrite;

        var future = cluster.screen(0);
        cluster.waitFor(future);

        assertThat(cluster.get(0).exchanges).hasSize(1);
        assertThat(future.resultNow().stored()).isTrue();
    }

    @Test
    void resendsTheValidScansOfAScreenWhateverTheOthersTimes() {
        cluster.get(0).handler = Exchange::answerUnstored;

        var future = cluster.screen(0);
        cluster.runFor(1_000);

        assertThat(future.resultNow().storeOutcome()).isCompleted();
        assertThat(cluster.exchanges.getLast().request.getStore().getSkipsScansOutsideRetention())
                .isTrue();
    }

    @Test
    void endsOnceEveryCoordinatorHasRefused() {
        cluster.setHandler(ResendRefusalTest::refuseWrite);

        var future = cluster.screen(0);
        cluster.waitFor(future);

        assertThat(getErrorCode(future.resultNow().storeOutcome())).isEqualTo(ErrorCode.OUTSIDE_RETENTION);
        assertThat(cluster.exchanges).map(Exchange::getCoordinator).containsExactlyElementsOf(cluster.coordinators);
    }

    @ParameterizedTest
    @ValueSource(strings = {"store", "resend"})
    void newClientTakesNoSingleCoordinatorsWordForATime(String kind) {
        cluster.get(0).handler = ResendRefusalTest::refuseWrite;
        SimulatedNode node = cluster.network.addClient("new", ByteString.copyFromUtf8("token"));
        ClientEngine engine = ClientEngine.createForCluster(
                node.getLoop(), node, node.getContext().metrics(), List.of("host-0:1"));
        var client = new ShuntClient(engine);
        node.start(engine);
        List<Scan> scans = List.of(TestCluster.createScan(0));

        var future = kind.equals("store") ? client.store(scans, TIMEOUT) : client.resend(scans, TIMEOUT);
        cluster.waitFor(future);

        assertThat(cluster.get(0).exchanges).isNotEmpty();
        assertThat(future).isCompleted();
    }

    @ParameterizedTest
    @EnumSource(ErrorCode.class)
    void resendReportsOnlyAnExpiryAsPermanent(ErrorCode code) {
        for (boolean isTemporary : List.of(false, true)) {
            cluster.setHandler(exchange -> exchange.respond(Response.newBuilder()
                    .setFailure(Failures.create(code, "refused").toBuilder().setIsTemporary(isTemporary))));

            var future = cluster.client.resend(List.of(TestCluster.createScan(0)), TIMEOUT);
            cluster.waitFor(future);

            assertThat(getErrorCode(future))
                    .isEqualTo(code == ErrorCode.OUTSIDE_RETENTION && !isTemporary ? code : ErrorCode.OUTCOME_UNKNOWN);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void resendIsNotRefusedForGoodWhileOneCoordinatorFindsItsScanAhead(int index) {
        cluster.setHandler(ResendRefusalTest::refuseWrite);
        cluster.get(index).handler = exchange -> exchange.respond(Response.newBuilder()
                .setFailure(Failures.create(ErrorCode.OUTSIDE_RETENTION, "ahead").toBuilder()
                        .setIsTemporary(true)));

        var future = cluster.client.resend(List.of(TestCluster.createScan(0)), TIMEOUT);
        cluster.waitFor(future);

        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @ParameterizedTest
    @CsvSource({"0, OUTSIDE_RETENTION", "7200, OUTCOME_UNKNOWN", "-172800, OUTCOME_UNKNOWN"})
    void soleCoordinatorsRefusalIsPermanentOnlyIfTheClientsClockAgrees(long leadSeconds, ErrorCode expectedCode) {
        var smallCluster = new TestCluster(1);
        smallCluster.setHandler(exchange -> exchange.respond(Response.newBuilder()
                .setFailure(Failures.create(ErrorCode.OUTSIDE_RETENTION, "expired").toBuilder()
                        .setWallTimeMillis(smallCluster.clientNode.getLoop().wallTimeMillis() + 1_000 * leadSeconds))));

        var future = smallCluster.client.resend(List.of(TestCluster.createScan(0)), TIMEOUT);
        smallCluster.waitFor(future);

        assertThat(getErrorCode(future)).isEqualTo(expectedCode);
    }

    @Test
    void storeDoesNotWaitForTheRefusalOfAPausedCoordinator() {
        cluster.setHandler(ResendRefusalTest::refuseWrite);
        cluster.get(1).node.getLoop().pause();

        var future = cluster.client.store(List.of(TestCluster.createScan(0)), TIMEOUT);

        assertThat(cluster.waitFor(future)).isLessThan(1_500);
        // The paused coordinator has the request, and may store its scans when it resumes.
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void storeNeverReportsTheRangeOfTheClockThatIsAhead(int wrongIndex) {
        for (int index = 0; index < 2; index++) {
            Failure refusal =
                    Failures.create(ErrorCode.OUTSIDE_RETENTION, index == wrongIndex ? "ahead" : "correct").toBuilder()
                            .setWallTimeMillis(index == wrongIndex ? 7_201_000 : 1_000)
                            .build();
            cluster.get(index).handler =
                    exchange -> exchange.respond(Response.newBuilder().setFailure(refusal));
        }

        var future = cluster.client.store(List.of(TestCluster.createScan(0)), TIMEOUT);
        cluster.waitFor(future);

        assertThat(future.exceptionNow()).hasMessage("correct");
    }

    @Test
    void takesOneFailedHandshakeDuringAnOutageForUnavailability() {
        cluster.setHandler(Exchange::answerUnstored);
        var answered = cluster.screen(0);
        cluster.waitFor(answered);
        cluster.network.drop((_, _, _) -> true);
        cluster.runFor(20);
        Peer seed = cluster.clientNode.getPeer("host-0:1");
        Response.Builder refusal =
                Response.newBuilder().setFailure(Failures.create(ErrorCode.UNAUTHENTICATED, "expired certificate"));
        cluster.engine.onMessage(
                seed,
                Envelope.newBuilder()
                        .setClient(ClientMessage.newBuilder().setResponse(refusal))
                        .build(),
                0);
        cluster.engine.onDisconnect(seed);
        cluster.engine.onDisconnect(cluster.clientNode.getPeer("coordinator-1"));

        var refused = cluster.screen(0);
        cluster.runFor(60_000);

        assertThat(getErrorCode(refused)).isEqualTo(ErrorCode.CATALOG_UNAVAILABLE);
        assertThat(refused.exceptionNow()).hasMessageContaining("expired certificate");
        assertThat(answered.resultNow().storeOutcome()).isNotDone();
    }

    @Test
    void reportsAnExpiredTokenAfterAReconnect() {
        cluster.setHandler(Exchange::answerUnstored);
        var answered = cluster.screen(0);
        cluster.waitFor(answered);
        cluster.network.drop((_, _, _) -> true);
        cluster.runFor(20);
        TokenGrant grant =
                TokenGrant.newBuilder().setName("belt").setExpiresAtMillis(1).build();
        var expiry = (ShuntException) catchThrowable(() -> Tokens.checkNotExpired(grant, cluster.clientNode.getLoop()));
        Envelope refusal = Envelope.newBuilder()
                .setClient(ClientMessage.newBuilder()
                        .setResponse(Response.newBuilder().setFailure(Failures.fromException(expiry))))
                .build();
        for (String peerId : List.of("host-0:1", "coordinator-1")) {
            cluster.engine.onMessage(cluster.clientNode.getPeer(peerId), refusal, 0);
            cluster.engine.onDisconnect(cluster.clientNode.getPeer(peerId));
        }

        var refused = cluster.screen(0);
        cluster.runFor(60_000);

        assertThat(getErrorCode(refused)).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(answered.resultNow().storeOutcome()).isCompletedExceptionally();
    }

    static void refuseWrite(Exchange exchange) {
        if (exchange.request.hasScreen()) {
            exchange.respond(Response.newBuilder()
                    .setResult(exchange.createSummary()
                            .setStoreFailure(Failures.create(ErrorCode.OUTSIDE_RETENTION, "ahead"))));
        } else {
            exchange.fail(ErrorCode.OUTSIDE_RETENTION);
        }
    }
}
