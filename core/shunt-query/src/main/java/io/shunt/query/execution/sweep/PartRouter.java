package io.shunt.query.execution.sweep;

import static java.util.Objects.requireNonNull;

import io.shunt.protocol.Assignment;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.CoordinatorRouting.Penalty;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.query.assignment.AssignmentTracker;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.execution.task.TaskTracker;
import io.shunt.query.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides a sweep among the homes of its stations, and chooses the coordinator loop that computes each part. */
public final class PartRouter {
    private final TaskTracker tasks;
    private final AssignmentTracker assignments;

    public PartRouter(TaskTracker tasks, AssignmentTracker assignments) {
        this.tasks = tasks;
        this.assignments = assignments;
    }

    Topology getTopology() {
        return assignments.getTopology();
    }

    TaskTracker getTaskTracker() {
        return tasks;
    }

    @Nullable
    NodeModel findResponsiveCoordinator(String nodeId) {
        NodeModel node = tasks.getHealth().findNode(nodeId);
        return node != null && node.getMember().getRole() == NodeRole.COORDINATOR && !node.isSuspect() ? node : null;
    }

    /**
     * Returns the loop whose part has {@code station}. A home that has failed within {@code timeoutNanos} keeps its part, which
     * a substitute computes. So the roots of one call divide it alike, although the second has seen the first fail.
     */
    public String selectHomeId(String station, long timeoutNanos, long nowNanos) {
        Assignment assignment = assignments.getAssignment();
        ReplicaGroup group = getTopology().requireGroup(station);
        List<Member> homes = assignment.listHomes(group.getId());
        NodeModel home = getNode(
                homes.get(homes.size() == 1 ? 0 : group.getStationsList().indexOf(station) % homes.size()));
        boolean isLost = home.getFailedNanos(nowNanos) > timeoutNanos
                || isDraining(home, nowNanos)
                || defersStation(home, station, nowNanos);
        return (isLost ? selectNode(home, station, List.of(), nowNanos) : home).getId();
    }

    /** Returns whether {@code node} is full while most loops are not busy, so that moving its work overloads no other. */
    boolean isOverloadLocal(NodeModel node) {
        return isFull(node) && assignments.hasCalmPeers();
    }

    static boolean isFull(NodeModel node) {
        return node.getLoad().getUtilization() >= CoordinatorRouting.OVERLOAD;
    }

    NodeModel selectCoordinator(PlanNode.Exchange.Part part, List<PartTask> earlierTasks, long nowNanos) {
        NodeModel home = tasks.getHealth().findNode(part.homeId());
        String station = part.stations().getFirst();
        if (home != null && computePenalty(home, station, earlierTasks, nowNanos) == Penalty.NONE) {
            return home;
        }
        return selectNode(home, station, earlierTasks, nowNanos);
    }

    private NodeModel selectNode(@Nullable NodeModel home, String station, List<PartTask> earlierTasks, long nowNanos) {
        ReplicaGroup group = getTopology().requireGroup(station);
        List<Member> loops = new ArrayList<>(assignments.getAssignment().listLoops(group.getId()));
        if (home != null) {
            loops.removeIf(member -> member.getId().equals(home.getId()));
            loops.addFirst(home.getMember());
        }
        int index = CoordinatorRouting.selectIndex(
                loops,
                member -> computePenalty(getNode(member), station, earlierTasks, nowNanos),
                member -> CoordinatorRouting.hasSpareCapacity(
                        getNode(member).getLoad().getUtilization()));
        NodeModel selected = getNode(loops.get(index));
        // A loop that is skipped gets no parts, so its last report can be from a drain or a stall that is long over.
        (selected.isUsable() ? loops.subList(0, index) : loops)
                .forEach(member -> tasks.getHealth().refresh(getNode(member), nowNanos));
        return selected;
    }

    private NodeModel getNode(Member member) {
        return requireNonNull(tasks.getHealth().findNode(member.getId()));
    }

    /** A loop also reports that it drains while it starts, which is when most roots first hear from it. */
    private static boolean isDraining(NodeModel node, long nowNanos) {
        return node.getMember().getDraining()
                || (node.getLoad().getDraining()
                        && nowNanos - node.getReportedAtNanos() < NodeModel.FAULT_MEMORY_NANOS);
    }

    private static boolean defersStation(NodeModel node, String station, long nowNanos) {
        return nowNanos - node.getReportedAtNanos() < NodeModel.FAULT_MEMORY_NANOS
                && CoordinatorRouting.isDeferred(station, node.getLoad().getDeferredShare());
    }

    private Penalty computePenalty(NodeModel node, String station, List<PartTask> earlierTasks, long nowNanos) {
        Penalty penalty = Penalty.NONE;
        if (node.isSuspect()) {
            penalty = Penalty.SILENT;
        } else if (isDraining(node, nowNanos)) {
            penalty = Penalty.DRAINING;
        } else if (node.isFailed() || (!earlierTasks.isEmpty() && isOverloadLocal(node))) {
            // A full loop would get no copy, and a later candidate may.
            penalty = Penalty.STALLING;
        } else if (defersStation(node, station, nowNanos)) {
            penalty = Penalty.STARTING;
        } else if (!earlierTasks.isEmpty() && tasks.getHealth().hasUnansweredProbe(node)) {
            // Its own part may be late too.
            penalty = Penalty.FAILED_RACK;
        }
        for (PartTask task : earlierTasks) {
            if ((task.lackedReplicas || task.wasShed || (task.isRaced && task.getEndNanos() < 0))
                    && task.runsOnMachineOf(node)) {
                penalty = penalty.combine(Penalty.FAILED);
            } else if (task.getNode().getMember().getRack() == node.getMember().getRack()) {
                penalty = penalty.combine(Penalty.FAILED_RACK);
            }
        }
        return penalty;
    }
}
