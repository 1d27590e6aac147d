package io.shunt.query.cost;

import io.shunt.protocol.ScorerSet;

/** The CPU time that scorers take for a row, as learned from replies. */
public interface ScorerCosts {
    /** Returns the CPU time of one call of each of {@code rowScorers}, for a row of one stream. */
    float estimateScoreNanos(ScorerSet rowScorers, int streamHash);

    void recordScoreNanos(int scorerIndex, int streamHash, long cpuNanos);
}
