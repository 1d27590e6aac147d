package io.shunt.query.execution.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.RowKeySet;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.protocol.wire.RecallSlice;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.SliceReply;
import io.shunt.protocol.wire.SliceRequest;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.query.cost.DeltaFilterModel;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.delta.SharedDeltas;
import io.shunt.query.execution.delta.SharedDeltas.Scope;
import io.shunt.query.execution.pipeline.PipelineDiagnostics;
import io.shunt.query.execution.pipeline.PipelineFactory;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.pipeline.RowIndex;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.result.RecallComparison;
import io.shunt.query.execution.result.RecallComparison.NeededScores;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.plan.Site;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link PlanNode.QuorumScan} and {@link PlanNode.DeltaFilter} of a recall.
 */
public final class RecallScan implements PartInput, SliceReader.Owner {
    /** A replica runs one task, and the others hide the round trip. */
    private static final int MAX_TASKS_PER_REPLICA = 3;

    private final SchedulerConfig config;
    private final TaskTracker tasks;
    private final DeltaService deltas;
    private final RowPipeline pipeline;
    private final RandomGenerator random;
    private final Topology topology;
    private final RecallQuery query;
    private final long queryId;
    private final SliceReader reader;
    private final @Nullable PreviousScoring previousScoring;

    /** The slices that have been read. The first is being filtered. */
    private final Queue<ListedSlice> listedSlices = new ArrayDeque<>();

    private final RowIndex candidateIndex;
    private Pass pass;

    /** A step of a job commits no further slice after this time. */
    private long stepEndNanos;

    private List<RecallSlice> unreadSlices = List.of();

    private long reservedDeltaBytes;
    private long deltaLoadNanos;
    private int rebaseCount;
    private long startNanos;

    /** One reading of all rows, for the result under {@code snapshot}. */
    private static final class Pass {
        final Snapshot snapshot;
        DeltaService.@Nullable Delta delta;
        int sliceCount;
        long rowCount;

        /** The candidates among {@link #rowCount}. */
        int candidateCount;

        /** Every row is read, and every candidate is joined. */
        boolean isJoined;

        final RecallScores scores = new RecallScores();

        Pass(Snapshot snapshot) {
            this.snapshot = snapshot;
        }
    }

    private record ListedSlice(SliceRead read, List<SliceReply> lists) {}

    private record FilteredSlice(long rowCount, List<KeyedScan> candidates) {}

    public RecallScan(
            PipelineFactory pipelines,
            TaskTracker tasks,
            RowPipeline pipeline,
            @Nullable PreviousScoring previousScoring,
            Topology topology,
            SweepQuery sweep,
            RandomGenerator random) {
        this.config = pipelines.getScheduler().getConfig();
        this.deltas = pipelines.getDeltaService();
        this.tasks = tasks;
        this.pipeline = pipeline;
        this.previousScoring = previousScoring;
        this.topology = topology;
        this.random = random;
        this.query = sweep.getRecall();
        this.queryId = sweep.getQueryId();
        this.reader = new SliceReader(this, tasks, MAX_TASKS_PER_REPLICA);
        this.candidateIndex = new RowIndex(pipeline.getLedger().getArchive());
        this.pass = new Pass(pipeline.getPlan().getSnapshot());
    }

    @Override
    public void start(long nowNanos) {
        startNanos = nowNanos;
        if (previousScoring != null) {
            previousScoring.start(nowNanos);
        }
        startPass();
    }

    /**
     * Reads all rows again, because {@code snapshot} may match those that were discarded. The candidates keep their scores
     * and verdicts.
     */
    public void rebase(Snapshot snapshot) {
        rebaseCount++;
        deltas.releaseSharedDeltas(pipeline);
        pipeline.reserveMemory(-reservedDeltaBytes);
        reservedDeltaBytes = 0;
        replacePass(snapshot);
        startPass();
    }

    /** A pass that still waits for its delta has read nothing. */
    @Override
    public void restartReads(long nowNanos) {
        DeltaService.Delta delta = pass.delta;
        if (delta != null) {
            replacePass(pass.snapshot);
            startReads(delta);
        }
    }

    private void replacePass(Snapshot snapshot) {
        reader.clear();
        listedSlices.clear();
        pass = new Pass(snapshot);
        pipeline.reopenInput();
        pipeline.getVersionSwitch().discardDemands(deltas.nanoTime());
    }

