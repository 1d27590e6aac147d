package io.shunt.catalog.distribution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.distribution.StagedIndex.State;
import io.shunt.catalog.history.StagedChange;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Announcement;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.FetchVersion;
import io.shunt.protocol.wire.StagedOffer;
import io.shunt.protocol.wire.VersionTransfer;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.rules.CompiledRules;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the change that the leader offers a join worker, and builds its {@link StagedIndex} beside the builds of committed versions. */
final class StagedChangeReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(StagedChangeReceiver.class);

    /** An uncommitted change that no announcement has offered for this long is abandoned. */
    private static final long OFFER_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private static final long HEAP_POLL_NANOS = MILLISECONDS.toNanos(100);

    private final NodeContext context;
    private final BackgroundExecutor executor;
    private final IndexCache indexCache;
    private final ChunkRelay relay;
    private final Worker worker;
    private StagedIndex staged = new StagedIndex(StagedOffer.getDefaultInstance());
    private String proxyId = "";
    private Cancellable expiry = () -> {};

    interface Worker {
        HeldVersions.@Nullable Entry findNewestEntry();

        WorkerLoad getLoad();

        boolean tryReleaseHeap();

        /** The index is built, or its download or build has failed. */
        void onStagingEnded(Peer source);
    }

    StagedChangeReceiver(
            NodeContext context, BackgroundExecutor executor, IndexCache indexCache, ChunkRelay relay, Worker worker) {
        this.context = context;
        this.executor = executor;
        this.indexCache = indexCache;
        this.relay = relay;
        this.worker = worker;
    }

    StagedIndex getStagedIndex() {
        return staged;
    }

    void onAnnouncement(Peer sender, Announcement announcement) {
        long id = staged.getOffer().getId();
        if (id != 0 && announcement.getStagedCommit().getStagedId() == id) {
            staged.setCommittedId(announcement.getStagedCommit().getId());
        }
        if (!announcement.getReadinessRequested() || staged.isAwaited()) {
            return;
        }
        StagedOffer offer = announcement.getStagedOffer();
        if (offer.getId() != id) {
            staged.discard();
            staged = new StagedIndex(offer);
        }
        if (announcement.hasStagedOffer()) {
            proxyId = announcement.getSourceId();
            expiry.cancel();
            expiry = context.loop().schedule(OFFER_TIMEOUT_NANOS, this::expireOffer);
            fetchChange(sender);
        }
    }

    private void expireOffer() {
        if (!staged.isAwaited()) {
            staged.discard();
            staged = new StagedIndex(StagedOffer.getDefaultInstance());
        }
    }

    /** Each announcement repeats it. */
    void fetchChange(Peer leader) {
        HeldVersions.@Nullable Entry newest = worker.findNewestEntry();
        StagedOffer offer = staged.getOffer();
        if (offer.getId() != 0
                && staged.getState() == State.OFFERED
                && newest != null
                && newest.id().getVersion() >= offer.getBaseVersion()) {
            String format = CompiledRules.getFormat(
                    staged.selectFetchBase(newest).index().getScorerNames());
            CatalogMessages.send(
                    leader,
                    CatalogMessage.newBuilder()
                            .setFetchVersion(FetchVersion.newBuilder()
                                    .setStagedId(offer.getId())
                                    .setCompiledFormat(format)));
        }
    }

    void onTransfer(Peer leader, VersionTransfer transfer) {
        StagedIndex target = staged;
        HeldVersions.@Nullable Entry newest = worker.findNewestEntry();
        if (target.getState() != State.OFFERED
                || target.getOffer().getId()
                        != StagedChange.computeId(transfer.getId().getContentHash())
                || newest == null
                || newest.id().getVersion() < target.getOffer().getBaseVersion()) {
            return;
        }
        target.startDownload();
        if (!proxyId.equals(leader.getId())) {
            relay.addProxy(transfer.getDelta().getId(), proxyId);
        }
        relay.download(leader, transfer.getDelta(), content -> buildIndex(target, leader, transfer, content), () -> {
            target.failDownload();
            worker.onStagingEnded(leader);
        });
    }

    private void buildIndex(StagedIndex target, Peer leader, VersionTransfer transfer, ByteString content) {
        if (target.getState() == State.DISCARDED) {
            return;
        }
        if (!worker.tryReleaseHeap()) {
            context.loop().schedule(HEAP_POLL_NANOS, () -> buildIndex(target, leader, transfer, content));
            return;
        }
        WorkerLoad load = worker.getLoad();
        executor.submit(
                target.startBuild(
                        transfer,
                        content,
                        requireNonNull(worker.findNewestEntry()),
                        load,
                        indexCache,
                        () -> executor.pace(load.getUtilization())),
                index -> {
                    target.finishBuild(index);
                    worker.onStagingEnded(leader);
                },
                exception -> {
                    if (target.getState() != State.DISCARDED) {
                        LOG.warn("cannot index the staged change from {}", leader.getId(), exception);
                        relay.evictBlob(transfer.getDelta().getId());
                        target.discard();
                        worker.onStagingEnded(leader);
                    }
                });
    }
}
