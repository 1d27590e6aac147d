package io.shunt.query.cost;

import org.jspecify.annotations.Nullable;

/** Orders the sampled workers that could take a batch. */
@FunctionalInterface
public interface NodeRanking {
    /** The earliest predicted finish, outside the rack from which rows move, since racks fail together. */
    NodeRanking EARLIEST_FINISH = (node, finishNanos, previousNode) -> previousNode != null
                    && previousNode.getMember().getRack() == node.getMember().getRack()
            ? 2 * finishNanos
            : finishNanos;

    /** Returns a rank, of which the lowest wins. Infinity excludes the node. */
    double computeRank(NodeModel node, double finishNanos, @Nullable NodeModel previousNode);
}
