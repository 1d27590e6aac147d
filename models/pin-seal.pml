/*
 * The version pin across seals (QuorumPinner and GenerationSwitch), from three replicas to five, or with SHRINK from five to three.
 *
 * The log alternates activations and seals, so a position is one number, and position / 2 is its generation. A seal is committed
 * once most replicas of its generation have entered that generation. A replica's position never falls: pin.pml covers restarts.
 * The exception is the last added replica, which may restart, and answers from the seal's position if its process is older than the seal.
 * A coordinator may start from the cluster file, and a replica answers until it knows of its own removal.
 *
 * Safety (P3, P4): a round returns at least every position that was returned before it started.
 *
 * Variants that must fail:
 *   FIXED_REPLICAS  a coordinator keeps the replicas with which it started the round
 *   TWO_AT_ONCE     a seal changes two replicas
 *   EARLY_SEAL      a generation is sealed before most of its replicas have entered it
 *   ANY_PROCESS     an added replica answers from the seal's position even after a restart
 */
#define N 5
#define MAX_POSITION 5
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
#define REPLICAS(position) replicas[(position) / 2]
#define IS_MAJORITY(mask, position) (2 * COUNT((mask) & REPLICAS(position)) > COUNT(REPLICAS(position)))
#define HOLDERS(position) ((known[0] >= position) | (known[1] >= position) << 1 | (known[2] >= position) << 2 \
    | (known[3] >= position) << 3 | (known[4] >= position) << 4)

#ifdef TWO_AT_ONCE
byte replicas[3] = { 7, 31, 28 };
#elif defined(SHRINK)
byte replicas[3] = { 31, 30, 28 };
#else
byte replicas[3] = { 7, 15, 31 };
#endif
#ifdef FIXED_REPLICAS
#define QUORUM_POSITION first_position
#else
#define QUORUM_POSITION highest
#endif
#ifdef EARLY_SEAL
#define MAY_SEAL true
#else
#define MAY_SEAL IS_MAJORITY(HOLDERS(committed - 1), committed)
#endif

#define LAST_SEAL 4
#ifdef ANY_PROCESS
#define MAY_CROSS true
#else
#define MAY_CROSS predates_seal
#endif

byte committed, returned;
bool predates_seal = true, has_restarted;
byte known[N];

#define APPLY(r) :: d_step { known[r] < committed -> known[r] = committed }

active proctype Log() {
end:
    do
    :: d_step { committed < MAX_POSITION && (committed % 2 == 0 || MAY_SEAL) -> committed++ }
    APPLY(0) APPLY(1) APPLY(2) APPLY(3) APPLY(4)
#ifndef SHRINK
    :: d_step { MAY_CROSS && committed >= LAST_SEAL && known[4] < LAST_SEAL -> known[4] = LAST_SEAL }
    :: d_step { !has_restarted -> has_restarted = true; known[4] = 0; predates_seal = committed < LAST_SEAL }
#endif
    od
}

/* Once the round has a target, it writes it back, and a reply with another generation raises it. */
#define ASK(r) \
    :: d_step { \
        (REPLICAS(QUORUM_POSITION) & REPLICAS(known[r]) & ~answered & 1 << r) != 0 -> \
        known[r] = (has_target -> MAX(known[r], highest) : known[r]); \
        highest = MAX(highest, known[r]); \
        if \
        :: has_target && highest / 2 > target / 2 -> target = highest; answered = 0 \
        :: else \
        fi; \
        answered = answered | 1 << r \
    }

active proctype Coordinator() {
    byte highest, first_position, target, required, answered, round_count;
    bool has_target;
    do
    :: round_count == 2 -> break
    :: else ->
        atomic {
            round_count++;
            required = returned;
            select (highest : 0 .. committed);
#ifdef FIXED_REPLICAS
            first_position = highest
#endif
        }
end:
        do
        ASK(0) ASK(1) ASK(2) ASK(3) ASK(4)
        :: d_step { !has_target && IS_MAJORITY(answered, QUORUM_POSITION) -> has_target = true; target = highest; answered = 0 }
        :: atomic {
            has_target && IS_MAJORITY(answered, QUORUM_POSITION) ->
            assert(target >= required);
            returned = target;
            has_target = false; target = 0; required = 0; answered = 0; highest = 0;
            break
        }
        od
    od
}
