package io.shunt.coordinator;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.planner.Plan;
import io.shunt.planner.PlanContext;
import io.shunt.planner.Policy;
import io.shunt.planner.Reoptimizer;
import io.shunt.planner.Trigger;
import io.shunt.protocol.wire.TaskOutput;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Watches the score and join attempts of one query, and rewrites the plan when one leaves its validity range. */
final class AttemptSupervisor {
    private static final int MAX_MOVE_COUNT = 24;
    /** From the fourth attempt on, a worker rejects only what it cannot finish by the deadline. */
    private static final int MAX_BUSY_MOVE_COUNT = 7;

    private static final int IMMEDIATE_RETRY_COUNT = 3;

    /** No more of a stall is attributed to a costly row, so that large fragments keep their estimates. */
    private static final long MAX_ROW_STALL_NANOS = MILLISECONDS.toNanos(60);

    /** Below this utilization of the join workers, a duplicate costs less than the wait for a worker's suspicion. */
    private static final double MAX_DUPLICATION_UTILIZATION = 0.5;

    private final Engine engine;
    private final Query query;
    private final RowPipeline pipeline;

    AttemptSupervisor(Engine engine, Query query, RowPipeline pipeline) {
        this.engine = engine;
        this.query = query;
        this.pipeline = pipeline;
    }

    void supervise(Attempt attempt, long nowNanos) {
        if (attempt.isSatisfied()) {
            attempt.end(Attempt.State.SUPERSEDED, nowNanos);
        } else if (attempt.duplicated) {
            return;
        } else if (attempt.state == Attempt.State.REJECTED) {
            retryRejected(attempt, nowNanos);
        } else if (attempt.state == Attempt.State.RUNNING) {
            switch (engine.policy.recovery()) {
                case REPLAN -> checkProgress(attempt, nowNanos);
                case HEDGE -> checkHedge(attempt, nowNanos);
                case NONE -> attempt.requireConnection();
            }
        }
    }

    /** Feeds the hedge baseline's percentile with the latency of an attempt that no hedge has shortened. */
    void recordFirstAttempt(Attempt attempt, long nowNanos) {
        if (engine.policy.recovery() == Policy.Recovery.HEDGE && attempt.moveCount == 0 && !attempt.duplicated) {
            engine.hedgeTimer.recordFirstAttempt(attempt.fragment, query.isSweep(), nowNanos - attempt.startNanos);
        }
    }

    private void retryRejected(Attempt attempt, long nowNanos) {
        boolean busy = attempt.rejection == TaskOutput.Rejection.BUSY;
        String reason = attempt.describe() + " rejected the fragment: "
                + attempt.rejection.name().toLowerCase(Locale.ROOT);
        if (engine.policy.recovery() == Policy.Recovery.NONE
                || attempt.moveCount >= (busy ? MAX_BUSY_MOVE_COUNT : MAX_MOVE_COUNT)) {
            throw new ShuntException(
                    busy ? ErrorCode.OVERLOADED : ErrorCode.DEADLINE_EXCEEDED,
                    "cause=rejection: %s, after move_count=%d".formatted(reason, attempt.moveCount));
        }
        long backoffNanos = attempt.moveCount < IMMEDIATE_RETRY_COUNT
                ? 0
                : ProgressLimits.getBackoffNanos(query.getSlackNanos(nowNanos), busy);
        if (nowNanos - attempt.endNanos >= backoffNanos) {
            move(attempt, Trigger.REJECTION, reason, nowNanos);
        }
    }

