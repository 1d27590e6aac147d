package io.shunt.planner;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Turns the unfinished rows of a query into fragments. It chooses where scoring runs, whether it is fused with the join,
 * and the parallelism of each stage. It changes no state of the cost model, so a plan can be discarded.
 */
public final class Planner {
    /** What a separate score exchange must save, in delay to all queries, to be worth its packets. */
    private static final long EXCHANGE_PRICE_NANOS = MILLISECONDS.toNanos(2);
    /** What scoring a row at its replica must save to be worth decoding the row there. */
    private static final long DECODE_PRICE_NANOS = MICROSECONDS.toNanos(5);

    private static final long MIN_PIECE_NANOS = MILLISECONDS.toNanos(8);
    private static final long MAX_PIECE_NANOS = MILLISECONDS.toNanos(20);

    /** On congested workers, smaller pieces would spend much of the remaining CPU on their packets. */
    private static final double MIN_PIECE_CPU_NANOS = MILLISECONDS.toNanos(2);

    private static final double FULL_PIECE_UTILIZATION = 0.6;
    private static final int MAX_PIECE_ROW_COUNT = 512;

    /** Pieces together may exceed their size by this share of one piece. */
    private static final double PIECE_TOLERANCE = 0.25;
    /** Each fragment costs the coordinator two packets, so a large query gets larger pieces rather than more. */
    private static final int TARGET_PIECE_COUNT = 112;

    private static final long MAX_ENLARGED_PIECE_NANOS = MILLISECONDS.toNanos(40);

    /** The share of the slack that scoring one piece on an intake node may take. */
    private static final double MAX_INTAKE_SLACK_SHARE = 0.2;

    private static final double MAX_MOVED_INTAKE_SLACK_SHARE = 0.05;

    private final Policy policy;
    private final CostModel model;
    private final NodeRanking ranking;
    private @Nullable NodeModel lastJoinNode;

    public Planner(Policy policy, CostModel model, RandomGenerator random) {
        this.policy = policy;
        this.model = model;
        this.ranking = new NodeRanking(policy, model, random);
    }

    public <R extends PlannedRow> Plan<R> plan(List<R> rows, PlanContext context) {
        model.refresh(context.nowNanos(), context.ruleVersion());
        List<R> joinRows = new ArrayList<>(rows.size());
        List<R> unscoredRows = new ArrayList<>(rows.size());
        for (R row : rows) {
            (row.isScored() ? joinRows : unscoredRows).add(row);
        }
        List<Fragment<R>> fragments = new ArrayList<>(2);
        if (!unscoredRows.isEmpty()) {
            assignScoring(unscoredRows, context, fragments, joinRows);
        }
        if (joinRows.isEmpty()
                || context.ruleVersion() == 0
                || model.getJoinPool().getSubset().isEmpty()) {
            return createPlan(fragments, joinRows, context);
        }
        List<List<R>> pieces = splitIntoPieces(joinRows, true, context);
        List<NodeModel> candidates = ranking.drawCandidates(model.getJoinPool(), 2 * pieces.size(), true, context);
        if (lastJoinNode != null
                && lastJoinNode.hasOpenBatch(context.nowNanos())
                && !candidates.contains(lastJoinNode)) {
            candidates.add(lastJoinNode);
        }
        Assignment<R> assignment = new Assignment<>(model, ranking, candidates, true, context);
        pieces.forEach(context.sweep() ? assignment::assignInParts : assignment::assignToCheapest);
        assignment.addFragmentsTo(fragments);
        lastJoinNode = fragments.getLast().node();
        return createPlan(fragments, List.of(), context);
    }

    /** Scores {@code rows} on intake nodes whatever their price, for a query whose join is its bottleneck. */
    public <R extends PlannedRow> Plan<R> planScoring(List<R> rows, PlanContext context) {
        model.refresh(context.nowNanos(), context.ruleVersion());
        List<Fragment<R>> fragments = new ArrayList<>();
        if (model.getIntakePool().getSubset().isEmpty()) {
            return createPlan(fragments, rows, context);
        }
        List<List<R>> pieces = splitIntoPieces(rows, false, context);
        Assignment<R> assignment = createIntakeAssignment(pieces.size(), context);
        pieces.forEach(assignment::assignToCheapest);
        assignment.addFragmentsTo(fragments);
        return createPlan(fragments, List.of(), context);
    }

