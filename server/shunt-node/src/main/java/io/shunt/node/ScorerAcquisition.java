package io.shunt.node;

import static io.shunt.protocol.KeptScorerVersions.formatDigest;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The attempts to load one kept version, from the archive or else from another worker. Only the event loop calls it. */
final class ScorerAcquisition {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerAcquisition.class);

    /** Starting processes takes CPU time from queries, so the workers load an inactive version at random times within this. */
    private static final long MAX_INACTIVE_LOAD_DELAY_NANOS = SECONDS.toNanos(4);

    private static final long MIN_RETRY_DELAY_NANOS = SECONDS.toNanos(10);
    private static final long MAX_RETRY_DELAY_NANOS = MINUTES.toNanos(10);
    private static final int MAX_ERROR_LENGTH = 500;

    private final long digest;
    private final EventLoop loop;
    private final BackgroundExecutor executor;
    private final ScorerVersionLoader loader;
    private final ScorerArchive.Version configuredVersion;
    private final LegacySettingsExchange legacySettings;
    private final Owner owner;

    /** Whether the legacy digest of the configured scorers stands for their settings. */
    private boolean isLegacyConfirmed;

    private boolean isLoading;
    private boolean isCancelled;
    private ScorerFetcher.@Nullable Fetch fetch;
    private Cancellable timer = () -> {};
    private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
    private @Nullable String error;

    /** The holder of the loaded versions. */
    interface Owner {
        boolean isActive(long digest);

        @Nullable
        LoadedScorers findConfiguredScorers();

        /** Returns null while no version can be copied from other workers. */
        @Nullable
        ScorerFetcher findFetcher();

        /** Ends one search of the archive. {@code scorers} is null if that lacks the version. */
        void onLoaded(long digest, @Nullable LoadedScorers scorers);

        /** Takes scorers that were loaded after the cancellation. */
        void discardScorers(LoadedScorers scorers);
    }

    /** {@code executor} is this acquisition's own, so that a constructor that hangs delays no other version. */
    ScorerAcquisition(
            long digest,
            EventLoop loop,
            BackgroundExecutor executor,
            ScorerVersionLoader loader,
            ScorerArchive.Version configuredVersion,
            LegacySettingsExchange legacySettings,
            Owner owner) {
        this.digest = digest;
        this.loop = loop;
        this.executor = executor;
        this.loader = loader;
        this.configuredVersion = configuredVersion;
        this.legacySettings = legacySettings;
        this.owner = owner;
        isLegacyConfirmed = !ScorerDigests.hasAmbiguousSettings(configuredVersion);
    }

    void startIfIdle() {
        if (isLoading || fetch != null) {
            return;
        }
        timer.cancel();
        if (owner.isActive(digest)) {
            loadVersion();
        } else {
            timer = loop.schedule(loop.random().nextLong(MAX_INACTIVE_LOAD_DELAY_NANOS), this::loadVersion);
        }
    }

    private void loadVersion() {
        isLoading = true;
        LoadedScorers configuredScorers = owner.findConfiguredScorers();
        boolean isConfirmed = isLegacyConfirmed;
        executor.submit(
                () -> loader.loadArchivedScorers(digest, isConfirmed, configuredScorers),
                this::onLoaded,
                this::onLoadFailed);
    }

    private void onLoaded(Optional<LoadedScorers> scorers) {
        isLoading = false;
        if (isCancelled) {
            scorers.ifPresent(owner::discardScorers);
            return;
        }
        if (scorers.isEmpty()) {
            askOtherWorkers();
        }
        owner.onLoaded(digest, scorers.orElse(null));
    }

    private void askOtherWorkers() {
        ScorerFetcher fetcher = owner.findFetcher();
        if (digest == configuredVersion.legacyDigest() && digest != configuredVersion.digest()) {
            if (owner.isActive(digest) && !isLegacyConfirmed) {
                legacySettings.requestSettings(() -> {
                    isLegacyConfirmed = true;
                    startIfIdle();
                });
            }
        } else if (fetcher != null) {
            fetch = fetcher.fetchVersion(digest, this::onFetched, this::recordError);
        }
    }

    private void onFetched() {
        fetch = null;
        error = null;
        loadVersion();
    }

    private void onLoadFailed(Exception exception) {
        isLoading = false;
        if (!isCancelled) {
            recordError(String.valueOf(exception.getMessage()));
            timer = loop.schedule(retryDelayNanos, this::loadVersion);
            retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
        }
    }

    private void recordError(String message) {
        error = message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH));
        LOG.error("Cannot load scorer_digest={}: {}", formatDigest(digest), message);
    }

    @Nullable
    String findError() {
        return error;
    }

    /** A worker that probably cannot get the version still stores, reads and joins. */
    boolean mayEndSoon() {
        return error == null && (isLoading || (fetch != null && !fetch.isStalled()));
    }

    void cancel() {
        isCancelled = true;
        timer.cancel();
        if (fetch != null) {
            fetch.cancel();
        }
    }
}
