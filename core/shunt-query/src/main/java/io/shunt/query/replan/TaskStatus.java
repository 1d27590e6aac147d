package io.shunt.query.replan;

import io.shunt.query.cost.Lane;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.plan.Fragment;
import io.shunt.query.plan.PlanNode;

/** What a {@link ReplanRule} sees of a read, a batch of rows or a part of a sweep on another node. */
public interface TaskStatus {
    enum State {
        RUNNING,
        /** The node answered a later probe without listing the task, or its connection closed. */
        LOST,
        REJECTED,
        /** The node reached the task's time limit, and returned the rows that it had finished. */
        RETURNED,
        COMPLETED,
        CANCELLED
    }

    State getState();

    Fragment getFragment();

    /** Returns whether the task is a part of a sweep, on a coordinator. */
    default boolean isPart() {
        return getFragment().operators().getFirst() instanceof PlanNode.Exchange;
    }

    Lane getLane();

    NodeModel getNode();

    /** Returns whether the task has taken over the work of another. */
    boolean isReplacement();

    /** Returns whether another task has taken over this one's work. */
    boolean isReplaced();

    /** Returns the time since the task was sent. */
    long getElapsedNanos(long nowNanos);

    /** Returns the time until the earliest deadline among the task's queries. */
    long getSlackNanos(long nowNanos);

    /** Returns the estimated CPU time of the rows that a copy of the task would score and join, which is 0 for a read. */
    double getWorkNanos();

    /** Returns the part of {@link #getWorkNanos} that is scoring, or 0 if a row's scores cost less than an exchange. */
    double getLongCallWorkNanos();

    /** Returns the delay that a copy of the task would add to other queries, which is its worker time at the price of its pool. */
    double estimateCopyPriceNanos();

    /** Returns the delay that one unit of worker time adds to other queries in the task's pool. */
    double getPoolPrice();

    /** Returns whether a copy may finish before this task if it is late, and has a known latency and price. */
    default boolean canBeRaced() {
        return true;
    }

    /** Returns the expected latency of a copy on a typical node of the task's pool. */
    long getMeanCopyNanos();

    /** Returns the latency that such a copy seldom exceeds. It is below {@link #getUsualLatencyNanos} if the task's node is slow. */
    long getUsualCopyNanos();

    /** Returns whether the task has taken longer than such tasks do on healthy nodes. */
    default boolean isOverdue(long nowNanos) {
        return getElapsedNanos(nowNanos) > getUsualLatencyNanos();
    }

    /** Returns the latency that such a task seldom exceeds on a healthy node. */
    long getUsualLatencyNanos();

    /** Returns whether the node has not mentioned the task for longer than such tasks take on healthy nodes. */
    boolean isQuiet(long nowNanos);

    /** Returns whether the node's answer to a probe has taken over two round trips, although it may not count as silent yet. */
    boolean isProbeLate(long nowNanos);

    /** Returns whether the task had more rows than its node could score, or rows that cost far more than estimated. */
    boolean exceededEstimate();
}
