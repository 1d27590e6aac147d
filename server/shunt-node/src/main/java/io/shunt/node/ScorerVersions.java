package io.shunt.node;

import static io.shunt.protocol.KeptScorerVersions.formatDigest;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.shunt.api.Limits;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.scorer.ScorerRegistration;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.HeldScorers;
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
final class ScorerVersions implements Component, ScorerSource, ScorerAcquisition.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerVersions.class);

    /** The first topology can come from a replica that lags behind an activation. */
    private static final long DELETION_DELAY_NANOS = MINUTES.toNanos(10);

    /** Every query that has pinned a dropped version has ended by then. */
    private static final long UNLOAD_DELAY_NANOS =
            Limits.MAX_DEADLINE.plusSeconds(10).toNanos();

    private final EventLoop loop;
    private final ScorerArchive archive;
    private final ScorerArchive.Version configuredVersion;
    private final boolean hasConfiguredScorers;
    private final ScorerVersionLoader loader;
    private final LegacySettingsExchange legacySettings;
    private final Supplier<BackgroundExecutor> executors;
    private final BackgroundExecutor background;
    private final LongPredicate isAlias;
    private final Map<Long, LoadedScorers> scorersByDigest = new LinkedHashMap<>();
    private final Map<Long, ScorerAcquisition> acquisitionByDigest = new LinkedHashMap<>();
    private final Map<Long, Cancellable> unloadTimerByDigest = new HashMap<>();
    private @Nullable ScorerFetcher fetcher;
    private ClusterState state = ClusterState.getDefaultInstance();
    private Set<Long> keptDigests = Set.of();
    private @Nullable Long activeDigest;
    private boolean isAdoptionPending;
    private Cancellable deletionTimer = () -> {};

    ScorerVersions(
            NodeContext context,
            ScorerArchive archive,
            ScorerArchive.Version configuredVersion,
            ScorerVersionLoader.Factory factory,
            Supplier<BackgroundExecutor> executors,
            LongPredicate isAlias)
            throws IOException {
        this.isAlias = isAlias;
        this.loop = context.loop();
        this.archive = archive;
        this.configuredVersion = configuredVersion;
        loader = new ScorerVersionLoader(archive, configuredVersion, factory);
        legacySettings = new LegacySettingsExchange(context, configuredVersion, scorersByDigest::get);
        this.executors = executors;
        background = executors.get();
        LoadedScorers configuredScorers = loader.loadConfiguredScorers();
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

    @Override
    public @Nullable List<LoadedScorer> findScorers(long scorerDigest) {
        LoadedScorers loaded = scorersByDigest.get(resolveAlias(scorerDigest));
        return loaded == null ? null : loaded.scorers();
    }

    @Override
    public boolean isLoading(long scorerDigest) {
        ScorerAcquisition acquisition = acquisitionByDigest.get(resolveAlias(scorerDigest));
        return activeDigest == null || (acquisition != null && acquisition.mayEndSoon());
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
            String error = acquisition.findError();
            if (error != null) {
                report.addScorerLoadErrorsBuilder()
                        .setDigest(formatDigest(digest))
                        .setMessage(error);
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
        archive.setTopology(topology.getState());
        legacySettings.setWorkers(topology.getWorkers());
        isAdoptionPending = ScorerRegistration.isPending(describeScorers(), topology.getState());
        if (topology.getEpoch() == 0 || isAdoptionPending) {
            return;
        }
        state = topology.getState();
        Set<Long> previousDigests = keptDigests;
        keptDigests = KeptScorerVersions.listVersions(state).stream()
                .map(version -> resolveAlias(version.getDigest()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        boolean isActivation = !Objects.equals(activeDigest, digest);
        List<Long> conflictingDigests =
                keptDigests.stream().filter(this::holdsOtherContent).toList();
        conflictingDigests.forEach(this::unloadVersion);
        if (!isActivation && keptDigests.equals(previousDigests) && conflictingDigests.isEmpty()) {
            return;
        }
        activeDigest = digest;
        postponeDeletion();
        if (isActivation) {
            legacySettings.cancelRequests();
        }
        previousDigests.stream()
                .filter(dropped -> !keptDigests.contains(dropped))
                .forEach(this::dropVersion);
        keptDigests.forEach(this::keepVersion);
        if (isActivation && scorersByDigest.containsKey(digest)) {
            logDifference();
        }
    }

    private boolean holdsOtherContent(long digest) {
        LoadedScorers loaded = scorersByDigest.get(digest);
        return loaded != null && loaded.version().conflictsWith(state, digest);
    }

    private void keepVersion(long digest) {
        Optional.ofNullable(unloadTimerByDigest.remove(digest)).ifPresent(Cancellable::cancel);
        if (!scorersByDigest.containsKey(digest)) {
            acquisitionByDigest.computeIfAbsent(digest, this::createAcquisition).startIfIdle();
        }
    }

    private void dropVersion(long digest) {
        Optional.ofNullable(acquisitionByDigest.remove(digest)).ifPresent(ScorerAcquisition::cancel);
        if (scorersByDigest.containsKey(digest)) {
            unloadTimerByDigest.put(digest, loop.schedule(UNLOAD_DELAY_NANOS, () -> unloadVersion(digest)));
        }
    }

    private void unloadVersion(long digest) {
        Optional.ofNullable(unloadTimerByDigest.remove(digest)).ifPresent(Cancellable::cancel);
        LoadedScorers loaded = requireNonNull(scorersByDigest.remove(digest));
        LOG.info("Unloading scorer_digest={}", formatDigest(digest));
        discardScorers(loaded);
    }

    /** Ends the processes of {@code loaded}, unless another digest has them too. */
    @Override
    public void discardScorers(LoadedScorers loaded) {
        if (scorersByDigest.containsValue(loaded)) {
            return;
        }
        background.submit(
                Executors.callable(loaded.processKiller()),
                _ -> {},
                exception -> LOG.warn("Cannot end the processes of unloaded scorers", exception));
    }

    private ScorerAcquisition createAcquisition(long digest) {
        return new ScorerAcquisition(digest, loop, executors.get(), loader, configuredVersion, legacySettings, this);
    }

    @Override
    public boolean isActive(long digest) {
        return Objects.equals(activeDigest, digest);
    }

    @Override
    public @Nullable LoadedScorers findConfiguredScorers() {
        return scorersByDigest.get(configuredVersion.digest());
    }

    @Override
    public @Nullable ScorerFetcher findFetcher() {
        return fetcher;
    }

    @Override
    public void onLoaded(long digest, @Nullable LoadedScorers scorers) {
        if (scorers != null && scorers.version().conflictsWith(state, digest)) {
            discardScorers(scorers);
            keepVersion(digest);
            return;
        }
        if (scorers != null) {
            acquisitionByDigest.remove(digest);
            scorersByDigest.put(digest, scorers);
            LOG.info("Loaded scorer_digest={}", formatDigest(digest));
        }
        if (isActive(digest)) {
            logDifference();
        }
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.CATALOG;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        legacySettings.onMessage(sender, CatalogMessages.unwrap(sender, envelope));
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
        ScorerAcquisition acquisition = acquisitionByDigest.get(activeDigest);
        return acquisition != null && acquisition.mayEndSoon() ? "loading the active scorers" : null;
    }
}
