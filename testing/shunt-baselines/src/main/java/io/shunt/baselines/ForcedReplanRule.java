package io.shunt.baselines;

import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.PlanNode;
import io.shunt.query.replan.ReplanRule;
import io.shunt.query.replan.TaskStatus;
import io.shunt.query.replan.Trigger;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Replaces healthy tasks, so that tests can check that a replan changes no result. */
final class ForcedReplanRule implements ReplanRule {
    private final Checkpoint checkpoint;

    /** The checkpoint that the replaced tasks would reach. */
    enum Checkpoint {
        INPUT,
        SCORED,
        JOINED;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    ForcedReplanRule(Checkpoint checkpoint) {
        this.checkpoint = checkpoint;
    }

    @Override
    public @Nullable Decision apply(TaskStatus task, long nowNanos) {
        Fragment fragment = task.getFragment();
        boolean reachesCheckpoint = switch (checkpoint) {
            case INPUT -> !(fragment.operators().getFirst().findSource() instanceof PlanNode.Score);
            case SCORED -> fragment.getScorerCount() > 0;
            case JOINED -> fragment.hasJoin();
        };
        return reachesCheckpoint && !task.isReplacement()
                ? new Decision.Replace(Trigger.TIME, "forced at checkpoint " + checkpoint.getLabel())
                : null;
    }
}
