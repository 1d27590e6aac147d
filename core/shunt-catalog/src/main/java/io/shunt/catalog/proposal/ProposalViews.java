package io.shunt.catalog.proposal;

import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.history.ProposedChanges;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ListProposals;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.ProposalRecords;
import io.shunt.protocol.wire.ProposalStatus;
import io.shunt.protocol.wire.StoredVersion;
import java.util.Comparator;

/** Answers the reads of proposals. A refusal is a {@link ShuntException}. */
public final class ProposalViews {
    private ProposalViews() {}

    public static ProposalRecords listProposals(CatalogState state, ListProposals request, long pinnedVersion) {
        ProposalRecords.Builder list = ProposalRecords.newBuilder();
        state.proposals().records().stream()
                .map(proposal -> createView(proposal, pinnedVersion))
                .filter(proposal -> request.getStatusesCount() == 0
                        || request.getStatusesList().contains(proposal.getStatus()))
                .sorted(Comparator.comparingLong(ProposalRecord::getId).reversed())
                .forEach(list::addProposals);
        return list.build();
    }

    /** The payload of a rejected proposal is empty. */
    public static CatalogResponse.Builder getProposal(CatalogState state, long id, long pinnedVersion) {
        ProposalRecord proposal = requireProposal(state, id);
        StoredVersion version = state.findVersion(ProposedChanges.formatRequestKey(id));
        return CatalogResponse.newBuilder()
                .setProposal(createView(proposal, pinnedVersion))
                .setPayload(version == null ? proposal.getDelta() : version.getDelta());
    }

    static ProposalRecord requireProposal(CatalogState state, long id) {
        ProposalRecord proposal = state.proposals().findProposal(id);
        if (proposal == null) {
            throw ShuntException.invalidArgument(
                    "proposal_id=%d is unknown; the catalog keeps the pending proposals and the last %d closed ones"
                            .formatted(id, Proposals.MAX_CLOSED_COUNT));
        }
        return proposal;
    }

    /** A proposal appears as applied only once every later query uses its version. */
    private static ProposalRecord createView(ProposalRecord proposal, long pinnedVersion) {
        ProposalRecord.Builder view = Proposals.removeContent(proposal).toBuilder();
        if (proposal.getVersion() > pinnedVersion) {
            view.setStatus(ProposalStatus.PROPOSAL_STATUS_SCHEDULED).clearVersion();
        }
        return view.build();
    }
}
