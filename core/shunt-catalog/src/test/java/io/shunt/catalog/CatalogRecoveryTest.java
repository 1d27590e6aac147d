package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.catalog.backup.BackupSummaries;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.catalog.recovery.TopologyMerger;
import io.shunt.catalog.witness.WitnessStore;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.BackupSummary;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.GetHistory;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.protocol.wire.WitnessRecord;
import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.SimulatedNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup has version 1. A station, a revocation and version 2 follow it. */
class CatalogRecoveryTest {
    private static final TokenGrant FILE_GRANT = TestCluster.createGrant("first", TokenRole.OPERATOR);
    private static final TokenGrant NEW_GRANT = TestCluster.createGrant("new", TokenRole.ANALYST, TokenRole.OPERATOR);
    private static final TokenGrant BELT_GRANT = TestCluster.createGrant("belt", TokenRole.CONTROLLER);
    private static final List<String> REPLICA_IDS = List.of("catalog-0", "catalog-1", "catalog-2");
    private static final long RECOVERED_VERSION = 1_003;

    private final TestCluster cluster = new TestCluster(3, 1);
    private ByteString backup;
    private int backupCommandCount;
    private ClusterState lostTopology;

    @BeforeEach
    void changeCatalogAfterBackup() {
        cluster.clusterFile.addTokens(FILE_GRANT);
        call(CatalogRequest.newBuilder().setCreateToken(FILE_GRANT));
        call(CatalogRequest.newBuilder().setAddMember(TestCluster.createMember("intake-4", NodeRole.INTAKE, 0)));
        cluster.upsert("ivory");
        backup = readBackup();
        backupCommandCount = cluster.log.commands.size();
        call(CatalogRequest.newBuilder().setAddMember(TestCluster.createMember("intake-5", NodeRole.INTAKE, 1)));
        cluster.upsert("lost");
        call(CatalogRequest.newBuilder().setRevokeToken("first"));
        lostTopology = pinTopology();
    }

    @Test
    void emptyCatalogHasStationsAndRevocationsBeforeAnyRestore() {
        loseCatalog(List.of());

        assertHasLostTopology();
        assertThat(cluster.pin("coordinator-0").ruleVersion()).isZero();
    }

    @Test
    void emptyCatalogHasTheActivatedScorers() {
        call(CatalogRequest.newBuilder()
                .setActivateScorers(ActivateScorers.newBuilder().setDigest(7).addAllNames(List.of("risk", "density"))));

        loseCatalog(List.of());

        assertThat(pinTopology().getScorerDigest()).isEqualTo(7);
        assertThat(pinTopology().getScorerNamesList()).containsExactly("risk", "density");
    }

    @Test
    void restoreRepublishesBackupAboveLostVersions() {
        loseCatalog(List.of());

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(call(createRestore(RestoreOptions.newBuilder())).getVersion())
                    .isEqualTo(RECOVERED_VERSION);
        }

        assertRecovered();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreWaitsForTokenLeasesOnlyIfItReplacesTokens(boolean replacesTokens) {
        loseCatalog(List.of());
        RestoreOptions.Builder options = RestoreOptions.newBuilder();
        if (replacesTokens) {
            options.setVersionFloor(2).setNewToken(NEW_GRANT);
        }

        Duration elapsed = cluster.measure(() -> call(createRestore(options)));

        assertThat(elapsed.toNanos() >= TokenLease.EXPIRY_WAIT_NANOS).isEqualTo(replacesTokens);
    }

    @Test
    void restoreKeepsActiveVersionIfNoneWasLost() {
        startAllMembers();
        backup = readBackup();
        loseCatalog(List.of());

        assertThat(call(createRestore(RestoreOptions.newBuilder())).getVersion())
                .isEqualTo(2);

        awaitWorker(2);
        assertThat(cluster.upsert("next")).isEqualTo(RECOVERED_VERSION);
        assertThat(cluster.workerById.get("rule-0").getNewestVersion()).isEqualTo(RECOVERED_VERSION);
    }

    @Test
    void importInsteadOfRestoreStartsAboveLostVersions() {
        loseCatalog(List.of());

        assertThat(importRule()).isEqualTo(RECOVERED_VERSION);
        assertThat(cluster.workerById.get("rule-0").getNewestVersion()).isEqualTo(RECOVERED_VERSION);
    }

