package io.shunt.query.cost;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.WorkerLoad;
import java.util.ArrayList;
import java.util.List;

/** One coordinator's view of another node, learned from its replies and shared by all queries. */
public final class NodeModel {
    private static final WorkerLoad UNKNOWN_LOAD = WorkerLoad.newBuilder()
            .setScoreSpeed(0.5f)
            .setSpeed(0.5f)
            .setParallelism(1)
            .build();

    /** After this time, one exchange shows whether a node, its scorers or its replicas have recovered. */
    public static final long FAULT_MEMORY_NANOS = SECONDS.toNanos(1);

    /** For how long rows avoid a worker that has refused them while a scorer process starts. */
    public static final long SCORER_PAUSE_NANOS = MILLISECONDS.toNanos(100);

    private final String id;
    private final List<RunningTask> tasks = new ArrayList<>(2);
    private Member member;
    private WorkerLoad load = UNKNOWN_LOAD;
    /** The newest rule version that the coordinator had used when {@link #load} arrived. */
    private long knownRuleVersion;

    private long reportedAtNanos;
    /** When the joins of the last report, and those that this coordinator has sent since, are predicted to end. */
    private long joinsEndNanos;

    private double roundTripNanos = MILLISECONDS.toNanos(1);
    private final AvoidedScorers faultyScorers = new AvoidedScorers(FAULT_MEMORY_NANOS);
    private final AvoidedScorers pausedScorers = new AvoidedScorers(SCORER_PAUSE_NANOS);
    private long readRefusalEndNanos;
    private boolean suspect;
    private boolean late;
    private boolean isDrainIgnored;
    /** Since when the node has been suspect or stalling, or -1. */
    private long failedSinceNanos = -1;

    /** A task that this coordinator has sent to the node. */
    public interface RunningTask {
        /** Returns how long this task delays a new one, which is infinite once this one is overdue. */
        double getDelayNanos(Lane lane, long dueNanos, long nowNanos);
    }

    public NodeModel(Member member) {
        this.id = member.getId();
        this.member = member;
    }

    public String getId() {
        return id;
    }

    public Member getMember() {
        return member;
    }

    public void setMember(Member newMember) {
        member = newMember;
    }

    public WorkerLoad getLoad() {
        return load;
    }

    public long getReportedAtNanos() {
        return reportedAtNanos;
    }

    /** Records a reply, which ends any suspicion. */
    public void recordLoad(WorkerLoad newLoad, long newestRuleVersion, long nowNanos) {
        suspect = false;
        load = newLoad;
        reportedAtNanos = nowNanos;
        joinsEndNanos = nowNanos + newLoad.getJoinBacklogNanos();
        knownRuleVersion = newestRuleVersion;
        updateFailure(nowNanos);
    }

    /** Records whether the node's last answer to a probe was late. It then counts as stalling until one is prompt. */
    public void recordLateness(boolean isLate, long nowNanos) {
        late = isLate;
        updateFailure(nowNanos);
    }

    private void updateFailure(long nowNanos) {
        boolean isStalling = late || load.getUtilization() > CoordinatorRouting.STALLING_LOAD;
        failedSinceNanos = !isStalling ? -1 : failedSinceNanos < 0 ? nowNanos : failedSinceNanos;
    }

    /** Records the part of a reply's latency that was spent outside the node's queue. */
    public void recordRoundTrip(long sampleNanos) {
        roundTripNanos = (roundTripNanos + Math.max(1, sampleNanos)) / 2;
    }

    public double getRoundTripNanos() {
        return roundTripNanos;
    }

    /** Returns whether the node has left a probe unanswered, or has disconnected. */
    public boolean isSuspect() {
        return suspect;
    }

    public void markSuspect(long silentSinceNanos) {
        suspect = true;
        failedSinceNanos = failedSinceNanos < 0 ? silentSinceNanos : failedSinceNanos;
    }

    /** Returns for how long the node has been silent or has reported that it stalls, or 0 if it is healthy. */
    public long getFailedNanos(long nowNanos) {
        return failedSinceNanos < 0 ? 0 : nowNanos - failedSinceNanos;
    }

