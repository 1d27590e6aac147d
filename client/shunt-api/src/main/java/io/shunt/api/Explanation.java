package io.shunt.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a query ran. Times are milliseconds since the coordinator received it.
 *
 * @param pinnedMs when the rule version was known; negative if it never was
 * @param revisions the initial plan, then each rewrite
 * @param plans the physical plans of a screen, or those of each part of a sweep
 */
public record Explanation(
        String coordinator,
        String logicalPlan,
        double deadlineMs,
        double pinnedMs,
        double elapsedMs,
        List<Revision> revisions,
        List<Attempt> attempts,
        Reuse reuse,
        List<PhysicalPlan> plans) {

    /**
     * How the rows of a screen, or of one part of a sweep, ran from {@code atMs} on.
     *
     * @param revision the index of the revision that installed it, or of the last one before it if costing kept the previous choices
     * @param fragments each with its operators and its site
     * @param endedBy the observation after which the remaining rows were costed again, or empty
     */
    public record PhysicalPlan(
            String coordinator,
            double atMs,
            int revision,
            List<String> fragments,
            Cost cost,
            List<Choice> choices,
            String endedBy) {}

    /**
     * One decision of a plan. It was costed with {@code statistic} at {@code estimate}, and holds from {@code validFrom} to
     * {@code validTo}.
     *
     * @param statistic {@code needed_share}, {@code filter_selectivity}, {@code cache_hit_share} or {@code join_utilization}
     */
    public record Choice(
            String subject,
            Alternative chosen,
            List<Alternative> rejected,
            String statistic,
            double estimate,
            double validFrom,
            double validTo) {}

    /** {@code cost} is null if the alternative could not run. */
    public record Alternative(String name, @Nullable Cost cost) {}

    /**
     * The estimated cost of one row, with times in microseconds.
     *
     * @param totalUs what the optimizer minimizes: the delay of this query, plus the delay that it adds to others
     */
    public record Cost(double cpuUs, double waitUs, double bytes, double totalUs) {}

    /**
     * The rows of a sweep for which it used the work of other queries. A screen computes all of its rows.
     *
     * @param cachedRowCount rows whose verdicts were in the cache
     * @param rebasedRowCount rows whose cached verdicts were updated with the changed rules, or hold for the scores of new scorers
     * @param sharedRowCount rows that another query was computing
     * @param scoreHitCount rows that were joined for this query, with the scores of another
     */
    public record Reuse(int cachedRowCount, int rebasedRowCount, int sharedRowCount, int scoreHitCount) {
        public static final Reuse NONE = new Reuse(0, 0, 0, 0);
    }

    /**
     * One change to the physical plan, or to the node of a fragment.
     *
     * @param trigger {@code initial}, {@code time}, {@code cardinality}, {@code load}, {@code health}, {@code rejection} or {@code version}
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
