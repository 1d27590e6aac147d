package io.shunt.query.execution.pipeline;

import io.shunt.protocol.ScorerSet;
import io.shunt.query.admission.AdmissionController;
import io.shunt.query.admission.Batcher;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Estimates;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodePool;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.Work;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.PlannedFragment;
import io.shunt.query.plan.Site;
import io.shunt.query.replan.Reoptimizer;

/**
 * Binds the queued rows of one lane to workers as late as possible. A worker gets a short batch only when it has
 * almost finished the previous one, so a slow worker gets less whatever made it slow, and no number of moves can build a
 * queue on another.
 */
public final class RowScheduler {
    private static final double MAX_LAST_BATCH_RATIO = 1.5;
    /** Join workers that are less busy score the rows for which no intake node is free. */
    private static final double MAX_LENDING_UTILIZATION = 0.6;
    /** Above this utilization of a pool, recall jobs get one batch in the time of {@link #JOB_PAUSE_RATIO} batches. */
    private static final double MAX_JOB_UTILIZATION = 0.7;

    private static final int JOB_PAUSE_RATIO = 8;

    private final Lane lane;
    private final SchedulerConfig config;
    private final CostModel model;
    private final NodeSelector selector;
    private final TaskTracker tasks;
    private final Batcher batcher;
    private final AdmissionController admission;
    private final RowQueue scoreQueue = new RowQueue();
    private final RowQueue joinQueue = new RowQueue();
    private long pipelineCount;
    private long nextJobBatchNanos = Long.MIN_VALUE;
    private double meanQueuedRowCount = 1;

    public RowScheduler(
            Lane lane,
            SchedulerConfig config,
            CostModel model,
            NodeSelector selector,
            TaskTracker tasks,
            Batcher batcher) {
        this.batcher = batcher;
        this.lane = lane;
        this.config = config;
        this.model = model;
        this.selector = selector;
        this.tasks = tasks;
        this.admission = new AdmissionController(lane, config, model);
    }

    Lane getLane() {
        return lane;
    }

    public SchedulerConfig getConfig() {
        return config;
    }

    /** Records that a worker lacks {@code scorerDigest}, and asks the quiet ones whether they can score. */
    void recordMissingScorers(long scorerDigest, long nowNanos) {
        if (model.recordMissingScorers(scorerDigest, nowNanos)) {
            selector.refreshWorkers(nowNanos);
        }
    }

    public CostModel getCostModel() {
        return model;
    }

    public Batcher getBatcher() {
        return batcher;
    }

    public AdmissionController getAdmission() {
        return admission;
    }

    long allocateSequence() {
        return pipelineCount++;
    }

    Reoptimizer getReoptimizer() {
        return tasks.getReoptimizer();
    }

    RowQueue getQueue(ScorerSet pendingScorers) {
        return pendingScorers.isEmpty() ? joinQueue : scoreQueue;
    }

    /** Returns how many rows have lately waited for scoring when a batch left. */
    double getMeanQueuedRowCount() {
        return meanQueuedRowCount;
    }

    int countLaterRows(RowPipeline pipeline) {
        return scoreQueue.countLaterRows(pipeline) + joinQueue.countLaterRows(pipeline);
    }

    /** Sends every batch that a worker can take now. Joins go first, so a busy join tier is given no scoring. */
    public void dispatch(long nowNanos) {
        if (lane == Lane.SCREEN) {
            double drainNanos = admission.predictDrainNanos(joinQueue.getRowCount() + scoreQueue.getRowCount());
            joinQueue.reviewOrder(drainNanos);
            scoreQueue.reviewOrder(drainNanos);
        }
        dispatchQueue(joinQueue, nowNanos);
        int queuedRowCount = scoreQueue.getRowCount();
        dispatchQueue(scoreQueue, nowNanos);
        if (scoreQueue.getRowCount() < queuedRowCount) {
            meanQueuedRowCount = Estimates.updateSlow(meanQueuedRowCount, queuedRowCount);
        }
    }

