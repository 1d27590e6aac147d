package io.shunt.query.execution.read;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.RowKey;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.query.admission.Batcher;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Estimates;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.Work;
import io.shunt.query.execution.pipeline.Attempt;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.pipeline.RowScheduler;
import io.shunt.query.execution.sweep.SweepExecution;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.replan.Reoptimizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PlanNode.QuorumScan}: it chooses the replicas of each group, and paces their pages. */
public final class ScanExecution implements PartInput {
    /** The rows of a group that expects more take several pages, and a hedge would add as much work as it saves time. */
    private static final int MAX_HEDGED_ROW_COUNT = 1_000;

    private final SchedulerConfig config;
    private final CostModel model;
    private final TaskTracker tasks;
    private final ReadHedgeTimer hedgeTimer;
    private final Batcher batcher;
    private final RowPipeline pipeline;
    private final Topology topology;
    private final RandomGenerator random;
    private final List<GroupRead> reads = new ArrayList<>();
    private final List<GroupRead> openReads = new ArrayList<>();
    /** The reads of pages after a replica's first. */
    private final List<ReadTask> pageReads = new ArrayList<>(0);

    public ScanExecution(
            RowScheduler scheduler,
            TaskTracker tasks,
            ReadHedgeTimer hedgeTimer,
            RowPipeline pipeline,
            Topology topology,
            RandomGenerator random) {
        this.random = random;
        this.config = scheduler.getConfig();
        this.model = scheduler.getCostModel();
        this.tasks = tasks;
        this.hedgeTimer = hedgeTimer;
        this.batcher = scheduler.getBatcher();
        this.pipeline = pipeline;
        this.topology = topology;
    }

    @Override
    public void start(long nowNanos) {
        scheduleReads(this::startReads, nowNanos);
    }

    /** Runs {@code sendReads} when the event loop can afford their packets, which may be within this call. */
    void scheduleReads(LongConsumer sendReads, long nowNanos) {
        // Some home of each sweep would wait for a whole interval, and the sweep with it.
        if (batcher.getIntervalNanos() < config.maxBatchDelayNanos / 2) {
            sendReads.accept(nowNanos);
            return;
        }
        batcher.scheduleReads(
                pipeline.getTimeoutNanos(),
                nowNanos,
                sendNanos -> pipeline.runStep(sendNanos, () -> sendReads.accept(sendNanos)));
    }

    /** Returns whether a first page that has taken {@code elapsedNanos} is worth a read from further replicas. */
    boolean isHedgeDue(long elapsedNanos) {
        return elapsedNanos > hedgeTimer.getDelayNanos(pipeline.getTimeoutNanos())
                && pipeline.getLedger().getRows().size() + pipeline.estimateUnreadRowCount()
                        <= (double) MAX_HEDGED_ROW_COUNT * reads.size();
    }

    void recordFirstPage(long latencyNanos) {
        hedgeTimer.recordLatency(latencyNanos);
    }

    private void startReads(long nowNanos) {
        boolean prefersReplica = pipeline.getPhysicalPlan().shape().scoresAtReplica();
        for (ScanRange range : ((PlanNode.QuorumScan) pipeline.getPlan().getLeaf()).ranges()) {
            var replicas = ReplicaSet.create(topology, range, tasks.getHealth(), random);
            rankReplicas(replicas, nowNanos);
            List<NodeModel> nodes = replicas.nodes();
            var read = new GroupRead(this, pipeline, replicas);
            reads.add(read);
            openReads.add(read);
            read.start(prefersReplica && !nodes.isEmpty() && scoresWell(nodes.getFirst(), nowNanos), nowNanos);
        }
    }

    @Override
    public void restartReads(long nowNanos) {
        pipeline.reopenInput();
        openReads.clear();
        openReads.addAll(reads);
        reads.forEach(read -> read.restart(read.getReplicaSet(), nowNanos));
    }

