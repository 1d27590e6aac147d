package io.shunt.catalog.proposal;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.Request;
import io.shunt.catalog.history.HistoryLimits;
import io.shunt.catalog.history.ProposedChanges;
import io.shunt.catalog.history.RuleChanges;
import io.shunt.catalog.history.RuleTable;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DecideProposal;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.ProposalStatus;
import io.shunt.protocol.wire.ProposeChange;
import io.shunt.protocol.wire.StoredVersion;

/**
 * Decides the next step of a request that changes a proposal, against one state. A refusal is a {@link ShuntException}. Each
 * command raises the epoch, so the witnesses record it, and it has no effect after any other change of a proposal.
 */
public final class ProposalEvaluator {
    private final CatalogState state;
    private final RuleTable table;
    private final HistoryLimits limits;
    private final Request request;
    private final long wallTimeMillis;

    public sealed interface Step {}

    /** The state has the effect of the request. */
    public record Finished(ProposalRecord proposal) implements Step {}

    /** The request is evaluated again after {@code command}, which may have a version. */
    public record Pending(CatalogCommand command) implements Step {}

    public ProposalEvaluator(
            CatalogState state, RuleTable table, HistoryLimits limits, Request request, long wallTimeMillis) {
        this.state = state;
        this.table = table;
        this.limits = limits;
        this.request = request;
        this.wallTimeMillis = wallTimeMillis;
    }

    /** Returns the id of the proposal that {@code header} approves, rejects or settles, or 0. */
    public static long getProposalId(CatalogRequest header) {
        return header.hasSettleProposal()
                ? header.getSettleProposal().getId()
                : getDecision(header).getId();
    }

    private static DecideProposal getDecision(CatalogRequest header) {
        return header.hasApproveProposal() ? header.getApproveProposal() : header.getRejectProposal();
    }

    public Step evaluateRequest() {
        CatalogRequest header = request.getHeader();
        RuleChanges.checkRequest(
                state, getDecision(header).getReason(), getDecision(header).getIdempotencyKey());
        if (header.hasProposeChange()) {
            return proposeChange(header.getProposeChange());
        }
        long id = getProposalId(header);
        ProposalRecord repair = ProposalRepairs.findRepair(state, id);
        if (repair != null) {
            return updateProposal(repair);
        }
        ProposalRecord proposal = ProposalViews.requireProposal(state, id);
        return switch (header.getKindCase()) {
            case APPROVE_PROPOSAL -> approveProposal(proposal);
            case REJECT_PROPOSAL ->
                rejectProposal(proposal, header.getRejectProposal().getReason());
            default ->
                proposal.getStatus() == ProposalStatus.PROPOSAL_STATUS_SCHEDULED
                        ? settleSchedule(proposal, header.getSettleProposal().getCheckedVersion())
                        : new Finished(proposal);
        };
    }

    private Step proposeChange(ProposeChange change) {
        ProposalRecord original = state.proposals().findByRequestKey(request.getKey());
        if (original != null) {
            if (!original.getRequestHash().equals(request.getContentHash())) {
                throw ShuntException.invalidArgument("idempotency_key='%s' was used for proposal %d, with other content"
                        .formatted(change.getChange().getIdempotencyKey(), original.getId()));
            }
            return new Finished(original);
        }
        RuleChanges.Evaluation evaluation =
                RuleChanges.evaluateChange(state, state.headVersion(), table, request, wallTimeMillis);
        StoredVersion version = evaluation.requireCommand().getVersions(0);
        if (change.getSkipsEmptyDiff()
                && version.getDelta().isEmpty()
                && !ProposedChanges.needsProposal(
                        state, table, evaluation.intent(), request.getAuthor(), request.getChangeCache())) {
            return new Finished(ProposalRecord.newBuilder()
                    .setBaseVersion(state.headVersion())
                    .build());
        }
        limits.checkChange(state.history(), version);
        boolean isEdit = change.getChange().getKindCase() == ChangeRules.KindCase.KIND_NOT_SET;
        ProposalRecord.Builder proposal = ProposalRecord.newBuilder()
                .setId(Math.max(
                                state.topology().getLastProposalId(),
                                state.proposals().getLastId())
                        + 1)
                .setProposer(request.getAuthor())
                .setComment(change.getChange().getComment())
                .setCreatedAtMillis(wallTimeMillis)
                .setBaseVersion(state.headVersion())
                .setBaseContentHash(state.getContentHash(state.headVersion()))
                .setRecall(change.getChange().getRecall())
                .setRequiresBase(change.getChange().hasBaseVersion() || evaluation.dependsOnOtherRules())
                .setAddedCount(version.getInfo().getAddedCount())
                .setModifiedCount(version.getInfo().getModifiedCount())
                .setDeletedCount(version.getInfo().getDeletedCount())
                .setRequestKey(request.getKey())
                .setRequestHash(request.getContentHash())
                // An edit keeps the upserts that change nothing now, so that a later deletion of one is a conflict.
                .setDelta(isEdit ? RuleChanges.canonicalizeEdit(request) : version.getDelta());
        if (FeatureGate.V0_6.isOpen(state.topology())) {
            proposal.setIntent(evaluation.intent());
        } else if (!isEdit && !evaluation.intent().getUnchangedIds().isEmpty()) {
            // Release 0.5.0 would not check the unchanged rules.
            proposal.setRequiresBase(true);
        }
        if (change.hasActivateAtMillis()) {
            proposal.setActivateAtMillis(change.getActivateAtMillis());
        }
        state.proposals().checkCapacity(proposal.build());
        return createStep(CatalogState.createCommand(), proposal.build());
    }

