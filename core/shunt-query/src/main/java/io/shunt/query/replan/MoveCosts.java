package io.shunt.query.replan;

import io.shunt.query.cost.CostModel;

/**
 * The costs of the two alternatives for a running task, in the optimizer's unit: the query's own delay, weighted by its urgency, plus
 * the delay that further worker time adds to other queries. See journal/decisions/move-costs.md.
 */
record MoveCosts(double stayNanos, double moveNanos) {
    /** Latencies have a heavy tail, so a late task is expected to take as long again. A copy runs on a typical node. */
    static MoveCosts ofLateTask(TaskStatus task, long nowNanos) {
        long slackNanos = task.getSlackNanos(nowNanos);
        return new MoveCosts(
                CostModel.weighDelay((double) task.getElapsedNanos(nowNanos), slackNanos),
                CostModel.weighDelay((double) task.getMeanCopyNanos(), slackNanos) + task.estimateCopyPriceNanos());
    }

    /**
     * A silence is expected to last as long again. A copy duplicates work only if the node is still computing, and only a scorer's
     * long call can keep it from answering meanwhile, by using up its CPU quota. That price is at most {@code maxPriceNanos}.
     */
    static MoveCosts ofSilentBatch(TaskStatus task, long maxPriceNanos, long nowNanos) {
        double scoringShare = task.getLongCallWorkNanos() / Math.max(1, task.getWorkNanos());
        return new MoveCosts(
                (double) task.getNode().getFailedNanos(nowNanos),
                Math.min(scoringShare * task.estimateCopyPriceNanos(), (double) maxPriceNanos));
    }

    boolean isMovingCheaper() {
        return moveNanos < stayNanos;
    }

    String describe() {
        return "staying costs %d ms, and moving %d ms"
                .formatted(Math.round(stayNanos / 1e6), Math.round(moveNanos / 1e6));
    }
}
