package io.shunt.api;

import java.util.List;
import java.util.concurrent.CompletionStage;

/**
 * Computes the scores of several scans in one call, for a model that is remote or cheaper in batches. Everything that {@link
 * Scorer} requires and promises holds here too. A scan's score must not depend on the other scans of its batch.
 *
 * <p>If a call fails, its scans are tried again in smaller batches, until the scan that causes the failure is alone.
 */
public interface BatchScorer {
    /** The highest value of {@link #getMaxConcurrency}. */
    int CONCURRENCY_LIMIT = 1_024;

    /** The highest value of {@link #getMaxBatchSize}. */
    int BATCH_SIZE_LIMIT = 512;

    /** Returns one score for each of {@code scans}, in their order. It may block, or complete the result on any thread. */
    CompletionStage<int[]> scoreBatch(List<Scan> scans);

    /**
     * Returns how many calls one worker may have unfinished. Further scans wait in the worker's queue, the most urgent first.
     * A call that hangs stops counting. It is read once, after the constructor.
     */
    int getMaxConcurrency();

    /** Returns the most scans for one call. A worker does not wait for a batch to fill. It is read once, after the constructor. */
    default int getMaxBatchSize() {
        return 64;
    }
}
