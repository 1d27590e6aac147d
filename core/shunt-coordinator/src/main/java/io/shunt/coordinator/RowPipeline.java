package io.shunt.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.planner.Fragment;
import io.shunt.planner.Plan;
import io.shunt.planner.Trigger;
import io.shunt.protocol.Pin;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Takes the rows of one query through scoring and the join. Each row that is not joined is either pending or owned by
 * exactly one attempt, and the first result for a row wins, so every row counts once whatever is moved or repeated.
 */
final class RowPipeline {
    /** Each stage queues at most this much for each worker, so that a large query neither blocks nor outlives others. */
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(80);

    private static final int MAX_WINDOW_ROW_COUNT = 16_384;
    private static final int MAX_PLAN_ROW_COUNT = 2_048;
    /** Pending rows wait this long for those of other attempts, because a few large fragments need fewer packets. */
    private static final long MIN_GATHER_NANOS = MILLISECONDS.toNanos(8);

    private static final long MAX_GATHER_NANOS = MILLISECONDS.toNanos(60);
    /** The replies of a wide query take about this long each to arrive and be handled. */
    private static final long GATHER_NANOS_PER_ATTEMPT = MICROSECONDS.toNanos(120);

    final ScoreFailures failures;

    private final Engine engine;
    private final Query query;
    private final AttemptSupervisor supervisor;
    // The pending rows. Scored ones are planned first, so that the join does not wait for the scoring of all rows.
    private final Queue<Row> scoredRows = new ArrayDeque<>(0);
    private final Queue<Row> unscoredRows = new ArrayDeque<>(4);

    private final List<Row> deferredRows = new ArrayList<>(0);
    /** The attempts that can own rows. */
    private final List<Attempt> activeAttempts = new ArrayList<>(2);

    private long pendingSinceNanos;
    private int checkpointedCount;
    private int joinedCount;
    private boolean replanWasForced;

    RowPipeline(Engine engine, Query query) {
        this.engine = engine;
        this.query = query;
        this.failures = new ScoreFailures(engine, query);
        this.supervisor = new AttemptSupervisor(engine, query, this);
    }

    int getJoinedCount() {
        return joinedCount;
    }

    /** Returns how many rows are scored or joined. */
    int getCheckpointedCount() {
        return checkpointedCount;
    }

    /** Estimates the CPU time of the joins that are neither finished nor sent to a worker. */
    long estimateUnqueuedJoinCpuNanos() {
        long rowCount = getPendingCount();
        for (Attempt attempt : activeAttempts) {
            rowCount += attempt.joins() || attempt.duplicated
                    ? 0
                    : Math.max(0, attempt.rows.size() - attempt.committedRowCount);
        }
        return rowCount * engine.model.getJoinCosts().getMeanCpuNanos();
    }

    long getWindowCpuNanos() {
        return (long) (WINDOW_NANOS * engine.model.getJoinPool().getCapacity(false));
    }

    int getPendingCount() {
        return scoredRows.size() + unscoredRows.size();
    }

    void addPending(Row row, long nowNanos) {
        if (getPendingCount() == 0) {
            pendingSinceNanos = nowNanos;
        }
        row.release();
        (row.isScored() ? scoredRows : unscoredRows).add(row);
    }

    /** Tracks a read whose worker goes on to score {@code attempt.rows}. */
    void adopt(Attempt attempt) {
        activeAttempts.add(attempt);
    }

    /** Plans and starts as many pending rows as the window allows. */
    void dispatch(long nowNanos) {
        if (!deferredRows.isEmpty() && query.getJoinPin() != null) {
            deferredRows.forEach(row -> addPending(row, nowNanos - MAX_GATHER_NANOS));
            deferredRows.clear();
        }
        if (getPendingCount() > 0 && !isGathering(nowNanos)) {
            List<Row> rows = takeJoinWindow();
            if (!rows.isEmpty()) {
                startPlan(rows, engine.planner.plan(rows, query.createPlanContext(nowNanos, null, 0)), nowNanos);
            }
        }
        forceReplanForTest(nowNanos);
    }