    private Step approveProposal(ProposalRecord proposal) {
        if (proposal.getProposer().equals(request.getAuthor())) {
            throw new ShuntException(
                    ErrorCode.PERMISSION_DENIED,
                    "token name='%s' proposed proposal_id=%d, so another token must approve it"
                            .formatted(request.getAuthor(), proposal.getId()));
        }
        boolean isRepeat = proposal.getApprovalKey().equals(request.getKey())
                && proposal.getApprover().equals(request.getAuthor());
        // Only a schedule can fail after its approval. Release 0.5.0 also stored the key of a refused approval.
        if (isRepeat
                && (proposal.hasActivateAtMillis() || proposal.getStatus() == ProposalStatus.PROPOSAL_STATUS_APPLIED)) {
            return new Finished(proposal);
        }
        if (proposal.getStatus() != ProposalStatus.PROPOSAL_STATUS_OPEN) {
            throw createNotOpenError(proposal);
        }
        ProposalRecord approved = proposal.toBuilder()
                .setStatus(ProposalStatus.PROPOSAL_STATUS_SCHEDULED)
                .setApprover(request.getAuthor())
                .setApprovalKey(request.getKey())
                .clearReason()
                .build();
        try {
            if (isDue(proposal)) {
                return applyProposal(approved);
            }
            ProposedChanges.checkNoConflict(state, table, proposal, 0, request.getChangeCache());
        } catch (ShuntException e) {
            // The approval is refused, so the record gets no approver.
            return updateProposal(ProposalRepairs.markConflicted(proposal, e.getMessage()));
        }
        // This refusal leaves the proposal open, because the other schedule can be rejected.
        ProposedChanges.checkOtherSchedules(state, table, proposal, request.getChangeCache());
        return updateProposal(approved);
    }

    /** Applies {@code proposal} if it is due, or marks it if it has a conflict. */
    private Step settleSchedule(ProposalRecord proposal, long checkedVersion) {
        try {
            if (isDue(proposal)) {
                return applyProposal(proposal);
            }
            ProposedChanges.checkNoConflict(state, table, proposal, checkedVersion, request.getChangeCache());
            return new Finished(proposal);
        } catch (ShuntException e) {
            return updateProposal(ProposalRepairs.markConflicted(proposal, e.getMessage()));
        }
    }

    private boolean isDue(ProposalRecord proposal) {
        return wallTimeMillis >= proposal.getActivateAtMillis();
    }

    private Step applyProposal(ProposalRecord proposal) {
        CatalogCommand.Builder command =
                RuleChanges.evaluateProposal(state, table, proposal, request.getChangeCache()).toBuilder();
        command.getVersionsBuilder(0).getInfoBuilder().setCreatedAtMillis(wallTimeMillis);
        limits.checkChange(state.history(), command.getVersions(0));
        return createStep(
                command,
                Proposals.removeContent(ProposalRepairs.markApplied(
                        proposal, command.getVersions(0).getInfo())));
    }

    private Step rejectProposal(ProposalRecord proposal, String reason) {
        if (Proposals.isPending(proposal)) {
            return updateProposal(proposal.toBuilder()
                    .setStatus(ProposalStatus.PROPOSAL_STATUS_REJECTED)
                    .setRejecter(request.getAuthor())
                    .setRejectionKey(request.getKey())
                    .setReason(reason.isEmpty() ? proposal.getReason() : reason)
                    .build());
        }
        if (proposal.getRejectionKey().equals(request.getKey())) {
            return new Finished(proposal);
        }
        throw createNotOpenError(proposal);
    }

    private static ShuntException createNotOpenError(ProposalRecord proposal) {
        String outcome = switch (proposal.getStatus()) {
            case PROPOSAL_STATUS_APPLIED -> "is applied, as version " + proposal.getVersion();
            case PROPOSAL_STATUS_REJECTED -> "was rejected by " + proposal.getRejecter();
            case PROPOSAL_STATUS_CONFLICTED ->
                "is conflicted, and was not applied: " + proposal.getReason()
                        + "; reject it, and propose the change again";
            default -> "is scheduled, with the approval of " + proposal.getApprover();
        };
        return new ShuntException(ErrorCode.VERSION_CONFLICT, "proposal_id=" + proposal.getId() + " " + outcome);
    }

    /** The state keeps the content. */
    private Step updateProposal(ProposalRecord proposal) {
        return createStep(CatalogState.createCommand(), Proposals.removeContent(proposal));
    }

    private Step createStep(CatalogCommand.Builder command, ProposalRecord proposal) {
        ClusterState current = state.topology();
        ClusterState.Builder topology = current.toBuilder()
                .setEpoch(current.getEpoch() + 1)
                .setLastProposalId(Math.max(current.getLastProposalId(), proposal.getId()))
                .clearPendingProposals();
        current.getPendingProposalsList().stream()
                .filter(entry -> entry.getId() != proposal.getId())
                .forEach(topology::addPendingProposals);
        if (Proposals.isPending(proposal)) {
            topology.addPendingProposals(Proposals.toPendingEntry(proposal));
        }
        return new Pending(command.setTopology(topology).setProposal(proposal).build());
    }
}
