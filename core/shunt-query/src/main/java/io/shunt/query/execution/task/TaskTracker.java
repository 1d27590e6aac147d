package io.shunt.query.execution.task;

import io.shunt.protocol.codec.ResultPages;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ProbeReply;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.LatencyEstimator;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.execution.pipeline.BatchTask;
import io.shunt.query.execution.sweep.PartTask;
import io.shunt.query.replan.Reoptimizer;
import io.shunt.query.replan.TaskStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends tasks, passes each reply to its task, and has the {@link Reoptimizer} review the tasks that run or end unfinished. */
public final class TaskTracker {
    private final SchedulerConfig config;
    private final CostModel model;
    private final HealthMonitor health;
    private final Reoptimizer reoptimizer;
    private final SchedulerMetrics metrics;
    private final Map<Long, RemoteTask> taskById = new LinkedHashMap<>();
    /** How much longer than predicted each kind of task takes, mostly behind the tasks of other coordinators. */
    private final Map<Kind, LatencyEstimator> excessByKind = new HashMap<>();

    private long nextTaskId;

    private record Kind(Class<?> type, Lane lane, boolean scores, boolean joins) {}

    public TaskTracker(
            SchedulerConfig config,
            CostModel model,
            HealthMonitor health,
            Reoptimizer reoptimizer,
            SchedulerMetrics metrics,
            RandomGenerator random) {
        this.config = config;
        this.model = model;
        this.health = health;
        this.reoptimizer = reoptimizer;
        this.metrics = metrics;
        // A reply to this coordinator's previous process must not match a new task.
        this.nextTaskId = random.nextLong();
    }

    public SchedulerConfig getConfig() {
        return config;
    }

    public CostModel getCostModel() {
        return model;
    }

    public HealthMonitor getHealth() {
        return health;
    }

    public Reoptimizer getReoptimizer() {
        return reoptimizer;
    }

    long allocateTaskId() {
        return nextTaskId++;
    }

    public boolean hasRunningTasks() {
        return !taskById.isEmpty();
    }

    public void startTask(RemoteTask task, Envelope.Builder request, double predictedRunNanos) {
        LatencyEstimator excess = getExcess(task);
        task.setPrediction(
                task.getNode().getRoundTripNanos() + predictedRunNanos,
                Math.max(0, excess.getMeanNanos()) + config.tickNanos,
                excess.getBoundNanos() + config.tickNanos);
        taskById.put(task.id, task);
        task.getNode().addTask(task);
        health.send(task.getNode(), request);
    }

    private LatencyEstimator getExcess(RemoteTask task) {
        var kind = new Kind(
                task.getClass(),
                task.getLane(),
                task.getFragment().getScorerCount() > 0,
                task.getFragment().hasJoin());
        return excessByKind.computeIfAbsent(kind, _ -> new LatencyEstimator());
    }

    /** Returns how long a task may go unmentioned before its node is probed. A node that has answered is asked less often. */
    double getQuietLimitNanos(RemoteTask task, long usualLatencyNanos, boolean wasMentioned, long nowNanos) {
        double maxNanos = Math.max(
                task.getPredictedNanos()
                        + (task instanceof PartTask ? 0 : getExcess(task).getMeanNanos())
                        + config.silenceNanos,
                (double) config.getStepNanos(task.getSlackNanos(nowNanos)));
        NodeRole role = task.getNode().getMember().getRole();
        double probeCost = role == NodeRole.COORDINATOR
                ? 0
                : model.getExchangeCost(role == NodeRole.INTAKE ? model.getIntakePool() : model.getJoinPool());
        return Math.min(
                maxNanos,
                probeCost + Math.max(usualLatencyNanos, wasMentioned ? task.getElapsedNanos(nowNanos) / 2 : 0));
    }

    /** Notes that this coordinator has just resumed from a stall, which must not count against other nodes. */
    public void recordOwnStall(long stallNanos, long nowNanos) {
        health.recordOwnStall(stallNanos, nowNanos);
        taskById.values().forEach(task -> task.recordOwnStall(stallNanos, nowNanos));
    }

    public void reviewTasks(long nowNanos) {
        for (RemoteTask task : List.copyOf(taskById.values())) {
            if (task.getState() != TaskStatus.State.RUNNING) {
                continue;
            }
            if (task.isObsolete()) {
                cancelTask(task, nowNanos);
            } else {
                reoptimizer.reviewTask(task, nowNanos);
            }
        }
    }

