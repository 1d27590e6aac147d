package io.shunt.node;

import static io.shunt.protocol.KeptScorerVersions.formatDigest;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.Limits;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.scorer.ScorerRegistration;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.HeldScorers;
import io.shunt.protocol.wire.LegacySettings;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeReport;
import io.shunt.protocol.wire.ScorerReport;
import io.shunt.worker.scoring.LoadedScorer;
import io.shunt.worker.scoring.ScorerSource;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The scorers that a worker has loaded: those of its cluster file, and each version that the topology {@linkplain KeptScorerVersions keeps}.
 * It takes such a version from its archive, or else from another worker. Only an activation changes a query's scores.
 */
final class ScorerVersions implements Component, ScorerSource {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerVersions.class);

    /** The first topology can come from a replica that lags behind an activation. */
    private static final long DELETION_DELAY_NANOS = MINUTES.toNanos(10);

    /** Every query that has pinned a dropped version has ended by then. */
    private static final long UNLOAD_DELAY_NANOS =
            Limits.MAX_DEADLINE.plusSeconds(10).toNanos();

    /** Starting processes takes CPU time from queries, so the workers load an inactive version at random times within this. */
    private static final long MAX_INACTIVE_LOAD_DELAY_NANOS = SECONDS.toNanos(4);

    private static final long MIN_RETRY_DELAY_NANOS = SECONDS.toNanos(10);
    private static final long MAX_RETRY_DELAY_NANOS = MINUTES.toNanos(10);
    private static final int MAX_ERROR_LENGTH = 500;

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
    private final boolean hasConfiguredScorers;
    private final Loader loader;
    private final Supplier<BackgroundExecutor> executors;
    private final BackgroundExecutor background;
    private final LongPredicate isAlias;
    private final Map<Long, LoadedScorers> scorersByDigest = new LinkedHashMap<>();
    private final Map<Long, Acquisition> acquisitionByDigest = new LinkedHashMap<>();
    private final Map<Long, Cancellable> unloadTimerByDigest = new HashMap<>();
    private @Nullable ScorerFetcher fetcher;
    private ClusterState state = ClusterState.getDefaultInstance();
    private Set<Long> keptDigests = Set.of();
    private @Nullable Long activeDigest;
    private boolean isAdoptionPending;
    private Cancellable deletionTimer = () -> {};
    private List<Member> workers = List.of();

    /** Present while other workers are asked for the settings of the active digest. */
    private @Nullable Cancellable settingsRequestTimer;

    ScorerVersions(
            NodeContext context,
            ScorerArchive archive,
            ScorerArchive.Version configuredVersion,
            Loader loader,
            Supplier<BackgroundExecutor> executors,
            LongPredicate isAlias)
            throws IOException {
        this.isAlias = isAlias;
        this.context = context;
        this.loop = context.loop();
        this.archive = archive;
        this.configuredVersion = configuredVersion;
        this.loader = loader;
        this.executors = executors;
        background = executors.get();
        LoadedScorers configuredScorers = loadConfiguredScorers(archive, configuredVersion, loader);
        hasConfiguredScorers = configuredScorers != null;
        if (configuredScorers != null) {
            scorersByDigest.put(configuredVersion.digest(), configuredScorers);
        }
        context.metrics()
                .registerGauge(
                        "scorers_missing",
                        () -> activeDigest == null || scorersByDigest.containsKey(activeDigest) ? 0 : 1);
        context.metrics()
                .registerGauge("scorers_differ", () -> activeDigest == null || isActiveVersionExpected() ? 0 : 1);
    }

    /** Lets this worker obtain versions that its archive lacks. */
    void setFetcher(ScorerFetcher newFetcher) {
        fetcher = newFetcher;
    }

    /** A published version needs no entry in the cluster file. */
    private boolean isActiveVersionExpected() {
        return Objects.equals(activeDigest, getConfiguredDigest())
                || KeptScorerVersions.listVersions(state).getFirst().getIsPublished();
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
        return hasConfiguredScorers;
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
        acquisitionByDigest.forEach((digest, acquisition) -> {
            if (acquisition.error != null) {
                report.addScorerLoadErrorsBuilder()
                        .setDigest(formatDigest(digest))
                        .setMessage(acquisition.error);
            }
        });
    }

    /** Returns the legacy digest of the configured scorers while they are active under it. */
    private long getConfiguredDigest() {
        LoadedScorers configuredScorers = scorersByDigest.get(configuredVersion.digest());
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
        if (topology.getEpoch() == 0 || isAdoptionPending) {
            return;
        }
        boolean couldFetch = canFetch();
        state = topology.getState();
        Set<Long> previousDigests = keptDigests;
        keptDigests = KeptScorerVersions.listVersions(state).stream()
                .map(version -> resolveAlias(version.getDigest()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        boolean isActivation = !Objects.equals(activeDigest, digest);
        if (!isActivation && keptDigests.equals(previousDigests) && couldFetch == canFetch()) {
            return;
        }
        activeDigest = digest;
        postponeDeletion();
        if (isActivation) {
            cancelSettingsRequests();
        }
        previousDigests.stream()
                .filter(dropped -> !keptDigests.contains(dropped))
                .forEach(this::dropVersion);
        keptDigests.forEach(this::keepVersion);
        if (isActivation && scorersByDigest.containsKey(digest)) {
            logDifference();
        }
    }

    private boolean canFetch() {
        return fetcher != null && FeatureGate.V0_5.isOpen(state);
    }

    private void keepVersion(long digest) {
        Optional.ofNullable(unloadTimerByDigest.remove(digest)).ifPresent(Cancellable::cancel);
        if (!scorersByDigest.containsKey(digest)) {
            acquisitionByDigest.computeIfAbsent(digest, Acquisition::new).startIfIdle();
        }
    }

    /** Before cluster version 6, the topology does not list the previous version, which must stay for a rollback. */
    private void dropVersion(long digest) {
        Optional.ofNullable(acquisitionByDigest.remove(digest)).ifPresent(Acquisition::cancel);
        if (FeatureGate.V0_5.isOpen(state) && scorersByDigest.containsKey(digest)) {
            unloadTimerByDigest.put(digest, loop.schedule(UNLOAD_DELAY_NANOS, () -> unloadVersion(digest)));
        }
    }

    private void unloadVersion(long digest) {
        unloadTimerByDigest.remove(digest);
        LoadedScorers loaded = requireNonNull(scorersByDigest.remove(digest));
        LOG.info("Unloading scorer_digest={}", formatDigest(digest));
        if (!scorersByDigest.containsValue(loaded)) {
            killProcesses(loaded);
        }
    }

    private void killProcesses(LoadedScorers loaded) {
        background.submit(
                Executors.callable(loaded.processKiller()),
                _ -> {},
                exception -> LOG.warn("Cannot end the processes of unloaded scorers", exception));
    }

    /** The attempts to load one kept version. */
    private final class Acquisition {
        private final long digest;

        /** A constructor that hangs must not delay another version. */
        private final BackgroundExecutor executor = executors.get();

        /** Whether the legacy digest of the configured scorers stands for their settings. */
        private boolean isLegacyConfirmed = !ScorerDigests.hasAmbiguousSettings(configuredVersion);

        private boolean isLoading;
        private ScorerFetcher.@Nullable Fetch fetch;
        private Cancellable timer = () -> {};
        private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
        private @Nullable String error;

        Acquisition(long digest) {
            this.digest = digest;
        }

        private boolean isActive() {
            return Objects.equals(activeDigest, digest);
        }

        void startIfIdle() {
            if (isLoading || fetch != null) {
                return;
            }
            timer.cancel();
            if (isActive()) {
                loadVersion();
            } else {
                timer = loop.schedule(loop.random().nextLong(MAX_INACTIVE_LOAD_DELAY_NANOS), this::loadVersion);
            }
        }

        private void loadVersion() {
            isLoading = true;
            LoadedScorers configuredScorers = scorersByDigest.get(configuredVersion.digest());
            boolean isConfirmed = isLegacyConfirmed;
            executor.submit(
                    () -> loadArchivedScorers(digest, isConfirmed, configuredScorers),
                    this::onLoaded,
                    this::onLoadFailed);
        }

        private void onLoaded(Optional<LoadedScorers> scorers) {
            isLoading = false;
            if (!equals(acquisitionByDigest.get(digest))) {
                scorers.filter(loaded -> !scorersByDigest.containsValue(loaded))
                        .ifPresent(ScorerVersions.this::killProcesses);
                return;
            }
            if (scorers.isPresent()) {
                acquisitionByDigest.remove(digest);
                scorersByDigest.put(digest, scorers.get());
                LOG.info("Loaded scorer_digest={}", formatDigest(digest));
            } else if (digest == configuredVersion.legacyDigest() && digest != configuredVersion.digest()) {
                if (isActive() && !isLegacyConfirmed) {
                    requestSettings(loop.random().nextInt(Math.max(1, workers.size())));
                }
            } else if (canFetch()) {
                fetch = requireNonNull(fetcher).fetchVersion(digest, this::onFetched, this::recordError);
            }
            if (isActive()) {
                logDifference();
            }
        }

        private void onFetched() {
            fetch = null;
            error = null;
            loadVersion();
        }

        private void onLoadFailed(Exception exception) {
            isLoading = false;
            if (equals(acquisitionByDigest.get(digest))) {
                recordError(String.valueOf(exception.getMessage()));
                timer = loop.schedule(retryDelayNanos, this::loadVersion);
                retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
            }
        }

        private void recordError(String message) {
            error = message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH));
            LOG.error("Cannot load scorer_digest={}: {}", formatDigest(digest), message);
        }

        /** A worker that probably cannot get the version still stores, reads and joins. */
        boolean mayEndSoon() {
            return error == null && (isLoading || (fetch != null && !fetch.isStalled()));
        }

        void cancel() {
            timer.cancel();
            if (fetch != null) {
                fetch.cancel();
            }
        }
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
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.CATALOG;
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
                Acquisition acquisition = requireNonNull(acquisitionByDigest.get(configuredVersion.legacyDigest()));
                acquisition.isLegacyConfirmed = true;
                acquisition.startIfIdle();
            }
        }
    }

    private Optional<LoadedScorers> loadArchivedScorers(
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
                                    && !version.get().isParentFirst()
                            ? configuredScorers
                            : loader.loadScorers(version.get()));
        }

        return Optional.empty();
    }

    private void logDifference() {
        if (!isActiveVersionExpected()) {
            LOG.warn(
                    "This worker is configured with scorer_digest={}, but the cluster uses scorer_digest={}. {} See: shunt scorers status",
                    formatDigest(configuredVersion.digest()),
                    formatDigest(state.getScorerDigest()),
                    scorersByDigest.containsKey(activeDigest)
                            ? "It scores with its copy of those."
                            : "It scores no rows until it has those.");
        }
    }

    /** Deletes the unused versions and packages only after {@link #DELETION_DELAY_NANOS} without another call. */
    void postponeDeletion() {
        deletionTimer.cancel();
        deletionTimer = loop.schedule(DELETION_DELAY_NANOS, this::deleteUnheldVersions);
    }

    private void deleteUnheldVersions() {
        if (!scorersByDigest.containsKey(activeDigest)) {
            postponeDeletion();
            return;
        }
        Set<Long> heldDigests = new HashSet<>(scorersByDigest.keySet());
        heldDigests.addAll(keptDigests);
        heldDigests.add(configuredVersion.digest());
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
        Acquisition acquisition = acquisitionByDigest.get(activeDigest);
        return acquisition != null && acquisition.mayEndSoon() ? "loading the active scorers" : null;
    }
}