    private boolean isGathering(long nowNanos) {
        // The longer the queues, the less is lost by waiting here instead.
        long gatherNanos = Math.clamp(
                Math.max(
                        engine.model.getJoinPool().getMeanWaitNanos(query.isSweep()),
                        query.getAttemptCount() * GATHER_NANOS_PER_ATTEMPT),
                MIN_GATHER_NANOS,
                MAX_GATHER_NANOS);
        if (nowNanos - pendingSinceNanos >= Math.min(gatherNanos, query.getSlackNanos(nowNanos) / 6)
                || getPendingCount() >= MAX_PLAN_ROW_COUNT) {
            return false;
        }
        if (!query.isInputKnown()) {
            return true;
        }
        for (Attempt attempt : activeAttempts) {
            if (attempt.state == Attempt.State.RUNNING && !attempt.joins()) {
                return true;
            }
        }
        return false;
    }

    /** Takes the pending rows that the join's window has room for. Unscored rows also need room for scoring. */
    private List<Row> takeJoinWindow() {
        List<Row> rows = new ArrayList<>();
        long freeCpuNanos = takeRows(scoredRows, getFreeCpuNanos(/* joins= */ true), /* joins= */ true, rows);
        if (getFreeCpuNanos(/* joins= */ false) > 0) {
            takeRows(unscoredRows, freeCpuNanos, /* joins= */ true, rows);
        }
        return rows;
    }

    /** Moves rows from {@code queue} to {@code rows} until they need {@code maxCpuNanos}, and returns what is left of it. */
    private long takeRows(Queue<Row> queue, long maxCpuNanos, boolean joins, List<Row> rows) {
        long freeCpuNanos = maxCpuNanos;
        long slackNanos = query.getSlackNanos(engine.loop.nanoTime());
        while (!queue.isEmpty() && freeCpuNanos > 0 && rows.size() < MAX_PLAN_ROW_COUNT) {
            Row row = queue.remove();
            // A replaced attempt can score or join a row while it is pending.
            if (!joins && row.isScored()) {
                scoredRows.add(row);
            } else if (row.match == null && (row.isScored() || !failures.failIfQuarantined(row, slackNanos))) {
                rows.add(row);
                freeCpuNanos -= engine.model.estimateCpuNanos(row, joins);
            }
        }
        return freeCpuNanos;
    }

    /** Returns the room in the window of the join or of separate scoring, or 0 if it is too little for a plan. */
    private long getFreeCpuNanos(boolean joins) {
        long windowCpuNanos = joins
                ? getWindowCpuNanos()
                : (long) (WINDOW_NANOS * engine.model.getIntakePool().getCapacity(false));
        long freeCpuNanos = windowCpuNanos;
        int freeRowCount = MAX_WINDOW_ROW_COUNT;
        for (Attempt attempt : activeAttempts) {
            if (attempt.state == Attempt.State.RUNNING && !attempt.duplicated && attempt.joins() == joins) {
                freeCpuNanos -= attempt.fragment.cpuNanos();
                freeRowCount -= attempt.rows.size();
            }
        }
        return freeCpuNanos < windowCpuNanos / 4 || freeRowCount < MAX_PLAN_ROW_COUNT ? 0 : freeCpuNanos;
    }

    /** Uses the time in which the join's window is full to score rows on intake nodes. */
    private void scoreAhead(long nowNanos) {
        if (!unscoredRows.isEmpty() && getFreeCpuNanos(/* joins= */ true) == 0) {
            List<Row> rows = new ArrayList<>();
            takeRows(unscoredRows, getFreeCpuNanos(/* joins= */ false), /* joins= */ false, rows);
            if (!rows.isEmpty()) {
                startPlan(rows, engine.planner.planScoring(rows, query.createPlanContext(nowNanos, null, 0)), nowNanos);
            }
        }
    }

    /** Replaces {@code attempt} by {@code plan}, which must cover exactly {@code rows}, the rows that it owns. */
    void rewrite(Attempt attempt, List<Row> rows, Plan<Row> plan, Trigger trigger, String reason, long nowNanos) {
        for (Row row : rows) {
            row.release();
            row.moveCount++;
        }
        attempt.duplicated = true;
        query.addRevision(nowNanos, trigger, reason, PlanHistory.describeRewrites(attempt, plan), attempt);
        startPlan(rows, plan, nowNanos);
    }

