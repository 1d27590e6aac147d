package io.shunt.worker;

import io.shunt.api.Scorer;
import io.shunt.worker.scoring.ScorerSource;
import java.util.List;

/**
 * The configuration of a worker.
 *
 * @param joinCostNanos stand-in CPU time for each joined row, on top of real matching
 * @param cpuCores the cores that the stages may use
 */
public record WorkerSettings(ScorerSource scorers, long joinCostNanos, double cpuCores) {
    /** For a worker that holds one version of the scorers. */
    public WorkerSettings(List<Scorer> scorers, long scorerDigest, long joinCostNanos, double cpuCores) {
        this(digest -> digest == scorerDigest ? scorers : null, joinCostNanos, cpuCores);
    }
}
