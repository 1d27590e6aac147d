package io.shunt.worker.scoring;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The scorers that a worker holds. Only the event loop calls it. */
@FunctionalInterface
public interface ScorerSource {
    /** Returns the scorers in the order of the topology's scorer names, or null if the worker lacks this digest. */
    @Nullable
    List<LoadedScorer> findScorers(long scorerDigest);

    /** Returns whether the worker is about to hold {@code scorerDigest} without an operator's help. */
    default boolean isLoading(long scorerDigest) {
        return false;
    }
}
