package io.shunt.coordinator;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.planner.CostModel;
import io.shunt.planner.NodePool;
import io.shunt.planner.Policy;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Refuses whole queries that the join workers cannot finish. Screens precede most sweeps in the workers' queues, so the wait
 * of sweeps grows first, and they are refused first.
 */
final class Admission {
    /** During a short burst, a query is refused only if the queue would take this share of its slack. */
    private static final double BURST_SLACK_SHARE = 0.85;
    /** In lasting overload a long queue gains nothing, and makes admitted queries miss after using CPU. */
    private static final double SWEEP_OVERLOAD_SLACK_SHARE = 0.33;

    private static final double SCREEN_OVERLOAD_SLACK_SHARE = 0.45;

    /** Refusing a sweep that is smaller than this share of the queue would hardly help the sweeps that it overtakes. */
    private static final double MIN_HARMFUL_QUEUE_SHARE = 0.05;

    private static final double REFUSAL_GAIN = 0.2;
    private static final double OVERLOAD_REFUSED_SHARE = 0.3;
    private static final double DENSITY_GAIN = 0.4;
    private static final double MIN_PACED_UTILIZATION = 0.9;
    private static final double PACED_SHARE = 0.7;

    private final Policy policy;
    private final CostModel model;
    private final Set<Sweep> admittedSweeps = new LinkedHashSet<>();

    /** The recent rows of a sweep for each station and second of its window. */
    private double rowDensity;

    /** How many coordinators' worth of sweeps the workers of this one's subset get. */
    private double competitorCount = 1;

    private long nextAdmissionNanos;

    private final Limit sweepLimit = new Limit(SWEEP_OVERLOAD_SLACK_SHARE);
    private final Limit screenLimit = new Limit(SCREEN_OVERLOAD_SLACK_SHARE);

    Admission(Policy policy, CostModel model) {
        this.policy = policy;
        this.model = model;
    }

    /** Throws {@code OVERLOADED} if the queue alone would use up the slack of a new query. */
    void checkQueue(Query query, long nowNanos) {
        if (query instanceof Sweep sweep) {
            sweepLimit.recordArrival();
            checkSweep(sweep, sweepLimit.getSlackShare(), nowNanos);
            pace(sweep, nowNanos);
            admittedSweeps.add(sweep);
        } else {
            screenLimit.recordArrival();
            screenLimit.refuseIfLate(
                    model.getJoinPool().getMeanWaitNanos(false),
                    query.getSlackNanos(nowNanos),
                    screenLimit.getSlackShare());
        }
    }

    /** Throws {@code OVERLOADED} if a sweep whose input is now known does not fit. Its reads are spent, so it may wait longer. */
    void checkInput(Sweep sweep, long nowNanos) {
        if (sweep.getExtent() > 0) {
            rowDensity += (sweep.rows.size() / sweep.getExtent() - rowDensity) * DENSITY_GAIN;
        }
        model.refresh(nowNanos, sweep.getRuleVersion());
        checkSweep(sweep, BURST_SLACK_SHARE, nowNanos);
    }

    /**
     * A sweep reaches the workers' queues only after its reads. In lasting overload, all coordinators would therefore see a
     * short queue together, and admit far too many. So each admits only its share of the capacity.
     */
    private void pace(Sweep sweep, long nowNanos) {
        NodePool pool = model.getJoinPool();
        if (sweepLimit.isOverloaded()
                && pool.getUtilization() > MIN_PACED_UTILIZATION
                && nowNanos < nextAdmissionNanos) {
            throw sweepLimit.recordRefusal("the join workers are overloaded, and admit a sweep after wait_ms="
                    + (nextAdmissionNanos - nowNanos) / 1_000_000);
        }
        long cpuNanos = Math.min(estimateUnqueuedCpuNanos(sweep), sweep.pipeline.getWindowCpuNanos());
        nextAdmissionNanos = nowNanos + (long) (PACED_SHARE * competitorCount * cpuNanos / pool.getCapacity(true));
    }

