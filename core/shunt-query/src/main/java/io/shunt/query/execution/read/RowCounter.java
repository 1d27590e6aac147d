package io.shunt.query.execution.read;

import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.SliceReply;
import io.shunt.protocol.wire.SliceRequest;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.execution.sweep.SweepExecution;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.execution.task.WorkerTask;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.plan.Planner;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.replan.Trigger;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Counts a long sweep's rows on the replicas, beside its parts, so that a sweep past the row limit fails long before
 * they have shipped and joined that many. One replica counts the distinct rows of each slice, so the total is a lower
 * bound, and a failed count is not repeated on the same replica: the parts enforce the limit too.
 */
public final class RowCounter {
    /** Bounds the duplicate reading for a selective filter over a long window. */
    private static final int MAX_SLICE_COUNT = 512;

    private final SweepExecution sweep;
    private final ConditionsRecord where;
    private final TaskTracker tasks;
    private final Fragment fragment;
    private long rowCount;
    private int sliceCount;

    /** A replica group's uncounted slices, and its replicas that have no task. */
    private record Group(Queue<ScanSlice> slices, Queue<NodeModel> idleReplicas) {}

    private RowCounter(SweepExecution sweep, TaskTracker tasks, Fragment fragment, ConditionsRecord where) {
        this.sweep = sweep;
        this.where = where;
        this.tasks = tasks;
        this.fragment = fragment;
    }

    public static void startCounting(
            SweepExecution sweep, Snapshot snapshot, TaskTracker tasks, Topology topology, long nowNanos) {
        SweepQuery query = sweep.request.message().getSweep();
        Plan plan = Planner.planPart(query, snapshot, topology);
        var counter = new RowCounter(sweep, tasks, plan.createReadFragment(0), Planner.pinWhere(query, snapshot));
        for (ScanRange range : ((PlanNode.QuorumScan) plan.getLeaf()).ranges()) {
            var group = new Group(new ArrayDeque<>(), new ArrayDeque<>());
            group.slices().add(ScanSlice.newBuilder().setRange(range).build());
            for (String nodeId : topology.requireGroup(range.getStations(0)).getReplicasList()) {
                NodeModel node = tasks.getHealth().findNode(nodeId);
                if (node != null && node.isUsable()) {
                    group.idleReplicas().add(node);
                }
            }
            counter.startTasks(group, nowNanos);
        }
    }

    private void startTasks(Group group, long nowNanos) {
        while (!sweep.isEnded()
                && sliceCount < MAX_SLICE_COUNT
                && !group.slices().isEmpty()
                && !group.idleReplicas().isEmpty()) {
            sliceCount++;
            new CountTask(group, nowNanos).send();
        }
    }

    /** The count of a group's next slice by its next idle replica. */
    public final class CountTask extends WorkerTask {
        private final Group group;
        private final ScanSlice slice;

        private CountTask(Group group, long nowNanos) {
            super(tasks, fragment, Lane.SWEEP, group.idleReplicas().remove(), nowNanos);
            this.group = group;
            this.slice = group.slices().remove();
        }

        private void send() {
            // Even an empty where makes the replica read the rows. Its index would count a resent row twice.
            SliceRequest.Builder request =
                    SliceRequest.newBuilder().setSlice(slice).setWhere(where);
            sendTask(
                    Task.newBuilder().setSlice(request),
                    sweep.request.deadlineNanos(),
                    sweep.request.deadlineNanos(),
                    0);
        }

        @Override
        protected State commitOutput(TaskOutput output, long nowNanos) {
            SliceReply reply = output.getSlice();
            if (reply.getStatus() != ScanPage.Status.PARTIAL && reply.getStatus() != ScanPage.Status.COMPLETE) {
                return State.REJECTED;
            }
            // The slice of a replaced task is counted by another.
            if (!isReplaced()) {
                rowCount += reply.getDigest().getRowCount();
                sweep.runStep(() -> SweepExecution.checkRowCount(rowCount));
                group.slices().addAll(reply.getSubslicesList());
                group.idleReplicas().add(getNode());
                startTasks(group, nowNanos);
            }
            return State.COMPLETED;
        }

        @Override
        protected void onReplaced(Trigger trigger, String reason, long nowNanos) {
            group.slices().add(slice);
            startTasks(group, nowNanos);
        }

        @Override
        protected boolean isObsolete() {
            return sweep.isEnded() || isReplaced();
        }

        @Override
        public long getSlackNanos(long nowNanos) {
            return sweep.request.deadlineNanos() - nowNanos;
        }

        @Override
        public boolean isReplacement() {
            return false;
        }

        @Override
        public boolean exceededEstimate() {
            return false;
        }
    }
}
