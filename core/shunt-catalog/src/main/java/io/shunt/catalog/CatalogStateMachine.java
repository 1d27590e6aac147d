package io.shunt.catalog;

import com.google.protobuf.ByteString;
import io.shunt.catalog.audit.AuditLog;
import io.shunt.catalog.proposal.Proposals;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.Announcement;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CompiledDelta;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.ProposalRecords;
import io.shunt.protocol.wire.SnapshotHeader;
import io.shunt.protocol.wire.StagedCommit;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.WitnessRequest;
import java.util.AbstractList;
import java.util.List;

/** Applies the log to a {@link CatalogState}. It never parses rules, so a command costs the same whatever its size. */
public final class CatalogStateMachine implements ReplicatedLog.StateMachine {
    private final Runnable onChanged;
    private volatile CatalogState state = CatalogState.createEmpty();
    private volatile CompiledDelta compiledDelta = CompiledDelta.getDefaultInstance();
    private volatile StagedCommit stagedCommit = StagedCommit.getDefaultInstance();

    /** {@code onChanged} runs on the log's thread. */
    CatalogStateMachine(Runnable onChanged) {
        this.onChanged = onChanged;
    }

    public CatalogState getState() {
        return state;
    }

    /** Returns that of the last command that had one. Its content hash may be of no version, if the command had no effect. */
    public CompiledDelta getCompiledDelta() {
        return compiledDelta;
    }

    public boolean isStagedVersion(long stagedId, StoredVersion version) {
        StagedCommit commit = stagedCommit;
        return commit.getStagedId() == stagedId
                && commit.getId().getContentHash().equals(version.getInfo().getContentHash());
    }

    /** Describes the state to a worker. */
    public Announcement.Builder createAnnouncement(String sourceId) {
        CatalogState current = state;
        StagedCommit commit = stagedCommit;
        Announcement.Builder announcement = Announcement.newBuilder()
                .setPosition(current.getPosition(Long.MAX_VALUE))
                .setHeadVersion(current.getPublishedVersion())
                .setSourceId(sourceId);
        return commit.hasId()
                        && commit.getId().getVersion() >= current.activeVersion()
                        && current.hasVersion(commit.getId())
                ? announcement.setStagedCommit(commit)
                : announcement;
    }

    @Override
    public void apply(ByteString command) {
        if (!command.isEmpty()) {
            CatalogCommand parsed = CatalogCodec.parse(CatalogCommand.parser(), command);
            if (parsed.hasCompiledDelta()) {
                // The parsed fields share the memory of the whole command, which these copies do not retain.
                compiledDelta = CatalogCodec.parse(
                        CompiledDelta.parser(), parsed.getCompiledDelta().toByteString());
            }
            if (parsed.hasStagedCommit()) {
                stagedCommit = CatalogCodec.parse(
                        StagedCommit.parser(), parsed.getStagedCommit().toByteString());
            }
            if (parsed.getVersionsCount() > 0) {
                List<StoredVersion> versions = parsed.getVersionsList().stream()
                        .map(version -> CatalogCodec.parse(StoredVersion.parser(), version.toByteString()))
                        .toList();
                parsed = parsed.toBuilder()
                        .clearVersions()
                        .addAllVersions(versions)
                        .build();
            }
            publish(state.apply(parsed));
        }
    }

    @Override
    public WitnessRequest.Builder createWitnessRequest() {
        CatalogState current = state;
        return WitnessRequest.newBuilder()
                .setEpoch(current.topology().getEpoch())
                .setHead(current.getHistoryHead());
    }

    @Override
    public long getCatalogId() {
        return state.topology().getCatalogId();
    }

    @Override
    public List<ByteString> createSnapshot() {
        return encodeSnapshot(state);
    }

    static List<ByteString> encodeSnapshot(CatalogState snapshot) {
        List<ProposalRecord> proposals = snapshot.proposals().records();
        SnapshotHeader.Builder builder = SnapshotHeader.newBuilder();
        proposals.forEach(proposal -> builder.addProposals(proposal.toBuilder().clearDelta()));
        if (!snapshot.audit().records().isEmpty()) {
            builder.setAudit(snapshot.audit().encode());
        }
        ByteString header = builder.setFormatVersion(CatalogState.FORMAT_VERSION)
                .setTopology(snapshot.topology())
                .setActiveVersion(snapshot.activeVersion())
                .setRestoring(snapshot.restoring())
                .setRejectedCommandCount(snapshot.rejectedCommandCount())
                .setIsSealed(snapshot.isSealed())
                .addAllRecentTopologyChanges(snapshot.recentChanges().records())
                .build()
                .toByteString();
        List<StoredVersion> versions = snapshot.listVersions(0, snapshot.headVersion());
        // Each delta is a record of its own, so that it is neither copied here nor when the snapshot is restored.
        return new AbstractList<>() {
            @Override
            public ByteString get(int index) {
                if (index == 0) {
                    return header;
                }
                if (index > 2 * versions.size()) {
                    return proposals.get(index - 2 * versions.size() - 1).getDelta();
                }
                StoredVersion version = versions.get((index - 1) / 2);
                return index % 2 == 1 ? version.toBuilder().clearDelta().build().toByteString() : version.getDelta();
            }

            @Override
            public int size() {
                return 2 * versions.size() + 1 + proposals.size();
            }
        };
    }

    @Override
    public void restoreSnapshot(List<ByteString> records) {
        if (records.isEmpty()) {
            publish(CatalogState.createEmpty());
            return;
        }
        SnapshotHeader header = CatalogCodec.parse(SnapshotHeader.parser(), records.getFirst());
        CatalogState.checkFormatVersion(header.getFormatVersion());
        ProtocolVersions.RELEASE.checkClusterVersion(header.getTopology().getClusterVersion());
        CatalogState.History history = new CatalogState.History();
        long headVersion = 0;
        int firstProposalIndex = records.size() - header.getProposalsCount();
        ProposalRecords.Builder proposals = ProposalRecords.newBuilder().addAllProposals(header.getProposalsList());
        for (int index = 0; index < header.getProposalsCount(); index++) {
            proposals.getProposalsBuilder(index).setDelta(records.get(firstProposalIndex + index));
        }
        for (int index = 1; index < firstProposalIndex; index += 2) {
            StoredVersion version = CatalogCodec.parse(StoredVersion.parser(), records.get(index));
            StoredVersion held = state.history().get(version.getInfo().getVersion());
            // Reading a record copies it, and the heap cannot hold the history twice.
            history.append(
                    held != null && held.getInfo().equals(version.getInfo())
                            ? held
                            : version.toBuilder()
                                    .setDelta(records.get(index + 1))
                                    .build());
            headVersion = version.getInfo().getVersion();
        }
        publish(new CatalogState(
                history,
                headVersion,
                header.getActiveVersion(),
                header.getRestoring(),
                header.getTopology(),
                CatalogState.identifyTopology(header.getTopology()).getTopologyHash(),
                new RecentTopologyChanges(header.getRecentTopologyChangesList()),
                header.getRejectedCommandCount(),
                header.getIsSealed(),
                Proposals.decode(proposals.build()),
                AuditLog.decode(header.getAudit())));
    }

    private void publish(CatalogState newState) {
        state = newState;
        onChanged.run();
    }
}
