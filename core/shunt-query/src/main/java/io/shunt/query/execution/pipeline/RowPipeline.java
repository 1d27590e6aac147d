package io.shunt.query.execution.pipeline;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.query.admission.AdmissionController;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.QueryExecution;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.delta.VerdictRebaser;
import io.shunt.query.execution.result.MatchPool;
import io.shunt.query.execution.result.RecallComparison;
import io.shunt.query.execution.screen.ScreenGroup;
import io.shunt.query.execution.task.RemoteTask;
import io.shunt.query.execution.task.RowResults;
import io.shunt.query.execution.task.WorkerTask;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.execution.trace.RequestTimeline;
import io.shunt.query.plan.Plan;
import io.shunt.query.replan.Trigger;
import io.shunt.query.scoring.ScoreRecovery;
import io.shunt.rules.DeltaIndex;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Takes the rows of one {@link ScreenGroup}, or of one part of a sweep, through the stages of its plan. */
public final class RowPipeline implements AdmissionController.Candidate {
    /** The batch of a long screen that is behind schedule is due after those of screens with deadlines of up to 500 ms, and before most sweeps' tasks. */
    private static final long MAX_SCREEN_BATCH_DELAY_NANOS = 125_000_000;

    private static final int MAX_MOVE_COUNT = 24;

    /** The deadline of the first query, which orders the pipelines. No later query has an earlier one. */
    final long firstDeadlineNanos;
    /** Orders pipelines that have the same deadline. */
    final long sequence;
    /** Identifies the query to the workers' scorers. All parts of a sweep have the same. */
    public final int queryHash;

    private final RowScheduler scheduler;
    private final PlanHistory history;
    private final MemoryBudget.Reservation memory;
    private final DeltaService deltas;
    private final ScanParser parser;
    private final Listener listener;
    private final List<StageExecution> stages;
    private final RowLedger ledger;
    private final MatchPool matches;
    private final ScoreFailures scoreFailures;
    private final VerdictRebaser rebaser;
    private final long timeoutNanos;
    /** For how long a moved part has waited on other coordinators. */
    private final long previousWaitNanos;
    /** The earliest deadline of the queries that still wait. */
    private long deadlineNanos;
    /** The latest deadline of the queries. */
    private long taskDeadlineNanos;
    /** Null unless the rows belong to several queries. */
    private @Nullable Function<Row, ClientRequest> rowRequests;

    private Plan plan;
    private @Nullable RecallComparison comparison;
    private LongSupplier deltaSilence = () -> 0;
    private double expectedRowCount;
    private long batchDueNanos;
    private long inputKnownNanos = RequestTimeline.NOT_REACHED;
    private long lastScoredNanos;
    /** Background work reads it, to stop early. */
    private volatile boolean closed;

    /** The owner of a pipeline. */
    public interface Listener {
        /** Every row is joined or has failed. After a rebase, another call follows. */
        void onRowsFinished(long nowNanos);

        /** The pipeline has closed. */
        void onPipelineFailed(Failure failure);
    }

    RowPipeline(
            RowScheduler scheduler,
            MemoryBudget.Reservation memory,
            ScoreRecovery recovery,
            DeltaService deltas,
            ScanParser parser,
            Plan plan,
            ClientRequest request,
            PlanHistory history,
            Listener listener) {
        this.scheduler = scheduler;
        this.memory = memory;
        this.matches = new MatchPool(memory);
        this.deltas = deltas;
        this.parser = parser;
        this.plan = plan;
        this.timeoutNanos = request.getTimeoutNanos();
        this.previousWaitNanos =
                MICROSECONDS.toNanos(request.message().getPart().getPreviousWaitMicros());
        this.firstDeadlineNanos = request.deadlineNanos();
        this.deadlineNanos = firstDeadlineNanos;
        this.taskDeadlineNanos = firstDeadlineNanos;
        this.history = history;
        this.listener = listener;
        this.sequence = scheduler.allocateSequence();
        this.queryHash = request.message().hasSweep()
                ? Long.hashCode(request.message().getSweep().getQueryId())
                : Objects.hash(request.key().requestId(), request.arrivalNanos());
        this.stages = scheduler.createStages(this, plan);
        this.ledger = new RowLedger(stages, scheduler.getLane());
        this.rebaser = new VerdictRebaser(this, deltas);
        boolean listsFailedRows = request.message().getScreen().getListFailedRows()
                || request.message().getSweep().getListFailedRows();
        this.scoreFailures = new ScoreFailures(recovery, this, listsFailedRows);
    }

