package io.shunt.query.execution.read;

import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.SliceReply;
import io.shunt.protocol.wire.SliceRequest;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.sweep.SweepExecution;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.plan.Planner;
import io.shunt.query.plan.Snapshot;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Counts a long sweep's rows on the replicas, beside its parts, so that a sweep past the row limit fails long before
 * they have shipped and joined that many. The total is a lower bound, and the parts enforce the limit too.
 */
public final class RowCounter implements SliceReader.Owner {
    /** Bounds the duplicate reading for a selective filter over a long window. */
    private static final int MAX_TASK_COUNT = 512;

    private final SweepExecution sweep;
    private final ConditionsRecord where;
    private final Fragment fragment;
    private final SliceReader reader;
    private long rowCount;
    private int taskCount;

    /** Counting starts with {@link #continueReads}. */
    public RowCounter(
            SweepExecution sweep, Snapshot snapshot, TaskTracker tasks, Topology topology, RandomGenerator random) {
        SweepQuery query = sweep.request.message().getSweep();
        Plan plan = Planner.planPart(query, snapshot, topology);
        this.sweep = sweep;
        this.where = Planner.pinWhere(query, snapshot);
        this.fragment = plan.createReadFragment(ScorerSet.NONE);
        this.reader = new SliceReader(this, tasks, /* maxTasksPerReplica= */ 1);
        for (ScanRange range : ((PlanNode.QuorumScan) plan.getLeaf()).ranges()) {
            reader.addGroup(
                    ReplicaSet.create(topology, range, tasks.getHealth(), random),
                    ScanSlice.newBuilder(),
                    SliceRead.Mode.COUNT);
        }
    }

    @Override
    public void continueReads(long nowNanos) {
        if (taskCount < MAX_TASK_COUNT) {
            reader.startTasks(nowNanos);
        }
    }

    /** Even an empty where makes the replica read the rows. Its index would count a resent row twice. */
    @Override
    public void addFilter(SliceRequest.Builder request) {
        taskCount++;
        request.setWhere(where);
    }

    @Override
    public void onSliceRead(SliceRead read, List<SliceReply> replies) {
        reader.removeRead(read);
        rowCount += replies.getFirst().getDigest().getRowCount();
        SweepExecution.checkRowCount(rowCount);
    }

    @Override
    public Fragment getFragment() {
        return fragment;
    }

    @Override
    public long getDeadlineNanos() {
        return sweep.request.deadlineNanos();
    }

    @Override
    public @Nullable RowPipeline findPipeline() {
        return null;
    }

    @Override
    public boolean isEnded() {
        return sweep.isEnded();
    }

    @Override
    public void runStep(long nowNanos, Runnable step) {
        sweep.runStep(step);
    }
}
