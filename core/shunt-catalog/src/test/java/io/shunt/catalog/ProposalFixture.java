package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.AuditPage;
import io.shunt.api.ErrorCode;
import io.shunt.api.Proposal;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.catalog.backup.BackupSections;
import io.shunt.catalog.backup.BackupSummaries;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ProposalCodec;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.BackupSummary;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ChangeSettings;
import io.shunt.protocol.wire.DecideProposal;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.GetAudit;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.SettingValue;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A cluster with the rule ivory, in which alice proposes and bob approves. */
final class ProposalFixture {
    static final TokenGrant ALICE = TestCluster.createGrant("alice", TokenRole.ANALYST);
    static final TokenGrant BOB = TestCluster.createGrant("bob", TokenRole.ANALYST);

    final TestCluster cluster;

    ProposalFixture() {
        this(new TestCluster(3, 1));
    }

    ProposalFixture(TestCluster cluster) {
        this.cluster = cluster;
        cluster.upsert("ivory");
    }

    static CatalogRequest createSetting(String key, String value) {
        return CatalogRequest.newBuilder()
                .setChangeSettings(ChangeSettings.newBuilder()
                        .addValues(SettingValue.newBuilder().setKey(key).setValue(value)))
                .build();
    }

    static CatalogRequest createDeletion(String ruleId) {
        return CatalogCodec.encodeChange(RuleChange.of(List.of(), List.of(ruleId)));
    }

    static CatalogRequest createApproval(long id, String key) {
        return CatalogRequest.newBuilder()
                .setApproveProposal(DecideProposal.newBuilder().setId(id).setIdempotencyKey(key))
                .build();
    }

    static CatalogRequest createRejection(long id, String key) {
        return CatalogRequest.newBuilder()
                .setRejectProposal(DecideProposal.newBuilder().setId(id).setIdempotencyKey(key))
                .build();
    }

    CatalogResponse call(CatalogRequest request, TokenGrant grant) {
        return cluster.await(cluster.startCall("coordinator-0", request, grant));
    }

    CatalogResponse callSuccessfully(CatalogRequest request, TokenGrant grant) {
        CatalogResponse response = call(request, grant);
        assertThat(response.getFailure().getMessage()).isEmpty();
        return response;
    }

    void assertFails(CatalogRequest request, TokenGrant grant, ErrorCode code, String messagePart) {
        Failure failure = call(request, grant).getFailure();
        assertThat(failure.getMessage()).contains(messagePart);
        assertThat(failure.getCode()).isEqualTo(code.name());
    }

    Instant getTime() {
        return Instant.ofEpochMilli(cluster.getLoop("coordinator-0").wallTimeMillis());
    }

    long propose(CatalogRequest change, Instant activateAt) {
        return callSuccessfully(ProposalCodec.toProposalRequest(change, activateAt), ALICE)
                .getProposal()
                .getId();
    }

    Proposal approve(long id) {
        return ProposalCodec.decodeProposal(
                callSuccessfully(createApproval(id, ""), BOB).getProposal());
    }

    long schedule(CatalogRequest change, Duration delay) {
        long id = propose(change, getTime().plus(delay));
        assertThat(approve(id).state()).isEqualTo(Proposal.State.SCHEDULED);
        return id;
    }

    Proposal getProposal(long id) {
        return ProposalCodec.decodeProposal(cluster.callSuccessfully(
                        CatalogRequest.newBuilder().setGetProposal(id).build())
                .getProposal());
    }

    List<String> listRuleIds() {
        return cluster.getRules(GetRules.newBuilder()).rules().stream()
                .map(Rule::id)
                .toList();
    }

    AuditPage readAuditPage(String cursor, int limit) {
        return ProposalCodec.decodeAuditPage(cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setGetAudit(GetAudit.newBuilder().setCursor(cursor).setLimit(limit))
                .build()));
    }

    /** Returns the actor, type and subject of each event, oldest first. */
    List<String> listEvents() {
        return readAuditPage("", 0).events().reversed().stream()
                .map(event -> (event.actor() + " " + event.type() + " " + event.subject()).strip())
                .toList();
    }

    List<BackupPage> createBackup() {
        List<GetBackupPage> selections = new ArrayList<>(BackupSections.listRequests());
        selections.add(GetBackupPage.getDefaultInstance());
        return selections.stream()
                .map(selection -> cluster.callSuccessfully(
                        CatalogRequest.newBuilder().setGetBackupPage(selection).build()))
                .map(response -> CatalogCodec.parse(BackupPage.parser(), response.getPayload()))
                .toList();
    }

    static List<CatalogRequest> createRestore(List<BackupPage> pages, RestoreOptions options) {
        BackupSummary.Builder summary = BackupSummary.newBuilder();
        pages.forEach(page -> BackupSummaries.addPage(summary, page));
        return pages.stream()
                .map(page -> CatalogRequest.newBuilder()
                        .setRestoreBackupPage(
                                page.getIsLast()
                                        ? options
                                        : options.toBuilder()
                                                .clearNewToken()
                                                .setSummary(summary)
                                                .build())
                        .setPayload(page.toByteString())
                        .build())
                .toList();
    }

    /** Restarts every node on an empty catalog. Without {@code keepsWitnesses}, that is a new cluster. */
    void loseCatalog(boolean keepsWitnesses) {
        if (!keepsWitnesses) {
            cluster.witnessStoreById.clear();
        }
        cluster.restartOnLog(List.of(), List.of());
    }

    /** Replaces each replica's state by its own snapshot. */
    void reloadSnapshots() {
        cluster.log
                .logById
                .values()
                .forEach(log -> log.getStateMachine()
                        .restoreSnapshot(log.getStateMachine().createSnapshot()));
    }
}
