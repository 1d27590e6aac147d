package io.shunt.workload.fault;

import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Workload;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One occurrence of a fault.
 *
 * @param id unique within the schedule
 * @param faultIndex the index in the workload's list of faults
 * @param peers the other side of a partition that names one
 */
public record Episode(
        int id,
        int faultIndex,
        Fault fault,
        long startNanos,
        long endNanos,
        Selection targets,
        @Nullable Selection peers) {
    boolean isPermanentKill() {
        return fault.effect() instanceof Fault.Kill && endNanos >= Workload.FOREVER_NANOS;
    }

    public boolean needsLeader() {
        return targets.prefersLeader() || (peers != null && peers.prefersLeader());
    }

    /** Describes this episode as applied to {@code nodes} from {@code appliedNanos}, until the run's last deadline at most. */
    public FaultMark createMark(Workload workload, long appliedNanos, List<Node> nodes) {
        return new FaultMark(
                id,
                faultIndex,
                fault.effect().getKind(),
                appliedNanos / 1e9,
                Math.min(endNanos, workload.getEndNanos()) / 1e9,
                fault.schedule() instanceof Fault.Independent,
                nodes.stream().map(Node::id).toList());
    }

    /**
     * Nodes that are known in advance except for the catalog leader.
     *
     * @param ranking the nodes that can be selected, in order of preference
     */
    public record Selection(List<Node> ranking, int count, boolean prefersLeader) {
        /** Returns the selected nodes, given the id of the catalog leader if one is known. */
        public List<Node> resolve(@Nullable String leaderId) {
            return ranking.stream()
                    .sorted(Comparator.comparing(
                            node -> !(prefersLeader && node.id().equals(leaderId))))
                    .limit(count)
                    .toList();
        }
    }
}
