package io.shunt.query.execution.sweep;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.codec.ResultPages;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.execution.trace.Traces;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.replan.Reoptimizer;
import io.shunt.query.replan.Revision;
import io.shunt.query.replan.TaskStatus;
import io.shunt.query.replan.Trigger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One part of a sweep as its root sees it: the tasks that compute it, of which the first result wins. */
final class ExchangeSource {
    /** Further copies of a part would only add to the load that makes its coordinators late. */
    private static final int MAX_RUNNING_TASK_COUNT = 3;

    /** If this many coordinators cannot reach a part's replicas, those are probably down. */
    private static final int MAX_PROMPT_MOVE_COUNT = 3;

    private final SweepExecution sweep;
    private final PartRouter router;
    private final PlanHistory history;
    private final PartStatistics statistics;
    private final PlanNode.Exchange.Part part;
    private final Request partRequest;
    private final List<PartTask> tasks = new ArrayList<>(1);
    private @Nullable PartTask winner;
    /** Has replaced the last task, whose copy has not started. */
    private @Nullable Revision pendingRevision;

    private boolean released;
    private int moveCount;

    ExchangeSource(
            SweepExecution sweep,
            PartRouter router,
            PlanHistory history,
            PartStatistics statistics,
            PlanNode.Exchange.Part part,
            Request partRequest) {
        this.sweep = sweep;
        this.router = router;
        this.history = history;
        this.statistics = statistics;
        statistics.addPart();
        this.part = part;
        this.partRequest = partRequest;
    }

    /** {@code previousCoordinatorId} holds the part from an earlier attempt of the same call. */
    void start(@Nullable String previousCoordinatorId, long nowNanos) {
        NodeModel node = previousCoordinatorId == null ? null : router.findResponsiveCoordinator(previousCoordinatorId);
        startTask(node != null ? node : selectCoordinator(nowNanos), nowNanos);
    }

    /** Keeps the computation of {@code previous}, which is about to be released, until this source has attached to it. */
    void takeOver(ExchangeSource previous) {
        previous.tasks.forEach(tasks.getLast()::addPredecessor);
    }

    private NodeModel selectCoordinator(long nowNanos) {
        return router.selectCoordinator(part, tasks, nowNanos);
    }

    private void startTask(NodeModel node, long nowNanos) {
        if (pendingRevision != null) {
            history.addRevision(pendingRevision, tasks.getLast().history, 0, nowNanos);
            pendingRevision = null;
        }
        var fragment = new Fragment(List.of(new PlanNode.Exchange(List.of(part))));
        var task = new PartTask(
                router.getTaskTracker(),
                fragment,
                node,
                this,
                history,
                tasks.isEmpty() ? null : tasks.getLast(),
                nowNanos);
        for (PartTask earlier : tasks) {
            boolean isLost = earlier.getState() == TaskStatus.State.LOST;
            if (earlier.getNode().equals(node) && (isLost || earlier.getState() == TaskStatus.State.RUNNING)) {
                task.runTime.inheritFrom(earlier.runTime, isLost);
            }
        }
        tasks.add(task);
        task.send(moveCount == 0 ? partRequest : createMovedRequest(nowNanos));
    }

    /** A part that lacks replicas fails early by a share of its waiting time, which a move must not reset. */
    private Request createMovedRequest(long nowNanos) {
        long waitMicros = NANOSECONDS.toMicros(nowNanos - tasks.getFirst().sentNanos);
        return partRequest.toBuilder()
                .setPart(partRequest.getPart().toBuilder().setPreviousWaitMicros(waitMicros))
                .build();
    }

    void onTaskReplaced(PartTask task, Revision revision, long nowNanos) {
        task.isRaced = revision.getTrigger() == Trigger.TIME
                && task.getState() == TaskStatus.State.RUNNING
                && task.canBeRaced();
        if (task.isRaced) {
            // The next sweeps then avoid a coordinator that is paused or delayed.
            task.probeNode(nowNanos);
        }
        pendingRevision = revision;
        startCopy(nowNanos);
    }

    /** Starts the copy of the last task, which was replaced, unless no coordinator can take it yet. */
    private void startCopy(long nowNanos) {
        NodeModel node = selectCoordinator(nowNanos);
        PartTask task = tasks.getLast();
        if (!isObsolete()
                && canTakeCopy(node)
                && countRunningTasks() < MAX_RUNNING_TASK_COUNT
                && !(task.isExpectedToFinish() && runsOnMachineOf(node))) {
            startTask(node, nowNanos);
        }
    }

    private boolean runsOnMachineOf(NodeModel node) {
        return tasks.stream()
                .anyMatch(task -> task.getState() == TaskStatus.State.RUNNING && task.runsOnMachineOf(node));
    }

