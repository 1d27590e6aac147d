package io.shunt.query.execution.pipeline;

import static io.shunt.query.Fixtures.CONFIG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.protocol.ScorerSet;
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
import io.shunt.query.cost.Optimizer;
import io.shunt.query.cost.ScorerOrder;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.Planner;
import io.shunt.query.replan.Reoptimizer;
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
    private final Fragment wholeFragment = plan.createFragment(ScorerSet.ofFirst(2), true);
    private final TaskTracker tasks = new TaskTracker(
            CONFIG,
            model,
            null,
            new Reoptimizer(CONFIG, new Optimizer(model, ScorerOrder.BY_COST), List.of()),
            null,
            new SplittableRandom(1));
    private final RowScheduler scheduler = new RowScheduler(Lane.SCREEN, CONFIG, model, null, tasks, null);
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
    private final PipelineStages stages = startPipeline();
    private final RowLedger ledger = new RowLedger(stages, Lane.SCREEN);
    private final Row row = addQueuedRow();

    @Test
    void queuesARowForEachStageInTurnAndCountsItOnce() {
        for (int scorerIndex = 0; scorerIndex < 2; scorerIndex++) {
            startAttempt(plan.createFragment(ScorerSet.of(scorerIndex), false));
            ledger.advanceRow(row, ScorerSet.of(scorerIndex), 0);
            assertThat(stages.getAll().getLast().getRows()).containsExactly(row);
            assertThat(row.stage.pendingScorers.size()).isEqualTo(1 - scorerIndex);
            ledger.checkEveryRow();
        }
        startAttempt(plan.createFragment(ScorerSet.NONE, true));
        assertThat(ledger.getUnfinishedCount()).isOne();

        ledger.finishRow(row, RuleMatcher.Match.CLEAR);

        assertThat(ledger.getUnfinishedCount()).isZero();
        assertThat(ledger.getCheckpointedCount()).isOne();
    }

    @Test
    void leavesARowWithAnOwnerThatAlsoRunsItsLaterStages() {
        Attempt fused = startAttempt(wholeFragment);
        ledger.advanceRow(row, ScorerSet.ofFirst(2), 0);

        assertThat(row.isOwnedBy(fused)).isTrue();
        assertThat(stages.getAll()).flatMap(StageExecution::getRows).isEmpty();
    }

    @Test
    void queuesAMovedRowFirstAndRemovesItIfTheReplacedAttemptWins() {
        Attempt replaced = startAttempt(wholeFragment);
        Row waitingRow = addQueuedRow();
        ledger.queueRow(row, replaced, 0);
        assertThat(stages.getAll().getFirst().getRows()).containsExactly(row, waitingRow);

        ledger.finishRow(row, RuleMatcher.Match.CLEAR);
        assertThat(stages.getAll().getFirst().getRows()).containsExactly(waitingRow);
        ledger.checkEveryRow();
    }

    @Test
    void rejectsASecondOwnerAndASecondVerdict() {
        startAttempt(wholeFragment);
        assertThatThrownBy(() -> startAttempt(wholeFragment)).hasMessageContaining("expected QUEUED");

        ledger.finishRow(row, RuleMatcher.Match.CLEAR);
        assertThatThrownBy(() -> ledger.finishRow(row, RuleMatcher.Match.CLEAR)).hasMessageContaining("joined twice");
    }

    @Test
    void detectsARowThatIsQueuedTwiceOrLost() {
        stages.getAll().getLast().addRow(row, 0);
        assertThatThrownBy(ledger::checkCoverage).hasMessageContaining("row_count=2, expected 1");

        stages.getAll().forEach(StageExecution::clear);
        assertThatThrownBy(ledger::checkCoverage).hasMessageContaining("row_count=0, expected 1");
    }

    @Test
    void detectsARowThatIsInOneTaskTwice() {
        startAttempt(wholeFragment).rows.add(row);

        assertThatThrownBy(ledger::checkEveryRow).hasMessageContaining("row_key=" + row.getKey() + " twice");
    }

    @Test
    void detectsEqualRunningRowsUnlessTheyBelongToDifferentScreens() {
        for (int count = 0; count < 2; count++) {
            pipeline.checkEveryRow();
            Row equalRow = pipeline.addRow(row.getKey(), row.payload);
            pipeline.getLedger().queueRow(equalRow, null, 0);
            var task = new BatchTask(
                    tasks,
                    wholeFragment,
                    Fixtures.createNode(1, 0),
                    stages.getAll().getFirst(),
                    0);
            pipeline.startAttempt(task, ScorerSet.NONE, null).takeRow(equalRow, 0);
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
        startAttempt(wholeFragment).task.recordEnd(TaskStatus.State.LOST, 0);

        assertThatThrownBy(ledger::checkEveryRow).hasMessageContaining("nothing is responsible");
    }

    @Test
    void queuesARowWhoseOwnerFailsToScoreItAfterAReplacedAttemptHasScoredIt() {
        RowLedger pipelineLedger = pipeline.getLedger();
        Row scoredRow = pipeline.addRow(row.getKey(), row.payload);
        pipelineLedger.queueRow(scoredRow, null, 0);
        var task = new BatchTask(
                tasks, wholeFragment, Fixtures.createNode(1, 0), stages.getAll().getFirst(), 0);
        Attempt owner = pipeline.startAttempt(task, ScorerSet.NONE, null);
        owner.takeRow(scoredRow, 0);
        pipelineLedger.advanceRow(scoredRow, ScorerSet.ofFirst(2), 0);

        ScoreFailure failure =
                ScoreFailure.newBuilder().setCause(ScoreFailure.Cause.OVERDUE).build();
        pipeline.getScoreFailures().onFailure(scoredRow, owner, failure, 0);
        task.recordEnd(TaskStatus.State.COMPLETED, 0);

        pipelineLedger.checkEveryRow();
        assertThat(scoredRow.state).isEqualTo(Row.State.QUEUED);
        assertThat(scoredRow.knownScorers.size()).isEqualTo(2);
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

    private PipelineStages startPipeline() {
        pipeline.getAdaptivePlan().start(1, 0);
        return new PipelineStages(pipeline, scheduler);
    }

    private Attempt startAttempt(Fragment fragment) {
        var task = new BatchTask(
                tasks, fragment, Fixtures.createNode(1, 0), stages.getAll().getLast(), 0);
        Attempt attempt = pipeline.startAttempt(task, row.knownScorers, null);
        ledger.assignRow(row, attempt);
        attempt.rows.add(row);
        ledger.checkEveryRow();
        return attempt;
    }
}
