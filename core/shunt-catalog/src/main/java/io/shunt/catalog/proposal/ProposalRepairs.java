package io.shunt.catalog.proposal;

import io.shunt.catalog.CatalogState;
import io.shunt.catalog.history.ProposedChanges;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.PendingProposal;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.ProposalStatus;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the proposals that a recovery, a restore or a revocation has left out of date. The topology comes from the witnesses, and so is at
 * least as new as the proposals. One that disagrees with it becomes conflicted, so that it raises an alert and is never applied.
 */
public final class ProposalRepairs {
    private ProposalRepairs() {}

    /** Returns the ids for which {@link #findRepair} has a result. */
    public static List<Long> listOutdatedIds(CatalogState state) {
        return Stream.concat(
                        state.proposals().records().stream()
                                .filter(proposal ->
                                        Proposals.isPending(proposal) || !state.hasVersion(proposal.getVersion()))
                                .map(ProposalRecord::getId),
                        state.topology().getPendingProposalsList().stream().map(PendingProposal::getId))
                .distinct()
                .filter(id -> findRepair(state, id) != null)
                .toList();
    }

    /** Returns the id of a proposal that {@code recorded} has as scheduled, and whose approval {@code state} lacks, or 0. */
    public static long findLostApproval(CatalogState state, ClusterState recorded) {
        return recorded.getPendingProposalsList().stream()
                .filter(entry -> entry.getStatus() == ProposalStatus.PROPOSAL_STATUS_SCHEDULED)
                .mapToLong(PendingProposal::getId)
                .filter(id -> {
                    ProposalRecord stored = state.proposals().findProposal(id);
                    return stored == null || stored.getApprover().isEmpty();
                })
                .findFirst()
                .orElse(0);
    }

    /** Returns the record that must replace the proposal, or null if that is current. */
    static @Nullable ProposalRecord findRepair(CatalogState state, long id) {
        ProposalRecord stored = state.proposals().findProposal(id);
        PendingProposal recorded = state.topology().getPendingProposalsList().stream()
                .filter(entry -> entry.getId() == id)
                .findFirst()
                .orElse(null);
        if (stored == null) {
            // A restore may still bring it back.
            boolean awaitsRules = state.headVersion() == 0 && Lineages.mayHaveLostVersions(state.topology());
            return recorded == null || awaitsRules
                    ? null
                    : markConflicted(
                            ProposalRecord.newBuilder()
                                    .setId(id)
                                    .setProposer(Lineages.RECOVERY_AUTHOR)
                                    .build(),
                            "the catalog has lost the proposal's content; propose it again");
        }
        if (!state.hasVersion(stored.getVersion())) {
            return markConflicted(
                    stored.toBuilder().clearVersion().build(),
                    "the catalog has lost version %d, which the proposal had become".formatted(stored.getVersion()));
        }
        if (!Proposals.isPending(stored)) {
            return recorded == null ? null : stored;
        }
        StoredVersion version = state.findVersion(ProposedChanges.formatRequestKey(id));
        if (version != null) {
            return markApplied(stored, version.getInfo());
        }
        if (recorded == null || recorded.getStatus() != stored.getStatus()) {
            return markConflicted(
                    stored, "the catalog has lost a later approval, rejection or activation of the proposal");
        }
        return recorded.getRevokedTokenNamesList().stream()
                .filter(name -> dependsOnToken(stored, name))
                .findFirst()
                .map(name -> stored.toBuilder()
                        .setStatus(ProposalStatus.PROPOSAL_STATUS_OPEN)
                        .clearApprover()
                        .clearApprovalKey()
                        .setReason("token name='%s' was revoked, so the proposal needs a new review and approval"
                                .formatted(name))
                        .build())
                .orElse(null);
    }

    private static boolean dependsOnToken(ProposalRecord proposal, String name) {
        return proposal.getProposer().equals(name) || proposal.getApprover().equals(name);
    }

    /**
     * Marks in {@code next} the open and scheduled proposals that the token {@code name} proposed or approved. The mark is part of
     * the revocation's command, so neither a due schedule nor a new token with that name can precede it. A proposal that a
     * restore may still bring back is marked too, and {@link #findRepair} then compares the names.
     */
    public static ClusterState recordRevocation(CatalogState state, ClusterState next, String name) {
        if (!FeatureGate.V0_6.isOpen(next)) {
            return next;
        }
        ClusterState.Builder topology = next.toBuilder();
        for (PendingProposal.Builder entry : topology.getPendingProposalsBuilderList()) {
            ProposalRecord proposal = state.proposals().findProposal(entry.getId());
            if (entry.getStatus() != ProposalStatus.PROPOSAL_STATUS_CONFLICTED
                    && (proposal == null || dependsOnToken(proposal, name))
                    && !entry.getRevokedTokenNamesList().contains(name)) {
                entry.addRevokedTokenNames(name);
            }
        }
        return topology.build();
    }

    static ProposalRecord markConflicted(ProposalRecord proposal, String reason) {
        return proposal.toBuilder()
                .setStatus(ProposalStatus.PROPOSAL_STATUS_CONFLICTED)
                .setReason(reason)
                .build();
    }

    static ProposalRecord markApplied(ProposalRecord proposal, VersionInfo version) {
        return proposal.toBuilder()
                .setStatus(ProposalStatus.PROPOSAL_STATUS_APPLIED)
                .setApprover(version.getApprover())
                .setVersion(version.getVersion())
                .build();
    }
}
