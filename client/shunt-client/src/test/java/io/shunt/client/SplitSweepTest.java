package io.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import io.shunt.client.ScriptedCoordinator.Exchange;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.SweepQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitSweepTest {
    private static final List<String> STATIONS = IntStream.range(0, TestCluster.STATION_COUNT)
            .mapToObj(index -> "s" + index)
            .toList();

    private final TestCluster cluster = new TestCluster(6, /* partGroupCount= */ 8);

    @Test
    void coversEachStationOnceIncludingThoseUnknownToTheClient() {
        cluster.waitFor(cluster.sweep());

        List<String> clusterStations = new ArrayList<>(STATIONS);
        clusterStations.add("added");
        assertThat(getQueries().stream()
                        .flatMap(query -> query.getAllStations()
                                ? clusterStations.stream()
                                        .filter(station ->
                                                !query.getExcludedStationsList().contains(station))
                                : query.getStationsList().stream()))
                .containsExactlyInAnyOrderElementsOf(clusterStations);
        assertThat(cluster.exchanges).map(Exchange::getCoordinator).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void sendsARepeatedOrUnknownStationInOnePart() {
        List<String> stations = new ArrayList<>(STATIONS);
        stations.add("unknown");
        List<String> repeatedStations = new ArrayList<>(stations);
        repeatedStations.addAll(stations);
        cluster.waitFor(sweep(repeatedStations, false));

        assertThat(getQueries()).hasSize(3).noneMatch(SweepQuery::getAllStations);
        assertThat(getQueries()).flatMap(SweepQuery::getStationsList).containsExactlyInAnyOrderElementsOf(stations);
    }

    @Test
    void splitsNeitherANarrowNorAnExplainedSweep() {
        cluster.waitFor(sweep(STATIONS.subList(0, 8), false));
        cluster.waitFor(sweep(STATIONS, true));

        assertThat(getQueries()).map(SweepQuery::getStationsCount).containsExactly(8, 24);
    }

    @Test
    void mergesRowsAndCountsUnderOneQueryId() {
        cluster.setHandler(exchange -> exchange.respond(Response.newBuilder()
                .setResult(exchange.createSummary()
                        .setRowCount(5)
                        .setBlockCount(1)
                        .setReplanCount(2)
                        .putRuleCounts("ivory", 1)
                        .addRows(RowVerdict.newBuilder()
                                .setId(exchange.request.getSweep().getStations(0))
                                .build()
                                .toByteString()))));
        CompletableFuture<QueryResult> future = sweep(STATIONS, false);
        cluster.waitFor(future);

        QueryResult result = future.resultNow();
        assertThat(result.rowCount()).isEqualTo(15);
        assertThat(result.replanCount()).isEqualTo(6);
        assertThat(result.verdictCounts())
                .isEqualTo(Map.of(Verdict.CLEAR, 12L, Verdict.INSPECT, 0L, Verdict.BLOCK, 3L));
        assertThat(result.ruleCounts()).isEqualTo(Map.of("ivory", 3L));
        assertThat(result.rows()).map(ResultRow::id).containsExactly("s0", "s2", "s4");
        assertThat(getQueries())
                .map(query -> HexFormat.of().toHexDigits(query.getQueryId()))
                .containsOnly(result.queryId());
    }

    @Test
    void repeatsOnlyThePartOfAPausedCoordinator() {
        cluster.setHandler(exchange -> {
            if (cluster.exchanges.size() == 1) {
                exchange.getCoordinator().node.getLoop().pause();
            }
            exchange.answer();
        });
        CompletableFuture<QueryResult> future = cluster.sweep();
        cluster.waitFor(future);

        assertThat(future).isCompleted();
        assertThat(getQueries()).hasSize(4).endsWith(getQueries().getFirst());
    }

    @Test
    void repeatsFinishedPartsWhenAnotherReturnsANewerVersion() {
        cluster.setHandler(exchange -> {
            cluster.ruleVersion = cluster.exchanges.size() < 2 ? 1 : 2;
            exchange.answerAfter(8 * exchange.ruleVersion);
        });
        CompletableFuture<QueryResult> future = cluster.sweep();
        cluster.waitFor(future);

        assertThat(future.resultNow().ruleVersion()).isEqualTo(2);
        assertThat(cluster.exchanges).map(exchange -> exchange.ruleVersion).containsExactly(1L, 1L, 2L, 2L, 2L);
        assertThat(getQueries().subList(3, 5))
                .containsExactlyInAnyOrderElementsOf(getQueries().subList(0, 2));
    }

    @Test
    void restartsAPartAtOnceButOnlyOnceWhenAnotherPinsANewerVersion() {
        cluster.setHandler(exchange -> {
            // The second part pins a successor that no other coordinator has seen.
            cluster.ruleVersion = cluster.exchanges.size() == 1 ? 2 : 1;
            exchange.send(ClientMessage.newBuilder()
                    .setProgress(Progress.newBuilder()
                            .setRequestId(exchange.request.getId())
                            .setRuleVersion(exchange.ruleVersion)));
            exchange.answerAfter(40);
        });
        CompletableFuture<QueryResult> future = cluster.sweep();
        cluster.runFor(20);
        assertThat(cluster.exchanges).map(Exchange::isCancelled).containsExactly(true, false, true, false, false);

        cluster.ruleVersion = 2;
        cluster.setHandler(Exchange::answer);
        cluster.waitFor(future);
        assertThat(future.resultNow().ruleVersion()).isEqualTo(2);
        assertThat(cluster.exchanges).hasSize(7);
    }

    @Test
    void failsAndCancelsTheOtherPartsWhenOneIsRefused() {
        cluster.setHandler(exchange -> {
            if (cluster.exchanges.size() == 3) {
                exchange.fail(ErrorCode.OVERLOADED);
            }
        });
        CompletableFuture<QueryResult> future = cluster.sweep();
        cluster.runFor(10);

        assertThat(TestCluster.getErrorCode(future)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.exchanges).map(Exchange::isCancelled).containsExactly(true, true, false);
    }

    @Test
    void cancelsEveryPartWithTheCall() {
        cluster.setHandler(_ -> {});
        CompletableFuture<QueryResult> future = cluster.sweep();
        cluster.runFor(10);
        future.cancel(false);
        cluster.runFor(10);

        assertThat(cluster.exchanges).hasSize(3).allMatch(Exchange::isCancelled);
    }

    @Test
    void appliesTheRowLimitToTheWholeSweep() {
        cluster.setHandler(exchange -> exchange.respond(
                Response.newBuilder().setResult(exchange.createSummary().setRowCount(Limits.MAX_ROWS_PER_SWEEP / 2))));
        CompletableFuture<QueryResult> future = cluster.sweep();
        cluster.waitFor(future);

        assertThat(TestCluster.getErrorCode(future)).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void cancelsTheRemainingPartOnceTheRowLimitIsExceeded() {
        // The first results of a version would wait for the other parts.
        cluster.waitFor(cluster.sweep());
        cluster.exchanges.clear();
        cluster.setHandler(exchange -> {
            if (cluster.exchanges.size() < 3) {
                exchange.respond(Response.newBuilder()
                        .setResult(exchange.createSummary().setRowCount(Limits.MAX_ROWS_PER_SWEEP)));
            }
        });
        CompletableFuture<QueryResult> future = cluster.sweep();
        cluster.runFor(10);

        assertThat(TestCluster.getErrorCode(future)).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(cluster.exchanges.getLast().isCancelled()).isTrue();
    }

    @Test
    void backsOffWhilePartsKeepReturningTheOlderVersion() {
        cluster.setHandler(exchange -> {
            if (exchange.request.getSweep().equals(getQueries().getFirst())) {
                exchange.send(ClientMessage.newBuilder()
                        .setProgress(Progress.newBuilder()
                                .setRequestId(exchange.request.getId())
                                .setRuleVersion(2)));
            } else {
                exchange.answerAfter(1);
            }
        });
        CompletableFuture<QueryResult> future = cluster.sweep();

        assertThat(cluster.waitFor(future)).isEqualTo(300);
        assertThat(TestCluster.getErrorCode(future)).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
        assertThat(getQueries()).filteredOn(getQueries().get(1)::equals).hasSize(7);
    }

    private CompletableFuture<QueryResult> sweep(List<String> stations, boolean explain) {
        return cluster.client.sweep(
                new SweepRequest(Instant.EPOCH, Instant.EPOCH, stations, null, true, Duration.ofMillis(300), explain));
    }

    private List<SweepQuery> getQueries() {
        return cluster.exchanges.stream()
                .map(exchange -> exchange.request.getSweep())
                .toList();
    }
}
