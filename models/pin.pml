/*
 * The version pin (QuorumPinner and CatalogReplica).
 *
 * The log is abstract: `committed` rises, and each replica applies it at its own pace. One replica may freeze for good,
 * after which nothing more is committed or applied, as during an election that has not finished.
 *
 * A violation needs one round to end before another starts, so one process runs the rounds, and may forget everything in
 * between to stand for another coordinator. Concurrent rounds appear as write-backs of committed versions.
 *
 * Safety (P3, P4): a round returns at least every version that was returned before it started. An acknowledgement is a
 * round too, which starts from the version that the leader reported.
 * Liveness: every round ends, which spin checks as the absence of invalid end states.
 *
 * Variants that must fail:
 *   NO_WRITE_BACK     returns the maximum of the first majority at once
 *   WAIT_FOR_APPLY    waits until a majority has applied that maximum, without writing it back
 *   NO_START_BARRIER  a restarted replica answers before it has applied what was committed before its start
 */
#ifndef N
#define N 3
#endif
#define MAJORITY (N / 2 + 1)
#ifndef MAX_VERSION
#define MAX_VERSION 2
#endif
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef MAY_FREEZE
#define MAY_FREEZE true
#endif
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

byte committed;
byte applied[N];
byte known[N];   /* in memory: the maximum of applied and written-back versions */
byte barrier[N]; /* what the entry proposed after the replica's start follows */
byte frozen = N;
byte returned;   /* the highest version that any round has returned */

#ifdef NO_START_BARRIER
#define ANSWERS(r) (r != frozen)
#else
#define ANSWERS(r) (r != frozen && applied[r] >= barrier[r])
#endif

active proctype Log() {
    byte restart_count, r, i, answering_count;
end:
    do
    :: d_step { committed < MAX_VERSION -> committed++ }
    :: atomic {
        select (r : 0 .. N - 1);
        if
        :: applied[r] < committed ->
            applied[r]++;
            known[r] = MAX(known[r], applied[r])
#if !defined(WAIT_FOR_APPLY) && !defined(NO_WRITE_BACK)
        :: ANSWERS(r) && known[r] < committed -> known[r]++
#endif
        :: restart_count < RESTARTS ->
            restart_count++;
            if :: applied[r] = 0 :: skip fi;
            known[r] = applied[r];
            barrier[r] = committed
        :: for (i : 0 .. N - 1) { answering_count = answering_count + (i != r && applied[i] >= barrier[i]) }
            if
            :: MAY_FREEZE && answering_count >= MAJORITY -> frozen = r; goto stopped
            :: else
            fi
        fi;
        r = 0; i = 0; answering_count = 0
    }
    od;
stopped:
    skip
}

#define ASK(r) \
    :: d_step { \
        ANSWERS(r) && (has_target -> reported[r] < target && CAN_REACH_TARGET(r) : !answered[r]) -> \
        WRITE_BACK(r); \
        reported[r] = MAX(reported[r], known[r]); \
        highest = MAX(highest, known[r]); \
        answer_count = answer_count + !has_target; \
        answered[r] = !has_target \
    }

#if defined(WAIT_FOR_APPLY) || defined(NO_WRITE_BACK)
#define WRITE_BACK(r) skip
#define CAN_REACH_TARGET(r) (known[r] >= target)
#else
/* Any request may carry the maximum, but the protocol relies on it only after the target is known. */
#define WRITE_BACK(r) known[r] = (has_target -> MAX(known[r], highest) : known[r])
#define CAN_REACH_TARGET(r) true
#endif

#if N == 5
#define COVERING_COUNT ((reported[0] >= target) + (reported[1] >= target) + (reported[2] >= target) \
    + (reported[3] >= target) + (reported[4] >= target))
#else
#define COVERING_COUNT ((reported[0] >= target) + (reported[1] >= target) + (reported[2] >= target))
#endif

#ifdef NO_WRITE_BACK
#define IS_STABLE true
#else
#define IS_STABLE (COVERING_COUNT >= MAJORITY)
#endif

active proctype Coordinator() {
    byte reported[N]; /* kept from round to round */
    bool answered[N];
    bool has_target;
    byte highest, target, required, answer_count, round_count, i;
    do
    :: round_count == ROUNDS -> break
    :: else ->
        atomic {
            round_count++;
            required = returned;
            if
            :: for (i : 0 .. N - 1) { reported[i] = 0 }
                i = 0; highest = 0
            :: skip
            fi;
            if :: highest = committed :: skip fi
        }
        do
        ASK(0) ASK(1) ASK(2)
#if N == 5
        ASK(3) ASK(4)
#endif
        :: d_step {
            !has_target && answer_count >= MAJORITY ->
            has_target = true; target = highest;
            for (i : 0 .. N - 1) { answered[i] = false }
            i = 0; answer_count = 0
        }
        :: atomic {
            has_target && IS_STABLE ->
            assert(target >= required && target <= committed);
            returned = MAX(returned, target);
            has_target = false; target = 0; required = 0;
            break
        }
        od
    od
}
