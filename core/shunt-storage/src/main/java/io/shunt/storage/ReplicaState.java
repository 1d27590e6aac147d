package io.shunt.storage;

/**
 * The state of a {@link GroupReplica}. It acknowledges writes from {@link #JOINING} on, while it is a member and its
 * incarnation is registered in the group's epoch.
 *
 * <pre>
 * OPENING                         -> OUTDATED, DISCOVERING, JOINING or RECOVERING when the store has read its state
 * DISCOVERING                     -> JOINING or RECOVERING when enough peers have answered
 * JOINING                         -> RECOVERING when the copy is complete
 * RECOVERING                      -> SERVING or SERVING_FROM_MEMORY when enough peers are merged
 * SERVING_FROM_MEMORY             -> SERVING when the disk has taken the rows
 * any of the last four            -> JOINING or RECOVERING when it finds that it has lost rows, or is added again
 * any                             -> RETIRED
 * </pre>
 */
enum ReplicaState {
    OPENING,
    /** The disk has served a later configuration than the catalog's, whose quorums would miss confirmed rows. */
    OUTDATED,
    /** The disk has no state of the group, and asks whether the peers remember an incarnation. */
    DISCOVERING,
    /** A new member copies the rows of earlier epochs. It may answer reads of the seconds that it has copied. */
    JOINING,
    /** It merges from its peers the rows that an earlier incarnation may have acknowledged. */
    RECOVERING,
    /** It answers reads with recovered rows that a full disk has not taken. Its digests omit those, so peers distrust it. */
    SERVING_FROM_MEMORY,
    /** A member answers reads. A leaving source only answers its peers. */
    SERVING,
    /** The node is neither a member nor a source. */
    RETIRED;

    boolean isServing() {
        return this == SERVING || this == SERVING_FROM_MEMORY;
    }

    boolean exchangesMessages() {
        return this != OPENING && this != OUTDATED && this != RETIRED;
    }
}
