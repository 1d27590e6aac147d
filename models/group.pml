/*
 * Changes of a replica group's members (GroupChanges, GroupReplica, GroupCopy, Recovery and QuorumWriter), for one row.
 * The group has up to three configurations, whose index is their epoch. The second change may supersede the first. Sets of
 * nodes are bit masks. Nodes, the writer and the reader learn the catalog's configuration at any time, or never.
 *
 * Faults: one node restarts, perhaps on an old or empty disk that nobody notices. With PURGES, any node may purge the row.
 * With FORCED_RECOVERY, the catalog may return to epoch 0 before the row is written; it refuses sweeps of earlier rows.
 * With FAILED_SOURCES, a change may be completed without the reports of some sources, which multiplies the states.
 *
 * Safety (P8): no read quorum lacks a row that was confirmed before the reader's pin, and some disk has that row.
 *
 * Scenarios, as N,W,R: 4,3,2 replaces D and then C (default), replaces D and restores it (RESTORE), or replaces both at
 * once (REPLACE_TWO); 3,2,2 replaces a member (SMALL); 2,2,1 grows to 4,3,2 (GROW); 6,4,3 shrinks to 4,3,2 (SHRINK).
 *
 * Variants that must fail:
 *   EARLY_READ            a joining member answers before its copy has ended
 *   ONE_SOURCE            the copy reads one source fewer
 *   NO_FENCE              a source need not know the new epoch
 *   NO_START_PIN          a restarted node may use an earlier configuration, if its disk has lost the later one
 *   MIXED_EPOCHS          the writer keeps its acknowledgements when it learns a new epoch
 *   UNPINNED_READ         the reader may use an earlier configuration, and relies on the members to refuse it
 *   RETIRED_READ          a removed member answers
 *   JOINING_SOURCE        a joining member counts as a source
 *   NO_COPY_ON_RETURN     a removed member that is added again keeps answering
 *   UNRECOVERED_SOURCE    a restarted member is a source before it has recovered
 *   NEW_PEERS_ONLY        during a change, a restarted member recovers only from the new configuration
 *   KEEP_MERGES           a recovery counts merges from before the change was complete under the new quorums alone
 *   NO_INCARNATIONS       an acknowledgement still counts after its sender has recovered without the row
 *   NO_WATERMARK          the copy ignores that a source has purged the row
 *   EARLY_DELETE          a removed member deletes the row before the change is complete
 *   SMALL_READ_QUORUM     the new read quorum applies before the change is complete
 *   EARLY_COMPLETION      the change is complete without the reports of a write quorum
 *   EXTRA_SOURCE          with FAILED_SOURCES, the completion counts one more of the sources that have not reported
 *   NO_LATE_MERGE         a member without which a change was completed answers without a recovery
 *   ANY_LATER_EPOCH       a member answers in any epoch after the reader's previous one
 */
#if defined(SHRINK)
#define NODES 6
#define CONFIGURATIONS 2
byte members[3] = { 63, 15, 0 };
byte write_quorum[3] = { 4, 3, 0 };
#elif defined(GROW)
#define NODES 4
byte members[3] = { 3, 7, 15 };
byte write_quorum[3] = { 2, 2, 3 };
#elif defined(SMALL)
#define NODES 4
#define CONFIGURATIONS 2
byte members[3] = { 7, 11, 0 };
byte write_quorum[3] = { 2, 2, 0 };
#elif defined(REPLACE_TWO)
#define NODES 6
#define CONFIGURATIONS 2
byte members[3] = { 15, 51, 0 };
byte write_quorum[3] = { 3, 3, 0 };
#elif defined(RESTORE)
#define NODES 5
byte members[3] = { 15, 23, 15 };
byte write_quorum[3] = { 3, 3, 3 };
#elif defined(FORCED_RECOVERY)
#define NODES 5
byte members[3] = { 15, 23, 27 };
byte write_quorum[3] = { 3, 3, 3 };
#else
#define NODES 6
byte members[3] = { 15, 23, 51 };
byte write_quorum[3] = { 3, 3, 3 };
#endif
#ifndef CONFIGURATIONS
#define CONFIGURATIONS 3
#endif
/* The nodes that may restart. By symmetry, one of each role is enough. */
#ifndef RESTARTING
#define RESTARTING 63
#endif
/* The nodes that learn of no change, but still acknowledge writes and answer reads, as in a zone that is cut off. */
#ifndef STALE
#define STALE 0
#endif
#define NONE 7

