package io.shunt.node;

import static io.shunt.protocol.KeptScorerVersions.formatDigest;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Instantiates the scorers of a worker's cluster file and of its archive. Every method that loads may block. */
final class ScorerVersionLoader {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerVersionLoader.class);

    private final ScorerArchive archive;
    private final ScorerArchive.Version configuredVersion;
    private final Factory factory;

    /** Instantiates scorers. Their constructors may block. */
    @FunctionalInterface
    interface Factory {
        LoadedScorers loadScorers(ScorerArchive.Version version) throws IOException;
    }

    ScorerVersionLoader(ScorerArchive archive, ScorerArchive.Version configuredVersion, Factory factory) {
        this.archive = archive;
        this.configuredVersion = configuredVersion;
        this.factory = factory;
    }

    /** Returns null if they fail and have a class path, but have a copy from 0.2.0 or load in its order. */
    @Nullable
    LoadedScorers loadConfiguredScorers() throws IOException {
        try {
            return factory.loadScorers(configuredVersion);
        } catch (IOException e) {
            ScorerArchive.Version legacyVersion = configuredVersion.resolveDigest(configuredVersion.legacyDigest());
            if (!legacyVersion.isParentFirst()
                    || (archive.findVersion(legacyVersion.legacyDigest()).isEmpty() && !canLoad(legacyVersion))) {
                throw e;
            }
            LOG.error(
                    "Cannot load scorer_digest={} with class_path before Shunt's libraries. Correct class_path before an activation: {}",
                    formatDigest(configuredVersion.digest()),
                    e.getMessage());
            return null;
        }
    }

    private boolean canLoad(ScorerArchive.Version version) {
        try {
            factory.loadScorers(version).processKiller().run();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns nothing if the archive lacks {@code digest}, and {@code configuredScorers} if those are that version. */
    Optional<LoadedScorers> loadArchivedScorers(
            long digest, boolean isLegacyConfirmed, @Nullable LoadedScorers configuredScorers) throws IOException {
        Optional<ScorerArchive.Version> version = Optional.empty();
        try {
            version = archive.findVersion(digest);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot read the copy of scorer_digest={}: {}", formatDigest(digest), e.toString());
        }
        if (version.isEmpty() && digest == configuredVersion.legacyDigest() && isLegacyConfirmed) {
            archive.addLegacyVersion(configuredVersion);
            version = archive.findVersion(digest);
        }
        if (version.isPresent()) {
            return Optional.of(
                    configuredScorers != null
                                    && version.get().digest() == configuredVersion.digest()
                                    && version.get().contentHash().equals(configuredVersion.contentHash())
                                    && !version.get().isParentFirst()
                            ? configuredScorers
                            : factory.loadScorers(version.get()));
        }

        return Optional.empty();
    }
}
