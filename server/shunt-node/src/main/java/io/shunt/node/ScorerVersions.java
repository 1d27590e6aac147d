package io.shunt.node;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.shunt.api.Scorer;
import io.shunt.catalog.ScorerRegistration;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.BackgroundExecutor;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.Component;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.HeldScorers;
import io.shunt.protocol.wire.NodeReport;
import io.shunt.protocol.wire.ScorerReport;
import io.shunt.worker.scoring.ScorerSandbox;
import io.shunt.worker.scoring.ScorerSource;
import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The scorers that a worker holds: those of its cluster file, and the catalog's active ones if it was started with them
 * before. Restarting every worker with new scorers therefore changes no score until an operator activates them.
 */
final class ScorerVersions implements Component, ScorerSource {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerVersions.class);

    /** The first topology can come from a replica that lags behind an activation. */
    private static final long DELETION_DELAY_NANOS = MINUTES.toNanos(10);

    /** Instantiates scorers. Their constructors may block. */
    @FunctionalInterface
    interface Loader {
        LoadedScorers loadScorers(ScorerArchive.Version version) throws IOException;
    }

    record LoadedScorers(
            ScorerArchive.Version version,
            List<Scorer> scorers,
            @Nullable ScorerSandbox sandbox) {
        List<String> listNames() {
            return version.scorers().stream().map(ScorerConfig::name).toList();
        }
    }

    private final EventLoop loop;
    private final ScorerArchive archive;
    private final ScorerArchive.Version configuredVersion;
    private final LoadedScorers configuredScorers;
    private final Loader loader;
    private final BackgroundExecutor background;
    private final Map<Long, LoadedScorers> scorersByDigest = new LinkedHashMap<>();
    private @Nullable Long activeDigest;
    private int loadingCount;
    private Cancellable deletionTimer = () -> {};

    ScorerVersions(
            NodeContext context,
            ScorerArchive archive,
            ScorerArchive.Version configuredVersion,
            Loader loader,
            BackgroundExecutor background)
            throws IOException {
        this.loop = context.loop();
        this.archive = archive;
        this.configuredVersion = configuredVersion;
        this.loader = loader;
        this.background = background;
        configuredScorers = loader.loadScorers(configuredVersion);
        scorersByDigest.put(configuredVersion.digest(), configuredScorers);
        context.metrics()
                .registerGauge(
                        "scorers_missing",
                        () -> activeDigest == null || scorersByDigest.containsKey(activeDigest) ? 0 : 1);
        context.metrics()
                .registerGauge(
                        "scorers_differ", () -> activeDigest == null || activeDigest == getConfiguredDigest() ? 0 : 1);
    }

    @Override
    public @Nullable List<Scorer> findScorers(long scorerDigest) {
        LoadedScorers loaded = scorersByDigest.get(scorerDigest);
        return loaded == null ? null : loaded.scorers();
    }

    @Override
    public @Nullable ScorerSandbox findSandbox(long scorerDigest) {
        LoadedScorers loaded = scorersByDigest.get(scorerDigest);
        return loaded == null ? null : loaded.sandbox();
    }

    ScorerReport describeScorers() {
        return ScorerReport.newBuilder()
                .setConfiguredDigest(configuredVersion.digest())
                .setSettingsDigest(ScorerConfig.computeSettingsDigest(configuredVersion.scorers()))
                .build();
    }

    void addToReport(NodeReport.Builder report) {
        long configuredDigest = getConfiguredDigest();
        report.setScorerDigest(formatDigest(configuredDigest));
        scorersByDigest.forEach((digest, loaded) -> {
            if (digest == configuredDigest || digest != configuredVersion.digest()) {
                report.addHeldScorers(
                        HeldScorers.newBuilder().setDigest(formatDigest(digest)).addAllNames(loaded.listNames()));
            }
        });
    }

    /** Returns the legacy digest of the configured scorers while they are active under it. */
    private long getConfiguredDigest() {
        return activeDigest != null && configuredScorers.equals(scorersByDigest.get(activeDigest))
                ? activeDigest
                : configuredVersion.digest();
    }

    @Override
    public void onTopology(Topology topology) {
        long digest = topology.getState().getScorerDigest();
        if (topology.getEpoch() == 0
                || ScorerRegistration.isPending(describeScorers(), topology.getState())
                || Objects.equals(activeDigest, digest)) {
            return;
        }
        activeDigest = digest;
        deletionTimer.cancel();
        if (scorersByDigest.containsKey(digest)) {
            finishActivation(digest);
            return;
        }
        loadingCount++;
        background.submit(
                () -> loadArchivedScorers(digest),
                scorers -> {
                    loadingCount--;
                    scorers.ifPresent(loaded -> scorersByDigest.put(digest, loaded));
                    finishActivation(digest);
                },
                exception -> {
                    loadingCount--;
                    LOG.error("Cannot load the active scorer_digest={}", formatDigest(digest), exception);
                    finishActivation(digest);
                });
    }

    private Optional<LoadedScorers> loadArchivedScorers(long digest) throws IOException {
        Optional<ScorerArchive.Version> version = archive.findVersion(digest);
        if (version.isEmpty() && digest == configuredVersion.legacyDigest()) {
            archive.addLegacyVersion(configuredVersion);
            version = archive.findVersion(digest);
        }
        if (version.isPresent()) {
            return Optional.of(
                    version.get().digest() == configuredVersion.digest()
                            ? configuredScorers
                            : loader.loadScorers(version.get()));
        }

        return Optional.empty();
    }

    private void finishActivation(long digest) {
        boolean isHeld = scorersByDigest.containsKey(digest);
        if (digest != getConfiguredDigest()) {
            LOG.warn(
                    "This worker is configured with scorer_digest={}, but the cluster uses scorer_digest={}. {} See: shunt scorers status",
                    formatDigest(configuredVersion.digest()),
                    formatDigest(digest),
                    isHeld ? "It scores with its copy of those." : "It scores no rows.");
        }
        if (isHeld && loadingCount == 0) {
            deletionTimer.cancel();
            deletionTimer = loop.schedule(DELETION_DELAY_NANOS, this::deleteUnheldVersions);
        }
    }

    private void deleteUnheldVersions() {
        Set<Long> heldDigests = Set.copyOf(scorersByDigest.keySet());
        background.submit(
                () -> {
                    archive.retainVersions(heldDigests);
                    return heldDigests;
                },
                _ -> {},
                exception -> LOG.warn("Cannot delete earlier scorers", exception));
    }

    @Override
    public @Nullable String getUnreadyReason() {
        return loadingCount == 0 ? null : "loading the active scorers";
    }

    private static String formatDigest(long digest) {
        return HexFormat.of().toHexDigits(digest);
    }
}
