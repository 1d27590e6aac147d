package io.shunt.catalog;

import static io.shunt.catalog.ProposalFixture.ALICE;
import static io.shunt.catalog.ProposalFixture.BOB;
import static io.shunt.catalog.ProposalFixture.createApproval;
import static io.shunt.catalog.ProposalFixture.createDeletion;
import static io.shunt.catalog.ProposalFixture.createRejection;
import static io.shunt.catalog.ProposalFixture.createSetting;
import static io.shunt.catalog.TestCluster.createUpsert;
import static io.shunt.catalog.TestCluster.editOptions;
import static io.shunt.protocol.codec.ProposalCodec.toProposalRequest;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Proposal;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.ProposalStatus;
import io.shunt.protocol.wire.SettleProposal;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.VersionInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposalTest {
    private final ProposalFixture fixture = new ProposalFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    void changesNoRuleUntilAnotherTokenApproves() {
        long id = fixture.propose(createUpsert("horn"), null);
        fixture.assertFails(createApproval(id, ""), ALICE, ErrorCode.PERMISSION_DENIED, "another token must approve");
        fixture.assertFails(
                createApproval(id, ""),
                TestCluster.createGrant("operator", TokenRole.OPERATOR),
                ErrorCode.PERMISSION_DENIED,
                "ANALYST");
        assertThat(fixture.listRuleIds()).containsExactly("ivory");

        assertThat(fixture.approve(id).version()).isEqualTo(2);

        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(2);
        assertThat(fixture.listRuleIds()).containsExactly("horn", "ivory");
        assertThat(cluster.callSuccessfully(CatalogCodec.encodeHistoryRequest(0, 1))
                        .getHistory()
                        .getVersions(0))
                .extracting(VersionInfo::getAuthor, VersionInfo::getApprover, VersionInfo::getProposalId)
                .containsExactly("alice", "bob", id);
        fixture.assertFails(createApproval(id, ""), BOB, ErrorCode.VERSION_CONFLICT, "is applied, as version 2");
        fixture.assertFails(createRejection(id, ""), BOB, ErrorCode.VERSION_CONFLICT, "is applied");
    }

    @Test
    void startsTheRecallJobOfAProposalWhenThatIsApplied() {
        long id = fixture.propose(editOptions(createUpsert("horn"), options -> options.setRecall(true)), null);
        assertThat(cluster.pin("coordinator-1").topology().getState().getRecallJobsList())
                .isEmpty();

        long version = fixture.approve(id).version();

        assertThat(cluster.pin("coordinator-1").topology().getState().getRecallJobsList())
                .singleElement()
                .matches(job ->
                        job.getId() == version && job.getSpec().getSinceVersion() == version - 1 && !job.hasFailure());
        assertThat(fixture.getProposal(id).state()).isEqualTo(Proposal.State.APPLIED);
    }

    @Test
    void repeatsOfEachWriteHaveNoFurtherEffect() {
        CatalogRequest change = editOptions(createUpsert("horn"), options -> options.setIdempotencyKey("key"));
        long id = fixture.propose(change, null);
        long rejectedId = fixture.propose(createUpsert("jade"), null);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(fixture.propose(change, null)).isEqualTo(id);
            assertThat(fixture.callSuccessfully(createApproval(id, "approval"), BOB)
                            .getVersion())
                    .isEqualTo(2);
            fixture.callSuccessfully(createRejection(rejectedId, "rejection"), ALICE);
            fixture.reloadSnapshots();
            cluster.log.setLeader("catalog-1");
        }

        fixture.assertFails(
                toProposalRequest(change, fixture.getTime()), ALICE, ErrorCode.INVALID_ARGUMENT, "other content");
        fixture.assertFails(createApproval(rejectedId, ""), BOB, ErrorCode.VERSION_CONFLICT, "rejected by alice");
        assertThat(fixture.listRuleIds()).containsExactly("horn", "ivory");
    }

    @Test
    void delayedApprovalOfAnEarlierLeaderHasNoEffectAfterARejection() {
        long id = fixture.propose(createDeletion("ivory"), null);
        ByteString approval = cluster.proposeWithoutCommit(createApproval(id, ""));
        fixture.callSuccessfully(createRejection(id, ""), BOB);

        cluster.getLog(0).append(approval, _ -> {});
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(fixture.listRuleIds()).containsExactly("ivory");
        assertThat(fixture.getProposal(id).state()).isEqualTo(Proposal.State.REJECTED);
    }

    @Test
    void requireApprovalRefusesEveryKindOfDirectChangeAndAcceptsItsProposal() {
        cluster.upsert("horn");
        cluster.callSuccessfully(createSetting("require_approval", "true"));
        List<Rule> rules = List.of(TestCluster.createRule("listed", "listed"));
        for (RuleChange change : List.of(
                RuleChange.revertVersion(2),
                RuleChange.replaceSource("feed", rules),
                RuleChange.rollBackToVersion(2).withBaseVersion(4L),
                RuleChange.mergeRules(new RuleSet(5, List.of()), rules).withBaseVersion(5L),
                RuleChange.of(List.of(TestCluster.createRule("jade", "jade")), List.of()))) {
            CatalogRequest request = CatalogCodec.encodeChange(change.withAllowMassDelete(true));
            List<String> before = fixture.listRuleIds();
            cluster.assertRefused(request, ErrorCode.PERMISSION_DENIED, "require_approval=true");
            fixture.approve(fixture.propose(request, null));
            assertThat(fixture.listRuleIds()).isNotEqualTo(before);
        }
        assertThat(fixture.listRuleIds()).containsExactly("jade", "listed");
    }

    @Test
    void directChangeThatTheSettingOvertakesHasNoEffect() {
        ByteString deletion = cluster.proposeWithoutCommit(createDeletion("ivory"));
        cluster.callSuccessfully(createSetting("require_approval", "true"));

        cluster.getLog(0).append(deletion, _ -> {});
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(fixture.listRuleIds()).containsExactly("ivory");
    }

    @Test
    void proposalNeedsTheConfirmationsOfADirectChange() {
        CatalogRequest replacement = CatalogCodec.encodeChange(
                RuleChange.mergeRules(new RuleSet(0, List.of()), List.of(TestCluster.createRule("horn", "horn"))));
        fixture.assertFails(
                toProposalRequest(replacement, null), ALICE, ErrorCode.VERSION_CONFLICT, "may not have seen");
        fixture.assertFails(
                toProposalRequest(createDeletion("horn"), null), ALICE, ErrorCode.INVALID_ARGUMENT, "not a rule");
    }

    @Test
    void approvedReplacementKeepsABanThatFollowedItsProposal() {
        RuleSet base = cluster.getRules(GetRules.newBuilder());
        long id = fixture.propose(
                CatalogCodec.encodeChange(RuleChange.mergeRules(base, List.of(TestCluster.createRule("horn", "horn")))),
                null);
        cluster.upsert("later");

        fixture.approve(id);

        assertThat(fixture.listRuleIds()).containsExactly("horn", "later");
    }

    @Test
    void replacementWithoutABaseConflictsOnceTheRuleThatKeptABanIsDeleted() {
        cluster.change(List.of(TestCluster.createRule("unseen", "ivory")), List.of());
        RuleChange replacement =
                RuleChange.mergeRules(new RuleSet(0, List.of()), List.of(TestCluster.createRule("ivory", "ivory")));
        long id = fixture.propose(CatalogCodec.encodeChange(replacement), null);
        cluster.callSuccessfully(createDeletion("ivory"));

        fixture.assertFails(createApproval(id, ""), BOB, ErrorCode.VERSION_CONFLICT, "conflicted");

        assertThat(fixture.listRuleIds()).containsExactly("unseen");
    }

    @Test
    void checksThatWaitForTheCompilationThreadDelayNoDueBan() {
        IntStream.range(0, 10).forEach(index -> fixture.schedule(createUpsert("later" + index), Duration.ofHours(1)));
        cluster.change(TestCluster.createRules("rule", 4_000), List.of());
        cluster.compilationNanos = SECONDS.toNanos(20);

        fixture.schedule(createUpsert("ban"), Duration.ofSeconds(3));
        cluster.scheduler.runFor(Duration.ofMillis(3_200));

        assertThat(fixture.listRuleIds()).contains("ban");
    }

    @Test
    void approvalConflictsWithARuleThatWasChangedAndRestored() {
        long id = fixture.propose(createDeletion("ivory"), null);
        cluster.callSuccessfully(createDeletion("ivory"));
        cluster.upsert("ivory");

        fixture.assertFails(createApproval(id, ""), BOB, ErrorCode.VERSION_CONFLICT, "version 2 by admin changed");

        assertThat(fixture.listRuleIds()).containsExactly("ivory");
        assertThat(cluster.readMetric("catalog-1", "proposals_conflicted")).isOne();
        fixture.callSuccessfully(createRejection(id, ""), ALICE);
        assertThat(cluster.readMetric("catalog-1", "proposals_conflicted")).isZero();
    }

    @Test
    void approvalConflictsWithAnyChangeAfterBaseVersionAndWithTheDeletionOfAnUnchangedUpsert() {
        long basedId = fixture.propose(editOptions(createUpsert("horn"), options -> options.setBaseVersion(1)), null);
        long unchangedId = fixture.propose(createUpsert("ivory"), null);
        cluster.callSuccessfully(createDeletion("ivory"));

        fixture.assertFails(createApproval(basedId, ""), BOB, ErrorCode.VERSION_CONFLICT, "base_version=1");
        fixture.assertFails(createApproval(unchangedId, ""), BOB, ErrorCode.VERSION_CONFLICT, "ivory");
    }

    @Test
    void scheduledChangesApplyAtTheirTimeOnANewLeaderAfterASnapshot() {
        Instant activateAt = fixture.getTime().plusSeconds(30);
        List<Long> ids = IntStream.range(0, 20)
                .mapToObj(index -> fixture.propose(createUpsert("rule" + index), activateAt))
                .toList();
        ids.forEach(fixture::approve);
        fixture.reloadSnapshots();
        cluster.nodeById.get("catalog-0").crash();
        cluster.log.setLeader("catalog-1");

        cluster.scheduler.runFor(Duration.between(fixture.getTime(), activateAt).minusMillis(20));
        assertThat(cluster.readMetric("catalog-1", "catalog_head_version")).isOne();
        cluster.scheduler.runFor(Duration.ofMillis(30));
        assertThat(cluster.readMetric("catalog-1", "catalog_head_version")).isEqualTo(2);
        // The witnesses record each activation before the next.
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(ids.stream().map(id -> fixture.getProposal(id).version()))
                .isEqualTo(LongStream.rangeClosed(2, 21).boxed().toList());
    }

    @Test
    void scheduleFollowsAStepOfTheLeadersClockAndNeedsAnApproval() {
        fixture.schedule(createUpsert("horn"), Duration.ofHours(1));
        long openId = fixture.propose(createUpsert("open"), fixture.getTime().plusSeconds(60));
        fixture.callSuccessfully(
                createRejection(fixture.schedule(createUpsert("rejected"), Duration.ofMinutes(1)), ""), ALICE);
        cluster.getLoop("catalog-1").stepWallClock(Duration.ofHours(2).toMillis());
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(fixture.listRuleIds()).containsExactly("ivory");

        cluster.getLoop("catalog-0").stepWallClock(Duration.ofHours(2).toMillis());
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(fixture.listRuleIds()).containsExactly("horn", "ivory");
        assertThat(cluster.readMetric("catalog-0", "proposals_overdue")).isOne();
        assertThat(fixture.approve(openId).version()).isEqualTo(3);
    }

    @Test
    void scheduledChangeIsMarkedAsSoonAsItConflictsAndNeverApplies() {
        long id = fixture.schedule(createDeletion("ivory"), Duration.ofSeconds(30));
        cluster.upsert("unrelated");
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(fixture.getProposal(id).state()).isEqualTo(Proposal.State.SCHEDULED);

        cluster.change(List.of(TestCluster.createRule("ivory", "tusk")), List.of());
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(fixture.getProposal(id).state()).isEqualTo(Proposal.State.CONFLICTED);
        cluster.scheduler.runFor(Duration.ofSeconds(40));

        assertThat(fixture.listRuleIds()).containsExactly("ivory", "unrelated");
    }

    @Test
    void approvalIsAcknowledgedAndListedOnlyOnceItsVersionIsActive() {
        long id = fixture.propose(createUpsert("horn"), null);
        fixture.approve(fixture.propose(createUpsert("jade"), null));
        Cancellable delay = cluster.network.hold((_, receiverId, _) -> receiverId.startsWith("intake"));
        var approval = cluster.startCall("coordinator-1", createApproval(id, ""), BOB);
        cluster.scheduler.runFor(Duration.ofMillis(500));

        assertThat(approval).isNotDone();
        assertThat(fixture.getProposal(id).version()).isNull();
        delay.cancel();
        assertThat(cluster.await(approval).getVersion()).isEqualTo(3);
        assertThat(fixture.getProposal(id).version()).isEqualTo(3);
    }

    @Test
    void banOvertakesTheApprovalOfALargeProposal() {
        long id = fixture.propose(
                CatalogCodec.encodeChange(RuleChange.of(TestCluster.createRules("rule", 4_000), List.of())), null);
        long banId = fixture.propose(createUpsert("ban"), null);
        cluster.stagingNanos = SECONDS.toNanos(3);
        var large = cluster.startCall("coordinator-1", createApproval(id, ""), BOB);
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(fixture.approve(banId).version()).isEqualTo(2);
        assertThat(cluster.await(large).getVersion()).isEqualTo(3);
        assertThat(fixture.listRuleIds()).hasSize(4_002);
    }

    @Test
    void oneTokenCannotFillTheLimitOfPendingProposals() {
        CatalogRequest request = toProposalRequest(createUpsert("horn"), null);
        for (TokenGrant grant : List.of(ALICE, BOB)) {
            IntStream.range(0, 100).forEach(_ -> fixture.callSuccessfully(request, grant));
            fixture.assertFails(request, grant, ErrorCode.LIMIT_EXCEEDED, "100 of them from this token");
        }
        cluster.assertRefused(request, ErrorCode.LIMIT_EXCEEDED, "200 proposals are pending");
        cluster.callSuccessfully(createRejection(1, ""));
        assertThat(cluster.callSuccessfully(request).getProposal().getId()).isEqualTo(201);
    }

    @Test
    void clientCannotSendTheLeadersOwnRequest() {
        cluster.assertRefused(
                CatalogRequest.newBuilder()
                        .setSettleProposal(SettleProposal.newBuilder().setId(1))
                        .build(),
                ErrorCode.PERMISSION_DENIED,
                "SETTLE_PROPOSAL");
    }

    @Test
    void refusedApprovalIsNeitherRecordedNorRepeatable() {
        long id = fixture.propose(createDeletion("ivory"), fixture.getTime().plusSeconds(60));
        cluster.callSuccessfully(createDeletion("ivory"));

        for (int attempt = 0; attempt < 2; attempt++) {
            fixture.assertFails(createApproval(id, "key"), BOB, ErrorCode.VERSION_CONFLICT, "conflicted");
        }

        assertThat(fixture.getProposal(id).approver()).isEmpty();
        assertThat(fixture.listEvents())
                .contains("bob proposal_conflicted 1")
                .doesNotContain("bob proposal_approved 1");
    }

    @Test
    void repeatedApprovalOfAScheduleSucceedsAfterItsRejection() {
        long id = fixture.propose(createUpsert("horn"), fixture.getTime().plusSeconds(60));
        fixture.callSuccessfully(createApproval(id, "key"), BOB);
        fixture.callSuccessfully(createRejection(id, ""), ALICE);

        assertThat(fixture.callSuccessfully(createApproval(id, "key"), BOB)
                        .getProposal()
                        .getStatus())
                .isEqualTo(ProposalStatus.PROPOSAL_STATUS_REJECTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"alice", "bob"})
    void revocationHoldsAScheduleUntilANewApprovalEvenIfTheNameIsReused(String name) {
        long id = fixture.schedule(createDeletion("ivory"), Duration.ofSeconds(5));
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken(name).build());
        TokenGrant rotated = TestCluster.createGrant("rotated", TokenRole.ANALYST).toBuilder()
                .setName(name)
                .build();
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setCreateToken(rotated).build());
        fixture.reloadSnapshots();
        cluster.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(fixture.listRuleIds()).containsExactly("ivory");
        assertThat(fixture.getProposal(id).reason()).contains("name='" + name + "' was revoked");
        assertThat(fixture.listEvents()).contains("(catalog) proposal_held 1");
        assertThat(cluster.readMetric("catalog-1", "proposals_held")).isOne();
        cluster.callSuccessfully(createApproval(id, ""));
        assertThat(fixture.listRuleIds()).isEmpty();
        assertThat(cluster.readMetric("catalog-0", "proposals_held")).isZero();
    }
}
