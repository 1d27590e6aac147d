package io.shunt.query.admission;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.SchedulerConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sheds the fewest queries of one lane that let the others finish in time. Rows wait on the coordinator, so it sees the
 * backlog itself, and it measures how fast that drains whatever the bottleneck and whoever else uses the workers.
 *
 * <p>The check is repeated while a backlog lasts, so a query can be admitted on a doubtful estimate. A sweep ends on all
 * its shards when one sheds its part, so the shard with the longest backlog decides for the others.
 */
public final class AdmissionController {
    /**
     * Sorting a longer queue for each small query would take most of the event loop's time, and so sustain the backlog.
     * See journal/bugs/admission-sorts-each-arrival.md.
     */
    private static final int MAX_SORTED_QUERY_COUNT = 64;

    /** A query with at most this share of the backlog's rows is small. A snapshot may lack as many admitted rows. */
    private static final double SMALL_ROW_SHARE = 1.0 / 16;

    /** Refusing the newcomer also saves its reads and scores. */
    private static final double NEWCOMER_SAVING_RATIO = 2;

    /** Above this share of shed queries, an overload is lasting, and the lane gets no more of the workers than it does now. */
    private static final double LASTING_OVERLOAD_SHED_SHARE = 0.2;

    private final Lane lane;
    private final SchedulerConfig config;
    private final CostModel model;
    private final Set<Candidate> queries = new LinkedHashSet<>();
    /** The share of the join workers' capacity that this lane gets while it has a backlog. */
    private double measuredShare = 1;
    /** The share that this lane has used lately, with or without a backlog. */
    private double usedShare;

    /** The highest recent {@link #measuredShare}. */
    private double peakShare;
    /** The time that a row takes of all the join workers together. One costly row can double their own reports. */
    private double meanRowNanos;
    // These two fade more slowly than a queue drains, or refusals would cause further ones until it is empty.
    private double recentQueryCount;
    private double recentShedCount;
    /** The sweeps that other shards have shed. Each shard by itself would see only a fraction of an overload. */
    private double recentRemoteShedCount;

    /** The unfinished rows at the last review, and those that have arrived since. */
    private double backlogRowCount;

    private long finishedRowCount;
    private long sampledAtNanos;
    private boolean hasBacklog;

    /** Null once a review or the admitted rows have outdated it. */
    private @Nullable BacklogSnapshot snapshot;

    private double rowCountSinceSnapshot;

    /** A query as admission sees it. */
    public interface Candidate {
        long getDeadlineNanos();

        long getTimeoutNanos();

        /** Returns the rows that have been read and are not joined yet. */
        int getUnfinishedRowCount();

        double estimateUnreadRowCount();

        boolean isMostlyFinished();

        /** Ends the query, which then {@linkplain #remove removes} itself. */
        void shed(String reason);
    }

    private record Entry(Candidate query, double drainNanos, double savingNanos) {}

    public AdmissionController(Lane lane, SchedulerConfig config, CostModel model) {
        this.lane = lane;
        this.config = config;
        this.model = model;
    }

    /** Throws {@code OVERLOADED} if {@code query} is one of those that would have to be shed. */
    public void admit(Candidate query, long nowNanos) {
        queries.add(query);
        double rowCount = query.estimateUnreadRowCount();
        backlogRowCount += rowCount;
        // A queue that drains quickly needs no check.
        boolean isRefused = !model.getJoinPool().isGrowing()
                && predictDrainNanos(backlogRowCount) > 2 * config.getStepNanos(query.getTimeoutNanos())
                && ((queries.size() > MAX_SORTED_QUERY_COUNT && isSmall(rowCount))
                        ? isVictimInSnapshot(query, nowNanos)
                        : selectVictims(query, nowNanos).contains(query));
        recentQueryCount++;
        if (isRefused) {
            recentShedCount++;
            queries.remove(query);
            backlogRowCount -= rowCount;
            throw new ShuntException(ErrorCode.OVERLOADED, describeBacklog());
        }
        rowCountSinceSnapshot += rowCount;
        if (!isSmall(rowCountSinceSnapshot)) {
            snapshot = null;
        }
    }

    private boolean isSmall(double rowCount) {
        return rowCount <= SMALL_ROW_SHARE * backlogRowCount;
    }

    /** Approximates {@link #selectVictims} for one query. If the victim is another, the next review sheds it. */
    private boolean isVictimInSnapshot(Candidate newcomer, long nowNanos) {
        BacklogSnapshot.LatenessTest test = (query, rowCount) ->
                predictDrainNanos(rowCount) > computeUsableNanos(query, getUsableShare(), getShare(), nowNanos);
        if (snapshot == null) {
            snapshot = new BacklogSnapshot(sortByDeadline(), test);
            rowCountSinceSnapshot = 0;
        }
        return NEWCOMER_SAVING_RATIO * newcomer.estimateUnreadRowCount() >= snapshot.findVictimRowCount(newcomer, test);
    }

