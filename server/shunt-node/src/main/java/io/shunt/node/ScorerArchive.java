package io.shunt.node;

import com.google.protobuf.ByteString;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.wire.ClusterState;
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
        public void setTopology(ClusterState topology) {}

        @Override
        public void retainVersions(Set<Long> digests) {}
    };

    /**
     * Scorers whose class paths are relative to {@code baseDirectory}.
     *
     * @param unorderedDigest the digest of releases 0.3.0 to 0.5.0, which a catalog may still hold. Settings in any order share it, so only a copy under it has the right order
     * @param legacyDigest the digest of release 0.2.0, which a catalog may still hold. Different settings can share it
     * @param contentHash the SHA-256 of what {@code digest} covers, which tells apart versions whose digests collide
     * @param isParentFirst whether the class paths are loaded as in 0.2.0: after the node's own, and not as the context class loader
     */
    record Version(
            long digest,
            long unorderedDigest,
            long legacyDigest,
            ByteString contentHash,
            List<ScorerConfig> scorers,
            Path baseDirectory,
            boolean isParentFirst) {
        public boolean hasDigest(long expectedDigest) {
            return isTransferableAs(expectedDigest) || expectedDigest == legacyDigest;
        }

        /** Returns whether {@code activeDigest}, which is one of its digests, rules out another order of the settings. */
        public boolean hasSettingsOrderOf(long activeDigest) {
            return activeDigest == digest || digest == unorderedDigest;
        }

        /** Returns whether a package of this version can have {@code expectedDigest}. A copy under a legacy digest lacks the names of its files. */
        boolean isTransferableAs(long expectedDigest) {
            return expectedDigest == digest || expectedDigest == unorderedDigest;
        }

        /** Returns whether {@code topology} has published other content under {@code activeDigest}. */
        boolean conflictsWith(ClusterState topology, long activeDigest) {
            return !KeptScorerVersions.findContentHash(topology, activeDigest)
                    .orElse(contentHash)
                    .equals(contentHash);
        }

        /** Returns this version as it scores under {@code activeDigest}, which is one of its digests. */
        public Version resolveDigest(long activeDigest) {
            return new Version(
                    digest,
                    unorderedDigest,
                    legacyDigest,
                    contentHash,
                    scorers,
                    baseDirectory,
                    !isTransferableAs(activeDigest) && ScorerDigests.hasClassPath(scorers));
        }
    }

    Version addVersion(List<ScorerConfig> scorers, Path baseDirectory) throws IOException;

    /** Records that the legacy digest of {@code version} stands for its settings, and no others. */
    void addLegacyVersion(Version version) throws IOException;

    /** Hides the copies that {@code topology} does not permit from {@link #findVersion}. It does not block. */
    void setTopology(ClusterState topology);

    /** Finds the version that was added under {@code digest}, which may be any of its digests. */
    Optional<Version> findVersion(long digest) throws IOException;

    /** Deletes every other version. */
    void retainVersions(Set<Long> digests) throws IOException;
}