    /** Throws {@code OVERLOADED} unless the lane has capacity for about {@code rowCount} more rows. */
    public void admit(double rowCount, long nowNanos) {
        expectedRowCount = rowCount;
        scheduler.getAdmission().admit(this, nowNanos);
    }

    /**
     * Returns whether {@code rowCount} rows of the screen {@code request} may be added. All rows together must cost less
     * than one exchange, so that no schedule would gain by separating them.
     */
    public boolean canShare(ClientRequest request, int rowCount) {
        SchedulerConfig config = scheduler.getConfig();
        CostModel model = scheduler.getCostModel();
        double rowNanos = (stages.size() - 1) * model.getScoreCosts().getMeanCpuNanos()
                + model.getJoinCosts().getMeanCpuNanos();
        int totalRowCount = ledger.getRows().size() + rowCount;
        return totalRowCount * rowNanos < config.exchangeCpuNanos
                && totalRowCount <= config.maxBatchRowCount
                && request.deadlineNanos() >= firstDeadlineNanos
                && config.getStepNanos(request.getTimeoutNanos() - timeoutNanos) <= BatchTask.SAME_URGENCY_NANOS
                && !closed
                && !isFinished()
                && !history.hasTasks();
    }

    /** Notes that the rows belong to several screens, whose requests {@code newRowRequests} returns. */
    public void share(Function<Row, ClientRequest> newRowRequests) {
        rowRequests = newRowRequests;
    }

    /** Throws {@link IllegalStateException} if a row is lost, or is twice in the tasks of one query. */
    public void checkEveryRow() {
        Function<Row, ClientRequest> requests = rowRequests;
        if (requests == null) {
            ledger.checkEveryRow();
        } else {
            // An ended screen's rows stay here, and a later duplicate of its request has the same key.
            ledger.checkEveryRow(requests::apply);
        }
    }

    public boolean isShared() {
        return rowRequests != null;
    }

    /** Lets the rows wait until {@code dueNanos} for those of later queries to fill their batch. */
    public void setBatchDueNanos(long dueNanos) {
        batchDueNanos = dueNanos;
    }

    /** Adds a row that the caller holds until it {@linkplain RowLedger#queueRow queues} it. */
    public Row addRow(RowKey key, ByteString payload) {
        memory.reserve((long) payload.size() + MemoryBudget.ROW_OVERHEAD_BYTES);
        var row = new Row(key, payload, parser.locateFields(payload), stages.size() - 1);
        ledger.addRow(row);
        return row;
    }

    /** Queues a new row for its first stage, unless it is quarantined or must run in isolation. */
    public void startRow(Row row, long nowNanos) {
        if (!scoreFailures.interceptRow(row, nowNanos)) {
            ledger.queueRow(row, null, nowNanos);
        }
        scoreFailures.dispatchIsolatedRows(stages, nowNanos);
    }

    /** Notes that every row has been added. */
    public void closeInput(long nowNanos) {
        inputKnownNanos = nowNanos;
    }

    /** Notes that further rows may be added. */
    public void reopenInput() {
        inputKnownNanos = RequestTimeline.NOT_REACHED;
        scheduler.getAdmission().add(this);
    }

    /** Applies one event. An exception fails this query and no other. */
    public void runStep(long nowNanos, Runnable step) {
        if (closed) {
            return;
        }
        boolean wasFinished = isFinished();
        try {
            step.run();
            if (!closed) {
                scoreFailures.dispatchIsolatedRows(stages, nowNanos);
            }
        } catch (RuntimeException e) {
            fail(QueryExecution.toFailure(e));
        }
        if (!closed && !wasFinished && isFinished()) {
            scheduler.getAdmission().remove(this);
            listener.onRowsFinished(nowNanos);
        }
    }

    public Attempt startAttempt(WorkerTask task, int stageIndex, @Nullable Attempt replacedAttempt) {
        return new Attempt(this, task, stageIndex, replacedAttempt);
    }

    /** Commits what no other attempt has. The attempt's rows start at {@code firstRowIndex} of its task. */
    void commitResults(Attempt attempt, RowResults results, int firstRowIndex, long nowNanos) {
        runStep(nowNanos, () -> {
            results.checkVersion(attempt.snapshot);
            for (int index = 0; index < attempt.rows.size(); index++) {
                commitRow(attempt, attempt.rows.get(index), results, firstRowIndex + index, nowNanos);
            }
        });
    }

