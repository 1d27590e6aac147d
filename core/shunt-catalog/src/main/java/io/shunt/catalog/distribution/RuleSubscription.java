package io.shunt.catalog.distribution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.pin.Positions;
import io.shunt.protocol.RowMatcher;
import io.shunt.protocol.RuleVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Announcement;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.FetchVersion;
import io.shunt.protocol.wire.Readiness;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.VersionTransfer;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.rules.CompiledRules;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a join worker's rule versions up to date: fetches each announced version, verifies its hash, builds its index
 * off the event loop, and reports to the leader. The node also needs a {@link TopologySubscription}, whose
 * announcements this component reads too.
 */
public final class RuleSubscription implements Component, RuleVersions {
    private static final Logger LOG = LoggerFactory.getLogger(RuleSubscription.class);
    private static final long MIN_FETCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(40);
    private static final long MAX_FETCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

    private static final long HEAP_POLL_NANOS = MILLISECONDS.toNanos(100);

    private final NodeContext context;
    private final BackgroundExecutor background;
    private final IndexCache indexCache;
    private final BlobTransfers blobs;
    private final ChunkRelay relay;
    private final StagedChangeReceiver staging;
    private final HeldVersions held = new HeldVersions();

    /** The offers of deltas that arrived before the worker held their base. */
    private final NavigableMap<Long, Offer> offerByVersion = new TreeMap<>();

    private Topology topology = Positions.EMPTY.topology();
    private Supplier<WorkerLoad> loadSource = WorkerLoad::getDefaultInstance;
    private List<String> replicaIds = List.of();

    /** A build takes up to twice the size of its result, on top of this. */
    private long maxHeldBytes = Runtime.getRuntime().maxMemory() / 3;

    private long headVersion;
    private long activeVersion;
    private boolean hasCurrentAnnouncement;
    private boolean hasCaughtUp;
    private @Nullable Peer leader;

    /** Present while a fetch awaits its answer. */
    private @Nullable Cancellable fetchTimeout;

    /** The version that is being downloaded or built, or 0. */
    private long installingVersion;

    /** Whether the download of that version has ended. */
    private boolean isBuilding;

    /** After a failure, the worker fetches the delta, and from a replica, in case the compiled form or an ancestor's copy is damaged. */
    private boolean hasInstallFailed;

    private record Offer(Peer source, VersionTransfer transfer) {}

    /** {@code stagingExecutor} indexes large changes before their commit, while {@code background} indexes those that overtake them. */
    public RuleSubscription(
            NodeContext context,
            BackgroundExecutor background,
            BackgroundExecutor stagingExecutor,
            IndexCache indexCache) {
        this.indexCache = indexCache;
        this.context = context;
        this.background = background;
        blobs = new BlobTransfers(context.loop());
        relay = new ChunkRelay(context);
        staging = new StagedChangeReceiver(context, stagingExecutor, indexCache, relay, new StagingWorker());
        context.metrics().registerGauge("rule_version", () -> (double) getNewestVersion());
    }

    /** Lets the leader delay an activation until the workers that hold the version can carry the load. */
    public void setLoadSource(Supplier<WorkerLoad> source) {
        loadSource = source;
    }

    public void setMaxHeldBytes(long bytes) {
        maxHeldBytes = bytes;
    }

    /** Returns the version whose content a worker would get from {@code envelope}, or 0 if there is none. */
    public static long getCarriedVersion(Envelope envelope) {
        return envelope.getCatalog().getVersionTransfer().getId().getVersion();
    }

    @Override
    public @Nullable RowMatcher findMatcher(long version, ByteString contentHash) {
        HeldVersions.Entry entry = held.find(version);
        if (entry == null || !entry.id().getContentHash().equals(contentHash)) {
            return null;
        }
        held.recordUse(version, context.loop().nanoTime());
        return entry.index();
    }

    @Override
    public long getNewestVersion() {
        return held.getNewestId().getVersion();
    }

    @Override
    public long getVersionMask() {
        return held.getMask();
    }

    @Override
    public List<Long> getEarlierVersions() {
        return held.getEarlierVersions();
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
        relay.onTopology(newTopology);
        replicaIds = CatalogMessages.getReplicaIds(newTopology);
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.CATALOG;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        switch (message.getKindCase()) {
            case ANNOUNCEMENT -> onAnnouncement(sender, message.getAnnouncement());
            case VERSION_TRANSFER -> onTransfer(sender, message.getVersionTransfer());
            default -> {
                relay.onMessage(sender, message);
                blobs.onMessage(sender, message);
            }
        }
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (hasCaughtUp) {
            return null;
        }
        return hasCurrentAnnouncement ? "fetching rule version " + activeVersion : "waiting for a catalog replica";
    }