    private void startPass() {
        var key = new SharedDeltas.Key(
                queryId,
                query.getSinceVersion(),
                pass.snapshot,
                previousScoring == null ? Scope.CHANGES : Scope.CHANGES_AND_SCORE_RULES);
        loadDelta(key, query.getProposal(), this::startReads);
    }

    private void startReads(DeltaService.Delta delta) {
        pass.delta = delta;
        stepEndNanos = computeStepEndNanos(deltas.nanoTime());
        var filter = new DeltaFilterModel(delta.encoding().size(), delta.index().getHeapBytes(), query.hasStep());
        pipeline.getAdaptivePlan().startFilter(filter, deltas.nanoTime());
        ((PlanNode.QuorumScan) pipeline.getPlan().getLeaf()).ranges().forEach(this::addGroup);
        continueReads(deltas.nanoTime());
    }

    private void loadDelta(SharedDeltas.Key key, ByteString proposal, Consumer<DeltaService.Delta> step) {
        Consumer<DeltaService.Delta> boundStep = bindToPass(step);
        long loadStartNanos = deltas.nanoTime();
        deltas.loadSharedDelta(
                pipeline,
                key,
                proposal,
                delta -> {
                    reservedDeltaBytes += delta.reservedBytes();
                    deltaLoadNanos += deltas.nanoTime() - loadStartNanos;
                    boundStep.accept(delta);
                },
                bindToPass(pipeline::fail));
    }

    /** Returns a callback that runs {@code step}, unless a rebase has replaced the present pass by then. */
    private <T> Consumer<T> bindToPass(Consumer<T> step) {
        Pass boundPass = pass;
        return value -> {
            if (boundPass.equals(pass)) {
                pipeline.runStep(deltas.nanoTime(), () -> step.accept(value));
            }
        };
    }

    public boolean hasRowsToJoin() {
        return !pass.isJoined;
    }

    private void addGroup(ScanRange range) {
        ScanSlice.Builder slice = ScanSlice.newBuilder()
                .setSkipsExpiredRows(query.getSkipsExpiredRows())
                .setRetentionMillis(topology.getState().getRetentionMillis());
        ReplicaSet replicas = ReplicaSet.create(topology, range, tasks.getHealth(), random);
        if (!query.hasStep()) {
            reader.addGroup(replicas, slice, SliceRead.Mode.VERIFY);
            return;
        }
        slice.setRequiredFrom(query.getStep().getRequiredFrom());
        if (query.getStep().hasJobAgeMillis()) {
            slice.setJobAgeMillis(query.getStep().getJobAgeMillis());
        }
        reader.addGroup(
                replicas,
                query.getStep().getSlicesList().stream()
                        .map(unread -> RecallSlices.expandSlice(unread, replicas.range(), slice))
                        .toList(),
                SliceRead.Mode.VERIFY);
    }

    /** Each step loads the delta again, so it reads for several times as long as that took. */
    private long computeStepEndNanos(long nowNanos) {
        long readNanos =
                Math.max(MILLISECONDS.toNanos(query.getStep().getMaxReadMillis()), 4 * (nowNanos - startNanos));
        return nowNanos + Math.min(readNanos, (getDeadlineNanos() - nowNanos) / 3);
    }

    private void endStepAtLimit(long nowNanos) {
        if (query.hasStep()
                && (nowNanos >= stepEndNanos
                        || pass.candidateCount >= query.getStep().getMaxCandidateCount())) {
            unreadSlices = RecallSlices.mergeSlices(reader.listUnfinishedSlices());
            reader.clear();
            listedSlices.clear();
        }
    }

    /** Adds what a job needs for its next step. */
    public void describeStep(ResultSummary.Builder summary) {
        if (query.hasStep()) {
            summary.addAllUnreadSlices(unreadSlices).setDeltaLoadNanos(deltaLoadNanos);
        }
    }

    @Override
    public void followMembers(Topology newest, long nowNanos) {
        reader.followMembers(newest, random);
    }

    @Override
    public void continueReads(long nowNanos) {
        if (pipeline.getDeadlines().isFailureDue(startNanos, nowNanos)) {
            Failure failure = reader.findQuorumFailure(nowNanos);
            if (failure != null) {
                throw Failures.toException(failure);
            }
        }
        if (previousScoring != null) {
            previousScoring.tick(config.maxUnfinishedRowCount, nowNanos);
        }
        closeInputIfJoined();
        if (pipeline.getLedger().getUnfinishedCount() < config.maxUnfinishedRowCount) {
            reader.startTasks(nowNanos);
        }
    }

