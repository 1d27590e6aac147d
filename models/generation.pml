/*
 * Catalog generations (WitnessBarrier, CatalogRecovery, GenerationSwitch and LostStateDetector).
 *
 * A catalog is the replicas of one generation, whose agreement rejoin.pml covers. Two can exist at once, as when a recovery
 * leaves the old machines running. A history is a set of changes. All replicas may restart on the disks of any earlier state of
 * either catalog. Witnesses may be down at any time, and EMPTY_DISKS of them lose their records.
 *
 * Safety (P2): a catalog that starts to serve, or acknowledges a change, has every change that was acknowledged before.
 * A forced recovery gives that up, so it is not modelled. Neither are changes of the witnesses.
 *
 * Variants that must fail:
 *   NO_BARRIER        acknowledges a change before most witnesses have recorded it
 *   NO_START_CHECK    serves after a restart without most witnesses
 *   NO_FENCE          a witness records for an earlier generation than it has promised
 *   ANY_LOG           recovers from a log that lacks a recorded change
 *   COUNT_EMPTY       a recovery counts a witness without a record
 *   NO_SKIP           a recovery takes the next number, which an unrecorded seal may have
 *   UNRECORDED_SEALS  seals a generation that most witnesses have not recorded
 *   SEAL_SUPERSEDES   a recovery ignores the records from before a seal
 * RECOVERS asserts that no recovered catalog acknowledges a change, and must fail too.
 */
#define W 3
#define CATALOGS 2
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef SEALS
#define SEALS 2
#endif
#ifndef RECOVERIES
#define RECOVERIES 1
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1
#endif
#ifndef EMPTY_DISKS
#define EMPTY_DISKS 0
#endif
#define IS_MAJORITY(mask) ((mask) == 3 || (mask) >= 5)
#define CONTAINS(history, changes) (((history) & (changes)) == (changes))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype = { STOPPED, CHECKING, SURVEYING, PROMISING, SERVING };

mtype phase[CATALOGS] = STOPPED;
byte generation[CATALOGS], history[CATALOGS];
byte origin[CATALOGS];   /* the generation that the last recovery started */
byte counted[CATALOGS];  /* the witnesses of the current round */
byte required[CATALOGS]; /* what was acknowledged when the restart or the recovery began */
byte newest_origin[CATALOGS], newest_history[CATALOGS]; /* of a recovery's replies */

byte promised[W], recorded_generation[W], recorded_origin[W], recorded_history[W];
bool is_empty[W];

byte saved_generation, saved_origin, saved_history; /* a copy of a catalog's disks */
byte acknowledged;
byte change_count, seal_count, recovery_count, rollback_count, empty_count;

#define IS_RECORD_NEWER(w, g, h) \
    (recorded_generation[w] > (g) || (recorded_generation[w] == (g) && !CONTAINS(h, recorded_history[w])))
#define IS_UNCOUNTED(c, w) (!(counted[c] & (1 << w)))

#ifdef NO_BARRIER
#define MAY_ACKNOWLEDGE(c) true
#else
#define MAY_ACKNOWLEDGE(c) IS_MAJORITY(counted[c])
#endif
#ifdef NO_START_CHECK
#define MAY_SERVE(c) true
#else
#define MAY_SERVE(c) IS_MAJORITY(counted[c])
#endif
#ifdef NO_FENCE
#define ACCEPTS(w, c) (generation[c] >= recorded_generation[w])
#else
#define ACCEPTS(w, c) (generation[c] >= promised[w])
#endif
#ifdef ANY_LOG
#define HAS_RECORDED_CHANGES(c) true
#else
#define HAS_RECORDED_CHANGES(c) CONTAINS(history[c], newest_history[c])
#endif
#ifdef COUNT_EMPTY
#define COUNTS(w) true
#else
#define COUNTS(w) (!is_empty[w])
#endif
#ifdef SEAL_SUPERSEDES
#define RANK(w) recorded_generation[w]
#else
#define RANK(w) recorded_origin[w]
#endif
#ifdef NO_SKIP
#define RECOVERY_INCREMENT 1
#else
#define RECOVERY_INCREMENT 2
#endif
#ifdef UNRECORDED_SEALS
#define MAY_SEAL(c) true
#else
#define MAY_SEAL(c) IS_MAJORITY(counted[c])
#endif

