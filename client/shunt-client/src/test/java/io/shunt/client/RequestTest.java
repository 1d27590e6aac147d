package io.shunt.client;

import static io.shunt.client.TestCluster.createScan;
import static io.shunt.client.TestCluster.getErrorCode;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import io.shunt.client.ScriptedCoordinator.Exchange;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultPage;
import io.shunt.protocol.wire.RowVerdict;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTest {
    private static final RuleChange CHANGE = RuleChange.of(List.of(), List.of("ivory"));

    private final TestCluster cluster = new TestCluster(4);

    @Test
    void assemblesReorderedAndDuplicatedPagesOfOneExecution() {
        cluster.setHandler(exchange -> {
            long queryId = exchange.request.getId();
            sendPage(exchange, queryId, 1, createRow("b").addRuleIds("ivory"));
            sendPage(exchange, queryId, 1, createRow("b").addRuleIds("ivory"));
            sendPage(exchange, queryId + 1, 0, createRow("other"));
            exchange.respond(Response.newBuilder()
                    .setResult(exchange.createSummary()
                            .setPageCount(2)
                            .setResultId(queryId)
                            .setRowCount(3)
                            .setInspectCount(1)
                            .setBlockCount(1)
                            .addScorerNames("risk")
                            .addRows(createRow("c")
                                    .addRuleIds("arms")
                                    .setBlocked(true)
                                    .build()
                                    .toByteString())));
            exchange.runAfter(5, () -> sendPage(exchange, queryId, 0, createRow("a")));
        });
        var future = cluster.sweep();

        assertThat(cluster.waitFor(future)).isEqualTo(5);
        QueryResult result = future.resultNow();
        assertThat(result.rows()).extracting(ResultRow::parcel).containsExactly("a", "b", "c");
        assertThat(result.rows()).extracting(ResultRow::verdict).containsExactly(Verdict.values());
        assertThat(result.rows().getFirst().scores()).isEqualTo(Map.of("risk", 7));
        assertThat(result.verdictCounts()).isEqualTo(Map.of(Verdict.CLEAR, 1L, Verdict.INSPECT, 1L, Verdict.BLOCK, 1L));
    }

    @Test
    void timesOutWhenPageIsMissing() {
        cluster.setHandler(exchange -> exchange.respond(
                Response.newBuilder().setResult(exchange.createSummary().setPageCount(1))));
        var future = cluster.sweep();

        assertThat(cluster.waitFor(future)).isEqualTo(300);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
        cluster.runFor(1);
        assertThat(cluster.exchanges).allMatch(Exchange::isCancelled);
    }

    @Test
    void countsDeadlineFromTheGivenStart() {
        cluster.setHandler(_ -> {});
        cluster.runFor(100);
        var future = cluster.client.screen(
                new ScreenRequest(List.of(createScan(0)), Duration.ofMillis(150)),
                cluster.scheduler.nanoTime() - MILLISECONDS.toNanos(100));

        assertThat(cluster.waitFor(future)).isEqualTo(50);
        assertThat(cluster.exchanges.getFirst().request.getTimeoutMicros()).isEqualTo(50_000);
    }

    @Test
    void withholdsResultThatIsReadAfterTheDeadline() {
        var future = cluster.screen(0);
        cluster.runFor(1);
        cluster.clientNode.getLoop().pause();
        cluster.runAfter(200, cluster.clientNode.getLoop()::resume);

        cluster.waitFor(future);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
    }

    @Test
    void failsOnlyTheInvalidRequestAndDoesNotRetryIt() {
        cluster.setHandler(exchange -> {
            if (ScanCodec.decode(exchange.request.getScreen().getScans(0))
                    .station()
                    .equals("s99")) {
                exchange.fail(ErrorCode.INVALID_ARGUMENT);
            } else {
                exchange.answer();
            }
        });
        var invalid = cluster.screen(99);
        var valid = cluster.screen(0);

        cluster.waitFor(valid);
        assertThat(valid).isCompleted();
        assertThat(getErrorCode(invalid)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(cluster.exchanges).hasSize(2);
    }

    @Test
    void refusesRequestPastLimitWithoutSendingIt() {
        List<Scan> scans = Collections.nCopies(Limits.MAX_SCANS_PER_REQUEST + 1, createScan(0));

        assertThat(getErrorCode(cluster.client.store(scans, Duration.ofSeconds(1))))
                .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(cluster.client
                        .screen(new ScreenRequest(List.of(), Duration.ofSeconds(61)))
                        .exceptionNow())
                .hasMessage("deadline_ms=61000, expected more than 0 and at most 60000");
    }

    @Test
    void refusesASweepWithMoreFieldsThanAConnectionAccepts() {
        List<String> names =
                IntStream.range(0, 300_000).mapToObj(index -> "n" + index).toList();
        Conditions where =
                Conditions.builder().parcel(names.toArray(String[]::new)).build();
        Duration deadline = Duration.ofSeconds(1);

        for (SweepRequest request : List.of(
                new SweepRequest(Instant.EPOCH, Instant.EPOCH, null, where, true, deadline, false),
                new SweepRequest(Instant.EPOCH, Instant.EPOCH, names, null, true, deadline, false))) {
            assertThat(getErrorCode(cluster.client.sweep(request))).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        }
    }

    @Test
    void refusesARuleWithoutAnAction() {
        Rule rule = new Rule(
                "ivory", null, "", Conditions.builder().keyword("ivory").build());

        var future = cluster.client.changeRules(RuleChange.of(List.of(rule), List.of()), Duration.ofSeconds(1));

        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }

    @Test
    void neverSendsARuleChangeThatWasCancelledFirst() {
        cluster.client.changeRules(CHANGE, Duration.ofSeconds(5)).cancel(true);

        cluster.runFor(1_000);

        assertThat(cluster.exchanges).isEmpty();
    }

    @Test
    void receivesASlowlyArrivingResultFromOneAttempt() {
        cluster.setHandler(exchange -> {
            exchange.reportProgress();
            exchange.answerInPages(20, 1, 500);
        });

        var future = cluster.client.sweep(
                new SweepRequest(Instant.EPOCH, Instant.EPOCH, null, null, true, Duration.ofSeconds(30), false));
        cluster.waitFor(future);

        assertThat(future.resultNow().rows()).hasSize(20);
        assertThat(cluster.exchanges).hasSize(1);
    }

    @Test
    void boundsPendingCalls() {
        for (int index = 0; index < 100_000; index++) {
            var _ = cluster.sweep();
        }

        assertThat(getErrorCode(cluster.sweep())).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void cancellingFutureCancelsItsAttempt() {
        var future = cluster.sweep();
        cluster.runFor(1);

        future.cancel(false);
        cluster.runFor(1);

        assertThat(cluster.exchanges.getFirst().isCancelled()).isTrue();
    }

    @Test
    void repeatsRuleChangeUnderOneIdempotencyKey() {
        var future = cluster.client.changeRules(CHANGE, Duration.ofSeconds(5));
        crashReceivingCoordinator();

        cluster.waitFor(future);
        assertThat(future).isCompletedWithValue(1L);
        assertThat(cluster.exchanges).hasSize(2);
        assertThat(cluster.exchanges.stream()
                        .map(exchange ->
                                exchange.request.getCatalog().getChangeRules().getIdempotencyKey())
                        .distinct())
                .singleElement()
                .isNotEqualTo("");
    }

    @Test
    void readsBaseEpochBeforeMembershipChange() {
        cluster.setHandler(exchange -> exchange.respond(Response.newBuilder()
                .setCatalog(CatalogResponse.newBuilder()
                        .setTopology(ClusterState.newBuilder().setEpoch(7)))));
        CatalogRequest removal =
                CatalogRequest.newBuilder().setRemoveMember("rule-1").build();

        cluster.waitFor(WireClient.of(cluster.client).callCatalog(removal, Duration.ofSeconds(5)));

        assertThat(cluster.exchanges)
                .extracting(exchange -> exchange.request.getCatalog())
                .containsExactly(
                        CatalogRequest.newBuilder().setGetTopology(true).build(),
                        removal.toBuilder().setBaseEpoch(7).build());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsMembershipChangeWithTheExceptionItself(boolean readsBaseEpoch) {
        cluster.setHandler(exchange -> {
            if (readsBaseEpoch && exchange.request.getCatalog().getGetTopology()) {
                exchange.answer();
            } else {
                exchange.fail(ErrorCode.PERMISSION_DENIED);
            }
        });
        var future = WireClient.of(cluster.client)
                .callCatalog(
                        CatalogRequest.newBuilder().setRemoveMember("rule-1").build(), Duration.ofSeconds(5));

        cluster.waitFor(future);

        // Unlike exceptionNow, a dependent stage does not unwrap a CompletionException.
        assertThat(future.handle((_, failure) -> failure).resultNow()).isInstanceOf(ShuntException.class);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.PERMISSION_DENIED);
    }

    @Test
    void cancelsMembershipChangeLikeAnyOtherCall() {
        CatalogRequest removal =
                CatalogRequest.newBuilder().setRemoveMember("rule-1").build();
        cluster.setHandler(_ -> {});
        var cancelled = WireClient.of(cluster.client).callCatalog(removal, Duration.ofSeconds(5));
        cluster.runFor(1);
        cancelled.cancel(false);
        cluster.runFor(1);

        assertThat(cluster.exchanges.getLast().isCancelled()).isTrue();
    }

    @Test
    void neverRepeatsMembershipChange() {
        var future = WireClient.of(cluster.client)
                .callCatalog(
                        CatalogRequest.newBuilder()
                                .setRemoveMember("rule-1")
                                .setBaseEpoch(1)
                                .build(),
                        Duration.ofSeconds(5));
        crashReceivingCoordinator();

        cluster.waitFor(future);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(cluster.exchanges).hasSize(1);
    }

    @Test
    void repeatsLostRuleChangeAfterOneSecondAndThenLessOften() {
        cluster.setHandler(exchange -> {
            if (cluster.exchanges.size() == 3) {
                exchange.answer();
            }
        });
        var future = cluster.client.changeRules(CHANGE, Duration.ofSeconds(30));

        assertThat(cluster.waitFor(future)).isBetween(3_000L, 3_020L);
        assertThat(future).isCompletedWithValue(1L);
    }

    @Test
    void movesRuleChangeFromPausedCoordinator() {
        cluster.setHandler(exchange -> {
            if (cluster.exchanges.size() == 1) {
                exchange.getCoordinator().node.getLoop().pause();
            }
            exchange.answer();
        });
        var future = cluster.client.changeRules(CHANGE, Duration.ofSeconds(30));

        assertThat(cluster.waitFor(future)).isLessThan(100);
        assertThat(future).isCompletedWithValue(1L);
    }

    @ParameterizedTest
    @CsvSource({
        "1,CONFIRMATION_REQUIRED,CONFIRMATION_REQUIRED",
        "2,CONFIRMATION_REQUIRED,OUTCOME_UNKNOWN",
        "2,VERSION_CONFLICT,VERSION_CONFLICT"
    })
    void reportsRefusalOnlyIfNoEarlierAttemptCanStillApply(
            int refusedAttemptNumber, ErrorCode refusal, ErrorCode expected) {
        cluster.setHandler(exchange -> {
            if (cluster.exchanges.size() == refusedAttemptNumber) {
                exchange.fail(refusal);
            }
        });
        var future = cluster.client.changeRules(CHANGE, Duration.ofSeconds(30));

        cluster.waitFor(future);
        assertThat(getErrorCode(future)).isEqualTo(expected);
    }

    @Test
    void reportsUnknownOutcomeIfAnEarlierAttemptOfAReplacementWithoutABaseCanStillApply() {
        cluster.setHandler(exchange -> {
            if (cluster.exchanges.size() == 2) {
                exchange.fail(ErrorCode.VERSION_CONFLICT);
            }
        });
        var future =
                cluster.client.changeRules(RuleChange.replaceSource("ofac", CHANGE.upsert()), Duration.ofSeconds(30));

        cluster.waitFor(future);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void reportsUnansweredRuleChangeAsUnknownOutcome() {
        cluster.setHandler(_ -> {});
        var future = cluster.client.changeRules(CHANGE, Duration.ofSeconds(5));

        assertThat(cluster.waitFor(future)).isEqualTo(5_000);
        assertThat(getErrorCode(future)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void localEngineWaitsForTheWriteAndNeverResends() {
        var node = cluster.network.addClient("http", ByteString.EMPTY);
        ClientEngine engine =
                ClientEngine.createForLocalCoordinator(node.getLoop(), new Metrics(), node.getPeer("coordinator-1"));
        node.start(engine);
        cluster.setHandler(Exchange::answerUnstored);
        var future = new ShuntClient(engine).screen(new ScreenRequest(List.of(createScan(0)), Duration.ofMillis(150)));

        assertThat(cluster.waitFor(future)).isEqualTo(120);
        assertThat(future.resultNow().stored()).isFalse();
        cluster.runFor(30_000);
        assertThat(cluster.exchanges).hasSize(1);
    }

    private void crashReceivingCoordinator() {
        cluster.runFor(1);
        cluster.exchanges.getFirst().getCoordinator().node.crash();
    }

    private static RowVerdict.Builder createRow(String parcel) {
        return RowVerdict.newBuilder().setParcel(parcel).addScores(7);
    }

    private static void sendPage(Exchange exchange, long queryId, int pageIndex, RowVerdict.Builder row) {
        exchange.send(ClientMessage.newBuilder()
                .setResultPage(ResultPage.newBuilder()
                        .setRequestId(exchange.request.getId())
                        .setResultId(queryId)
                        .setPageIndex(pageIndex)
                        .addRows(row.build().toByteString())));
    }
}
