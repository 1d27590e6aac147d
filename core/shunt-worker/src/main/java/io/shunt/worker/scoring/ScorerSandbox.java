package io.shunt.worker.scoring;

import io.shunt.api.Scorer;
import java.util.List;

/**
 * The child processes that run one version of the scorers. All rows share one, except those that may harm it, which run one
 * at a time in the isolated process. No method blocks.
 */
public interface ScorerSandbox {
    /** Returns scorers that call the shared process. They throw {@link ScoreException}. */
    List<Scorer> getSharedScorers();

    /** Like {@link #getSharedScorers}, for the isolated process. */
    List<Scorer> getIsolatedScorers();

    /**
     * Starts a shared process for later calls, unless one is starting. The current one is killed when only throttled calls
     * remain in it, or at the next replacement.
     */
    void replaceSharedProcess();

    /** Returns whether the isolated process is ready, and starts it otherwise. */
    boolean prepareIsolatedProcess();

    void killIsolatedProcess();
}