    /** Starts the fragments, and verifies that they cover each of {@code rows} exactly once. */
    private void startPlan(List<Row> rows, Plan<Row> plan, long nowNanos) {
        int coveredCount = plan.deferredRows().size();
        for (Fragment<Row> fragment : plan.fragments()) {
            startFragment(fragment, nowNanos);
            coveredCount += fragment.rows().size();
        }
        if (coveredCount != rows.size()) {
            throw new IllegalStateException("the plan covers row_count=" + coveredCount + ", expected " + rows.size());
        }
        deferredRows.addAll(plan.deferredRows());
    }

    private void startFragment(Fragment<Row> fragment, long nowNanos) {
        Task.Builder task = Task.newBuilder()
                .setEstimatedRowCpuNanos(fragment.cpuNanos() / fragment.rows().size());
        if (fragment.operator().joins()) {
            Pin pin = requireNonNull(query.getJoinPin(), "a join was planned before the pin");
            task.setRuleVersion(pin.ruleVersion()).setContentHash(pin.contentHash());
        }
        int shippedScoreCount = 0;
        for (Row row : fragment.rows()) {
            if (row.scores != null && shippedScoreCount == task.getPayloadsCount()) {
                shippedScoreCount++;
                for (int score : row.scores) {
                    task.addScores(score);
                }
            }
            task.addPayloads(row.payload);
        }
        Attempt attempt = query.startAttempt(fragment, task, engine.policy.receiverAdmission(), nowNanos);
        attempt.shippedScoreCount = shippedScoreCount;
        activeAttempts.add(attempt);
        for (Row row : fragment.rows()) {
            row.assignTo(attempt);
            attempt.moveCount = Math.max(attempt.moveCount, row.moveCount);
        }
    }

    void onOutput(Attempt attempt, TaskOutput output, long nowNanos) {
        if (output.getRejection() != TaskOutput.Rejection.NONE) {
            if (attempt.state == Attempt.State.RUNNING) {
                attempt.rejection = output.getRejection();
                attempt.end(Attempt.State.REJECTED, nowNanos);
                supervisor.supervise(attempt, nowNanos);
            }
            return;
        }
        if (output.getRowCount() > 0 && output.getPageId() == attempt.pageId) {
            attempt.rowsReceivedAtNanos = nowNanos;
            commitChunk(attempt, output, nowNanos);
        }
        if (attempt.state == Attempt.State.RUNNING && attempt.isSatisfied()) {
            if (output.getRemainingNanos() > 0) {
                attempt.end(Attempt.State.SUPERSEDED, nowNanos); // The worker is still on rows that others committed.
                return;
            }
            attempt.end(Attempt.State.COMPLETED, nowNanos);
            engine.metrics.recordCompletion(attempt.fragment, nowNanos - attempt.startNanos);
            if (!attempt.fragment.rows().isEmpty()) {
                engine.model.recordCompletion(attempt.fragment, nowNanos - attempt.startNanos, query.isSweep());
            }
            supervisor.recordFirstAttempt(attempt, nowNanos);
        }
    }

    private void commitChunk(Attempt attempt, TaskOutput output, long nowNanos) {
        Chunk chunk = new Chunk(
                attempt,
                output,
                query.getJoinPin(),
                query.scorerTopology.getState().getScorerNamesCount());
        if (output.getScoreFailuresCount() == 0) {
            chunk.recordCosts(engine.model);
        } else {
            query.addRevision(
                    nowNanos,
                    Trigger.REJECTION,
                    "%s could not score %d rows: %s"
                            .formatted(
                                    attempt.describe(),
                                    output.getScoreFailuresCount(),
                                    output.getScoreFailures(0).getFailure().getMessage()),
                    List.of("score each of those rows alone on other workers"),
                    attempt);
        }
        for (int index = 0; index < output.getRowCount(); index++) {
            Row row = chunk.getRow(index);
            if (row.match != null || row.isRecovering || (!attempt.joins() && row.scores != null)) {
                continue;
            }
            ScoreFailure failure = chunk.findFailure(index);
            if (failure != null) {
                if (row.scores == null && row.getOwner() != null) {
                    failures.recoverRow(row, attempt, failure, nowNanos);
                } else if (attempt.equals(row.getOwner())) {
                    addPending(row, nowNanos);
                }
                continue;
            }
            query.reserveMemory(MemoryBudget.estimateMatchBytes(chunk.getMatch(index)));
            attempt.committedRowCount++;
            checkpointedCount += row.scores == null ? 1 : 0;
            row.scores = chunk.getScores(index);
            if (attempt.joins()) {
                RuleMatcher.Match match = chunk.getMatch(index);
                row.commitMatch(match);
                joinedCount++;
                if (match.verdict() == Verdict.CLEAR && !query.listsClearRows()) {
                    row.releaseContent();
                }
            } else if (row.getOwner() != null && !row.getOwner().joins()) {
                addPending(row, nowNanos);
            }
        }
    }

