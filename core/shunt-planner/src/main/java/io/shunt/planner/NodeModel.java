package io.shunt.planner;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** One coordinator's view of one worker, learned from its replies and shared by all queries. */
public final class NodeModel {
    /** Other coordinators change a backlog within about this time. */
    private static final double BACKLOG_MEMORY_NANOS = MILLISECONDS.toNanos(50);
    /** A bad speed or round trip is forgotten over this time, so that an avoided node is tried again. */
    private static final double SLOWNESS_MEMORY_NANOS = SECONDS.toNanos(2);

    /** Screens move among the workers, so the pool's share of them predicts a worker's better than its own does. */
    private static final double OWN_SCREEN_WEIGHT = 0.3;

    private static final long NEVER = -SECONDS.toNanos(1_000_000);

    private final String id;
    private final int rack;
    private final MachineClass machineClass;

    private Load load = Load.UNKNOWN;
    private long reportedAtNanos = NEVER;
    private long addedScreenCpuNanos;
    private long addedTotalCpuNanos;
    private long dispatchedAtNanos = NEVER;
    private double roundTripNanos = MILLISECONDS.toNanos(1);
    private long newestRuleVersion;
    private long ruleVersionMask;
    private double poolScreenUtilization;
    private boolean suspect;
    private long avoidedUntilNanos = NEVER;
    private long unreadableUntilNanos = NEVER;
    private long unableToScoreUntilNanos = NEVER;
    private int outstandingCount;
    private double peakLatencyNanos = MILLISECONDS.toNanos(1);

    public NodeModel(String id, int rack, MachineClass machineClass) {
        this.id = id;
        this.rack = rack;
        this.machineClass = machineClass;
    }

    public String getId() {
        return id;
    }

    public int getRack() {
        return rack;
    }

    public MachineClass getMachineClass() {
        return machineClass;
    }

    public void recordLoad(long nowNanos, Load newLoad, long newestVersion, long versionMask) {
        load = newLoad;
        reportedAtNanos = nowNanos;
        newestRuleVersion = newestVersion;
        ruleVersionMask = versionMask;
        // A report that was sent before the latest fragments arrived does not include them.
        if (nowNanos - dispatchedAtNanos > roundTripNanos / 2) {
            addedScreenCpuNanos = 0;
            addedTotalCpuNanos = 0;
        }
    }

    /** Records the part of a reply's latency that was spent outside the worker's queue. */
    public void recordRoundTrip(long sampleNanos) {
        roundTripNanos += (sampleNanos - roundTripNanos) * 0.4;
    }

    public void recordDispatch(long nowNanos, long cpuNanos, boolean sweep) {
        dispatchedAtNanos = nowNanos;
        outstandingCount++;
        addedTotalCpuNanos += cpuNanos;
        if (!sweep) {
            addedScreenCpuNanos += cpuNanos;
        }
    }

    /** Records the end of a fragment, with its latency as a multiple of the usual latency for its size. */
    public void recordEnd(double relativeLatency) {
        outstandingCount--;
        double sampleNanos = relativeLatency * MILLISECONDS.toNanos(1);
        peakLatencyNanos = Math.max(sampleNanos, peakLatencyNanos + (sampleNanos - peakLatencyNanos) * 0.3);
    }

    public boolean isSuspect() {
        return suspect;
    }

    /** A suspect node has stopped answering. It gets work only if no other node can take it. */
    public void setSuspect(boolean suspect) {
        this.suspect = suspect;
    }

    /** Makes other nodes preferable, by a margin that shrinks to nothing at {@code untilNanos}. */
    public void avoidUntil(long untilNanos) {
        avoidedUntilNanos = untilNanos;
    }

    public void markUnreadableUntil(long untilNanos) {
        unreadableUntilNanos = untilNanos;
    }

    public void markUnableToScoreUntil(long untilNanos) {
        unableToScoreUntilNanos = untilNanos;
    }

