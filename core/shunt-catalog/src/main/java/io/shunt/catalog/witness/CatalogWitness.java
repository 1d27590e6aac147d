package io.shunt.catalog.witness;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.Generations;
import io.shunt.catalog.distribution.EncodedTopology;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.catalog.recovery.RevokedTokens;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.HistoryHead;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.SeedDelta;
import io.shunt.protocol.wire.SurveyReply;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import io.shunt.protocol.wire.WitnessReply;
import io.shunt.protocol.wire.WitnessRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every node outside the catalog, and durably records how far the catalog has come. To the catalog's log it is
 * a Raft voter that stores one position instead of entries. It belongs to one generation at a time, and refuses earlier
 * ones. See models/rejoin.pml and models/generation.pml.
 */
public final class CatalogWitness implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogWitness.class);
    private static final long WRITE_RETRY_DELAY_NANOS = SECONDS.toNanos(5);

    /** Further requests are dropped, and their senders repeat them. */
    private static final int MAX_PENDING_REPLY_COUNT = 64;

    private final String nodeId;
    private final EventLoop loop;
    private final WitnessStore store;
    private final ByteString location;
    private final BackgroundExecutor background;

    /** The replies that wait for the next write to start and finish. */
    private final List<Runnable> pendingReplies = new ArrayList<>();

    private WitnessRecord record;
    /** Null while the record that the store has returned may be in the page cache only. */
    private @Nullable WitnessRecord durableRecord;

    private long grantedVoteId;
    private boolean isWriting;
    private ByteString topologyHash;
    /** The cluster file, or the last topology that a catalog has offered. */
    private ClusterState offeredTopology = ClusterState.getDefaultInstance();

    private boolean hasConflict;
    /** A recorded revocation of a token that the conflicting topology grants, or 0. */
    private long lostRevocationId;

    public CatalogWitness(NodeContext context, WitnessStore store, BackgroundExecutor background) throws IOException {
        nodeId = context.nodeId();
        loop = context.loop();
        this.store = store;
        this.background = background;
        location = store.readLocation();
        record = store.readRecord();
        durableRecord = syncRecord(store) ? record : null;
        topologyHash = CatalogState.identifyTopology(record.getTopology()).getTopologyHash();
    }

    private static boolean syncRecord(WitnessStore store) {
        try {
            store.syncRecord();
            return true;
        } catch (IOException e) {
            LOG.error(
                    "cannot sync the witness record; this node does not count as a witness until a write succeeds", e);
            return false;
        }
    }

    /** Returns whether the node must not act on {@code topology}: it has promised a later generation, or recorded another history. */
    public boolean conflictsWith(Topology topology) {
        ClusterState state = topology.getState();
        ClusterState recorded = record.getTopology();
        CatalogGeneration generation = Generations.getGeneration(state);
        if (state.getEpoch() == 0 || !record.hasTopology()) {
            return false;
        }
        if (generation.getNumber() < record.getGeneration().getNumber()
                && Generations.isNewer(state, recorded)
                && hasPromised()) {
            // The recovery has taken the recorded topology for this node's last.
            return true;
        }
        if (generation.equals(Generations.getGeneration(recorded))) {
            return state.getEpoch() >= recorded.getEpoch() && findLostRevocation(state) != 0;
        }
        if (Generations.precedesSeal(state, recorded)) {
            // A pin can end with it after an announcement has supplied the recorded one.
            return false;
        }
        return !Generations.isNewer(state, recorded) || hasForeignRecord(state);
    }

    private boolean hasForeignRecord(ClusterState topology) {
        return DiskOwnership.isForeign(record, topology, nodeId, location);
    }

    /** Returns whether the witness has refused the last topology, and is unready for that. */
    public boolean hasConflict() {
        return hasConflict && getUnreadyReason() != null;
    }

    private boolean hasPromised() {
        return Generations.isRecoverySuccessor(
                record.getGeneration(), record.getTopology().getGeneration());
    }

    private long findLostRevocation(ClusterState topology) {
        return RevokedTokens.findLostRevocation(topology, record.getTopology().getRevokedTokenIdsList());
    }

    @Override
    public void onTopology(Topology topology) {
        ClusterState state = topology.getState();
        offeredTopology = state;
        hasConflict = conflictsWith(topology);
        lostRevocationId = hasConflict ? findLostRevocation(state) : 0;
        if (!hasConflict) {
            recordTopology(state);
        }
    }

    /** Records a committed topology that the node does not act on yet. */
    public void recordAnnouncedTopology(Topology topology) {
        if (!conflictsWith(topology)) {
            recordTopology(topology.getState());
        }
    }

    private void recordTopology(ClusterState topology) {
        CatalogGeneration generation = Generations.getGeneration(topology);
        if (Generations.isNewer(topology, record.getTopology())
                && generation.getNumber() >= record.getGeneration().getNumber()) {
            enterGeneration(generation);
            setTopology(topology);
            flushRecord();
        }
    }

    private void setTopology(ClusterState topology) {
        record = record.toBuilder()
                .setTopology(topology)
                .setLocation(location)
                .clearHasUnrecordedHistory()
                .build();
        topologyHash = CatalogState.identifyTopology(topology).getTopologyHash();
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (hasConflict && hasForeignRecord(offeredTopology)) {
            return "this disk has an unrelated catalog history, of another cluster or from before the loss of all records; "
                    + (offeredTopology.getLineage().getHasUnknownPredecessor()
                            ? "restore a backup of its catalog; without one, "
                            : "")
                    + "if its data is this cluster's, keep it by deleting only its files witness and witness.copy, and restart the node; "
                    + "only if it is another cluster's, start the node on an empty disk";
        }
        if (hasConflict && !hasPromised()) {
            return "this node has recorded a later or unrelated catalog history; run shunt catalog recover, or discard the record by starting the node on an empty disk";
        }
        return record.getGeneration().getNumber()
                        > record.getTopology().getGeneration().getNumber()
                ? "waiting for catalog generation=%d; if its recovery failed, run shunt catalog recover again"
                        .formatted(record.getGeneration().getNumber())
                : null;
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.WITNESS;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (!envelope.hasWitness() || pendingReplies.size() >= MAX_PENDING_REPLY_COUNT) {
            return;
        }
        if (envelope.getWitness().hasRequest()) {
            answerRequest(sender, envelope.getWitness().getRequest());
        } else if (envelope.getWitness().hasSurveyRequest()) {
            promiseGeneration(envelope.getWitness().getSurveyRequest());
            replyWhenDurable(
                    sender, WitnessMessage.newBuilder().setSurveyReply(createSurveyReply(envelope.getWitness())));
        } else if (envelope.getWitness().hasSeedRecord()) {
            recordSeed(sender, envelope.getWitness().getSeedRecord());
        } else if (envelope.getWitness().hasSeedDelta()) {
            recordSeedDelta(sender, envelope.getWitness().getSeedDelta());
        }
    }

    private SurveyReply createSurveyReply(WitnessMessage request) {
        SurveyReply.Builder reply = SurveyReply.newBuilder().setRecord(record).setWallTimeMillis(loop.wallTimeMillis());
        if (record.hasTopology()
                && request.hasKnownTopology()
                && !Generations.isNewer(record.getTopology(), request.getKnownTopology())) {
            reply.setIsAbridged(true)
                    .getRecordBuilder()
                    .getTopologyBuilder()
                    .clearMembers()
                    .clearGroups();
        }
        return reply.setTopologyChecksum(
                        EncodedTopology.encode(record.getTopology()).checksum())
                .build();
    }

    private void recordSeedDelta(Peer replica, SeedDelta seed) {
        EncodedTopology recorded = EncodedTopology.encode(record.getTopology());
        EncodedTopology topology = recorded.checksum() == seed.getChecksum()
                ? recorded
                : recorded.applyDelta(seed.getDelta(), seed.getChecksum());
        if (topology != null) {
            recordSeed(
                    replica,
                    WitnessRecord.newBuilder()
                            .setTopology(topology.state())
                            .setHead(seed.getHead())
                            .build());
        }
    }

    private void promiseGeneration(CatalogGeneration generation) {
        if (Generations.isRecoverySuccessor(generation, record.getGeneration())) {
            record = record.toBuilder()
                    .setGeneration(generation)
                    .setPosition(Generations.SEED_POSITION)
                    .build();
        }
    }

    private void recordSeed(Peer replica, WitnessRecord seed) {
        CatalogGeneration generation = seed.getTopology().getGeneration();
        promiseGeneration(generation);
        if (generation.equals(record.getGeneration())) {
            if (Generations.isNewer(seed.getTopology(), record.getTopology())) {
                setTopology(seed.getTopology());
            }
            recordHead(seed.getHead());
            replyWhenDurable(replica, WitnessMessage.newBuilder().setRecordedGeneration(generation));
        }
    }

    /** A witness without an entry may have lost one of {@code generation} too, so it gets no position. */
    private void enterGeneration(CatalogGeneration generation) {
        if (!generation.equals(record.getGeneration())) {
            WitnessRecord.Builder entered =
                    record.toBuilder().setGeneration(generation).clearPosition();
            if (generation.getNumber() == 0) {
                entered.clearHead();
            } else if (record.getPosition().getEntryTerm() > 0) {
                entered.setPosition(Generations.SEED_POSITION);
            }
            record = entered.build();
        }
    }

    private void answerRequest(Peer replica, WitnessRequest request) {
        CatalogGeneration generation = request.getGeneration();
        if (generation.getNumber() > record.getGeneration().getNumber()
                && record.hasTopology()
                && request.getCatalogId() == record.getTopology().getCatalogId()
                && !DiskOwnership.isOfRelocatedCopy(record, offeredTopology)) {
            enterGeneration(generation);
        }
        WitnessReply.Builder reply = WitnessReply.newBuilder()
                .setId(request.getId())
                .setEpoch(record.getTopology().getEpoch())
                .setTopologyHash(topologyHash)
                .setIdentity(
                        request.getCatalogId() == record.getTopology().getCatalogId()
                                ? ClusterIdentities.getIdentity(record.getTopology())
                                : Lineages.getRecordedIdentity(record.getTopology(), nodeId, offeredTopology))
                .setTopologyGeneration(Generations.getGeneration(record.getTopology()));
        record.getTopology().getRevokedTokenIdsList().stream().findFirst().ifPresent(reply::setRevokedTokenId);
        if (lostRevocationId != 0) {
            reply.setRevokedTokenId(lostRevocationId);
        }
        if (generation.equals(record.getGeneration())) {
            // The rules of a version may need the scorers of its topology.
            if (hasTopologyOf(request) && Generations.isNewer(request.getHead(), record.getHead())) {
                reply.setReplacedHead(record.getHead());
                recordHead(request.getHead());
            }
            reply.setIsGranted(applyRequest(request)).setPosition(record.getPosition());
        } else if (generation.getNumber() < record.getGeneration().getNumber()) {
            reply.setIsSuperseded(true).setGeneration(record.getGeneration());
        }
        replyWhenDurable(replica, WitnessMessage.newBuilder().setReply(reply.setHead(record.getHead())));
    }

    private boolean hasTopologyOf(WitnessRequest request) {
        return record.getTopology().getEpoch() >= request.getEpoch()
                && Generations.getGeneration(record.getTopology()).equals(request.getGeneration());
    }

    private void recordHead(HistoryHead head) {
        if (Generations.isNewer(head, record.getHead())) {
            record = record.toBuilder()
                    .setHead(head)
                    .setHighestVersion(
                            Math.max(record.getHighestVersion(), head.getId().getVersion()))
                    .build();
        }
    }

    private void replyWhenDurable(Peer replica, WitnessMessage.Builder reply) {
        pendingReplies.add(
                () -> replica.send(Envelope.newBuilder().setWitness(reply).build()));
        flushRecord();
    }

    /** A witness without an entry may have lost it, so it supplies no floor. */
    private boolean applyRequest(WitnessRequest request) {
        return switch (request.getKindCase()) {
            case STORE ->
                storePositionIf(
                        request.getStore().getCurrentTerm()
                                >= record.getPosition().getCurrentTerm(),
                        request.getStore());
            case VOTE -> grantVote(request.getId(), request.getVote());
            case COMMITTED -> storePositionIf(hasTopologyOf(request), request.getCommitted());
            case KIND_NOT_SET -> record.getPosition().getEntryTerm() > 0;
        };
    }

    private boolean storePositionIf(boolean isGranted, LogPosition position) {
        if (isGranted) {
            record = record.toBuilder()
                    .setPosition(LogPositions.merge(record.getPosition(), position))
                    .build();
        }
        return isGranted;
    }

    private boolean grantVote(long requestId, LogPosition candidate) {
        LogPosition position = record.getPosition();
        if (candidate.getCurrentTerm() > position.getCurrentTerm() && LogPositions.coversEntry(candidate, position)) {
            record = record.toBuilder()
                    .setPosition(position.toBuilder().setCurrentTerm(candidate.getCurrentTerm()))
                    .build();
            grantedVoteId = requestId;
        }
        return requestId == grantedVoteId;
    }

    private void flushRecord() {
        if (isWriting) {
            return;
        }
        List<Runnable> replies = List.copyOf(pendingReplies);
        pendingReplies.clear();
        if (record.equals(durableRecord)) {
            replies.forEach(Runnable::run);
            return;
        }
        isWriting = true;
        WitnessRecord newRecord = record;
        background.submit(
                () -> {
                    store.writeRecord(newRecord);
                    return newRecord;
                },
                writtenRecord -> {
                    durableRecord = writtenRecord;
                    replies.forEach(Runnable::run);
                    endWrite();
                },
                exception -> {
                    LOG.error("cannot write the witness record; this node does not count as a witness", exception);
                    loop.schedule(WRITE_RETRY_DELAY_NANOS, this::endWrite);
                });
    }

    private void endWrite() {
        isWriting = false;
        flushRecord();
    }
}