    /** A cancellation only saves CPU time. No answer depends on it. */
    public void cancelTask(RemoteTask task, long nowNanos) {
        if (task.getState() == TaskStatus.State.RUNNING) {
            task.sendCancellation();
            endTask(task, TaskStatus.State.CANCELLED, nowNanos);
        }
    }

    public void endTask(RemoteTask task, TaskStatus.State state, long nowNanos) {
        taskById.remove(task.id);
        task.getNode().removeTask(task);
        task.recordEnd(state, nowNanos);
        if (state == TaskStatus.State.COMPLETED) {
            getExcess(task).record(task.getElapsedNanos(nowNanos) - task.getPredictedNanos());
            reoptimizer.onCompleted(task, nowNanos);
            if (task instanceof BatchTask batch) {
                metrics.recordCompletion(batch, task.getElapsedNanos(nowNanos));
            }
        } else if (state != TaskStatus.State.CANCELLED && !task.isReplaced()) {
            reoptimizer.reviewTask(task, nowNanos);
        }
    }

    public void onMessage(Peer sender, Envelope envelope, long nowNanos, long delayNanos) {
        NodeModel node = health.findNode(sender);
        if (node == null) {
            return;
        }
        if (envelope.getExecution().hasOutput()) {
            onOutput(node, envelope.getExecution().getOutput(), nowNanos, delayNanos);
        } else if (envelope.getExecution().hasProbeReply()) {
            onProbeReply(node, envelope.getExecution().getProbeReply(), nowNanos, delayNanos);
        } else if (envelope.hasClient()) {
            ClientMessage message = envelope.getClient();
            RemoteTask task = findTask(ResultPages.getRequestId(message), node);
            recordReply(node, task, PartTask.toNodeLoad(message.getStatus()), nowNanos);
            if (task instanceof PartTask part) {
                part.onMessage(message, nowNanos);
            }
        }
    }

    private @Nullable RemoteTask findTask(long taskId, NodeModel node) {
        RemoteTask task = taskById.get(taskId);
        return task != null && task.getNode().equals(node) ? task : null;
    }

    /** The reply to an ended task has no known latency, so it cannot show that a suspect node answers promptly again. */
    private void recordReply(NodeModel node, @Nullable RemoteTask task, WorkerLoad load, long nowNanos) {
        if (task != null || !node.isSuspect()) {
            health.recordReply(node, load, nowNanos);
        }
    }

    private void onOutput(NodeModel node, TaskOutput output, long nowNanos, long delayNanos) {
        RemoteTask runningTask = findTask(output.getTaskId(), node);
        recordReply(node, runningTask, output.getLoad(), nowNanos);
        if (runningTask instanceof WorkerTask task) {
            health.recordRoundTrip(node, task.sentNanos, output.getElapsedNanos(), nowNanos, delayNanos);
            // A query that this output completes traces the task as completed.
            task.recordEnd(TaskStatus.State.COMPLETED, nowNanos);
            endTask(task, task.onOutput(output, nowNanos), nowNanos);
        }
    }

    private void onProbeReply(NodeModel node, ProbeReply reply, long nowNanos, long delayNanos) {
        health.recordReply(node, reply.getLoad(), nowNanos);
        health.recordRoundTrip(node, reply.getProbe(), 0, nowNanos, delayNanos);
        for (RemoteTask task : listTasksOn(node)) {
            if (reply.getTaskIdsList().contains(task.id)) {
                task.recordReport(nowNanos);
                if (task instanceof PartTask part) {
                    part.recordProgress(reply.getProgressByTaskIdOrDefault(task.id, 0));
                }
            } else if (task.precedesProbe(reply.getProbe()) && task.getState() == TaskStatus.State.RUNNING) {
                endTask(task, TaskStatus.State.LOST, nowNanos);
            }
        }
    }

    public void onDisconnect(Peer peer, long nowNanos) {
        NodeModel node = health.findNode(peer);
        if (node != null) {
            health.recordDisconnect(node, nowNanos);
            for (RemoteTask task : listTasksOn(node)) {
                if (task.getState() == TaskStatus.State.RUNNING) {
                    endTask(task, TaskStatus.State.LOST, nowNanos);
                }
            }
        }
    }

    private List<RemoteTask> listTasksOn(NodeModel node) {
        return node.getTaskCount() == 0
                ? List.of()
                : taskById.values().stream()
                        .filter(task -> task.getNode().equals(node))
                        .toList();
    }
}
