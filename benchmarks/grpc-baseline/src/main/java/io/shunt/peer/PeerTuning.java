package io.shunt.peer;

import io.shunt.bench.peer.PeerParameters;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The parameters of the peer stack, from {@code SHUNT_PEER_TUNING}, which the nodes inherit. journal/decisions/peer-stack.md has
 * the runs behind the defaults.
 */
enum PeerTuning {
    /** The duration of the warm-up. It must be below the 30 s timeout of a rule change. */
    WARM_UP_MS(15_000),
    /** How long a busy client gathers screens for one call. 0 sends a call for each. */
    CLIENT_BATCH_MS(20),
    /** How long a busy coordinator gathers screens for one write and one join. 0 starts each call's screens at once. */
    COORDINATOR_BATCH_MS(12),
    /** The stand-in cost of the rows of one join call. */
    CHUNK_MS(8),
    /** The client hedges only screens, because a second sweep would double the work under overload. */
    CLIENT_SCREEN_HEDGE_MS(90),
    SCREEN_HEDGE_MS(40),
    SWEEP_HEDGE_MS(120),
    READ_HEDGE_MS(60),
    /** A client sends at most this percentage of its recently answered sweeps, and refuses the others. */
    SWEEP_THROTTLE_PERCENT(130),
    /** A coordinator refuses sweeps while their chunks wait this long on the join workers, on average. */
    SHED_WAIT_MS(60),
    /** The threads of each worker for a scorer that blocks. */
    SCORER_THREADS(32),
    /** How long a backend is avoided after it has lost its calls to hedges. */
    EJECTION_MS(4_000),
    /** A coordinator refuses hedged screens while it has this many open calls of screens. */
    HEDGE_LIMIT_CALLS(8),
    /** How many backends the least-request balancer samples. */
    CHOICE_COUNT(10);

    static final PeerParameters PARAMETERS = PeerParameters.fromEnvironment(
            Stream.of(values()).collect(Collectors.toMap(tuning -> tuning.key, tuning -> tuning.defaultValue)));

    private final String key = name().toLowerCase(Locale.ROOT);
    private final int defaultValue;

    PeerTuning(int defaultValue) {
        this.defaultValue = defaultValue;
    }

    int getValue() {
        return PARAMETERS.getValue(key);
    }

    long getNanos() {
        return PARAMETERS.getNanos(key);
    }
}
