/*
 * The version pin (QuorumPinner and CatalogReplica), and the handover (VersionHandover and Sweep).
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
 * With HANDOVER, a replica that has applied a version may go on reporting the previous one for any time, and names the
 * new one as its successor. The end of its handover appears as a write-back. A sweep may use the successor, and returns
 * it after a later round has reached it. No clock is modelled, so any round may be the first after the successor's due
 * time; that round must reach the sweep's version.
 *
 * With CONSENT as well, replica 0 leads, and ends its handover early when the coordinator has answered its notice
 * (CatalogClient). Notices and consents take any time or are lost, and the other coordinators may have consented at any
 * time. P3 and P4 do not depend on the consent. Its own property is that an early end forces no rerun: from then on, the
 * coordinator runs no sweep on an earlier version, unless that handover had already ended elsewhere. A sweep whose
 * deadline is too near to use the successor, and a coordinator that the leader is not connected to, are not modelled.
 *
 * Variants that must fail:
 *   NO_WRITE_BACK     returns the maximum of the first majority at once
 *   WAIT_FOR_APPLY    waits until a majority has applied that maximum, without writing it back
 *   NO_START_BARRIER  a restarted replica answers before it has applied what was committed before its start
 *   EARLY_RESULT      with HANDOVER: a sweep returns the successor without waiting for a pin that reaches it
 *   RESTART_HANDOVER  with HANDOVER: a restarted replica has a handover for the versions that it catches up on
 *   NO_RAISE          with HANDOVER: a round after the due time does not write the successor back, so the sweep never ends
 *   NO_CONSENT        with CONSENT: the leader ends the handover without this coordinator's consent
 *   STALE_CONSENT     with CONSENT: the consent to one successor ends the handover to a later one
 *   EARLY_CONSENT     with CONSENT: the coordinator consents while a sweep on an earlier version runs
 *   NO_SUCCESSOR      with CONSENT: the coordinator consents without learning the successor from the notice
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

#ifdef CONSENT
#define LEADER 0
#define NO_SWEEP 255
byte running_version = NO_SWEEP; /* that of one running sweep, which stands for any */
byte noticed_version;            /* the successor in the coordinator's newest notice */
byte consent_mask;               /* one bit for each version whose consent was sent */
byte early_version;              /* the newest version whose handover the leader ended early */
byte ended_version;              /* the newest version whose handover had ended elsewhere before its notice arrived */
#define FORCES_NO_RERUN (running_version >= early_version || running_version < ended_version)

#ifdef NO_CONSENT
#define HAS_CONSENT true
#elif defined(STALE_CONSENT)
#define HAS_CONSENT (consent_mask != 0)
#else
#define HAS_CONSENT (consent_mask & (1 << applied[LEADER]))
#endif

#ifdef EARLY_CONSENT
#define MAY_CONSENT(v) true
#else
#define MAY_CONSENT(v) (running_version >= v)
#endif

#ifdef NO_SUCCESSOR
#define LEARN_SUCCESSOR(v) skip
#else
#define LEARN_SUCCESSOR(v) successor = (v > highest -> MAX(successor, v) : successor)
#endif

/* A notice is a pin reply that answers no round. */
#define ANSWER_NOTICE(v) \
    :: d_step { \
        noticed_version < v && applied[LEADER] >= MAX(v, barrier[LEADER]) -> \
        noticed_version = v; \
        reported[LEADER] = MAX(reported[LEADER], MIN(known[LEADER], v - 1)); \
        highest = MAX(highest, reported[LEADER]); \
        ended_version = (highest >= v -> v : ended_version); \
        LEARN_SUCCESSOR(v) \
    } \
    :: d_step { \
        noticed_version >= v && !(consent_mask & (1 << v)) && MAY_CONSENT(v) -> \
        consent_mask = consent_mask | (1 << v) \
    }
#endif

#ifdef NO_START_BARRIER
#define ANSWERS(r) (r != frozen)
#else
#define ANSWERS(r) (r != frozen && applied[r] >= barrier[r])
#endif

#ifndef HANDOVER
#define DELAYS(r) false
#elif defined(RESTART_HANDOVER)
#define DELAYS(r) true
#else
#define DELAYS(r) (applied[r] > barrier[r])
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
            if :: DELAYS(r) :: known[r] = MAX(known[r], applied[r]) fi
#if !defined(WAIT_FOR_APPLY) && !defined(NO_WRITE_BACK)
        :: ANSWERS(r) && known[r] < committed -> known[r]++
#endif
#ifdef CONSENT
        :: r == LEADER && known[r] < applied[r] && HAS_CONSENT ->
            known[r] = applied[r];
            early_version = MAX(early_version, applied[r]);
            assert(FORCES_NO_RERUN)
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
        successor = (applied[r] > highest -> MAX(successor, applied[r]) : successor); \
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

#ifdef NO_RAISE
#define RAISE skip
#else
#define RAISE highest = MAX(highest, successor)
#endif

#ifdef EARLY_RESULT
#define MAY_RESPOND true
#else
#define MAY_RESPOND (target >= sweep_version)
#endif

active proctype Coordinator() {
    byte reported[N]; /* kept from round to round */
    bool answered[N];
    bool has_target;
    byte highest, target, required, answer_count, round_count, i;
    byte successor;
    byte sweep_version; /* the successor that a waiting sweep uses, or 0 */
    bool is_due;
    do
    :: round_count == ROUNDS -> break
    :: else ->
        atomic {
            round_count++;
            required = returned;
            if
            :: for (i : 0 .. N - 1) { reported[i] = 0 }
                i = 0; highest = 0; successor = 0; sweep_version = 0;
#ifdef CONSENT
                running_version = NO_SWEEP; noticed_version = 0; consent_mask = 0; early_version = 0; ended_version = 0
#endif
            :: skip
            fi;
            if :: highest = committed :: skip fi;
            if
            :: successor > 0 -> is_due = true; RAISE; successor = 0
            :: skip
            fi
        }
        do
        ASK(0) ASK(1) ASK(2)
#if N == 5
        ASK(3) ASK(4)
#endif
#ifdef CONSENT
        ANSWER_NOTICE(1) ANSWER_NOTICE(2)
        :: d_step { running_version != NO_SWEEP -> running_version = NO_SWEEP }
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
            assert(!is_due || target >= sweep_version);
            if :: sweep_version == 0 && successor > target -> sweep_version = successor :: skip fi;
            assert(sweep_version <= committed);
#ifdef CONSENT
            if :: running_version = MAX(target, successor) :: skip fi;
            assert(FORCES_NO_RERUN);
#endif
            if
            :: MAY_RESPOND -> returned = MAX(returned, sweep_version); sweep_version = 0
            :: else
            fi;
            has_target = false; is_due = false; target = 0; required = 0;
            break
        }
        od
    od
}
