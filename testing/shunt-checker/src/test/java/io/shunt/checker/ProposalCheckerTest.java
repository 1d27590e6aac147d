package io.shunt.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.AuditEvent;
import io.shunt.api.Proposal;
import io.shunt.api.RuleVersion;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProposalCheckerTest {
    private static final Instant DUE = Instant.ofEpochSecond(100);
    private static final List<AuditEvent> EVENTS = List.of(
            new AuditEvent("2-0", DUE, "alice", "rules_changed", "2", ""),
            new AuditEvent("1-1", DUE, "bob", "proposal_approved", "1", ""));
    private static final Proposal APPLIED = createProposal(Proposal.State.APPLIED, "bob");

    private final ProposalChecker checker = new ProposalChecker(1);

    @BeforeEach
    void approveProposal() {
        checker.addAcknowledgedProposal(1, DUE);
        checker.addSentApproval(1, "alice");
        checker.addSentApproval(1, "bob");
        checker.addAcknowledgedApproval(1);
    }

    @Test
    void acceptsAnApprovedProposalAtItsTime() {
        assertThat(findViolations(List.of(APPLIED), DUE, EVENTS)).isEmpty();
    }

    @Test
    void reportsAnEarlyActivationAfterARejection() {
        checker.addAcknowledgedRejection(1);
        assertThat(findViolations(List.of(APPLIED), DUE.minusMillis(1), EVENTS))
                .contains("before its activate_at", "after its acknowledged rejection");
    }

    @Test
    void reportsASelfApprovalAndAMissingEvent() {
        assertThat(findViolations(List.of(createProposal(Proposal.State.APPLIED, "alice")), DUE, List.of()))
                .contains("without another token's approval", "lacks the event: alice rules_changed 2");
    }

    @Test
    void reportsAMissingProposalAndADirectChange() {
        assertThat(findViolations(List.of(), DUE, EVENTS))
                .contains("is missing", "version=2 changed rules without a proposal");
    }

    @Test
    void reportsALostApprovalAndAMissedSchedule() {
        assertThat(findViolations(List.of(createProposal(Proposal.State.SCHEDULED, "")), DUE, EVENTS))
                .contains("lost its acknowledged approval", "still scheduled");
    }

    private String findViolations(List<Proposal> proposals, Instant versionTime, List<AuditEvent> events) {
        return checker
                .finish(
                        proposals,
                        List.of(new RuleVersion(2, "alice", "", versionTime, 1, 1, 0, 0)),
                        events,
                        DUE.plusSeconds(1))
                .stream()
                .map(Violation::message)
                .collect(Collectors.joining("\n"));
    }

    private static Proposal createProposal(Proposal.State state, String approver) {
        return new Proposal(
                1,
                state,
                "alice",
                "",
                Instant.EPOCH,
                DUE,
                1,
                1,
                0,
                0,
                approver,
                "",
                "",
                state == Proposal.State.APPLIED ? 2L : null);
    }
}
