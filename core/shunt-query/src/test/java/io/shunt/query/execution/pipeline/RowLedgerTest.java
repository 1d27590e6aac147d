package io.shunt.query.execution.pipeline;

import static io.shunt.query.Fixtures.CONFIG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.query.Fixtures;
import io.shunt.query.admission.HeapBudget;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Lane;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.Planner;
import io.shunt.query.replan.TaskStatus;
import io.shunt.query.reuse.ResultReuse;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The plan has two scorers and a join. */
class RowLedgerTest {
    private final CostModel model = Fixtures.createCostModel();
    private final Plan plan = Planner.planScreen(Fixtures.SNAPSHOT);
    private final TaskTracker tasks = new TaskTracker(CONFIG, model, null, null, null, new SplittableRandom(1));
    private final RowScheduler scheduler = new RowScheduler(Lane.SCREEN, CONFIG, model, null, tasks);
    private final RowPipeline pipeline = new PipelineFactory(
                    scheduler,
                    new MemoryBudget(new HeapBudget(2 << 20)),
                    null,
                    null,
                    new ResultReuse(null, new Metrics(), CONFIG, model, null, 0))
            .createPipeline(
                    plan,
                    new ClientRequest(new ClientRequest.Key(null, 1), Request.getDefaultInstance(), 0, 0, null),
                    new PlanHistory(null),
                    null);
    private final List<StageExecution> stages = scheduler.createStages(pipeline, plan);
    private final RowLedger ledger = new RowLedger(stages, Lane.SCREEN);
    private final Row row = addQueuedRow();

    @Test
    void queuesARowForEachStageInTurnAndCountsItOnce() {
        for (int stageIndex = 1; stageIndex < 3; stageIndex++) {
            startAttempt(stageIndex);
            ledger.advanceRow(row, stageIndex, 0);
            assertThat(stages.get(stageIndex).getRows()).containsExactly(row);
            ledger.checkEveryRow();
        }
        startAttempt(3);
        assertThat(ledger.getUnfinishedCount()).isOne();
        ledger.finishRow(row, RuleMatcher.Match.CLEAR);

        assertThat(ledger.getUnfinishedCount()).isZero();
        assertThat(ledger.getCheckpointedCount()).isOne();
    }

    @Test
    void leavesARowWithAnOwnerThatAlsoRunsItsLaterStages() {
        Attempt fused = startAttempt(3);
        ledger.advanceRow(row, 2, 0);

        assertThat(row.isOwnedBy(fused)).isTrue();
        assertThat(stages).flatMap(StageExecution::getRows).isEmpty();
    }

    @Test
    void queuesAMovedRowFirstAndRemovesItIfTheReplacedAttemptWins() {
        Attempt replaced = startAttempt(3);
        Row waitingRow = addQueuedRow();
        ledger.queueRow(row, replaced, 0);
        assertThat(stages.getFirst().getRows()).containsExactly(row, waitingRow);

        ledger.finishRow(row, RuleMatcher.Match.CLEAR);
        assertThat(stages.getFirst().getRows()).containsExactly(waitingRow);
        ledger.checkEveryRow();
    }

    @Test
    void rejectsASecondOwnerAndASecondVerdict() {
        startAttempt(3);
        assertThatThrownBy(() -> startAttempt(3)).hasMessageContaining("expected QUEUED");

        ledger.finishRow(row, RuleMatcher.Match.CLEAR);
        assertThatThrownBy(() -> ledger.finishRow(row, RuleMatcher.Match.CLEAR)).hasMessageContaining("joined twice");
    }

    @Test
    void detectsARowThatIsQueuedTwiceOrLost() {
        stages.getLast().addRow(row, 0);
        assertThatThrownBy(ledger::checkCoverage).hasMessageContaining("row_count=2, expected 1");

        stages.forEach(StageExecution::clear);
        assertThatThrownBy(ledger::checkCoverage).hasMessageContaining("row_count=0, expected 1");
    }