    private void checkProgress(Attempt attempt, long nowNanos) {
        long slackNanos = query.getSlackNanos(nowNanos);
        long quietNanos = nowNanos - attempt.reportedAtNanos;
        if (attempt.moveCount >= MAX_MOVE_COUNT || nowNanos < attempt.nextReviewNanos) {
            return;
        }
        if (attempt.isLost(nowNanos, slackNanos)) {
            move(attempt, Trigger.TIME, attempt.describe() + " no longer has the fragment", nowNanos);
        } else if (attempt.link.suspect) {
            // Work that was sent to a suspect node had no alternative, so it gets some time.
            boolean wasLastResort = attempt.link.suspectSinceNanos < attempt.startNanos;
            if (quietNanos
                    > (wasLastResort
                            ? Math.max(
                                    ProgressLimits.getLastResortTimeoutNanos(slackNanos),
                                    engine.health.getSilenceTimeoutNanos())
                            : ProgressLimits.getSuspectTimeoutNanos(slackNanos))) {
                move(
                        attempt,
                        Trigger.HEALTH,
                        "%s was silent for %d ms".formatted(attempt.link.node.getId(), quietNanos / 1_000_000),
                        nowNanos);
            }
        } else {
            if (attempt.isQuiet(nowNanos, slackNanos)) {
                engine.health.probe(attempt.link, nowNanos);
                if (duplicateIfProbeIsLate(attempt, nowNanos)) {
                    return;
                }
            }
            checkValidityRange(attempt, nowNanos, slackNanos);
        }
    }

    /** Tries once to duplicate a first attempt before its worker becomes suspect, and returns whether it did. */
    private boolean duplicateIfProbeIsLate(Attempt attempt, long nowNanos) {
        if (attempt.moveCount > 0
                || attempt.duplicationWasTried
                || engine.model.getJoinPool().getUtilization() >= MAX_DUPLICATION_UTILIZATION
                || !engine.health.isProbeLate(attempt.link, nowNanos)) {
            return false;
        }
        attempt.duplicationWasTried = true;
        List<Row> rows = attempt.getOwnedRows();
        Plan<Row> plan = findUsablePlan(attempt, rows, createContext(attempt, nowNanos));
        if (plan != null) {
            pipeline.rewrite(
                    attempt, rows, plan, Trigger.TIME, attempt.describe() + " and its probe are overdue", nowNanos);
        }
        return plan != null;
    }

    /** Plans an alternative. Returns null if it uses the attempt's worker, or one that is suspect or lacks the version. */
    private @Nullable Plan<Row> findUsablePlan(Attempt attempt, List<Row> rows, PlanContext context) {
        if (rows.isEmpty()) {
            return null;
        }
        Plan<Row> plan = planAlternative(attempt, rows, context);
        boolean isUsable = plan.fragments().stream()
                .noneMatch(fragment -> fragment.node().equals(attempt.link.node)
                        || fragment.node().isSuspect()
                        || (fragment.operator().joins()
                                && engine.policy.routesByVersion()
                                && fragment.node().lacksVersion(context.ruleVersion(), context.nowNanos())));
        return isUsable ? plan : null;
    }

    /** Re-optimizes a fragment that is later than its plan allowed, or so late that the deadline is at risk. */
    private void checkValidityRange(Attempt attempt, long nowNanos, long slackNanos) {
        // A worker's prediction can be wrong again and again, so time without finished rows counts as evidence too.
        long starvedNanos = engine.health.getObservedNanos(
                Math.max(attempt.rowsReceivedAtNanos, attempt.startNanos + attempt.fragment.durationNanos()), nowNanos);
        long remainingNanos = Math.max(attempt.expectedFinishNanos - nowNanos, starvedNanos);
        boolean withinRange = nowNanos + remainingNanos - attempt.startNanos <= attempt.fragment.validForNanos();
        if ((withinRange && remainingNanos < slackNanos / 2)
                || (remainingNanos < slackNanos && isQueuedInCongestion(attempt, nowNanos))) {
            return;
        }
        attempt.nextReviewNanos = nowNanos + ProgressLimits.getReviewIntervalNanos(slackNanos);
        List<Row> rows = attempt.getOwnedRows();
        PlanContext context = createContext(attempt, nowNanos);
        Plan<Row> plan = findUsablePlan(attempt, rows, context);
        if (plan == null) {
            return;
        }
        long stayNanos = remainingNanos + (attempt.joins() ? 0 : engine.planner.predictDownstreamNanos(rows, context));
        Reoptimizer.Decision decision = Reoptimizer.decide(stayNanos, plan.durationNanos(), slackNanos);
        if (decision != Reoptimizer.Decision.STAY) {
            boolean isExplainedByQueue =
                    attempt.link.node.getKnownWaitNanos(nowNanos, query.isSweep()) >= 2 * starvedNanos;
            if (engine.policy.reshapes() && !isExplainedByQueue) {
                raiseCostRatios(attempt, rows, nowNanos, slackNanos);
                plan = requireNonNullElse(findUsablePlan(attempt, rows, context), plan);
            }
            boolean costlierRows =
                    attempt.actualCpuNanos > attempt.fragment.cpuNanos() && attempt.fragment.cpuNanos() > 0;
            String reason = "%s needs %d ms more, an alternative %d ms, and %d ms remain"
                    .formatted(
                            attempt.describe(),
                            stayNanos / 1_000_000,
                            plan.durationNanos() / 1_000_000,
                            slackNanos / 1_000_000);
            pipeline.rewrite(attempt, rows, plan, costlierRows ? Trigger.CARDINALITY : Trigger.TIME, reason, nowNanos);
            if (decision == Reoptimizer.Decision.MOVE) {
                attempt.end(Attempt.State.SUPERSEDED, nowNanos);
            }
        }
    }

