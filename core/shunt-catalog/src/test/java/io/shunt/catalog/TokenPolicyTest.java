package io.shunt.catalog;

import static io.shunt.catalog.ProposalFixture.ALICE;
import static io.shunt.catalog.ProposalFixture.BOB;
import static io.shunt.catalog.ProposalFixture.createSetting;
import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ScorerVersion;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tokens that expire, and {@code require_second_operator}. */
class TokenPolicyTest {
    private static final TokenGrant SECOND = TestCluster.createGrant("second", TokenRole.OPERATOR);

    private final ProposalFixture fixture = new ProposalFixture();
    private final TestCluster cluster = fixture.cluster;

    @Test
    void tokenIsCountedBeforeItExpiresAndRefusedAfterwards() {
        TokenGrant grant = createExpiringGrant(ALICE, Duration.ofSeconds(40));
        cluster.callSuccessfully(CatalogCodec.encodeTokenCreation(grant).build());
        cluster.setDefaultGrant(grant);
        cluster.upsert("horn");
        assertThat(cluster.readMetric("catalog-0", "tokens_expiring")).isZero();
        cluster.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(cluster.readMetric("catalog-0", "tokens_expiring")).isOne();
        TokenLease lease = cluster.clientById.get("coordinator-1").getTokenLease();
        assertThat(lease.isTokenKnown(grant.getTokenHash())).isTrue();

        cluster.scheduler.runFor(Duration.ofSeconds(10));

        assertThatThrownBy(() -> lease.isTokenKnown(grant.getTokenHash()))
                .hasMessageContaining("name='alice' expired at");
        cluster.assertRefused(createUpsert("jade"), ErrorCode.UNAUTHENTICATED, "expired at");
    }

    @Test
    void refusesAPastExpiryAndKeepsAnOperatorThatDoesNotExpire() {
        cluster.assertRefused(
                CatalogCodec.encodeTokenCreation(createExpiringGrant(SECOND, Duration.ZERO))
                        .build(),
                ErrorCode.INVALID_ARGUMENT,
                "expected a time after");
        cluster.callSuccessfully(CatalogCodec.encodeTokenCreation(createExpiringGrant(SECOND, Duration.ofDays(1)))
                .build());
        cluster.assertRefused(
                CatalogRequest.newBuilder().setRevokeToken("admin").build(),
                ErrorCode.INVALID_ARGUMENT,
                "does not expire");
    }

    @Test
    void oneOperatorCannotCreateAnApproverOrEndApproval() {
        cluster.assertRefused(
                createSetting("require_second_operator", "true"),
                ErrorCode.INVALID_ARGUMENT,
                "needs 2 operator tokens");
        fixture.callSuccessfully(createSetting("require_second_operator", "true"), SECOND);
        cluster.callSuccessfully(createSetting("require_approval", "true"));
        cluster.callSuccessfully(CatalogCodec.encodeTokenCreation(TestCluster.createGrant("belt", TokenRole.CONTROLLER))
                .build());
        cluster.assertRefused(
                CatalogRequest.newBuilder().setRevokeToken("second").build(),
                ErrorCode.INVALID_ARGUMENT,
                "needs 2 operator tokens");

        for (CatalogRequest request : List.of(
                CatalogCodec.encodeTokenCreation(BOB).build(),
                CatalogCodec.encodeTokenCreation(createExpiringGrant(
                                TestCluster.createGrant("third", TokenRole.OPERATOR), Duration.ofDays(1)))
                        .build(),
                createSetting("require_approval", "false"),
                createSetting("require_second_operator", "false"))) {
            ClusterState before = readPolicy();
            fixture.assertFails(
                    request, TestCluster.ADMIN, ErrorCode.CONFIRMATION_REQUIRED, "another operator must repeat");
            cluster.assertRefused(request, ErrorCode.CONFIRMATION_REQUIRED, "another operator must repeat");
            assertThat(readPolicy()).isEqualTo(before);
            fixture.callSuccessfully(request, SECOND);
            assertThat(readPolicy()).isNotEqualTo(before);
        }
        assertThat(cluster.readMetric("catalog-0", "approval_last_disabled_timestamp_seconds"))
                .isPositive();
        assertThat(fixture.listEvents())
                .containsSequence("admin second_operator_requested", "second token_created bob");
    }

    @Test
    void firstOperatorsRequestCountsOnceAndForADay() {
        fixture.callSuccessfully(createSetting("require_second_operator", "true"), SECOND);
        CatalogRequest creation = CatalogCodec.encodeTokenCreation(BOB).build();
        fixture.assertFails(creation, TestCluster.ADMIN, ErrorCode.CONFIRMATION_REQUIRED, "name=bob");
        fixture.callSuccessfully(creation, SECOND);
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("bob").build());
        fixture.assertFails(creation, SECOND, ErrorCode.CONFIRMATION_REQUIRED, "name=bob");

        cluster.getLoop("catalog-0").stepWallClock(Duration.ofDays(1).toMillis());

