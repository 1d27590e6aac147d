package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.catalog.witness.LogPositions;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.HistoryHead;
import io.shunt.protocol.wire.LostStateReport;
import io.shunt.protocol.wire.RecoveryResult;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import io.shunt.testkit.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code shunt catalog recover}. The old disks have version 1. Version 2 and a revocation follow it. */
class RecoverCommandTest {
    private static final List<String> INTAKE_IDS = List.of("intake-0", "intake-1", "intake-2", "intake-3");
    private static final TokenGrant NEW_GRANT = TestCluster.createGrant("new", TokenRole.ANALYST, TokenRole.OPERATOR);

    private final TestCluster cluster = new TestCluster(3, 1);
    private List<ByteString> oldDisk;
    private ByteString uncommittedVersion;

    @BeforeEach
    void changeCatalog() {
        cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setCreateToken(TestCluster.createGrant("belt", TokenRole.CONTROLLER))
                .build());
        cluster.upsert("ivory");
        oldDisk = List.copyOf(cluster.log.commands);
        uncommittedVersion = cluster.proposeWithoutCommit(TestCluster.createUpsert("uncommitted"));
        cluster.upsert("coral");
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("belt").build());
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 400})
    void witnessTrafficOfEachNodeDoesNotGrowWithTheFleet(int workerCount) {
        TestCluster fleet = new TestCluster(3, workerCount);
        fleet.upsert("ivory");
        fleet.scheduler.runFor(Duration.ofSeconds(2));
        List<Integer> messageBytes = new ArrayList<>();
        fleet.network.observe((_, _, envelope) -> {
            WitnessMessage message = envelope.getWitness();
            if (message.hasSurveyReply() || message.hasSeedRecord() || message.hasSeedDelta()) {
                messageBytes.add(message.getSerializedSize());
            }
        });

        RecoveryResult result = fleet.await(fleet.startRecovery("catalog-0", NEW_GRANT));

        assertThat(result.hasFailure()).as(result.toString()).isFalse();
        assertThat(messageBytes).hasSizeGreaterThan(2 * workerCount).allMatch(byteCount -> byteCount < 1_000);
    }

    @Test
    void keepsVersionsAndTokensOfALogThatHasNotAppliedThem() {
        cluster.restart("catalog-0");
        cluster.getLog(0).setApplyLimit(oldDisk.size());

        assertThat(recoverCatalog().getVersion()).isEqualTo(2);

        cluster.getLog(0).releaseApply();
        assertThat(listRuleIds()).containsExactly("coral", "ivory");
        assertThat(pinTopology().getState().getTokensList()).containsExactly(TestCluster.ADMIN);
        assertThat(cluster.upsert("jade")).isEqualTo(1_003);
        pinTopology().checkStationsKnown(Instant.EPOCH, 0);
    }

    @Test
    void refusesAnOldLogAndLeavesTheCurrentDisksUsable() {
        List<ByteString> currentDisk = List.copyOf(cluster.log.commands);
        cluster.restartOnLog(oldDisk, List.of());
        cluster.getLog(0).uncommittedCommands.add(uncommittedVersion);
        assertThat(cluster.replicaById.get("catalog-1").getUnreadyReason()).contains("disks are old");

        assertThat(recoverCatalog().getFailure().getMessage()).contains("up to version=2", "--force");

        cluster.restartOnLog(currentDisk, List.of());
        assertThat(cluster.upsert("jade")).isEqualTo(3);
    }

    @Test
    void refusesWithoutMostRecordsAndCannotBeForcedWithoutMostWitnesses() {
        cluster.restartOnLog(List.copyOf(cluster.log.commands), INTAKE_IDS);
        assertThat(cluster.await(cluster.startRecovery("catalog-0", NEW_GRANT))
                        .getFailure()
                        .getMessage())
                .contains("on empty disks");

        INTAKE_IDS.forEach(cluster.witnessStoreById::remove);
        cluster.restartOnLog(oldDisk, List.of("coordinator-0", "coordinator-1", "rule-0", "intake-0"));
        cluster.getLog(0).halt("stopped");
        List.of("catalog-1", "catalog-2").forEach(id -> cluster.nodeById.get(id).crash());
        cluster.start("intake-0");
        assertThat(recoverCatalog().getFailure().getMessage()).contains("too few nodes", "--force");
    }

    @Test
    void forcedRecoveryReplacesTokensRefusesEarlierSweepsAndGivesNoNumberToOtherRules() {
        cluster.restartOnLog(oldDisk, List.of());
        cluster.getLog(0).uncommittedCommands.add(uncommittedVersion);

        long version = cluster.forceRecovery(NEW_GRANT);

        assertThat(cluster.pin("coordinator-1").ruleVersion())
                .isEqualTo(version)
                .isGreaterThan(2);
        assertThat(listRuleIds()).containsExactly("ivory");
        assertThat(pinTopology().getState().getTokensList()).containsExactly(NEW_GRANT);
        cluster.assertRefused(
                CatalogRequest.newBuilder()
                        .setGetRules(GetRules.newBuilder().setVersion(2))
                        .build(),
                ErrorCode.INVALID_ARGUMENT,
                "was lost");

        Topology topology = pinTopology();
        long lostAtMillis = topology.getState().getLineage().getStationsLostAtMillis();
        assertThatThrownBy(() -> topology.checkStationsKnown(Instant.EPOCH, lostAtMillis))
                .hasMessageContaining("accept-loss");
        Instant newestLostScanTime = Instant.ofEpochMilli(lostAtMillis).plus(Duration.ofMinutes(15));
        assertThatThrownBy(() -> topology.checkStationsKnown(newestLostScanTime.minusMillis(1), lostAtMillis))
                .hasMessageContaining("accept-loss");
        topology.checkStationsKnown(newestLostScanTime, lostAtMillis);
        topology.checkStationsKnown(
                Instant.EPOCH,
                newestLostScanTime.toEpochMilli() + topology.getState().getRetentionMillis() + 1);
        cluster.callSuccessfully(CatalogRequest.newBuilder().setAcceptLoss(true).build());
        pinTopology().checkStationsKnown(Instant.EPOCH, lostAtMillis);
        assertThat(pinTopology().getLastLossMillis()).isEqualTo(lostAtMillis);
    }

    @Test
    void secondForcedRecoveryFromTheSameDiskUsesNoVersionAgainAlthoughEveryWitnessIsEmpty() {
        cluster.restartOnLog(oldDisk, List.of());
        cluster.forceRecovery(NEW_GRANT);
        long lostVersion = cluster.upsert("jade");
        cluster.witnessStoreById.clear();
        cluster.restartOnLog(oldDisk, List.of());

        assertThat(cluster.forceRecovery(NEW_GRANT)).isGreaterThan(lostVersion);
    }

    @Test
    void disksOfTheEarlierGenerationNeverServeAndFollowAPeerOfTheLaterOne() {
        List<ByteString> earlierDisk = List.copyOf(cluster.log.commands);
        var _ = recoverCatalog();
        long version = cluster.upsert("jade");
        ScriptedLog.Generation laterDisk = cluster.log.generationByNodeId.get("catalog-2");

        cluster.restartOnLog(earlierDisk, List.of());
        CompletableFuture<Pin> pin = cluster.startPin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofMinutes(1));
        assertThat(pin).isNotDone();

        cluster.log.generationByNodeId.put("catalog-2", laterDisk);
        cluster.restart("catalog-2");
        assertThat(cluster.await(pin).ruleVersion()).isEqualTo(version);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 100, 205, 300, 450, 650, 850, 1_000})
    void concurrentRecoveriesAndChangesLoseNoAcknowledgedRule(int delayMillis) {
        CompletableFuture<RecoveryResult> first = cluster.startRecovery("catalog-0", null);
        cluster.scheduler.runFor(Duration.ofMillis(delayMillis));
        CompletableFuture<RecoveryResult> second = cluster.startRecovery("catalog-1", null);
        CatalogResponse response = cluster.call(TestCluster.createUpsert("jade"));

        assertThat(List.of(cluster.await(first), cluster.await(second))).anyMatch(result -> !result.hasFailure());
        assertThat(response.getFailure().getMessage()).isEmpty();
        assertThat(listRuleIds()).containsExactly("coral", "ivory", "jade");
    }

    @Test
    void sealThatOneWitnessRecordedHidesNoLaterChangeOfTheUnsealedLog() throws IOException {
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        CatalogState old = CatalogState.createEmpty().applyToCopy(oldDisk);
        CatalogGeneration sealed = Generations.createGeneration(1, 1);
        cluster.witnessStoreById
                .get("intake-0")
                .writeRecord(WitnessRecord.newBuilder()
                        .setGeneration(sealed)
                        .setTopology(old.topology().toBuilder()
                                .setGeneration(sealed)
                                .setEpoch(old.topology().getEpoch() + 2)
                                .removeTokens(1))
                        .setHead(HistoryHead.newBuilder()
                                .setGenerationNumber(1)
                                .setId(old.getId().getHead()))
                        .build());
        cluster.restartOnLog(oldDisk, List.of());

        assertThat(recoverCatalog().getFailure().getMessage()).contains("up to version=2");
    }

    @Test
    void versionThatARecoveryServedSurvivesASecondRecoveryFromAnotherLog() {
        List<ByteString> shorterDisk = List.copyOf(cluster.log.commands);
        Cancellable loss = cluster.network.drop(
                (_, _, envelope) -> envelope.getWitness().getRequest().hasHead());
        var _ = cluster.startCall(TestCluster.createUpsert("unrecorded"));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        cluster.restart("coordinator-0");

        assertThat(recoverCatalog().getVersion()).isEqualTo(3);
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(cluster.pin("coordinator-1").ruleVersion()).isEqualTo(3);
        cluster.restartOnLog(shorterDisk, List.of());
        loss.cancel();

        assertThat(recoverCatalog().getFailure().getMessage()).contains("up to version=3");
    }

    @Test
    void tokensOfAForcedRecoverySurviveTheLossOfItsLog() {
        // The other nodes learn no topology from the recovered replicas.
        Cancellable loss =
                cluster.network.drop((_, _, envelope) -> envelope.getCatalog().hasAnnouncement());
        assertThat(cluster.await(cluster.startRecovery("catalog-0", NEW_GRANT)).hasFailure())
                .isFalse();
        loss.cancel();

        cluster.restartOnLog(List.of(), List.of());

        assertThat(pinTopology().getState().getTokensList()).containsExactly(NEW_GRANT);
    }

    @Test
    void recoveryThatTheWitnessesDoNotRecordHasAnUnknownOutcomeAndCanBeRepeated() {
        Cancellable loss = cluster.network.drop((_, receiverId, envelope) ->
                (envelope.getWitness().hasSeedRecord() || envelope.getWitness().hasSeedDelta())
                        && INTAKE_IDS.contains(receiverId));

        assertThat(recoverCatalog().getFailure().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN.name());
        assertThat(cluster.log.generationByNodeId).isEmpty();

        loss.cancel();
        assertThat(recoverCatalog().getVersion()).isEqualTo(2);
        assertThat(listRuleIds()).containsExactly("coral", "ivory");
    }

    @Test
    void forcedRecoveryReturnsOnlyWhenNoLeaseAcceptsAnEarlierToken() {
        var _ = cluster.network.drop(
                (_, _, envelope) -> envelope.getCatalog().hasPinReply() && !cluster.log.generationByNodeId.isEmpty());

        cluster.await(cluster.startRecovery("catalog-0", NEW_GRANT));

        assertThat(cluster.clientById.values()).noneMatch(CatalogClient::hasTokenLease);
    }

    @Test
    void revocationThatTheRecoveryDiscardedIsNotAcknowledged() {
        TokenGrant leaked = TestCluster.createGrant("leaked", TokenRole.CONTROLLER);
        cluster.getLog(1).holdApply();
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setCreateToken(leaked).build());
        cluster.log.onUncommitted = cluster.getLog(1).uncommittedCommands::add;
        CompletableFuture<CatalogResponse> response = cluster.startCall(
                CatalogRequest.newBuilder().setRevokeToken("leaked").build());
        cluster.runUntil(() -> !cluster.getLog(1).uncommittedCommands.isEmpty());

        cluster.await(cluster.startRecovery("catalog-1", null));
        cluster.getLog(1).releaseApply();
        cluster.log.onUncommitted = null;

        assertThat(cluster.await(response).getFailure().getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN.name());
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("leaked").build());
        assertThat(pinTopology().getState().getTokensList()).containsExactly(TestCluster.ADMIN);
    }

    @Test
    void forcedRecoveryOnAClockThatIsBehindExceedsTheLostNumbersAndRefusesEarlierSweeps() {
        cluster.forceRecovery(NEW_GRANT);
        long lostVersion = cluster.upsert("jade");
        cluster.witnessStoreById.clear();
        cluster.restartOnLog(oldDisk, List.of());
        long lostAtMillis = cluster.getLoop("catalog-0").wallTimeMillis();
        cluster.getLoop("catalog-0").stepWallClock(-Duration.ofDays(400).toMillis());

        assertThat(cluster.forceRecovery(NEW_GRANT)).isGreaterThan(lostVersion);
        assertThatThrownBy(() -> pinTopology().checkStationsKnown(Instant.ofEpochMilli(lostAtMillis - 1), lostAtMillis))
                .hasMessageContaining("accept-loss");
    }

    @Test
    void forcedRecoveryExceedsTheRecordedNumbersAlthoughEveryClockIsBehindThem() {
        stepClocks(Duration.ofHours(1));
        cluster.forceRecovery(NEW_GRANT);
        long lostVersion = cluster.upsert("jade");
        cluster.restartOnLog(oldDisk, List.of());

        assertThat(cluster.forceRecovery(NEW_GRANT)).isGreaterThan(lostVersion);
        assertThat(cluster.upsert("amber")).isGreaterThan(lostVersion);
    }

    @Test
    void forcedRecoveriesFromOneDiskUseOtherNumbersAlthoughEveryClockIsBehindItAndEveryWitnessIsEmpty() {
        stepClocks(Duration.ofHours(1));
        cluster.forceRecovery(NEW_GRANT);
        ScriptedLog.Generation disk = cluster.log.generationByNodeId.get("catalog-0");
        List<Long> versions = new ArrayList<>();

        for (int count = 0; count < 2; count++) {
            cluster.nodeById.values().forEach(SimulatedNode::crash);
            cluster.witnessStoreById.clear();
            cluster.log.generationByNodeId.replaceAll((_, _) -> disk);
            List.copyOf(cluster.nodeById.keySet()).forEach(cluster::start);
            cluster.scheduler.runFor(Duration.ofSeconds(1));
            versions.add(cluster.forceRecovery(NEW_GRANT));
        }

        assertThat(versions).doesNotHaveDuplicates();
    }

    @Test
    void restoreSkipsTheNumbersAfterABackupThatIsAheadOfEveryClock() {
        stepClocks(Duration.ofHours(1));
        cluster.forceRecovery(NEW_GRANT);
        ByteString backup = cluster.callSuccessfully(CatalogRequest.newBuilder()
                        .setGetBackupPage(GetBackupPage.getDefaultInstance())
                        .build())
                .getPayload();
        long lostVersion = cluster.upsert("jade");
        cluster.witnessStoreById.clear();
        cluster.restartOnLog(List.of(), List.of());
        cluster.forceRecovery(NEW_GRANT);

        CatalogResponse response = cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setRestoreBackupPage(RestoreOptions.getDefaultInstance())
                .setPayload(backup)
                .build());

        assertThat(response.getVersion()).isGreaterThan(lostVersion);
    }

    @Test
    void restoreAcceptsAFloorFromAfterAForcedRecovery() {
        ByteString backup = cluster.callSuccessfully(CatalogRequest.newBuilder()
                        .setGetBackupPage(GetBackupPage.getDefaultInstance())
                        .build())
                .getPayload();
        long lostVersion = cluster.forceRecovery(TestCluster.ADMIN);
        cluster.witnessStoreById.clear();
        cluster.restartOnLog(List.of(), List.of());

        CatalogResponse response = cluster.callSuccessfully(CatalogRequest.newBuilder()
                .setRestoreBackupPage(
                        RestoreOptions.newBuilder().setVersionFloor(lostVersion).setNewToken(NEW_GRANT))
                .setPayload(backup)
                .build());

        assertThat(response.getVersion()).isGreaterThan(lostVersion);
    }

    @Test
    void numberThatAWitnessRecordedWithOtherRulesBecomesUnreadable() {
        cluster.restartOnLog(
                Stream.concat(oldDisk.stream(), Stream.of(uncommittedVersion)).toList(), List.of());

        cluster.forceRecovery(NEW_GRANT);

        cluster.assertRefused(
                CatalogRequest.newBuilder()
                        .setGetRules(GetRules.newBuilder().setVersion(2))
                        .build(),
                ErrorCode.INVALID_ARGUMENT,
                "version=2 was lost");
        assertThat(listRuleIds()).containsExactly("ivory", "uncommitted");
    }

    @Test
    void lateHaltOfTheEarlierGenerationDoesNotStopTheRecoveredOne() {
        Cancellable delay =
                cluster.network.hold((_, _, envelope) -> envelope.getWitness().hasLostStateReport());
        Envelope report = Envelope.newBuilder()
                .setWitness(WitnessMessage.newBuilder()
                        .setLostStateReport(LostStateReport.newBuilder().setReason("old")))
                .build();
        cluster.getLoop("catalog-1")
                .execute(() ->
                        cluster.nodeById.get("catalog-1").getPeer("catalog-0").send(report));
        var _ = recoverCatalog();

        delay.cancel();

        assertThat(cluster.upsert("jade")).isEqualTo(1_003);
    }

    @Test
    void requestOfTheEarlierLogStoresNoPositionInTheRecoveredGeneration() throws IOException {
        Cancellable loss = cluster.network.drop(
                (_, _, envelope) -> envelope.getWitness().getRequest().hasStore());
        cluster.getLoop("catalog-0")
                .execute(() -> cluster.getLog(0).witnesses.storePosition(LogPositions.create(7, 7, 52), () -> {}));
        var _ = recoverCatalog();

        loss.cancel();
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(cluster.witnessStoreById
                        .get("intake-0")
                        .readRecord()
                        .getPosition()
                        .getEntryTerm())
                .isEqualTo(1);
    }

    @Test
    void keepsAnUnrecordedTopologyThatTheLogHasNotApplied() {
        cluster.getLog(1).holdApply();
        var _ = cluster.network.drop(
                (_, receiverId, envelope) -> envelope.getCatalog().hasTopologyTransfer()
                        && !receiverId.equals("intake-0")
                        && cluster.log.generationByNodeId.isEmpty());
        var _ = cluster.startCall(
                CatalogRequest.newBuilder().setCreateToken(NEW_GRANT).build());
        cluster.runUntil(() ->
                cluster.topologyById.get("intake-0").getState().getTokensList().contains(NEW_GRANT));
        cluster.nodeById.get("intake-0").crash();

        cluster.await(cluster.startRecovery("catalog-1", null));
        cluster.getLog(1).releaseApply();
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(pinTopology().getState().getTokensList()).contains(NEW_GRANT);
    }

    @Test
    void crashBeforeTheSeedIsDurableLeavesThePeersTheirLogs() {
        cluster.getLog(1).halt("stopped");
        var _ = cluster.startRecovery("catalog-0", null);
        cluster.runUntil(() -> "starting the next generation".equals(cluster.getLog(0).haltReason));
        cluster.scheduler.runFor(Duration.ofMillis(400));

        cluster.restart("catalog-0");
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(cluster.await(cluster.startRecovery("catalog-1", null)).getVersion())
                .isEqualTo(2);
        assertThat(listRuleIds()).containsExactly("coral", "ivory");
    }

    /** Lasts until a node restarts. */
    private void stepClocks(Duration offset) {
        cluster.nodeById.values().forEach(node -> node.getLoop().stepWallClock(offset.toMillis()));
    }

    private RecoveryResult recoverCatalog() {
        return cluster.await(cluster.startRecovery("catalog-0", null));
    }

    private Topology pinTopology() {
        return cluster.pin("coordinator-1").topology();
    }

    private List<String> listRuleIds() {
        return cluster.getRules(GetRules.newBuilder()).rules().stream()
                .map(Rule::id)
                .toList();
    }
}
