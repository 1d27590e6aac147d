package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.TokenRole;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fault of the log makes catalog-1 apply a command that was never committed. */
class DivergenceTest {
    private final TestCluster cluster = new TestCluster(3, 1);

    @BeforeEach
    void publishFirstVersion() {
        cluster.upsert("ivory");
    }

    @Test
    void followerWithOtherRulesNeverActivatesThem() {
        applyUncommitted(createUpsert("amber"));

        assertThat(cluster.upsert("coral")).isEqualTo(2);

        assertThat(cluster.readMetric("catalog-1", "rule_version")).isEqualTo(1);
        assertOnlyDivergedReplicaStops();
        assertRuleIds("coral", "ivory");
    }

    @Test
    void followerWithAnotherTopologyStopsWithoutAFurtherCommand() {
        applyUncommitted(createTokenRequest("amber"));

        cluster.callSuccessfully(createTokenRequest("coral"));

        assertOnlyDivergedReplicaStops();
    }

    @Test
    void electedDivergedReplicaLosesNoAcknowledgedRule() {
        applyUncommitted(createUpsert("amber"));
        cluster.upsert("coral");

        cluster.log.setLeader("catalog-1");
        assertThat(cluster.call(createUpsert("jade")).getFailure().getCode())
                .isEqualTo(ErrorCode.OUTCOME_UNKNOWN.name());
        cluster.log.setLeader("catalog-2");
        cluster.upsert("onyx");

        assertRuleIds("coral", "ivory", "onyx");
    }

    @Test
    void leaderThatIsAheadOfTheLogProposesNothingAndStepsDown() {
        applyUncommitted(createUpsert("amber"));
        int commandCount = cluster.log.commands.size();

        cluster.log.setLeader("catalog-1");
        cluster.scheduler.runFor(Duration.ofSeconds(4));

        assertThat(cluster.log.commands).hasSize(commandCount);
        assertThat(cluster.getLog(1).stepDownCount).isEqualTo(1);
        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(1);
    }

    @Test
    void majorityRejectsACommandOfAnotherStateAndContinues() throws IOException {
        CatalogCommand.Builder command =
                CatalogCommand.parseFrom(cluster.proposeWithoutCommit(createUpsert("amber"))).toBuilder();
        command.getBaseStateBuilder().getHeadBuilder().setContentHash(ByteString.copyFromUtf8("other"));

        cluster.log.commands.add(command.build().toByteString());
        cluster.log.setLeader("catalog-0");
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        ReplicatedLog.StateMachine stateMachine = cluster.getLog(2).getStateMachine();
        stateMachine.restoreSnapshot(stateMachine.createSnapshot());
        cluster.restart("catalog-1");

        assertThat(cluster.upsert("coral")).isEqualTo(2);
        assertRuleIds("coral", "ivory");
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(cluster.replicaById.values()).allMatch(replica -> replica.getUnreadyReason() == null);
    }

    @Test
    void laggingReplicaDoesNotStop() {
        cluster.getLog(1).holdApply();
        cluster.upsert("coral");
        cluster.callSuccessfully(createTokenRequest("jade"));
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(cluster.replicaById.get("catalog-1").getUnreadyReason()).isNull();
    }

    private void applyUncommitted(CatalogRequest request) {
        cluster.getLog(1).getStateMachine().apply(cluster.proposeWithoutCommit(request));
    }

    private void assertOnlyDivergedReplicaStops() {
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(cluster.replicaById.values())
                .map(CatalogReplica::getUnreadyReason)
                .containsExactly(null, DivergenceDetector.DIVERGED_REASON, null);
        assertThat(cluster.log.logById.values())
                .map(log -> log.haltReason)
                .containsExactly(null, DivergenceDetector.DIVERGED_REASON, null);
    }

    private void assertRuleIds(String... expectedIds) {
        assertThat(cluster.getRules(GetRules.newBuilder()).rules())
                .map(Rule::id)
                .containsExactly(expectedIds);
    }

    private static CatalogRequest createTokenRequest(String name) {
        return CatalogRequest.newBuilder()
                .setCreateToken(TestCluster.createGrant(name, TokenRole.MONITOR))
                .build();
    }
}