    /**
     * Moves the part to another coordinator. Once several have failed alike, it moves only after half of its time, in case
     * the replicas have returned for some. The last coordinator keeps enough time to name the replicas in its failure.
     */
    void onReplicasUnreachable(PartTask task, String peerName, long nowNanos) {
        task.lackedReplicas = true;
        long slackNanos = task.getSlackNanos(nowNanos);
        if (isObsolete() || hasRunningSuccessor(task) || slackNanos < sweep.request.getTimeoutNanos() / 4) {
            return;
        }
        NodeModel node = selectCoordinator(nowNanos);
        if (moveCount >= MAX_PROMPT_MOVE_COUNT || hasLackedReplicas(node)) {
            if (task.getElapsedNanos(nowNanos) < slackNanos) {
                return;
            }
            node = router.selectCoordinator(part, List.of(task), nowNanos);
        }
        if (node.isUsable() && !task.runsOnMachineOf(node)) {
            movePart(task, node, Trigger.HEALTH, "cannot reach the " + peerName, nowNanos);
        }
    }

    private boolean hasRunningSuccessor(PartTask task) {
        return tasks.subList(tasks.indexOf(task) + 1, tasks.size()).stream()
                .anyMatch(later -> later.getState() == TaskStatus.State.RUNNING);
    }

    private void movePart(PartTask task, NodeModel node, Trigger trigger, String reason, long nowNanos) {
        Reoptimizer.Replaceable move = (revision, _) -> {
            moveCount++;
            pendingRevision = revision;
            task.tracker.cancelTask(task, nowNanos);
            startTask(node, nowNanos);
        };
        task.tracker.getReoptimizer().replaceTask(move, trigger, task.getNode() + " " + reason, nowNanos);
    }

    private boolean hasLackedReplicas(NodeModel node) {
        return tasks.stream().anyMatch(task -> task.lackedReplicas && task.runsOnMachineOf(node));
    }

    /** Starts a task once a coordinator is usable, if none was when the last task failed. */
    void restartIfIdle(long nowNanos) {
        for (PartTask task : tasks) {
            if (task.getState() == TaskStatus.State.RUNNING) {
                task.updateRunTime(nowNanos);
            } else if (!task.equals(winner)) {
                task.discardResult();
            }
            if (task.hasArrived()) {
                task.cancelPredecessors();
            }
            // A lost task may still run. Its replacement has attached to the part by now, if they share a coordinator.
            if (task.getState() == TaskStatus.State.LOST
                    && !task.equals(tasks.getLast())
                    && tasks.getLast().wasReported()) {
                task.sendCancellation();
            }
        }
        cancelSurplusTask(nowNanos);
        if (isObsolete()) {
            return;
        }
        if (tasks.stream().anyMatch(PartTask::isExpectedToFinish)) {
            if (pendingRevision != null) {
                startCopy(nowNanos);
            }
            return;
        }
        NodeModel node = selectCoordinator(nowNanos);
        if (canTakeCopy(node) || (countRunningTasks() == 0 && !node.isSuspect())) {
            // On a coordinator that still runs the part, the new task attaches to it.
            startTask(node, nowNanos);
        }
    }

    /**
     * Cancels the one of two tasks of a long part that is behind, once the replaced one's coordinator has recovered. Both
     * continue if their run times are too close to tell, or their reported progress disagrees. A short part keeps both, because a delayed coordinator also seems to
     * recover with each of its late replies.
     */
    private void cancelSurplusTask(long nowNanos) {
        if (tasks.size() < 2) {
            return;
        }
        PartTask original = tasks.get(tasks.size() - 2);
        PartTask copy = tasks.getLast();
        long memoryNanos = sweep.tracker.getConfig().memoryNanos;
        if (original.getState() != TaskStatus.State.RUNNING
                || !original.isReplaced()
                || copy.getState() != TaskStatus.State.RUNNING
                || copy.getElapsedNanos(nowNanos) <= memoryNanos
                || !hasSpareCapacity(original.getNode())) {
            return;
        }
        if (copy.getNode().equals(original.getNode())) {
            // Both tasks are attached to one computation.
            copy.addPredecessor(original);
            original.tracker.cancelTask(original, nowNanos);
        } else if (original.runTime.isAheadOf(copy.runTime) && original.progress >= copy.progress) {
            copy.tracker.cancelTask(copy, nowNanos);
            startTask(original.getNode(), nowNanos);
            tasks.getLast().addPredecessor(original);
            original.tracker.cancelTask(original, nowNanos);
        } else if (copy.runTime.isAheadOf(original.runTime)
                // A home that was only cut off from the root has continued.
                && original.runTime.isReportedSinceSilence()
                && copy.progress >= original.progress
                && !copy.getNode().isFailed()
                // A home that has the rows in its cache finishes within this time.
                && original.runTime.getMinNanos() > memoryNanos) {
            original.tracker.cancelTask(original, nowNanos);
        }
    }