/* An emptied witness has also lost its promise, so the model does not let it record again. */
#define WITNESS_STEPS(c, w) \
    :: d_step { \
        phase[c] == SERVING && IS_UNCOUNTED(c, w) && ACCEPTS(w, c) && !is_empty[w] -> \
        promised[w] = MAX(promised[w], generation[c]); \
        recorded_generation[w] = generation[c]; recorded_origin[w] = origin[c]; \
        recorded_history[w] = history[c]; \
        counted[c] = counted[c] | (1 << w) \
    } \
    :: d_step { \
        phase[c] == CHECKING && IS_UNCOUNTED(c, w) && ACCEPTS(w, c) && !is_empty[w] \
            && !IS_RECORD_NEWER(w, generation[c], history[c]) -> \
        counted[c] = counted[c] | (1 << w) \
    } \
    :: d_step { \
        phase[c] == SURVEYING && IS_UNCOUNTED(c, w) && COUNTS(w) -> \
        generation[c] = MAX(generation[c], promised[w]); \
        counted[c] = counted[c] | (1 << w) \
    } \
    :: d_step { \
        phase[c] == PROMISING && COUNTS(w) && generation[c] >= promised[w] + RECOVERY_INCREMENT -> \
        promised[w] = generation[c]; \
        if \
        :: RANK(w) > newest_origin[c] -> \
            newest_origin[c] = RANK(w); \
            newest_history[c] = recorded_history[w] \
        :: RANK(w) == newest_origin[c] -> newest_history[c] = newest_history[c] | recorded_history[w] \
        :: else \
        fi; \
        counted[c] = counted[c] | (1 << w) \
    }

#define CATALOG_STEPS(c) \
    WITNESS_STEPS(c, 0) WITNESS_STEPS(c, 1) WITNESS_STEPS(c, 2) \
    :: d_step { \
        phase[c] == SERVING && change_count < CHANGES -> \
        history[c] = history[c] | (1 << change_count); change_count++; counted[c] = 0 \
    } \
    :: d_step { \
        phase[c] == SERVING && MAY_ACKNOWLEDGE(c) && !CONTAINS(acknowledged, history[c]) -> \
        assert(CONTAINS(history[c], acknowledged)); \
        CHECK_RECOVERED(c); \
        acknowledged = history[c] \
    } \
    :: d_step { phase[c] == SERVING && seal_count < SEALS && MAY_SEAL(c) -> generation[c]++; seal_count++; counted[c] = 0 } \
    :: d_step { phase[c] == SERVING -> saved_generation = generation[c]; saved_origin = origin[c]; saved_history = history[c] } \
    :: d_step { \
        phase[c] != STOPPED && rollback_count < ROLLBACKS -> \
        rollback_count++; phase[1 - c] = STOPPED; phase[c] = CHECKING; LOAD_SAVED_DISKS(c) \
    } \
    :: d_step { phase[c] != SERVING && recovery_count < RECOVERIES -> recovery_count++; phase[c] = SURVEYING; LOAD_SAVED_DISKS(c) } \
    :: d_step { \
        phase[c] == SURVEYING && IS_MAJORITY(counted[c]) -> \
        generation[c] = generation[c] + RECOVERY_INCREMENT; phase[c] = PROMISING; counted[c] = 0 \
    } \
    :: d_step { \
        (phase[c] == CHECKING && MAY_SERVE(c)) || (phase[c] == PROMISING && IS_MAJORITY(counted[c]) && HAS_RECORDED_CHANGES(c)) -> \
        assert(CONTAINS(history[c], required[c])); \
        origin[c] = (phase[c] == PROMISING -> generation[c] : origin[c]); phase[c] = SERVING; \
        counted[c] = 0; required[c] = 0; newest_origin[c] = 0; newest_history[c] = 0 \
    }

#define LOAD_SAVED_DISKS(c) \
    generation[c] = saved_generation; origin[c] = saved_origin; history[c] = saved_history; required[c] = acknowledged; \
    counted[c] = 0; newest_origin[c] = 0; newest_history[c] = 0

#ifdef RECOVERS
#define CHECK_RECOVERED(c) assert(origin[c] == 0)
#else
#define CHECK_RECOVERED(c) skip
#endif

#define LOSE_DISK(w) \
    :: d_step { \
        empty_count < EMPTY_DISKS && !is_empty[w] -> \
        empty_count++; is_empty[w] = true; promised[w] = 0; recorded_generation[w] = 0; recorded_origin[w] = 0; recorded_history[w] = 0 \
    }

active proctype Cluster() {
    phase[0] = SERVING;
end:
    do
    CATALOG_STEPS(0) CATALOG_STEPS(1)
    LOSE_DISK(0) LOSE_DISK(1) LOSE_DISK(2)
    od
}
