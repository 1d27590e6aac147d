package io.shunt.worker.scoring;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.RowSuspicion;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.ScorerStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/** Scores rows with any subset of the scorers, each of which has a {@link ScorerQueue}. Only the event loop calls it. */
public final class ScorerExecutor {
    /** With this many overdue calls, a retry is likely to add another, and so yields to other rows. */
    private static final int CONGESTED_OVERDUE_CALL_COUNT = 8;

    private static final long MAX_STATISTICS_AGE_NANOS = MILLISECONDS.toNanos(20);
    private static final long CLEANUP_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** Receives the cost of each batch, after the outcomes of its rows and before their flush. */
    @FunctionalInterface
    public interface BatchObserver {
        /**
         * Records one batch.
         *
         * @param runnableNanos the elapsed time, less the time that every batch of the scorer waits
         * @param capacityNanos the elapsed time, times the batch's share of the rows that the scorer can run at once
         */
        void onBatchEnded(long cpuNanos, long runnableNanos, long capacityNanos);
    }

    private record QueueKey(long scorerDigest, int scorerIndex) {}

    private final NodeContext context;
    private final ScorerSource source;
    private final double cpuCores;
    private final BatchObserver observer;
    private final ActiveWork activeWork;
    private final Map<QueueKey, ScorerQueue> queueByKey = new LinkedHashMap<>();
    private final Map<QueueKey, SuspectedPayloads> suspectedPayloadsByKey = new HashMap<>();
    private List<ScorerStatistics> statistics = List.of();
    private long statisticsExpiryNanos = Long.MIN_VALUE;
    private long cleanupDueNanos = Long.MIN_VALUE;
    private long nextSequence;
    private long activeDigest;
    private ScorerSet onDemandScorers = ScorerSet.NONE;

    public ScorerExecutor(NodeContext context, ScorerSource source, double cpuCores, BatchObserver observer) {
        this.context = context;
        this.source = source;
        this.cpuCores = cpuCores;
        this.observer = observer;
        activeWork = new ActiveWork(context.loop());
        context.metrics().registerGauge("scorer_overdue_calls", this::countOverdueCalls);
        context.metrics().registerGauge("scorer_broken", () -> hasBrokenScorer(ScorerSet.NONE) ? 1 : 0);
    }

    public ActiveWork getActiveWork() {
        return activeWork;
    }

    /** Returns whether this worker holds the active scorers, and those that every row needs are not known to fail. */
    public boolean canScore() {
        return source.findScorers(activeDigest) != null && !hasBrokenScorer(onDemandScorers);
    }

    private boolean hasBrokenScorer(ScorerSet ignoredScorers) {
        for (Map.Entry<QueueKey, ScorerQueue> entry : queueByKey.entrySet()) {
            if (entry.getKey().scorerDigest() == activeDigest
                    && !ignoredScorers.contains(entry.getKey().scorerIndex())
                    && entry.getValue().isBroken()) {
                return true;
            }
        }
        return false;
    }

    public void setActiveScorers(ClusterState state) {
        activeDigest = state.getScorerDigest();
        onDemandScorers = ScorerSet.ofNames(state.getOnDemandScorerNamesList(), state.getScorerNamesList());
    }

    /** Describes each active scorer that has been asked for a row. */
    public List<ScorerStatistics> describeStatistics(long nowNanos) {
        if (nowNanos >= cleanupDueNanos) {
            cleanupDueNanos = nowNanos + CLEANUP_INTERVAL_NANOS;
            closeUnloadedQueues();
        }
        if (nowNanos >= statisticsExpiryNanos) {
            statisticsExpiryNanos = nowNanos + MAX_STATISTICS_AGE_NANOS;
            statistics = new ArrayList<>(queueByKey.size());
            for (Map.Entry<QueueKey, ScorerQueue> entry : queueByKey.entrySet()) {
                if (entry.getKey().scorerDigest() == activeDigest) {
                    statistics.add(entry.getValue()
                            .getProfile()
                            .describeStatistics(entry.getKey().scorerIndex()));
                }
            }
        }
        return statistics;
    }

    /**
     * Queues encoded scans. The listener is never called within this call. Cancelling drops the rows that have not started.
     *
     * @param queryHashes returns the hash of the query of the row with an index
     * @param dueNanos orders the jobs
     * @param deadlineNanos when the scores become useless
     */
    public Cancellable submit(
            ScoreStage stage,
            List<ByteString> payloads,
            IntUnaryOperator queryHashes,
            long dueNanos,
            long deadlineNanos,
            ScoreListener listener) {
        return submitToEachScorer(
                stage,
                payloads.size(),
                listener,
                (queue, scorerListener) -> queue.submitJob(
                        new ScoreJob(payloads, queryHashes, dueNanos, deadlineNanos, scorerListener, nextSequence++)));
    }

