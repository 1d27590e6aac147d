package io.shunt.query.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.RowKey;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.RowSuspicion;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.ScoreReply;
import io.shunt.protocol.wire.ScoreRequest;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodePool;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.cost.Work;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes over a row that a worker could not score, and tries it alone on one worker after another. The first scores win.
 *
 * <p>A failure counts against the row only if the worker finished a control row afterwards. Otherwise it counts against
 * the worker, and a worker's silence counts against neither. An overdue row keeps running until just before its deadline,
 * so a row that is only slow never fails a query that it could have served. It fails then only on {@link OverdueEvidence}.
 *
 * <p>A row that may have ended or stalled a scorer process is tried only in isolated processes. Only the event loop calls it.
 */
public final class ScoreRecovery implements Component {
    /** A row is not tried again after it has failed on this many workers. */
    private static final int MAX_FAILURE_COUNT = 3;

    /** When time or workers run out, this many failures that count against the row decide. */
    private static final int MIN_FAILURE_COUNT = 2;

    /** Longer than a worker takes to report an overdue row. It doubles with each silent worker. */
    private static final long INITIAL_REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(40);

    /** That report also takes this many of the scorer's usual calls: four until the row is overdue, and then the control row beside it. */
    private static final int OVERDUE_REPORT_CALL_COUNT = 8;

    /** An isolated process may have to start first. */
    private static final long ISOLATED_REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    private static final double MAX_SLOWNESS_RATIO = 1.25;

    /** Receives at most one outcome, and never within {@link #recoverRow}. Without one, the query runs into its deadline. */
    public interface Listener {
        void onScores(int[] scores, long nowNanos);

        /** The row has failed on every worker that tried it. */
        void onFailure(ScoreFailure failure, long nowNanos);

        /** The row is overdue in an isolated process, so its outcome may take until the deadline. */
        void onOverdue(long nowNanos);
    }

    private final NodeContext context;
    private final EventLoop loop;
    private final SchedulerConfig config;
    private final CostModel model;
    private final Quarantine quarantine;
    private final SuspectedRows suspectedRows;
    private final OverdueRows overdueRows;
    private final Map<Long, Recovery> recoveryById = new HashMap<>();
    private final LongAdder retryCounter;
    private final LongAdder failedRowCounter;

    public ScoreRecovery(NodeContext context, SchedulerConfig config, CostModel model) {
        this.context = context;
        loop = context.loop();
        this.config = config;
        this.model = model;
        quarantine = new Quarantine(loop);
        suspectedRows = new SuspectedRows(loop);
        overdueRows = new OverdueRows(loop);
        retryCounter = context.metrics().getCounter("score_retries_total");
        failedRowCounter = context.metrics().getCounter("score_failed_rows_total");
        context.metrics().registerGauge("quarantined_rows", quarantine::countRows);
    }

    /** Returns the failure with which a query of {@code timeoutNanos} reports the row, without an attempt. */
    public @Nullable ScoreFailure findQuarantinedFailure(long scorerDigest, RowKey rowKey, long timeoutNanos) {
        return quarantine.findFailure(scorerDigest, rowKey, timeoutNanos);
    }

    /** Takes over {@code row} after its {@code failure} on the worker {@code workerId}. */
    public Cancellable recoverRow(
            UnscoredRow row, String workerId, ScoreFailure failure, long deadlineNanos, Listener listener) {
        Recovery recovery = scheduleRecovery(row, deadlineNanos, listener);
        recovery.recordFailure(workerId, failure);
        return recovery;
    }

    /** Like {@link #recoverRow}, for a row that must not run in a shared process although it has not failed yet. */
    public Cancellable isolateRow(UnscoredRow row, long deadlineNanos, Listener listener) {
        Recovery recovery = scheduleRecovery(row, deadlineNanos, listener);
        recovery.startIsolation();
        return recovery;
    }

    /** Like {@link #recoverRow}, for one of the {@link OverdueRows}, which has not failed for this query yet. */
    public Cancellable awaitOverdueRow(UnscoredRow row, long deadlineNanos, Listener listener) {
        return scheduleRecovery(row, deadlineNanos, listener);
    }

