package io.shunt.json;

import io.shunt.api.AuditEvent;
import io.shunt.api.Proposal;
import java.util.Locale;
import java.util.Objects;
import tools.jackson.core.JsonGenerator;

/** The JSON form of proposals and audit events. */
public final class ProposalJson {
    private ProposalJson() {}

    public static String formatState(Proposal.State state) {
        return state.name().toLowerCase(Locale.ROOT);
    }

    public static void writeProposal(JsonGenerator json, Proposal proposal) {
        json.writeStartObject();
        writeProposalFields(json, proposal);
        json.writeEndObject();
    }

    /** Omits the fields that have no value yet. */
    public static void writeProposalFields(JsonGenerator json, Proposal proposal) {
        json.writeNumberProperty("proposal_id", proposal.id());
        json.writeStringProperty("state", formatState(proposal.state()));
        json.writeStringProperty("proposer", proposal.proposer());
        json.writeStringProperty("comment", proposal.comment());
        json.writeStringProperty("created_at", proposal.createdAt().toString());
        writeUnlessEmpty(json, "activate_at", Objects.toString(proposal.activateAt(), ""));
        json.writeNumberProperty("base_version", proposal.baseVersion());
        json.writeNumberProperty("added_count", proposal.addedCount());
        json.writeNumberProperty("modified_count", proposal.modifiedCount());
        json.writeNumberProperty("deleted_count", proposal.deletedCount());
        writeUnlessEmpty(json, "approver", proposal.approver());
        writeUnlessEmpty(json, "rejecter", proposal.rejecter());
        writeUnlessEmpty(json, "reason", proposal.reason());
        if (proposal.version() != null) {
            json.writeNumberProperty("version", proposal.version().longValue());
        }
    }

    public static void writeAuditEvent(JsonGenerator json, AuditEvent event) {
        json.writeStartObject();
        json.writeStringProperty("id", event.id());
        json.writeStringProperty("at", event.at().toString());
        json.writeStringProperty("actor", event.actor());
        json.writeStringProperty("type", event.type());
        json.writeStringProperty("subject", event.subject());
        json.writeStringProperty("details", event.details());
        json.writeEndObject();
    }

    private static void writeUnlessEmpty(JsonGenerator json, String field, String value) {
        if (!value.isEmpty()) {
            json.writeStringProperty(field, value);
        }
    }
}