    @Test
    void detectsARowThatIsInOneTaskTwice() {
        startAttempt(3).rows.add(row);

        assertThatThrownBy(ledger::checkEveryRow).hasMessageContaining("row_key=" + row.getKey() + " twice");
    }

    @Test
    void detectsEqualRunningRowsUnlessTheyBelongToDifferentScreens() {
        for (int count = 0; count < 2; count++) {
            pipeline.checkEveryRow();
            Row equalRow = pipeline.addRow(row.getKey(), row.payload);
            pipeline.getLedger().queueRow(equalRow, null, 0);
            var task = new BatchTask(tasks, plan.createFragment(0, 3), Fixtures.createNode(1, 0), stages.getFirst(), 0);
            pipeline.startAttempt(task, 0, null).takeRow(equalRow, 0);
        }
        assertThatThrownBy(pipeline::checkEveryRow).hasMessageContaining("twice");

        pipeline.getDeadlines().share(_ -> createRequest(1, 0));
        assertThatThrownBy(pipeline::checkEveryRow).hasMessageContaining("twice");

        pipeline.getDeadlines().share(sharedRow -> createRequest(sharedRow.index, 0));
        pipeline.checkEveryRow();

        pipeline.getDeadlines().share(sharedRow -> createRequest(1, sharedRow.index));
        pipeline.checkEveryRow();
    }

    private static ClientRequest createRequest(long requestId, long arrivalNanos) {
        return new ClientRequest(
                new ClientRequest.Key(null, requestId), Request.getDefaultInstance(), arrivalNanos, 0, null);
    }

    @Test
    void detectsARowWhoseOwnerHasEnded() {
        startAttempt(3).task.recordEnd(TaskStatus.State.LOST, 0);

        assertThatThrownBy(ledger::checkEveryRow).hasMessageContaining("nothing is responsible");
    }

    @Test
    void queuesARowWhoseOwnerFailsToScoreItAfterAReplacedAttemptHasScoredIt() {
        RowLedger pipelineLedger = pipeline.getLedger();
        Row scoredRow = pipeline.addRow(row.getKey(), row.payload);
        pipelineLedger.queueRow(scoredRow, null, 0);
        var task = new BatchTask(tasks, plan.createFragment(0, 3), Fixtures.createNode(1, 0), stages.getFirst(), 0);
        Attempt owner = pipeline.startAttempt(task, 0, null);
        owner.takeRow(scoredRow, 0);
        pipelineLedger.advanceRow(scoredRow, 2, 0);

        ScoreFailure failure =
                ScoreFailure.newBuilder().setCause(ScoreFailure.Cause.OVERDUE).build();
        pipeline.getScoreFailures().onFailure(scoredRow, owner, failure, 0);
        task.recordEnd(TaskStatus.State.COMPLETED, 0);

        pipelineLedger.checkEveryRow();
        assertThat(scoredRow.state).isEqualTo(Row.State.QUEUED);
        assertThat(scoredRow.stageIndex).isEqualTo(2);
    }

    private Row addQueuedRow() {
        EncodedScan scan = EncodedScan.of(Scan.builder(
                        "a0", "1", Instant.EPOCH, "parcel-" + ledger.getRows().size())
                .build());
        var newRow = new Row(scan.key(), scan.payload(), new ScanParser().locateFields(scan.payload()), 2);
        ledger.addRow(newRow);
        ledger.queueRow(newRow, null, 0);
        return newRow;
    }

    private Attempt startAttempt(int endStageIndex) {
        var task = new BatchTask(
                tasks,
                plan.createFragment(row.stageIndex, endStageIndex),
                Fixtures.createNode(1, 0),
                stages.get(row.stageIndex),
                0);
        Attempt attempt = pipeline.startAttempt(task, row.stageIndex, null);
        ledger.assignRow(row, attempt);
        attempt.rows.add(row);
        ledger.checkEveryRow();
        return attempt;
    }
}
