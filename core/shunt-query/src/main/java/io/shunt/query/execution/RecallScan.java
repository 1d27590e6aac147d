package io.shunt.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Failures;
import io.shunt.protocol.RowKeySet;
import io.shunt.protocol.ScanParser;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.SliceReply;
import io.shunt.protocol.wire.SliceRequest;
import io.shunt.query.cost.FilterPlacement;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.replan.TaskStatus;
import io.shunt.query.replan.Trigger;
import io.shunt.rules.DeltaIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link PlanNode.QuorumScan} and {@link PlanNode.DeltaFilter} of a recall. The replicas cut each group's range
 * into slices, and a slice is bound to a replica only when that is free, so a slow replica gets few of them.
 */
final class RecallScan implements PartInput {
    /** A replica runs one task, and the others hide the round trip. */
    private static final int MAX_TASKS_PER_REPLICA = 3;

    private final SchedulerConfig config;
    private final TaskTracker tasks;
    private final DeltaService deltas;
    private final RowPipeline pipeline;
    private final Topology topology;
    private final RecallQuery query;
    private final List<Group> groups = new ArrayList<>();
    private final Map<NodeModel, Replica> replicaByNode = new HashMap<>();

    /** The slices that have been read. The first is being filtered. */
    private final Queue<ListedSlice> listedSlices = new ArrayDeque<>();

    private DeltaService.@Nullable Delta delta;
    private FilterPlacement placement = new FilterPlacement(0);
    private long rowCount;

    /** A replica group, and its unfinished slices in order of time. */
    static final class Group {
        final int readQuorum;
        final List<NodeModel> replicas;
        private final List<SliceRead> reads = new ArrayList<>();

        private Group(int readQuorum, List<NodeModel> replicas) {
            this.readQuorum = readQuorum;
            this.replicas = replicas;
        }

        void replaceRead(SliceRead read, List<SliceRead> replacements) {
            int index = reads.indexOf(read);
            reads.remove(index);
            reads.addAll(index, replacements);
        }
    }

    private static final class Replica {
        final List<SliceTask> tasks = new ArrayList<>();
        long retryAtNanos = Long.MIN_VALUE;
    }

    private record ListedSlice(Group group, SliceRead read, List<SliceReply> lists) {}

    private record FilteredSlice(long rowCount, List<KeyedScan> candidates) {}

    RecallScan(
            PipelineFactory pipelines, TaskTracker tasks, RowPipeline pipeline, Topology topology, RecallQuery query) {
        this.config = pipelines.getScheduler().getConfig();
        this.deltas = pipelines.getDeltaService();
        this.tasks = tasks;
        this.pipeline = pipeline;
        this.topology = topology;
        this.query = query;
    }

    @Override
    public void start(PlanNode.QuorumScan scan, RandomGenerator random, long nowNanos) {
        deltas.loadDelta(
                query.getSinceVersion(),
                pipeline.getPlan().getSnapshot(),
                query.getProposal(),
                Limits.MAX_REQUEST_BYTES,
                pipeline.getDeadlineNanos() - nowNanos,
                loadedDelta -> pipeline.runStep(deltas.nanoTime(), () -> {
                    pipeline.reserveMemory(4L * loadedDelta.encoding().size());
                    delta = loadedDelta;
                    placement = new FilterPlacement(loadedDelta.encoding().size());
                    scan.ranges().forEach(range -> addGroup(range, random));
                    continueReads(deltas.nanoTime());
                }),
                pipeline::fail);
    }

    private void addGroup(ScanRange range, RandomGenerator random) {
        ReplicaGroup replicaGroup = topology.requireGroup(range.getStations(0));
        List<NodeModel> nodes = replicaGroup.getReplicasList().stream()
                .map(tasks.getHealth()::findNode)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(nodes, random);
        var group = new Group(replicaGroup.getReadQuorum(), nodes);
        group.reads.add(new SliceRead(
                this,
                group,
                ScanSlice.newBuilder()
                        .setRange(range)
                        .setSkipsExpiredRows(query.getSkipsExpiredRows())
                        .build(),
                false));
        groups.add(group);
    }

    /** The groups share replicas, so they take turns. Each works on its leading slices only, which bounds the listed rows. */
    @Override
    public void continueReads(long nowNanos) {
        if (pipeline.getLedger().getUnfinishedCount() >= config.maxUnfinishedRowCount) {
            return;
        }
        Collections.rotate(groups, 1);
        for (Group group : groups) {
            int endIndex = Math.min(group.reads.size(), 2 * Math.max(1, group.replicas.size()));
            int index = 0;
            while (index < endIndex && group.reads.get(index).startTasks(nowNanos)) {
                index++;
            }
        }
    }

    /** Returns the least busy of the free replicas. One that drains or has refused a read is the last resort. */
    @Nullable
    NodeModel selectReplica(Group group, Set<NodeModel> excludedNodes, long nowNanos) {
        boolean hasHealthyNode =
                group.replicas.stream().anyMatch(node -> !excludedNodes.contains(node) && isHealthy(node, nowNanos));
        NodeModel bestNode = null;
        int bestTaskCount = MAX_TASKS_PER_REPLICA;
        for (NodeModel node : group.replicas) {
            Replica replica = getReplica(node);
            replica.tasks.removeIf(task -> task.getState() != TaskStatus.State.RUNNING);
            if (node.isSuspect() || (hasHealthyNode && !isHealthy(node, nowNanos))) {
                tasks.getHealth().refresh(node, nowNanos);
            } else if (!excludedNodes.contains(node)
                    && nowNanos >= replica.retryAtNanos
                    && replica.tasks.size() < bestTaskCount) {
                bestNode = node;
                bestTaskCount = replica.tasks.size();
            }
        }
        return bestNode;
    }

