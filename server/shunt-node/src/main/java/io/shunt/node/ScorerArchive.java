package io.shunt.node;

import io.shunt.node.config.ScorerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Keeps the scorers that a worker has been started with, so that it still has them after a start with others. Calls block. */
public interface ScorerArchive {
    /** Keeps nothing, for a node without a data directory. */
    ScorerArchive NONE = new ScorerArchive() {
        @Override
        public Version addVersion(List<ScorerConfig> scorers, Path baseDirectory) throws IOException {
            return new Version(ScorerDigests.computeDigest(scorers, baseDirectory), scorers, baseDirectory);
        }

        @Override
        public Optional<Version> findVersion(long digest) {
            return Optional.empty();
        }

        @Override
        public void retainVersions(Set<Long> digests) {}
    };

    /** Scorers whose class paths are relative to {@code baseDirectory}. */
    record Version(long digest, List<ScorerConfig> scorers, Path baseDirectory) {}

    Version addVersion(List<ScorerConfig> scorers, Path baseDirectory) throws IOException;

    Optional<Version> findVersion(long digest) throws IOException;

    /** Deletes every other version. */
    void retainVersions(Set<Long> digests) throws IOException;
}
