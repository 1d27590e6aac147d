package io.shunt.query.execution.read;

import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.SliceReply;
import io.shunt.protocol.wire.SliceRequest;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.plan.Fragment;
import io.shunt.query.replan.TaskStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Reads long ranges for a recall or a count. The replicas cut each group's range into slices, and a slice is bound to a
 * replica only when that is free, so a slow replica gets few of them.
 */
final class SliceReader {
    /** The query that reads. */
    interface Owner {
        Fragment getFragment();

        long getDeadlineNanos();

        /** Returns the pipeline whose history lists the tasks, or null. */
        @Nullable
        RowPipeline findPipeline();

        boolean isEnded();

        /** Applies one event. An exception fails the query. */
        void runStep(long nowNanos, Runnable step);

        /** Adds the query's filter to a request that is about to be sent. */
        void addFilter(SliceRequest.Builder request);

        /** The rows of {@code read} are the union of {@code replies}. Its group waits for {@link #removeRead}. */
        void onSliceRead(SliceRead read, List<SliceReply> replies);

        /** A task has ended, so {@link #startTasks} may start another. */
        void continueReads(long nowNanos);
    }

    /** A replica group, and its unfinished slices in order of time. */
    static final class Group {
        private final List<SliceRead> reads = new ArrayList<>();
        private ReplicaSet replicas;

        private Group(ReplicaSet replicas) {
            this.replicas = replicas;
        }

        ReplicaSet replicas() {
            return replicas;
        }

        List<SliceRead> reads() {
            return reads;
        }
    }

    private static final class Replica {
        final List<SliceTask> tasks = new ArrayList<>();
        long retryAtNanos = Long.MIN_VALUE;
    }

    final Owner owner;
    private final TaskTracker tasks;
    private final int maxTasksPerReplica;
    private final List<Group> groups = new ArrayList<>();
    private final Map<NodeModel, Replica> replicaByNode = new HashMap<>();

    SliceReader(Owner owner, TaskTracker tasks, int maxTasksPerReplica) {
        this.owner = owner;
        this.tasks = tasks;
        this.maxTasksPerReplica = maxTasksPerReplica;
    }

    void addGroup(ReplicaSet replicas, ScanSlice.Builder slice, SliceRead.Mode mode) {
        addGroup(replicas, List.of(slice.setRange(replicas.range()).build()), mode);
    }

    void addGroup(ReplicaSet replicas, List<ScanSlice> slices, SliceRead.Mode mode) {
        var group = new Group(replicas);
        slices.forEach(slice -> group.reads().add(new SliceRead(this, group, slice, mode)));
        groups.add(group);
    }

    /** Reads the unread slices from the members that their groups have in {@code newest}. */
    void followMembers(Topology newest, RandomGenerator random) {
        for (Group group : groups) {
            if (group.replicas.isOutdatedBy(newest)) {
                group.replicas = group.replicas.createSuccessor(newest, tasks.getHealth(), random);
                group.reads.replaceAll(read -> read.isEnded() ? read : read.createRepeat());
            }
        }
    }

    /** Returns the slices that {@link #removeRead} has not removed. */
    List<ScanSlice> listUnfinishedSlices() {
        return groups.stream()
                .flatMap(group -> group.reads().stream())
                .map(SliceRead::getSlice)
                .toList();
    }

    /** Abandons every unfinished slice. */
    void clear() {
        groups.forEach(group -> group.reads().forEach(SliceRead::end));
        groups.clear();
    }

    boolean isFinished() {
        return groups.isEmpty();
    }

    void removeRead(SliceRead read) {
        read.group.reads().remove(read);
        groups.removeIf(group -> group.reads().isEmpty());
    }

    /** A job first reads the end of its window. That slice gains every new scan, so it could otherwise grow faster than the job reads. */
    private static List<SliceRead> selectReads(Group group) {
        if (!group.reads().getFirst().getSlice().hasRequiredFrom()) {
            return group.reads();
        }
        List<SliceRead> lastReads = group.reads().stream()
                .filter(read -> read.endsWindow() && !read.isEnded())
                .toList();
        return lastReads.isEmpty() ? group.reads() : lastReads;
    }

    /** The groups share replicas, so they take turns. Each works on its leading slices only, which bounds the listed rows. */
    void startTasks(long nowNanos) {
        Collections.rotate(groups, 1);
        for (Group group : groups) {
            List<SliceRead> reads = selectReads(group);
            int endIndex = Math.min(
                    reads.size(), 2 * Math.max(1, group.replicas().nodes().size()));
            int index = 0;
            while (index < endIndex && reads.get(index).startTasks(nowNanos)) {
                index++;
            }
        }
    }

    /** Returns the least busy of the free replicas. One that drains or has refused a read is the last resort. */
    @Nullable
    NodeModel selectReplica(ReplicaSet replicas, Set<NodeModel> excludedNodes, long nowNanos) {
        boolean hasHealthyNode = replicas.nodes().stream()
                .anyMatch(node -> !excludedNodes.contains(node) && ReplicaSet.isHealthy(node, nowNanos));
        NodeModel bestNode = null;
        int bestTaskCount = maxTasksPerReplica;
        for (NodeModel node : replicas.nodes()) {
            Replica replica = getReplica(node);
            replica.tasks.removeIf(task -> task.getState() != TaskStatus.State.RUNNING);
            if (node.isSuspect() || (hasHealthyNode && !ReplicaSet.isHealthy(node, nowNanos))) {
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

    private Replica getReplica(NodeModel node) {
        return replicaByNode.computeIfAbsent(node, _ -> new Replica());
    }

    void postponeReplica(NodeModel node, long nowNanos) {
        getReplica(node).retryAtNanos = nowNanos + tasks.getConfig().memoryNanos;
    }

    SliceTask sendTask(
            SliceRead read,
            NodeModel node,
            SliceRequest.Builder request,
            @Nullable SliceTask replacedTask,
            long nowNanos) {
        owner.addFilter(request);
        var task = new SliceTask(tasks, owner, read, node, request.getListsRows(), replacedTask, nowNanos);
        getReplica(node).tasks.add(task);
        task.send(request);
        return task;
    }

    /** Returns null while every unfinished group has enough healthy replicas. */
    @Nullable
    Failure findQuorumFailure(long nowNanos) {
        for (Group group : groups) {
            Failure failure = group.replicas().findQuorumFailure(nowNanos);
            if (failure != null) {
                return failure;
            }
        }
        return null;
    }
}
