package io.shunt.planner;

import java.util.List;

/**
 * An immutable part of a physical plan: some rows, and the stages that one node runs on them.
 *
 * @param rows scored rows first
 * @param durationNanos the predicted time from dispatch to the last output
 * @param validForNanos the bound of the validity range: if the node predicts a later finish, another plan is cheaper
 */
public record Fragment<R>(
        Operator operator, NodeModel node, List<R> rows, long cpuNanos, long durationNanos, long validForNanos) {}