    /** The lists start again, so a read keeps its replicas while those can finish it. */
    @Override
    public void followMembers(Topology newest, long nowNanos) {
        for (GroupRead read : openReads) {
            ReplicaSet replicas = read.getReplicaSet();
            if (replicas.isOutdatedBy(newest)
                    && !read.canFinishIn(newest.requireGroup(replicas.range().getStations(0)), nowNanos)) {
                ReplicaSet successor = replicas.createSuccessor(newest, tasks.getHealth(), random);
                rankReplicas(successor, nowNanos);
                read.restart(successor, nowNanos);
            }
        }
    }

    /** Moves the unhealthy and the joining replicas to the end. */
    private void rankReplicas(ReplicaSet replicas, long nowNanos) {
        for (NodeModel node : replicas.nodes()) {
            if (computePenalty(node, nowNanos) > 0) {
                tasks.getHealth().refresh(node, nowNanos);
            }
        }
        replicas.nodes()
                .sort(Comparator.comparingInt(node -> Math.max(
                        computePenalty(node, nowNanos),
                        GroupChanges.isJoining(replicas.group(), node.getId()) ? 2 : 0)));
    }

    private int computePenalty(NodeModel node, long nowNanos) {
        if (!ReplicaSet.isHealthy(node, nowNanos)) {
            return 3;
        }
        if (node.getRoundTripNanos()
                > Estimates.OUTLIER_RATIO * (model.getIntakePool().getRoundTripNanos() + config.tickNanos)) {
            return 2;
        }
        return scoresWell(node, nowNanos) ? 0 : 1;
    }

    private boolean scoresWell(NodeModel node, long nowNanos) {
        var work = new Work(1, 0);
        return node.canScore(
                        pipeline.getPlan().getSnapshot().scorerDigest(),
                        pipeline.getPhysicalPlan().shape().scorersBeforeJoin(),
                        nowNanos)
                && !pipeline.getScoreFailures().isPausedOn(node, nowNanos)
                && node.predictRunNanos(work)
                        <= Estimates.OUTLIER_RATIO * model.getIntakePool().predictRunNanos(work);
    }

    @Override
    public void continueReads(long nowNanos) {
        for (GroupRead read : openReads) {
            read.continueReads(nowNanos);
        }
    }

    SchedulerConfig getConfig() {
        return config;
    }

    Reoptimizer getReoptimizer() {
        return tasks.getReoptimizer();
    }

    boolean mayReadPage() {
        pageReads.removeIf(task -> !task.isResponsible());
        return pageReads.size() < config.maxPageReadCount
                && pipeline.getLedger().getUnfinishedCount() < config.maxUnfinishedRowCount;
    }

    ReadTask sendRead(
            GroupRead.Replica replica,
            ScanRange range,
            boolean scores,
            @Nullable Attempt replacedAttempt,
            long nowNanos) {
        var task = new ReadTask(tasks, pipeline, replica, scores, replacedAttempt, nowNanos);
        ScorerSet scorers = task.getFragment().scorers();
        task.send(range, config.batchOverrunNanos, model.sumMeanScoreNanos(scorers), model.getScoreWaitNanos(scorers));
        if (!range.getCursor().isEmpty()) {
            pageReads.add(task);
        }
        return task;
    }

    Row addRow(RowKey key, ByteString payload) {
        SweepExecution.checkRowCount(pipeline.getLedger().getRows().size() + 1L);
        return pipeline.addRow(key, payload);
    }

    void onPageRead(GroupRead read, boolean isComplete, long nowNanos) {
        if (isComplete && openReads.remove(read) && openReads.isEmpty()) {
            pipeline.closeInput(nowNanos);
        } else if (!isComplete) {
            read.continueReads(nowNanos);
        }
    }

    /** Returns how long a replica that failed this query is left alone. */
    long getRetryDelayNanos(long nowNanos) {
        return Math.min(
                config.memoryNanos,
                Math.max(config.silenceNanos, config.getStepNanos(pipeline.getDeadlineNanos() - nowNanos)));
    }

    @Override
    public Failure describeMissingInput() {
        return reads.isEmpty()
                ? Failures.create(ErrorCode.DEADLINE_EXCEEDED, "cause=coordinator: the reads had not been sent yet")
                : openReads.getFirst().describeFailure();
    }
}