    public OverdueRows getOverdueRows() {
        return overdueRows;
    }

    private Recovery scheduleRecovery(UnscoredRow row, long deadlineNanos, Listener listener) {
        var recovery = new Recovery(row, deadlineNanos, listener);
        recoveryById.put(recovery.id, recovery);
        recovery.replyTimer = loop.schedule(0, recovery::start);
        return recovery;
    }

    public SuspectedRows getSuspectedRows() {
        return suspectedRows;
    }

    private final class Recovery implements Cancellable {
        private final long id = loop.random().nextLong();
        private final UnscoredRow row;
        private final ScorerSet scorers;
        private final long deadlineNanos;
        private final long expiryNanos;
        private final OverdueEvidence evidence;
        private final Listener listener;

        /** Every worker that was asked, with null until it replies. */
        private final Map<String, @Nullable ScoreFailure> failureByWorkerId = new LinkedHashMap<>();

        private Cancellable replyTimer = () -> {};
        private Cancellable expiryTimer = () -> {};
        private int maxFailureCount = MAX_FAILURE_COUNT;
        private boolean isOutOfTime;
        private boolean isIsolated;
        private long replyTimeoutNanos = INITIAL_REPLY_TIMEOUT_NANOS;

        /** The workers that were asked although they were avoided, since no other was left. */
        private final Set<String> lastResortIds = new HashSet<>();

        Recovery(UnscoredRow row, long deadlineNanos, Listener listener) {
            this.row = row;
            this.evidence = new OverdueEvidence(row.failureEffect());
            this.scorers = new ScorerSet(row.stage().scorerIndexes());
            this.deadlineNanos = deadlineNanos;
            this.expiryNanos = deadlineNanos
                    - Math.max(config.maxBatchNanos, config.getStepNanos(deadlineNanos - loop.nanoTime()));
            this.listener = listener;
        }

        void start() {
            expiryTimer = loop.schedule(expiryNanos - loop.nanoTime(), () -> {
                isOutOfTime = true;
                expiryTimer = loop.schedule(deadlineNanos - loop.nanoTime(), this::cancel);
                if (isRowAtFault()) {
                    failRow();
                }
            });
            boolean isOverdue = hasFailure(ScoreFailure.Cause.OVERDUE) || (failureByWorkerId.isEmpty() && !isIsolated);
            if (isOverdue) {
                replyTimeoutNanos += OVERDUE_REPORT_CALL_COUNT * (long) predictCallNanos(model.getJoinPool());
                // Each attempt computes for at least the timeout of a call. A spare one is not worth more than a batch.
                if (OVERDUE_REPORT_CALL_COUNT * model.sumMeanScoreNanos(scorers) > config.maxBatchNanos) {
                    maxFailureCount = MIN_FAILURE_COUNT;
                }
            }
            repeatOpenRequests();
            // A screen has no time to wait for one overdue call after another.
            int attemptCount = isOverdue ? maxFailureCount - failureByWorkerId.size() : 1;
            for (int count = 0; count < attemptCount && recoveryById.containsKey(id); count++) {
                tryNextWorker();
            }
        }

        private double predictCallNanos(NodePool pool) {
            return pool.predictMedianRunNanos(new Work(model.sumMeanScoreNanos(scorers), 0));
        }

        void startIsolation() {
            isIsolated = true;
            evidence.startIsolation();
            replyTimeoutNanos = Math.max(replyTimeoutNanos, ISOLATED_REPLY_TIMEOUT_NANOS);
        }

