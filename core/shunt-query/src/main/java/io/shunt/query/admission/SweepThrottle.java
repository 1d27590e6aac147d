package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.query.cost.NodePool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * Refuses sweeps at their root, before any shard works on them, while the screens of busy loops are close to their
 * deadlines. The admitted share falls multiplicatively and rises additively, so the loops of a cluster, which get the same
 * measurements, converge on one share. See journal/decisions/screens-first.md.
 */
public final class SweepThrottle {
    /** Refusals begin once {@link ScreenDelayMeter} exceeds this. A peak that the machines carry seldom does. */
    private static final double START_DELAY_SHARE = 0.4;

    /** They then keep the delay below this. */
    private static final double MAX_DELAY_SHARE = 1.0 / 3;

    /** Above this delay, screens are about to miss, so the throttle does not wait for a second measurement. */
    private static final double URGENT_DELAY_SHARE = 0.7;

    /** Above this contention, every message of a sweep takes a core from some screen. */
    private static final double MIN_CONTENTION = 0.25;

    /** Without contention the delay has a short tail, because workers run screens first. */
    private static final double UNCONTENDED_DELAY_WEIGHT = 0.7;

    /** The time in which the admitted share rises from 0 to 1 if no loop is busy. It is longer the higher the delay. */
    private static final double RECOVERY_NANOS = MILLISECONDS.toNanos(500);

    /** A measurement is ignored after this time, because its balancer has failed. */
    private static final long MAX_AGE_NANOS = SECONDS.toNanos(1);

    /** A sweep with a longer timeout is never refused. Its work yields to that of screens. */
    private static final long MAX_REFUSED_TIMEOUT_NANOS = SECONDS.toNanos(2);

    /** Two balancers, or one that has moved a group, send a measurement twice. */
    private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    /** A cluster admits one sweep in this time on average whatever the delay, so that screens cannot starve a few sweeps. */
    private static final double RESERVED_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** A step of a recall job takes about twice as long, so a job keeps over half of its pace, and stays ahead of the expiry. */
    private static final long MAX_STEP_DELAY_NANOS = SECONDS.toNanos(3);

    private record StepKey(long jobId, List<String> stations) {}

    private final Map<StepKey, Long> refusedSinceNanosByStep = new HashMap<>();
    private final EventLoop loop;
    private final LongAdder refusedCount;
    private double admittedShare = 1;
    private double delayShare;
    private long recordedAtNanos;
    private long requestedAtNanos;
    private int loopCount = 1;

    public SweepThrottle(EventLoop loop, Metrics metrics) {
        this.loop = loop;
        refusedCount = metrics.getCounter("sweeps_throttled_total");
    }

    /**
     * Returns the factor by which a loop reports its screens' delay. It is 0 if refusals would not lower that delay.
     *
     * @param sweepsNeedWorkers whether sweeps take a notable share of the join workers, or would without refusals
     */
    public static double weighDelay(double loopBusyShare, NodePool joinPool, boolean sweepsNeedWorkers) {
        boolean areWorkersBusy = joinPool.getUtilization() > CoordinatorRouting.BUSY_LOAD;
        if (joinPool.getContention() > MIN_CONTENTION) {
            return areWorkersBusy || loopBusyShare > CoordinatorRouting.BUSY_LOAD ? 1 : 0;
        }
        // A loop that is only full refuses sweeps by itself. Two controllers in series would refuse more than it needs.
        return areWorkersBusy && sweepsNeedWorkers ? UNCONTENDED_DELAY_WEIGHT : 0;
    }

    public void setLoopCount(int count) {
        loopCount = Math.max(1, count);
    }

    /** Records the cluster's latest measurement of {@link ScreenDelayMeter}. */
    public void recordDelayShare(double newDelayShare) {
        long nowNanos = loop.nanoTime();
        if (nowNanos - recordedAtNanos < MIN_INTERVAL_NANOS) {
            return;
        }
        admittedShare = getAdmittedShare();
        // One measurement can be the backlog of a pause, which is over.
        if (admittedShare < 1 || Math.min(delayShare, newDelayShare) > START_DELAY_SHARE) {
            admittedShare *= computeDecrease(newDelayShare);
        }
        delayShare = newDelayShare;
        recordedAtNanos = nowNanos;
    }

    private static double computeDecrease(double share) {
        double ratio = MAX_DELAY_SHARE / Math.max(MAX_DELAY_SHARE, share);
        return ratio * ratio;
    }

    /** Returns the share of the sweeps that are admitted. It recovers without measurements too. */
    public double getAdmittedShare() {
        long ageNanos = loop.nanoTime() - recordedAtNanos;
        double headroom = Math.max(0, 1 - delayShare / MAX_DELAY_SHARE);
        double recoveringNanos = Math.max(headroom * headroom * ageNanos, (double) (ageNanos - MAX_AGE_NANOS));
        return Math.min(1, admittedShare + recoveringNanos / RECOVERY_NANOS);
    }

    /** Throws {@code OVERLOADED} to refuse a client's sweep, or a step of a recall job. */
    public void admitSweep(Request request, long timeoutNanos) {
        long nowNanos = loop.nanoTime();
        double reservedShare = (nowNanos - requestedAtNanos) / (RESERVED_INTERVAL_NANOS * loopCount);
        requestedAtNanos = nowNanos;
        boolean isUrgent = delayShare > URGENT_DELAY_SHARE && nowNanos - recordedAtNanos < MAX_AGE_NANOS;
        double share = Math.min(getAdmittedShare(), isUrgent ? computeDecrease(delayShare) : 1);
        if (share >= 1) {
            refusedSinceNanosByStep.clear();
            return;
        }
        boolean isRefused = request.getSweep().getRecall().hasStep()
                ? deferStep(request.getSweep(), nowNanos)
                : timeoutNanos <= MAX_REFUSED_TIMEOUT_NANOS
                        && OverloadController.drawRank(request, loop.random()) < 1 - Math.max(share, reservedShare);
        if (isRefused) {
            refusedCount.increment();
            throw new ShuntException(
                    ErrorCode.OVERLOADED,
                    "cause=capacity: screens go first, and take timeout_percent=" + Math.round(100 * delayShare));
        }
    }

    /** Returns false once the job's steps for the same stations have been refused for {@link #MAX_STEP_DELAY_NANOS}. */
    private boolean deferStep(SweepQuery step, long nowNanos) {
        var key = new StepKey(step.getQueryId(), step.getStationsList());
        if (nowNanos - refusedSinceNanosByStep.computeIfAbsent(key, _ -> nowNanos) < MAX_STEP_DELAY_NANOS) {
            return true;
        }
        refusedSinceNanosByStep.remove(key);
        return false;
    }
}
