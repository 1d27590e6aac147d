package io.shunt.protocol.codec;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.AuditEvent;
import io.shunt.api.AuditPage;
import io.shunt.api.Proposal;
import io.shunt.api.ProposedChange;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.AuditRecordPage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ListProposals;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.ProposalRecords;
import io.shunt.protocol.wire.ProposalStatus;
import io.shunt.protocol.wire.ProposeChange;
import io.shunt.protocol.wire.RuleDelta;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the requests for proposals and the audit trail, and reads their responses. */
public final class ProposalCodec {
    private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59Z");

    private ProposalCodec() {}

    /** Returns the request that proposes {@code change}, which is a {@code change_rules} request. */
    public static CatalogRequest toProposalRequest(CatalogRequest change, @Nullable Instant activateAt) {
        ProposeChange.Builder proposal = ProposeChange.newBuilder().setChange(change.getChangeRules());
        if (activateAt != null) {
            proposal.setActivateAtMillis(encodeTime("activate_at", activateAt));
        }
        return change.toBuilder().setProposeChange(proposal).build();
    }

    /** Rounds up to milliseconds, so that nothing happens before {@code time}. */
    public static long encodeTime(String field, Instant time) {
        if (time.isBefore(Instant.EPOCH) || time.isAfter(MAX_TIME)) {
            throw ShuntException.invalidArgument(
                    "%s=%s, expected a time from %s to %s".formatted(field, time, Instant.EPOCH, MAX_TIME));
        }
        return time.plusNanos(MILLISECONDS.toNanos(1) - 1).toEpochMilli();
    }

    public static CatalogRequest encodeListRequest(Set<Proposal.State> states) {
        ListProposals.Builder request = ListProposals.newBuilder();
        states.stream()
                .sorted()
                .forEach(state -> request.addStatuses(ProposalStatus.valueOf("PROPOSAL_STATUS_" + state.name())));
        return CatalogRequest.newBuilder().setListProposals(request).build();
    }

    public static Proposal decodeProposal(ProposalRecord record) {
        Proposal.State state = switch (record.getStatus()) {
            case PROPOSAL_STATUS_OPEN -> Proposal.State.OPEN;
            case PROPOSAL_STATUS_SCHEDULED -> Proposal.State.SCHEDULED;
            case PROPOSAL_STATUS_CONFLICTED, UNRECOGNIZED -> Proposal.State.CONFLICTED;
            case PROPOSAL_STATUS_APPLIED -> Proposal.State.APPLIED;
            case PROPOSAL_STATUS_REJECTED -> Proposal.State.REJECTED;
        };
        return new Proposal(
                record.getId(),
                state,
                record.getProposer(),
                record.getComment(),
                Instant.ofEpochMilli(record.getCreatedAtMillis()),
                record.hasActivateAtMillis() ? Instant.ofEpochMilli(record.getActivateAtMillis()) : null,
                record.getBaseVersion(),
                record.getAddedCount(),
                record.getModifiedCount(),
                record.getDeletedCount(),
                record.getApprover(),
                record.getRejecter(),
                record.getReason(),
                record.getVersion() == 0 ? null : record.getVersion());
    }

    public static List<Proposal> decodeProposals(CatalogResponse response) {
        return CatalogCodec.parse(ProposalRecords.parser(), response.getPayload()).getProposalsList().stream()
                .map(ProposalCodec::decodeProposal)
                .toList();
    }

    public static ProposedChange decodeChange(CatalogResponse response) {
        RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), response.getPayload());
        return new ProposedChange(
                decodeProposal(response.getProposal()),
                CatalogCodec.decodeUpserts(delta),
                List.copyOf(delta.getDeletedIdsList()));
    }

    public static AuditPage decodeAuditPage(CatalogResponse response) {
        AuditRecordPage page = CatalogCodec.parse(AuditRecordPage.parser(), response.getPayload());
        return new AuditPage(
                page.getEntriesList().stream()
                        .map(entry -> new AuditEvent(
                                entry.getId(),
                                Instant.ofEpochMilli(entry.getRecord().getAtMillis()),
                                entry.getRecord().getActor(),
                                entry.getRecord().getType(),
                                entry.getRecord().getSubject(),
                                entry.getRecord().getDetails()))
                        .toList(),
                page.getCursor().isEmpty() ? null : page.getCursor(),
                Instant.ofEpochMilli(page.getCompleteSinceMillis()));
    }
}
