package io.shunt.query.execution.sweep;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.CoordinatorRouting.Penalty;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.execution.task.HealthMonitor;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.plan.ShardLayout;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the coordinator that computes a part of a sweep. */
public final class PartRouter {
    /** Below 1, so that screens leave a busy coordinator before the queue of a shard divides. */
    private static final double LOAD_WEIGHT = 0.85;

    private final TaskTracker tasks;
    private @Nullable ShardLayout layout;
    private List<List<NodeModel>> coordinatorsByShard = List.of();

    public PartRouter(TaskTracker tasks) {
        this.tasks = tasks;
    }

    /** The {@link HealthMonitor} must have the same layout already. */
    public void setLayout(ShardLayout newLayout) {
        layout = newLayout;
        coordinatorsByShard = IntStream.range(0, newLayout.getShardCount())
                .mapToObj(shardIndex -> newLayout.listCoordinators(shardIndex).stream()
                        .map(member -> requireNonNull(tasks.getHealth().findNode(member.getId())))
                        .toList())
                .toList();
    }

    public ShardLayout getLayout() {
        return requireNonNull(layout, "the coordinator has no topology yet");
    }

    TaskTracker getTaskTracker() {
        return tasks;
    }

    @Nullable
    NodeModel findResponsiveCoordinator(String nodeId) {
        NodeModel node = tasks.getHealth().findNode(nodeId);
        return node != null && node.getMember().getRole() == NodeRole.COORDINATOR && !node.isSuspect() ? node : null;
    }

    /** The choice among loaded coordinators follows from {@code queryId}, so that every root of a call makes the same one. */
    NodeModel selectCoordinator(int shardIndex, long queryId, List<PartTask> earlierTasks, long nowNanos) {
        List<NodeModel> coordinators = coordinatorsByShard.get(shardIndex % coordinatorsByShard.size());
        int index = CoordinatorRouting.selectIndex(
                coordinators, node -> estimateLoad(node, earlierTasks), new SplittableRandom(queryId).nextDouble());
        NodeModel selected = coordinators.get(index);
        // A substitute gets no parts, so its last report can be from a drain or a stall that is long over.
        (selected.isUsable() ? coordinators.subList(0, index) : coordinators)
                .forEach(node -> tasks.getHealth().refresh(node, nowNanos));
        return selected;
    }

    private static double estimateLoad(NodeModel node, List<PartTask> earlierTasks) {
        double load = LOAD_WEIGHT * node.getLoad().getUtilization();
        if (!node.isUsable()) {
            load += (node.isSuspect() ? Penalty.SILENT : Penalty.DRAINING).getLoad();
        }
        for (PartTask task : earlierTasks) {
            load += task.lackedReplicas && task.runsOnMachineOf(node) ? Penalty.FAILED.getLoad() : 0;
            load += task.getNode().getMember().getRack() == node.getMember().getRack()
                    ? Penalty.FAILED_RACK.getLoad() / earlierTasks.size()
                    : 0;
        }
        return load;
    }
}