    void setFleetSize(int coordinatorCount, int groupCount) {
        // Clients send sweeps to the coordinators that the replica groups prefer.
        competitorCount =
                Math.min(coordinatorCount, groupCount) * model.getJoinPool().getSubsetShare();
    }

    private long estimateUnqueuedCpuNanos(Sweep sweep) {
        double unreadRowCount =
                sweep.isInputKnown() ? 0 : Math.max(0, rowDensity * sweep.getExtent() - sweep.rows.size());
        return sweep.pipeline.estimateUnqueuedJoinCpuNanos()
                + (long) (unreadRowCount * model.getJoinCosts().getMeanCpuNanos());
    }

    void remove(Query query) {
        if (query instanceof Sweep sweep) {
            admittedSweeps.remove(sweep);
        }
    }

    /** Predicts the time until an admitted sweep is joined, if it overtakes no other. */
    long predictJoinNanos(Sweep sweep) {
        return (long) (predictWaitNanos(sweep) + predictRunNanos(sweep));
    }

    private double predictRunNanos(Sweep sweep) {
        return estimateUnqueuedCpuNanos(sweep) / model.getJoinPool().getCapacity(true);
    }

    private double predictWaitNanos(Sweep sweep) {
        long unqueuedCpuNanos = 0;
        for (Sweep other : admittedSweeps) {
            if (!other.equals(sweep)) {
                unqueuedCpuNanos += Math.min(estimateUnqueuedCpuNanos(other), other.pipeline.getWindowCpuNanos());
            }
        }
        NodePool pool = model.getJoinPool();
        return pool.getMeanWaitNanos(true) + unqueuedCpuNanos / pool.getCapacity(true);
    }

    private void checkSweep(Sweep sweep, double slackShare, long nowNanos) {
        NodePool pool = model.getJoinPool();
        double waitNanos = predictWaitNanos(sweep);
        double runNanos = predictRunNanos(sweep);
        // A sweep that is large beside the queue is admitted: it is not the load that would make it miss.
        if (waitNanos > runNanos) {
            long slackNanos = sweep.getSlackNanos(nowNanos);

            // A sweep with a short deadline overtakes the queue, and must leave the overtaken ones in time too.
            if (runNanos > MIN_HARMFUL_QUEUE_SHARE * waitNanos) {
                sweepLimit.refuseIfLate(
                        (long) (waitNanos + runNanos),
                        Math.max(slackNanos, pool.getMeanSweepSlackNanos() * 5 / 4),
                        slackShare);
            }
            sweepLimit.refuseIfLate(
                    (long) (waitNanos * pool.getPrecedingShare(slackNanos) + runNanos), slackNanos, slackShare);
        }
    }

    /** The share of its slack that a query may wait, which falls while queries of its type are refused. */
    private final class Limit {
        private final double overloadSlackShare;
        private double refusedShare;

        Limit(double overloadSlackShare) {
            this.overloadSlackShare = overloadSlackShare;
        }

        void recordArrival() {
            refusedShare *= 1 - REFUSAL_GAIN;
        }

        double getSlackShare() {
            return Math.max(overloadSlackShare, BURST_SLACK_SHARE - refusedShare);
        }

        void refuseIfLate(long predictedNanos, long slackNanos, double maxShare) {
            if (policy.shedsQueries() && predictedNanos > maxShare * slackNanos) {
                throw recordRefusal("the join workers need predicted_ms=%d, and the deadlines allow limit_ms=%.0f"
                        .formatted(predictedNanos / 1_000_000, maxShare * slackNanos / 1e6));
            }
        }

        boolean isOverloaded() {
            return refusedShare > OVERLOAD_REFUSED_SHARE;
        }

        ShuntException recordRefusal(String reason) {
            refusedShare = Math.min(1, refusedShare + REFUSAL_GAIN);
            return new ShuntException(ErrorCode.OVERLOADED, "cause=capacity: " + reason);
        }
    }
}