#define HAS(set, node) (((set) >> (node)) & 1)
#define ADD(set, node) set = set | (1 << (node))
#define REMOVE(set, node) set = set & ~(1 << (node))
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define READ_QUORUM(e) (COUNT(members[e]) - write_quorum[e] + 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* The catalog. */
byte epoch, last_epoch;
bool is_changing;
byte sources[3], source_quorum[3], previous_epoch[3];
byte reported;

/* The nodes. */
byte node_epoch[NODES];
byte sees_change;          /* the nodes whose configuration has a pending change */
byte has_row, has_purged;
byte serving;              /* the nodes that have recovered, and have no copy to wait for */
byte copied_from[NODES];   /* the sources that a running copy has read */
byte has_copied;

/* The restarted node. */
byte restarted = NONE;
bool is_recovering;
byte merged_from;
byte knows_incarnation;

byte writer_epoch, acks;
bool has_earlier_ack, is_written, is_confirmed;

byte reader_epoch = NONE, reader_quorum, misses;
bool reader_sees_change;

inline clear_progress(i) {
    copied_from[i] = 0;
    REMOVE(has_copied, i);
    merged_from = (i == restarted -> 0 : merged_from)
}

inline learn_configuration(i) {
    if
    :: node_epoch[i] != epoch ->
        clear_progress(i);
        if
#if !defined(NO_COPY_ON_RETURN) && !defined(RETIRED_READ)
        :: !(is_changing && node_epoch[i] == previous_epoch[epoch] && HAS(members[node_epoch[i]] & (members[epoch] | sources[epoch]), i)) ->
            REMOVE(serving, i)
#endif
        :: else
        fi;
        node_epoch[i] = epoch
    :: else
    fi;
    if
    :: is_changing -> ADD(sees_change, i)
#ifdef KEEP_MERGES
    :: !is_changing && HAS(sees_change, i) -> REMOVE(sees_change, i)
#else
    :: !is_changing && HAS(sees_change, i) -> REMOVE(sees_change, i); clear_progress(i)
#endif
    :: else
    fi
}

inline merge_row(i, j) {
    has_row = has_row | (HAS(has_row, j) << i);
#ifndef NO_WATERMARK
    has_purged = has_purged | (HAS(has_purged, j) << i)
#endif
}

#define E node_epoch[i]
#define IS_MEMBER HAS(members[E], i)
#define IS_SOURCE (HAS(sees_change, i) && HAS(sources[E], i))
#define IS_JOINING (HAS(sees_change, i) && IS_MEMBER && !HAS(sources[E], i))
#define IS_RECOVERING (i == restarted && is_recovering)
#define LACKING_PEERS ((~has_row | (1 << restarted)) & ~(1 << i))
#define PARTICIPATES(j) (HAS(members[node_epoch[j]], j) || (HAS(sees_change, j) && HAS(sources[node_epoch[j]], j)))

#ifdef NO_FENCE
#define IS_FENCED(j) true
#else
#define IS_FENCED(j) (node_epoch[j] == E)
#endif
#if defined(JOINING_SOURCE)
#define IS_VALID_SOURCE(j) (j != i && HAS(members[E], j))
#elif defined(UNRECOVERED_SOURCE)
#define IS_VALID_SOURCE(j) HAS(sources[E], j)
#else
#define IS_VALID_SOURCE(j) HAS(sources[E] & serving, j)
#endif
#ifdef ONE_SOURCE
#define COPY_QUORUM (source_quorum[E] - 1)
#else
#define COPY_QUORUM source_quorum[E]
#endif
#ifdef NEW_PEERS_ONLY
#define HAS_MERGED_SOURCES true
#else
#define HAS_MERGED_SOURCES (COUNT(merged_from & sources[E]) >= source_quorum[E])
#endif

/* A node that has the row may skip its remaining sources, which allows more executions and has fewer states. */
#define COPY(j) d_step { \
    HAS(sees_change, i) && IS_MEMBER && (IS_JOINING || HAS(serving, i)) && !HAS(has_copied, i) \
        && IS_FENCED(j) && PARTICIPATES(j) && IS_VALID_SOURCE(j) -> \
    merge_row(i, j); \
    copied_from[i] = copied_from[i] | ((j != i) << j); \
    if \
    :: HAS(has_row | has_purged, i) || COUNT(copied_from[i] | (IS_SOURCE << i)) >= COPY_QUORUM -> \
        ADD(has_copied, i); \
        copied_from[i] = 0; \
        serving = serving | (!IS_RECOVERING << i); \
        reported = reported | ((E == epoch && is_changing && !IS_RECOVERING) << i) \
    :: else \
    fi }