    /** Like {@link #submit}, for one row that must not run beside others. */
    Cancellable submitIsolated(
            ScoreStage stage,
            ByteString payload,
            int queryHash,
            long deadlineNanos,
            long minOwnNanos,
            ScoreListener listener) {
        return submitToEachScorer(
                stage,
                1,
                listener,
                (queue, scorerListener) -> queue.submitSuspectedRow(
                        queryHash,
                        new ScoreJob(
                                        List.of(payload),
                                        _ -> 0,
                                        deadlineNanos,
                                        deadlineNanos,
                                        scorerListener,
                                        nextSequence++)
                                .setMinOwnNanos(minOwnNanos)));
    }

    private Cancellable submitToEachScorer(
            ScoreStage stage,
            int rowCount,
            ScoreListener listener,
            BiFunction<ScorerQueue, ScoreListener, Cancellable> submitter) {
        List<LoadedScorer> scorers = source.findScorers(stage.scorerDigest());
        if (scorers == null) {
            context.loop().execute(() -> reportMissingScorers(stage, rowCount, listener));
            return () -> {};
        }
        var combined = new CombinedScores(stage.scorerIndexes(), rowCount, listener);
        List<Cancellable> jobs = new ArrayList<>(stage.scorerIndexes().size());
        for (int scorerIndex : stage.scorerIndexes()) {
            var key = new QueueKey(stage.scorerDigest(), scorerIndex);
            ScorerQueue queue = getQueue(key, scorers.get(scorerIndex));
            jobs.add(submitter.apply(queue, combined.createListener(jobs.size())));
        }
        return () -> jobs.forEach(Cancellable::cancel);
    }

    private void reportMissingScorers(ScoreStage stage, int rowCount, ScoreListener listener) {
        ScoreFailure failure = ScoreException.createFailure(
                        source.isLoading(stage.scorerDigest())
                                ? ScoreFailure.Cause.UNAVAILABLE
                                : ScoreFailure.Cause.OTHER_SCORERS,
                        "the worker lacks scorer_digest=" + HexFormat.of().toHexDigits(stage.scorerDigest()))
                .toBuilder()
                .setScorerIndex(stage.scorerIndexes().getFirst())
                .build();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            ScorerMetrics.countCause(context.metrics(), failure);
            listener.onFailure(rowIndex, failure);
        }
        listener.flush();
    }

    private ScorerQueue getQueue(QueueKey key, LoadedScorer scorer) {
        return queueByKey.computeIfAbsent(
                key,
                _ -> new ScorerQueue(
                        context,
                        key.scorerDigest(),
                        // A batch can end after its version has been unloaded.
                        () -> Optional.ofNullable(source.findScorers(key.scorerDigest()))
                                .map(scorers -> scorers.get(key.scorerIndex()))
                                .orElse(scorer),
                        cpuCores,
                        getSuspectedPayloads(key),
                        activeWork,
                        observer));
    }

    /** Forgets the queues of the versions that the source has unloaded. No query can be waiting for them. */
    private void closeUnloadedQueues() {
        for (QueueKey key : List.copyOf(queueByKey.keySet())) {
            if (source.findScorers(key.scorerDigest()) == null) {
                requireNonNull(queueByKey.remove(key)).close();
            }
        }
        suspectedPayloadsByKey.keySet().removeIf(key -> source.findScorers(key.scorerDigest()) == null);
    }

    public void recordSuspicion(RowSuspicion suspicion) {
        long digest = suspicion.hasScorerDigest() ? suspicion.getScorerDigest() : activeDigest;
        getSuspectedPayloads(new QueueKey(digest, suspicion.getScorerIndex()))
                .recordSuspicion(suspicion, context.loop().nanoTime());
    }

    private SuspectedPayloads getSuspectedPayloads(QueueKey key) {
        return suspectedPayloadsByKey.computeIfAbsent(key, _ -> new SuspectedPayloads());
    }

    /** Returns the highest own time of the calls of {@code stage} for {@code payload} that have not returned, or 0. */
    long sampleOwnNanos(ScoreStage stage, ByteString payload) {
        return streamQueues(stage)
                .mapToLong(queue -> queue.sampleOwnNanos(payload))
                .max()
                .orElse(0);
    }

    /** Returns the longest {@link OverdueCall#getExclusiveNanos} of the calls for {@code payload}, or 0. */
    long getExclusiveNanos(ScoreStage stage, ByteString payload) {
        return streamQueues(stage)
                .mapToLong(queue -> queue.overdueCalls.getExclusiveNanos(payload))
                .max()
                .orElse(0);
    }

    /** Throttles the overdue calls for a row that another worker has scored. */
    void releaseCalls(ScoreStage stage, ByteString payload) {
        streamQueues(stage).forEach(queue -> queue.overdueCalls.releaseCall(payload));
    }

    private Stream<ScorerQueue> streamQueues(ScoreStage stage) {
        return stage.scorerIndexes().stream()
                .flatMap(scorerIndex ->
                        Stream.ofNullable(queueByKey.get(new QueueKey(stage.scorerDigest(), scorerIndex))));
    }

    boolean isCongested() {
        return countOverdueCalls() >= CONGESTED_OVERDUE_CALL_COUNT;
    }

    private int countOverdueCalls() {
        return queueByKey.values().stream()
                .mapToInt(ScorerQueue::getOverdueCallCount)
                .sum();
    }
}