    /** Returns whether the node is silent or stalls. */
    public boolean isFailed() {
        return failedSinceNanos >= 0;
    }

    /** Returns a coordinator's present load, while its utilization remembers a peak. */
    public double getOwnLoad() {
        return load.hasOwnLoad() ? load.getOwnLoad() : load.getUtilization();
    }

    /** Like {@link #isUsable}, but also true for a node that answers promptly between its stalls. */
    public boolean isAnswering() {
        return !suspect && !late && !load.getDraining() && (isDrainIgnored || !member.getDraining());
    }

    public boolean isUsable() {
        return isHealthy() && (isDrainIgnored || !member.getDraining());
    }

    /** Returns whether the node answers and is not stopping. An operator may have drained it. */
    public boolean isHealthy() {
        return !isFailed() && !load.getDraining();
    }

    void setDrainIgnored(boolean isIgnored) {
        isDrainIgnored = isIgnored;
    }

    boolean hasScorerFault(long nowNanos) {
        return faultyScorers.hasEntries(nowNanos);
    }

    /** Returns whether the node has reported that it lacks {@code version}. A report that predates the version says nothing. */
    public boolean lacksVersion(long version) {
        long age = load.getNewestRuleVersion() - version;
        return version <= knownRuleVersion
                && (age >= Long.SIZE
                        ? !load.getEarlierRuleVersionsList().contains(version)
                        : age < 0 || (load.getRuleVersionMask() >>> age & 1) == 0);
    }

    public void recordScorerFault(long scorerDigest, ScorerSet scorers, long nowNanos) {
        faultyScorers.addScorers(scorerDigest, scorers, nowNanos);
    }

    /** Records that the node's processes for {@code scorers} are restarting or stalled. */
    public void recordScorerPause(long scorerDigest, ScorerSet scorers, long nowNanos) {
        pausedScorers.addScorers(scorerDigest, scorers, nowNanos);
    }

    public boolean canScore(long scorerDigest, ScorerSet scorers, long nowNanos) {
        return !pausedScorers.containsAny(scorerDigest, scorers, nowNanos)
                && hasWorkingScorers(scorerDigest, scorers, nowNanos);
    }

    /** Unlike {@link #canScore}, it holds during a pause, for whose end rows can wait. */
    public boolean hasWorkingScorers(long scorerDigest, ScorerSet scorers, long nowNanos) {
        return !faultyScorers.containsAny(scorerDigest, scorers, nowNanos);
    }

    public void recordReadRefusal(long nowNanos) {
        readRefusalEndNanos = nowNanos + FAULT_MEMORY_NANOS;
    }

    public boolean hasRefusedRead(long nowNanos) {
        return nowNanos < readRefusalEndNanos;
    }

    public void addTask(RunningTask task) {
        tasks.add(task);
    }

    public void removeTask(RunningTask task) {
        tasks.remove(task);
    }

    /** Notes that this coordinator has sent a join that runs for {@code runNanos}. */
    public void extendJoinBacklog(double runNanos, long nowNanos) {
        joinsEndNanos = Math.max(joinsEndNanos, nowNanos) + (long) (runNanos / load.getParallelism());
    }

    /** Predicts the wall time of the joins that the node holds. Those that other coordinators have sent since its report are unknown. */
    public long predictJoinBacklogNanos(long nowNanos) {
        return Math.max(0, joinsEndNanos - nowNanos);
    }

    public int getTaskCount() {
        return tasks.size();
    }

    /** Returns the running time of this coordinator's tasks that precede a new one on the node. */
    public double getQueuedNanos(Lane lane, long dueNanos, long nowNanos) {
        double queuedNanos = 0;
        for (int index = 0; index < tasks.size(); index++) {
            queuedNanos += tasks.get(index).getDelayNanos(lane, dueNanos, nowNanos);
        }
        return queuedNanos;
    }

    /** Predicts the wall time that the node takes for {@code work}. */
    public double predictRunNanos(Work work) {
        return work.getWallNanos(load.getScoreSpeed(), load.getSpeed());
    }

    @Override
    public String toString() {
        return id;
    }
}