        fixture.assertFails(creation, TestCluster.ADMIN, ErrorCode.CONFIRMATION_REQUIRED, "name=bob");
    }

    @Test
    void requestOfARevokedTokenDoesNotCountForANewTokenWithItsName() {
        TokenGrant stolen = TestCluster.createGrant("stolen", TokenRole.OPERATOR);
        fixture.callSuccessfully(createSetting("require_approval", "true"), stolen);
        fixture.callSuccessfully(createSetting("require_second_operator", "true"), SECOND);
        CatalogRequest request = createSetting("require_approval", "false");
        fixture.assertFails(request, stolen, ErrorCode.CONFIRMATION_REQUIRED, "another operator");
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("stolen").build());
        cluster.callSuccessfully(
                CatalogCodec.encodeTokenCreation(TestCluster.createGrant("monitor", TokenRole.MONITOR).toBuilder()
                                .setName("stolen")
                                .build())
                        .build());

        assertWaits(request, "another operator");
    }

    @Test
    void secondOperatorCannotExtendTheLifetimeOfARequestedToken() {
        fixture.callSuccessfully(createSetting("require_second_operator", "true"), SECOND);
        CatalogRequest forADay = CatalogCodec.encodeTokenCreation(createExpiringGrant(BOB, Duration.ofDays(1)))
                .build();
        for (TokenGrant longer : List.of(BOB, createExpiringGrant(BOB, Duration.ofDays(2)))) {
            assertWaits(forADay, "another operator");
            fixture.assertFails(
                    CatalogCodec.encodeTokenCreation(longer).build(),
                    SECOND,
                    ErrorCode.CONFIRMATION_REQUIRED,
                    "another operator");
            // This uses up the second operator's request, which covers a shorter lifetime.
            cluster.callSuccessfully(forADay);
            cluster.callSuccessfully(
                    CatalogRequest.newBuilder().setRevokeToken("bob").build());
        }
    }

    @Test
    void activationOfKeptScorersNeedsASecondOperator() {
        cluster.callSuccessfully(createActivation(7));
        cluster.callSuccessfully(createActivation(8));
        fixture.callSuccessfully(createSetting("require_second_operator", "true"), SECOND);

        assertWaits(createActivation(7), "activate scorer_digest");
        fixture.callSuccessfully(createActivation(7), SECOND);
        assertThat(readPolicy().getScorerDigest()).isEqualTo(7);
    }

    @Test
    void otherContentUnderOneScorerDigestIsNoRepetition() {
        fixture.callSuccessfully(createSetting("require_second_operator", "true"), SECOND);
        assertWaits(createPublication(7, "first"), "content_sha256");

        assertThat(fixture.call(createPublication(7, "second"), SECOND)
                        .getFailure()
                        .getCode())
                .isEqualTo("CONFIRMATION_REQUIRED");

        fixture.callSuccessfully(createPublication(7, "first"), SECOND);
        cluster.callSuccessfully(CatalogRequest.newBuilder().setRemoveScorers(7).build());
        cluster.assertRefused(createPublication(7, "second"), ErrorCode.INVALID_ARGUMENT, "other content");
        assertWaits(createPublication(readPolicy().getScorerDigest(), "first"), "content_sha256");
    }

    private static CatalogRequest createPublication(long digest, String content) {
        return CatalogRequest.newBuilder()
                .setPublishScorers(ScorerVersion.newBuilder()
                        .setDigest(digest)
                        .addNames("risk")
                        .setContentSha256(Sha256.hash(ByteString.copyFromUtf8(content))))
                .build();
    }

    @Test
    void settingSurvivesAForcedRecoveryAndPermitsOnlyTheSecondOperatorsToken() {
        fixture.callSuccessfully(createSetting("require_second_operator", "true"), SECOND);
        TokenGrant recovered = TestCluster.createGrant("recovered", TokenRole.ANALYST, TokenRole.OPERATOR);
        cluster.forceRecovery(recovered);
        cluster.setDefaultGrant(recovered);

        CatalogRequest creation = CatalogCodec.encodeTokenCreation(BOB).build();
        assertWaits(creation, "another operator");
        TokenGrant third = TestCluster.createGrant("third", TokenRole.OPERATOR);
        cluster.callSuccessfully(CatalogCodec.encodeTokenCreation(third).build());
        fixture.callSuccessfully(creation, third);
        assertWaits(
                CatalogCodec.encodeTokenCreation(TestCluster.createGrant("fourth", TokenRole.OPERATOR))
                        .build(),
                "another operator");
    }

    private void assertWaits(CatalogRequest request, String messagePart) {
        Failure failure = cluster.call(request).getFailure();
        assertThat(failure.getMessage()).contains(messagePart);
        assertThat(failure.getCode()).isEqualTo(ErrorCode.CONFIRMATION_REQUIRED.name());
    }

    private static CatalogRequest createActivation(long digest) {
        return CatalogRequest.newBuilder()
                .setActivateScorers(
                        ActivateScorers.newBuilder().setDigest(digest).addNames("risk"))
                .build();
    }

    private ClusterState readPolicy() {
        return cluster.pin("coordinator-1").topology().getState().toBuilder()
                .clearEpoch()
                .clearOperatorRequests()
                .build();
    }

    private TokenGrant createExpiringGrant(TokenGrant grant, Duration lifetime) {
        return grant.toBuilder()
                .setExpiresAtMillis(fixture.getTime().plus(lifetime).toEpochMilli())
                .build();
    }

    @Test
    void plainCreationTakesNoExpiry() {
        TokenGrant expiring = ProposalFixture.ALICE.toBuilder()
                .setExpiresAtMillis(Long.MAX_VALUE)
                .build();

        new TestCluster(1, 0, 1)
                .assertRefused(
                        CatalogRequest.newBuilder().setCreateToken(expiring).build(),
                        ErrorCode.INVALID_ARGUMENT,
                        "expires_at_millis");
    }
}