    @Test
    void startingReplicaForgetsTheTopologyOfAPeerOnAnEarlierCatalogsDisk() {
        loseCatalog(List.of());
        ClusterState recovered = pinTopology();
        int commandCount = cluster.log.commands.size();
        importRule();

        Cancellable delay = cluster.network.hold((sender, _, _) -> sender.equals("catalog-1"));
        cluster.restart("catalog-1");
        cluster.getLog(1).holdApply();
        cluster.scheduler.runFor(Duration.ofMillis(10));
        CatalogMessage.Builder message = CatalogMessage.newBuilder();
        message.getAnnouncementBuilder()
                .getPositionBuilder()
                .setCatalogId(lostTopology.getCatalogId())
                .setTopology(lostTopology);
        cluster.getLoop("catalog-2")
                .execute(() ->
                        CatalogMessages.send(cluster.nodeById.get("catalog-2").getPeer("catalog-1"), message));
        cluster.runUntil(() -> cluster.topologyById.get("catalog-1").getState().equals(lostTopology));

        delay.cancel();
        // To catch up, the replica may need the witnesses, which answer only their own catalog.
        cluster.getLog(1).setApplyLimit(commandCount);
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.topologyById.get("catalog-1").getState()).isEqualTo(recovered);
    }

    @Test
    void disksFromBeforeARestoreServeOnlyAfterAnOverrideThatKeepsRevocations() {
        List<ByteString> earlierDisk = List.copyOf(cluster.log.commands.subList(0, backupCommandCount));
        loseCatalog(List.of());
        call(createRestore(RestoreOptions.newBuilder()));
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        cluster.log.commands.clear();
        cluster.log.commands.addAll(earlierDisk);

        cluster.clusterFile.getMembersList().forEach(member -> cluster.start(member.getId()));
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(cluster.replicaById.values()).allMatch(replica -> replica.getUnreadyReason() != null);

        cluster.log.trustedIds = REPLICA_IDS;
        REPLICA_IDS.forEach(cluster::restart);
        assertHasLostTopology();
        assertThat(cluster.pin("coordinator-0").ruleVersion()).isGreaterThan(RECOVERED_VERSION);
    }

    @Test
    void revocationSurvivesTheLossOfEveryDisk() {
        cluster.witnessStoreById.clear();
        loseCatalog(List.of());
        List<TokenGrant> grants = pinTopology().getTokensList();

        KnownIssue.expectFailure(
                "tokens before the restore",
                () -> assertThat(grants).as("tokens before the restore").doesNotContain(FILE_GRANT));
    }

    @Test
    void revocationSurvivesTheLossOfTheCatalogOverDisksWithoutARecord() throws IOException {
        loseCatalogAndRecords();
        List<ByteString> hashes = pinTopology().getTokensList().stream()
                .map(TokenGrant::getTokenHash)
                .toList();

        assertThat(hashes).containsExactly(Tokens.hashToken(cluster.log.recoveryTokens.getLast()));
    }

    @Test
    void changeBeforeTheRestoreDoesNotBecomeTheWholeCatalog() {
        loseCatalog(List.of());

        cluster.assertRefused(TestCluster.createUpsert("early"), ErrorCode.NO_RULE_VERSION, "restore a backup");

        call(createRestore(RestoreOptions.newBuilder()));
        assertRecovered();
    }

    /** A restore while a member is silent gives the rules a further version. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyWithGapSurvivesSnapshotAndSecondRestore(boolean hasSilentMembers) {
        if (!hasSilentMembers) {
            startAllMembers();
        }
        loseCatalog(List.of());
        call(createRestore(RestoreOptions.newBuilder()));
        for (ScriptedLog log : cluster.log.logById.values()) {
            log.getStateMachine().restoreSnapshot(log.getStateMachine().createSnapshot());
        }
        backup = readBackup();
        loseCatalog(List.of());

        call(createRestore(RestoreOptions.newBuilder()));

        assertThat(listVersions())
                .isEqualTo(hasSilentMembers ? List.of(2_004L, RECOVERED_VERSION, 1L) : List.of(RECOVERED_VERSION, 1L));
        assertThat(cluster.upsert("next")).isEqualTo(hasSilentMembers ? 2_005 : 2_004);
    }

    @Test
    void emptyCatalogWaitsForMajorityOfOtherNodes() {
        loseCatalog(List.of("intake-0", "intake-1", "intake-2"));
        CompletableFuture<Pin> pin = cluster.startPin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(pin).isNotDone();

        cluster.start("intake-0");

        assertHasLostTopology();
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog-0", "catalog-1"})
    void trustedOldDisksContinueAboveLostVersionsWithoutRestartOfOtherNodes(String untrustedId) {
        REPLICA_IDS.forEach(id -> cluster.nodeById.get(id).crash());
        cluster.log
                .commands
                .subList(backupCommandCount, cluster.log.commands.size())
                .clear();
        cluster.log.trustedIds =
                REPLICA_IDS.stream().filter(id -> !id.equals(untrustedId)).toList();

        REPLICA_IDS.forEach(cluster::start);

        assertRecovered();
    }

    @Test
    void requiresFloorAndNewTokenWithoutSurvivors() {
        cluster.witnessStoreById.clear();
        loseCatalog(List.of());
        RestoreOptions.Builder options = RestoreOptions.newBuilder();

        cluster.assertRefused(createRestore(options).build(), ErrorCode.CONFIRMATION_REQUIRED, "--version-floor");
        cluster.assertRefused(
                createRestore(options.setVersionFloor(0)).build(), ErrorCode.CONFIRMATION_REQUIRED, "token");
        cluster.assertRefused(
                createRestore(options.setNewToken(NEW_GRANT)).build(), ErrorCode.INVALID_ARGUMENT, "version_floor=0");

        assertThat(call(createRestore(options.setVersionFloor(2))).getVersion()).isEqualTo(RECOVERED_VERSION);
        assertThat(pinTopology().getTokensList()).containsExactly(NEW_GRANT);
        assertThat(pinTopology().getGroupsList())
                .isEqualTo(lostTopology.getGroupsList().subList(0, 2));
    }

    /** Without new tokens, the omitted station shares a group with another, so the backup's cluster file had it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreIntoANewClusterAddsNoRetiredStation(boolean hasNewTokens) throws IOException {
        BackupPage.Builder page = BackupPage.parseFrom(backup).toBuilder();
        if (hasNewTokens) {
            page.getTopologyBuilder().clearTokens().addTokens(BELT_GRANT);
        } else {
            page.getTopologyBuilder()
                    .addMembers(TestCluster.createMember("intake-5", NodeRole.INTAKE, 1))
                    .getGroupsBuilder(1)
                    .addStations("intake-5");
        }
        backup = page.build().toByteString();
        cluster.witnessStoreById.clear();
        loseCatalog(List.of());

        call(createRestore(RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(NEW_GRANT)));

        assertThat(pinTopology().getMembersList()).isEqualTo(cluster.clusterFile.getMembersList());
        assertThat(pinTopology().getGroupsList()).isEqualTo(cluster.clusterFile.getGroupsList());
    }

    @Test
    void restoreAddsNoRetiredStationIfTheFirstStartMissedANode() throws IOException {
        BackupPage.Builder page = BackupPage.parseFrom(backup).toBuilder();
        page.getTopologyBuilder().clearTokens().addTokens(BELT_GRANT);
        backup = page.build().toByteString();
        cluster.witnessStoreById.clear();
        cluster.log.trustedIds = List.of("catalog-0", "catalog-1", "catalog-2");
        loseCatalog(List.of("intake-0"));
        assertThat(pinTopology().getLineage().getUnsurveyedNodeIdsList()).containsExactly("intake-0");

        call(createRestore(RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(NEW_GRANT)));

        assertThat(pinTopology().getMembersList()).isEqualTo(cluster.clusterFile.getMembersList());
        assertThat(pinTopology().getGroupsList()).isEqualTo(cluster.clusterFile.getGroupsList());
    }

    @Test
    void backupAfterTheHighestFloorCanBeRestoredWithoutSurvivors() {
        long floor = 1_000_000_000_000L;
        for (int count = 0; count < 2; count++) {
            cluster.witnessStoreById.clear();
            loseCatalog(List.of());
            floor = call(createRestore(
                            RestoreOptions.newBuilder().setVersionFloor(floor).setNewToken(TestCluster.ADMIN)))
                    .getVersion();
            backup = readBackup();
        }

        assertThat(listVersions()).containsExactly(1_000_000_001_001L, 1L);
    }

    @Test
    void refusesBackupOfAnotherCatalog() throws IOException {
        backup = readFormat1Backup();
        loseCatalog(List.of());

        cluster.assertRefused(
                createRestore(RestoreOptions.newBuilder()).build(), ErrorCode.VERSION_CONFLICT, "another catalog");
    }

    @Test
    void restoresBackupOfFormat1() throws IOException {
        backup = readFormat1Backup();
        cluster.witnessStoreById.clear();
        cluster.clusterFile.clearMembers().addAllMembers(lostTopology.getMembersList());
        loseCatalog(List.of());

        call(createRestore(RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(TestCluster.ADMIN)));

        // The newest version activates this release's matcher.
        assertThat(listVersions()).hasSize(3).endsWith(2L, 1L);
        assertThat(cluster.getRules(GetRules.newBuilder()).rules())
                .map(Rule::id)
                .containsExactly("horn", "ivory");
        assertThat(cluster.getRules(GetRules.newBuilder().setVersion(1)).rules())
                .containsExactly(TestCluster.createRule("ivory", "ivory"));
        assertThat(pinTopology().getGroupsList())
                .hasSize(3)
                .isEqualTo(BackupPage.parseFrom(backup).getTopology().getGroupsList());
    }

    /** Release 0.2.0 wrote it: 20 versions that each add two rules. */
    @Test
    void restoresBackupOfFormat2() throws IOException {
        try (InputStream input = getClass().getResourceAsStream("format-2.backup")) {
            backup = BackupPage.parseDelimitedFrom(input).toByteString();
        }
        cluster.witnessStoreById.clear();
        loseCatalog(List.of());

        call(createRestore(RestoreOptions.newBuilder().setVersionFloor(20).setNewToken(TestCluster.ADMIN)));

        assertThat(listVersions()).hasSize(21);
        assertThat(cluster.getRules(GetRules.newBuilder()).rules()).hasSize(40);
    }

    @Test
    void emptyCatalogKeepsRecordedRetentionAndMembers() {
        call(CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId("intake-1").setDraining(true)));
        Member removed = TestCluster.createMember("rule-1", NodeRole.RULE, 0);
        cluster.clusterFile.addMembers(removed).setRetentionMillis(5_000);
        call(CatalogRequest.newBuilder().setAddMember(removed));
        cluster.start("rule-1");
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        call(CatalogRequest.newBuilder().setRemoveMember("rule-1"));
        call(CatalogRequest.newBuilder()
                .setReplaceMember(Member.newBuilder().setId("intake-2").setAddress("new:7000")));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        lostTopology = pinTopology();

        loseCatalog(List.of("intake-2"));

        assertThat(pinTopology().getRetentionMillis()).isEqualTo(lostTopology.getRetentionMillis());
        assertHasLostTopology();
    }

    @Test
    void emptyCatalogWaitsForSurvivorsBehindAMajorityOfEmptyDisks() {
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        cluster.clusterFile.clearMembers().addAllMembers(lostTopology.getMembersList());
        loseCatalog(List.of("intake-0"));
        cluster.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(cluster.replicaById.get("catalog-0").getUnreadyReason()).contains("[intake-0]");

        cluster.start("intake-0");

        assertHasLostTopology();
        assertThat(importRule()).isEqualTo(RECOVERED_VERSION);
    }

    @Test
    void lateSurvivorStopsTheCatalogUntilARecoveryIncludesIt() {
        overrideSurveyWithoutSurvivor();
        call(CatalogRequest.newBuilder().setCreateToken(NEW_GRANT));
        call(CatalogRequest.newBuilder().setRevokeToken("admin"));

        cluster.start("intake-0");
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        cluster.nodeById.get("intake-0").crash();

        CompletableFuture<Pin> pin = cluster.startPin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(pin).isNotDone();
        assertThat(cluster.replicaById.get("catalog-1").getUnreadyReason()).contains("recovered without [intake-0]");

        cluster.log.trustedIds = List.of();
        loseCatalog(List.of());

        // Each history has revoked one of the cluster file's tokens.
        assertThat(pinTopology().getTokensList()).containsExactly(NEW_GRANT);
        assertThat(pinTopology().getGroupsList()).isEqualTo(lostTopology.getGroupsList());
        assertThat(pinTopology().getLineage().getVersionFloor()).isEqualTo(RECOVERED_VERSION - 1);
    }

    /** Neither history's operator token is left, so those of the newer one are added. */
    @Test
    void repeatedRecoveryKeepsTheSurvivorsOtherTokensWhenItsOperatorsAreRevoked() {
        call(CatalogRequest.newBuilder().setCreateToken(BELT_GRANT));
        overrideSurveyWithoutSurvivor();
        call(CatalogRequest.newBuilder().setCreateToken(NEW_GRANT));
        call(CatalogRequest.newBuilder().setRevokeToken("admin"));

        repeatRecoveryAfterConflict("intake-0");

        assertThat(pinTopology().getTokensList()).containsExactly(BELT_GRANT, NEW_GRANT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryDropsTheOnlyOperatorIfARevokedOneCreatedIt(boolean isOverridden) {
        overrideSurveyWithoutSurvivor();
        cluster.setDefaultGrant(FILE_GRANT);
        call(createTokenRequest(NEW_GRANT));
        call(CatalogRequest.newBuilder().setRevokeToken("admin"));
        cluster.start("intake-0");
        cluster.log.trustedIds = isOverridden ? REPLICA_IDS : List.of();

        repeatRecovery(isOverridden);

        assertThat(pinTopology().getTokensList()).map(TokenGrant::getName).containsExactly("recovery:catalog-0");
    }

    @Test
    void restoreThatLacksAFloorIsRefusedAtItsFirstPage() throws IOException {
        cluster.witnessStoreById.clear();
        loseCatalog(List.of());
        backup = BackupPage.parseFrom(backup).toBuilder()
                .setIsLast(false)
                .build()
                .toByteString();

        cluster.assertRefused(
                createRestore(RestoreOptions.newBuilder()).build(), ErrorCode.CONFIRMATION_REQUIRED, "--version-floor");

        assertThat(cluster.upsert("ban")).isEqualTo(1);
    }

    /** The only survivor knows the backup's epoch and the versions of its first page, but not its last version. */
    @Test
    void restoreWhoseLastVersionNeedsAFloorIsRefusedAtItsFirstPage() throws IOException {
        startAllMembers();
        cluster.nodeById.get("intake-0").crash();
        cluster.upsert("unrecorded");
        BackupPage fullBackup = BackupPage.parseFrom(readBackup());
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        loseCatalog(List.of());
        backup = fullBackup.toBuilder()
                .removeVersions(2)
                .setIsLast(false)
                .build()
                .toByteString();
        BackupSummary.Builder summary = BackupSummary.newBuilder();
        BackupSummaries.addPage(summary, fullBackup);

        cluster.assertRefused(
                createRestore(RestoreOptions.newBuilder().setSummary(summary)).build(),
                ErrorCode.CONFIRMATION_REQUIRED,
                "--version-floor");

        cluster.callSuccessfully(
                TestCluster.editOptions(TestCluster.createUpsert("ban"), options -> options.setBaseVersion(0)));
    }

    @Test
    void secondRecoverySkipsTheUnrecordedVersionAfterTheFirst() {
        startAllMembers();
        backup = readBackup();
        loseCatalog(List.of());
        call(createRestore(RestoreOptions.newBuilder()));
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        cluster.nodeById.get("intake-0").crash();
        long lostVersion = cluster.upsert("unrecorded");
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));

        loseCatalog(List.of());
        call(createRestore(RestoreOptions.newBuilder()));

        assertThat(cluster.upsert("next")).isGreaterThan(lostVersion);
    }

    @Test
    void revocationThatOnlyASilentNodeRecordedSurvivesTheOverride() {
        overrideSurveyWithoutSurvivor();
        List<TokenGrant> grants = pinTopology().getTokensList();

        KnownIssue.expectFailure(
                "tokens after the override",
                () -> assertThat(grants).as("tokens after the override").doesNotContain(FILE_GRANT));
    }

    @Test
    void repeatedRecoveryKeepsTokensThatAValidOperatorCreatedMeanwhile() {
        cluster.clusterFile.clearMembers().addAllMembers(lostTopology.getMembersList());
        recordOnlyOn("intake-0", BELT_GRANT);
        loseCatalog(List.of("intake-0"));
        call(CatalogRequest.newBuilder().setCreateToken(NEW_GRANT));

        repeatRecoveryAfterConflict("intake-0");

        assertThat(pinTopology().getTokensList()).containsExactly(TestCluster.ADMIN, BELT_GRANT, NEW_GRANT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryDropsTokensThatARevokedOperatorMayHaveCreated(boolean isRevokedAgain) {
        overrideSurveyWithoutSurvivor();
        call(CatalogRequest.newBuilder().setCreateToken(NEW_GRANT));
        if (isRevokedAgain) {
            call(CatalogRequest.newBuilder().setRevokeToken("first"));
        }

        repeatRecoveryAfterConflict("intake-0");

        assertThat(pinTopology().getTokensList()).containsExactly(TestCluster.ADMIN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryDropsAFileTokenThatRelease020Revoked(boolean isRevokedAgain) throws IOException {
        overrideSurveyWithoutSurvivor();
        clearRevokedTokenIds("intake-0");
        call(CatalogRequest.newBuilder().setCreateToken(NEW_GRANT));
        if (isRevokedAgain) {
            call(CatalogRequest.newBuilder().setRevokeToken("first"));
        }

        repeatRecoveryAfterConflict("intake-0");

        assertThat(pinTopology().getTokensList()).containsExactly(TestCluster.ADMIN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryDropsARecordedTokenThatRelease020Revoked(boolean isOverridden) throws IOException {
        call(CatalogRequest.newBuilder().setCreateToken(BELT_GRANT));
        recoverWithoutChanges(isOverridden, CatalogRequest.newBuilder().setRevokeToken("belt"));
        clearRevokedTokenIds("intake-0");
        call(CatalogRequest.newBuilder().setCreateToken(NEW_GRANT));

        repeatRecovery(isOverridden);

        assertThat(pinTopology().getTokensList()).containsExactly(TestCluster.ADMIN, NEW_GRANT);
    }

    @Test
    void restoreSupersedesTheVersionsThatASilentNodeMayKnow() {
        backup = readBackup();
        recoverWithoutChanges(false, TestCluster.createUpsert("later").toBuilder());

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(call(createRestore(RestoreOptions.newBuilder())).getVersion())
                    .isEqualTo(RECOVERED_VERSION);
        }

        assertThat(readHistory().getFirst().getComment()).contains("Nodes that were down");
    }

    @Test
    void overrideSupersedesTheVersionsThatASilentNodeMayKnow() {
        recoverWithoutChanges(true, TestCluster.createUpsert("later").toBuilder());

        awaitWorker(RECOVERED_VERSION);
        assertThat(readHistory().getFirst().getComment()).contains("Nodes that were down");
    }

    @Test
    void secondOverrideWithoutTheSameNodeUsesNoVersionAgain() {
        cluster.log.term = 20_000;
        recoverWithoutChanges(true);
        cluster.start("intake-0");
        cluster.upsert("kept");
        long lostVersion = cluster.pin("coordinator-0").ruleVersion() + 1;
        cluster.log.term *= 2;

        recoverWithoutChanges(true, TestCluster.createUpsert("later").toBuilder());

        assertThat(cluster.upsert("next")).isGreaterThan(lostVersion);
    }

    /** intake-1 first starts for the repeated recovery, so it has not noticed its conflict. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryTakesTheLatestRecordThatTheFirstOneMissed(boolean hasNoticedConflict) throws IOException {
        cluster.clusterFile.clearMembers().addAllMembers(lostTopology.getMembersList());
        WitnessRecord original = cluster.witnessStoreById.get("intake-0").readRecord();
        call(CatalogRequest.newBuilder().setCreateToken(NEW_GRANT));
        WitnessRecord withToken = cluster.witnessStoreById.get("intake-0").readRecord();
        call(CatalogRequest.newBuilder().setCreateToken(BELT_GRANT));
        call(CatalogRequest.newBuilder().setRevokeToken("new"));
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        for (Map.Entry<String, WitnessStore> store : cluster.witnessStoreById.entrySet()) {
            if (!store.getKey().equals("intake-1")) {
                store.getValue()
                        .writeRecord(hasNoticedConflict && !store.getKey().equals("intake-0") ? original : withToken);
            }
        }
        loseCatalog(List.of("intake-0", "intake-1"));

        repeatRecoveryAfterConflict("intake-0");

        assertThat(pinTopology().getTokensList()).containsExactly(TestCluster.ADMIN, BELT_GRANT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryKeepsTheMembersAndScorersThatChangedMeanwhile(boolean isOverridden) {
        Member removed = TestCluster.createMember("rule-1", NodeRole.RULE, 0);
        call(CatalogRequest.newBuilder().setAddMember(removed));
        cluster.clusterFile.clearMembers().addAllMembers(pinTopology().getMembersList());
        List.of("rule-1", "intake-4", "intake-5").forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        recordOnlyOn("intake-0", BELT_GRANT);
        cluster.log.trustedIds = isOverridden ? REPLICA_IDS : List.of();
        restartCluster(isOverridden ? disk : List.of(), List.of("intake-0"));
        cluster.scheduler.runFor(Duration.ofSeconds(15));
        call(CatalogRequest.newBuilder().setAddMember(TestCluster.createMember("intake-6", NodeRole.INTAKE, 2)));
        call(CatalogRequest.newBuilder().setRemoveMember("rule-1"));
        call(CatalogRequest.newBuilder()
                .setReplaceMember(Member.newBuilder().setId("rule-0").setAddress("new:7000")));
        call(CatalogRequest.newBuilder()
                .setActivateScorers(ActivateScorers.newBuilder().setDigest(7).addNames("risk")));
        ClusterState changed = pinTopology();
        cluster.clusterFile.clearMembers().addAllMembers(changed.getMembersList());
        cluster.nodeById.get("rule-1").crash();
        cluster.start("intake-6");
        cluster.start("intake-0");
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        restartCluster(isOverridden ? List.copyOf(cluster.log.commands) : List.of(), List.of());

        assertThat(pinTopology().getMembersList()).isEqualTo(changed.getMembersList());
        assertThat(pinTopology().getGroupsList()).isEqualTo(changed.getGroupsList());
        assertThat(pinTopology().getScorerDigest()).isEqualTo(7);
        assertThat(pinTopology().getTokensList()).containsExactly(TestCluster.ADMIN, BELT_GRANT);
    }

    /** An intake node refuses sweeps while it stores a station's scans under the id of another station's group. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryKeepsTheGroupIdOfEachHistorysAddedStation(boolean isOverridden) throws IOException {
        Member station = TestCluster.createMember("intake-6", NodeRole.INTAKE, 2);
        recoverWithoutChanges(isOverridden, CatalogRequest.newBuilder().setAddMember(station));
        Topology missed = new Topology(
                cluster.witnessStoreById.get("intake-0").readRecord().getTopology());
        cluster.addStation("intake-7");
        int expectedGroupId = new Topology(pinTopology()).findGroup("intake-7").getId();
        cluster.clusterFile.addMembers(station);

        repeatRecovery(isOverridden);

        Topology merged = new Topology(pinTopology());
        assertThat(merged.findGroup("intake-6")).isNotNull().isEqualTo(missed.findGroup("intake-6"));
        int groupId = merged.findGroup("intake-7").getId();
        KnownIssue.expectFailure(
                "group id of intake-7",
                () -> assertThat(groupId).as("group id of intake-7").isEqualTo(expectedGroupId));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryKeepsAGroupThatGrewMeanwhile(boolean isOverridden) {
        cluster.restartWithOneStation();
        recoverWithoutChanges(isOverridden, "coordinator-1", List.of(createTokenRequest(BELT_GRANT)));
        cluster.readyGroupIdsByNodeId.putAll(Map.of("intake-0", Set.of(0, 1), "intake-1", Set.of(0, 1)));
        cluster.addStation("intake-1");
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        ClusterState grown = cluster.pin("coordinator-0").topology().getState();
        assertThat(grown.getGroups(0).getReplicasList()).containsExactly("intake-0", "intake-1");
        cluster.readyGroupIdsByNodeId.clear();

        repeatRecovery(isOverridden);

        assertThat(pinTopology().getTokensList()).contains(BELT_GRANT);
        assertThat(pinTopology().getGroupsList()).isEqualTo(grown.getGroupsList());
        assertThat(pinTopology().getStartedGroupIdsList()).containsExactlyInAnyOrder(0, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryKeepsAWorkerThatTheClusterFileAdded(boolean hasOtherSurvivors) {
        Member added = TestCluster.createMember("rule-1", NodeRole.RULE, 0);
        cluster.clusterFile.clearMembers().addAllMembers(lostTopology.getMembersList());
        recordOnlyOn("intake-0", BELT_GRANT);
        cluster.clusterFile.addMembers(added);
        if (!hasOtherSurvivors) {
            cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        }
        cluster.log.trustedIds = REPLICA_IDS;
        loseCatalog(List.of("intake-0"));
        assertThat(pinTopology().getMembersList()).contains(added);

        repeatRecoveryAfterConflict("intake-0");

        assertThat(pinTopology().getTokensList()).contains(BELT_GRANT);
        assertThat(pinTopology().getMembersList()).contains(added);
    }

    /** Each history has taken another of the two workers out of service. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedRecoveryKeepsAWorkerInService(boolean isRemoved) {
        Member second = TestCluster.createMember("rule-1", NodeRole.RULE, 0);
        call(CatalogRequest.newBuilder().setAddMember(second));
        Function<String, CatalogRequest.Builder> createRequest = id -> isRemoved
                ? CatalogRequest.newBuilder().setRemoveMember(id)
                : CatalogRequest.newBuilder()
                        .setSetDraining(SetDraining.newBuilder().setNodeId(id).setDraining(true));
        recoverWithoutChanges(false, createRequest.apply("rule-1"));
        call(createRequest.apply("rule-0"));

        repeatRecovery(false);

        assertThat(pinTopology().getMembersList())
                .filteredOn(member -> member.getRole() == NodeRole.RULE && !member.getDraining())
                .containsExactly(second);
    }

    @Test
    void repeatedRecoveryKeepsACoordinator() {
        Member added = TestCluster.createMember("coordinator-2", NodeRole.COORDINATOR, 0);
        ClusterState.Builder missed = ClusterState.newBuilder().addMembers(added);
        ClusterState.Builder recovered = lostTopology.toBuilder()
                .addSubjectsChangedSinceRecovery(TopologyChanges.formatMemberSubject(added.getId()));

        TopologyMerger.mergeTopology(missed, Set.of(), recovered.build());

        assertThat(missed.getMembersList())
                .filteredOn(member -> member.getRole() == NodeRole.COORDINATOR)
                .map(Member::getId)
                .containsExactly("coordinator-0", "coordinator-1");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void repeatedRecoveryKeepsTheRemovalOfAScorerThatNoRuleUses(boolean isOverridden, boolean isUsed) {
        call(CatalogRequest.newBuilder()
                .setActivateScorers(ActivateScorers.newBuilder().setDigest(7).addAllNames(List.of("risk", "density"))));
        recoverWithoutChanges(
                isOverridden,
                CatalogRequest.newBuilder()
                        .setActivateScorers(
                                ActivateScorers.newBuilder().setDigest(8).addNames("risk")));
        if (isUsed) {
            Conditions conditions =
                    Conditions.builder().scorer("density").minScore(50).build();
            cluster.change(List.of(new Rule("dense", Action.BLOCK, "", conditions)), List.of());
        }

        repeatRecovery(isOverridden);

        assertThat(pinTopology().getScorerDigest()).isEqualTo(isUsed ? 7 : 8);
        assertThat(pinTopology().getScorerNamesList()).hasSize(isUsed ? 2 : 1);
    }

    @Test
    void nodeThatOutlivesItsCatalogAsksForARestart() {
        REPLICA_IDS.forEach(id -> cluster.nodeById.get(id).crash());
        cluster.log.commands.clear();

        REPLICA_IDS.forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(15));

        assertThat(cluster.subscriptionById.get("rule-0").getUnreadyReason()).contains("restart the node");
    }

    @Test
    void newClusterStartsWhileOneNodeIsDown() {
        cluster.witnessStoreById.clear();
        loseCatalog(List.of("intake-0"));
        cluster.scheduler.runFor(Duration.ofMinutes(2));
        String reason = cluster.replicaById.get("catalog-0").getUnreadyReason();

        KnownIssue.expectFailure("[intake-0]", () -> assertThat(reason).isNull());
    }

    @Test
    void newClusterStartsUnderTheOverrideWhileOneNodeIsDown() {
        cluster.witnessStoreById.clear();
        cluster.log.trustedIds = REPLICA_IDS;
        loseCatalog(List.of("intake-0"));
        cluster.scheduler.runFor(Duration.ofSeconds(15));
        assertThat(cluster.upsert("first")).isEqualTo(1);

        cluster.start("intake-0");
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(cluster.upsert("second")).isEqualTo(2);
        assertThat(cluster.topologyById.get("intake-0").getState()).isEqualTo(pinTopology());
    }

    @Test
    void catalogResumesWhenTheLateSurvivorIsEmptied() {
        overrideSurveyWithoutSurvivor();
        cluster.start("intake-0");
        cluster.runUntil(() -> cluster.replicaById.get("catalog-1").getUnreadyReason() != null);

        cluster.witnessStoreById.remove("intake-0");
        cluster.restart("intake-0");

        assertThat(importRule()).isEqualTo(1);
    }

    @Test
    void lateSurvivorThatKnowsNoMoreJoins() throws IOException {
        loseCatalog(List.of("intake-0"));
        importRule();

        cluster.start("intake-0");
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(cluster.witnessStoreById.get("intake-0").readRecord().getTopology())
                .isEqualTo(pinTopology());
    }

    @Test
    void disksWithoutARecordPermitOnlyARestoreThatReplacesTokens() throws IOException {
        loseCatalogAndRecords();
        // The restriction outlasts a second loss.
        loseCatalog(List.of());
        cluster.assertRefused(
                createRestore(RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(NEW_GRANT))
                        .build(),
                ErrorCode.UNAUTHENTICATED,
                "revoked");
        assertThatThrownBy(() ->
                        cluster.clientById.get("coordinator-0").getTokenLease().isTokenKnown(FILE_GRANT.getTokenHash()))
                .hasMessageContaining("catalog/recovery.token in the data directory of catalog-0");
        cluster.setDefaultGrant(pinTopology().getTokens(0));

        assertThat(pinTopology().getTokensList())
                .flatMap(TokenGrant::getRolesList)
                .containsOnly(TokenRole.MONITOR);
        assertThat(pinTopology().getRetentionMillis())
                .isGreaterThan(Duration.ofDays(365).toMillis());
        cluster.assertRefused(TestCluster.createUpsert("imported"), ErrorCode.PERMISSION_DENIED, "--version-floor");
        cluster.assertRefused(
                createRestore(RestoreOptions.newBuilder()).build(), ErrorCode.CONFIRMATION_REQUIRED, "--version-floor");

        call(createRestore(RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(NEW_GRANT)));

        assertThat(pinTopology().getTokensList()).containsExactly(NEW_GRANT);
        assertThat(pinTopology().getRetentionMillis()).isEqualTo(lostTopology.getRetentionMillis());
        assertThat(pinTopology().getGroupsList()).isEqualTo(lostTopology.getGroupsList());
        assertThat(pinTopology().getLineage().getAwaitsRestore()).isFalse();
    }

    @Test
    void overrideAcceptsTheClusterFileDespiteDisksWithoutARecord() throws IOException {
        loseCatalogAndRecords();

        cluster.log.trustedIds = REPLICA_IDS;
        loseCatalog(List.of());

        assertThat(importRule()).isEqualTo(1);
        assertThat(pinTopology().getRetentionMillis()).isEqualTo(5_000);
    }

    @Test
    void restoreGivesEachStationThatTheBackupLacksItsOwnGroup() throws IOException {
        call(CatalogRequest.newBuilder().setAddMember(TestCluster.createMember("intake-6", NodeRole.INTAKE, 2)));
        lostTopology = pinTopology();
        loseCatalogAndRecords();
        cluster.setDefaultGrant(pinTopology().getTokens(0));

        call(createRestore(RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(NEW_GRANT)));

        assertThat(pinTopology().getGroupsList()).hasSize(4).isEqualTo(lostTopology.getGroupsList());
    }

    @Test
    void workerKeepsTheActiveVersionAcrossSkippedNumbers() {
        startAllMembers();
        backup = readBackup();
        loseCatalog(List.of());
        call(createRestore(RestoreOptions.newBuilder()));
        awaitWorker(2);
        Pin pin = cluster.pin("coordinator-0");

        cluster.upsert("next");

        RuleSubscription worker = cluster.workerById.get("rule-0");
        assertThat(worker.findMatcher(2, pin.contentHash())).isNotNull();
        assertThat(worker.getEarlierVersions()).containsExactly(2L);
    }

    private void repeatRecoveryAfterConflict(String lateNodeId) {
        cluster.start(lateNodeId);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        cluster.log.trustedIds = List.of();
        loseCatalog(List.of());
    }

    private void recoverWithoutChanges(boolean isOverridden, CatalogRequest.Builder... changes) {
        recoverWithoutChanges(isOverridden, "intake-0", List.of(changes));
    }

    /** Recovers on an old or empty log, while the only node that has recorded {@code changes} is down. */
    private void recoverWithoutChanges(boolean isOverridden, String silentId, List<CatalogRequest.Builder> changes) {
        startAllMembers();
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        Map<String, WitnessStore> oldStoreById = new HashMap<>();
        cluster.witnessStoreById.forEach((id, store) -> oldStoreById.put(id, copyStore(store)));
        changes.forEach(this::call);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        oldStoreById.remove(silentId);
        cluster.witnessStoreById.putAll(oldStoreById);
        cluster.log.trustedIds = isOverridden ? REPLICA_IDS : List.of();
        restartCluster(isOverridden ? disk : List.of(), List.of(silentId));
    }

    private static WitnessStore copyStore(WitnessStore store) {
        try {
            WitnessStore copy = new WitnessStore.InMemory();
            copy.writeRecord(store.readRecord());
            return copy;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Restarts every node, with the catalog's current log or an empty one. */
    private void repeatRecovery(boolean isOverridden) {
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        restartCluster(isOverridden ? List.copyOf(cluster.log.commands) : List.of(), List.of());
    }

    /** The cluster file lacks the added members, so they have not run before. */
    private void startAllMembers() {
        List<Member> members = pinTopology().getMembersList();
        cluster.clusterFile.clearMembers().addAllMembers(members);
        members.stream()
                .map(Member::getId)
                .filter(id -> !cluster.nodeById.containsKey(id))
                .forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
    }

    /** Release 0.2.0 kept no list of revocations. */
    private void clearRevokedTokenIds(String nodeId) throws IOException {
        WitnessStore store = cluster.witnessStoreById.get(nodeId);
        WitnessRecord.Builder record = store.readRecord().toBuilder();
        record.getTopologyBuilder().clearRevokedTokenIds();
        store.writeRecord(record.build());
    }

    private static CatalogRequest.Builder createTokenRequest(TokenGrant grant) {
        return CatalogRequest.newBuilder().setCreateToken(grant);
    }

    /** Creates a token, and stops every node. */
    private void recordOnlyOn(String nodeId, TokenGrant grant) {
        cluster.nodeById.forEach((id, node) -> {
            if (!id.equals(nodeId) && !id.equals("coordinator-0") && !REPLICA_IDS.contains(id)) {
                node.crash();
            }
        });
        call(CatalogRequest.newBuilder().setCreateToken(grant));
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        cluster.witnessStoreById.remove("coordinator-0");
    }

    /** Only intake-0 keeps its disk, and it is down. */
    private void overrideSurveyWithoutSurvivor() {
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        cluster.clusterFile.clearMembers().addAllMembers(lostTopology.getMembersList());
        cluster.log.trustedIds = REPLICA_IDS;
        loseCatalog(List.of("intake-0"));
        cluster.scheduler.runFor(Duration.ofSeconds(15));
    }

    /** The disk of intake-0 is as release 0.1.0 left it, and the cluster file has a shorter retention. */
    private void loseCatalogAndRecords() throws IOException {
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        cluster.witnessStoreById
                .get("intake-0")
                .writeRecord(
                        WitnessRecord.newBuilder().setHasUnrecordedHistory(true).build());
        cluster.clusterFile
                .clearMembers()
                .addAllMembers(lostTopology.getMembersList())
                .setRetentionMillis(5_000);
        loseCatalog(List.of());
    }

    private long importRule() {
        return cluster.callSuccessfully(TestCluster.editOptions(
                        TestCluster.createUpsert("imported"), options -> options.setBaseVersion(0)))
                .getVersion();
    }

    private void assertRecovered() {
        awaitWorker(RECOVERED_VERSION);
        assertHasLostTopology();
        assertThat(cluster.getRules(GetRules.newBuilder()).rules())
                .map(Rule::id)
                .containsExactly("ivory");
        cluster.assertRefused(
                CatalogRequest.newBuilder()
                        .setGetRules(GetRules.newBuilder().setVersion(2))
                        .build(),
                ErrorCode.INVALID_ARGUMENT,
                "version=2 was lost");
        awaitWorker(cluster.upsert("next"));
        assertThat(listVersions()).containsExactly(RECOVERED_VERSION + 1, RECOVERED_VERSION, 1L);
    }

    private void assertHasLostTopology() {
        ClusterState topology = pinTopology();
        assertThat(topology.getEpoch()).isGreaterThan(lostTopology.getEpoch());
        assertThat(topology.getMembersList()).isEqualTo(lostTopology.getMembersList());
        assertThat(topology.getGroupsList()).hasSize(3).isEqualTo(lostTopology.getGroupsList());
        assertThat(topology.getTokensList()).containsExactly(TestCluster.ADMIN);
    }

    private void awaitWorker(long expectedVersion) {
        Pin pin = cluster.pin("coordinator-1");
        assertThat(pin.ruleVersion()).isEqualTo(expectedVersion);
        cluster.runUntil(
                () -> cluster.workerById.get("rule-0").findMatcher(expectedVersion, pin.contentHash()) != null);
    }

    /** Restarts the cluster on an empty log, apart from {@code deadIds}. */
    private void loseCatalog(List<String> deadIds) {
        restartCluster(List.of(), deadIds);
    }

    private void restartCluster(List<ByteString> disk, List<String> deadIds) {
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        cluster.log.commands.clear();
        cluster.log.commands.addAll(disk);
        cluster.clusterFile.getMembersList().stream()
                .map(Member::getId)
                .filter(id -> !deadIds.contains(id))
                .forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(15));
    }

    private List<Long> listVersions() {
        return readHistory().stream().map(VersionInfo::getVersion).toList();
    }

    private List<VersionInfo> readHistory() {
        return call(CatalogRequest.newBuilder().setGetHistory(GetHistory.getDefaultInstance()))
                .getHistory()
                .getVersionsList();
    }

    private ClusterState pinTopology() {
        return cluster.pin("coordinator-1").topology().getState();
    }

    private ByteString readBackup() {
        return call(CatalogRequest.newBuilder().setGetBackupPage(GetBackupPage.getDefaultInstance()))
                .getPayload();
    }

    /** The first release wrote it, after two stations had been added. */
    private static ByteString readFormat1Backup() throws IOException {
        try (InputStream input = CatalogRecoveryTest.class.getResourceAsStream("format-1.backup")) {
            return BackupPage.parseDelimitedFrom(input).toByteString();
        }
    }

    private CatalogRequest.Builder createRestore(RestoreOptions.Builder options) {
        return CatalogRequest.newBuilder().setRestoreBackupPage(options).setPayload(backup);
    }

    private CatalogResponse call(CatalogRequest.Builder request) {
        return cluster.callSuccessfully(request.build());
    }
}
