/*
 * Raft with replicas that restart on an old or empty disk (RejoinGuard), and with witnesses (QuorumGate, CatalogWitness).
 *
 * A log is its last term, its length, and whether it has one tracked change. Replication copies a whole log. A candidate
 * keeps the votes and a leader the acknowledgements of a replica that has since lost them, which also stands for messages
 * in flight. At most a minority of disks is behind at a time; a disk stops counting when its replica has caught up.
 *
 * An election or a commit needs every replica, or a majority of replicas and then a majority of the W witnesses.
 * W=0 stands for witnesses that grant every request and supply no floor: the other two floors must be safe without them.
 *
 * Safety (P2): a term has one leader, and every leader after the change was committed has it.
 * Availability (P7): every majority of disks that are not behind has a log that each witness accepts.
 *
 * Variants that must fail:
 *   STOCK           a restarted replica takes part at once (needs W=0)
 *   NO_TERM_FLOOR   the floor has only the log position (needs W=0)
 *   UNFENCED_CHECK  the floor comes from enough peers to intersect every majority, with no marker (needs W=0 and N=5)
 *   LATE_STORE      a majority of replicas commits, and the witnesses learn of it afterwards
 *   EARLY_STORE     the witnesses store a position before a majority of replicas holds it
 *   UNFENCED_VOTES  a majority of replicas elects a leader without the witnesses
 *   UNFENCED_STORE  a witness stores the position of a leader of an earlier term
 *   WITNESSES_ALONE a floor from the witnesses needs no terms of a majority of replicas
 *   RECOVERS        the real protocol, asserting that no majority catches up after all replicas have restarted together,
 *                   apart from those in the bit mask DEAD
 */
#ifndef W
#define W 1
#endif
#ifndef DEAD
#define DEAD 0
#endif
#ifndef N
#define N 3
#endif
#define MAJORITY (N / 2 + 1)
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
/* Bit masks that restrict the replicas in each role, which keeps N=5 small enough. */
#ifndef RESTARTING
#define RESTARTING 255
#endif
#ifndef CAMPAIGNING
#define CAMPAIGNING 255
#endif

#define BIT(i) (1 << (i))
#define COUNT(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define POSITION(term, length) ((term) * 32 + (length))

/* A set of nodes has a bit for each replica, followed by a bit for each witness. */
#define REPLICAS (BIT(N) - 1)
#define HAS_MAJORITY(m) (COUNT((m) & REPLICAS) >= MAJORITY)
#define HAS_WITNESSES(m) (COUNT((m) >> N) > W / 2)
#define IS_QUORUM(m) (((m) & REPLICAS) == REPLICAS || (HAS_MAJORITY(m) && (W == 0 || HAS_WITNESSES(m))))
#ifdef LATE_STORE
#define COMMITS(m) HAS_MAJORITY(m)
#else
#define COMMITS(m) IS_QUORUM(m)
#endif
#ifdef UNFENCED_VOTES
#define ELECTS(m) HAS_MAJORITY(m)
#else
#define ELECTS(m) IS_QUORUM(m)
#endif
#define IS_RUNNING(r) (!all_restarted || !(DEAD & BIT(r)))

typedef Disk {
    byte term;
    byte vote; /* 1 + the index of the candidate, or 0 */
    byte last; /* POSITION of the last entry */
    bool has_change
}

mtype = { FOLLOWER, CANDIDATE, LEADER, CHECKING, CATCHING_UP, CURRENT, PEERS, MARKER, WITNESSES };

Disk disk[N];
mtype role[N] = FOLLOWER;
byte votes[N];
byte change_acks[N]; /* of a leader: who acknowledged an entry of its term at or after the change */
#if W > 0
byte change_last[N]; /* of a leader: POSITION of the first such entry */
byte witness_term[W] = 1;
byte witness_last[W] = POSITION(1, 1);
#define SET_CHANGE_LAST(r, last) change_last[r] = last
#else
#define SET_CHANGE_LAST(r, last) skip
#endif