    /** Returns whether a move would only exchange one long queue for another, with packets that lengthen both. */
    private boolean isQueuedInCongestion(Attempt attempt, long nowNanos) {
        return query.isSweep()
                && attempt.joins()
                && engine.model.isJoinCongested()
                && !attempt.link.node.isDegraded(nowNanos);
    }

    /**
     * An attempt that stalls without a queue has either a slowed worker or a costly row. Higher estimates
     * spread its rows over more and faster workers, from which they are not moved again as soon.
     */
    private void raiseCostRatios(Attempt attempt, List<Row> rows, long nowNanos, long slackNanos) {
        long stalledNanos =
                Math.min(nowNanos - attempt.rowsReceivedAtNanos, Math.min(MAX_ROW_STALL_NANOS, slackNanos / 3));
        double ratio = stalledNanos
                * attempt.link.node.getNominalSpeed()
                / Math.max(1, engine.model.estimateCpuNanos(rows, attempt.joins()));
        if (ratio > 1) {
            rows.forEach(row -> row.multiplyCostRatio(ratio));
        }
    }

    private void checkHedge(Attempt attempt, long nowNanos) {
        List<Row> rows = attempt.getOwnedRows();
        if (!rows.isEmpty()
                && attempt.moveCount < 4
                && nowNanos >= attempt.nextReviewNanos
                && engine.hedgeTimer.tryHedge(attempt.fragment, query.isSweep(), nowNanos - attempt.startNanos)) {
            Plan<Row> plan = planAlternative(attempt, rows, createContext(attempt, nowNanos));
            if (attempt.firstReplyNanos >= 0
                    && plan.fragments().stream()
                            .anyMatch(fragment -> fragment.node().equals(attempt.link.node))) {
                // The worker has the fragment, so a duplicate would only queue behind it.
                attempt.nextReviewNanos = Long.MAX_VALUE;
                return;
            }
            recordFirstAttempt(attempt, nowNanos);
            pipeline.rewrite(attempt, rows, plan, Trigger.TIME, "hedge", nowNanos);
        }
    }

    /** Replans the attempt's rows unconditionally, and returns whether it owned any. */
    boolean move(Attempt attempt, Trigger trigger, String reason, long nowNanos) {
        List<Row> rows = attempt.getOwnedRows();
        if (!rows.isEmpty()) {
            pipeline.rewrite(
                    attempt,
                    rows,
                    planAlternative(attempt, rows, createContext(attempt, nowNanos)),
                    trigger,
                    reason,
                    nowNanos);
        }
        attempt.duplicated = true;
        attempt.end(Attempt.State.SUPERSEDED, nowNanos);
        return !rows.isEmpty();
    }

    private PlanContext createContext(Attempt attempt, long nowNanos) {
        return query.createPlanContext(nowNanos, attempt.link.node, attempt.moveCount + 1);
    }

    private Plan<Row> planAlternative(Attempt attempt, List<Row> rows, PlanContext context) {
        return engine.policy.reshapes()
                ? engine.planner.plan(rows, context)
                : engine.planner.reroute(rows, attempt.joins(), context);
    }
}
