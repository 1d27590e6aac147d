package io.shunt.query.cost;

import io.shunt.protocol.ScorerSet;
import io.shunt.query.plan.Choice;
import io.shunt.query.plan.Cost;
import io.shunt.query.plan.PhysicalPlan;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.PlanShape;
import io.shunt.query.plan.Site;
import io.shunt.query.plan.Statistic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cheapest {@link PhysicalPlan} for the remaining rows of a query. A plan is a chain, so there is no search: each
 * choice has two alternatives, and they are decided in turn. See journal/decisions/physical-plan.md.
 */
public final class Optimizer {
    /** A running query switches only to an alternative that saves this share of its cost, so noise causes no revision. */
    private static final double MIN_SAVING_SHARE = 0.03;

    /** Finds the end of a validity range to within 1/256. */
    private static final int BISECTION_STEP_COUNT = 8;

    private static final List<Site> POOLS = List.of(Site.JOIN_POOL, Site.INTAKE_POOL);

    private final CostModel model;
    private final ScorerOrder order;

    /** One alternative of a choice, and how to estimate its cost. */
    private record Candidate(String name, PlanShape shape, Function<ShapeEstimator, Cost> costFunction) {
        static Candidate of(String name, PlanShape shape) {
            return new Candidate(name, shape, estimator -> estimator.estimateCost(shape));
        }

        Candidate toInfeasible() {
            return new Candidate(name, shape, _ -> Cost.INFEASIBLE);
        }

        double estimateTotalNanos(ShapeEstimator estimator) {
            return costFunction.apply(estimator).totalNanos();
        }
    }

    public Optimizer(CostModel model, ScorerOrder order) {
        this.model = model;
        this.order = order;
    }

    /** {@code currentShape} is null for a query that has not started. Otherwise it stays unless another saves enough. */
    public PhysicalPlan optimize(Plan plan, QueryStatistics query, @Nullable PlanShape currentShape, long nowNanos) {
        model.setScorers(plan.getSnapshot());
        var search = new Search(plan, query, currentShape, nowNanos);
        ScorerSet onDemandScorers = plan.getSnapshot().onDemandScorers();
        ScorerSet forcedScorers = findForcedScorers(plan, search.shape);
        onDemandScorers.indexes().forEach(scorerIndex -> search.chooseOrder(scorerIndex, forcedScorers));
        if (!search.shape.scorersBeforeJoin().isEmpty()) {
            search.chooseScoreSite();
            if (query.allowsScoringAtReplica()) {
                search.chooseScoringAtReplica();
            }
        }
        if (!search.shape.scorersBeforeJoin().containsAll(onDemandScorers)) {
            search.chooseDemandSite();
        }
        if (query.findDeltaFilter() != null) {
            search.chooseFilterSite();
        }
        return search.buildPlan();
    }

    /** Returns whether the {@link ScorerOrder} demands another order than that of {@code plan}. */
    public boolean violatesOrder(PhysicalPlan plan) {
        ScorerSet forcedScorers = findForcedScorers(plan.logicalPlan(), plan.shape());
        return forcedScorers != null
                && !forcedScorers.equals(plan.shape()
                        .scorersBeforeJoin()
                        .minus(plan.logicalPlan().getAlwaysScorers()));
    }

    private @Nullable ScorerSet findForcedScorers(Plan plan, PlanShape shape) {
        if (plan.defersOnDemandScorers()) {
            return ScorerSet.NONE;
        }
        ScorerSet onDemandScorers = plan.getSnapshot().onDemandScorers();
        return order.findForcedScorers(
                onDemandScorers, shape.scorersBeforeJoin().intersect(onDemandScorers));
    }

    /** The choices so far. Each method replaces one component of {@link #shape}. */
    private final class Search {
        private final Plan plan;
        private final QueryStatistics query;
        private final ShapeEstimator estimator;
        private final @Nullable PlanShape currentShape;
        private final long nowNanos;
        private final List<Choice> choices = new ArrayList<>();
        private PlanShape shape;

        Search(Plan plan, QueryStatistics query, @Nullable PlanShape currentShape, long nowNanos) {
            this.plan = plan;
            this.query = query;
            this.currentShape = currentShape;
            this.nowNanos = nowNanos;
            estimator = new ShapeEstimator(model, plan.getSnapshot(), query, nowNanos);
            // Replicas score only their first pages, so that decision has no effect on a running query.
            shape = currentShape == null
                    ? PlanShape.createDefault(plan.getSnapshot())
                    : currentShape.withScoringAtReplica(false);
        }