    public void commitRow(Attempt attempt, Row row, RowResults results, int rowIndex, long nowNanos) {
        ScoreFailure failure = results.findFailure(rowIndex);
        if (failure != null) {
            scoreFailures.onFailure(row, attempt, failure, nowNanos);
            return;
        }
        recordCosts(attempt, row, results, rowIndex);
        if (row.isFinished()) {
            return;
        }
        // An attempt that has kept its row through a rebase delivers a verdict of its own version.
        boolean hasVerdict =
                results.isJoined(rowIndex) && (row.isOwnedBy(attempt) || attempt.snapshot.equals(plan.getSnapshot()));
        int scoredStageIndex = attempt.stageIndex + (results.isScored(rowIndex) ? results.getScorerCount() : 0);
        // A result reports the scores from which its verdict was computed, even if a scorer is not deterministic.
        for (int stageIndex = hasVerdict ? attempt.stageIndex : row.stageIndex;
                stageIndex < scoredStageIndex;
                stageIndex++) {
            row.scores[stageIndex] = results.getScore(rowIndex, stageIndex - attempt.stageIndex);
        }
        if (hasVerdict) {
            DeltaIndex.CountedMatch match = matches.decodeMatch(results.findMatch(rowIndex));
            setMatch(row, match);
            ledger.finishRow(row, requireNonNull(row.match));
            rebaser.addRow(row, attempt.snapshot.ruleVersion());
            scheduler.getAdmission().recordFinishedRow();
            attempt.history.commitRow(row);
        } else if (scoredStageIndex > row.stageIndex) {
            ledger.advanceRow(row, scoredStageIndex, nowNanos);
            lastScoredNanos = nowNanos;
            if (!attempt.task.getFragment().hasJoin()) {
                attempt.history.commitRow(row);
            }
        }
    }

    public void setMatch(Row row, DeltaIndex.CountedMatch match) {
        row.match = matches.replaceMatch(row.match, match.match());
        row.blockingRuleCount = match.blockingRuleCount();
    }

    /** Counts {@code bytes} until the pipeline closes, or throws {@link ShuntException}. */
    public void reserveMemory(long bytes) {
        memory.reserve(bytes);
    }

    private void recordCosts(Attempt attempt, Row row, RowResults results, int rowIndex) {
        CostModel model = scheduler.getCostModel();
        if (results.isScored(rowIndex)) {
            long scorerCpuNanos = results.getScoreCpuNanos(rowIndex) / results.getScorerCount();
            // A row that is costly to score is probably as costly to join.
            row.costRatio = (float) RowResults.computeCostRatio(
                    (double) scorerCpuNanos, model.getScoreCosts().estimateCpuNanos(row.streamHash));
            model.getScoreCosts().record(row.streamHash, scorerCpuNanos);
            attempt.history.actualCpuNanos += results.getScoreCpuNanos(rowIndex);
        }
        if (results.isJoined(rowIndex)) {
            model.getJoinCosts().record(row.streamHash, results.getJoinCpuNanos(rowIndex));
            attempt.history.actualCpuNanos += results.getJoinCpuNanos(rowIndex);
        }
    }

    /** Queues exactly the rows that {@code attempt} owns again. */
    void replaceAttempt(Attempt attempt, Trigger trigger, String reason, long nowNanos) {
        runStep(nowNanos, () -> {
            List<Row> ownedRows =
                    attempt.rows.stream().filter(row -> row.isOwnedBy(attempt)).toList();
            if (ownedRows.isEmpty()) {
                return;
            }
            if (attempt.moveCount == MAX_MOVE_COUNT) {
                throw new ShuntException(
                        ErrorCode.DEADLINE_EXCEEDED,
                        "cause=%s: %s, after move_count=%d".formatted(trigger.getLabel(), reason, MAX_MOVE_COUNT));
            }
            history.addRevision(trigger, reason, attempt.history, ledger.getCheckpointedCount(), nowNanos);
            ownedRows.forEach(row -> ledger.queueRow(row, attempt, nowNanos));
            if (attempt.task.getEndNanos() >= 0) {
                attempt.releaseRows();
            }
            ledger.checkCoverage();
        });
    }

    /** Continues with {@code newPlan}, which differs only in its rule version. Scores stay valid. */
    public void rebase(Plan newPlan, long nowNanos) {
        history.addRevision(
                Trigger.VERSION,
                "rule_version=%d replaces rule_version=%d"
                        .formatted(
                                newPlan.getSnapshot().ruleVersion(),
                                plan.getSnapshot().ruleVersion()),
                null,
                ledger.getCheckpointedCount(),
                nowNanos);
        plan = newPlan;
        // Fetching and compiling a delta takes about as long as two batches. Its late passes could change the rows
        // of a screen that a shared pipeline has already answered.
        if (isShared() || predictRejoinNanos() < 2 * scheduler.getConfig().maxBatchNanos) {
            rejoinRows(nowNanos);
        } else {
            rebaser.startPass();
        }
    }

