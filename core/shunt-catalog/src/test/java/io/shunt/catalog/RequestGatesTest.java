package io.shunt.catalog;

import static io.shunt.catalog.ProposalFixture.ALICE;
import static io.shunt.catalog.ProposalFixture.createApproval;
import static io.shunt.catalog.ProposalFixture.createRejection;
import static io.shunt.catalog.ProposalFixture.createSetting;
import static io.shunt.catalog.TestCluster.createUpsert;
import static io.shunt.protocol.codec.ProposalCodec.toProposalRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.catalog.history.HistoryLimits;
import io.shunt.catalog.history.RuleTable;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ProposalCodec;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ForwardedRequest;
import io.shunt.protocol.wire.GetAudit;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.SnapshotHeader;
import io.shunt.protocol.wire.TokenGrant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Until the upgrade to release 0.5.0 is finalized, the catalog stores nothing that release 0.4.0 would ignore or refuse. */
class RequestGatesTest {
    private static final TokenGrant EXPIRING =
            ALICE.toBuilder().setExpiresAtMillis(Long.MAX_VALUE).build();

    private final TestCluster cluster = TestCluster.createUnfinalized(3, 1);

    static List<CatalogRequest> listGatedRequests() {
        return List.of(
                toProposalRequest(createUpsert("horn"), null),
                createApproval(1, ""),
                createRejection(1, ""),
                ProposalCodec.encodeListRequest(Set.of()),
                CatalogRequest.newBuilder().setGetProposal(1).build(),
                CatalogRequest.newBuilder()
                        .setGetAudit(GetAudit.getDefaultInstance())
                        .build(),
                CatalogCodec.encodeTokenCreation(EXPIRING).build(),
                createSetting("require_approval", "true"),
                createSetting("require_second_operator", "false"));
    }

    @ParameterizedTest
    @MethodSource("listGatedRequests")
    void coordinatorAndReplicaEachRefuse(CatalogRequest request) {
        CatalogState state = ((CatalogStateMachine) cluster.getLog(0).getStateMachine()).getState();
        var evaluator = new RequestEvaluator(
                new RuleTable(), cluster.getLoop("catalog-0"), new HistoryLimits(1 << 20), _ -> {});
        assertThat(evaluator.evaluate(
                        state,
                        new Request(
                                ForwardedRequest.newBuilder()
                                        .setRequest(request)
                                        .build(),
                                request.getPayload())))
                .isInstanceOfSatisfying(
                        RequestEvaluator.Decision.Respond.class,
                        decision -> assertThat(decision.response().getFailure().getMessage())
                                .contains("finalize-upgrade"));

        var _ = cluster.network.drop((_, _, envelope) -> envelope.getCatalog().hasForwardedRequest());
        cluster.assertRefused(request, ErrorCode.VERSION_CONFLICT, "shunt cluster finalize-upgrade");
    }

    @Test
    void kindThatTheOlderReleaseAcceptsTakesNoExpiry() {
        cluster.assertRefused(
                CatalogRequest.newBuilder().setCreateToken(EXPIRING).build(),
                ErrorCode.INVALID_ARGUMENT,
                "expires_at_millis");
    }

    @Test
    void snapshotsAndBackupsKeepTheirFormatUntilTheFinalization() {
        cluster.upsert("ivory");
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setCreateToken(ALICE).build());
        assertThat(readSnapshotHeader().hasAudit()).isFalse();
        assertThat(List.of(readSnapshotHeader().getFormatVersion(), readBackupFormat()))
                .containsOnly(4);
        assertThat(cluster.log.commands.stream().filter(command -> !command.isEmpty()))
                .allMatch(command ->
                        CatalogCodec.parse(CatalogCommand.parser(), command).getFormatVersion() == 4);

        cluster.finalizeUpgrade();

        assertThat(List.of(readSnapshotHeader().getFormatVersion(), readBackupFormat()))
                .containsOnly(5);
    }

    @Test
    void refusesEveryPageOfAFinalizedClustersBackup() {
        ProposalFixture.createRestore(new ProposalFixture().createBackup(), RestoreOptions.getDefaultInstance())
                .forEach(page -> cluster.assertRefused(page, ErrorCode.VERSION_CONFLICT, "finalize-upgrade"));
    }

    private SnapshotHeader readSnapshotHeader() {
        return CatalogCodec.parse(
                SnapshotHeader.parser(),
                cluster.getLog(0).getStateMachine().createSnapshot().getFirst());
    }

    private int readBackupFormat() {
        CatalogResponse response = cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setGetBackupPage(GetBackupPage.getDefaultInstance())
                .build());
        return CatalogCodec.parse(BackupPage.parser(), response.getPayload()).getFormatVersion();
    }
}
