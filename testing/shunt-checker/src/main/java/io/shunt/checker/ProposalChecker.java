package io.shunt.checker;

import static java.util.Objects.requireNonNullElse;

import io.shunt.api.AuditEvent;
import io.shunt.api.Proposal;
import io.shunt.api.RuleVersion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks a history under {@code require_approval}: it compares the approvals and rejections of clients with the final proposals,
 * versions and audit trail. {@link HistoryChecker} checks the rules of each version. Not thread-safe.
 */
public final class ProposalChecker {
    private final long lastDirectVersion;
    private final Map<Long, Optional<Instant>> activationTimeById = new TreeMap<>();
    private final Map<Long, Set<String>> approversById = new TreeMap<>();
    private final Set<Long> approvedIds = new HashSet<>();
    private final Set<Long> rejectedIds = new HashSet<>();
    private final List<Violation> violations = new ArrayList<>();

    /** @param lastDirectVersion the newest version when the setting was turned on */
    public ProposalChecker(long lastDirectVersion) {
        this.lastDirectVersion = lastDirectVersion;
    }

    public void addAcknowledgedProposal(long id, @Nullable Instant activateAt) {
        if (activationTimeById.put(id, Optional.ofNullable(activateAt)) != null) {
            addViolation("two proposals got proposal_id=%d", id);
        }
    }

    public void addSentApproval(long id, String approver) {
        approversById.computeIfAbsent(id, _ -> new HashSet<>()).add(approver);
    }

    public void addAcknowledgedApproval(long id) {
        approvedIds.add(id);
    }

    public void addAcknowledgedRejection(long id) {
        rejectedIds.add(id);
    }

    /** The arguments are read after the history, from a cluster that has had right clocks and a leader since before {@code now}. */
    public List<Violation> finish(
            List<Proposal> proposals, List<RuleVersion> versions, List<AuditEvent> events, Instant now) {
        Map<Long, RuleVersion> unclaimedVersions = new TreeMap<>();
        versions.forEach(version -> unclaimedVersions.put(version.version(), version));
        Set<String> eventKeys = events.stream()
                .map(event -> event.actor() + " " + event.type() + " " + event.subject())
                .collect(Collectors.toSet());
        Set<Long> missingIds = new TreeSet<>(activationTimeById.keySet());
        for (Proposal proposal : proposals) {
            missingIds.remove(proposal.id());
            checkState(proposal, now);
            if (proposal.version() != null) {
                checkVersion(proposal, unclaimedVersions.remove(proposal.version()));
                checkEvent(eventKeys, proposal.approver() + " proposal_approved " + proposal.id());
            }
        }
        missingIds.forEach(id -> addViolation("the acknowledged proposal_id=%d is missing", id));
        unclaimedVersions.values().stream()
                .filter(version -> version.version() > lastDirectVersion
                        && version.addedCount() + version.modifiedCount() + version.deletedCount() > 0)
                .forEach(version -> addViolation("version=%d changed rules without a proposal", version.version()));
        versions.forEach(version -> checkEvent(eventKeys, version.author() + " rules_changed " + version.version()));
        return List.copyOf(violations);
    }

    private void checkState(Proposal proposal, Instant now) {
        Proposal.State state = proposal.state();
        // A recovery that loses a rejection leaves the proposal conflicted.
        if (rejectedIds.contains(proposal.id())
                && state != Proposal.State.REJECTED
                && state != Proposal.State.CONFLICTED) {
            addViolation("proposal_id=%d is %s after its acknowledged rejection", proposal.id(), state);
        }
        if (approvedIds.contains(proposal.id()) && proposal.approver().isEmpty()) {
            addViolation("proposal_id=%d has lost its acknowledged approval", proposal.id());
        }
        if (state == Proposal.State.SCHEDULED
                && requireNonNullElse(proposal.activateAt(), Instant.MIN).isBefore(now)) {
            addViolation("proposal_id=%d is still scheduled after its time", proposal.id());
        }
    }

    private void checkVersion(Proposal proposal, @Nullable RuleVersion version) {
        if (proposal.approver().equals(proposal.proposer())
                || !approversById.getOrDefault(proposal.id(), Set.of()).contains(proposal.approver())) {
            addViolation("proposal_id=%d is applied without another token's approval", proposal.id());
        }
        if (version == null || !version.author().equals(proposal.proposer())) {
            addViolation(
                    "proposal_id=%d names version=%s, which is not its own",
                    proposal.id(), String.valueOf(proposal.version()));
        } else if (activationTimeById
                .getOrDefault(proposal.id(), Optional.empty())
                .filter(version.createdAt()::isBefore)
                .isPresent()) {
            addViolation("proposal_id=%d became version=%d before its activate_at", proposal.id(), version.version());
        }
    }

    private void checkEvent(Set<String> eventKeys, String key) {
        if (!eventKeys.contains(key)) {
            addViolation("the audit trail lacks the event: %s", key);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void addViolation(String format, Object... arguments) {
        violations.add(new Violation(Promise.P2, format.formatted(arguments)));
    }
}
