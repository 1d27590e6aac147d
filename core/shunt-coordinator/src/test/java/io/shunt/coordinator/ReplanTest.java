package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static io.shunt.coordinator.TestCluster.getTriggers;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplanTest {
    private static final Predicate<Task> JOINS = task -> task.getRuleVersion() != 0;

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @Test
    void movesAJoinOffThreePausedWorkersInTurn() {
        long requestId = cluster.screen(createScans(2), 150);
        for (int pauseCount = 0; pauseCount < 3; pauseCount++) {
            cluster.runUntilTask(JOINS).node.getLoop().pause();
        }

        ResultSummary result = assertExactResult(cluster.await(requestId), createScans(2), 1);

        assertThat(result.getReplanCount()).isEqualTo(3);
    }

    @Test
    void movesRowsAtOnceIfTheConnectionBreaks() {
        long requestId = cluster.screen(createScans(2), 150);
        cluster.runUntilTask(JOINS).node.crash();

        ResultSummary result = assertExactResult(cluster.await(requestId), createScans(2), 1);
        assertThat(result.getTrace().getElapsedMs()).isLessThan(10);
    }

    @Test
    void cancelsAnAttemptWhoseRowsAnotherHasCommitted() {
        long requestId = cluster.screen(createScans(4), 1_000);
        TestCluster.TestWorker paused = cluster.runUntilTask(JOINS);
        paused.node.getLoop().pause();
        long burnedNanos = paused.processor.getCpuTimeNanos();

        assertExactResult(cluster.await(requestId), createScans(4), 1);
        cluster.scheduler.runFor(Duration.ofMillis(10));
        paused.node.getLoop().resume();
        cluster.scheduler.runFor(Duration.ofMillis(50));
        assertThat(paused.processor.getCpuTimeNanos()).isEqualTo(burnedNanos);
    }

    @Test
    void sendsAnUrgentScreenToWorkersThatHoldReplacedTasksOfALongSweep() {
        TestCluster forced = TestCluster.createWarm(
                "replan-at-joined", Map.of("window_batches", "1000", "max_batch_ms", "200", "max_batch_rows", "5000"));
        forced.storeEverywhere(createScans(4_000));
        forced.sweep(30_000);
        forced.runUntilTask(JOINS);
        forced.scheduler.runFor(Duration.ofMillis(30));

        assertExactResult(forced.await(forced.screen(createScans(2), 60)), createScans(2), 1);
    }

    @Test
    void missesTheDeadlineWithoutReplanning() {
        TestCluster staticCluster = TestCluster.createWarm("static", Map.of());
        long requestId = staticCluster.screen(createScans(2), 150);
        staticCluster.runUntilTask(JOINS).node.getLoop().pause();

        assertThat(staticCluster.await(requestId).getFailure().getCode()).isEqualTo("DEADLINE_EXCEEDED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hedge", "greedy", "reroute-only"})
    void baselineRecoversFromOnePausedWorker(String policy) {
        TestCluster baseline = TestCluster.createWarm(policy, Map.of());
        long requestId = baseline.screen(createScans(2), 150);
        baseline.runUntilTask(JOINS).node.getLoop().pause();

        assertThat(assertExactResult(baseline.await(requestId), createScans(2), 1)
                        .getReplanCount())
                .isPositive();
    }

    @Test
    void keepsTheFinishedRowsOfAWorkerThatPausesHalfway() {
        List<EncodedScan> scans = createScans(400);
        long requestId = cluster.screen(scans, 400);
        TestCluster.TestWorker paused =
                cluster.runUntilMessage(message -> message.getOutput().getJoinedRowCount() > 0);
        paused.node.getLoop().pause();

        ResultSummary result = assertExactResult(cluster.await(requestId), scans, 1);

        assertThat(result.getTrace().getAttemptsList())
                .filteredOn(attempt -> attempt.getNode().equals(paused.node.getId()))
                .anyMatch(attempt -> attempt.getOperator().endsWith("join") && attempt.getCommittedRowCount() > 0)
                .anyMatch(attempt -> attempt.getOutcome().equals("superseded"));
        assertThat(result.getTrace().getAttemptsList().stream()
                        .filter(attempt -> attempt.getOperator().endsWith("join"))
                        .mapToLong(attempt -> attempt.getCommittedRowCount())
                        .sum())
                .isEqualTo(400);
    }

    @Test
    void keepsThePartOfABatchThatAWorkerReportedBeforeItPaused() {
        List<EncodedScan> scans = createScans(400);
        long requestId = cluster.screen(scans, 400);
        Map<Long, Task> taskById = new HashMap<>();
        List<ByteString> reportedPayloads = new ArrayList<>();
        List<ByteString> laterPayloads = new ArrayList<>();
        cluster.network.observe((_, _, envelope) -> {
            Task task = envelope.getExecution().getTask();
            taskById.put(task.getId(), task);
            if (!reportedPayloads.isEmpty()) {
                laterPayloads.addAll(task.getPayloadsList());
            }
        });
        // A worker reports a part of a batch only at its time limit.
        TestCluster.TestWorker paused = cluster.runUntilTask(JOINS.and(task -> task.getScorerIndexesCount() == 0));
        cluster.scheduler.runFor(Duration.ofMillis(7));
        paused.cores = 0.1;
        cluster.runUntilMessage(message -> {
            int joinedRowCount = message.getOutput().getJoinedRowCount();
            Task task = taskById.get(message.getOutput().getTaskId());
            return joinedRowCount > 0
                    && task != null
                    && joinedRowCount < task.getPayloadsCount()
                    && reportedPayloads.addAll(task.getPayloadsList().subList(0, joinedRowCount));
        });
        paused.node.getLoop().pause();

        ResultSummary result = assertExactResult(cluster.await(requestId), scans, 1);

        assertThat(result.getTrace().getAttemptsList())
                .anyMatch(attempt -> attempt.getNode().equals(paused.node.getId())
                        && attempt.getOutcome().equals("superseded")
                        && attempt.getCommittedRowCount() == reportedPayloads.size()
                        && attempt.getCommittedRowCount() < attempt.getRowCount());
        assertThat(laterPayloads).isNotEmpty().doesNotContainAnyElementsOf(reportedPayloads);
    }

    @Test
    void keepsTheFinishedRowsOfAWorkerThatSlowsDownHalfway() {
        List<EncodedScan> scans = createScans(400);
        long requestId = cluster.screen(scans, 400);
        TestCluster.TestWorker slow = cluster.runUntilTask(JOINS.and(task -> task.getScorerIndexesCount() == 0));
        // The join waits for the worker's previous batch, and then finishes some of its rows.
        cluster.scheduler.runFor(Duration.ofMillis(7));
        slow.cores = 0.1;

        ResultSummary result = assertExactResult(cluster.await(requestId), scans, 1);

        assertThat(result.getTrace().getAttemptsList())
                .anyMatch(attempt -> attempt.getNode().equals(slow.node.getId())
                        && attempt.getOutcome().equals("superseded")
                        && attempt.getCommittedRowCount() > 0
                        && attempt.getCommittedRowCount() < attempt.getRowCount());
    }

    @Test
    void movesRowsOffAWorkerThatSlowsDownButStillAnswers() {
        List<EncodedScan> scans = createScans(200);
        long requestId = cluster.screen(scans, 300);
        cluster.runUntilTask(JOINS).cores = 0.03;

        assertThat(getTriggers(assertExactResult(cluster.await(requestId), scans, 1)))
                .contains("time")
                .doesNotContain("health");
    }

    @Test
    void movesScoringToAnotherMachineClassWhenIntakeNodesPause() {
        List<EncodedScan> scans = createScans(60);
        TestCluster.JOIN_IDS.forEach(id -> cluster.workers.get(id).cores = 0.5);
        cluster.await(cluster.screen(createScans(3_000), 5_000));
        long requestId = cluster.screen(scans, 400);
        cluster.runUntilTask(JOINS.negate());
        TestCluster.INTAKE_IDS.forEach(
                id -> cluster.workers.get(id).node.getLoop().pause());

        ResultSummary result = assertExactResult(cluster.await(requestId), scans, 1);

        assertThat(result.getTrace().getRevisionsList().stream()
                        .flatMap(revision -> revision.getRewritesList().stream()))
                .anyMatch(rewrite -> rewrite.startsWith("fuse") && rewrite.contains("class intake -> "));
    }

    @Test
    void scoresOnIntakeNodesWhileTheJoinWindowIsFull() {
        TestCluster.JOIN_IDS.forEach(id -> cluster.workers.get(id).cores = 0.5);
        List<EncodedScan> scans = createScans(6_000);

        ResultSummary result = assertExactResult(cluster.await(cluster.screen(scans, 5_000)), scans, 1);

        // Scoring takes the intake nodes 0.3 s, and the join takes its workers 1.2 s.
        assertThat(result.getTrace().getAttemptsList())
                .filteredOn(attempt -> attempt.getOperator().equals("score"))
                .isNotEmpty()
                .allMatch(attempt -> attempt.getEndMs() < result.getTrace().getElapsedMs() / 2);
    }

    @Test
    void splitsTheScoringOfAStationWithManyRows() {
        cluster.await(cluster.screen(createScans(1_000), 5_000));
        cluster.storeEverywhere(createScans(290));

        assertThat(getTriggers(assertExactResult(cluster.await(cluster.sweep(300)), createScans(290), 1)))
                .contains("cardinality");
    }

    @Test
    void joinsOnlyOnTheWorkerThatHoldsThePinnedVersion() {
        cluster.workers.get("rule-0").versions.add(2L);
        cluster.workers.get("rule-1").versions.add(3L);
        cluster.activeVersion = 2;

        assertExactResult(cluster.await(cluster.screen(createScans(8), 150)), createScans(8), 2);
    }

    @Test
    void keepsItsVersionWhenTheCatalogChangesBeforeAMove() {
        long requestId = cluster.screen(createScans(4), 150);
        cluster.runUntilTask(JOINS).node.getLoop().pause();
        cluster.scheduler.runFor(Duration.ofMillis(2)); // The pin arrives.
        cluster.workers.values().forEach(worker -> worker.versions.add(2L));
        cluster.activeVersion = 2;

        assertExactResult(cluster.await(cluster.screen(createScans(4), 150)), createScans(4), 2);
        assertExactResult(cluster.await(requestId), createScans(4), 1);
    }

    @Test
    void endsAfterBoundedAttemptsWhenNoWorkerHoldsTheVersion() {
        cluster.activeVersion = 2;

        assertThat(cluster.await(cluster.screen(createScans(2), 60_000))
                        .getFailure()
                        .getMessage())
                .contains("version_missing");
        assertThat(cluster.workers.values().stream()
                        .mapToLong(worker -> worker.node
                                .getContext()
                                .metrics()
                                .getCounter("tasks_rejected_total{reason=\"version_missing\"}")
                                .sum())
                        .sum())
                .isEqualTo(5);
    }

    @Test
    void doesNotSuspectWorkersForItsOwnPause() {
        long requestId = cluster.screen(createScans(100), 500);
        cluster.runUntilTask(JOINS);
        cluster.coordinatorNode.getLoop().pause();
        cluster.scheduler.runFor(Duration.ofMillis(200));
        cluster.coordinatorNode.getLoop().resume();

        assertThat(assertExactResult(cluster.await(requestId), createScans(100), 1)
                        .getReplanCount())
                .isZero();
    }

    @Test
    void avoidsASilentWorkerUntilItRecovers() {
        long requestId = cluster.screen(createScans(1), 150);
        TestCluster.TestWorker paused = cluster.runUntilTask(JOINS);
        paused.node.getLoop().pause();
        cluster.await(requestId);
        for (int index = 0; index < 20; index++) {
            assertThat(cluster.await(cluster.screen(createScans(1), 150))
                            .getResult()
                            .getReplanCount())
                    .isZero();
        }

        paused.node.getLoop().resume();
        cluster.scheduler.runFor(Duration.ofMillis(500));
        long burnedNanos = paused.processor.getCpuTimeNanos();
        cluster.await(cluster.screen(createScans(400), 1_000));

        assertThat(paused.processor.getCpuTimeNanos()).isGreaterThan(burnedNanos);
    }

    @Test
    void movesARowOnceWhenAPageListsItTwice() {
        TestCluster forced = TestCluster.createWarm("replan-at-input", Map.of());
        forced.await(forced.screen(createScans(1_000), 5_000));
        List<EncodedScan> scans = createScans(20);
        forced.storeEverywhere(scans);
        forced.storeEverywhere(scans);

        ResultSummary result = assertExactResult(forced.await(forced.sweep(1_000)), scans, 1);

        assertThat(result.getTrace().getRevisionsList().stream()
                        .flatMap(revision -> revision.getRewritesList().stream()))
                .anyMatch(rewrite -> rewrite.contains("read"));
    }

    @Test
    void sendsNoHedgeToTheWorkerThatReportsOnTheOriginal() {
        TestCluster hedging = TestCluster.createWarm("hedge", Map.of());
        List.of("rule-1", "rule-2", "mixed-0").forEach(hedging::removeMember);
        hedging.scheduler.runFor(Duration.ofMillis(100));
        long requestId = hedging.screen(createScans(150), 5_000);
        hedging.runUntilMessage(message -> message.getOutput().getJoinCpuNanosCount() > 0).cores = 0.05;

        ResultSummary result = assertExactResult(hedging.await(requestId), createScans(150), 1);

        assertThat(result.getTrace().getAttemptsList().stream()
                        .filter(attempt -> attempt.getOperator().endsWith("join"))
                        .mapToLong(attempt -> attempt.getRowCount())
                        .sum())
                .isEqualTo(150);
    }

    @Test
    void timesOutWithoutAnInternalErrorWhenTheOnlyReachableJoinWorkerIsRemoved() {
        TestCluster hedging = TestCluster.createWarm("hedge", Map.of());
        List.of("rule-1", "rule-2", "mixed-0")
                .forEach(id -> hedging.workers.get(id).node.crash());
        hedging.scheduler.runFor(Duration.ofMillis(100));
        long requestId = hedging.screen(createScans(2), 150);
        hedging.runUntilTask(JOINS).node.getLoop().pause();

        hedging.removeMember("rule-0");

        assertThat(hedging.await(requestId).getFailure().getCode()).isEqualTo("DEADLINE_EXCEEDED");
    }

    /** Each duplicate needs budget, which only the completed tasks in between can have earned. */
    @Test
    void keepsDuplicatingLateTasksOfWorkersThatAnswerProbes() {
        TestCluster budgeted = TestCluster.createWarm("adaptive", Map.of("duplicate_budget", "1"));
        for (int count = 0; count < 200; count++) {
            long requestId = budgeted.screen(createScans(1), 150);
            TestCluster.TestWorker slow = budgeted.runUntilTask(JOINS);
            slow.cores = 0.002;

            assertExactResult(budgeted.await(requestId), createScans(1), 1);
            slow.cores = 1;
            budgeted.scheduler.runFor(Duration.ofSeconds(10));
        }
    }

    @Test
    void usesAWorkerAgainThatHasLostAReplacedTask() {
        TestCluster forced = TestCluster.createWarm("replan-at-joined", Map.of());
        List.of("rule-1", "rule-2", "mixed-0").forEach(forced::removeMember);
        long requestId = forced.screen(createScans(1), 10_000);
        Cancellable loss = forced.network.drop(
                (_, _, envelope) -> JOINS.test(envelope.getExecution().getTask()));
        forced.scheduler.runFor(Duration.ofMillis(10));
        loss.cancel();

        assertExactResult(forced.await(requestId), createScans(1), 1);
    }

    @Provide
    Arbitrary<String> listCheckpoints() {
        return Arbitraries.of("input", "scored", "joined");
    }

    @Property(tries = 60, seed = "1")
    void answersExactlyWhenMessagesAreLostDuplicatedAndReordered(
            @ForAll long seed, @ForAll("listCheckpoints") String checkpoint) {
        TestCluster lossy = new TestCluster(seed, "replan-at-" + checkpoint, Map.of());
        List<EncodedScan> scans = createScans(350);
        lossy.storeEverywhere(scans);
        Collections.shuffle(lossy.workers.get("intake-1").storedScans, new Random(seed));
        Random random = new Random(seed);
        lossy.network.drop((_, _, envelope) ->
                envelope.getExecution().hasCancelTaskId() || (envelope.hasExecution() && random.nextInt(10) == 0));
        long sweepId = lossy.sweep(10_000);
        long screenId = lossy.screen(scans, 10_000);
        lossy.scheduler.runFor(Duration.ofNanos(500_000));
        lossy.network.setDuplicationProbability(0.2);
        lossy.network.setReordering(0.2, Duration.ofMillis(30));

        assertExactResult(lossy.await(sweepId), scans, 1);
        assertExactResult(lossy.await(screenId), scans, 1);
    }
}