        void onReply(String workerId, ScoreReply reply) {
            if (reply.hasOwnNanos()) {
                evidence.recordOwnTime(workerId, reply.getOwnNanos(), reply.getExclusiveNanos());
                if (isOutOfTime && isRowAtFault()) {
                    failRow();
                }
            } else if (!reply.hasFailure()) {
                // The other calls would keep their cores until the deadline.
                failureByWorkerId.remove(workerId);
                if (!isIsolated) {
                    cancelRequests();
                }
                cancel();
                setSuspected(scorers, false);
                overdueRows.removeRow(row.stage().scorerDigest(), row.key());
                listener.onScores(
                        reply.getScoresList().stream()
                                .mapToInt(Integer::intValue)
                                .toArray(),
                        loop.nanoTime());
            } else if (recordFailure(workerId, reply.getFailure())) {
                if (isOutOfTime && isRowAtFault()) {
                    failRow();
                } else if (hasCause(reply.getFailure(), ScoreFailure.Cause.SUSPECTED)) {
                    sendRequest(workerId);
                } else if (!hasCause(reply.getFailure(), ScoreFailure.Cause.OVERDUE)) {
                    tryNextWorker();
                } else if (isIsolated) {
                    tryNextWorker();
                    listener.onOverdue(loop.nanoTime());
                }
            }
        }

        /** Returns false if the worker has only repeated itself. */
        boolean recordFailure(String workerId, ScoreFailure failure) {
            boolean isSuspected = hasCause(failure, ScoreFailure.Cause.SUSPECTED);
            boolean isPaused = hasCause(failure, ScoreFailure.Cause.UNAVAILABLE);
            if (isSuspected) {
                startIsolation();
            }
            if (isSuspected
                    || hasCause(failure, ScoreFailure.Cause.FATAL)
                    || (isIsolated && hasCause(failure, ScoreFailure.Cause.OVERDUE))) {
                setSuspected(ScorerSet.of(failure.getScorerIndex()), true);
            }
            // The worker of a suspected row may continue with its standby process.
            if (!countsAgainstRow(failure) && !isSuspected) {
                model.listWorkers().stream()
                        .filter(worker -> worker.getId().equals(workerId))
                        .forEach(worker -> {
                            if (isPaused) {
                                worker.recordScorerPause(row.stage().scorerDigest(), scorers, loop.nanoTime());
                            } else {
                                worker.recordScorerFault(row.stage().scorerDigest(), scorers, loop.nanoTime());
                            }
                        });
            }
            ScoreFailure previous = failureByWorkerId.get(workerId);
            if (hasCause(previous, ScoreFailure.Cause.OVERDUE) && hasCause(failure, ScoreFailure.Cause.UNAVAILABLE)) {
                // The call did not return before its process was replaced.
                return false;
            }
            failureByWorkerId.put(workerId, failure);
            return previous == null || previous.getCause() != failure.getCause();
        }

        /** Tells every worker of a change, because other event loops and coordinators may send them the row too. */
        private void setSuspected(ScorerSet changedScorers, boolean isSuspected) {
            ScorerSet previous = suspectedRows.findScorers(row.stage().scorerDigest(), row.key());
            for (int scorerIndex : changedScorers.indexes()) {
                if (previous.contains(scorerIndex) != isSuspected) {
                    ExecutionMessage.Builder message = ExecutionMessage.newBuilder()
                            .setRowSuspicion(RowSuspicion.newBuilder()
                                    .setPayloadHash(row.payload().hashCode())
                                    .setScorerDigest(row.stage().scorerDigest())
                                    .setScorerIndex(scorerIndex)
                                    .setIsSuspected(isSuspected));
                    model.listWorkers().forEach(worker -> sendMessage(worker.getId(), message));
                }
            }
            suspectedRows.setScorers(
                    row.stage().scorerDigest(),
                    row.key(),
                    isSuspected ? previous.plus(changedScorers) : previous.minus(changedScorers));
        }

