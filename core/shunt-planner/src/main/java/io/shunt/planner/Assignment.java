package io.shunt.planner;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Fills candidate nodes with the pieces of one stage, each piece going to the node that would finish it first. */
final class Assignment<R extends PlannedRow> {
    private static final long MIN_TOLERANCE_NANOS = MILLISECONDS.toNanos(10);

    /** A degraded node takes one of this many parts of a sweep's piece, because the whole piece could use up the slack. */
    private static final int DEGRADED_PART_COUNT = 3;

    private final CostModel model;
    private final boolean joins;
    private final PlanContext context;
    private final List<Candidate<R>> candidates;

    private static final class Candidate<R> {
        private final NodeModel node;
        private final long rankNanos;
        private final double speed;
        private final boolean isDegraded;
        private final List<R> rows = new ArrayList<>();
        private long cpuNanos;

        Candidate(NodeModel node, long rankNanos, double speed, boolean isDegraded) {
            this.node = node;
            this.rankNanos = rankNanos;
            this.speed = speed;
            this.isDegraded = isDegraded;
        }

        void addRows(List<R> newRows, long newCpuNanos) {
            rows.addAll(newRows);
            cpuNanos += newCpuNanos;
        }

        double getCostNanos(long pieceCpuNanos, double price) {
            // The row count breaks ties between nodes when rows cost almost nothing.
            return rankNanos + (cpuNanos + pieceCpuNanos * price) / speed + rows.size() * 1_000.0;
        }
    }

    Assignment(CostModel model, NodeRanking ranking, List<NodeModel> nodes, boolean joins, PlanContext context) {
        this.model = model;
        this.joins = joins;
        this.context = context;
        this.candidates = new ArrayList<>(nodes.size());
        for (NodeModel node : nodes) {
            candidates.add(new Candidate<>(
                    node,
                    ranking.rank(node, joins, context),
                    ranking.predictSpeed(node, context),
                    ranking.isDegraded(node, context)));
        }
    }

    void assignToCheapest(List<R> piece) {
        assignIfCheaper(piece, 1, Double.POSITIVE_INFINITY);
    }

    /** Assigns a piece unless it costs at least {@code maxCostNanos} everywhere, with its running time at {@code price}. */
    boolean assignIfCheaper(List<R> piece, double price, double maxCostNanos) {
        long cpuNanos = model.estimateCpuNanos(piece, joins);
        Candidate<R> best = findCheapest(
                candidate -> candidate.getCostNanos(cpuNanos, price) + getScoringPenaltyNanos(candidate, piece),
                maxCostNanos);
        if (best != null) {
            best.addRows(piece, cpuNanos);
        }
        return best != null;
    }

    /** Assigns a piece of a sweep, of which degraded nodes can take parts. */
    void assignInParts(List<R> piece) {
        List<R> rest = piece;
        while (!rest.isEmpty()) {
            int partRowCount = Math.ceilDiv(rest.size(), DEGRADED_PART_COUNT);
            long cpuNanos = model.estimateCpuNanos(rest, joins);
            long partCpuNanos = cpuNanos * partRowCount / rest.size();
            Candidate<R> best = requireNonNull(findCheapest(
                    candidate -> candidate.getCostNanos(candidate.isDegraded ? partCpuNanos : cpuNanos, 1)
                            + getScoringPenaltyNanos(candidate, piece),
                    Double.POSITIVE_INFINITY));
            int rowCount = best.isDegraded ? partRowCount : rest.size();
            best.addRows(rest.subList(0, rowCount), best.isDegraded ? partCpuNanos : cpuNanos);
            rest = rest.subList(rowCount, rest.size());
        }
    }

    private long getScoringPenaltyNanos(Candidate<R> candidate, List<R> piece) {
        return candidate.node.canScore(context.nowNanos()) || piece.getLast().isScored() ? 0 : context.slackNanos() / 4;
    }

    private @Nullable Candidate<R> findCheapest(ToDoubleFunction<Candidate<R>> getCostNanos, double maxCostNanos) {
        Candidate<R> best = null;
        double bestCostNanos = maxCostNanos;
        for (Candidate<R> candidate : candidates) {
            double costNanos = getCostNanos.applyAsDouble(candidate);
            if (costNanos < bestCostNanos) {
                best = candidate;
                bestCostNanos = costNanos;
            }
        }
        return best;
    }

    void addFragmentsTo(List<Fragment<R>> fragments) {
        for (Candidate<R> candidate : candidates) {
            if (!candidate.rows.isEmpty()) {
                Operator operator = !joins
                        ? Operator.SCORE
                        : candidate.rows.getLast().isScored() ? Operator.JOIN : Operator.SCORE_JOIN;
                long durationNanos = model.predictLatencyNanos(candidate.node, context)
                        + model.predictRunNanos(
                                candidate.node, candidate.cpuNanos, context.nowNanos(), context.sweep());
                fragments.add(new Fragment<>(
                        operator,
                        candidate.node,
                        candidate.rows,
                        candidate.cpuNanos,
                        durationNanos,
                        getValidForNanos(durationNanos)));
            }
        }
    }

    /** The range widens with each move, because repeated rejections show that no better node exists. */
    private long getValidForNanos(long durationNanos) {
        long spareNanos = Math.max(0, context.slackNanos() - durationNanos);
        long toleranceNanos = Math.max(MIN_TOLERANCE_NANOS, spareNanos / 8) << Math.min(3, context.moveCount());
        return Math.max(1, Math.min(context.slackNanos(), durationNanos + toleranceNanos));
    }
}