    private void onAnnouncement(Peer sender, Announcement announcement) {
        if (!Positions.isSameCatalog(topology, announcement.getPosition())) {
            return;
        }
        headVersion = Math.max(headVersion, announcement.getHeadVersion());
        activeVersion = Math.max(activeVersion, announcement.getPosition().getActiveVersion());
        hasCurrentAnnouncement |= announcement.getIsCurrent();
        held.evict(activeVersion, context.loop().nanoTime());
        staging.onAnnouncement(sender, announcement);
        if (announcement.getReadinessRequested()) {
            leader = sender;
            reportReadiness(loadSource.get());
        }
        // A new leader's announcement opened a connection, so the fetch needs no second one.
        String sourceId = announcement.getSourceId();
        catchUp(sourceId.equals(sender.getId()) ? sender : context.network().getPeer(sourceId));
    }

    private void catchUp(Peer source) {
        hasCaughtUp |= hasCurrentAnnouncement && getNewestVersion() >= activeVersion;
        StagedIndex staged = staging.getStagedIndex();
        if (installingVersion == 0 && staged.providesVersion(getNewestVersion() + 1)) {
            cancelFetch();
            if (staged.getState() == StagedIndex.State.BUILT) {
                installStagedIndex(source, staged);
            }
        } else if (getNewestVersion() < headVersion && fetchTimeout == null && installingVersion == 0) {
            Offer offer = offerByVersion.remove(getNewestVersion() + 1);
            if (offer == null) {
                fetch(source, MIN_FETCH_TIMEOUT_NANOS);
            } else {
                startInstall(offer.source(), offer.transfer());
            }
        }
    }

    private void cancelFetch() {
        if (fetchTimeout != null) {
            fetchTimeout.cancel();
            fetchTimeout = null;
        }
    }

    private void installStagedIndex(Peer source, StagedIndex staged) {
        installingVersion = getNewestVersion() + 1;
        isBuilding = true;
        WorkerLoad load = staged.getLoadBeforeBuild();
        background.submit(
                staged.createCompletion(indexCache, () -> background.pace(load.getUtilization())),
                entry -> {
                    staged.discard();
                    install(source, entry, load);
                },
                exception -> {
                    LOG.warn("cannot complete the staged index of rule version={}", installingVersion, exception);
                    staged.discard();
                    retry(source, MIN_FETCH_TIMEOUT_NANOS);
                });
    }

    private void fetch(Peer source, long timeoutNanos) {
        VersionId newest = held.getNewestId();
        FetchVersion.Builder request =
                FetchVersion.newBuilder().setVersion(newest.getVersion()).setContentHash(newest.getContentHash());
        // The first version is compiled here, which warms the code that later small changes run.
        HeldVersions.Entry base = held.find(newest.getVersion());
        if (base != null && !hasInstallFailed) {
            request.setCompiledFormat(CompiledRules.getFormat(base.index().getScorerNames()));
        }
        CatalogMessages.send(source, CatalogMessage.newBuilder().setFetchVersion(request));
        scheduleNextFetch(source.getId(), timeoutNanos);
    }

    private void scheduleNextFetch(String failedSourceId, long delayNanos) {
        String sourceId = replicaIds.get((replicaIds.indexOf(failedSourceId) + 1) % replicaIds.size());
        fetchTimeout = context.loop()
                .schedule(
                        delayNanos,
                        () -> fetch(
                                context.network().getPeer(sourceId),
                                Math.min(2 * delayNanos, MAX_FETCH_TIMEOUT_NANOS)));
    }

    /** Accepts the answer to any earlier fetch, however late, if it extends what the worker holds. */
    private void onTransfer(Peer source, VersionTransfer transfer) {
        long version = transfer.getId().getVersion();
        long newestVersion = getNewestVersion();
        boolean isFull = !transfer.getFullChecksum().isEmpty();
        if (!transfer.getStagedBaseHash().isEmpty()) {
            staging.onTransfer(source, transfer);
        } else if (!isFull && version > newestVersion + 1 && version <= newestVersion + VersionServer.MAX_OFFER_COUNT) {
            offerByVersion.put(version, new Offer(source, transfer));
        } else if (fetchTimeout != null && (isFull ? version > newestVersion : version == newestVersion + 1)) {
            cancelFetch();
            startInstall(source, transfer);
        }
    }

