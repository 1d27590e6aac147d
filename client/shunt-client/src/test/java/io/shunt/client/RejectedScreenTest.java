package io.shunt.client;

import static io.shunt.client.TestCluster.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A rejection promises that no attempt has stored a scan. */
class RejectedScreenTest {
    private final TestCluster cluster = new TestCluster(6);

    @ParameterizedTest
    @EnumSource(names = {"OVERLOADED", "LIMIT_EXCEEDED", "NO_RULE_VERSION", "CATALOG_UNAVAILABLE"})
    void reportsNoRejectionAfterAFailover(ErrorCode code) {
        cluster.setHandler(exchange -> exchange.fail(code));
        cluster.get(0).handler = _ -> {};
        var screen = cluster.screen(0);
        cluster.runFor(2);
        cluster.get(0).node.crash();

        assertThat(awaitErrorCode(screen)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @ParameterizedTest
    @EnumSource(names = {"LIMIT_EXCEEDED", "NO_RULE_VERSION"})
    void reportsNoRejectionOfAHedgeWhileTheFirstAttemptIsUnanswered(ErrorCode code) {
        cluster.setHandler(exchange -> exchange.fail(code));
        cluster.get(0).handler = _ -> {};

        assertThat(awaitErrorCode(cluster.screen(0))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void reportsNoOverloadAfterAnAttemptThatWasShedAfterItsWrite() {
        cluster.setHandler(exchange -> exchange.fail(ErrorCode.OVERLOADED));
        cluster.get(0).handler = exchange -> exchange.fail(ErrorCode.DEADLINE_EXCEEDED);

        assertThat(awaitErrorCode(cluster.screen(0))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @ParameterizedTest
    @EnumSource(names = {"OVERLOADED", "LIMIT_EXCEEDED", "NO_RULE_VERSION", "UNAUTHENTICATED"})
    void reportsTheRejectionOfEveryAttempt(ErrorCode code) {
        cluster.setHandler(exchange -> exchange.fail(code));
        cluster.get(0).handler = exchange -> exchange.runAfter(50, () -> exchange.fail(code));

        assertThat(awaitErrorCode(cluster.screen(0))).isEqualTo(code);
        assertThat(cluster.exchanges).hasSizeGreaterThan(1);
    }

    @Test
    void reportsInvalidInputWithoutWaitingForAnotherAttempt() {
        cluster.setHandler(exchange -> exchange.fail(ErrorCode.INVALID_ARGUMENT));
        cluster.get(0).handler = _ -> {};
        var screen = cluster.screen(0);

        assertThat(cluster.waitFor(screen)).isEqualTo(30);
        assertThat(getErrorCode(screen)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }

    @ParameterizedTest
    @CsvSource({"false, OUTCOME_UNKNOWN", "true, INVALID_ARGUMENT"})
    void reportsAnUnknownStationOnlyIfEveryAttemptDoes(boolean answersFirstAttempt, ErrorCode expectedCode) {
        Response.Builder refusal = Response.newBuilder()
                .setFailure(Failures.create(ErrorCode.INVALID_ARGUMENT, "unknown station").toBuilder()
                        .setNamesUnknownStation(true));
        cluster.setHandler(exchange -> exchange.respond(refusal));
        cluster.get(0).handler = exchange -> {
            if (answersFirstAttempt) {
                exchange.runAfter(50, () -> exchange.respond(refusal));
            }
        };

        assertThat(awaitErrorCode(cluster.screen(0))).isEqualTo(expectedCode);
        assertThat(cluster.exchanges).hasSizeGreaterThan(1);
    }

    @Test
    void reportsAnOversizedResponseAsARejectionOnlyForASweep() {
        cluster.setHandler(exchange -> exchange.respond(Response.newBuilder()
                .setFailure(Failures.create(ErrorCode.LIMIT_EXCEEDED, "oversized").toBuilder()
                        .setReplacesResponse(true))));

        assertThat(awaitErrorCode(cluster.screen(0))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(awaitErrorCode(cluster.sweep())).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void reportsNoRejectionOfAStoreThatALargerCoordinatorMayHaveWritten() {
        cluster.setHandler(exchange -> exchange.fail(ErrorCode.LIMIT_EXCEEDED));
        cluster.get(0).handler = _ -> {};

        assertThat(awaitErrorCode(cluster.client.store(List.of(TestCluster.createScan(0)), Duration.ofSeconds(5))))
                .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    private ErrorCode awaitErrorCode(CompletableFuture<?> call) {
        cluster.waitFor(call);
        return getErrorCode(call);
    }
}
