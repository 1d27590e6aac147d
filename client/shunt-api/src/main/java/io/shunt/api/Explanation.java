package io.shunt.api;

import java.util.List;

/**
 * How a query ran. Times are milliseconds since the coordinator received it.
 *
 * @param pinnedMs when the rule version was known; negative if it never was
 * @param revisions the initial plan, then each rewrite
 */
public record Explanation(
        String coordinator,
        String logicalPlan,
        double deadlineMs,
        double pinnedMs,
        double elapsedMs,
        List<Revision> revisions,
        List<Attempt> attempts,
        Reuse reuse) {

    /**
     * The rows of a sweep for which it used the work of other queries. A screen computes all of its rows.
     *
     * @param cachedRowCount rows whose verdicts were in the cache
     * @param rebasedRowCount rows whose cached verdicts were updated with the changed rules
     * @param sharedRowCount rows that another query was computing
     * @param scoreHitCount rows that were joined for this query, with the scores of another
     */
    public record Reuse(int cachedRowCount, int rebasedRowCount, int sharedRowCount, int scoreHitCount) {
        public static final Reuse NONE = new Reuse(0, 0, 0, 0);
    }

    /**
     * One version of the physical plan.
     *
     * @param trigger {@code initial}, {@code time}, {@code cardinality}, {@code health}, {@code rejection} or {@code version}
     * @param keptRowCount rows whose committed output the rewrite kept
     */
    public record Revision(
            int index,
            double atMs,
            String trigger,
            String reason,
            List<String> rewrites,
            List<Integer> replacedAttempts,
            int keptRowCount) {}

    /**
     * One fragment of the plan on one node.
     *
     * @param revision the index of the revision that added the fragment
     * @param operator {@code read}, {@code read_score}, {@code score}, {@code join}, {@code score_join} or {@code exchange}
     * @param committedRowCount rows for which this attempt's output arrived first
     * @param firstReplyMs negative if the node never replied
     * @param outcome {@code completed}, {@code superseded}, {@code rejected: REASON} or {@code unfinished}
     */
    public record Attempt(
            int id,
            int revision,
            String operator,
            String node,
            int rowCount,
            int committedRowCount,
            double startMs,
            double firstReplyMs,
            double endMs,
            double estimatedMs,
            double estimatedCpuMs,
            double actualCpuMs,
            String outcome) {}
}