    private void dispatchQueue(RowQueue queue, long nowNanos) {
        if (queue.getStages().isEmpty()) {
            return;
        }
        StageExecution head = queue.getStages().first();
        // The rows of a sweep arrive group by group, and its batches are sized for all of them.
        double expectedJoinNanos = (head.pipeline.getUnfinishedRowCount() + head.pipeline.estimateUnreadRowCount())
                * model.getJoinCosts().getMeanCpuNanos();
        Work work = queue.getWork()
                .multiply(Math.max(1, expectedJoinNanos / queue.getWork().joinNanos()));
        int precedingRowCount = 0;
        while (head != null) {
            double backlogNanos = admission.predictDrainNanos(
                    precedingRowCount + head.getRows().size());
            switch (dispatchBatch(queue, head, work, backlogNanos, nowNanos)) {
                case SENT -> head = queue.getStages().ceiling(head);
                case NO_SUITABLE_NODE -> {
                    if (precedingRowCount == 0) {
                        head.recordBlocked(nowNanos);
                    }
                    precedingRowCount += head.getRows().size();
                    head = queue.getStages().higher(head);
                }
                case JOB_PAUSED -> head = queue.getStages().higher(head);
                case NO_FREE_NODE, BATCH_NOT_FULL -> {
                    return;
                }
            }
        }
    }

    private enum Outcome {
        SENT,
        BATCH_NOT_FULL,
        JOB_PAUSED,
        /** The free workers are too slow for these rows, or lack their version. They may suit later rows. */
        NO_SUITABLE_NODE,
        NO_FREE_NODE
    }

    /** Sends a batch to the planned pool, or to the other if that has no worker for it. */
    private Outcome dispatchBatch(RowQueue queue, StageExecution head, Work work, double backlogNanos, long nowNanos) {
        if (head.pendingScorers.isEmpty()
                || model.avoidsIntakeNodes(
                        head.pipeline.getPlan().getSnapshot().scorerDigest(), head.pendingScorers, nowNanos)) {
            return dispatchToPool(model.getJoinPool(), queue, head, work, backlogNanos, nowNanos);
        }
        boolean prefersIntake = getPlannedFragment(head).site() == Site.INTAKE_POOL
                && !model.isTooUrgentForIntake(
                        head.getRows().getFirst().scoreWorkNanos, head.pipeline.getDeadlineNanos() - nowNanos);
        Outcome outcome = dispatchToPool(
                prefersIntake ? model.getIntakePool() : model.getJoinPool(), queue, head, work, backlogNanos, nowNanos);
        if (outcome == Outcome.NO_FREE_NODE && prefersIntake && isStillRunning(head)) {
            // The rows behind these may still be scored on an idle join worker.
            return Outcome.NO_SUITABLE_NODE;
        }
        if (outcome == Outcome.SENT
                || outcome == Outcome.BATCH_NOT_FULL
                || outcome == Outcome.JOB_PAUSED
                || (outcome == Outcome.NO_FREE_NODE
                        && (prefersIntake ? isJoinPoolScarcer() : !model.exceedsExchangeCost(head.pendingScorers)))) {
            return outcome;
        }
        Outcome otherOutcome = dispatchToPool(
                prefersIntake ? model.getJoinPool() : model.getIntakePool(), queue, head, work, backlogNanos, nowNanos);
        return otherOutcome == Outcome.NO_FREE_NODE ? outcome : otherOutcome;
    }

    /** A sweep's rows then wait for an intake node, because scoring on a join worker would displace joins. */
    private boolean isJoinPoolScarcer() {
        return lane == Lane.SWEEP
                && model.getJoinPool().getUtilization()
                        > Math.max(
                                MAX_LENDING_UTILIZATION, model.getIntakePool().getUtilization());
    }

    /** Such rows wait for an intake node. A duplicate of scoring is not worth a join worker, whose work no other can do. */
    private static boolean isStillRunning(StageExecution head) {
        Attempt replacedAttempt = head.getRows().getFirst().attempt;
        return replacedAttempt != null
                && replacedAttempt.task.getEndNanos() < 0
                && replacedAttempt.task.getNode().isUsable();
    }