    /** Predicts the time in which the workers join all finished rows again. */
    public double predictRejoinNanos() {
        double rowCount = ledger.getRows().size() - ledger.getUnfinishedCount();
        return scheduler.getAdmission().predictDrainNanos(rowCount)
                + rowCount / scheduler.getConfig().maxBatchRowCount * scheduler.getConfig().exchangeCpuNanos;
    }

    /** Predicts the time that one thread takes for {@code joinCount} joins with the whole catalog. */
    public double predictLocalJoinNanos(double joinCount) {
        return joinCount * scheduler.getCostModel().getJoinCosts().getMeanCpuNanos();
    }

    /** Discards every verdict, including those that are being computed. */
    public void rejoinRows(long nowNanos) {
        rebaser.clear();
        history.discardVerdicts();
        ledger.discardVerdicts(nowNanos);
        ledger.checkCoverage();
        if (!isFinished()) {
            scheduler.getAdmission().add(this);
        }
    }

    public void fail(Failure failure) {
        if (!closed) {
            close();
            listener.onPipelineFailed(failure);
        }
    }

    /** Drops the queued rows. The running tasks are cancelled on the next tick, unless other queries need them. */
    public void close() {
        if (!closed) {
            closed = true;
            stages.forEach(StageExecution::clear);
            scoreFailures.cancelRecoveries();
            scheduler.getAdmission().remove(this);
            memory.release();
        }
    }

    /** Returns whether the rows of {@code stage} should wait for those of later queries, or for this query's earlier stages. */
    boolean awaitsMoreRows(StageExecution stage, long nowNanos) {
        boolean hasEarlierRows = !isInputKnown()
                || (stage.stageIndex > 0
                        && ledger.getCheckpointedCount() < ledger.getRows().size());
        return stage.getRows().getFirst().attempt == null
                && stage.getRows().size() < scheduler.getConfig().maxBatchRowCount
                && (nowNanos < batchDueNanos
                        || (hasEarlierRows && stage.getWaitNanos(nowNanos) < getMaxBatchNanos() / 4));
    }

    /** Names what the query is waiting for. */
    public String describeDelay() {
        return describeDelay(
                ledger.getRows().size() - ledger.getUnfinishedCount(),
                ledger.getRows().size());
    }

    /** Like {@link #describeDelay()}, but it counts only {@code queryRows}, which are all the rows of one screen. */
    public String describeDelay(List<Row> queryRows) {
        return describeDelay(queryRows.stream().filter(Row::isFinished).count(), queryRows.size());
    }

    private String describeDelay(long finishedRowCount, int rowCount) {
        RemoteTask task = history.findAwaitedTask();
        String cause = task == null && !rebaser.isCurrent()
                ? "cause=version: the verdicts were being rebased to rule_version="
                        + plan.getSnapshot().ruleVersion()
                : task == null
                        ? "cause=capacity: no suitable worker was free" + history.describeLastOutcome()
                        : "cause=" + (task.getNode().isSuspect() ? "silence" : "queue") + ": waiting for " + task;
        return "%s; joined_rows=%d of %d, replan_count=%d"
                .formatted(cause, finishedRowCount, rowCount, history.getReplanCount());
    }

    public long getInputKnownNanos() {
        return inputKnownNanos;
    }

    /** Returns when the last row left separate scoring, or {@link RequestTimeline#NOT_REACHED} if the query waits for that. */
    public long getScoredNanos() {
        RemoteTask task = history.findAwaitedTask();
        return !isFinished() && task != null && !task.getFragment().hasJoin()
                ? RequestTimeline.NOT_REACHED
                : Math.max(inputKnownNanos, lastScoredNanos);
    }

    public boolean isInputKnown() {
        return inputKnownNanos != RequestTimeline.NOT_REACHED;
    }

    public boolean isFinished() {
        return isInputKnown() && ledger.getUnfinishedCount() == 0 && rebaser.isCurrent();
    }

    /** Returns whether {@code queryRows}, which are all the rows of one query, are final. */
    public boolean hasFinished(List<Row> queryRows) {
        if (isFinished()) {
            return true;
        }
        boolean hasFinished = isShared() && !closed;
        for (int index = 0; hasFinished && index < queryRows.size(); index++) {
            hasFinished = queryRows.get(index).isFinished();
        }
        return hasFinished;
    }

    public boolean isClosed() {
        return closed;
    }

    public void setDeltaSilence(LongSupplier silentNanos) {
        deltaSilence = silentNanos;
    }