    @Override
    public Fragment getFragment() {
        return pipeline.getPlan().createReadFragment(ScorerSet.NONE);
    }

    @Override
    public long getDeadlineNanos() {
        return pipeline.getDeadlineNanos();
    }

    @Override
    public RowPipeline findPipeline() {
        return pipeline;
    }

    @Override
    public boolean isEnded() {
        return pipeline.isClosed();
    }

    @Override
    public void runStep(long nowNanos, Runnable step) {
        pipeline.runStep(nowNanos, step);
    }

    @Override
    public void addFilter(SliceRequest.Builder request) {
        request.setMaxListedRowCount(query.getStep().getMaxCandidateCount());
        if (request.getListsRows() && pipeline.getPhysicalPlan().shape().filterSite() == Site.REPLICA) {
            request.setDelta(requireNonNull(pass.delta).encoding())
                    .addAllScorerNames(pipeline.getPlan().getSnapshot().scorerNames());
        }
    }

    @Override
    public void onSliceRead(SliceRead read, List<SliceReply> lists) {
        listedSlices.add(new ListedSlice(read, lists));
        if (listedSlices.size() == 1) {
            filterNextSlice();
        }
    }

    private void filterNextSlice() {
        List<SliceReply> lists = listedSlices.element().lists();
        DeltaIndex index = requireNonNull(pass.delta).index();
        deltas.runInBackground(
                () -> filterSlice(lists, index, StepCounter.abortWhen(pipeline::isClosed)),
                bindToPass(slice -> commitSlice(slice, deltas.nanoTime())),
                bindToPass(pipeline::fail));
    }

    /** Runs in the background. Testing the few rows that a replica has filtered already costs almost nothing. */
    private static FilteredSlice filterSlice(List<SliceReply> lists, DeltaIndex index, StepCounter steps) {
        var parser = new ScanParser();
        var keys = new RowKeySet();
        var listedKeys = new RowKeySet();
        List<KeyedScan> candidates = new ArrayList<>();
        for (SliceReply list : lists) {
            keys.addAll(list.getKeys());
            for (KeyedScan row : list.getRowsList()) {
                if (listedKeys.add(row.getKeyHigh(), row.getKeyLow())
                        && index.isCandidate(parser.locateFields(row.getPayload()), steps)) {
                    // A payload shares the buffer of its whole reply.
                    candidates.add(row.toBuilder()
                            .setPayload(ByteString.copyFrom(row.getPayload().asReadOnlyByteBuffer()))
                            .build());
                }
            }
        }
        return new FilteredSlice(
                lists.size() == 1 ? lists.getFirst().getDigest().getRowCount() : keys.size(), candidates);
    }

    private void commitSlice(FilteredSlice filtered, long nowNanos) {
        for (KeyedScan row : filtered.candidates()) {
            addCandidate(new RowKey(row.getKeyHigh(), row.getKeyLow()), row.getPayload(), nowNanos);
        }
        pass.rowCount += filtered.rowCount();
        pass.candidateCount += filtered.candidates().size();
        requireNonNull(pipeline.getAdaptivePlan().findDeltaFilter())
                .recordSlice(filtered.rowCount(), filtered.candidates().size());
        SliceRead read = listedSlices.remove().read();
        reader.removeRead(read);
        // The end of the window comes first, and must not keep the step from the scans that expire next.
        if (++pass.sliceCount > 1 || !read.endsWindow()) {
            endStepAtLimit(nowNanos);
        }
        if (!listedSlices.isEmpty()) {
            filterNextSlice();
        }
        closeInputIfJoined();
    }