    /** Moves rows as one fragment to another node of the class of {@code context.replacedNode()}, if there is one. */
    public <R extends PlannedRow> Plan<R> reroute(List<R> rows, boolean joins, PlanContext context) {
        model.refresh(context.nowNanos(), context.ruleVersion());
        NodeModel replacedNode = requireNonNull(context.replacedNode(), "replacedNode is null");
        NodePool pool = model.getPool(replacedNode);
        List<NodeModel> candidates = ranking.drawCandidates(pool, 2, joins, context);
        if (policy.recovery() == Policy.Recovery.REPLAN) {
            Predicate<NodeModel> isSameClass =
                    node -> node.getMachineClass() == replacedNode.getMachineClass() && !node.equals(replacedNode);
            candidates.removeIf(isSameClass.negate());
            if (candidates.size() < 2) {
                candidates = new ArrayList<>(
                        pool.getSubset().stream().filter(isSameClass).toList());
            }
            if (candidates.isEmpty()) {
                candidates = new ArrayList<>(pool.getSubset());
            }
        }
        candidates.add(replacedNode);
        Assignment<R> assignment = new Assignment<>(model, ranking, candidates, joins, context);
        assignment.assignToCheapest(rows.stream()
                .sorted(Comparator.comparing(row -> !row.isScored()))
                .toList());
        List<Fragment<R>> fragments = new ArrayList<>(1);
        assignment.addFragmentsTo(fragments);
        return createPlan(fragments, List.of(), context);
    }

    /**
     * Returns reads on the best {@code count} of {@code replicas}. If {@code mayScore} and intake CPU is the cheaper kind,
     * one of them also scores its rows.
     */
    public <R> List<Fragment<R>> planReads(List<NodeModel> replicas, int count, boolean mayScore, PlanContext context) {
        model.refresh(context.nowNanos(), context.ruleVersion());
        record Ranked(NodeModel node, long rank) {}
        List<NodeModel> chosenNodes = replicas.stream()
                .map(node -> new Ranked(node, ranking.rankReplica(node, context)))
                .sorted(Comparator.comparingLong(Ranked::rank))
                .limit(count)
                .map(Ranked::node)
                .toList();
        long rowCpuNanos = model.getScoreCosts().getMeanCpuNanos();
        double savingNanos = rowCpuNanos
                * (model.getJoinPool().getCongestionPrice()
                        - model.getIntakePool().getCongestionPrice());
        NodeModel scoringNode = null;
        if (mayScore && savingNanos > DECODE_PRICE_NANOS && !chosenNodes.isEmpty()) {
            scoringNode = Collections.min(
                    chosenNodes,
                    Comparator.comparingLong(node -> ranking.rank(node, false, context)
                            + model.predictRunNanos(node, 10 * rowCpuNanos, context.nowNanos(), true)));
        }
        List<Fragment<R>> fragments = new ArrayList<>(count);
        for (NodeModel node : chosenNodes) {
            Operator operator =
                    node.equals(scoringNode) && node.canScore(context.nowNanos()) ? Operator.READ_SCORE : Operator.READ;
            fragments.add(new Fragment<>(
                    operator,
                    node,
                    List.of(),
                    0,
                    node.predictRoundTripNanos(context.nowNanos()),
                    2 * getPieceNanos(context)));
        }
        return fragments;
    }

    /** Assigns each piece to an intake node, or adds it to {@code fusedRows} if scoring it with its join is cheaper. */
    private <R extends PlannedRow> void assignScoring(
            List<R> rows, PlanContext context, List<Fragment<R>> fragments, List<R> fusedRows) {
        NodePool joinPool = model.getJoinPool();
        double fusedPrice = joinPool.getCongestionPrice() / joinPool.getMeanSpeed(context.sweep());
        if (model.estimateCpuNanos(rows, false) * fusedPrice < EXCHANGE_PRICE_NANOS
                || model.getIntakePool().getSubset().isEmpty()) {
            fusedRows.addAll(rows);
            return;
        }
        List<List<R>> pieces = splitIntoPieces(rows, false, context);
        Assignment<R> assignment = createIntakeAssignment(pieces.size(), context);
        double congestionPrice = model.getIntakePool().getCongestionPrice();
        long fusedCpuNanos = 0;
        for (List<R> piece : pieces) {
            long cpuNanos = model.estimateCpuNanos(piece, false);
            double fusedCostNanos = cpuNanos * fusedPrice + fusedCpuNanos / joinPool.getCapacity(context.sweep());
            if (!isTooSlowOnIntake(cpuNanos, context)
                    && assignment.assignIfCheaper(piece, congestionPrice, fusedCostNanos - EXCHANGE_PRICE_NANOS)) {
                continue;
            }
            fusedRows.addAll(piece);
            fusedCpuNanos += cpuNanos;
        }
        assignment.addFragmentsTo(fragments);
    }

