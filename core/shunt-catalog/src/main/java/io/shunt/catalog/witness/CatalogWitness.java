package io.shunt.catalog.witness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.recovery.CatalogRecovery;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.catalog.recovery.RevokedTokens;
import io.shunt.catalog.recovery.TokenCreators;
import io.shunt.catalog.recovery.VersionRanges;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogPosition;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.PositionRetraction;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.VersionRange;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import io.shunt.protocol.wire.WitnessReply;
import io.shunt.protocol.wire.WitnessRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every node outside the catalog, and durably records how far the catalog has come. To the catalog's log it is
 * a Raft voter that stores one position instead of entries. See models/rejoin.pml.
 */
public final class CatalogWitness implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogWitness.class);
    private static final long WRITE_RETRY_DELAY_NANOS = SECONDS.toNanos(5);

    /** Further requests are dropped, and their senders repeat them. */
    private static final int MAX_PENDING_REPLY_COUNT = 64;

    /** A recovery compares this many active versions by their hashes, and the others by their writers. */
    private static final int MAX_ACTIVE_VERSION_COUNT = 64;

    private static final long CONFLICT_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private final NodeContext context;
    private final EventLoop loop;
    private final WitnessStore store;
    private final BackgroundExecutor background;

    /** The replies that wait for the next write to start and finish. */
    private final List<Runnable> pendingReplies = new ArrayList<>();

    private WitnessRecord record;
    private WitnessRecord durableRecord;
    private long grantedVoteId;
    private boolean isWriting;
    private Cancellable conflictReport = () -> {};

    public CatalogWitness(NodeContext context, WitnessStore store, BackgroundExecutor background) throws IOException {
        this.context = context;
        loop = context.loop();
        this.store = store;
        this.background = background;
        record = store.readRecord();
        durableRecord = record;
    }

    /** Returns whether {@code topology} is superseded, or was recovered without this node and lacks some of its record. */
    public boolean conflictsWith(Topology topology) {
        return Lineages.omitsRecord(topology.getState(), context.nodeId(), record)
                || Lineages.supersedes(record.getTopology(), topology.getState());
    }

    @Override
    public void onTopology(Topology topology) {
        ClusterState state = topology.getState();
        conflictReport.cancel();
        if (Lineages.omitsVersion(state, context.nodeId(), record.getHighestVersion())) {
            LOG.warn(
                    "the catalog was recovered without this node, and has lost the rule changes up to version={}",
                    record.getHighestVersion());
        }
        if (conflictsWith(topology)) {
            record = record.toBuilder().setHasConflict(true).build();
            reportConflict(CatalogMessages.getReplicaIds(topology));
        } else if (state.getEpoch() > 0
                && state.getCatalogId() != record.getTopology().getCatalogId()) {
            boolean isSuccessor =
                    Lineages.getOriginalCatalogId(state) == Lineages.getOriginalCatalogId(record.getTopology());
            record = WitnessRecord.newBuilder()
                    .setTopology(state)
                    .addAllVersionRanges(record.getVersionRangesList().stream()
                            .filter(range -> isSuccessor
                                    && range.getLastVersion()
                                            <= state.getLineage().getVersionFloor())
                            .toList())
                    .setHighestVersion(record.getHighestVersion())
                    .build();
        } else if (state.getEpoch() > record.getTopology().getEpoch()
                || (record.getHasConflict() && state.equals(record.getTopology()))) {
            List<Long> revokedIds = new ArrayList<>(record.getRevokedTokenIdsList());
            revokedIds.addAll(record.getTopology().getRevokedTokenIdsList());
            revokedIds.addAll(
                    TokenCreators.findUnauthorizedIds(state, record.getTopology(), record.getRevokedTokenIdsList()));
            List<TokenGrant> otherGrants = RevokedTokens.listOtherHistoryTokens(state, record);
            record = record.toBuilder()
                    .setTopology(state)
                    .clearHasConflict()
                    .clearRevokedTokenIds()
                    .addAllRevokedTokenIds(RevokedTokens.findMissedIds(state, revokedIds))
                    .clearOtherHistoryTokens()
                    .addAllOtherHistoryTokens(otherGrants)
                    .build();
        }
        flushRecord();
    }

    @Override
    public @Nullable String getUnreadyReason() {
        return record.getHasConflict() ? CatalogRecovery.describeConflict(List.of(context.nodeId())) : null;
    }

    private void reportConflict(List<String> replicaIds) {
        replicaIds.forEach(id -> sendRecord(context.network().getPeer(id)));
        conflictReport = loop.schedule(CONFLICT_REPORT_INTERVAL_NANOS, () -> reportConflict(replicaIds));
    }

    private void sendRecord(Peer replica) {
        replica.send(Envelope.newBuilder()
                .setWitness(WitnessMessage.newBuilder().setSurveyReply(record))
                .build());
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (envelope.hasCatalog()) {
            CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
            if (message.hasAnnouncement()) {
                recordVersions(
                        message.getAnnouncement().getPosition(),
                        message.getAnnouncement().getHeadVersion());
            } else if (message.hasPinReply()) {
                recordVersions(
                        message.getPinReply().getPosition(),
                        message.getPinReply().getPosition().getActiveVersion());
            } else if (message.getForwardedReply().hasPosition()) {
                // No later pin repeats the hash of a version that this coordinator has published.
                CatalogPosition position = message.getForwardedReply().getPosition();
                recordVersions(position, position.getActiveVersion());
            }
        } else if (envelope.getWitness().hasRequest()) {
            sendOldLogReport(sender);
            answerRequest(sender, envelope.getWitness().getRequest());
        } else if (envelope.getWitness().hasSurveyRequest()) {
            sendOldLogReport(sender);
            sendRecord(sender);
        } else if (envelope.getWitness().hasRetraction()) {
            retractPosition(envelope.getWitness().getRetraction());
        } else if (envelope.getWitness().hasOldLogReport()) {
            record = record.toBuilder()
                    .setOldLogReport(envelope.getWitness().getOldLogReport())
                    .build();
            flushRecord();
        }
    }

    private void sendOldLogReport(Peer replica) {
        if (record.hasOldLogReport()) {
            replica.send(Envelope.newBuilder()
                    .setWitness(WitnessMessage.newBuilder().setOldLogReport(record.getOldLogReport()))
                    .build());
        }
    }

    /** A current log is longer than the old one was at its start. Its terms follow those of the retraction, which is repeated. */
    private void retractPosition(PositionRetraction retraction) {
        if (retraction.getCatalogId() != record.getTopology().getCatalogId() || !record.hasPosition()) {
            return;
        }
        LogPosition start = retraction.getStart();
        LogPosition.Builder position = record.getPosition().toBuilder();
        if (position.getEntryTerm() > start.getCurrentTerm() && position.getEntryTerm() <= retraction.getLastTerm()) {
            position.setEntryTerm(start.getEntryTerm()).setEntryIndex(start.getEntryIndex() + 1);
        }
        position.setCurrentTerm(Math.max(position.getCurrentTerm(), retraction.getLastTerm() + 1));
        record = record.toBuilder().setPosition(position).build();
        flushRecord();
    }

    private void recordVersions(CatalogPosition position, long headVersion) {
        if (record.hasTopology()
                && position.getCatalogId() != record.getTopology().getCatalogId()) {
            return;
        }
        boolean isNewlyActive = !position.getContentHash().isEmpty()
                && (record.getActiveVersionsCount() == 0
                        || position.getActiveVersion()
                                > record.getActiveVersions(0).getVersion());
        if (isNewlyActive) {
            // A recovery has already resolved the versions up to its floor.
            long versionFloor = record.getTopology().getLineage().getVersionFloor();
            List<VersionId> earlierVersions = record.getActiveVersionsList().stream()
                    .filter(id -> id.getVersion() > versionFloor)
                    .limit(MAX_ACTIVE_VERSION_COUNT - 1)
                    .toList();
            record = record.toBuilder()
                    .clearActiveVersions()
                    .addActiveVersions(VersionId.newBuilder()
                            .setVersion(position.getActiveVersion())
                            .setContentHash(position.getContentHash()))
                    .addAllActiveVersions(earlierVersions)
                    .build();
        }
        if (raiseVersion(headVersion) || isNewlyActive) {
            flushRecord();
        }
    }

    private void recordRanges(List<VersionRange> reportedRanges) {
        List<VersionRange> ranges = new ArrayList<>(record.getVersionRangesList());
        ranges.addAll(reportedRanges);
        record = record.toBuilder()
                .clearVersionRanges()
                .addAllVersionRanges(VersionRanges.removePrefixes(ranges).stream()
                        .limit(2L * VersionRanges.MAX_REPORTED_COUNT)
                        .toList())
                .build();
    }

    private List<VersionRange> findConflicts(List<VersionRange> reportedRanges) {
        List<VersionRange> otherRanges = new ArrayList<>(record.getVersionRangesList());
        otherRanges.removeAll(new HashSet<>(reportedRanges));
        return VersionRanges.findConflicts(otherRanges, reportedRanges);
    }

    private boolean raiseVersion(long version) {
        boolean isHigher = version > record.getHighestVersion();
        if (isHigher) {
            record = record.toBuilder().setHighestVersion(version).build();
        }
        return isHigher;
    }

    private void answerRequest(Peer replica, WitnessRequest request) {
        if (pendingReplies.size() >= MAX_PENDING_REPLY_COUNT) {
            return;
        }
        WitnessReply.Builder reply = WitnessReply.newBuilder().setId(request.getId());
        if (request.getCatalogId() == record.getTopology().getCatalogId()) {
            raiseVersion(request.getHeadVersion());
            if (request.getVersionRangesCount() > 0) {
                recordRanges(request.getVersionRangesList());
                reply.setNewestRange(request.getVersionRanges(0));
                reply.addAllConflictingRanges(findConflicts(request.getVersionRangesList()));
            }
            reply.setIsGranted(applyRequest(request))
                    .setPosition(record.getPosition())
                    .setEpoch(record.getTopology().getEpoch());
            record.getActiveVersionsList().stream().findFirst().ifPresent(reply::setActiveVersion);
            reply.addAllRevokedTokenIds(record.getRevokedTokenIdsList());
            if (request.getRevocationDigest() != RevokedTokens.computeDigest(record.getTopology())) {
                reply.addAllRevokedTokenIds(record.getTopology().getRevokedTokenIdsList());
            }
        } else if (record.getTopology()
                .getLineage()
                .getSupersededCatalogIdsList()
                .contains(request.getCatalogId())) {
            // A starting replica asks before it serves.
            sendRecord(replica);
        }
        pendingReplies.add(() -> replica.send(Envelope.newBuilder()
                .setWitness(WitnessMessage.newBuilder().setReply(reply))
                .build()));
        flushRecord();
    }

    /** A witness without an entry may have lost it, so it supplies no floor. */
    private boolean applyRequest(WitnessRequest request) {
        return switch (request.getKindCase()) {
            case STORE -> storePosition(request.getStore());
            case VOTE -> grantVote(request.getId(), request.getVote());
            case MIN_EPOCH -> record.getTopology().getEpoch() >= request.getMinEpoch();
            case KIND_NOT_SET -> record.getPosition().getEntryTerm() > 0;
        };
    }

    private boolean storePosition(LogPosition position) {
        if (position.getCurrentTerm() < record.getPosition().getCurrentTerm()) {
            return false;
        }
        if (position.getCurrentTerm() > record.getOldLogReport().getLastTerm()) {
            record = record.toBuilder().clearOldLogReport().build();
        }
        record = record.toBuilder()
                .setPosition(LogPositions.merge(record.getPosition(), position))
                .build();
        return true;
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
