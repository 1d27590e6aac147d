package io.shunt.protocol;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * How clients and coordinators choose a loop from a group's list in the {@link Assignment}. A loop reports its load on
 * every reply: 0 when idle, 1 when it is full, and up to 2 when it stalls or cannot reach the catalog or its workers.
 *
 * <p>A caller never leaves a loop for being busy. Even a few diverted screens cost their new loop, and the group's replicas,
 * all the group's write packets, so busy loops that diverted to each other would all become overloaded.
 */
public final class CoordinatorRouting {
    /** Above this load, a loop's work is better off on one with spare capacity. */
    public static final double STALLING_LOAD = 1.5;

    /** A loop reports at least this load while it sheds queries. Below it, it takes over the parts of a failed loop. */
    public static final double OVERLOAD = 1;

    /** Above this load, the balancer moves groups off a loop. */
    public static final double BUSY_LOAD = 0.65;

    /** Below this load, a loop can take a further group without becoming busy. */
    public static final double CALM_LOAD = 0.45;

    /** A loop's measured load approaches 1 only slowly, and its delay grows well before. */
    private static final double FULL_LOAD = 0.9;

    /** A choice ends after this many loops that answer, so that an overload does not spread a group over the fleet. */
    public static final int MAX_LIVE_CANDIDATE_COUNT = 4;

    /** What a caller knows against a loop, mildest first. */
    public enum Penalty {
        NONE,
        /** Another loop of its rack has failed the same call, and racks fail together. */
        FAILED_RACK,
        /** It has restarted, and still {@linkplain #isDeferred defers} the station. */
        STARTING,
        STALLING,
        /** It has failed the same call. */
        FAILED,
        DRAINING,
        SILENT,
        /** It cannot take the call at all. */
        EXCLUDED;

        public boolean isMilderThan(Penalty other) {
            return compareTo(other) < 0;
        }

        /** Returns the worse of this penalty and {@code other}. */
        public Penalty combine(Penalty other) {
            return isMilderThan(other) ? other : this;
        }
    }

    private CoordinatorRouting() {}

    /** Work is repeated only on a loop with spare capacity, or an overload would multiply itself. */
    public static boolean hasSpareCapacity(double load) {
        return load < FULL_LOAD;
    }

    /** All callers defer the same stations, so a station's screens and sweeps still share one loop's results. */
    public static boolean isDeferred(String station, double deferredShare) {
        return deferredShare > 0 && new SplittableRandom(station.hashCode()).nextDouble() < deferredShare;
    }

    /**
     * Returns the index of the first candidate with the mildest penalty, or -1 if all are excluded. A starting or stalling
     * candidate yields only to one with spare capacity, so nothing is diverted when all are overloaded.
     */
    public static <T> int selectIndex(
            List<T> candidates, Function<T, Penalty> getPenalty, Predicate<T> hasSpareCapacity) {
        int bestIndex = -1;
        Penalty bestPenalty = Penalty.EXCLUDED;
        int liveCount = 0;
        for (int index = 0;
                index < candidates.size() && bestPenalty != Penalty.NONE && liveCount < MAX_LIVE_CANDIDATE_COUNT;
                index++) {
            Penalty penalty = getPenalty.apply(candidates.get(index));
            liveCount += penalty.isMilderThan(Penalty.FAILED) && penalty != Penalty.STARTING ? 1 : 0;
            boolean needsSpareCapacity = bestPenalty == Penalty.STARTING || bestPenalty == Penalty.STALLING;
            if (penalty.isMilderThan(bestPenalty)
                    && (!needsSpareCapacity || hasSpareCapacity.test(candidates.get(index)))) {
                bestIndex = index;
                bestPenalty = penalty;
            }
        }
        return bestIndex;
    }
}
