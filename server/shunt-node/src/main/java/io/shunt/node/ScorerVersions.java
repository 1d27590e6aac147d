package io.shunt.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.scorer.ScorerRegistration;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.HeldScorers;
import io.shunt.protocol.wire.LegacySettings;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeReport;
import io.shunt.protocol.wire.ScorerReport;
import io.shunt.worker.scoring.LoadedScorer;
import io.shunt.worker.scoring.ScorerSource;
import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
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

    private static final long SETTINGS_REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** Instantiates scorers. Their constructors may block. */
    @FunctionalInterface
    interface Loader {
        LoadedScorers loadScorers(ScorerArchive.Version version) throws IOException;
    }

    record LoadedScorers(ScorerArchive.Version version, List<LoadedScorer> scorers, Runnable processKiller) {
        List<String> listNames() {
            return version.scorers().stream().map(ScorerConfig::name).toList();
        }
    }

    private final NodeContext context;
    private final EventLoop loop;
    private final ScorerArchive archive;
    private final ScorerArchive.Version configuredVersion;
    private final @Nullable LoadedScorers configuredScorers;
    private final Loader loader;
    private final BackgroundExecutor background;
    private final LongPredicate isAlias;
    private final Map<Long, LoadedScorers> scorersByDigest = new LinkedHashMap<>();
    private @Nullable Long activeDigest;
    private boolean isAdoptionPending;
    private int loadingCount;
    private Cancellable deletionTimer = () -> {};
    private List<Member> workers = List.of();

    /** Present while other workers are asked for the settings of the active digest. */
    private @Nullable Cancellable settingsRequestTimer;

    ScorerVersions(
            NodeContext context,
            ScorerArchive archive,
            ScorerArchive.Version configuredVersion,
            Loader loader,
            BackgroundExecutor background,
            LongPredicate isAlias)
            throws IOException {
        this.isAlias = isAlias;
        this.context = context;
        this.loop = context.loop();
        this.archive = archive;
        this.configuredVersion = configuredVersion;
        this.loader = loader;
        this.background = background;
        configuredScorers = loadConfiguredScorers(archive, configuredVersion, loader);
        if (configuredScorers != null) {
            scorersByDigest.put(configuredVersion.digest(), configuredScorers);
        }
        context.metrics()
                .registerGauge(
                        "scorers_missing",
                        () -> activeDigest == null || scorersByDigest.containsKey(activeDigest) ? 0 : 1);
        context.metrics()
                .registerGauge(
                        "scorers_differ", () -> activeDigest == null || activeDigest == getConfiguredDigest() ? 0 : 1);
    }

    /** Returns null if they fail, but have a copy from 0.2.0 or load in its order. */
    private static @Nullable LoadedScorers loadConfiguredScorers(
            ScorerArchive archive, ScorerArchive.Version version, Loader loader) throws IOException {
        try {
            return loader.loadScorers(version);
        } catch (IOException e) {
            if (archive.findVersion(version.legacyDigest()).isEmpty() && !canLoadParentFirst(version, loader)) {
                throw e;
            }
            LOG.error(
                    "Cannot load scorer_digest={} with class_path before Shunt's libraries. Correct class_path before an activation: {}",
                    formatDigest(version.digest()),
                    e.getMessage());
            return null;
        }
    }

    private static boolean canLoadParentFirst(ScorerArchive.Version version, Loader loader) {
        ScorerArchive.Version legacyVersion = version.resolveDigest(version.legacyDigest());
        if (!legacyVersion.isParentFirst()) {
            return false;
        }
        try {
            loader.loadScorers(legacyVersion).processKiller().run();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public @Nullable List<LoadedScorer> findScorers(long scorerDigest) {
        LoadedScorers loaded = scorersByDigest.get(resolveAlias(scorerDigest));
        return loaded == null ? null : loaded.scorers();
    }

    /** Benchmarks and the warm-up activate the configured scorers under further digests. */
    private long resolveAlias(long digest) {
        return isAlias.test(digest) ? configuredVersion.digest() : digest;
    }

    boolean hasConfiguredScorers() {
        return configuredScorers != null;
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
                report.addHeldScorers(HeldScorers.newBuilder()
                        .setDigest(formatDigest(digest))
                        .addAllNames(loaded.listNames())
                        .addAllOnDemandNames(
                                ScorerConfig.listOnDemandNames(loaded.version().scorers())));
            }
        });
    }

    /** Returns the legacy digest of the configured scorers while they are active under it. */
    private long getConfiguredDigest() {
        return activeDigest != null
                        && configuredScorers != null
                        && configuredScorers.equals(scorersByDigest.get(activeDigest))
                ? activeDigest
                : configuredVersion.digest();
    }

    @Override
    public void onTopology(Topology topology) {
        long digest = resolveAlias(topology.getState().getScorerDigest());
        workers = topology.getWorkers();
        isAdoptionPending = ScorerRegistration.isPending(describeScorers(), topology.getState());
        if (topology.getEpoch() == 0 || isAdoptionPending || Objects.equals(activeDigest, digest)) {
            return;
        }
        activeDigest = digest;
        deletionTimer.cancel();
        cancelSettingsRequests();
        if (scorersByDigest.containsKey(digest)) {
            finishActivation(digest);
        } else {
            startLoading(digest, !ScorerDigests.hasAmbiguousSettings(configuredVersion));
        }
    }

    /** {@code isLegacyConfirmed} says whether the legacy digest of the configured scorers stands for their settings. */
    private void startLoading(long digest, boolean isLegacyConfirmed) {
        loadingCount++;
        background.submit(
                () -> loadArchivedScorers(digest, isLegacyConfirmed),
                scorers -> {
                    loadingCount--;
                    scorers.ifPresent(loaded -> scorersByDigest.put(digest, loaded));
                    if (scorers.isEmpty()
                            && !isLegacyConfirmed
                            && digest == configuredVersion.legacyDigest()
                            && Objects.equals(activeDigest, digest)) {
                        requestSettings(loop.random().nextInt(Math.max(1, workers.size())));
                    }
                    finishActivation(digest);
                },
                exception -> {
                    loadingCount--;
                    LOG.error("Cannot load the active scorer_digest={}", formatDigest(digest), exception);
                    finishActivation(digest);
                });
    }

    /** Asks one worker after another until one answers. Only a copy of the scorers has the settings of a legacy digest. */
    private void requestSettings(int workerIndex) {
        cancelSettingsRequests();
        int nextIndex = (workerIndex + 1) % Math.max(1, workers.size());
        settingsRequestTimer = loop.schedule(SETTINGS_REQUEST_INTERVAL_NANOS, () -> requestSettings(nextIndex));
        if (workerIndex < workers.size() && !workers.get(workerIndex).getId().equals(context.nodeId())) {
            CatalogMessages.send(
                    context.network().getPeer(workers.get(workerIndex).getId()),
                    CatalogMessage.newBuilder().setLegacySettingsRequest(configuredVersion.legacyDigest()));
        }
    }

    private void cancelSettingsRequests() {
        if (settingsRequestTimer != null) {
            settingsRequestTimer.cancel();
            settingsRequestTimer = null;
        }
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        if (message.hasLegacySettingsRequest()) {
            LoadedScorers held = scorersByDigest.get(message.getLegacySettingsRequest());
            if (held != null) {
                CatalogMessages.send(
                        sender,
                        CatalogMessage.newBuilder()
                                .setLegacySettings(LegacySettings.newBuilder()
                                        .setLegacyDigest(message.getLegacySettingsRequest())
                                        .setExactDigest(ScorerDigests.computeExactDigest(held.version()))));
            }
        } else if (message.hasLegacySettings()
                && settingsRequestTimer != null
                && message.getLegacySettings().getLegacyDigest() == configuredVersion.legacyDigest()) {
            cancelSettingsRequests();
            if (message.getLegacySettings().getExactDigest() == ScorerDigests.computeExactDigest(configuredVersion)) {
                LOG.info(
                        "Worker {} holds the configured scorers under the active digest, so this worker scores too",
                        sender.getId());
                startLoading(configuredVersion.legacyDigest(), /* isLegacyConfirmed= */ true);
            }
        }
    }

    private Optional<LoadedScorers> loadArchivedScorers(long digest, boolean isLegacyConfirmed) throws IOException {
        Optional<ScorerArchive.Version> version = Optional.empty();
        try {
            version = archive.findVersion(digest);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot read the copy of the active scorer_digest={}: {}", formatDigest(digest), e.toString());
        }
        if (version.isEmpty() && digest == configuredVersion.legacyDigest() && isLegacyConfirmed) {
            archive.addLegacyVersion(configuredVersion);
            version = archive.findVersion(digest);
        }
        if (version.isPresent()) {
            return Optional.of(
                    configuredScorers != null
                                    && version.get().digest() == configuredVersion.digest()
                                    && !version.get().isParentFirst()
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
        if (isAdoptionPending && !hasConfiguredScorers()) {
            return "cannot load the scorers with class_path before Shunt's libraries; see this node's log";
        }
        return loadingCount == 0 ? null : "loading the active scorers";
    }

    private static String formatDigest(long digest) {
        return HexFormat.of().toHexDigits(digest);
    }
}
