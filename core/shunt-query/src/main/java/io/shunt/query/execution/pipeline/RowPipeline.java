package io.shunt.query.execution.pipeline;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.FailedRow;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.query.admission.AdmissionController;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.InactiveScorerCosts;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.ScorerCosts;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.QueryExecution;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.delta.VerdictRebaser;
import io.shunt.query.execution.result.MatchPool;
import io.shunt.query.execution.result.RecallComparison;
import io.shunt.query.execution.screen.ScreenGroup;
import io.shunt.query.execution.task.WorkerTask;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.execution.trace.RequestTimeline;
import io.shunt.query.plan.PhysicalPlan;
import io.shunt.query.plan.Plan;
import io.shunt.query.reuse.ResultReuse;
import io.shunt.query.reuse.ReuseSession;
import io.shunt.query.scoring.ScoreRecovery;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Takes the rows of one {@link ScreenGroup}, or of one part of a sweep, through the stages of its plan. */
public final class RowPipeline implements AdmissionController.Candidate {

    /** Orders pipelines that have the same deadline. */
    final long sequence;
    /** Identifies the query to the workers' scorers. All parts of a sweep have the same. */
    public final int queryHash;
    /** The rows belong to a recall job, and get only the capacity that queries leave. */
    final boolean isForJob;

    private final RowScheduler scheduler;
    private final PlanHistory history;
    private final MemoryBudget.Reservation memory;
    private final DeltaService deltas;
    private final ScanParser parser;
    final Listener listener;
    private final AdaptivePlan plan;
    private final PipelineStages stages;
    private final RowLedger ledger;
    private final ScoreFailures scoreFailures;
    private final VerdictRebaser rebaser;
    private final ReuseSession<Row> reuse;
    private final ResultCommitter committer;
    private final QueryDeadlines deadlines;
    private final BatchTiming timing;

    private final @Nullable InactiveScorerCosts inactiveScorerCosts;

    private @Nullable RecallComparison comparison;
    private LongSupplier deltaSilence = () -> 0;

    private long inputKnownNanos = RequestTimeline.NOT_REACHED;
    /** Background work reads it, to stop early. */
    private volatile boolean closed;

    /** The owner of a pipeline. */
    public interface Listener {
        /** Every row is joined or has failed. After a rebase, another call follows. */
        void onRowsFinished(long nowNanos);

        /** The pipeline has closed. */
        void onPipelineFailed(Failure failure);

        /** A row is about to be listed as failed. Throws {@link ShuntException} to fail the pipeline instead. */
        default void checkFailedRow(FailedRow row, ScoreFailure.Cause cause) {}
    }

    RowPipeline(
            RowScheduler scheduler,
            MemoryBudget.Reservation memory,
            ScoreRecovery recovery,
            DeltaService deltas,
            ResultReuse results,
            ScanParser parser,
            Plan logicalPlan,
            ClientRequest request,
            PlanHistory history,
            Listener listener) {
        this.scheduler = scheduler;
        this.memory = memory;

        this.deltas = deltas;
        this.parser = parser;
        this.inactiveScorerCosts = request.message().getSweep().hasScorerDigest()
                ? new InactiveScorerCosts(scheduler.getCostModel())
                : null;
        this.plan = new AdaptivePlan(this, scheduler, logicalPlan);
        this.deadlines = new QueryDeadlines(scheduler.getConfig(), request);
        this.timing = new BatchTiming(this, scheduler, deadlines);
        this.history = history;
        this.listener = listener;
        this.sequence = scheduler.allocateSequence();
        this.queryHash = request.message().hasSweep()
                ? Long.hashCode(request.message().getSweep().getQueryId())
                : Objects.hash(request.key().requestId(), request.arrivalNanos());
        this.isForJob = request.message().getSweep().getRecall().hasStep();
        this.stages = new PipelineStages(this, scheduler);
        this.ledger = new RowLedger(stages, scheduler.getLane());
        this.rebaser = new VerdictRebaser(this, deltas, results.getDeltaCache());
        this.committer = new ResultCommitter(this, scheduler, new MatchPool(memory), rebaser);
        this.reuse = results.openSession(new PipelineReuse(this), scheduler.getLane(), isForJob);
        if (logicalPlan.defersOnDemandScorers()) {
            // Its verdicts may be of other scores than another query's would be, so no query can wait for them.
            reuse.releaseClaims();
        }
        this.scoreFailures = new ScoreFailures(recovery, this, request.message());
    }

    /** Throws {@code OVERLOADED} unless the lane has capacity for the planned rows. */
    public void admit(long nowNanos) {
        if (!isForJob) {
            scheduler.getAdmission().admit(this, nowNanos);
        }
    }

    /**
     * Returns whether {@code rowCount} rows of the screen {@code request} may be added. All rows together must cost less
     * than one exchange, so that no schedule would gain by separating them.
     */
    public boolean canShare(ClientRequest request, int rowCount) {
        SchedulerConfig config = scheduler.getConfig();
        CostModel model = scheduler.getCostModel();
        double rowNanos = model.predictNeededScoreNanos() + model.getJoinCosts().getMeanCpuNanos();
        int totalRowCount = ledger.getRows().size() + rowCount;
        return totalRowCount * rowNanos < config.exchangeCpuNanos
                && totalRowCount <= config.maxBatchRowCount
                && request.deadlineNanos() >= deadlines.getFirstNanos()
                && config.getStepNanos(request.getTimeoutNanos() - getTimeoutNanos()) <= BatchTask.SAME_URGENCY_NANOS
                && !closed
                && !isFinished()
                && !history.hasTasks();
    }