    /** Returns for how long the catalog has left this pipeline's last read of a delta unanswered. */
    public long getDeltaSilentNanos() {
        return deltaSilence.getAsLong();
    }

    /** Makes the result that of a recall. */
    public void setComparison(RecallComparison newComparison) {
        comparison = newComparison;
    }

    public @Nullable RecallComparison findComparison() {
        return comparison;
    }

    public Plan getPlan() {
        return plan;
    }

    public Lane getLane() {
        return scheduler.getLane();
    }

    public DeltaService getDeltaService() {
        return deltas;
    }

    public RowLedger getLedger() {
        return ledger;
    }

    public PlanHistory getHistory() {
        return history;
    }

    public ScoreFailures getScoreFailures() {
        return scoreFailures;
    }

    long getMaxBatchNanos() {
        return scheduler.getConfig().getMaxBatchNanos(timeoutNanos);
    }

    /** Returns the time by which workers order a task of {@code nowNanos}. Only a sweep that is about to miss overtakes screens. */
    public long getDueNanos(long nowNanos) {
        long boundedNanos = computeDueNanos(nowNanos, MAX_SCREEN_BATCH_DELAY_NANOS);
        long unboundedNanos = getUnboundedDueNanos(nowNanos);
        return unboundedNanos > boundedNanos && isAheadOfSchedule(nowNanos) ? unboundedNanos : boundedNanos;
    }

    /** Returns whether the rate so far finishes all rows, and those that wait behind them, within half of the timeout. */
    private boolean isAheadOfSchedule(long nowNanos) {
        int rowCount = ledger.getRows().size();
        double elapsedShare = 1 - (double) (firstDeadlineNanos - nowNanos) / timeoutNanos;
        int finishedCount = rowCount - ledger.getUnfinishedCount();
        return finishedCount > 0 && finishedCount > 2 * elapsedShare * (rowCount + scheduler.countLaterRows(this));
    }

    /** Returns the due time without the bound for long screens. It decides which rows may share a task. */
    long getUnboundedDueNanos(long nowNanos) {
        return computeDueNanos(nowNanos, Long.MAX_VALUE);
    }

    private long computeDueNanos(long nowNanos, long maxDelayNanos) {
        if (getLane() == Lane.SWEEP) {
            return firstDeadlineNanos;
        }
        SchedulerConfig config = scheduler.getConfig();
        long stepNanos = config.getStepNanos(timeoutNanos);
        // Once a fixed due time had passed, all further batches of such a screen would overtake every newer screen.
        boolean isLongRunning =
                stepNanos > BatchTask.SAME_URGENCY_NANOS || ledger.getRows().size() > config.maxBatchRowCount;
        return isLongRunning
                ? nowNanos + Math.min(maxDelayNanos, config.getStepNanos(firstDeadlineNanos - nowNanos))
                : firstDeadlineNanos - timeoutNanos + stepNanos;
    }

    @Override
    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    public void setDeadlineNanos(long newDeadlineNanos) {
        deadlineNanos = newDeadlineNanos;
    }

    /** Returns the deadline of the query that holds {@code row}. */
    long getDeadlineNanos(Row row) {
        return rowRequests == null ? deadlineNanos : rowRequests.apply(row).deadlineNanos();
    }

    /** Returns when no query can use a task's output any longer. */
    long getTaskDeadlineNanos() {
        return taskDeadlineNanos;
    }

    public void extendTaskDeadline(long queryDeadlineNanos) {
        taskDeadlineNanos = Math.max(taskDeadlineNanos, queryDeadlineNanos);
    }

    @Override
    public long getTimeoutNanos() {
        return timeoutNanos;
    }

    public boolean isMovedPart() {
        return previousWaitNanos > 0;
    }

    /** Returns whether reads that began at {@code startNanos} must fail now if they lack a quorum. */
    public boolean isFailureDue(long startNanos, long nowNanos) {
        return scheduler.getConfig().isFailureDue(startNanos - previousWaitNanos, deadlineNanos, nowNanos);
    }

    @Override
    public int getUnfinishedRowCount() {
        return ledger.getUnfinishedCount();
    }

    @Override
    public double estimateUnreadRowCount() {
        return isInputKnown()
                ? 0
                : Math.max(0, expectedRowCount - ledger.getRows().size());
    }

    @Override
    public boolean isMostlyFinished() {
        return 2 * ledger.getUnfinishedCount() < ledger.getRows().size();
    }

    @Override
    public void shed(String reason) {
        fail(Failures.create(ErrorCode.OVERLOADED, reason));
    }
}