mtype phase[N] = CURRENT;
mtype floor_source[N] = PEERS; /* chosen at the restart, because the source that loses the race has no effect */
byte heard[N];
byte floor_term[N];
byte floor_last[N];
byte marker[N];      /* POSITION of the entry proposed for this replica after its start, or 0 */
byte marker_acks[N];
bool marker_committed[N];
bool has_marker[N];

byte behind;         /* the replicas whose disk lost something */
byte restart_count;
byte terms_with_leader = BIT(1);
bool change_proposed;
byte change_commit_term;
byte term_without_change; /* the highest term whose leader was elected without the change */
bool all_restarted;
byte recovered;
hidden byte k;

#ifdef NO_TERM_FLOOR
#define FLOOR_TERM(r) 0
#else
#define FLOOR_TERM(r) floor_term[r]
#endif
#define ACCEPTS_CANDIDATE(r, term, last) \
    (phase[r] != CHECKING && (term) > FLOOR_TERM(r) && (phase[r] == CURRENT || (last) >= floor_last[r]))
#define ACCEPTS_LEADER(r, term) (phase[r] != CHECKING && (term) >= FLOOR_TERM(r))

inline step_down(r) {
    role[r] = FOLLOWER; votes[r] = 0; change_acks[r] = 0; SET_CHANGE_LAST(r, 0)
}

inline observe_term(r, new_term) {
    if
    :: new_term > disk[r].term -> disk[r].term = new_term; disk[r].vote = 0; step_down(r)
    :: else
    fi
}

inline campaign(c) {
    disk[c].term = MAX(disk[c].term, FLOOR_TERM(c)) + 1;
    disk[c].vote = c + 1;
    role[c] = CANDIDATE;
    votes[c] = BIT(c)
}

inline count_vote(c, voter) {
    votes[c] = votes[c] | BIT(voter);
    if
    :: ELECTS(votes[c]) ->
        assert((terms_with_leader & BIT(disk[c].term)) == 0);
        assert(change_commit_term == 0 || disk[c].term < change_commit_term || disk[c].has_change);
        terms_with_leader = terms_with_leader | BIT(disk[c].term);
        term_without_change = (disk[c].has_change -> term_without_change : MAX(term_without_change, disk[c].term));
        role[c] = LEADER;
        votes[c] = 0;
        disk[c].last = POSITION(disk[c].term, disk[c].last % 32 + 1);
        change_acks[c] = (disk[c].has_change && change_commit_term == 0 -> BIT(c) : 0);
        SET_CHANGE_LAST(c, (change_acks[c] -> disk[c].last : 0))
    :: else
    fi
}

inline request_vote(c, v) {
    observe_term(v, disk[c].term);
    if
    :: (disk[v].vote == 0 || disk[v].vote == c + 1) && disk[c].last >= disk[v].last ->
        disk[v].vote = c + 1;
        count_vote(c, v)
    :: else
    fi
}

inline count_change_ack(l, sender) {
    change_acks[l] = change_acks[l] | BIT(sender);
    if
    :: COMMITS(change_acks[l]) ->
        assert(term_without_change <= disk[l].term);
        change_commit_term = disk[l].term; change_acks[l] = 0; SET_CHANGE_LAST(l, 0)
    :: else
    fi
}

inline count_marker_ack(r, sender) {
    marker_acks[r] = (marker_committed[r] -> 0 : marker_acks[r] | BIT(sender));
    if
    :: COMMITS(marker_acks[r]) -> marker_committed[r] = true; marker_acks[r] = 0
    :: else
    fi
}

inline check_caught_up(r) {
    if
    :: phase[r] == CATCHING_UP && marker_committed[r] && has_marker[r] ->
        phase[r] = CURRENT;
        behind = behind & ~BIT(r);
#ifdef RECOVERS
        recovered = (all_restarted -> recovered | BIT(r) : 0);
        assert(COUNT(recovered) < MAJORITY);
#endif
        floor_last[r] = 0; marker[r] = 0; marker_acks[r] = 0; marker_committed[r] = false; has_marker[r] = false
    :: else
    fi
}

