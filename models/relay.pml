/*
 * Pins through a chain of relays (RelayedPinner and PinRelay). Node 0 reads the replicas, which pin.pml shows to act as
 * one register; node i asks node i - 1. A channel holds its last message and delivers it any number of times, at any
 * time. Any node may also read the replicas directly, and may start a round of its own at any time.
 *
 * Safety (P3, P4): a round returns at least the version that the register had when the round started.
 *
 * Variants that must fail:
 *   JOIN_RUNNING  a request shares the relay's newest round, even if that is already running
 *   ANY_REPLY     a reply ends every round, whatever sequence number it answers
 */
#define NODES 3
#define ROUNDS 2

typedef Node {
    byte sequence;                   /* of the newest round */
    byte finished;                   /* every round up to this one has ended */
    byte version;
    byte required[ROUNDS + 1];       /* the register at the start of each round */
    byte child_sequence[ROUNDS + 1]; /* the request that shares each round */
    byte waiting;                    /* the request that waits for the next round */
    byte request;                    /* the channel to the parent */
    byte reply_sequence;             /* the channel from the parent or the replicas */
    byte reply_version
}

Node node[NODES];
byte active_version;

proctype Coordinator(byte i) {
end:
    do
    :: d_step {
        node[i].sequence < ROUNDS ->
        node[i].sequence++;
        node[i].required[node[i].sequence] = active_version;
        node[i].child_sequence[node[i].sequence] = node[i].waiting;
        node[i].waiting = 0
    }
    :: d_step { i > 0 -> node[i].request = node[i].sequence }
    :: d_step { node[i].reply_sequence = node[i].sequence; node[i].reply_version = active_version }
    :: d_step {
        i > 0 ->
#ifdef JOIN_RUNNING
        node[i - 1].child_sequence[node[i - 1].sequence] = node[i].request
#else
        node[i - 1].waiting = node[i].request
#endif
    }
    :: d_step {
#ifdef ANY_REPLY
        node[i].reply_sequence > 0 && node[i].finished < node[i].sequence ->
#else
        node[i].finished < node[i].reply_sequence ->
#endif
        node[i].finished++;
        node[i].version = (node[i].reply_version > node[i].version -> node[i].reply_version : node[i].version);
        assert(node[i].version >= node[i].required[node[i].finished]);
        if
        :: node[i].child_sequence[node[i].finished] > 0 ->
            node[i + 1].reply_sequence = node[i].child_sequence[node[i].finished];
            node[i + 1].reply_version = node[i].version
        :: else
        fi
    }
    :: d_step { i == 0 && active_version == 0 -> active_version++ }
    od
}

init {
    byte index;
    atomic { for (index : 0 .. NODES - 1) { run Coordinator(index) } }
}
