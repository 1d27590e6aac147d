package io.shunt.catalog.distribution;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicaContext;
import io.shunt.catalog.history.ContentHashes;
import io.shunt.catalog.history.RuleTable;
import io.shunt.catalog.history.StagedChange;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Blob;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CompiledDelta;
import io.shunt.protocol.wire.FetchVersion;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.VersionTransfer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a join worker the deltas that follow its newest version, or a whole version if it is far behind or at a gap. */
public final class VersionServer {
    /** One fetch is answered with up to this many deltas, so that the delays of a slow link do not add up. */
    static final int MAX_OFFER_COUNT = 8;

    private static final Logger LOG = LoggerFactory.getLogger(VersionServer.class);
    private static final int MAX_DELTA_LAG = 8;

    private final ReplicaContext replica;
    private final Supplier<@Nullable StagedChange> stagedChange;

    /** The workers that wait for the encoding of the active version, which is computed once for all of them. */
    private final Map<String, Peer> waitingWorkerById = new LinkedHashMap<>();

    public VersionServer(ReplicaContext replica, Supplier<@Nullable StagedChange> stagedChange) {
        this.stagedChange = stagedChange;
        this.replica = replica;
    }

    public void onFetch(Peer worker, FetchVersion held) {
        if (held.getStagedId() == 0) {
            sendNextVersions(worker, held);
            return;
        }
        StagedChange staged = stagedChange.get();
        if (staged != null && staged.getId() == held.getStagedId() && worker.isWritable()) {
            send(
                    worker,
                    offerDelta(staged.version(), staged.compiled(), held.getCompiledFormat())
                            .setStagedBaseHash(staged.base().getContentHash()));
        }
    }

    private void sendNextVersions(Peer worker, FetchVersion held) {
        CatalogState state = replica.getState();
        long version = held.getVersion();
        if (version < 0 || version >= state.getPublishedVersion() || !worker.isWritable()) {
            return;
        }
        long lag = state.activeVersion() - version;
        if (state.hasVersion(version)
                && hasDelta(state, version + 1)
                && held.getContentHash().equals(state.getContentHash(version))
                && lag <= (version == 0 ? 1 : MAX_DELTA_LAG)) {
            long lastVersion = Math.min(state.getPublishedVersion(), version + MAX_OFFER_COUNT);
            for (long next = version + 1; next <= lastVersion && hasDelta(state, next); next++) {
                send(
                        worker,
                        offerDelta(
                                state.getVersion(next),
                                replica.stateMachine().getCompiledDelta(),
                                held.getCompiledFormat()));
            }
        } else if (selectFullVersion(state, version) > version) {
            if (waitingWorkerById.isEmpty()) {
                replica.background().submit(() -> encodeFullVersion(version), this::sendFullVersion, exception -> {
                    LOG.error("cannot encode the active rule version", exception);
                    waitingWorkerById.clear();
                });
            }
            waitingWorkerById.put(worker.getId(), worker);
        }
    }

    /** An index cannot change its matcher, so a worker needs all rules of a version that does. */
    private static boolean hasDelta(CatalogState state, long version) {
        return state.hasVersion(version)
                && (version == 1 || state.getMatchingVersion(version) == state.getMatchingVersion(version - 1));
    }

    private VersionTransfer.Builder offerDelta(StoredVersion stored, CompiledDelta compiled, String compiledFormat) {
        ByteString hash = stored.getInfo().getContentHash();
        VersionTransfer.Builder transfer = VersionTransfer.newBuilder()
                .setId(VersionId.newBuilder()
                        .setVersion(stored.getInfo().getVersion())
                        .setContentHash(hash));

        if (compiled.getContentHash().equals(hash) && compiled.getFormat().equals(compiledFormat)) {
            return transfer.setCompiledChecksum(compiled.getChecksum())
                    .setDelta(replica.blobs().offer(CompiledDeltas.getBlobId(compiled), compiled.getContent()));
        }
        return transfer.setDelta(offer(hash, stored.getDelta()));
    }

    /** Returns the active version, or a later one that no delta leads to. */
    private static long selectFullVersion(CatalogState state, long heldVersion) {
        if (heldVersion >= state.activeVersion()
                && state.hasVersion(heldVersion + 1)
                && !hasDelta(state, heldVersion + 1)) {
            return heldVersion + 1;
        }
        long firstAboveFloor = state.topology().getLineage().getVersionFloor() + 1;
        return Math.max(state.activeVersion(), state.hasVersion(firstAboveFloor) ? firstAboveFloor : 0);
    }

    private RuleTable.Encoded encodeFullVersion(long heldVersion) {
        CatalogState state = replica.getState();
        return replica.table()
                .getTable(state, selectFullVersion(state, heldVersion))
                .encode(state);
    }

    private void sendFullVersion(RuleTable.Encoded encoded) {
        VersionTransfer.Builder transfer = VersionTransfer.newBuilder()
                .setId(encoded.id())
                .setDelta(offer(encoded.checksum(), encoded.rules()))
                .setFullChecksum(encoded.checksum());
        waitingWorkerById.values().forEach(worker -> send(worker, transfer));
        waitingWorkerById.clear();
    }

    private Blob offer(ByteString hash, ByteString content) {
        return replica.blobs().offer(ContentHashes.toBlobId(hash), content);
    }

    private void send(Peer worker, VersionTransfer.Builder transfer) {
        transfer.setClusterVersion(Topology.getClusterVersion(replica.getState().topology()))
                .clearScorerNames()
                .setMatchingVersion(
                        replica.getState().getMatchingVersion(transfer.getId().getVersion()))
                .addAllScorerNames(replica.getState().topology().getScorerNamesList());
        CatalogMessages.send(worker, CatalogMessage.newBuilder().setVersionTransfer(transfer));
    }
}