inline replicate(l, f) {
    observe_term(f, disk[l].term);
    step_down(f);
    disk[f].last = disk[l].last;
    disk[f].has_change = disk[l].has_change;
    if
    :: disk[l].has_change && change_commit_term == 0 -> count_change_ack(l, f)
    :: else
    fi;
    for (k : 0 .. N - 1) {
        if
        :: marker[k] != 0 && marker[k] / 32 == disk[l].term ->
            has_marker[k] = has_marker[k] || k == f;
            count_marker_ack(k, f)
        :: else
        fi;
        check_caught_up(k)
    }
    skip
}

inline restart(r) {
    step_down(r);
#ifndef STOCK
    phase[r] = CHECKING;
#endif
    floor_source[r] = PEERS; heard[r] = BIT(r); floor_term[r] = 0; floor_last[r] = 0;
    marker[r] = 0; marker_acks[r] = 0; marker_committed[r] = false; has_marker[r] = false
}

/* The disk as it was initially, or empty. */
inline roll_back(r, old_term) {
    behind = behind | BIT(r);
    disk[r].term = old_term; disk[r].vote = old_term; disk[r].last = POSITION(old_term, old_term);
    disk[r].has_change = false
}

/* With N=5, a replica whose floor comes from no marker never catches up, and keeps that floor. */
#define MAY_PROPOSE_MARKER(r) (N == 3 || floor_source[r] == MARKER)

#ifdef UNFENCED_CHECK
#define ENOUGH_HEARD (N - MAJORITY + 2)
#else
#define ENOUGH_HEARD N
#endif

#ifdef WITNESSES_ALONE
#define NEEDS_LOG_END(r) (floor_source[r] == PEERS)
#else
#define NEEDS_LOG_END(r) (floor_source[r] == PEERS || (floor_source[r] == WITNESSES && !HAS_MAJORITY(heard[r])))
#endif

inline read_log_end(r, p) {
    heard[r] = heard[r] | BIT(p);
    floor_term[r] = MAX(floor_term[r], disk[p].term);
    floor_last[r] = (floor_source[r] == PEERS -> MAX(floor_last[r], disk[p].last) : 0);
    if
    :: COUNT(heard[r]) >= ENOUGH_HEARD -> phase[r] = CATCHING_UP; heard[r] = 0
    :: else
    fi
}

#if W > 0
#ifdef EARLY_STORE
#define AWAITS_WITNESS(m, w) ((m) != 0 && !((m) & BIT(N + w)))
#else
#define AWAITS_WITNESS(m, w) (HAS_MAJORITY(m) && !((m) & BIT(N + w)))
#endif
#ifdef UNFENCED_STORE
#define STORES(w, last) true
#else
#define STORES(w, last) ((last) / 32 >= witness_term[w])
#endif

inline store_position(w, last) {
    witness_term[w] = MAX(witness_term[w], last / 32);
    witness_last[w] = MAX(witness_last[w], last)
}

#define LACKS(r, w) (r < N && !(behind & BIT(r)) && disk[r % N].last < witness_last[w] -> 1 : 0)

/* The requests to witness w for the election, the change, the marker and the floor of replica i. */
proctype Witness(byte i, w) {
end:
    do
    :: d_step {
        AWAITS_WITNESS(votes[i], w) && disk[i].term > witness_term[w] && disk[i].last >= witness_last[w] ->
        witness_term[w] = disk[i].term; count_vote(i, N + w)
    }
    :: d_step {
        change_commit_term == 0 && AWAITS_WITNESS(change_acks[i], w) && STORES(w, change_last[i]) ->
        store_position(w, change_last[i]); count_change_ack(i, N + w)
    }
    :: d_step {
        AWAITS_WITNESS(marker_acks[i], w) && STORES(w, marker[i]) ->
        store_position(w, marker[i]); count_marker_ack(i, N + w); check_caught_up(i)
    }
    :: d_step {
        phase[i] == CHECKING && floor_source[i] == WITNESSES && !NEEDS_LOG_END(i) && !(heard[i] & BIT(N + w)) ->
        heard[i] = heard[i] | BIT(N + w);
        floor_term[i] = MAX(floor_term[i], witness_term[w]);
        floor_last[i] = MAX(floor_last[i], witness_last[w]);
        if
        :: HAS_WITNESSES(heard[i]) -> phase[i] = CATCHING_UP; heard[i] = 0; floor_source[i] = PEERS
        :: else
        fi
    }
    :: d_step {
        i == 0 && LACKS(0, w) + LACKS(1, w) + LACKS(2, w) + LACKS(3, w) + LACKS(4, w) >= MAJORITY ->
        assert(witness_last[w] == 0)
    }
    od
}
#endif

