package io.shunt.query.cost;

import io.shunt.protocol.ScorerSet;
import java.util.HashMap;
import java.util.Map;

/** What one sweep learns about inactive scorers. They can cost far more than the active ones, whose estimates size the batches of screens. */
public final class InactiveScorerCosts implements ScorerCosts {
    private final CostModel activeModel;
    private final Map<Integer, RowCostModel> costsByScorer = new HashMap<>();

    public InactiveScorerCosts(CostModel activeModel) {
        this.activeModel = activeModel;
    }

    /** A scorer that has not replied yet is taken to cost as much as its active version. */
    @Override
    public float estimateScoreNanos(ScorerSet rowScorers, int streamHash) {
        float cpuNanos = 0;
        for (int scorerIndex : rowScorers.indexes()) {
            cpuNanos += costsByScorer
                    .getOrDefault(
                            scorerIndex, activeModel.getScorer(scorerIndex).getCosts())
                    .estimateCpuNanos(streamHash);
        }
        return cpuNanos;
    }

    @Override
    public void recordScoreNanos(int scorerIndex, int streamHash, long cpuNanos) {
        costsByScorer.computeIfAbsent(scorerIndex, _ -> new RowCostModel()).record(streamHash, cpuNanos);
    }
}
