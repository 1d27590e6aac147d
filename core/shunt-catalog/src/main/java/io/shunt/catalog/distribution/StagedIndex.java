package io.shunt.catalog.distribution;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.catalog.history.ContentHashes;
import io.shunt.protocol.wire.StagedOffer;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.VersionTransfer;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.rules.RuleIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * A worker's index of one {@link io.shunt.catalog.history.StagedChange}. It applies the change to the worker's newest version,
 * and after the commit adds the versions that have overtaken it.
 */
final class StagedIndex {
    enum State {
        /** The worker has no transfer yet. */
        OFFERED,
        DOWNLOADING,
        BUILDING,
        BUILT,
        /** The worker will fetch the committed version instead. */
        DISCARDED
    }

    private final StagedOffer offer;
    private final List<ReceivedVersion> laterVersions = new ArrayList<>();
    private volatile State state = State.OFFERED;
    /** The version that the worker held when it asked for the compiled form. */
    private HeldVersions.@Nullable Entry fetchBase;

    private @Nullable VersionId committedId;
    private @Nullable RuleIndex index;
    private WorkerLoad loadBeforeBuild = WorkerLoad.getDefaultInstance();
    private int transferBytes;

    StagedIndex(StagedOffer offer) {
        this.offer = offer;
    }

    StagedOffer getOffer() {
        return offer;
    }

    State getState() {
        return state;
    }

    WorkerLoad getLoadBeforeBuild() {
        return loadBeforeBuild;
    }

    /** Returns the version whose scorers every request for the change names. */
    HeldVersions.Entry selectFetchBase(HeldVersions.Entry newest) {
        if (fetchBase == null) {
            fetchBase = newest;
        }
        return fetchBase;
    }

    void startDownload() {
        state = State.DOWNLOADING;
    }

    void failDownload() {
        if (state == State.DOWNLOADING) {
            state = State.OFFERED;
        }
    }

    /** Returns the work for another thread. */
    Callable<RuleIndex> startBuild(
            VersionTransfer transfer,
            ByteString content,
            HeldVersions.Entry newest,
            WorkerLoad load,
            IndexCache indexCache,
            Runnable checkpoint) {
        state = State.BUILDING;
        loadBeforeBuild = load;
        transferBytes = content.size();
        var received = new ReceivedVersion(transfer, content, fetchBase);
        return () -> {
            received.verifyContent(transfer.getStagedBaseHash());
            return indexCache.getIndex(
                    ContentHashes.extend(
                            transfer.getId().getContentHash(), newest.id().getContentHash()),
                    () -> received.applyTo(newest.index(), () -> {
                        if (state == State.DISCARDED) {
                            throw new CancellationException();
                        }
                        checkpoint.run();
                    }));
        };
    }

    void finishBuild(RuleIndex built) {
        if (state == State.BUILDING) {
            state = State.BUILT;
            index = built;
        }
    }

    void discard() {
        state = State.DISCARDED;
        index = null;
        fetchBase = null;
        laterVersions.clear();
    }

    void setCommittedId(VersionId id) {
        committedId = id;
    }

    /** Returns whether the change is committed, and this index will still provide its version. */
    boolean isAwaited() {
        return committedId != null && state != State.OFFERED && state != State.DISCARDED;
    }

    boolean providesVersion(long version) {
        return isAwaited() && requireNonNull(committedId).getVersion() == version;
    }

    /** Called for each version that the worker installs from a transfer. */
    void addLaterVersion(ReceivedVersion received) {
        if (received.base() == null
                || (committedId != null && received.transfer().getId().getVersion() >= committedId.getVersion())) {
            discard();
        } else if (state == State.BUILDING || state == State.BUILT) {
            laterVersions.add(received);
        }
    }

    /** Returns the work that turns the built index into the committed version, which must follow the worker's newest. */
    Callable<HeldVersions.Entry> createCompletion(IndexCache indexCache, Runnable checkpoint) {
        RuleIndex built = requireNonNull(index);
        VersionId id = requireNonNull(committedId);
        List<ReceivedVersion> overtakers = List.copyOf(laterVersions);
        return () -> new HeldVersions.Entry(
                id,
                indexCache.getIndex(id.getContentHash(), () -> {
                    RuleIndex result = built;
                    for (ReceivedVersion overtaker : overtakers) {
                        result = overtaker.applyTo(result, checkpoint);
                    }
                    return result;
                }),
                transferBytes);
    }
}
