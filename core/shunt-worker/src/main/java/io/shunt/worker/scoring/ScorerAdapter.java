package io.shunt.worker.scoring;

import io.shunt.api.BatchScorer;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Presents a {@link Scorer} as a {@link BatchScorer} whose calls have one scan each. */
public record ScorerAdapter(Scorer scorer) implements BatchScorer {
    @Override
    public CompletionStage<int[]> scoreBatch(List<Scan> scans) {
        return CompletableFuture.completedFuture(new int[] {scorer.score(scans.getFirst())});
    }

    @Override
    public int getMaxConcurrency() {
        return ScorerLimits.AUTOMATIC_CONCURRENCY;
    }

    @Override
    public int getMaxBatchSize() {
        return 1;
    }
}
