package io.shunt.node;

import io.shunt.node.config.ScorerConfig;
import io.shunt.worker.scoring.LoadedScorer;
import java.util.List;

/** The instances of one version's scorers. {@code processKiller} blocks until their child processes have ended. */
record LoadedScorers(ScorerArchive.Version version, List<LoadedScorer> scorers, Runnable processKiller) {
    List<String> listNames() {
        return version.scorers().stream().map(ScorerConfig::name).toList();
    }
}
