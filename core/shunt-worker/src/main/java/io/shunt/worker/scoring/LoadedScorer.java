package io.shunt.worker.scoring;

import io.shunt.api.BatchScorer;
import io.shunt.protocol.runtime.Processor;
import org.jspecify.annotations.Nullable;

/**
 * One scorer of one version.
 *
 * @param runner runs all ordinary rows
 * @param sandbox null if the scorer runs in the worker's process
 */
public record LoadedScorer(
        String name,
        ScorerLimits limits,
        BatchRunner runner,
        @Nullable ScorerSandbox sandbox) {
    public static LoadedScorer createInWorker(
            String name, BatchScorer scorer, ScorerLimits limits, Processor processor) {
        return new LoadedScorer(name, limits, new ThreadBatchRunner(processor, scorer, limits), null);
    }
}