    /** Throws {@link IllegalStateException} if a row is lost, or is twice in the tasks of one query. */
    public void checkEveryRow() {
        Function<Row, ClientRequest> requests = deadlines.findRowRequests();
        if (requests == null) {
            ledger.checkEveryRow();
        } else {
            // An ended screen's rows stay here, and a later duplicate of its request has the same key.
            ledger.checkEveryRow(requests::apply);
        }
    }

    /** Returns whether the sweep has named other scorers than the active ones. No parcel is judged by its verdicts. */
    public boolean usesInactiveScorers() {
        return inactiveScorerCosts != null;
    }

    RowScheduler getScheduler() {
        return scheduler;
    }

    /** Returns where the costs of this query's scorers are learned. */
    ScorerCosts getScorerCosts() {
        return inactiveScorerCosts == null ? scheduler.getCostModel() : inactiveScorerCosts;
    }

    public boolean isShared() {
        return deadlines.findRowRequests() != null;
    }

    /** Adds a row that the caller holds until it {@linkplain #startRow starts} it, unless another query has a result for it. */
    public Row addRow(RowKey key, ByteString payload) {
        memory.reserve((long) payload.size() + MemoryBudget.ROW_OVERHEAD_BYTES);
        var row = new Row(
                key,
                payload,
                parser.locateFields(payload),
                getPlan().getSnapshot().scorerNames().size());
        row.visibleScorers = getPlan().defersOnDemandScorers() ? ScorerSet.NONE : null;
        ledger.addRow(row);
        reuse.addRow(row);
        return row;
    }

    /** Queues a held row for its first stage, unless it is quarantined or must run in isolation. */
    public void startRow(Row row, long nowNanos) {
        if (row.state != Row.State.HELD) {
            return;
        }
        if (scoreFailures.interceptRow(row, nowNanos)) {
            reuse.releaseClaims();
        } else {
            ledger.queueRow(row, null, nowNanos);
        }
        scoreFailures.dispatchIsolatedRows(stages.getAll(), nowNanos);
    }

    /** Notes that every row has been added. */
    public void closeInput(long nowNanos) {
        inputKnownNanos = nowNanos;
    }

    /** Notes that further rows may be added. */
    public void reopenInput() {
        inputKnownNanos = RequestTimeline.NOT_REACHED;
        addToBacklog();
    }

    /** Counts the rows in admission again, without a check. */
    void addToBacklog() {
        if (!isForJob) {
            scheduler.getAdmission().add(this);
        }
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
                if (!isInputKnown() || ledger.getUnfinishedCount() > 0) {
                    plan.review(nowNanos);
                }
                scoreFailures.dispatchIsolatedRows(stages.getAll(), nowNanos);
            }
        } catch (RuntimeException e) {
            fail(QueryExecution.toFailure(e));
        }
        if (!closed && !wasFinished && isFinished()) {
            scheduler.getAdmission().remove(this);
            listener.onRowsFinished(nowNanos);
        }
    }

    /** {@code knownScorers} are those whose scores the rows of {@code task} have already. */
    public Attempt startAttempt(WorkerTask task, ScorerSet knownScorers, @Nullable Attempt replacedAttempt) {
        return new Attempt(this, task, knownScorers, replacedAttempt);
    }

    /** Counts {@code bytes} until the pipeline closes, or throws {@link ShuntException}. */
    public void reserveMemory(long bytes) {
        memory.reserve(bytes);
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
            stages.getAll().forEach(StageExecution::clear);
            scoreFailures.cancelRecoveries();
            reuse.releaseClaims();
            scheduler.getAdmission().remove(this);
            memory.release();
        }
    }

    public long getInputKnownNanos() {
        return inputKnownNanos;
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
        return plan.getLogicalPlan();
    }

    public PhysicalPlan getPhysicalPlan() {
        return plan.getPhysicalPlan();
    }

    public AdaptivePlan getAdaptivePlan() {
        return plan;
    }

    public Lane getLane() {
        return scheduler.getLane();
    }

    public DeltaService getDeltaService() {
        return deltas;
    }

    public ReuseSession<Row> getReuse() {
        return reuse;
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

    public ResultCommitter getCommitter() {
        return committer;
    }

    public QueryDeadlines getDeadlines() {
        return deadlines;
    }

    public BatchTiming getTiming() {
        return timing;
    }

    public VerdictRebaser getRebaser() {
        return rebaser;
    }

    /** It has no state, so a query that keeps its version creates none. */
    public VersionSwitch getVersionSwitch() {
        return new VersionSwitch(this, scheduler, stages);
    }

    @Override
    public long getDeadlineNanos() {
        return deadlines.getEarliestNanos();
    }

    @Override
    public long getTimeoutNanos() {
        return deadlines.getTimeoutNanos();
    }

    @Override
    public int getUnfinishedRowCount() {
        return ledger.getUnfinishedCount() - ledger.getParkedCount();
    }

    @Override
    public double estimateUnreadRowCount() {
        return plan.estimateUnreadRowCount();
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