        private void tryNextWorker() {
            long lastResortFailureCount = lastResortIds.stream()
                    .filter(workerId -> hasCause(failureByWorkerId.get(workerId), ScoreFailure.Cause.BROKEN))
                    .count();
            // Each attempt in isolation can cost the start of a process.
            boolean isAtLimit = countRowFailures() + lastResortFailureCount >= maxFailureCount
                    || (isIsolated && countRowFailures() >= MIN_FAILURE_COUNT);
            NodeModel worker = isAtLimit ? null : chooseWorker();
            if (worker != null) {
                String workerId = worker.getId();
                if (!worker.hasWorkingScorers(row.stage().scorerDigest(), scorers, loop.nanoTime())) {
                    lastResortIds.add(workerId);
                }
                failureByWorkerId.put(workerId, null);
                for (int scorerIndex : overdueRows
                        .findScorers(row.stage().scorerDigest(), row.key())
                        .indexes()) {
                    overdueRows.addCall(row.stage().scorerDigest(), row.key(), scorerIndex, workerId);
                }
                retryCounter.increment();
                sendRequest(workerId);
            } else if (!hasFailure(ScoreFailure.Cause.OVERDUE)
                    && (isAtLimit || countRowFailures() >= MIN_FAILURE_COUNT || hasFailedOnEveryWorker())) {
                failRow();
                return;
            }
            replyTimer.cancel();
            replyTimer = loop.schedule(replyTimeoutNanos, () -> {
                replyTimeoutNanos *= 2;
                if (worker == null) {
                    repeatOpenRequests();
                }
                tryNextWorker();
            });
        }

        /** Returns a random one of the best workers that were not asked yet, or null if there is none. */
        private @Nullable NodeModel chooseWorker() {
            List<NodeModel> workers = new ArrayList<>(model.listWorkers());
            Collections.shuffle(workers, loop.random());
            boolean needsDrainedWorker = !model.hasUndrainedScorer(loop.nanoTime());
            Set<String> runningIds = overdueRows.listWorkerIds(row.stage().scorerDigest(), row.key());
            var work = new Work(model.sumMeanScoreNanos(scorers), 0);
            // A row that is overdue because it is costly needs a fast worker.
            double maxCallNanos = runningIds.isEmpty() || isIsolated
                    ? Double.POSITIVE_INFINITY
                    : MAX_SLOWNESS_RATIO
                            * Math.min(predictCallNanos(model.getJoinPool()), predictCallNanos(model.getIntakePool()));
            return workers.stream()
                    .filter(worker -> !worker.getMember().getDraining() || (needsDrainedWorker && worker.isHealthy()))
                    .filter(worker -> !failureByWorkerId.containsKey(worker.getId()))
                    .min(Comparator.comparing((NodeModel worker) -> !canScore(worker))
                            .thenComparing(worker -> isIsolated || !runningIds.contains(worker.getId()))
                            .thenComparing(NodeModel::isSuspect)
                            .thenComparing(worker -> worker.predictRunNanos(work) > maxCallNanos))
                    .orElse(null);
        }

        private boolean canScore(NodeModel worker) {
            return worker.canScore(row.stage().scorerDigest(), scorers, loop.nanoTime());
        }

        /** Asks the workers that may still score the row. The request attaches to an overdue call, and gets its outcome. */
        private void repeatOpenRequests() {
            failureByWorkerId.forEach((workerId, failure) -> {
                if (!isFinal(failure)) {
                    sendRequest(workerId);
                }
            });
        }

        private void sendRequest(String workerId) {
            ScoreRequest.Builder request = ScoreRequest.newBuilder()
                    .setId(id)
                    .setTimeoutNanos(Math.max(0, deadlineNanos - loop.nanoTime()))
                    .setScorerDigest(row.stage().scorerDigest())
                    .addAllScorerIndexes(row.stage().scorerIndexes())
                    .setPayload(row.payload())
                    .setQueryHash(row.queryHash())
                    .setIsIsolated(isIsolated)
                    .setReportAfterNanos(Math.max(0, expiryNanos - (deadlineNanos - expiryNanos) / 4 - loop.nanoTime()))
                    .setMinOwnNanos(evidence.getRequiredNanos(row.queryTimeoutNanos()));
            sendMessage(workerId, ExecutionMessage.newBuilder().setScoreRequest(request));
        }

        private void sendMessage(String workerId, ExecutionMessage.Builder message) {
            context.network()
                    .getPeer(workerId)
                    .send(Envelope.newBuilder().setExecution(message).build());
        }

