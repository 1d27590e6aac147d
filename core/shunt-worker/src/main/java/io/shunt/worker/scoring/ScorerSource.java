package io.shunt.worker.scoring;

import io.shunt.api.Scorer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The scorers that a worker holds. Only the event loop calls it. */
@FunctionalInterface
public interface ScorerSource {
    /** Returns the scorers in the order of the topology's scorer names, or null if the worker lacks this digest. */
    @Nullable
    List<Scorer> findScorers(long scorerDigest);

    /** Returns null if the worker lacks this digest, or if its scorers are stand-ins, which run in the worker's process. */
    default @Nullable ScorerSandbox findSandbox(long scorerDigest) {
        return null;
    }
}