    private Outcome dispatchToPool(
            NodePool pool, RowQueue queue, StageExecution head, Work allWork, double backlogNanos, long nowNanos) {
        if (head.pipeline.isForJob && pool.getUtilization() > MAX_JOB_UTILIZATION && nowNanos < nextJobBatchNanos) {
            return Outcome.JOB_PAUSED;
        }
        Fragment fragment = createFragment(pool, head);
        Work work = fragment.hasJoin() ? allWork : allWork.withoutJoin();
        long maxBatchNanos = model.getMaxBatchNanos(pool, lane, head.pipeline.getTimeoutNanos());
        boolean isPaced = lane == Lane.SCREEN && batcher.isPaced();
        double batchNanos = isPaced
                ? model.computeScreenBatchNanos(pool, work, batcher.getRowIntervalNanos(), maxBatchNanos)
                : model.computeBatchNanos(
                        pool,
                        work,
                        prefersLongBatches(queue)
                                ? config.getMaxBatchNanos(head.pipeline.getTimeoutNanos())
                                : maxBatchNanos);
        if (lane == Lane.SCREEN) {
            batchNanos = Math.max(batchNanos, Math.min(batcher.getMinScreenBatchNanos(), (double) maxBatchNanos));
        }
        double queuedNanos = pool.predictRunNanos(
                fragment.hasJoin() ? queue.getWork() : queue.getWork().withoutJoin());
        if (queuedNanos < batchNanos && queue.awaitsMoreRows(nowNanos)) {
            return Outcome.BATCH_NOT_FULL;
        }
        // Short batches only need to hide the round trip. A longer window would hold a backlog on the workers, and
        // batches grow, and so get cheaper, only with the backlog that is here.
        double prefetchNanos = isPaced && batchNanos < maxBatchNanos / 2.0 && batcher.expectsRowsWithin(batchNanos)
                ? Math.min(pool.getRoundTripNanos(), (double) maxBatchNanos)
                : (double) maxBatchNanos;
        // Equal batches leave no remainder of a row or two, which would cost a whole exchange.
        long batchCount = Math.max(1, Math.round(queuedNanos / batchNanos));
        batchNanos = queuedNanos / (double) batchCount;
        Work batchWork = work.multiply(batchNanos / pool.predictRunNanos(work));
        NodeSelector.Selection selection =
                selector.selectNode(pool, head, fragment, batchWork, prefetchNanos, backlogNanos, nowNanos);
        NodeModel node = selection.node();
        if (node == null) {
            return selection.hasFreeNode() ? Outcome.NO_SUITABLE_NODE : Outcome.NO_FREE_NODE;
        }
        // A worker that is a little slower than its pool must not leave such a remainder either.
        double limitNanos = isPaced && batchCount == 1 ? MAX_LAST_BATCH_RATIO * batchNanos : batchNanos;
        var task = new BatchTask(tasks, fragment, node, head, nowNanos);
        StageExecution stage = head;
        while (stage != null
                && (!stage.canShareTaskWith(head)
                        || stage.isPausedOn(node, nowNanos)
                        || task.takeRows(stage, limitNanos, config.maxBatchRowCount))) {
            stage = queue.getStages().higher(stage);
        }
        task.send(config.batchOverrunNanos, model.getScoreWaitNanos(fragment.scorers()));
        if (head.pipeline.isForJob) {
            nextJobBatchNanos = nowNanos + JOB_PAUSE_RATIO * maxBatchNanos;
        }
        return Outcome.SENT;
    }

    /**
     * Behind a backlog, a sweep gains more from the capacity that fewer exchanges save than from short batches. In lasting
     * overload every shard has such a backlog, which long batches would only move to the workers.
     */
    private boolean prefersLongBatches(RowQueue queue) {
        return admission.predictDrainNanos(queue.getRowCount()) > config.maxBatchNanos
                && !admission.isOverloadLasting();
    }

    /** Returns the pending scorers of the next planned fragment. On a join worker, the last of them are fused with the join. */
    private Fragment createFragment(NodePool pool, StageExecution head) {
        ScorerSet scorers = head.pendingScorers.isEmpty()
                ? ScorerSet.NONE
                : head.pendingScorers.intersect(getPlannedFragment(head).scorers());
        boolean joins =
                scorers.size() == head.pendingScorers.size() && !head.defersJoin && pool.equals(model.getJoinPool());
        return head.pipeline.getPlan().createFragment(scorers, joins);
    }

    private static PlannedFragment getPlannedFragment(StageExecution stage) {
        return stage.pipeline.getPhysicalPlan().getFirstFragment(stage.pendingScorers);
    }
}
