package io.shunt.catalog.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.AuditRecord;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.CommandOrigin;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.ProposalRecord;
import io.shunt.protocol.wire.ProposalStatus;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ScorerVersion;
import io.shunt.protocol.wire.TokenGrant;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives the audit events of a command from the difference that it makes, so no command can omit them. A field of {@link
 * ClusterState} without an entry in {@link #addFieldEvents} is recorded under its own name.
 */
public final class AuditEvents {
    /** The actor of what the leader does by itself. No token can have this name. */
    public static final String CATALOG_ACTOR = "(catalog)";

    static final String CATALOG_STARTED = "catalog_started";
    static final String GROUP_CHANGED = "group_changed";

    private static final int MAX_DETAILS_LENGTH = 2_500;

    private final ClusterState before;
    private final ClusterState after;
    private final CommandOrigin origin;
    private final List<AuditRecord> events = new ArrayList<>();

    public AuditEvents(ClusterState before, ClusterState after, CommandOrigin origin) {
        this.before = before;
        this.after = after;
        this.origin = origin;
    }

    public static CommandOrigin createOrigin(String actor, long wallTimeMillis) {
        return CommandOrigin.newBuilder()
                .setActor(actor)
                .setAtMillis(wallTimeMillis)
                .build();
    }

    /** The trail starts at the stored cluster version of 0.5.0, so every replay of an older log numbers the events alike. */
    public List<AuditRecord> getEvents() {
        return after.getClusterVersion() >= ProtocolVersions.V0_5 ? events : List.of();
    }

    public void addEvent(String type, String subject, String details) {
        events.add(AuditRecord.newBuilder()
                .setAtMillis(origin.getAtMillis())
                .setActor(origin.getActor().isEmpty() ? CATALOG_ACTOR : origin.getActor())
                .setType(type)
                .setSubject(subject)
                .setDetails(
                        details.length() > MAX_DETAILS_LENGTH
                                ? details.substring(0, details.offsetByCodePoints(MAX_DETAILS_LENGTH, -1)) + "..."
                                : details)
                .build());
    }

    /** {@code previous} is null for a new proposal. */
    public void addProposalEvent(@Nullable ProposalRecord previous, ProposalRecord proposal) {
        String subject = Long.toString(proposal.getId());
        String schedule = proposal.hasActivateAtMillis()
                ? ", activate_at=" + Instant.ofEpochMilli(proposal.getActivateAtMillis())
                : "";
        if (!proposal.getApprover().isEmpty()
                && (previous == null || previous.getApprover().isEmpty())) {
            addEvent("proposal_approved", subject, "proposer=" + proposal.getProposer() + schedule);
        }
        if (previous != null && proposal.getStatus() == ProposalStatus.PROPOSAL_STATUS_OPEN) {
            addEvent("proposal_held", subject, proposal.getReason());
            return;
        }
        switch (proposal.getStatus()) {
            case PROPOSAL_STATUS_OPEN ->
                addEvent(
                        "proposal_created",
                        subject,
                        "added=%d, modified=%d, deleted=%d%s, comment=%s"
                                .formatted(
                                        proposal.getAddedCount(),
                                        proposal.getModifiedCount(),
                                        proposal.getDeletedCount(),
                                        schedule,
                                        proposal.getComment()));
            case PROPOSAL_STATUS_CONFLICTED -> addEvent("proposal_conflicted", subject, proposal.getReason());
            case PROPOSAL_STATUS_REJECTED -> addEvent("proposal_rejected", subject, proposal.getReason());
            // The history has the version of an applied proposal.
            case PROPOSAL_STATUS_SCHEDULED, PROPOSAL_STATUS_APPLIED, UNRECOGNIZED -> {}
        }
    }

    public void addTopologyEvents() {
        if (before.getEpoch() == 0) {
            addEvent(CATALOG_STARTED, "", "member_count=" + after.getMembersCount());
            addTokenEvents();
            return;
        }
        for (FieldDescriptor field : ClusterState.getDescriptor().getFields()) {
            if (!before.getField(field).equals(after.getField(field))) {
                addFieldEvents(field);
            }
        }
        for (ClusterSetting setting : ClusterSetting.values()) {
            if (!setting.formatValue(before).equals(setting.formatValue(after))) {
                addEvent(
                        "setting_changed",
                        setting.getKey(),
                        setting.formatValue(before) + " -> " + setting.formatValue(after));
            }
        }
    }

    private void addFieldEvents(FieldDescriptor field) {
        switch (field.getNumber()) {
            case ClusterState.TOKENS_FIELD_NUMBER -> addTokenEvents();
            case ClusterState.MEMBERS_FIELD_NUMBER -> addMemberEvents();
            case ClusterState.GROUPS_FIELD_NUMBER -> addGroupEvents();
            case ClusterState.SCORER_DIGEST_FIELD_NUMBER ->
                addEvent(
                        "scorers_changed",
                        field.getName(),
                        "%016x -> %016x".formatted(before.getScorerDigest(), after.getScorerDigest()));
            case ClusterState.SCORER_VERSIONS_FIELD_NUMBER -> {
                addSetEvents(AuditEvents::listPublishedDigests, "scorers_published", "scorers_removed");
                // An activation drops an unpublished version by itself.
                if (before.getScorerDigest() == after.getScorerDigest()) {
                    before.getScorerVersionsList().stream()
                            .filter(version -> !version.getIsPublished()
                                    && KeptScorerVersions.findVersion(after, version.getDigest())
                                            .isEmpty())
                            .forEach(version -> addEvent(
                                    "scorers_removed", KeptScorerVersions.formatDigest(version.getDigest()), ""));
                }
            }
            case ClusterState.CLOSED_STATIONS_FIELD_NUMBER ->
                addSetEvents(ClusterState::getClosedStationsList, "station_closed", "station_opened");
            case ClusterState.DECOMMISSIONING_NODE_IDS_FIELD_NUMBER ->
                addSetEvents(
                        ClusterState::getDecommissioningNodeIdsList,
                        "member_decommission_started",
                        "member_decommission_ended");
            case ClusterState.PLANNED_GROUPS_FIELD_NUMBER ->
                listAdded(before, after, ClusterState::getPlannedGroupsList)
                        .forEach(group -> addEvent(
                                "group_change_planned",
                                Integer.toString(group.getId()),
                                "replicas=" + group.getReplicasList()));
            case ClusterState.OPERATOR_REQUESTS_FIELD_NUMBER ->
                listAdded(before, after, ClusterState::getOperatorRequestsList)
                        .forEach(request -> addEvent("second_operator_requested", "", request.getDescription()));
            case ClusterState.LINEAGE_FIELD_NUMBER -> {
                if (before.getLineage().getStationsLostAtMillis() != 0
                        && after.getLineage().getStationsLostAtMillis() == 0) {
                    addEvent("loss_accepted", "", "");
                }
            }
            // Another event covers each of these, or it only tracks the progress of a change.
            case ClusterState.EPOCH_FIELD_NUMBER,
                    ClusterState.RETENTION_MILLIS_FIELD_NUMBER,
                    ClusterState.REPAIR_AFTER_MILLIS_FIELD_NUMBER,
                    ClusterState.REQUIRE_APPROVAL_FIELD_NUMBER,
                    ClusterState.APPROVAL_DISABLED_AT_MILLIS_FIELD_NUMBER,
                    ClusterState.REQUIRE_SECOND_OPERATOR_FIELD_NUMBER,
                    ClusterState.PREVIOUS_SETTINGS_FIELD_NUMBER,
                    ClusterState.RETENTION_INCREASE_FIELD_NUMBER,
                    ClusterState.REVOKED_TOKEN_IDS_FIELD_NUMBER,
                    ClusterState.REMOVED_COORDINATORS_FIELD_NUMBER,
                    ClusterState.GENERATION_FIELD_NUMBER,
                    ClusterState.CATALOG_ID_FIELD_NUMBER,
                    ClusterState.SCORER_CHANGE_VERSION_FIELD_NUMBER,
                    ClusterState.SCORER_CONTENTS_FIELD_NUMBER,
                    ClusterState.RESTART_DRAINED_NODE_IDS_FIELD_NUMBER,
                    ClusterState.STARTED_GROUP_IDS_FIELD_NUMBER,
                    ClusterState.EMPTY_GROUP_IDS_FIELD_NUMBER,
                    ClusterState.SHRUNK_GROUP_IDS_FIELD_NUMBER,
                    ClusterState.RECALL_JOBS_FIELD_NUMBER,
                    ClusterState.LAST_PROPOSAL_ID_FIELD_NUMBER,
                    ClusterState.PENDING_PROPOSALS_FIELD_NUMBER -> {}
            default ->
                addEvent(
                        field.getName().contains("scorer") ? "scorers_changed" : "cluster_changed",
                        field.getName(),
                        formatChange(field, before, after));
        }
    }

    private static List<String> listPublishedDigests(ClusterState state) {
        return state.getScorerVersionsList().stream()
                .filter(ScorerVersion::getIsPublished)
                .map(version -> KeptScorerVersions.formatDigest(version.getDigest()))
                .toList();
    }

    private void addTokenEvents() {
        listAdded(after, before, ClusterState::getTokensList)
                .forEach(grant -> addEvent("token_revoked", grant.getName(), ""));
        for (TokenGrant grant : listAdded(before, after, ClusterState::getTokensList)) {
            String expiry = grant.hasExpiresAtMillis()
                    ? ", expires_at=" + Instant.ofEpochMilli(grant.getExpiresAtMillis())
                    : "";
            addEvent("token_created", grant.getName(), "roles=" + Tokens.formatRoles(grant) + expiry);
        }
    }

    private void addMemberEvents() {
        Map<String, Member> previousById = new LinkedHashMap<>();
        before.getMembersList().forEach(member -> previousById.put(member.getId(), member));
        for (Member member : after.getMembersList()) {
            Member previous = previousById.remove(member.getId());
            if (previous == null) {
                addEvent(
                        "member_added",
                        member.getId(),
                        "role=%s, rack=%d, address=%s"
                                .formatted(
                                        member.getRole().name().toLowerCase(Locale.ROOT),
                                        member.getRack(),
                                        member.getAddress()));
            } else if (!previous.equals(member)) {
                addEvent(
                        "member_changed",
                        member.getId(),
                        Member.getDescriptor().getFields().stream()
                                .filter(field -> !previous.getField(field).equals(member.getField(field)))
                                .map(field -> field.getName() + "=" + formatChange(field, previous, member))
                                .collect(Collectors.joining(", ")));
            }
        }
        previousById.keySet().forEach(id -> addEvent("member_removed", id, ""));
    }

    private void addGroupEvents() {
        Map<Integer, List<String>> previousReplicasById = new HashMap<>();
        before.getGroupsList().forEach(group -> previousReplicasById.put(group.getId(), group.getReplicasList()));
        for (ReplicaGroup group : after.getGroupsList()) {
            List<String> previous = previousReplicasById.getOrDefault(group.getId(), List.of());
            if (!previous.equals(group.getReplicasList())) {
                addEvent(
                        GROUP_CHANGED,
                        Integer.toString(group.getId()),
                        "replicas=" + previous + " -> " + group.getReplicasList());
            }
        }
    }

    private void addSetEvents(Function<ClusterState, List<String>> getItems, String addedType, String removedType) {
        listAdded(before, after, getItems).forEach(item -> addEvent(addedType, item, ""));
        listAdded(after, before, getItems).forEach(item -> addEvent(removedType, item, ""));
    }

    private static <T> List<T> listAdded(ClusterState from, ClusterState to, Function<ClusterState, List<T>> getItems) {
        Set<T> previous = new HashSet<>(getItems.apply(from));
        return getItems.apply(to).stream()
                .filter(item -> !previous.contains(item))
                .toList();
    }

    private static String formatChange(FieldDescriptor field, Message from, Message to) {
        return formatValue(field, from.getField(field)) + " -> " + formatValue(field, to.getField(field));
    }

    private static String formatValue(FieldDescriptor field, Object value) {
        return switch (value) {
            case List<?> items ->
                items.stream().map(item -> formatValue(field, item)).toList().toString();
            case Message message ->
                message.getAllFields().entrySet().stream()
                        .map(entry -> entry.getKey().getName() + "=" + formatValue(entry.getKey(), entry.getValue()))
                        .collect(Collectors.joining(", ", "{", "}"));
            case ByteString bytes -> CatalogCodec.formatDigest(bytes);
            case Long digest
            when field.getType() == FieldDescriptor.Type.FIXED64 ->
                HexFormat.of().toHexDigits(digest);
            default -> value.toString();
        };
    }
}
