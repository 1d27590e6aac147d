package io.shunt.query.replan;

import java.util.List;

/** Applies the rules to a task. Every move of a read, a batch or a part passes through it. */
public final class Reoptimizer {
    private final List<ReplanRule> rules;

    /** A task on which a decision can be carried out. */
    public interface Target extends TaskStatus {
        void probeNode(long nowNanos);

        /** Hands exactly the task's unfinished work back to its queries, which plan it again. */
        void replace(Trigger trigger, String reason, long nowNanos);
    }

    /** The first of {@code rules} that replaces a task names the trigger. */
    public Reoptimizer(List<ReplanRule> rules) {
        this.rules = List.copyOf(rules);
    }

    public void review(Target task, long nowNanos) {
        for (int index = 0; index < rules.size(); index++) {
            ReplanRule rule = rules.get(index);
            if (task.isReplaced() && !rule.appliesToReplacedTasks()) {
                continue;
            }
            switch (rule.apply(task, nowNanos)) {
                case null -> {}
                case ReplanRule.Decision.Probe _ -> task.probeNode(nowNanos);
                case ReplanRule.Decision.Replace(Trigger trigger, String reason) -> {
                    task.replace(trigger, reason, nowNanos);
                    return;
                }
            }
        }
    }

    public void onCompleted(TaskStatus task, long nowNanos) {
        rules.forEach(rule -> rule.onCompleted(task, nowNanos));
    }
}
