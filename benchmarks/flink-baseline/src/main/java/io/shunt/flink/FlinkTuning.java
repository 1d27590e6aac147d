package io.shunt.flink;

import io.shunt.bench.peer.PeerParameters;
import java.util.Map;

/** The client's parameters. journal/decisions/flink-baseline.md has the runs so far. */
final class FlinkTuning {
    static final PeerParameters PARAMETERS = PeerParameters.fromEnvironment(Map.of(
            // It must be below the 30 s timeout of a rule change.
            "warm_up_ms", 15_000,
            // How long a client gathers screens for one packet to one task manager.
            "batch_ms", 3,
            // How long a screen waits before each further attempt.
            "hedge_ms", 50,
            // The attempts that a client may add, as a percentage of its screens.
            "hedge_percent", 3));

    private FlinkTuning() {}
}