    /** A part whose coordinators are all silent also goes to one that has stalled or been full lately, but is not now. */
    private boolean canTakeCopy(NodeModel node) {
        return hasSpareCapacity(node)
                || (node.isAnswering()
                        && CoordinatorRouting.hasSpareCapacity(node.getOwnLoad())
                        && tasks.stream()
                                .noneMatch(task -> task.getState() == TaskStatus.State.RUNNING
                                        && task.getNode().isAnswering()));
    }

    private static boolean hasSpareCapacity(NodeModel node) {
        return node.isUsable() && !PartRouter.isFull(node);
    }

    private long countRunningTasks() {
        return tasks.stream()
                .filter(task -> task.getState() == TaskStatus.State.RUNNING)
                .count();
    }

    void onResult(PartTask task, long nowNanos) {
        if (!isObsolete()) {
            winner = task;
            statistics.recordResult(task.getElapsedNanos(nowNanos), task.getOwnStallNanos(), task.history.rowCount);
            task.history.committedRowCount = task.history.rowCount;
            sweep.runStep(sweep::onPartResult);
        } else {
            // Its coordinator would keep the rows until the deadline.
            task.sendCancellation();
        }
    }

    void onFailure(PartTask task, Failure failure, long nowNanos) {
        // A copy can be refused for the load that the original causes, and a replaced task for its coordinator's
        // trouble.
        boolean hasOtherChance = tasks.stream()
                .anyMatch(other -> other.getState() == TaskStatus.State.RUNNING
                        && (task.isReplaced() || !other.getNode().isSuspect()));
        if (isObsolete() || hasOtherChance) {
            return;
        }
        if (failure.getCode().equals(ErrorCode.CATALOG_UNAVAILABLE.name())) {
            // The root has pinned, so the fault may be that coordinator's alone.
            task.lackedReplicas = true;
            NodeModel node = selectCoordinator(nowNanos);
            if (node.isUsable() && !hasLackedReplicas(node)) {
                movePart(task, node, Trigger.HEALTH, "cannot reach the catalog", nowNanos);
                return;
            }
        }
        if (failure.getCode().equals(ErrorCode.OVERLOADED.name())
                && moveCount < MAX_PROMPT_MOVE_COUNT
                && router.isOverloadLocal(task.getNode())) {
            task.wasShed = true;
            NodeModel node = selectCoordinator(nowNanos);
            if (hasSpareCapacity(node) && !task.runsOnMachineOf(node)) {
                movePart(task, node, Trigger.REJECTION, "is full", nowNanos);
                return;
            }
        }
        sweep.onPartFailure(failure, nowNanos);
    }

    /** Lets the coordinators forget the part. They do so by themselves at its deadline. */
    void release(long nowNanos) {
        released = true;
        for (PartTask task : tasks) {
            if (task.getState() == TaskStatus.State.LOST) {
                task.sendCancellation();
            }
            task.tracker.cancelTask(task, nowNanos);
            task.cancelPredecessors();
        }
        if (winner != null && (!sweep.isEnded() || getDeadlineNanos() - nowNanos > SweepExecution.SHORT_SWEEP_NANOS)) {
            winner.sendCancellation();
        }
        if (!sweep.isEnded()) {
            // A rebase has replaced this source.
            tasks.forEach(PartTask::discardResult);
        }
    }

    /** Returns whether a task of the part cannot finish under its rule version. Any of a raced part's may be the one that is ahead. */
    boolean lacksRuleVersion() {
        return winner == null
                && tasks.stream()
                        .anyMatch(task -> task.lacksRuleVersion
                                && (task.getState() == TaskStatus.State.RUNNING || task.equals(tasks.getLast())));
    }

    boolean isSweepShed() {
        return sweep.isShed();
    }

    boolean isObsolete() {
        return winner != null || released || sweep.isEnded();
    }

    PartStatistics getStatistics() {
        return statistics;
    }

    long getDeadlineNanos() {
        return sweep.request.deadlineNanos();
    }

    @Nullable
    ResultPages findResult() {
        return winner == null ? null : winner.result;
    }

    long getReadRowCount() {
        return tasks.stream().mapToLong(task -> task.readRowCount).max().orElse(0);
    }

    String getCoordinatorId() {
        return requireNonNullElse(winner, tasks.getLast()).getNode().getId();
    }

    int getPartReplanCount() {
        ResultSummary summary = winner == null ? null : winner.result.findCompleteSummary();
        return summary == null ? 0 : summary.getReplanCount();
    }

    /** Appends the trace of the winning part, if it sent one. */
    void writePartTrace(QueryTrace.Builder trace, long originNanos) {
        ResultSummary summary = winner == null ? null : winner.result.findCompleteSummary();
        if (winner != null && summary != null && summary.hasTrace()) {
            Traces.appendPart(trace, summary.getTrace(), PlanHistory.toMillis(winner.sentNanos - originNanos));
        }
    }
}
