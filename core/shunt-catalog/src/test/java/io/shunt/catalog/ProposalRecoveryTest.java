package io.shunt.catalog;

import static io.shunt.catalog.ProposalFixture.BOB;
import static io.shunt.catalog.ProposalFixture.createApproval;
import static io.shunt.catalog.ProposalFixture.createDeletion;
import static io.shunt.catalog.ProposalFixture.createRejection;
import static io.shunt.catalog.ProposalFixture.createSetting;
import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Proposal;
import io.shunt.protocol.codec.ProposalCodec;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Proposals and the audit trail across generations, old disks and backups. */
class ProposalRecoveryTest {
    private static final Duration DELAY = Duration.ofMinutes(2);
    private static final RestoreOptions WITHOUT_SURVIVORS = RestoreOptions.newBuilder()
            .setVersionFloor(1)
            .setNewToken(TestCluster.ADMIN)
            .build();

    private final ProposalFixture fixture = new ProposalFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    void scheduleAndTrailSurviveASeal() {
        fixture.schedule(createUpsert("horn"), DELAY);
        List<String> events = fixture.listEvents();

        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRemoveMember("catalog-2").build());
        cluster.scheduler.runFor(DELAY);

        assertThat(fixture.listRuleIds()).containsExactly("horn", "ivory");
        assertThat(fixture.listEvents().subList(0, events.size())).isEqualTo(events);
        assertThat(fixture.listEvents()).endsWith("admin member_removed catalog-2", "alice rules_changed 2");
    }

    @Test
    void disksFromBeforeAnApprovalServeNothing() {
        long id = fixture.propose(createUpsert("horn"), fixture.getTime().plus(DELAY));
        fixture.callSuccessfully(ProposalCodec.encodeListRequest(Set.of()), BOB);
        List<ByteString> oldDisk = List.copyOf(cluster.log.commands);
        fixture.approve(id);

        cluster.restartOnLog(oldDisk, List.of());

        assertThat(cluster.replicaById.get("catalog-0").getUnreadyReason()).contains("disks are old");
        assertThat(cluster.await(cluster.startRecovery("catalog-0", null))
                        .getFailure()
                        .getMessage())
                .contains("lacks the approval of proposal_id=1");
    }

    @Test
    void recoveryFromAnOldDiskRevivesNoRejectedScheduleAndReportsALostOne() {
        long keptId = fixture.schedule(createUpsert("horn"), DELAY);
        long rejectedId = fixture.schedule(createDeletion("ivory"), Duration.ofSeconds(5));
        List<ByteString> oldDisk = List.copyOf(cluster.log.commands);
        cluster.callSuccessfully(createRejection(rejectedId, ""));
        long lostId = fixture.propose(createUpsert("jade"), null);

        cluster.restartOnLog(oldDisk, List.of());
        assertThat(cluster.await(cluster.startRecovery("catalog-0", null)).hasFailure())
                .isFalse();
        cluster.scheduler.runFor(DELAY);

        assertThat(fixture.listRuleIds()).containsExactly("horn", "ivory");
        assertThat(Stream.of(keptId, rejectedId, lostId)
                        .map(id -> fixture.getProposal(id).state()))
                .containsExactly(Proposal.State.APPLIED, Proposal.State.CONFLICTED, Proposal.State.CONFLICTED);
        assertThat(fixture.propose(createUpsert("coral"), null)).isGreaterThan(lostId);
        assertThat(fixture.listEvents()).contains("(recovery) catalog_recovered");
    }

    @Test
    void recoveryThatDiscardsTheVersionOfAnApprovalMarksItsProposal() {
        long id = fixture.propose(createUpsert("horn"), null);
        ByteString approval = cluster.proposeWithoutCommit(createApproval(id, ""));
        cluster.getLog(0).uncommittedCommands.add(approval);

        assertThat(cluster.await(cluster.startRecovery("catalog-0", null)).hasFailure())
                .isFalse();
        cluster.scheduler.runFor(Duration.ofSeconds(20));

        assertThat(fixture.listRuleIds()).containsExactly("ivory");
        assertThat(fixture.getProposal(id).state()).isEqualTo(Proposal.State.CONFLICTED);
    }

    @Test
    void restoreIntoANewClusterKeepsScheduleSettingAndTrail() {
        fixture.schedule(createUpsert("horn"), DELAY);
        cluster.callSuccessfully(createSetting("require_approval", "true"));
        List<String> events = fixture.listEvents();
        List<CatalogRequest> restore = ProposalFixture.createRestore(fixture.createBackup(), WITHOUT_SURVIVORS);
        fixture.loseCatalog(/* keepsWitnesses= */ false);

        // The first attempt ends before its last page, and outlasts the schedule.
        restore.subList(0, 2).forEach(cluster::callSuccessfully);
        cluster.scheduler.runFor(DELAY);
        assertThat(cluster.readMetric("catalog-0", "catalog_head_version")).isZero();
        restore.forEach(cluster::callSuccessfully);
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(fixture.listRuleIds()).containsExactly("horn", "ivory");
        cluster.assertRefused(createUpsert("direct"), ErrorCode.PERMISSION_DENIED, "require_approval=true");
        assertThat(fixture.listEvents().subList(0, events.size())).isEqualTo(events);
        assertThat(fixture.listEvents()).containsOnlyOnce("admin catalog_restored", "alice proposal_created 1");
    }

    @Test
    void restoreIntoANewClusterKeepsRequireSecondOperator() {
        fixture.callSuccessfully(
                createSetting("require_second_operator", "true"),
                TestCluster.createGrant("second", TokenRole.OPERATOR));
        List<CatalogRequest> restore = ProposalFixture.createRestore(fixture.createBackup(), WITHOUT_SURVIVORS);
        fixture.loseCatalog(/* keepsWitnesses= */ false);

        restore.forEach(cluster::callSuccessfully);

        assertThat(cluster.pin("coordinator-0").topology().getState().getRequireSecondOperator())
                .isTrue();
    }

    @Test
    void restoreWithSurvivorsRevivesNoRejectedSchedule() {
        fixture.schedule(createUpsert("horn"), DELAY);
        long rejectedId = fixture.schedule(createDeletion("ivory"), DELAY);
        cluster.callSuccessfully(createSetting("require_approval", "true"));
        List<BackupPage> backup = fixture.createBackup();
        cluster.callSuccessfully(createRejection(rejectedId, ""));
        fixture.loseCatalog(/* keepsWitnesses= */ true);

        ProposalFixture.createRestore(backup, RestoreOptions.getDefaultInstance())
                .forEach(cluster::callSuccessfully);
        cluster.scheduler.runFor(DELAY);

        assertThat(fixture.listRuleIds()).containsExactly("horn", "ivory");
        assertThat(fixture.getProposal(rejectedId).state()).isEqualTo(Proposal.State.CONFLICTED);
    }

    @Test
    void revocationBeforeARestoreHoldsOnlyTheSchedulesOfThatToken() {
        for (var grant : List.of(BOB, TestCluster.createGrant("other", TokenRole.ANALYST))) {
            cluster.callSuccessfully(
                    CatalogRequest.newBuilder().setCreateToken(grant).build());
        }
        long heldId = fixture.schedule(createDeletion("ivory"), DELAY);
        long keptId = fixture.propose(createUpsert("horn"), fixture.getTime().plus(DELAY));
        cluster.callSuccessfully(createApproval(keptId, ""));
        List<BackupPage> backup = fixture.createBackup();
        fixture.loseCatalog(/* keepsWitnesses= */ true);

        for (String name : List.of("bob", "other")) {
            cluster.callSuccessfully(
                    CatalogRequest.newBuilder().setRevokeToken(name).build());
        }
        ProposalFixture.createRestore(backup, RestoreOptions.getDefaultInstance())
                .forEach(cluster::callSuccessfully);
        cluster.scheduler.runFor(DELAY);

        assertThat(fixture.listRuleIds()).containsExactly("horn", "ivory");
        assertThat(fixture.getProposal(heldId).reason()).contains("name='bob' was revoked");
    }

    @Test
    void restoreCannotBypassApproval() {
        long id = fixture.schedule(createDeletion("ivory"), DELAY);
        List<CatalogRequest> restore = ProposalFixture.createRestore(fixture.createBackup(), WITHOUT_SURVIVORS);
        cluster.callSuccessfully(createRejection(id, ""));
        restore.subList(0, 2).forEach(cluster::callSuccessfully);
        assertThat(fixture.getProposal(id).state()).isEqualTo(Proposal.State.REJECTED);

        fixture.loseCatalog(/* keepsWitnesses= */ false);
        cluster.callSuccessfully(createSetting("require_approval", "true"));

        restore.forEach(page -> cluster.assertRefused(page, ErrorCode.PERMISSION_DENIED, "require_approval=true"));
    }
}
