package io.shunt.query.execution.trace;

import io.shunt.protocol.wire.QueryTrace;

/** Merges the traces of a sweep's parts into that of its root. */
public final class Traces {
    private Traces() {}

    /** Appends the revisions and attempts of a part that started {@code startMs} into {@code trace}. */
    public static void appendPart(QueryTrace.Builder trace, QueryTrace part, double startMs) {
        int attemptOffset = trace.getAttemptsCount();
        int revisionOffset = trace.getRevisionsCount() - 1;
        if (trace.getLogicalPlan().startsWith("Exchange")) {
            trace.setLogicalPlan(part.getLogicalPlan() + " -> " + trace.getLogicalPlan());
        }
        QueryTrace.Reuse.Builder reuse = trace.getReuseBuilder();
        reuse.setCachedRowCount(reuse.getCachedRowCount() + part.getReuse().getCachedRowCount())
                .setRebasedRowCount(reuse.getRebasedRowCount() + part.getReuse().getRebasedRowCount())
                .setSharedRowCount(reuse.getSharedRowCount() + part.getReuse().getSharedRowCount())
                .setScoreHitCount(reuse.getScoreHitCount() + part.getReuse().getScoreHitCount());
        trace.getRevisionsBuilder(0).addAllRewrites(part.getRevisions(0).getRewritesList());
        for (QueryTrace.Revision revision : part.getRevisionsList().subList(1, part.getRevisionsCount())) {
            trace.addRevisions(revision.toBuilder()
                    .setAtMs(addMillis(startMs, revision.getAtMs()))
                    .clearReplacedAttempts()
                    .addAllReplacedAttempts(revision.getReplacedAttemptsList().stream()
                            .map(id -> id + attemptOffset)
                            .toList()));
        }
        for (QueryTrace.Plan plan : part.getPlansList()) {
            trace.addPlans(plan.toBuilder()
                    .setAtMs(addMillis(startMs, plan.getAtMs()))
                    .setRevision(plan.getRevision() == 0 ? 0 : plan.getRevision() + revisionOffset));
        }
        for (QueryTrace.Attempt attempt : part.getAttemptsList()) {
            trace.addAttempts(attempt.toBuilder()
                    .setId(attempt.getId() + attemptOffset)
                    .setRevision(attempt.getRevision() == 0 ? 0 : attempt.getRevision() + revisionOffset)
                    .setStartMs(addMillis(startMs, attempt.getStartMs()))
                    .setFirstReplyMs(
                            attempt.getFirstReplyMs() == -1 ? -1 : addMillis(startMs, attempt.getFirstReplyMs()))
                    .setEndMs(addMillis(startMs, attempt.getEndMs())));
        }
    }

    /** What a part did before this root attached to it counts as done at time 0. */
    private static double addMillis(double startMs, double offsetMs) {
        return PlanHistory.toMillis((long) (Math.max(0, startMs + offsetMs) * 1e6));
    }
}