    private void addCandidate(RowKey key, ByteString payload, long nowNanos) {
        if (candidateIndex.findRow(key) != null) {
            return;
        }
        if (pipeline.getLedger().getRows().size() == Limits.MAX_ROWS_PER_SWEEP) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the changed rules may match over %d scans; narrow the recall's window or stations"
                            .formatted(Limits.MAX_ROWS_PER_SWEEP));
        }
        Row row = pipeline.addRow(key, payload);
        candidateIndex.addLastRow();
        pipeline.startRow(row, nowNanos);
        if (previousScoring != null) {
            previousScoring.addRow(key, payload, nowNanos);
        }
    }

    /** The input stays open until the last join, because only then is the version of the joins final. */
    private void closeInputIfJoined() {
        if (pass.isJoined
                || !isRead()
                || pipeline.getLedger().getUnfinishedCount() > 0
                || !pipeline.getRebaser().isCurrent()
                || (previousScoring != null && !previousScoring.isJoined())) {
            return;
        }
        pass.isJoined = true;
        Snapshot joined = pipeline.getPlan().getSnapshot();
        if (joined.ruleVersion() == pass.snapshot.ruleVersion()
                || pipeline.getLedger().getRows().isEmpty()) {
            closeInputIfScored(null);
        } else {
            Scope scope = FeatureGate.V0_6.isOpen(topology.getState()) ? Scope.END_VERSIONS : Scope.CHANGES;
            loadDelta(
                    new SharedDeltas.Key(queryId, pass.snapshot.ruleVersion(), joined, scope),
                    ByteString.EMPTY,
                    delta -> closeInputIfScored(new RecallComparison.JoinDelta(delta.index(), joined.ruleVersion())));
        }
    }

    private boolean isRead() {
        return pass.delta != null && reader.isFinished();
    }

    /** The first join of a row sees no {@code on_demand} score. A row for which the comparison needs one is scored and joined again. */
    private void closeInputIfScored(RecallComparison.@Nullable JoinDelta joinDelta) {
        // An earlier pass may have read an unconfirmed or expiring candidate that this one has not.
        long rowCount = pass.rowCount + pipeline.getLedger().getRows().size() - pass.candidateCount;
        DeltaIndex index = requireNonNull(pass.delta).index();
        var comparison = new RecallComparison(
                deltas,
                index,
                query,
                pass.snapshot,
                joinDelta,
                previousScoring == null ? null : previousScoring.getPipeline(),
                rowCount);
        requireScores(
                pipeline,
                pass.scores.createSearch(
                        pipeline,
                        (scan, demand) ->
                                comparison.findNeededScores(scan, demand, StepCounter.abortWhen(pipeline::isClosed))),
                () -> {
                    if (previousScoring == null) {
                        closeInput(comparison, deltas.nanoTime());
                    } else {
                        requireScores(
                                previousScoring.getPipeline(),
                                previousScoring.createSearch(index),
                                () -> closeInput(comparison, deltas.nanoTime()));
                    }
                });
    }

    /** Runs {@code onScored} if {@code search} finds no row of {@code scored}, and otherwise joins those rows again. */
    private void requireScores(RowPipeline scored, Supplier<Map<Integer, NeededScores>> search, Runnable onScored) {
        if (scored.getPlan().getSnapshot().onDemandScorers().isEmpty()) {
            onScored.run();
            return;
        }
        deltas.runInBackground(
                search,
                bindToPass(scorersByRowIndex -> {
                    if (scorersByRowIndex.isEmpty()) {
                        onScored.run();
                        return;
                    }
                    pass.isJoined = false;
                    scored.getRebaser().releaseRows(scorersByRowIndex.keySet());
                    scorersByRowIndex.forEach((rowIndex, needed) -> scored.getVersionSwitch()
                            .rejoinRecallRow(
                                    rowIndex, needed.resultScorers(), needed.comparedScorers(), deltas.nanoTime()));
                }),
                bindToPass(pipeline::fail));
    }

    private void closeInput(RecallComparison comparison, long nowNanos) {
        pipeline.setComparison(comparison);
        pipeline.closeInput(nowNanos);
    }

    /** Returns the number of distinct scans that have been read, candidates or not. */
    public long getRowCount() {
        return pass.rowCount;
    }

    @Override
    public Failure describeMissingInput() {
        Failure quorumFailure = reader.findQuorumFailure(deltas.nanoTime());
        if (quorumFailure != null) {
            return quorumFailure;
        }
        String cause;
        if (isRead() && !pass.isJoined) {
            cause = PipelineDiagnostics.describeDelay(pipeline);
        } else if (rebaseCount > 0) {
            cause = ("cause=version: the recall had to read its rows again for newer rule versions, rebase_count=%d;"
                            + " let it allow an older version")
                    .formatted(rebaseCount);
        } else if (pass.delta == null || pass.isJoined) {
            cause = "cause=pin: the changed rules were still being loaded";
        } else {
            cause = "cause=read: the recall had read row_count=%d; extend its deadline or narrow its window"
                    .formatted(pass.rowCount);
        }
        return Failures.create(ErrorCode.DEADLINE_EXCEEDED, cause);
    }
}