    private void startInstall(Peer source, VersionTransfer transfer) {
        long version = transfer.getId().getVersion();
        installingVersion = version;
        if (!held.tryReleaseHeap(maxHeldBytes, activeVersion, context.loop().nanoTime())) {
            context.loop().schedule(HEAP_POLL_NANOS, () -> startInstall(source, transfer));
            return;
        }
        HeldVersions.Entry base = transfer.getFullChecksum().isEmpty() ? held.find(getNewestVersion()) : null;

        WorkerLoad load = loadSource.get();
        Runnable checkpoint = () -> background.pace(load.getUtilization());
        Consumer<ByteString> build = delta -> {
            isBuilding = true;
            background.submit(
                    () -> new ReceivedVersion(transfer, delta, base).buildEntry(indexCache, checkpoint),
                    entry -> {
                        staging.getStagedIndex().addLaterVersion(new ReceivedVersion(transfer, delta, base));
                        install(source, entry, load);
                    },
                    exception -> {
                        LOG.warn("cannot install rule version={} from {}", version, source.getId(), exception);
                        hasInstallFailed = true;
                        relay.evictBlob(transfer.getDelta().getId());
                        retry(source, MAX_FETCH_TIMEOUT_NANOS);
                    });
        };
        Runnable onFailure = () -> retry(source, MIN_FETCH_TIMEOUT_NANOS);
        if (hasInstallFailed) {
            blobs.download(source, transfer.getDelta(), build, onFailure);
        } else {
            relay.download(source, transfer.getDelta(), build, onFailure);
        }
    }

    /** The build itself has lowered the measured speed, so the leader gets {@code loadBeforeBuild}. */
    private void install(Peer source, HeldVersions.Entry entry, WorkerLoad loadBeforeBuild) {
        installingVersion = 0;
        isBuilding = false;
        hasInstallFailed = false;
        held.add(entry, activeVersion, context.loop().nanoTime());
        offerByVersion.headMap(getNewestVersion(), true).clear();
        reportReadiness(loadBeforeBuild);
        catchUp(source);
        if (leader != null) {
            staging.fetchChange(leader);
        }
    }

    private void retry(Peer failedSource, long delayNanos) {
        installingVersion = 0;
        isBuilding = false;
        scheduleNextFetch(failedSource.getId(), delayNanos);
    }

    private void reportReadiness(WorkerLoad load) {
        if (leader != null) {
            float capacityCores = load.getSpeed() * load.getParallelism();
            // The speed of a worker without queries drifts to its nominal one, but this shows that it is far slower.
            StagedIndex staged = staging.getStagedIndex();
            long nextVersion =
                    staged.providesVersion(getNewestVersion() + 1) ? getNewestVersion() + 1 : installingVersion;
            boolean isLagging = nextVersion != 0 && nextVersion <= activeVersion;
            // A worker that has given up the staged change must not delay the commit, after which it fetches the
            // version.
            boolean hasStaged =
                    staged.getState() == StagedIndex.State.BUILT || staged.getState() == StagedIndex.State.DISCARDED;
            CatalogMessages.send(
                    leader,
                    CatalogMessage.newBuilder()
                            .setReadiness(Readiness.newBuilder()
                                    .setNewestVersion(getNewestVersion())
                                    .setStagedId(hasStaged ? staged.getOffer().getId() : 0)
                                    .setIsIndexing(!isLagging
                                            && ((isBuilding && !hasInstallFailed)
                                                    || staged.getState() == StagedIndex.State.BUILDING))
                                    .setCapacityCores(isLagging ? 0 : capacityCores)
                                    .setBusyCores(capacityCores * load.getUtilization())));
        }
    }

    private final class StagingWorker implements StagedChangeReceiver.Worker {
        @Override
        public HeldVersions.@Nullable Entry findNewestEntry() {
            return held.find(getNewestVersion());
        }

        @Override
        public WorkerLoad getLoad() {
            return loadSource.get();
        }

        @Override
        public boolean tryReleaseHeap() {
            return held.tryReleaseHeap(
                    maxHeldBytes, activeVersion, context.loop().nanoTime());
        }

        @Override
        public void onStagingEnded(Peer source) {
            StagedIndex staged = staging.getStagedIndex();
            reportReadiness(
                    staged.getState() == StagedIndex.State.BUILT ? staged.getLoadBeforeBuild() : loadSource.get());
            catchUp(source);
        }
    }
}