    void supervise(long nowNanos) {
        // A rewrite appends attempts, which need no check yet.
        for (int index = 0, count = activeAttempts.size(); index < count; index++) {
            supervisor.supervise(activeAttempts.get(index), nowNanos);
        }
        activeAttempts.removeIf(
                attempt -> attempt.state != Attempt.State.RUNNING && (attempt.duplicated || attempt.isSatisfied()));
        scoreAhead(nowNanos);
    }

    private void forceReplanForTest(long nowNanos) {
        Checkpoint checkpoint = engine.settings.forcedCheckpoint();
        if (checkpoint == null || replanWasForced) {
            return;
        }
        boolean reached = switch (checkpoint) {
            case INPUT -> query.isInputKnown();
            case SCORED -> checkpointedCount > 0;
            case JOINED -> joinedCount > 0;
        };
        if (reached) {
            for (Attempt attempt : List.copyOf(activeAttempts)) {
                replanWasForced |=
                        supervisor.move(attempt, Trigger.TIME, "forced at checkpoint " + checkpoint, nowNanos);
            }
        }
    }

    /** Names what the query is waiting for. */
    String describeDelay() {
        for (Attempt attempt : activeAttempts) {
            if (!attempt.getOwnedRows().isEmpty()) {
                String cause = attempt.state == Attempt.State.REJECTED
                        ? "rejection"
                        : attempt.firstReplyNanos < 0 || attempt.link.suspect ? "silence" : "queue";
                return "cause=" + cause + ": waiting for " + attempt.describe();
            }
        }
        if (query.rows.stream().anyMatch(row -> row.isRecovering)) {
            return "cause=scorer: a worker could not score a row, and no other has yet";
        }
        return "cause=capacity: " + (getPendingCount() + deferredRows.size()) + " rows were not started";
    }

    /** Throws {@link IllegalStateException} unless every row is joined, held, pending or owned by an active attempt. */
    void checkInvariants() {
        Set<Row> waitingRows = new HashSet<>(deferredRows);
        waitingRows.addAll(scoredRows);
        waitingRows.addAll(unscoredRows);
        if (waitingRows.size() != deferredRows.size() + getPendingCount()) {
            throw new IllegalStateException("a row is pending twice");
        }
        int actualJoinedCount = 0;
        for (Row row : query.rows) {
            Attempt owner = row.getOwner();
            boolean owned = owner != null
                    && activeAttempts.contains(owner)
                    && !owner.duplicated
                    && (owner.state == Attempt.State.RUNNING || owner.state == Attempt.State.REJECTED);
            if (row.match != null) {
                actualJoinedCount++;
            } else if ((owned ? 1 : 0)
                            + (row.isHeld() || row.isRecovering ? 1 : 0)
                            + (waitingRows.contains(row) ? 1 : 0)
                    != 1) {
                throw new IllegalStateException("row_key=%s has owned=%b, held=%b, pending=%b"
                        .formatted(row.getKey(), owned, row.isHeld(), waitingRows.contains(row)));
            }
        }
        if (actualJoinedCount != joinedCount) {
            throw new IllegalStateException("joinedCount=" + joinedCount + ", expected " + actualJoinedCount);
        }
    }
}