#define MERGE(j) d_step { \
    IS_RECOVERING && j != i && node_epoch[j] == E && PARTICIPATES(i) && PARTICIPATES(j) -> \
    merge_row(i, j); \
    merged_from = (HAS(has_row | has_purged, i) -> 63 : merged_from | (1 << j)); \
    knows_incarnation = knows_incarnation | (has_earlier_ack << j) }

#if defined(EARLY_READ)
#define ANSWERS (IS_MEMBER && !IS_RECOVERING)
#elif defined(RETIRED_READ)
#define ANSWERS HAS(serving, i)
#else
#define ANSWERS (IS_MEMBER && HAS(serving, i))
#endif
#if defined(UNPINNED_READ)
#define ACCEPTS_READER (E == reader_epoch)
#elif defined(ANY_LATER_EPOCH)
#define ACCEPTS_READER (E >= reader_epoch || (reader_sees_change && E >= previous_epoch[reader_epoch]))
#else
#define ACCEPTS_READER (E >= reader_epoch || (reader_sees_change && E == previous_epoch[reader_epoch]))
#endif
#ifdef EARLY_DELETE
#define MAY_DELETE true
#else
#define MAY_DELETE !HAS(sees_change, i)
#endif

proctype Node(byte i) {
end:
    do
    :: d_step { E <= epoch && !HAS(STALE, i) && (HAS(members[epoch], i) || PARTICIPATES(i)) -> learn_configuration(i) }
    /* After a forced recovery, the operator accepts the loss. */
    :: d_step { E > epoch -> learn_configuration(i); serving = (serving & ~(1 << i)) | (members[0] & (1 << i)) }

    /* A row whose acknowledgement is lost only adds a copy, so every write is acknowledged. */
    :: d_step {
        !is_confirmed && IS_MEMBER && E == writer_epoch ->
#ifdef FORCED_RECOVERY
        is_written = true;
#endif
        ADD(has_row, i);
        ADD(acks, i);
        has_earlier_ack = has_earlier_ack && i != restarted;
#ifndef NO_INCARNATIONS
        if
        :: has_earlier_ack && HAS(knows_incarnation, i) -> REMOVE(acks, restarted); has_earlier_ack = false
        :: else
        fi;
#endif
        if
        :: COUNT(acks) >= write_quorum[E] -> is_confirmed = true; acks = 0; has_earlier_ack = false; writer_epoch = 0
        :: else
        fi;
        knows_incarnation = knows_incarnation * has_earlier_ack
    }
    :: d_step {
        reader_epoch != NONE && HAS(members[reader_epoch] & ~has_row & ~has_purged, i) && ANSWERS && ACCEPTS_READER ->
        ADD(misses, i);
        assert(COUNT(misses) < reader_quorum)
    }

    :: COPY(0) :: COPY(1) :: COPY(2) :: COPY(3)
    :: MERGE(0) :: MERGE(1) :: MERGE(2) :: MERGE(3)
#if NODES > 4
    :: COPY(4) :: MERGE(4)
#endif
#if NODES > 5
    :: COPY(5) :: MERGE(5)
#endif
    :: d_step {
        IS_RECOVERING && PARTICIPATES(i) && (!IS_JOINING || HAS(has_copied, i)) &&
            (!IS_MEMBER || COUNT(merged_from & members[E]) >= READ_QUORUM(E)) && (!IS_SOURCE || HAS_MERGED_SOURCES) ->
        is_recovering = false;
        merged_from = 0;
        ADD(serving, i);
        reported = reported | ((E == epoch && is_changing && HAS(has_copied, i)) << i)
    }
    /* A change may have been completed without this member, which recovers from the peers that are least likely to have the row. */
    :: d_step {
        PARTICIPATES(i) && !IS_JOINING && !HAS(serving, i) && !IS_RECOVERING ->
#ifndef NO_LATE_MERGE
        has_row = has_row | (((IS_MEMBER && COUNT(members[E] & LACKING_PEERS) < READ_QUORUM(E))
            || (IS_SOURCE && COUNT(sources[E] & LACKING_PEERS) < source_quorum[E])) << i);
        has_purged = has_purged | ((has_purged != 0) << i);
#endif
        ADD(serving, i)
    }
    :: d_step { !IS_MEMBER && MAY_DELETE -> REMOVE(has_row, i) }

    /* A restart on an intact disk is a special case: the node only stops answering for a while. */
    :: d_step {
        HAS(RESTARTING, i) && restarted == NONE && PARTICIPATES(i) ->
        restarted = i;
        is_recovering = true;
        has_earlier_ack = HAS(acks, i);
        REMOVE(has_row, i);
        REMOVE(has_purged, i);
        REMOVE(serving, i);
        clear_progress(i);
#ifdef NO_START_PIN
        node_epoch[i] = 0;
        REMOVE(sees_change, i)
#else
        learn_configuration(i)
#endif
    }
#ifdef PURGES
    :: d_step { is_confirmed && HAS(has_row, i) -> REMOVE(has_row, i); ADD(has_purged, i) }
#endif
    od
}