        private void failRow() {
            cancel();
            ScoreFailure failure = streamFailures()
                    .filter(ScoreRecovery::countsAgainstRow)
                    .findFirst()
                    .or(() -> streamFailures()
                            .filter(other -> hasCause(other, ScoreFailure.Cause.BROKEN))
                            .findFirst())
                    .orElseThrow();
            if (countRowFailures() >= MIN_FAILURE_COUNT) {
                boolean holdsForAnyTimeout = !hasCause(failure, ScoreFailure.Cause.OVERDUE);
                quarantine.addRow(row, failure, holdsForAnyTimeout ? _ -> true : evidence::isConclusive);
            }
            failedRowCounter.increment();
            listener.onFailure(failure, loop.nanoTime());
        }

        /** Returns whether enough workers have shown that the row fails, or is too slow for its query. */
        private boolean isRowAtFault() {
            long timeoutNanos = row.queryTimeoutNanos();
            long finalCount = streamFailures()
                    .filter(failure -> countsAgainstRow(failure) && isFinal(failure))
                    .count();
            long confirmedCount = 0;
            for (Map.Entry<String, @Nullable ScoreFailure> entry : failureByWorkerId.entrySet()) {
                String workerId = entry.getKey();
                if (hasCause(entry.getValue(), ScoreFailure.Cause.OVERDUE)) {
                    if (!FeatureGate.V0_6.isOpen(context.network().getPeer(workerId))) {
                        // That release reports no own time.
                        evidence.recordOwnTime(workerId, timeoutNanos, 0);
                    }
                    confirmedCount += evidence.isConfirmedBy(workerId, timeoutNanos) ? 1 : 0;
                }
            }
            return finalCount + confirmedCount >= MIN_FAILURE_COUNT
                    && (finalCount > 0 || evidence.isTooSlow(timeoutNanos));
        }

        private boolean hasFailedOnEveryWorker() {
            return !failureByWorkerId.containsValue(null)
                    && !hasFailure(ScoreFailure.Cause.UNAVAILABLE)
                    && !hasFailure(ScoreFailure.Cause.SUSPECTED)
                    && streamFailures().anyMatch(ScoreRecovery::isFinal);
        }

        private boolean hasFailure(ScoreFailure.Cause cause) {
            return streamFailures().anyMatch(failure -> hasCause(failure, cause));
        }

        private long countRowFailures() {
            return streamFailures().filter(ScoreRecovery::countsAgainstRow).count();
        }

        private Stream<ScoreFailure> streamFailures() {
            return failureByWorkerId.values().stream().filter(Objects::nonNull);
        }

        @Override
        public void cancel() {
            if (recoveryById.remove(id) != null && isIsolated) {
                cancelRequests();
            }
            replyTimer.cancel();
            expiryTimer.cancel();
        }

        private void cancelRequests() {
            failureByWorkerId
                    .keySet()
                    .forEach(workerId ->
                            sendMessage(workerId, ExecutionMessage.newBuilder().setCancelTaskId(id)));
        }
    }

    private static boolean countsAgainstRow(ScoreFailure failure) {
        return hasCause(failure, ScoreFailure.Cause.THREW)
                || hasCause(failure, ScoreFailure.Cause.OVERDUE)
                || hasCause(failure, ScoreFailure.Cause.FATAL);
    }

    /** Returns whether a repeated request to the same worker would fail in the same way. */
    private static boolean isFinal(@Nullable ScoreFailure failure) {
        return hasCause(failure, ScoreFailure.Cause.THREW)
                || hasCause(failure, ScoreFailure.Cause.BROKEN)
                || hasCause(failure, ScoreFailure.Cause.FATAL);
    }

    private static boolean hasCause(@Nullable ScoreFailure failure, ScoreFailure.Cause cause) {
        return failure != null && failure.getCause() == cause;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (envelope.getExecution().hasScoreReply()) {
            ScoreReply reply = envelope.getExecution().getScoreReply();
            Recovery recovery = recoveryById.get(reply.getId());
            if (recovery != null) {
                recovery.onReply(sender.getId(), reply);
            }
        }
    }
}
