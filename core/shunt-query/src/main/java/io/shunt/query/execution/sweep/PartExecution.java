package io.shunt.query.execution.sweep;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.PartQuery;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.pipeline.PipelineDiagnostics;
import io.shunt.query.execution.pipeline.PipelineFactory;
import io.shunt.query.execution.pipeline.RowArchive;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.read.PartInput;
import io.shunt.query.execution.read.PreviousScoring;
import io.shunt.query.execution.read.RecallScan;
import io.shunt.query.execution.read.ScanExecution;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.Planner;
import io.shunt.query.plan.Snapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Computes one part of a sweep for every root with the same query id. A second root, after a failover or a hedge, attaches
 * to it instead of running it again, and rebases it if its pin is newer. A call that may have begun after the reads did
 * restarts them, and the rows that are already known keep their scores and verdicts.
 */
final class PartExecution implements RowPipeline.Listener {
    private final PartRegistry registry;
    private final ClientRequest firstRequest;
    private final Topology topology;
    private final RowPipeline pipeline;
    private final DeltaService deltas;
    private final int maxUnfinishedRowCount;
    private final PartInput scan;
    private final @Nullable PreviousScoring previousScoring;
    private final List<PartSubscription> subscriptions = new ArrayList<>(1);
    /** The calls that began before the current reads. */
    private final Set<Long> coveredCallIds = new HashSet<>();

    /** Has the version of the result. The pipeline of a long recall joins under a newer one. */
    private Plan plan;

    private boolean isFreed;

    PartExecution(
            PartRegistry registry,
            PipelineFactory pipelines,
            TaskTracker tasks,
            ClientRequest request,
            Topology topology,
            PlanHistory history,
            RandomGenerator random) {
        this.registry = registry;
        this.firstRequest = request;
        this.topology = topology;
        coveredCallIds.add(request.message().getPart().getCallId());
        this.deltas = pipelines.getDeltaService();
        this.maxUnfinishedRowCount = pipelines.getScheduler().getConfig().maxUnfinishedRowCount;
        this.plan = createPlan(request);
        this.pipeline = pipelines.createPipeline(plan, request, history, this);
        this.previousScoring =
                request.message().getSweep().getRecall().getStep().hasSinceScorerDigest()
                        ? new PreviousScoring(pipelines, pipeline, request, history.createEmpty(), topology)
                        : null;
        this.scan = request.message().getSweep().hasRecall()
                ? new RecallScan(
                        pipelines,
                        tasks,
                        pipeline,
                        previousScoring,
                        topology,
                        request.message().getSweep(),
                        random)
                : new ScanExecution(
                        pipelines.getScheduler(), tasks, registry.readHedgeTimer, pipeline, topology, random);
    }

    private Plan createPlan(ClientRequest request) {
        return Planner.planPart(
                request.message().getSweep(), Snapshot.of(request.message().getPart()), topology);
    }

    void start(double expectedRowCount, long nowNanos) {
        pipeline.getAdaptivePlan().start(expectedRowCount, nowNanos);
        pipeline.runStep(nowNanos, () -> {
            pipeline.admit(nowNanos);
            pipeline.reserveMemory(SweepExecution.estimateRequestBytes(getQuery()));
            scan.start(nowNanos);
        });
    }

    /**
     * Returns whether this part can give {@code request} every scan that was confirmed before its call. The step of a job does not
     * restart its reads for another call.
     */
    boolean canServe(ClientRequest request) {
        PartQuery first = firstRequest.message().getPart();
        PartQuery part = request.message().getPart();
        return (coveredCallIds.contains(part.getCallId())
                        || !getQuery().getRecall().hasStep())
                && request.message().getSweep().equals(firstRequest.message().getSweep())
                && part.getTokenHash().equals(first.getTokenHash())
                // Under another matcher, a where selects other rows.
                && part.getMatchingVersion() == first.getMatchingVersion()
                && part.getScorerDigest() == first.getScorerDigest()
                && (part.getTopologyEpoch() == first.getTopologyEpoch() || readsAlikeUnder(registry.getTopology()))
                && request.deadlineNanos() - firstRequest.deadlineNanos() < request.getTimeoutNanos() / 4;
    }

    /** Returns whether a new part would read the same replicas. Most epochs change something else, such as a job's checkpoint. */
    private boolean readsAlikeUnder(Topology newest) {
        for (String station : getQuery().getStationsList()) {
            ReplicaGroup group = topology.requireGroup(station);
            if (!group.equals(newest.findGroup(station))
                    || topology.isGroupEmpty(group.getId()) != newest.isGroupEmpty(group.getId())) {
                return false;
            }
        }
        ClusterState state = topology.getState();
        ClusterState newestState = newest.getState();
        return state.getRetentionMillis() == newestState.getRetentionMillis()
                && state.getClusterVersion() == newestState.getClusterVersion()
                && state.getCatalogId() == newestState.getCatalogId()
                && state.getLineage().equals(newestState.getLineage());
    }

