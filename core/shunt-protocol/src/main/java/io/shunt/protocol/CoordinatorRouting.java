package io.shunt.protocol;

import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * How clients and coordinators choose a coordinator. Work for the same replica groups prefers the same one, where it
 * shares packets and one queue. A coordinator reports its load on every reply: 0 when idle, 1 when its event loop is
 * full, and up to 2 when it stalls or cannot reach the catalog or its workers. A caller adds what it knows itself.
 */
public final class CoordinatorRouting {
    /** Above this load, a coordinator's running work is better off elsewhere too. */
    public static final double STALLING_LOAD = 1.5;

    /** From this load up to a full one, a coordinator loses from none to all of its new work. */
    public static final double BUSY_LOAD = 0.65;

    /** What a caller knows against a coordinator, mildest first. Each counts as one full load more than the previous one. */
    public enum Penalty {
        /** Another coordinator of its rack has failed the same call, and racks fail together. */
        FAILED_RACK,
        /** It has failed the same call. */
        FAILED,
        DRAINING,
        SILENT;

        @SuppressWarnings("EnumOrdinal") // The order of the constants is their meaning.
        public double getLoad() {
            return ordinal() + 1;
        }
    }

    private CoordinatorRouting() {}

    /** Work is repeated only on a coordinator with spare capacity, or an overload would multiply itself. */
    public static boolean hasSpareCapacity(double load) {
        return load < 1;
    }

    /** Returns the {@linkplain LoopIds event loops} of all coordinators, in the order that every caller derives alike. */
    public static List<Member> listCoordinators(ClusterState state) {
        return LoopIds.listLoops(state.getMembersList()).stream()
                .filter(member -> member.getRole() == NodeRole.COORDINATOR)
                .toList();
    }

    /**
     * Returns the index of the first candidate that is not busy, or is hardly busier than the least loaded one.
     * So nothing is diverted when all are overloaded alike.
     *
     * @param tolerance a random number from 0 to 1
     */
    public static <T> int selectIndex(List<T> candidates, ToDoubleFunction<T> getLoad, double tolerance) {

        double minLoad = Double.POSITIVE_INFINITY;
        for (int index = 0; index < candidates.size() && minLoad > BUSY_LOAD; index++) {
            minLoad = Math.min(minLoad, getLoad.applyAsDouble(candidates.get(index)));
        }
        double maxLoad = Math.max(BUSY_LOAD, minLoad) + tolerance * (1 - BUSY_LOAD);
        int index = 0;
        while (getLoad.applyAsDouble(candidates.get(index)) > maxLoad) {
            index++;
        }
        return index;
    }
}
