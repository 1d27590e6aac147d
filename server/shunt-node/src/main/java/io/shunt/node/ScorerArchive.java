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
            return ScorerDigests.describeVersion(scorers, baseDirectory);
        }

        @Override
        public void addLegacyVersion(Version version) {}

        @Override
        public Optional<Version> findVersion(long digest) {
            return Optional.empty();
        }

        @Override
        public void retainVersions(Set<Long> digests) {}
    };

    /**
     * Scorers whose class paths are relative to {@code baseDirectory}.
     *
     * @param legacyDigest the digest of release 0.2.0, which a catalog may still hold. Different settings can share it
     * @param isParentFirst whether the class paths are loaded as in 0.2.0: after the node's own, and not as the context class loader
     */
    record Version(
            long digest, long legacyDigest, List<ScorerConfig> scorers, Path baseDirectory, boolean isParentFirst) {
        public boolean hasDigest(long expectedDigest) {
            return expectedDigest == digest || expectedDigest == legacyDigest;
        }

        /** Returns this version as it scores under {@code activeDigest}, which is one of its two. */
        public Version resolveDigest(long activeDigest) {
            return new Version(
                    digest,
                    legacyDigest,
                    scorers,
                    baseDirectory,
                    activeDigest != digest && ScorerDigests.hasClassPath(scorers));
        }
    }

    Version addVersion(List<ScorerConfig> scorers, Path baseDirectory) throws IOException;

    /** Records that the legacy digest of {@code version} stands for its settings, and no others. */
    void addLegacyVersion(Version version) throws IOException;

    /** Finds the version that was added under {@code digest}, which may be its legacy digest. */
    Optional<Version> findVersion(long digest) throws IOException;

    /** Deletes every other version. */
    void retainVersions(Set<Long> digests) throws IOException;
}
