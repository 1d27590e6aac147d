/*
 * The end of a change of the replicas (GenerationSwitch, SeedTransfer, CatalogClient, CatalogWitness and Activator): from three
 * replicas to four, or with REMOVE to two.
 *
 * Replica 0 has stored a seal, and a committed version is not active yet. Replicas crash and restart, and one may lose its disk. The
 * majority of witnesses needs a coordinator, which may know none of the replicas. Each step of the protocol only adds to the state,
 * so every run ends once the faults have.
 *
 * Liveness (P7, GEN-1): at the end, pins are answered and the version is active, if most old and most new replicas run. After a lost
 * disk, all must run (REC-5).
 *
 * Variants that must fail:
 *   PINNED_TOPOLOGY_ONLY   a coordinator's witness gets the next generation's topology only from a pin
 *   PINNED_REPLICAS_ONLY   a coordinator learns the replicas only from those that it knows
 *   NO_WITNESS_GENERATION  only another replica can tell that a stored seal is committed
 *   NO_SEED_TRANSFER       a removed replica keeps its seed to itself
 */
#define OLD 7
#ifdef REMOVE
#define NEW 6
#else
#define NEW 15
#endif
#define ALL (OLD | NEW)
#ifndef CRASHES
#define CRASHES 4
#endif
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))
#define IS_MAJORITY(mask, replicas) (2 * COUNT((mask) & (replicas)) > COUNT(replicas))
#define HAS(mask, r) ((mask) >> (r) & 1)

/* On disk: the seal in the old log, the next generation's log, and its seed. */
byte stored = 1, entered, seeded;
/* In memory. An added replica is crossing from the start if its process is older than the seal. */
byte running = ALL, crossing = ALL, informed, current, awaiting_activation;
bool is_committed, is_fenced, is_active;
bool knows_replicas, has_recorded_topology;
bool have_faults_ended, has_lost_disk;
byte crash_count;

/* The witnesses refuse the old log once a replica of the next generation has asked them. */
#define OLD_LOG_RUNS (!is_fenced && IS_MAJORITY(running & ~entered, OLD))
#define NEW_LOG_RUNS (IS_MAJORITY(running & entered, NEW) && (running & seeded) != 0)
#define HAS_LEADER IS_MAJORITY(current, NEW)
#define ANSWERING ((crossing & (OLD | informed)) | (is_active -> current : current & ~awaiting_activation))
#define PINS_END (knows_replicas && IS_MAJORITY(ANSWERING, NEW))

#ifdef NO_WITNESS_GENERATION
#define WITNESSES_NAME_GENERATION false
#else
#define WITNESSES_NAME_GENERATION is_fenced
#endif
#ifdef NO_SEED_TRANSFER
#define SEED_HOLDERS 0
#else
#define SEED_HOLDERS (informed & stored & ~NEW)
#endif

#define REPLICA_STEPS(r) \
    :: d_step { OLD_LOG_RUNS && (running & stored & ~entered) && HAS(OLD & running & ~entered & ~stored, r) -> stored = stored | 1 << r } \
    :: d_step { \
        HAS(ALL & running & ~informed, r) \
            && (informed || HAS(entered, r) || (HAS(stored, r) && ((is_committed && OLD_LOG_RUNS) || WITNESSES_NAME_GENERATION))) -> \
        informed = informed | 1 << r; \
        seeded = seeded | (NEW & stored & ~entered & 1 << r); \
        entered = entered | (NEW & 1 << r) \
    } \
    :: d_step { HAS(running & entered & ~seeded, r) && SEED_HOLDERS -> seeded = seeded | 1 << r } \
    :: d_step { \
        HAS(running & entered & ~current, r) && NEW_LOG_RUNS -> \
        seeded = seeded | 1 << r; current = current | 1 << r; \
        awaiting_activation = awaiting_activation | (~crossing & 1 << r) \
    } \
    :: d_step { \
        !have_faults_ended && crash_count < CRASHES && HAS(running, r) -> \
        crash_count++; \
        running = running & ~(1 << r); crossing = crossing & ~(1 << r); informed = informed & ~(1 << r); \
        current = current & ~(1 << r); awaiting_activation = awaiting_activation & ~(1 << r) \
    } \
    :: d_step { \
        !have_faults_ended && !has_lost_disk && HAS(ALL & ~running, r) -> \
        has_lost_disk = true; stored = stored & ~(1 << r); entered = entered & ~(1 << r); seeded = seeded & ~(1 << r) \
    } \
    :: d_step { !have_faults_ended && HAS(ALL & ~running, r) -> running = running | 1 << r }

active proctype Cluster() {
    if
    :: knows_replicas = true
    :: skip
    fi;
    do
    REPLICA_STEPS(0) REPLICA_STEPS(1) REPLICA_STEPS(2) REPLICA_STEPS(3)
    :: d_step { !is_committed && OLD_LOG_RUNS && IS_MAJORITY(running & stored, OLD) -> is_committed = true }
    :: d_step { !is_fenced && (running & entered) -> is_fenced = true }
    :: d_step { !has_recorded_topology && is_committed && PINS_END -> has_recorded_topology = true }
#ifndef PINNED_TOPOLOGY_ONLY
    :: d_step { !has_recorded_topology && HAS_LEADER -> has_recorded_topology = true }
#endif
#ifndef PINNED_REPLICAS_ONLY
    :: d_step { !knows_replicas && HAS_LEADER -> knows_replicas = true }
#endif
    :: d_step { !is_active && HAS_LEADER && has_recorded_topology -> is_active = true }
    :: d_step { !have_faults_ended -> have_faults_ended = true }
    :: timeout -> break
    od;
    if
    :: running == ALL || (!has_lost_disk && IS_MAJORITY(running, OLD) && IS_MAJORITY(running, NEW)) ->
        /* If the only copy of the seal is gone, the old log continues. */
        assert((is_committed -> PINS_END && is_active : OLD_LOG_RUNS))
    :: else
    fi
}