    void attach(PartSubscription subscription, long nowNanos) {
        subscriptions.add(subscription);
        if (coveredCallIds.add(subscription.request.message().getPart().getCallId())) {
            subscriptions.forEach(PartSubscription::stopResponding);
            pipeline.runStep(nowNanos, () -> scan.restartReads(nowNanos));
        }
        if (!pipeline.isClosed()
                && subscription.request.message().getPart().getRuleVersion()
                        > plan.getSnapshot().ruleVersion()) {
            subscriptions.forEach(PartSubscription::stopResponding);
            plan = createPlan(subscription.request);
            if (scan instanceof RecallScan recall) {
                recall.rebase(plan.getSnapshot());
            }
            if (plan.getSnapshot().ruleVersion() > getJoinVersion()) {
                pipeline.getVersionSwitch().rebase(plan, nowNanos);
            }
        }
        if (pipeline.isFinished()) {
            onRowsFinished(nowNanos);
        }
    }

    void detach(PartSubscription subscription) {
        subscriptions.remove(subscription);
        freeRowsIfUnused();
    }

    void close() {
        listPipelines().forEach(RowPipeline::close);
        if (scan instanceof RecallScan) {
            deltas.releaseSharedDeltas(pipeline);
        }
        freeRowsIfUnused();
    }

    /** A result that is being sent still needs the rows of a closed part. Unmapping them takes tens of milliseconds. */
    private void freeRowsIfUnused() {
        if (pipeline.isClosed() && subscriptions.isEmpty() && !isFreed) {
            isFreed = true;
            listPipelines().forEach(this::freeRows);
        }
    }

    private void freeRows(RowPipeline unused) {
        unused.close();
        RowArchive rows = unused.getLedger().getArchive();
        if (rows.hasNativeMemory()) {
            deltas.runInBackground(
                    () -> {
                        rows.freeNativeMemory();
                        return rows;
                    },
                    _ -> {},
                    _ -> {});
        }
    }

    /** Lets a recall join under a version that the workers still hold. Its result keeps its version, so it reads no row again. */
    void advanceJoinVersion(Snapshot newest, long nowNanos) {
        if (newest.ruleVersion() > getJoinVersion()
                && newest.scorerDigest() == plan.getSnapshot().scorerDigest()
                && scan instanceof RecallScan recall
                && recall.hasRowsToJoin()) {
            pipeline.runStep(
                    nowNanos,
                    () -> pipeline.getVersionSwitch().rebase(Planner.planPart(getQuery(), newest, topology), nowNanos));
            if (previousScoring != null) {
                previousScoring.advanceJoinVersion(newest, nowNanos);
            }
        }
    }

    private long getJoinVersion() {
        return pipeline.getPlan().getSnapshot().ruleVersion();
    }

    Plan getPlan() {
        return plan;
    }

    void tick(long nowNanos) {
        pipeline.runStep(nowNanos, () -> {
            pipeline.getLedger().queueStaleRows(maxUnfinishedRowCount, nowNanos);
            pipeline.getReuse().reviewSubscriptions(nowNanos);
            scan.followMembers(registry.getTopology(), nowNanos);
            scan.continueReads(nowNanos);
        });
    }

    @Override
    public void onRowsFinished(long nowNanos) {
        recordRowCount();
        List.copyOf(subscriptions).forEach(subscription -> subscription.sendResult(pipeline));
    }

    @Override
    public void onPipelineFailed(Failure failure) {
        recordRowCount();
        registry.closePart(this);
        List.copyOf(subscriptions).forEach(subscription -> subscription.fail(failure));
    }

    private void recordRowCount() {
        if (pipeline.isInputKnown()) {
            registry.recordRowCount(getQuery(), pipeline.getLedger().getRows().size());
        }
    }

    Failure describeDelay() {
        return pipeline.isInputKnown()
                ? Failures.create(ErrorCode.DEADLINE_EXCEEDED, PipelineDiagnostics.describeDelay(pipeline))
                : scan.describeMissingInput();
    }

    /** Returns the fields of the result that only this class knows. */
    ResultSummary.Builder createSummary() {
        ResultSummary.Builder summary = ResultSummary.newBuilder();
        if (scan instanceof RecallScan recall) {
            recall.describeStep(summary);
        }
        return summary;
    }

    long getReadRowCount() {
        return scan instanceof RecallScan recall
                ? recall.getRowCount()
                : pipeline.getLedger().getRows().size();
    }

    SweepQuery getQuery() {
        return firstRequest.message().getSweep();
    }

    List<RowPipeline> listPipelines() {
        return previousScoring == null ? List.of(pipeline) : List.of(pipeline, previousScoring.getPipeline());
    }

    RowPipeline getPipeline() {
        return pipeline;
    }
}
