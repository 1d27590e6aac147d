package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.ScanRecord;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.protocol.wire.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SharedBatchTest {
    private static final List<EncodedScan> FIRST_SCANS = createScans(2);
    private static final List<EncodedScan> SECOND_SCANS = createScans(4).subList(1, 4);

    private final List<Task> tasks = new ArrayList<>();
    private TestCluster cluster = startBusyCluster(1_000);

    /** Returns a cluster that has learned the cost of rows, and collects its next requests in one batch. */
    private TestCluster startBusyCluster(long scoreCostNanos) {
        var newCluster = new TestCluster(1, "adaptive", Map.of(), scoreCostNanos);
        newCluster.await(newCluster.screen(createScans(200), 5_000));

        newCluster.scheduler.runFor(Duration.ofSeconds(1));
        newCluster.await(newCluster.screen(createScans(1), 5_000));
        newCluster.writtenScans.clear();
        newCluster.network.observe((_, _, envelope) -> {
            if (envelope.getExecution().hasTask()) {
                tasks.add(envelope.getExecution().getTask());
            }
        });
        return newCluster;
    }

    @AfterEach
    void releasesEveryRequestAndItsMemory() {
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.coordinatorNode.getContext().metrics().takeSnapshot())
                .containsEntry("running_queries", 0.0)
                .containsEntry("buffered_row_bytes", 0.0);
    }

    @Test
    void answersOverlappingRequestsFromOneTask() {
        long firstId = screen(FIRST_SCANS, 150);
        long secondId = screen(SECOND_SCANS, 300);

        ResultSummary first = assertExactResult(cluster.await(firstId), FIRST_SCANS, 1);
        ResultSummary second = assertExactResult(cluster.await(secondId), SECOND_SCANS, 1);

        assertThat(tasks).extracting(Task::getPayloadsCount).containsExactly(5);
        assertThat(tasks.getFirst().getTimeoutNanos()).isBetween(250_000_000L, 300_000_000L);
        assertThat(first.getQueryId()).isNotEqualTo(second.getQueryId());
    }

    @Test
    void keepsTheRowsOfAMuchLessUrgentRequestOutOfTheTask() {
        long urgentId = screen(FIRST_SCANS, 150);
        long laterId = screen(SECOND_SCANS, 30_000);

        assertExactResult(cluster.await(urgentId), FIRST_SCANS, 1);
        assertExactResult(cluster.await(laterId), SECOND_SCANS, 1);

        assertThat(tasks).extracting(Task::getPayloadsCount).containsExactly(2, 3);
    }

    @Test
    void spreadsCostlyRowsOverTasks() {
        cluster = startBusyCluster(3_000_000);
        screen(FIRST_SCANS, 150);

        cluster.await(screen(SECOND_SCANS, 150));

        assertThat(tasks).extracting(Task::getPayloadsCount).containsOnly(1);
    }

    @Test
    void refusesOnlyTheRequestWithAnUnknownStation() {
        EncodedScan invalidScan = EncodedScan.of(
                Scan.builder("intake-9", "1", TestCluster.NOW, "parcel").build());
        long invalidQueryId = screen(List.of(SECOND_SCANS.getLast(), invalidScan), 150);
        long validId = screen(FIRST_SCANS, 150);

        assertThat(cluster.await(invalidQueryId).getFailure().getCode()).isEqualTo("INVALID_ARGUMENT");
        assertExactResult(cluster.await(validId), FIRST_SCANS, 1);
        assertThat(cluster.writtenScans).isEqualTo(FIRST_SCANS);
    }

    @Test
    void reportsTheWriteOfEachRequest() {
        cluster.confirmsWrites = false;
        long firstId = screen(FIRST_SCANS, 150);
        long secondId = screen(SECOND_SCANS, 150);
        cluster.runUntilMessage(message -> message.hasOutput());
        cluster.scheduler.runFor(Duration.ofMillis(5));

        cluster.unconfirmedWrites.getLast().accept(null);

        assertThat(cluster.await(secondId).getResult().getStored()).isTrue();
        assertThat(cluster.findResponse(firstId)).isEmpty();
        cluster.unconfirmedWrites.getFirst().accept(Failures.create(ErrorCode.OUTSIDE_RETENTION, "too old"));
        assertThat(cluster.await(firstId).getResult().getStoreFailure().getMessage())
                .isEqualTo("too old");
    }

    @Test
    void continuesAfterTheEarliestDeadline() {
        var outage =
                cluster.network.drop((_, _, envelope) -> envelope.getExecution().hasTask());
        long urgentId = screen(FIRST_SCANS, 30);
        long laterId = screen(SECOND_SCANS, 1_000);

        assertThat(cluster.await(urgentId).getFailure().getCode()).isEqualTo("DEADLINE_EXCEEDED");
        assertThat(cluster.await(urgentId).getFailure().getMessage()).contains("joined_rows=0 of 2,");
        outage.cancel();

        assertExactResult(cluster.await(laterId), SECOND_SCANS, 1);
    }

    @Test
    void answersAQueryWhoseBatchOutlastsTheDeadlineOfAnother() {
        cluster.beforeScoring = (_, processor) -> processor.burn(5_000_000);
        long urgentId = screen(FIRST_SCANS, 8);
        long laterId = screen(SECOND_SCANS, 150);

        assertExactResult(cluster.await(laterId), SECOND_SCANS, 1);
        assertThat(cluster.await(urgentId).getFailure().getCode()).isEqualTo("DEADLINE_EXCEEDED");
        assertThat(tasks.getFirst().getPayloadsCount()).isEqualTo(5);
    }

    @Test
    void continuesAfterACancellation() {
        long cancelledId = screen(FIRST_SCANS, 150);
        long otherId = screen(SECOND_SCANS, 150);
        cluster.beforeScoring = (_, processor) -> processor.burn(2_000_000);
        cluster.runUntilTask(_ -> true);

        cluster.send(ClientMessage.newBuilder().setCancelRequestId(cancelledId));

        assertExactResult(cluster.await(otherId), SECOND_SCANS, 1);
        assertThat(cluster.findResponse(cancelledId)).isEmpty();
    }

    @Test
    void failsOnlyTheRequestWhoseRowFailsTheScorer() {
        cluster.beforeScoring = (scan, _) -> {
            if (scan.id().equals("0")) {
                throw new IllegalStateException("injected");
            }
        };
        long failingId = screen(FIRST_SCANS, 150);
        long otherId = screen(SECOND_SCANS, 150);

        assertThat(cluster.await(failingId).getFailure().getCode()).isEqualTo("SCORER_FAILED");
        assertThat(assertExactResult(cluster.await(otherId), SECOND_SCANS, 1).getStored())
                .isTrue();
        // The quarantined row is not sent again.
        assertThat(tasks).extracting(Task::getPayloadsCount).containsExactly(5);
        assertThat(cluster.writtenScans).hasSize(5);
    }

    @Test
    void separatesTheQueriesOfABatchThatKeepsMoving() {
        cluster.network.drop((_, _, envelope) -> envelope.getExecution()
                .getTask()
                .getPayloadsList()
                .contains(FIRST_SCANS.getFirst().payload()));
        long blockedQueryId = screen(FIRST_SCANS, 300);
        long otherId = screen(SECOND_SCANS, 300);

        assertThat(assertExactResult(cluster.await(otherId), SECOND_SCANS, 1).getReplanCount())
                .isBetween(1, 3);
        assertThat(cluster.await(blockedQueryId).getFailure().getCode()).isEqualTo("DEADLINE_EXCEEDED");
    }

    @Test
    void rebasesTheCheapScreensOfAPinRoundOnce() {
        cluster.workers.values().forEach(worker -> worker.versions.add(2L));
        cluster.activeVersion = 2;
        long firstId = screen(FIRST_SCANS, 150);
        long secondId = screen(SECOND_SCANS, 300);

        assertThat(assertExactResult(cluster.await(firstId), FIRST_SCANS, 2).getReplanCount())
                .isOne();
        assertThat(assertExactResult(cluster.await(secondId), SECOND_SCANS, 2).getReplanCount())
                .isOne();
        assertThat(cluster.coordinatorNode.getContext().metrics().takeSnapshot())
                .containsEntry("replans_total{trigger=\"version\"}", 1.0);
    }

    @Test
    void tracesOnlyTheRowsOfEachRequest() {
        screen(FIRST_SCANS, 150);
        cluster.await(screen(SECOND_SCANS, 300));

        assertThat(cluster.endedQueries.reversed().subList(0, 2))
                .flatMap(query -> query.buildTrace().getAttemptsList())
                .extracting(QueryTrace.Attempt::getRowCount, QueryTrace.Attempt::getCommittedRowCount)
                .containsExactlyInAnyOrder(tuple(2, 2), tuple(3, 3));
    }

    @Test
    void explainsOnlyTheRowsOfTheRequest() {
        screen(FIRST_SCANS, 150);
        long explainedId = screen(ScreenQuery.newBuilder().setExplain(true), SECOND_SCANS, 200);
        screen(FIRST_SCANS, 300);

        assertThat(cluster.await(explainedId).getResult().getTrace().getAttemptsList())
                .extracting(QueryTrace.Attempt::getRowCount)
                .containsExactly(SECOND_SCANS.size());
    }

    @Test
    void treatsASlowRowByTheOptionsAndTheDeadlineOfEachRequest() {
        cluster.beforeScoring = (scan, processor) -> processor.sleep(scan.id().equals("0") ? 500_000_000 : 0);
        long healthyId = screen(SECOND_SCANS, 150);
        long failingId = screen(FIRST_SCANS, 200);
        long listingId = screen(ScreenQuery.newBuilder().setListFailedRows(true), FIRST_SCANS, 250);
        long laterId = screen(FIRST_SCANS, 1_500);

        assertExactResult(cluster.await(healthyId), SECOND_SCANS, 1);
        assertThat(cluster.await(failingId).getFailure().getCode()).isEqualTo("SCORER_FAILED");
        assertThat(cluster.await(listingId).getResult().getFailedRowsList()).hasSize(1);
        assertExactResult(cluster.await(laterId), FIRST_SCANS, 1);
    }

    @Test
    void failsOnlyTheRequestWhoseRowFailsItsTask() {
        cluster.workers
                .values()
                .forEach(worker -> worker.beforeJoining = scan -> {
                    if (scan.getText(ScanRecord.ID_FIELD_NUMBER).equals("0")) {
                        throw new IllegalStateException("injected");
                    }
                });
        long failingId = screen(FIRST_SCANS, 150);
        long otherId = screen(SECOND_SCANS, 300);

        assertThat(cluster.await(failingId).getFailure().getCode()).isEqualTo("INTERNAL");
        assertExactResult(cluster.await(otherId), SECOND_SCANS, 1);
        assertThat(cluster.writtenScans).hasSize(5);
    }

    private long screen(List<EncodedScan> scans, long deadlineMs) {
        return screen(ScreenQuery.newBuilder(), scans, deadlineMs);
    }

    private long screen(ScreenQuery.Builder query, List<EncodedScan> scans, long deadlineMs) {
        return cluster.submit(
                Request.newBuilder()
                        .setScreen(query.addAllScans(
                                scans.stream().map(EncodedScan::payload).toList())),
                deadlineMs);
    }
}