    boolean canScore(long nowNanos) {
        return nowNanos >= unableToScoreUntilNanos;
    }

    public boolean holdsVersion(long version) {
        long age = newestRuleVersion - version;
        return age >= 0 && age < Long.SIZE && (ruleVersionMask >>> age & 1) != 0;
    }

    /** Returns whether a recent report lacks {@code version}. An old one says little, since versions keep arriving. */
    public boolean lacksVersion(long version, long nowNanos) {
        return version != 0 && !holdsVersion(version) && getRelevance(nowNanos) > 0.5;
    }

    public double getNominalSpeed() {
        return load.nominalSpeed();
    }

    public long getReportAgeNanos(long nowNanos) {
        return nowNanos - reportedAtNanos;
    }

    public long predictRoundTripNanos(long nowNanos) {
        return (long) (roundTripNanos * getWeight(nowNanos, SLOWNESS_MEMORY_NANOS));
    }

    void setPoolScreenUtilization(double utilization) {
        poolScreenUtilization = utilization;
    }

    public boolean isDegraded(long nowNanos) {
        return predictSpeed(nowNanos, false) < 0.4 * load.nominalSpeed();
    }

    boolean isUnreadable(long nowNanos) {
        return nowNanos < unreadableUntilNanos;
    }

    long getAvoidanceNanos(long nowNanos) {
        return Math.max(0, avoidedUntilNanos - nowNanos);
    }

    /** Returns whether a fragment that is dispatched now shares a packet with an earlier one. */
    boolean hasOpenBatch(long nowNanos) {
        return nowNanos - dispatchedAtNanos < MICROSECONDS.toNanos(300);
    }

    Load getLoad() {
        return load;
    }

    /** Returns the weight of the last reported backlog, from 1 when it is new towards 0. */
    double getFreshness(long nowNanos) {
        return getWeight(nowNanos, BACKLOG_MEMORY_NANOS);
    }

    /** Returns the weight of the last reported speed and utilization. */
    double getRelevance(long nowNanos) {
        return getWeight(nowNanos, SLOWNESS_MEMORY_NANOS);
    }

    double predictSpeed(long nowNanos, boolean sweep) {
        double weight = getRelevance(nowNanos);
        // The average is over time per unit of work, so that a slow node returns gradually.
        double speed = 1 / (weight / load.speed() + (1 - weight) / load.nominalSpeed());
        double screenUtilization =
                OWN_SCREEN_WEIGHT * load.screenUtilization() + (1 - OWN_SCREEN_WEIGHT) * poolScreenUtilization;
        return sweep ? speed * Math.max(0.1, 1 - weight * screenUtilization) : speed;
    }

    /** Returns what is left of the reported backlog and of the work dispatched since, as wall time. */
    public long getKnownWaitNanos(long nowNanos, boolean sweep) {
        double capacity = predictSpeed(nowNanos, sweep) * load.parallelism();
        double reportedNanos = (sweep ? load.totalBacklogNanos() : load.screenBacklogNanos()) / capacity
                - (nowNanos - reportedAtNanos);
        double addedNanos =
                (sweep ? addedTotalCpuNanos : addedScreenCpuNanos) / capacity - (nowNanos - dispatchedAtNanos);
        return (long) (Math.max(0, reportedNanos) + Math.max(0, addedNanos));
    }

    /** Returns the peak-EWMA latency times the outstanding requests, as RPC load balancers rank their servers. */
    long getLatencyRank(long nowNanos) {
        double baseNanos = MILLISECONDS.toNanos(1);
        return (long) ((baseNanos + (peakLatencyNanos - baseNanos) * getRelevance(nowNanos)) * (outstandingCount + 1));
    }

    private double getWeight(long nowNanos, double memoryNanos) {
        double age = (nowNanos - reportedAtNanos) / memoryNanos;
        return 1 / (1 + age * age);
    }

    @Override
    public String toString() {
        return id;
    }
}
