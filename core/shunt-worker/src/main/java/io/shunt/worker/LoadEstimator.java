package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.WorkerLoad;

/** Measures how fast this worker scores and joins, and how busy it is. */
final class LoadEstimator {
    private static final double UTILIZATION_MEMORY_NANOS = MILLISECONDS.toNanos(400);

    private final EventLoop loop;
    private final double nominalSpeed;
    private final int parallelism;
    private final SpeedMeter scoreSpeed;
    private final SpeedMeter joinSpeed;
    private double utilization;
    private double cpuShare;
    private long utilizationAtNanos;
    private long loopBusyNanos;
    private int scoringTaskCount;
    private boolean scorersWait;
    private long scoringChangedAtNanos;
    private long unrecordedScoringNanos;
    private double unrecordedScoreWorkNanos;

    LoadEstimator(EventLoop loop, double cpuCores, int parallelism) {
        this.loop = loop;
        this.nominalSpeed = Math.min(1, cpuCores / parallelism);
        this.parallelism = parallelism;
        this.scoreSpeed = new SpeedMeter(nominalSpeed);
        this.joinSpeed = new SpeedMeter(nominalSpeed);
    }

    void recordJoin(double workNanos, long cpuNanos, long wallNanos, long nowNanos) {
        joinSpeed.record(workNanos, wallNanos, nowNanos);
        recordBusyTime(cpuNanos, wallNanos, wallNanos, nowNanos);
    }

    /** Such a row competes with the slices for a core, so its wall time says nothing about this worker's speed. */
    void recordCostlyRow(long cpuNanos, long nowNanos) {
        recordBusyTime(cpuNanos, cpuNanos, 0, nowNanos);
    }

    /** Changes the number of tasks that wait for scores. Scorers that block share threads, so that time is the sample. */
    void addScoringTasks(int count, long nowNanos) {
        unrecordedScoringNanos +=
                scorersWait ? 0 : Math.min(parallelism, scoringTaskCount) * (nowNanos - scoringChangedAtNanos);
        scoringChangedAtNanos = nowNanos;
        scoringTaskCount += count;
    }

    void recordScoredRow(long workNanos) {
        unrecordedScoreWorkNanos += (double) workNanos;
    }

    /** Sets {@code Task.scorers_wait}. One worker cannot tell a scorer's wait from a wait for a core, but a coordinator compares workers. */
    void setScorersWait(boolean newScorersWait) {
        scorersWait = newScorersWait;
    }

    /** See {@link io.shunt.worker.scoring.ScorerExecutor.BatchObserver}. */
    void recordScoreBatch(long cpuNanos, long runnableNanos, long capacityNanos) {
        long nowNanos = loop.nanoTime();
        addScoringTasks(0, nowNanos);
        // Waits overlap, so a batch costs only its share of the scorer's concurrency, or else its CPU time.
        long busyNanos =
                scorersWait ? Math.max(capacityNanos * parallelism, (long) (cpuNanos / nominalSpeed)) : runnableNanos;
        unrecordedScoringNanos += scorersWait ? busyNanos : 0;
        if (unrecordedScoreWorkNanos > 0) {
            scoreSpeed.record(unrecordedScoreWorkNanos, unrecordedScoringNanos, nowNanos);
            unrecordedScoreWorkNanos = 0;
            unrecordedScoringNanos = 0;
        }
        recordBusyTime(cpuNanos, busyNanos, 0, nowNanos);
    }

    /** Under a CPU quota, short work runs faster than the worker can sustain. */
    private void recordBusyTime(long cpuNanos, long wallNanos, long joinedOnLoopNanos, long nowNanos) {
        // Packets and writes take the rest of the event loop's time.
        long otherNanos = Math.clamp(loop.getBusyNanos() - loopBusyNanos - joinedOnLoopNanos, 0, cpuNanos);
        loopBusyNanos = loop.getBusyNanos();
        double busyNanos = Math.max((double) wallNanos, (cpuNanos + otherNanos) / nominalSpeed);
        utilization = Math.min(1, getUtilization(nowNanos) + busyNanos / parallelism / UTILIZATION_MEMORY_NANOS);
        cpuShare = decayShare(cpuShare, nowNanos) + cpuNanos / nominalSpeed / parallelism / UTILIZATION_MEMORY_NANOS;
        utilizationAtNanos = nowNanos;
    }

    double getUtilization(long nowNanos) {
        return decayShare(utilization, nowNanos);
    }

    private double decayShare(double share, long nowNanos) {
        return share * Math.exp((utilizationAtNanos - nowNanos) / UTILIZATION_MEMORY_NANOS);
    }

    double getScoreSpeed(long nowNanos) {
        return scoreSpeed.getSpeed(nowNanos);
    }

    double getJoinSpeed(long nowNanos) {
        return joinSpeed.getSpeed(nowNanos);
    }

    WorkerLoad.Builder describeLoad(long nowNanos) {
        return WorkerLoad.newBuilder()
                .setSpeed((float) getJoinSpeed(nowNanos))
                .setScoreSpeed((float) getScoreSpeed(nowNanos))
                .setParallelism(parallelism)
                .setCpuShare((float) decayShare(cpuShare, nowNanos))
                .setUtilization((float) getUtilization(nowNanos));
    }
}