        void chooseOrder(int scorerIndex, @Nullable ScorerSet forcedScorers) {
            ScorerSet scorer = ScorerSet.of(scorerIndex);
            Candidate joinFirst =
                    createOrderCandidate("join_first", shape.scorersBeforeJoin().minus(scorer));
            Candidate scoreFirst = createOrderCandidate(
                    "score_first", shape.scorersBeforeJoin().plus(scorer));
            if (forcedScorers != null && forcedScorers.contains(scorerIndex)) {
                joinFirst = joinFirst.toInfeasible();
            } else if (forcedScorers != null || model.getScorer(scorerIndex).hasUnneededFailure(nowNanos)) {
                scoreFirst = scoreFirst.toInfeasible();
            }
            String subject =
                    "order of Score(" + plan.getSnapshot().scorerNames().get(scorerIndex) + ")";
            choose(subject, Statistic.ofNeededShare(scorerIndex), joinFirst, scoreFirst);
        }

        /** An order is costed on the pools that suit it, which are chosen afterwards. */
        private Candidate createOrderCandidate(String name, ScorerSet scorersBeforeJoin) {
            PlanShape ordered = shape.withScorersBeforeJoin(scorersBeforeJoin);
            PlanShape placed = POOLS.stream()
                    .flatMap(scoreSite -> POOLS.stream().map(ordered.withScoreSite(scoreSite)::withDemandSite))
                    .min(Comparator.comparingDouble(
                            other -> estimator.estimateCost(other).totalNanos()))
                    .orElseThrow();
            return new Candidate(name, ordered, variant -> variant.estimateCost(placed));
        }

        void chooseScoreSite() {
            choosePool("pool of scoring before the join", shape::withScoreSite);
        }

        void chooseDemandSite() {
            choosePool("pool of scoring after the join", shape::withDemandSite);
        }

        private void choosePool(String subject, Function<Site, PlanShape> shapeOnSite) {
            choose(
                    subject,
                    Statistic.JOIN_UTILIZATION,
                    Candidate.of(Site.JOIN_POOL.getLabel(), shapeOnSite.apply(Site.JOIN_POOL)),
                    Candidate.of(Site.INTAKE_POOL.getLabel(), shapeOnSite.apply(Site.INTAKE_POOL)));
        }

        void chooseScoringAtReplica() {
            choose(
                    "site of the first scores",
                    query.usesCache() ? Statistic.CACHE_HIT_SHARE : Statistic.JOIN_UTILIZATION,
                    Candidate.of(Site.REPLICA.getLabel(), shape.withScoringAtReplica(true)),
                    Candidate.of(shape.scoreSite().getLabel(), shape.withScoringAtReplica(false)));
        }

        void chooseFilterSite() {
            choose(
                    "site of the delta filter",
                    Statistic.FILTER_SELECTIVITY,
                    createFilterCandidate(Site.REPLICA),
                    createFilterCandidate(Site.COORDINATOR));
        }

        private Candidate createFilterCandidate(Site site) {
            PlanShape filtered = shape.withFilterSite(site);
            return new Candidate(site.getLabel(), filtered, variant -> variant.estimateFilterCost(filtered));
        }

        /** Takes the cheaper candidate, or {@code first} at equal costs. */
        private void choose(String subject, Statistic statistic, Candidate first, Candidate second) {
            boolean takesFirst = weighCost(first) <= weighCost(second);
            Candidate chosen = takesFirst ? first : second;
            Candidate rejected = takesFirst ? second : first;
            DoublePredicate isValid = value -> {
                ShapeEstimator variant = estimator.withEstimate(statistic, value);
                return (1 - MIN_SAVING_SHARE) * chosen.estimateTotalNanos(variant)
                        <= rejected.estimateTotalNanos(variant);
            };
            double estimate = estimator.getEstimate(statistic);
            choices.add(new Choice(
                    subject,
                    new Choice.Alternative(chosen.name(), chosen.costFunction().apply(estimator)),
                    new Choice.Alternative(
                            rejected.name(), rejected.costFunction().apply(estimator)),
                    new Choice.ValidityRange(
                            statistic, estimate, findBound(isValid, estimate, 0), findBound(isValid, estimate, 1))));
            shape = chosen.shape();
        }

        private double weighCost(Candidate candidate) {
            boolean stays = currentShape != null && candidate.shape().equals(shape);
            return (stays ? 1 - MIN_SAVING_SHARE : 1) * candidate.estimateTotalNanos(estimator);
        }

        PhysicalPlan buildPlan() {
            return new PhysicalPlan(
                    plan,
                    shape,
                    List.copyOf(estimator.listFragments(shape, ScorerSet.NONE)),
                    query.usesCache(),
                    estimator.estimateCost(shape),
                    List.copyOf(choices));
        }
    }

    /** Returns where the values from {@code validValue} to {@code limit} cease to be valid, if that happens at most once. */
    private static double findBound(DoublePredicate isValid, double validValue, double limit) {
        if (isValid.test(limit)) {
            return limit;
        }
        double valid = validValue;
        double invalid = limit;
        for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
            double middle = (valid + invalid) / 2;
            if (isValid.test(middle)) {
                valid = middle;
            } else {
                invalid = middle;
            }
        }
        // With the valid bound, an observation between the two would cause a search that changes nothing.
        return invalid == limit ? valid : invalid;
    }
}
