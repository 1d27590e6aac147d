package io.shunt.query.plan;

import io.shunt.protocol.ScorerSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A logical plan: a validated tree of operators, which a {@link PhysicalPlan} orders and places. Immutable, so queries can share one. */
public final class Plan {
    private final Snapshot snapshot;
    private final PlanNode.Aggregate root;
    /** From the leaf to the root. */
    private final List<PlanNode> operators = new ArrayList<>();

    private final ScorerSet alwaysScorers;

    /** Throws {@link IllegalStateException} if {@link PlanValidator} rejects the tree. */
    public Plan(PlanNode.Aggregate root, Snapshot snapshot) {
        this.root = root;
        this.snapshot = snapshot;
        for (PlanNode node = root; node != null; node = node.findSource()) {
            operators.addFirst(node);
        }
        PlanValidator.validate(operators, snapshot);
        alwaysScorers = snapshot.computeAlwaysScorers();
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    public PlanNode.Aggregate getRoot() {
        return root;
    }

    public PlanNode getLeaf() {
        return operators.getFirst();
    }

    public ScorerSet getAlwaysScorers() {
        return alwaysScorers;
    }

    /** Returns whether the rows come in pages from replicas. A screen has none, and a recall reads slices. */
    public boolean canScoreAtReplica() {
        return getLeaf() instanceof PlanNode.QuorumScan && !(operators.get(1) instanceof PlanNode.DeltaFilter);
    }

    /**
     * Returns whether rows are first joined without any {@code on_demand} score. A recall knows which of those its result needs only
     * after its last join.
     */
    public boolean defersOnDemandScorers() {
        return !snapshot.onDemandScorers().isEmpty() && operators.get(1) instanceof PlanNode.DeltaFilter;
    }

    /** Returns the fragment that runs {@code scorers} on shipped rows, and then the join if {@code joins}. */
    public Fragment createFragment(ScorerSet scorers, boolean joins) {
        List<PlanNode> selected = new ArrayList<>(scorers.size() + 1);
        addScoreOperators(scorers, selected);
        if (joins) {
            selected.add(root.source());
        }
        return new Fragment(selected, scorers);
    }

    /** Returns the fragment in which a replica reads and filters its rows, and runs {@code scorers} on them. */
    public Fragment createReadFragment(ScorerSet scorers) {
        List<PlanNode> selected = new ArrayList<>(operators.subList(0, getFirstScoreIndex()));
        addScoreOperators(scorers, selected);
        return new Fragment(selected, scorers);
    }

    private void addScoreOperators(ScorerSet scorers, List<PlanNode> target) {
        for (int position = 0; position < scorers.size(); position++) {
            target.add(operators.get(getFirstScoreIndex() + scorers.get(position)));
        }
    }

    /** The scorers precede the join and the aggregate. */
    private int getFirstScoreIndex() {
        return operators.size() - 2 - snapshot.scorerNames().size();
    }

    @Override
    public String toString() {
        return operators.stream().map(PlanNode::describe).collect(Collectors.joining(" -> "));
    }
}