/* Fewer than a source quorum lack an earlier row, so the other staying sources have it without a copy. */
#ifdef EXTRA_SOURCE
#define MAX_LACKING_SOURCES (source_quorum[epoch] - 2)
#else
#define MAX_LACKING_SOURCES (source_quorum[epoch] - 1)
#endif
#if defined(EARLY_COMPLETION)
#define HAS_ENOUGH_REPORTS true
#elif defined(FAILED_SOURCES)
#define HAS_ENOUGH_REPORTS (COUNT(reported) \
    + MAX(0, COUNT(members[epoch] & sources[epoch] & ~reported) - MAX_LACKING_SOURCES) >= write_quorum[epoch])
#else
#define HAS_ENOUGH_REPORTS (COUNT(reported) >= write_quorum[epoch])
#endif

init {
    byte index;
    atomic {
        serving = members[0];
        for (index : 0 .. NODES - 1) { run Node(index) }
    }
end:
    do
    :: d_step {
        last_epoch + 1 < CONFIGURATIONS ->
        last_epoch++;
        sources[last_epoch] = (is_changing -> sources[epoch] & members[epoch] : members[epoch]);
        source_quorum[last_epoch] = MAX(READ_QUORUM(epoch), is_changing * source_quorum[epoch]);
        previous_epoch[last_epoch] = epoch;
        epoch = last_epoch;
        is_changing = true;
        reported = 0
    }
    :: d_step {
        is_changing && HAS_ENOUGH_REPORTS ->
        is_changing = false;
        reported = 0
    }
#ifdef FORCED_RECOVERY
    :: d_step { epoch == 1 && !is_written -> epoch = 0; writer_epoch = 0; is_changing = false; reported = 0 }
#endif
    :: d_step {
        !is_confirmed && writer_epoch != epoch ->
        writer_epoch = epoch;
#ifndef MIXED_EPOCHS
        acks = 0;
        has_earlier_ack = false;
        knows_incarnation = 0
#endif
    }
    :: d_step {
        is_confirmed && reader_epoch == NONE ->
        reader_epoch = epoch;
        reader_sees_change = is_changing;
#ifdef SMALL_READ_QUORUM
        reader_quorum = READ_QUORUM(epoch)
#else
        reader_quorum = MAX(READ_QUORUM(epoch), is_changing * source_quorum[epoch])
#endif
    }
#ifdef UNPINNED_READ
    :: d_step { is_confirmed && reader_epoch == NONE -> reader_epoch = 0; reader_quorum = READ_QUORUM(0) }
#endif
#ifndef PURGES
    :: d_step { is_confirmed && has_row == 0 -> assert(false) }
#endif
    od
}