    private <R extends PlannedRow> Assignment<R> createIntakeAssignment(int pieceCount, PlanContext context) {
        List<NodeModel> candidates = ranking.drawCandidates(model.getIntakePool(), 2 * pieceCount, false, context);
        context.homeReplicas().stream()
                .filter(node -> !candidates.contains(node))
                .forEach(candidates::add);
        return new Assignment<>(model, ranking, candidates, false, context);
    }

    /** Returns whether a piece needs a faster worker whatever that costs. One that has moved may be costlier than it seems. */
    private boolean isTooSlowOnIntake(long cpuNanos, PlanContext context) {
        double speed = model.getIntakePool().getMeanSpeed(context.sweep());
        return speed < model.getJoinPool().getMeanSpeed(context.sweep())
                && cpuNanos / speed
                        > context.slackNanos()
                                * (context.moveCount() == 0 ? MAX_INTAKE_SLACK_SHARE : MAX_MOVED_INTAKE_SLACK_SHARE);
    }

    /** Splits rows, in order, into pieces that each take a small share of the slack on a typical join node. */
    private <R extends PlannedRow> List<List<R>> splitIntoPieces(List<R> rows, boolean joins, PlanContext context) {
        double speed = model.getJoinPool().getMeanSpeed(context.sweep());
        double shareNanos =
                (double) context.rowCount() * model.getJoinCosts().getMeanCpuNanos() / TARGET_PIECE_COUNT / speed;
        // Behind a long queue a longer piece adds little latency, and saves the CPU time of packets.
        double queueNanos = joins ? model.getJoinPool().getMeanWaitNanos(context.sweep()) / 2.0 : 0;
        double enlargedNanos = Math.min(Math.max(shareNanos, queueNanos), (double)
                Math.min(MAX_ENLARGED_PIECE_NANOS, context.slackNanos() / 6));
        double maxCpuNanos =
                Math.max(MIN_PIECE_CPU_NANOS, Math.max((double) getPieceNanos(context), enlargedNanos) * speed);
        // Equal pieces leave no remainder of a row or two, which would cost as many packets as a whole piece.
        double totalCpuNanos = (double) model.estimateCpuNanos(rows, joins);
        double pieceCpuNanos = totalCpuNanos / Math.max(1, Math.ceil(totalCpuNanos / maxCpuNanos - PIECE_TOLERANCE));
        List<List<R>> pieces = new ArrayList<>(1);
        int startIndex = 0;
        double cpuNanos = 0;
        for (int index = 0; index < rows.size(); index++) {
            long rowCpuNanos = model.estimateCpuNanos(rows.get(index), joins);
            if (index > startIndex
                    && (cpuNanos + rowCpuNanos / 2.0 > pieceCpuNanos || index - startIndex == MAX_PIECE_ROW_COUNT)) {
                pieces.add(rows.subList(startIndex, index));
                startIndex = index;
                cpuNanos = Math.clamp(cpuNanos - pieceCpuNanos, -pieceCpuNanos / 2, pieceCpuNanos / 2);
            }
            cpuNanos += rowCpuNanos;
        }
        pieces.add(startIndex == 0 ? rows : rows.subList(startIndex, rows.size()));
        return pieces;
    }

    /** Idle workers can spare the packets of short pieces, which finish sooner and reveal a straggler sooner. */
    private long getPieceNanos(PlanContext context) {
        double idleLimitNanos = model.getJoinPool().getUtilization() / FULL_PIECE_UTILIZATION * MAX_PIECE_NANOS;
        return Math.clamp(Math.min(context.slackNanos() / 20, (long) idleLimitNanos), MIN_PIECE_NANOS, MAX_PIECE_NANOS);
    }

    /** Predicts the time from when {@code rows} are scored until they are joined. */
    public long predictDownstreamNanos(List<? extends PlannedRow> rows, PlanContext context) {
        long cpuNanos = model.estimateCpuNanos(rows, true) - model.estimateCpuNanos(rows, false);
        long serialNanos = (long) (cpuNanos / model.getJoinPool().getMeanSpeed(context.sweep()));
        return model.predictJoinNanos(cpuNanos, context) + Math.min(serialNanos, getPieceNanos(context));
    }

    private <R extends PlannedRow> Plan<R> createPlan(
            List<Fragment<R>> fragments, List<R> deferredRows, PlanContext context) {
        long durationNanos = deferredRows.isEmpty()
                ? 0
                : model.predictJoinNanos(model.estimateCpuNanos(deferredRows, true), context);
        for (Fragment<R> fragment : fragments) {
            long downstreamNanos = fragment.operator().joins() ? 0 : predictDownstreamNanos(fragment.rows(), context);
            durationNanos = Math.max(durationNanos, fragment.durationNanos() + downstreamNanos);
        }
        return new Plan<>(fragments, deferredRows, durationNanos);
    }
}
