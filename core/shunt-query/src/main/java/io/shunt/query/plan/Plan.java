package io.shunt.query.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A validated tree of operators. Immutable, so queries can share one. */
public final class Plan {
    private final Snapshot snapshot;
    private final PlanNode.Aggregate root;
    /** From the leaf to the root. */
    private final List<PlanNode> operators = new ArrayList<>();

    private final List<Stage> stages;

    /** Throws {@link IllegalStateException} if {@link PlanValidator} rejects the tree. */
    public Plan(PlanNode.Aggregate root, Snapshot snapshot) {
        this.root = root;
        this.snapshot = snapshot;
        for (PlanNode node = root; node != null; node = node.findSource()) {
            operators.addFirst(node);
        }
        PlanValidator.validate(operators, snapshot);
        List<Stage> foundStages = new ArrayList<>();
        for (PlanNode node : operators) {
            if (node instanceof PlanNode.Score || node instanceof PlanNode.RuleJoin) {
                foundStages.add(new Stage(foundStages.size(), node));
            }
        }
        stages = List.copyOf(foundStages);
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

    public List<Stage> getStages() {
        return stages;
    }

    /** Returns the fragment that runs the stages from {@code fromIndex} to {@code toIndex}, exclusive, on shipped rows. */
    public Fragment createFragment(int fromIndex, int toIndex) {
        int offset = operators.size() - 1 - stages.size();
        return new Fragment(operators.subList(offset + fromIndex, offset + toIndex));
    }

    /** Returns the fragment in which a replica reads and filters its rows, and runs the first {@code stageCount} stages. */
    public Fragment createReadFragment(int stageCount) {
        return new Fragment(operators.subList(0, operators.size() - 1 - stages.size() + stageCount));
    }

    @Override
    public String toString() {
        return operators.stream().map(PlanNode::describe).collect(Collectors.joining(" -> "));
    }
}