    private static boolean isHealthy(NodeModel node, long nowNanos) {
        return node.isUsable() && !node.hasRefusedRead(nowNanos);
    }

    private Replica getReplica(NodeModel node) {
        return replicaByNode.computeIfAbsent(node, _ -> new Replica());
    }

    void postponeReplica(NodeModel node, long nowNanos) {
        getReplica(node).retryAtNanos = nowNanos + config.refreshNanos;
    }

    SliceTask sendTask(
            SliceRead read,
            NodeModel node,
            SliceRequest.Builder request,
            @Nullable SliceTask replacedTask,
            long nowNanos) {
        if (request.getListsRows() && placement.prefersPushdown()) {
            request.setDelta(requireNonNull(delta).encoding())
                    .addAllScorerNames(pipeline.getPlan().getSnapshot().scorerNames());
        }
        var task = new SliceTask(tasks, pipeline, read, node, request.getListsRows(), replacedTask, nowNanos);
        getReplica(node).tasks.add(task);
        task.send(request);
        return task;
    }

    /** Adds the candidates of a slice, whose rows are the union of {@code lists}. */
    void collectSlice(Group group, SliceRead read, List<SliceReply> lists) {
        listedSlices.add(new ListedSlice(group, read, lists));
        if (listedSlices.size() == 1) {
            filterNextSlice();
        }
    }

    private void filterNextSlice() {
        List<SliceReply> lists = listedSlices.element().lists();
        DeltaIndex index = requireNonNull(delta).index();
        deltas.runInBackground(
                () -> filterSlice(lists, index),
                slice -> pipeline.runStep(deltas.nanoTime(), () -> commitSlice(slice, deltas.nanoTime())),
                pipeline::fail);
    }

    /** Runs in the background. Testing the few rows that a replica has filtered already costs almost nothing. */
    private static FilteredSlice filterSlice(List<SliceReply> lists, DeltaIndex index) {
        var parser = new ScanParser();
        var keys = new RowKeySet();
        var listedKeys = new RowKeySet();
        List<KeyedScan> candidates = new ArrayList<>();
        for (SliceReply list : lists) {
            keys.addAll(list.getKeys());
            for (KeyedScan row : list.getRowsList()) {
                if (listedKeys.add(row.getKeyHigh(), row.getKeyLow())
                        && index.isCandidate(parser.locateFields(row.getPayload()))) {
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
        if (pipeline.getLedger().getRows().size() + filtered.candidates().size() > Limits.MAX_ROWS_PER_SWEEP) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the changed rules may match over %d scans; narrow the recall's window or stations"
                            .formatted(Limits.MAX_ROWS_PER_SWEEP));
        }
        for (KeyedScan row : filtered.candidates()) {
            pipeline.startRow(
                    pipeline.addRow(new RowKey(row.getKeyHigh(), row.getKeyLow()), row.getPayload()), nowNanos);
        }
        rowCount += filtered.rowCount();
        reviewPlacement(filtered, nowNanos);
        ListedSlice slice = listedSlices.remove();
        slice.group().reads.remove(slice.read());
        groups.removeIf(group -> group.reads.isEmpty());
        if (groups.isEmpty()) {
            pipeline.setComparison(new RecallComparison(
                    requireNonNull(delta).index(),
                    query,
                    pipeline.getPlan().getSnapshot().ruleVersion(),
                    rowCount));
            pipeline.closeInput(nowNanos);
        } else if (!listedSlices.isEmpty()) {
            filterNextSlice();
        }
    }

    private void reviewPlacement(FilteredSlice slice, long nowNanos) {
        boolean preferredPushdown = placement.prefersPushdown();
        placement.recordSlice(slice.rowCount(), slice.candidates().size());
        if (placement.prefersPushdown() != preferredPushdown) {
            String reason = String.format(
                    Locale.ROOT,
                    "the delta filter moves to the %s at selectivity=%.3f",
                    preferredPushdown ? "coordinator" : "replicas",
                    placement.getSelectivity());
            pipeline.getHistory()
                    .addRevision(
                            Trigger.CARDINALITY,
                            reason,
                            null,
                            pipeline.getLedger().getCheckpointedCount(),
                            nowNanos);
        }
    }

    /** Returns the number of distinct scans that have been read, candidates or not. */
    long getRowCount() {
        return rowCount;
    }

    ShuntException createRetentionError() {
        return ScanExecution.createRetentionError(topology);
    }

    @Override
    public Failure describeMissingInput() {
        if (delta == null) {
            return Failures.create(ErrorCode.DEADLINE_EXCEEDED, "cause=pin: the changed rules were still being loaded");
        }
        for (Group group : groups) {
            long healthyCount = group.replicas.stream()
                    .filter(node -> isHealthy(node, deltas.nanoTime()))
                    .count();
            if (healthyCount < group.readQuorum) {
                return Failures.create(
                        ErrorCode.INPUT_UNAVAILABLE,
                        "cause=quorum: %d of the %d required replicas serve the scans of stations=%s"
                                .formatted(
                                        healthyCount,
                                        group.readQuorum,
                                        group.reads.getFirst().slice.getRange().getStationsList()));
            }
        }
        return Failures.create(
                ErrorCode.DEADLINE_EXCEEDED,
                "cause=read: the recall had read row_count=%d; extend its deadline or narrow its window"
                        .formatted(rowCount));
    }
}
