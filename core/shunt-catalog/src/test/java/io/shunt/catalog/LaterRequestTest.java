package io.shunt.catalog;

import com.google.protobuf.UnknownFieldSet;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.RuleRecord;
import io.shunt.protocol.wire.TokenRole;
import org.junit.jupiter.api.Test;

/** The leader refuses what it would otherwise apply in part, or store without understanding it. */
class LaterRequestTest {
    private static final UnknownFieldSet LATER_FIELD = UnknownFieldSet.newBuilder()
            .addField(9_999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    private final TestCluster cluster = new TestCluster(3, 1);

    @Test
    void refusesAChangeWithAnUnknownOption() {
        assertRefused(TestCluster.editOptions(
                TestCluster.createUpsert("ivory"), options -> options.setUnknownFields(LATER_FIELD)));
    }

    @Test
    void refusesARuleWithAnUnknownCondition() {
        RuleRecord.Builder rule = RuleCodec.encode(TestCluster.createRule("ivory", "ivory")).toBuilder();
        rule.getConditionsBuilder().setUnknownFields(LATER_FIELD);

        assertRefused(TestCluster.createUpsert("ivory").toBuilder()
                .setPayload(RuleDelta.newBuilder()
                        .addUpserts(rule.build().toByteString())
                        .build()
                        .toByteString())
                .build());
    }

    @Test
    void refusesATokenWithAnUnknownField() {
        assertRefused(CatalogRequest.newBuilder()
                .setCreateToken(TestCluster.createGrant("belt", TokenRole.CONTROLLER).toBuilder()
                        .setUnknownFields(LATER_FIELD))
                .build());
    }

    @Test
    void refusesAnUnknownKindOfRequest() {
        assertRefused(CatalogRequest.newBuilder().setUnknownFields(LATER_FIELD).build());
    }

    @Test
    void refusesABackupOfALaterClusterVersion() {
        cluster.upsert("ivory");
        BackupPage.Builder page = CatalogCodec.parse(
                BackupPage.parser(),
                cluster.callSuccessfully(CatalogRequest.newBuilder()
                                .setGetBackupPage(GetBackupPage.getDefaultInstance())
                                .build())
                        .getPayload())
                .toBuilder();
        page.getTopologyBuilder().setClusterVersion(ProtocolVersions.RELEASE.maxVersion() + 1);

        new TestCluster(3, 1)
                .assertRefused(
                        CatalogRequest.newBuilder()
                                .setRestoreBackupPage(RestoreOptions.getDefaultInstance())
                                .setPayload(page.build().toByteString())
                                .build(),
                        ErrorCode.INVALID_ARGUMENT,
                        "install the newer release");
    }

    private void assertRefused(CatalogRequest request) {
        cluster.assertRefused(request, ErrorCode.INVALID_ARGUMENT, "[9999] of a later release");
    }
}
