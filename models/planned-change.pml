/*
 * The start of a replica group's change across catalog recoveries (PlannedChanges and RecoveredState).
 *
 * A topology is an epoch, the group's configuration, and perhaps a planned one. Nodes confirm scans under a configuration as soon
 * as it is committed, and witnesses record it later. A recovery continues from the newest topology of any majority of witnesses,
 * and serves once most witnesses have recorded its own. generation.pml covers the fence between generations, and group.pml the copy.
 *
 * Safety (P8): a catalog that serves has the last configuration that was committed.
 *
 * Variants that must fail:
 *   NO_PLAN       commits the new configuration in one epoch
 *   EARLY_START   starts a change before most witnesses have recorded its plan
 *   KEEP_PLAN     a recovery serves the earlier configuration, and leaves the plan to the next leader
 *   ONE_WITNESS   a recovery reads a minority of witnesses
 * RECOVERS asserts that no recovery loses a start, and must fail too.
 */
#define W 3
#define CHANGES 3
#define RECOVERIES 2
#define OTHER_EPOCHS 2
#define IS_MAJORITY(mask) ((mask) == 3 || (mask) >= 5)

/* A later generation's epochs exceed those of all earlier ones. Configurations are numbered in the order of their plans. */
byte epoch, configuration, plan;
byte recorded_epoch[W], recorded_configuration[W], recorded_plan[W];
byte recorded = 7; /* the witnesses that have the current epoch */
byte committed_configuration;
byte change_count, recovery_count, other_count;
byte surveyed, newest;
bool is_recovering;

#ifdef EARLY_START
#define MAY_START true
#else
#define MAY_START IS_MAJORITY(recorded)
#endif
#ifdef ONE_WITNESS
#define MAY_RECOVER (surveyed != 0)
#else
#define MAY_RECOVER IS_MAJORITY(surveyed)
#endif

inline commit_epoch() {
    epoch++; recorded = 0
}

inline start_change() {
    configuration = plan; plan = 0
}

#define WITNESS_STEPS(w) \
    :: d_step { \
        !is_recovering && !(recorded & (1 << w)) -> \
        recorded_epoch[w] = epoch; recorded_configuration[w] = configuration; recorded_plan[w] = plan; \
        recorded = recorded | (1 << w) \
    } \
    :: d_step { \
        is_recovering && !(surveyed & (1 << w)) -> \
        newest = (surveyed == 0 || recorded_epoch[w] > recorded_epoch[newest] -> w : newest); \
        surveyed = surveyed | (1 << w) \
    }

active proctype Cluster() {
end:
    do
    WITNESS_STEPS(0) WITNESS_STEPS(1) WITNESS_STEPS(2)
    :: d_step {
        !is_recovering && plan == 0 && IS_MAJORITY(recorded) && change_count < CHANGES ->
        change_count++; plan = change_count; commit_epoch();
#ifdef NO_PLAN
        start_change(); committed_configuration = configuration
#endif
    }
    :: d_step { !is_recovering && plan != 0 && MAY_START -> start_change(); commit_epoch(); committed_configuration = configuration }
    /* Any other change of the topology. It keeps a plan. */
    :: d_step { !is_recovering && other_count < OTHER_EPOCHS -> other_count++; commit_epoch() }
    :: d_step { !is_recovering && recovery_count < RECOVERIES -> recovery_count++; is_recovering = true }
    :: d_step {
        is_recovering && MAY_RECOVER ->
        configuration = recorded_configuration[newest]; plan = recorded_plan[newest];
#ifdef RECOVERS
        assert(configuration == committed_configuration);
#endif
#ifndef KEEP_PLAN
        if
        :: plan != 0 -> start_change()
        :: else
        fi;
#endif
        assert(configuration >= committed_configuration);
        commit_epoch(); is_recovering = false; surveyed = 0; newest = 0
    }
    /* A recovered catalog serves once most witnesses have recorded its topology. */
    :: d_step { !is_recovering && IS_MAJORITY(recorded) && configuration > committed_configuration -> committed_configuration = configuration }
    od
}
