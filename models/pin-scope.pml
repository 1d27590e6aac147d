/*
 * Partial pins (QuorumPinner.servePartialPins and EpochRequirements), for one scope.
 *
 * Each epoch either changes something in the scope or not, and the rule version rises independently. A replica learns committed
 * epochs at any time, may skip some, and may restart. It reports the epoch of the last change that it cannot rule out. The
 * coordinator's stable pin is any that a majority has reported. pin.pml covers the rounds that end with a write-back.
 *
 * Safety (P3, P4, P8): a partial pin has every version, and every change in the scope, that a majority had when its round started.
 * That covers each acknowledgement, each result, and the topology of each writer.
 *
 * Variants that must fail:
 *   TRUST_SKIPS     a replica that skips an epoch takes it to have changed nothing
 *   ANY_VERSION     a reply counts although it has a newer rule version
 *   OLD_REPLIES     a reply from before the round counts
 *   ONE_REPLY       one reply suffices
 */
#define N 3
#ifndef MAX_EPOCH
#define MAX_EPOCH 2 /* at most 3 */
#endif
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define ON_MAJORITY(values, x) ((values[0] >= (x)) + (values[1] >= (x)) + (values[2] >= (x)) >= 2)

byte committed_epoch, committed_version;
byte last_change[MAX_EPOCH + 1]; /* for each epoch, the last one up to it that changed the scope */
byte epoch[N], version[N], required[N];

byte stable_epoch, stable_version;
bool is_running;
byte expected_epoch, expected_version;
bool has_replied[N];
byte reported_required[N], reported_version[N];

#ifdef TRUST_SKIPS
#define KEEPS_REQUIRED(r, e) (last_change[e] != e)
#else
#define KEEPS_REQUIRED(r, e) (last_change[e] != e && epoch[r] + 1 == e)
#endif
#ifdef ANY_VERSION
#define COUNTS(r) (has_replied[r] && reported_required[r] <= stable_epoch)
#else
#define COUNTS(r) (has_replied[r] && reported_required[r] <= stable_epoch && reported_version[r] <= stable_version)
#endif
#ifdef ONE_REPLY
#define QUORUM 1
#else
#define QUORUM 2
#endif
#ifdef OLD_REPLIES
#define IS_FRESH true
#else
#define IS_FRESH is_running
#endif

#define LEARN(r, e) \
    :: d_step { epoch[r] < e && e <= committed_epoch -> required[r] = (KEEPS_REQUIRED(r, e) -> required[r] : e); epoch[r] = e }

/* A restarted replica first applies what was committed. */
#define REPLICA(r) \
    LEARN(r, 1) LEARN(r, 2) LEARN(r, 3) \
    :: d_step { version[r] = committed_version } \
    :: d_step { epoch[r] = committed_epoch; required[r] = committed_epoch; version[r] = committed_version } \
    :: d_step { \
        IS_FRESH -> \
        has_replied[r] = true; \
        reported_required[r] = MAX(reported_required[r], required[r]); \
        reported_version[r] = MAX(reported_version[r], version[r]) }

active proctype System() {
end:
    do
    :: d_step { committed_epoch < MAX_EPOCH -> committed_epoch++; last_change[committed_epoch] = committed_epoch }
    :: d_step { committed_epoch < MAX_EPOCH -> committed_epoch++; last_change[committed_epoch] = last_change[committed_epoch - 1] }
    :: d_step { committed_version = 1 }
    REPLICA(0) REPLICA(1) REPLICA(2)
    :: d_step { ON_MAJORITY(epoch, stable_epoch + 1) -> stable_epoch++ }
    :: d_step { ON_MAJORITY(version, 1) -> stable_version = 1 }
    :: d_step {
        !is_running ->
        is_running = true;
        expected_epoch = ON_MAJORITY(epoch, 1) + ON_MAJORITY(epoch, 2) + ON_MAJORITY(epoch, 3);
        expected_version = ON_MAJORITY(version, 1)
    }
    :: d_step {
        is_running && COUNTS(0) + COUNTS(1) + COUNTS(2) >= QUORUM ->
        assert(stable_epoch >= last_change[expected_epoch] && stable_version >= expected_version)
    }
    od
}