/* The actions of replica i towards replica j, or on its own if they are equal. */
proctype Pair(byte i, j) {
end:
    do
    :: d_step {
        i == j && (CAMPAIGNING & BIT(i)) && role[i] != LEADER && MAX(disk[i].term, FLOOR_TERM(i)) < MAX_TERM &&
            ACCEPTS_CANDIDATE(i, MAX_TERM, disk[i].last) -> campaign(i)
    }
    :: d_step {
        i != j && IS_RUNNING(i) && IS_RUNNING(j) && role[i] == CANDIDATE && disk[i].term >= disk[j].term &&
            ACCEPTS_CANDIDATE(j, disk[i].term, disk[i].last) -> request_vote(i, j)
    }
    :: d_step {
        i != j && IS_RUNNING(j) && role[i] == LEADER && disk[i].term >= disk[j].term &&
            ACCEPTS_LEADER(j, disk[i].term) -> replicate(i, j)
    }
    :: d_step {
        i == j && role[i] == LEADER && !change_proposed ->
        change_proposed = true; disk[i].last++; disk[i].has_change = true; change_acks[i] = BIT(i);
        SET_CHANGE_LAST(i, disk[i].last)
    }
    :: d_step {
        phase[i] == CHECKING && NEEDS_LOG_END(i) && IS_RUNNING(j) && !(heard[i] & BIT(j)) -> read_log_end(i, j)
    }
    :: d_step {
        role[i] == LEADER && phase[j] != CURRENT && !marker_committed[j] && marker[j] / 32 < disk[i].term &&
            MAY_PROPOSE_MARKER(j) ->
        disk[i].last++; marker[j] = disk[i].last; marker_acks[j] = BIT(i); has_marker[j] = (i == j)
    }
    :: d_step {
        i == j && phase[i] == CHECKING && floor_source[i] == MARKER && marker_committed[i] ->
        phase[i] = CATCHING_UP; heard[i] = 0; floor_term[i] = marker[i] / 32; floor_last[i] = marker[i];
        floor_source[i] = PEERS
    }
    :: atomic {
        i == j && (RESTARTING & BIT(i)) && restart_count < RESTARTS ->
        restart_count++;
        if
        :: COUNT(behind | BIT(i)) < MAJORITY -> roll_back(i, 0)
        :: COUNT(behind | BIT(i)) < MAJORITY -> roll_back(i, 1)
        :: skip
        fi;
        d_step { restart(i) }
#ifndef UNFENCED_CHECK
        if :: floor_source[i] = MARKER :: W > 0 -> floor_source[i] = WITNESSES :: skip fi
#endif
    }
#ifdef WHOLE_CLUSTER_RESTART
    :: d_step {
        i + j == 0 && !all_restarted ->
        all_restarted = true;
        for (k : 0 .. N - 1) { restart(k); floor_source[k] = (DEAD -> WITNESSES : PEERS) }
        skip
    }
#endif
    od
}

init {
    byte index;
    atomic {
        for (index : 0 .. N - 1) { disk[index].term = 1; disk[index].vote = 1; disk[index].last = POSITION(1, 1) }
        role[0] = LEADER;
        for (index : 0 .. N * N - 1) { run Pair(index / N, index % N) }
#if W > 0
        for (index : 0 .. N * W - 1) { run Witness(index / W, index % W) }
#endif
    }
}