    private List<Candidate> sortByDeadline() {
        List<Candidate> queue = new ArrayList<>(queries);
        queue.sort(Comparator.comparingLong(Candidate::getDeadlineNanos));
        return queue;
    }

    /** The last rows of a query wait on their workers, and may need a replacement. */
    private long getMarginNanos(Candidate query) {
        return Math.min(
                config.getStepNanos(query.getTimeoutNanos()),
                4 * model.getMaxBatchNanos(model.getJoinPool(), lane, query.getTimeoutNanos()));
    }

    /** Returns the longest drain time that {@code query} allows. It always covers the rows that wait in scorers, and some to replace them. */
    private double computeUsableNanos(Candidate query, double usableShare, double share, long nowNanos) {
        long horizonNanos = query.getDeadlineNanos() - nowNanos - getMarginNanos(query);
        long waitNanos = Math.clamp(horizonNanos, 0, 3 * model.getScoreWaitNanos() / 2);
        return waitNanos + usableShare * computeCapacityNanos(horizonNanos - waitNanos, share);
    }

    public boolean isOverloadLasting() {
        return getShedShare() > LASTING_OVERLOAD_SHED_SHARE;
    }

    private double getShedShare() {
        return Math.min(1, (recentShedCount + recentRemoteShedCount) / (recentQueryCount + 1));
    }

    /** Returns the share of a deadline that a newcomer may fill. In lasting overload the queue need only keep the stages busy, which for sweeps means those of every shard. */
    private double getUsableShare() {
        return Math.max((lane == Lane.SWEEP ? 5 : 3) * config.stepShare, 1 - getShedShare());
    }

    /** Counts a query in the backlog without a check. */
    public void add(Candidate query) {
        queries.add(query);
    }

    public void remove(Candidate query) {
        queries.remove(query);
    }

    /** Notes that a part of this lane was cancelled because another shard has shed its sweep. */
    public void recordRemoteShed() {
        recentRemoteShedCount++;
    }

    public void recordFinishedRow() {
        finishedRowCount++;
    }

    /** Measures the throughput, and sheds the queries that no longer fit. */
    public void review(long nowNanos) {
        double retainedShare = Math.exp((sampledAtNanos - nowNanos) / (4.0 * config.memoryNanos));
        recentQueryCount *= retainedShare;
        // An overload is over once its backlog has gone.
        double retainedShedShare = hasBacklog ? retainedShare : retainedShare * retainedShare;
        recentShedCount *= retainedShedShare;
        recentRemoteShedCount *= retainedShedShare;
        snapshot = null;
        sampleThroughput(nowNanos);
        peakShare = Math.max(measuredShare, peakShare * retainedShare);
        if (hasBacklog && !model.getJoinPool().isGrowing()) {
            List<Candidate> victims = selectVictims(null, nowNanos);
            String reason = victims.isEmpty() ? "" : describeBacklog();
            recentShedCount += victims.size();
            victims.forEach(victim -> victim.shed(reason));
        }
    }

    /** The throughput is known only while the lane has enough rows to keep its workers busy. */
    private void sampleThroughput(long nowNanos) {
        // An idle coordinator takes no samples, so the interval may have begun long before these rows arrived.
        boolean hadBacklog = hasBacklog;
        backlogRowCount = (double) countUnfinishedRows();
        hasBacklog = backlogRowCount * getRowNanos() > 2 * predictAvailableShare() * config.maxBatchNanos;
        double elapsedNanos = (double) Math.max(1, nowNanos - sampledAtNanos);
        // A long interval is a pause of this coordinator, which says nothing about its workers.
        boolean wasSaturated = hadBacklog && hasBacklog && elapsedNanos < config.memoryNanos / 2.0;
        double sample = wasSaturated ? getRowNanos() * finishedRowCount / elapsedNanos : predictAvailableShare();
        double weight = elapsedNanos / (elapsedNanos + config.memoryNanos);
        usedShare += (getRowNanos() * finishedRowCount / elapsedNanos - usedShare) * weight;
        measuredShare += (sample - measuredShare) * weight;
        meanRowNanos = getRowNanos() + (model.predictBottleneckRowNanos() - getRowNanos()) * weight;
        finishedRowCount = 0;
        sampledAtNanos = nowNanos;
    }

    /** Returns the share that a new backlog can expect: what other lanes and coordinators leave, and at least its window unless they have backlogs too. */
    private double predictAvailableShare() {
        double minShare = lane == Lane.SWEEP && isOverloadLasting() ? getMinShare() : model.getWorkerShare();
        return Math.clamp(1 - model.getJoinPool().getUtilization() + usedShare, minShare, 1);
    }

