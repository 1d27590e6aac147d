package io.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.TimerProcessor;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.worker.scoring.LoadedScorer;
import io.shunt.worker.scoring.ScorerAdapter;
import io.shunt.worker.scoring.ScorerLimits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerTest {
    private static final long ROW_CPU_NANOS = 1_000_000;

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final SimulatedNode node = network.addNode("intake-0");
    private final SimulatedNode coordinator = network.addNode("coordinator-0");
    private final TimerProcessor core = new TimerProcessor(scheduler, node.getLoop());
    private final List<TaskOutput> outputs = new ArrayList<>();
    private double coreLimit = 1;
    private Worker worker;

    @BeforeEach
    void startNodes() {
        Processor processor = new ThrottledProcessor(core, node.getLoop(), () -> coreLimit);
        Scorer standIn = new StandInScorer("risk", ROW_CPU_NANOS, processor);
        Scorer scorer = scan -> {
            if (scan.parcel().equals("broken")) {
                throw new IllegalStateException("no model");
            }
            if (scan.parcel().equals("blocking")) {
                processor.sleep(9 * ROW_CPU_NANOS);
            } else if (scan.parcel().equals("spinning")) {
                processor.spin(10_000 * ROW_CPU_NANOS);
            }
            return standIn.score(scan);
        };
        worker = new Worker(
                node.getContext(),
                new WorkerSettings(
                        digest -> digest == 0
                                ? List.of(LoadedScorer.createInWorker(
                                        "risk", new ScorerAdapter(scorer), ScorerLimits.UNDECLARED, processor))
                                : null,
                        0,
                        1),
                processor,
                new FilteredScanSource(
                        (_, onPage) -> onPage.accept(createPage()),
                        new SimulatedBackgroundExecutor(node.getLoop(), () -> 0),
                        new SimulatedBackgroundExecutor(node.getLoop(), () -> 0),
                        node.getLoop().random()),
                null);
        node.start(worker);
        coordinator.start(new Component() {
            @Override
            public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
                TaskOutput output = envelope.getExecution().getOutput();

                if (envelope.getExecution().hasOutput()) {
                    outputs.add(output);
                }
            }
        });
    }

    @Test
    void standInReturnsTheChecksumOfNameAndParcelAndBurnsItsCost() {
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "LF00412299")
                .costFactor(2.5)
                .build();

        assertThat(new StandInScorer("risk", 100, core).score(scan)).isEqualTo(552);
        assertThat(core.getCpuTimeNanos()).isEqualTo(250);
    }

    @Test
    void runsTheEarliestDueTaskFirst() {
        run(100, createTask(1, 3, 110).setDueNanos(110_000_000), createTask(2, 3, 300), createTask(3, 3, 200));

        assertThat(outputs).extracting(TaskOutput::getTaskId).containsExactly(3L, 2L, 1L);
    }

    @Test
    void scoresOtherTasksWhileARowIsOverdue() {
        ByteString payload = ScanCodec.encode(Scan.builder("intake-0", "1", Instant.EPOCH, "parcel")
                .costFactor(100.0)
                .build());
        run(40, createTask(1, 0, 1_000).addPayloads(payload));
        run(20, createTask(2, 1, 200));

        assertThat(listFailures(1)).extracting(ScoreFailure::getCause).containsExactly(ScoreFailure.Cause.OVERDUE);
        assertScoredOneRow(2);
    }

    @Test
    void rejectsTasksPastTheLimitOfQueuedBytesUntilTheQueueEmpties() {
        run(1_000, createLargeTask(1, 10), createLargeTask(2, 10), createLargeTask(3, 10), createTask(4, 1, 5_000));
        // A task that is alone in the queue may exceed the limit.
        run(1_000, createLargeTask(5, 30));
        run(1_000, createLargeTask(6, 10), createLargeTask(7, 10));

        assertThat(outputs)
                .filteredOn(output -> output.getRejection() != TaskOutput.Rejection.NONE)
                .extracting(TaskOutput::getTaskId, TaskOutput::getRejection)
                .containsExactly(tuple(3L, TaskOutput.Rejection.BUSY));
        assertThat(core.getCpuTimeNanos()).isEqualTo(6 * ROW_CPU_NANOS);
    }

    @Test
    void countsAWhereByItsParsedSizeAndLeavesRoomForScreens() {
        var where = ConditionsRecord.newBuilder()
                .addAllParty(Collections.nCopies(10_000, "Dov"))
                .build();
        Peer peer = node.getPeer("coordinator-0");
        node.getLoop().execute(() -> {
            for (int id = 1; id <= 61; id++) {
                var task = ExecutionMessage.newBuilder()
                        .setTask(id <= 60 ? createReadTask(id).setWhere(where) : createLargeTask(id, 10));
                worker.onMessage(peer, Envelope.newBuilder().setExecution(task).build(), 0);
            }
        });
        run(1_000);

        assertThat(outputs)
                .filteredOn(output -> output.getRejection() == TaskOutput.Rejection.BUSY)
                .extracting(TaskOutput::getTaskId)
                .hasSizeBetween(30, 50)
                .doesNotContain(61L);
    }

    @Test
    void holdsPagesWhileTheConnectionIsNotWritableAndRefusesTheExcess() {
        var isWritable = new AtomicBoolean();
        Peer peer = new Peer() {
            @Override
            public String getId() {
                return "coordinator-0";
            }

            @Override
            public ByteString getTokenHash() {
                return null;
            }

            @Override
            public void send(Envelope envelope) {
                outputs.add(envelope.getExecution().getOutput());
            }

            @Override
            public boolean isWritable() {
                return isWritable.get();
            }
        };
        for (int id = 1; id <= 40; id++) {
            var task = ExecutionMessage.newBuilder().setTask(createReadTask(id).clearScorerIndexes());
            node.getLoop()
                    .execute(() -> worker.onMessage(
                            peer, Envelope.newBuilder().setExecution(task).build(), 0));
        }
        run(100);
        assertThat(outputs)
                .hasSize(8)
                .allMatch(output -> output.getRejection() == TaskOutput.Rejection.BUSY && !output.hasPage());

        isWritable.set(true);
        run(100);
        assertThat(outputs).hasSize(40).filteredOn(TaskOutput::hasPage).hasSize(32);
    }

    @Test
    void fillsItsCoreWithAScorerThatBlocks() {
        run(50, createTask(1, 0, 1_000).addPayloads(encodeScan("blocking")));
        run(200, createTask(2, 0, 1_000).addAllPayloads(Collections.nCopies(50, encodeScan("blocking"))));

        assertThat(outputs.stream().mapToInt(TaskOutput::getScoresCount).sum()).isEqualTo(51);
        // One thread would take 500 ms, and the rows' CPU time is 50 ms.
        assertThat(outputs.getLast().getElapsedNanos()).isBetween(50 * ROW_CPU_NANOS, 65 * ROW_CPU_NANOS);
    }

    @Test
    void runsASpinningRowOnceAndThrottlesItAfterItsLastDeadline() {
        run(50, createTask(1, 0, 100).addPayloads(encodeScan("spinning")));
        run(11_000, createTask(2, 0, 100).addPayloads(encodeScan("spinning")));

        assertThat(listFailures(2)).extracting(ScoreFailure::getCause).containsExactly(ScoreFailure.Cause.OVERDUE);
        assertThat(core.getCpuTimeNanos()).isBetween(300 * ROW_CPU_NANOS, 400 * ROW_CPU_NANOS);
    }

    @Test
    void returnsTheUnfinishedRowsAtTheTimeLimit() {
        coreLimit = 0.1;
        run(1_000, createTask(1, 20, 1_000).setTimeLimitNanos(30_000_000));

        assertThat(outputs).singleElement().satisfies(output -> {
            assertThat(output.getScoredRowCount()).isBetween(1, 9);
            assertThat(output.getElapsedNanos()).isLessThan(100_000_000);
        });
    }

    @Test
    void dropsWorkAtItsDeadline() {
        run(200, createTask(1, 100, 20));

        assertThat(core.getCpuTimeNanos()).isBetween(19 * ROW_CPU_NANOS, 21 * ROW_CPU_NANOS);
    }

    @Test
    void runsNothingThatExpiredWhileItWasPaused() {
        run(1, createTask(9, 0, 150)); // The first message of a connection sets the baseline of its delay.
        node.getLoop().pause();
        run(200, createTask(1, 3, 150));
        node.getLoop().resume();
        scheduler.runFor(Duration.ofMillis(50));

        assertThat(core.getCpuTimeNanos()).isZero();
    }

    @Test
    void reportsTheSpeedThatItMeasures() {
        coreLimit = 0.1;
        run(1_000, createTask(1, 50, 1_000));

        assertThat(outputs.getLast().getLoad().getScoreSpeed()).isBetween(0.09f, 0.17f);
        assertThat(outputs.getLast().getElapsedNanos()).isBetween(495_000_000L, 505_000_000L);
    }

    @Test
    void failsOnlyTheTaskWhoseScorerThrows() {
        run(50, createTask(1, 0, 100).addPayloads(encodeScan("broken")), createTask(2, 1, 100));

        assertThat(listFailures(1))
                .extracting(ScoreFailure::getCause, ScoreFailure::getMessage)
                .containsExactly(tuple(ScoreFailure.Cause.THREW, "java.lang.IllegalStateException: no model"));
        assertScoredOneRow(2);
    }

    @Test
    void returnsPagesWithoutScoresWhileItHoldsTooManyBytesOfThem() {
        run(2_000, IntStream.range(0, 200).mapToObj(WorkerTest::createReadTask).toArray(Task.Builder[]::new));
        assertThat(outputs).filteredOn(TaskOutput::hasPage).hasSize(200);
        assertThat(outputs).filteredOn(output -> output.getScoredRowCount() > 0).hasSize(32);

        run(50, createReadTask(200));

        assertScoredOneRow(200);
    }

    @Test
    void rejectsOtherScorersAndMissingVersions() {
        run(50, createTask(1, 1, 100).setScorerDigest(9), createTask(2, 1, 100).setRuleVersion(4));

        assertThat(outputs)
                .extracting(TaskOutput::getRejection)
                .containsExactly(TaskOutput.Rejection.VERSION_MISSING, TaskOutput.Rejection.NONE);
        assertThat(listFailures(1))
                .extracting(ScoreFailure::getCause)
                .containsExactly(ScoreFailure.Cause.OTHER_SCORERS);
        assertThat(core.getCpuTimeNanos()).isZero();
    }

    private List<ScoreFailure> listFailures(long taskId) {
        return outputs.stream()
                .filter(output -> output.getTaskId() == taskId)
                .flatMap(output -> output.getScoreFailuresList().stream())
                .map(TaskOutput.RowFailure::getFailure)
                .toList();
    }

    private void assertScoredOneRow(long taskId) {
        assertThat(outputs)
                .filteredOn(output -> output.getTaskId() == taskId)
                .extracting(TaskOutput::getScoresCount, TaskOutput::getScoreFailuresCount)
                .containsExactly(tuple(1, 0));
    }

    private static Task.Builder createTask(long id, int rowCount, long timeoutMs) {
        return Task.newBuilder()
                .setId(id)
                .addScorerIndexes(0)
                .setDueNanos(timeoutMs * 1_000_000 / 3)
                .setTimeLimitNanos(timeoutMs * 1_000_000)
                .setTimeoutNanos(timeoutMs * 1_000_000)
                .setRowScoreWorkNanos(ROW_CPU_NANOS)
                .addAllPayloads(Collections.nCopies(rowCount, encodeScan("parcel")));
    }

    private static Task.Builder createReadTask(long id) {
        return createTask(id, 0, 5_000).setRange(ScanRange.getDefaultInstance());
    }

    /** Returns a page of one row, padded to 256 KiB. */
    private static ScanPage createPage() {
        return ScanPage.newBuilder()
                .addRows(KeyedScan.newBuilder().setPayload(encodeScan("parcel")))
                .setNextCursor(ByteString.copyFrom(new byte[256 << 10]))
                .build();
    }

    /** Returns a task of one row, padded through a field that scoring ignores. */
    private static Task.Builder createLargeTask(long id, int mebibytes) {
        return createTask(id, 1, 5_000).setContentHash(ByteString.copyFrom(new byte[mebibytes << 20]));
    }

    private void send(ExecutionMessage.Builder message) {
        coordinator
                .getPeer("intake-0")
                .send(Envelope.newBuilder().setExecution(message).build());
    }

    private static ByteString encodeScan(String parcel) {
        return ScanCodec.encode(
                Scan.builder("intake-0", "1", Instant.EPOCH, parcel).build());
    }

    private void run(long durationMs, Task.Builder... tasks) {
        coordinator.getLoop().execute(() -> {
            for (Task.Builder task : tasks) {
                send(ExecutionMessage.newBuilder().setTask(task));
            }
        });
        scheduler.runFor(Duration.ofMillis(durationMs));
    }
}
