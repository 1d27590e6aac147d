package io.shunt.planner;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a query when some of its rows are planned.
 *
 * @param slackNanos the time until the deadline
 * @param ruleVersion 0 until the version is pinned
 * @param homeReplicas intake nodes that receive the rows anyway
 * @param replacedNode the node from which the rows move, if they do
 * @param moveCount how often the rows have moved
 * @param rowCount the rows of the whole query that are known so far
 */
public record PlanContext(
        long nowNanos,
        long slackNanos,
        boolean sweep,
        long ruleVersion,
        List<NodeModel> homeReplicas,
        @Nullable NodeModel replacedNode,
        int moveCount,
        int rowCount) {}