    /** The algorithm of Moore and Hodgson: whenever a query would be late, drop the largest that is due no later. */
    private List<Candidate> selectVictims(@Nullable Candidate newcomer, long nowNanos) {
        var entries = new PriorityQueue<>(
                Comparator.comparingDouble(Entry::savingNanos).reversed());
        List<Candidate> victims = new ArrayList<>();
        // A lane stalls while its workers run other coordinators' earlier deadlines, and then gets its share back. So
        // a running query is judged by the recent peak, unless others were shed already.
        double peakWeight = newcomer == null ? Math.max(0, 1 - recentShedCount) : 0;
        double share = getShare() + peakWeight * Math.max(0, peakShare - getShare());
        double rowNanos = getRowNanos() / share;
        double totalNanos = rowNanos * countUnfinishedRows();
        double queuedNanos = 0;
        double usableShare = 1;
        double shedShare = getShedShare();
        for (Candidate query : sortByDeadline()) {
            long stepNanos = config.getStepNanos(query.getTimeoutNanos());

            // An estimate can be many times too high, so it takes a burst or an overload to refuse an unread query.
            double unreadNanos = Math.min(
                    query.estimateUnreadRowCount() * rowNanos, stepNanos + shedShare * query.getTimeoutNanos());
            double ownNanos = query.getUnfinishedRowCount() * rowNanos + unreadNanos;
            long slackNanos = query.getDeadlineNanos() - nowNanos;

            entries.add(
                    new Entry(query, ownNanos, query.equals(newcomer) ? NEWCOMER_SAVING_RATIO * ownNanos : ownNanos));
            usableShare = query.equals(newcomer) ? getUsableShare() : usableShare;

            totalNanos += unreadNanos;
            queuedNanos += ownNanos;
            // Nothing is shed for a query that is nearly done, or that is most of the queue and may be misjudged.
            // Without queued rows, a query is late for another cause, and shedding frees nothing.
            if (!query.isMostlyFinished()
                    && entries.element().drainNanos() > 0
                    && 2 * ownNanos < totalNanos
                    && queuedNanos > computeUsableNanos(query, usableShare, share, nowNanos)) {
                Entry victim = entries.remove();
                victims.add(victim.query());
                queuedNanos -= victim.drainNanos();
            }
            // A query's rows are dropped at its deadline.
            queuedNanos = Math.min(queuedNanos, computeCapacityNanos(Math.max(0, slackNanos), share));
        }
        return victims;
    }

    /** Returns the drain time of the rows that can finish within {@code horizonNanos}. A drop in throughput soon ends. */
    private double computeCapacityNanos(long horizonNanos, double share) {
        long distantNanos = Math.max(0, horizonNanos - 2 * config.memoryNanos);
        return horizonNanos + distantNanos * Math.max(0, predictAvailableShare() / share - 1);
    }

    /** Predicts the time in which this lane finishes {@code rowCount} rows. */
    public double predictDrainNanos(double rowCount) {
        return rowCount * getRowNanos() / getShare();
    }

    /** Predicts the time in which the pool finishes the rows of the last review, from the workers' latest speeds. */
    public double predictBacklogNanos() {
        return backlogRowCount * model.predictBottleneckRowNanos() / getShare();
    }

    /** Notes that borrowing has multiplied the pool's capacity by {@code factor}. */
    public void scaleCapacity(double factor) {
        meanRowNanos /= factor;
        usedShare /= factor;
    }

    /** Returns the share of the join workers' capacity that this lane has used lately. */
    public double getUsedShare() {
        return usedShare;
    }

    /** Returns whether this lane has lately taken enough of the join workers to delay {@code other}. */
    public boolean competesWith(AdmissionController other) {
        return usedShare > SMALL_ROW_SHARE * other.usedShare;
    }

    /** All the shards of a worker divide what it reserves for sweeps. */
    private double getMinShare() {
        return Math.min(1, config.minLaneShare) * (lane == Lane.SWEEP ? model.getFairShare() : 1);
    }

    private double getShare() {
        return Math.max(getMinShare(), measuredShare);
    }

    private double getRowNanos() {
        return meanRowNanos > 0 ? meanRowNanos : model.predictBottleneckRowNanos();
    }

    private long countUnfinishedRows() {
        long rowCount = 0;
        for (Candidate query : queries) {
            rowCount += query.getUnfinishedRowCount();
        }
        return rowCount;
    }

    private String describeBacklog() {
        return "cause=capacity: the workers need predicted_ms=" + Math.round(predictDrainNanos(backlogRowCount) / 1e6)
                + " for the queued rows";
    }
}
