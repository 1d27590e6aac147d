package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.catalog.backup.BackupSummaries;
import io.shunt.catalog.backup.Backups;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.catalog.recovery.Lineages;
import io.shunt.catalog.witness.WitnessStore;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.Pin;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.BackupPage;
import io.shunt.protocol.wire.BackupSummary;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.GetDelta;
import io.shunt.protocol.wire.GetHistory;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RecoveryResult;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.protocol.wire.SetStationClosed;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.VersionDelta;
import io.shunt.protocol.wire.VersionInfo;
import io.shunt.protocol.wire.WitnessRecord;
import io.shunt.rules.DeltaIndex;
import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        importRule();

        Cancellable delay = cluster.network.hold((sender, _, _) -> sender.equals("catalog-1"));
        cluster.log.generationByNodeId.remove("catalog-1");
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
        cluster.getLog(1).setApplyLimit(0);
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.topologyById.get("catalog-1").getState()).isEqualTo(recovered);
    }

    @Test
    void disksFromBeforeARestoreServeOnlyAfterAForcedRecovery() {
        List<ByteString> earlierDisk = List.copyOf(cluster.log.commands.subList(0, backupCommandCount));
        loseCatalog(List.of());
        call(createRestore(RestoreOptions.newBuilder()));

        cluster.restartOnLog(earlierDisk, List.of());
        assertThat(cluster.replicaById.values())
                .map(CatalogReplica::getUnreadyReason)
                .allMatch(reason -> reason.contains("earlier catalog generation"));
        assertThat(cluster.await(cluster.startRecovery("catalog-0", null))
                        .getFailure()
                        .getMessage())
                .contains("--force");

        cluster.forceRecovery(NEW_GRANT);
        cluster.nodeById.keySet().forEach(cluster::restart);
        assertThat(pinTopology().getGroupsList()).isEqualTo(lostTopology.getGroupsList());
        assertThat(pinTopology().getTokensList()).containsExactly(NEW_GRANT);
        assertThat(cluster.pin("coordinator-0").ruleVersion()).isGreaterThan(RECOVERED_VERSION);
    }

    @Test
    void eachFirstStartGeneratesAnotherAdminToken() {
        cluster.clusterFile.clearTokens();
        for (int count = 0; count < 2; count++) {
            cluster.witnessStoreById.clear();
            loseCatalog(List.of());
            assertThat(pinTopology().getTokensList())
                    .map(TokenGrant::getTokenHash)
                    .containsExactly(Tokens.hashToken(cluster.log.firstTokens.getLast()));
        }
        assertThat(cluster.log.firstTokens).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void revocationSurvivesTheLossOfTheCatalogOverDisksWithoutARecord() throws IOException {
        loseCatalogAndRecords();
        List<ByteString> hashes = pinTopology().getTokensList().stream()
                .map(TokenGrant::getTokenHash)
                .toList();

        assertThat(hashes).containsExactly(Tokens.hashToken(cluster.log.firstTokens.getLast()));
    }

    @Test
    void changeBeforeTheRestoreDoesNotBecomeTheWholeCatalog() {
        loseCatalog(List.of());

        cluster.assertRefused(TestCluster.createUpsert("early"), ErrorCode.NO_RULE_VERSION, "restore a backup");

        call(createRestore(RestoreOptions.newBuilder()));
        assertRecovered();
    }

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

        assertThat(listVersions()).isEqualTo(List.of(RECOVERED_VERSION, 1L));
        assertThat(cluster.upsert("next")).isEqualTo(2_004);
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

        long startMillis = cluster.getLoop("catalog-0").wallTimeMillis();
        assertThat(call(createRestore(options.setVersionFloor(2))).getVersion())
                .isBetween(startMillis + 1, cluster.getLoop("catalog-0").wallTimeMillis() + 1)
                .isEqualTo(pinTopology().getLineage().getVersionFloor() + 1);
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
        assertThat(pinTopology().getLineage().getStationsLostAtMillis()).isPositive();
    }

    @Test
    void backupAfterTheHighestFloorCanBeRestoredWithoutSurvivors() {
        long floor = 10_000_000_000_000L;
        for (int count = 0; count < 2; count++) {
            cluster.witnessStoreById.clear();
            loseCatalog(List.of());
            floor = call(createRestore(
                            RestoreOptions.newBuilder().setVersionFloor(floor).setNewToken(TestCluster.ADMIN)))
                    .getVersion();
            backup = readBackup();
        }

        assertThat(listVersions()).containsExactly(10_000_000_001_001L, 1L);
    }

    @Test
    void recallTakesLostVersionsToHaveClearedEveryScan() {
        loseCatalog(List.of());
        call(createRestore(RestoreOptions.newBuilder()));
        long nextVersion = cluster.upsert("next");

        assertThat(findMildestIvoryVerdict(1, nextVersion)).isEqualTo(Verdict.CLEAR);
        assertThat(findMildestIvoryVerdict(RECOVERED_VERSION, nextVersion)).isEqualTo(Verdict.BLOCK);
    }

    @Test
    void recallTakesTheNumbersThatALosslessRecoverySkipsForNoVersions() {
        RecoveryResult result = cluster.await(cluster.startRecovery("catalog-0", null));
        assertThat(result.getFailure().getMessage()).isEmpty();
        cluster.scheduler.runFor(Duration.ofSeconds(15));
        long nextVersion = cluster.upsert("next");

        assertThat(nextVersion).isGreaterThan(1_000);
        assertThat(findMildestIvoryVerdict(1, nextVersion)).isEqualTo(Verdict.BLOCK);
    }

    private Verdict findMildestIvoryVerdict(long fromVersion, long toVersion) {
        ByteString delta = call(CatalogRequest.newBuilder()
                        .setGetDelta(GetDelta.newBuilder()
                                .setFromVersion(fromVersion)
                                .setToVersion(toVersion)
                                .setMaxBytes(1 << 20)))
                .getPayload();
        ScanFields scan = ScanCodec.locateFields(ScanCodec.encode(Scan.builder("intake-0", "1", Instant.EPOCH, "P")
                .description("ivory")
                .build()));
        List<DeltaIndex.Form> forms = DeltaIndex.compile(
                        CatalogCodec.parse(VersionDelta.parser(), delta), List.of("risk"), Long.MAX_VALUE, () -> {})
                .findForms(scan, new int[1], StepCounter.UNLIMITED);
        return new DeltaIndex.CountedMatch(new RuleMatcher.Match(Verdict.BLOCK, List.of("ivory"), List.of(), false), 1)
                .findMildestVerdict(forms, toVersion, fromVersion, toVersion);
    }

    /** With one floor above the clock, the clone and the original continue with the same numbers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsTheBackupOfACloneOnlyIfItsVersionsFollowThisCatalogs(boolean hasUsedTheirNumbers) {
        TestCluster clone = new TestCluster(1, 0, 99);
        RestoreOptions.Builder options = RestoreOptions.newBuilder().setNewToken(TestCluster.ADMIN);
        clone.callSuccessfully(
                createRestore(options.setVersionFloor(2_000_000_000_000L)).build());
        long cloneVersion = clone.upsert("clone");
        if (hasUsedTheirNumbers) {
            loseCatalog(List.of());
            assertThat(call(createRestore(options)).getVersion()).isEqualTo(cloneVersion - 1);
        }
        backup = clone.callSuccessfully(CatalogRequest.newBuilder()
                        .setGetBackupPage(GetBackupPage.getDefaultInstance())
                        .build())
                .getPayload();
        loseCatalog(List.of());

        CatalogResponse response = cluster.call(
                createRestore(options.setVersionFloor(cloneVersion)).build());

        assertThat(response.getFailure().getMessage())
                .matches(hasUsedTheirNumbers ? ".*has used version=2000000001001 for other rules.*" : "");
    }

    @Test
    void catalogThatWasForcedWithoutRecordsStartsANewHistoryOnlyWithBaseVersionZero() {
        cluster.witnessStoreById.clear();
        loseCatalog(List.of("intake-0"));
        cluster.forceRecovery(TestCluster.ADMIN);

        cluster.assertRefused(TestCluster.createUpsert("own"), ErrorCode.NO_RULE_VERSION, "--base-version 0");

        call(createRestore(RestoreOptions.newBuilder()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreAfterTheLossOfEveryDiskReportsTheLostScansAndKeepsTheSettings(boolean isRepeated) {
        call(ProposalFixture.createSetting("retention_s", "86400").toBuilder());
        call(ProposalFixture.createSetting("repair_after_s", "7").toBuilder());
        cluster.readyGroupIdsByNodeId.putAll(
                Map.of("intake-0", Set.of(0), "intake-1", Set.of(0), "intake-2", Set.of(0)));
        cluster.runUntil(() -> cluster.topologyById.get("rule-0").getState().getStartedGroupIdsCount() > 0);
        backup = readBackup();
        cluster.witnessStoreById.clear();
        loseCatalog(List.of());
        if (isRepeated) {
            loseCatalog(List.of());
        }

        call(createRestore(RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(NEW_GRANT)));

        assertThat(ClusterSetting.formatValues(pinTopology()))
                .containsEntry("retention_s", "86400")
                .containsEntry("repair_after_s", "7");
        assertThat(pinTopology().getLineage().getStationsLostAtMillis()).isPositive();
    }

    @Test
    void restoreWithAFloorKeepsTheStationsOfTheWitnesses() {
        call(CatalogRequest.newBuilder()
                .setSetStationClosed(
                        SetStationClosed.newBuilder().setStation("intake-1").setClosed(true)));
        backup = readBackup();
        call(CatalogRequest.newBuilder()
                .setSetStationClosed(SetStationClosed.newBuilder().setStation("intake-1")));
        loseCatalog(List.of());

        call(createRestore(RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(NEW_GRANT)));

        assertThat(pinTopology().getClosedStationsList()).isEmpty();
        assertThat(pinTopology().getLineage().getStationsLostAtMillis()).isZero();
    }

    @Test
    void secondForcedRecoveryDoesNotDescendFromABackupThatItNeverHad() {
        ClusterState.Builder recovered =
                ClusterState.newBuilder().setCatalogId(7).setEpoch(VirtualScheduler.START_EPOCH_MILLIS);
        Lineages.continueLineage(recovered, recovered.build(), 0, 0);

        assertThat(recovered.getLineage().getHighestEpoch()).isGreaterThan(lostTopology.getEpoch());
        assertThat(Lineages.descendsFrom(recovered.build(), lostTopology)).isFalse();
    }

    /** Each round restores any earlier backup, with or without a floor. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void acceptsEveryBackupOfItsOwn(long seed) {
        var random = new SplittableRandom(seed);
        List<ByteString> backups = new ArrayList<>(List.of(backup));
        long version = 2;
        for (int round = 0; round < 6; round++) {
            loseCatalog(List.of());
            backup = backups.get(random.nextInt(backups.size()));
            RestoreOptions.Builder options = RestoreOptions.newBuilder();
            if (random.nextBoolean()) {
                options.setVersionFloor(version + 5_000).setNewToken(TestCluster.ADMIN);
            }

            call(createRestore(options));

            version = cluster.upsert("rule-" + round);
            backups.add(readBackup());
        }
        assertThat(listVersions()).first().isEqualTo(version);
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

    /** Release 0.4.0 wrote it: 20 versions that each add two rules. */
    @Test
    void restoresBackupOfFormat4() throws IOException {
        try (InputStream input = getClass().getResourceAsStream("format-4.backup")) {
            backup =
                    Backups.removeChecksum(BackupPage.parseDelimitedFrom(input)).toByteString();
        }
        cluster.witnessStoreById.clear();
        loseCatalog(List.of());

        call(createRestore(RestoreOptions.newBuilder().setVersionFloor(20).setNewToken(TestCluster.ADMIN)));

        assertThat(cluster.getRules(GetRules.newBuilder().setVersion(1)).rules())
                .hasSize(2);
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
    void emptyCatalogNeedsAForcedRecoveryIfMostWitnessesAreEmptyToo() {
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        cluster.clusterFile.clearMembers().addAllMembers(lostTopology.getMembersList());
        loseCatalog(List.of("intake-0"));
        cluster.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(cluster.replicaById.get("catalog-0").getUnreadyReason()).contains("[intake-0]");

        cluster.start("intake-0");
        cluster.scheduler.runFor(Duration.ofMinutes(2));
        assertThat(cluster.replicaById.get("catalog-0").getUnreadyReason()).contains("--force");

        cluster.forceRecovery(TestCluster.ADMIN);
        assertHasLostTopology();
        assertThat(pinTopology().getIsRetentionUnconfirmed()).isTrue();
        assertThat(importRule()).isGreaterThan(RECOVERED_VERSION);
    }

    /** Those records may be on old disks, and the silent intake node may know of an increase. */
    @Test
    void forcedRecoveryLeavesTheRetentionUnconfirmedDespiteAMajorityOfRecords() {
        loseCatalog(List.of("intake-0"));

        cluster.forceRecovery(NEW_GRANT);

        assertThat(pinTopology().getIsRetentionUnconfirmed()).isTrue();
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

    /** The witnesses know the backup's epoch and the versions of its first page, but not its last version. */
    @Test
    void restoreWhoseLastVersionNeedsAFloorIsRefusedAtItsFirstPage() throws IOException {
        startAllMembers();
        WitnessRecord oldRecord = cluster.witnessStoreById.get("intake-0").readRecord();
        cluster.upsert("unrecorded");
        BackupPage fullBackup = BackupPage.parseFrom(readBackup());
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        for (WitnessStore store : cluster.witnessStoreById.values()) {
            store.writeRecord(oldRecord);
        }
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
    void restoreAfterAForcedRecoverySupersedesTheUnrecordedVersions() {
        startAllMembers();
        backup = readBackup();
        cluster.nodeById.get("intake-0").crash();
        long lostVersion = cluster.upsert("unrecorded");
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        loseCatalog(List.of());
        assertThat(cluster.replicaById.get("catalog-0").getUnreadyReason()).contains("--force");

        cluster.forceRecovery(NEW_GRANT);

        assertThat(call(createRestore(RestoreOptions.newBuilder())).getVersion())
                .isGreaterThan(lostVersion);
    }

    @Test
    void revocationThatOnlyASilentNodeRecordedSurvivesAForcedRecovery() {
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        loseCatalog(List.of("intake-0"));

        cluster.forceRecovery(NEW_GRANT);

        assertThat(pinTopology().getTokensList()).containsExactly(NEW_GRANT);
        assertThat(importRule()).isGreaterThan(2);
        cluster.start("intake-0");
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(cluster.topologyById.get("intake-0").getState()).isEqualTo(pinTopology());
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

    /** The nodes with that station's scans may be down, and then no replica can notice that the catalog lacks it. */
    @Test
    void restoreOverDisksWithoutARecordRefusesEarlierSweepsBecauseAStationMayHaveFollowedTheBackup()
            throws IOException {
        loseCatalogAndRecords();
        cluster.setDefaultGrant(pinTopology().getTokens(0));

        call(createRestore(RestoreOptions.newBuilder().setVersionFloor(2).setNewToken(NEW_GRANT)));

        var topology = new Topology(pinTopology());
        long lostAtMillis = topology.getState().getLineage().getStationsLostAtMillis();
        assertThatThrownBy(() -> topology.checkStationsKnown(Instant.EPOCH, lostAtMillis))
                .hasMessageContaining("accept-loss");
        assertThat(topology.getState().getIsRetentionUnconfirmed()).isTrue();
    }

    @Test
    void forcedRecoveryAcceptsTheClusterFileDespiteDisksWithoutARecord() throws IOException {
        loseCatalogAndRecords();

        cluster.forceRecovery(NEW_GRANT);

        assertThat(importRule()).isGreaterThan(2);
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
        cluster.restartOnLog(List.of(), deadIds);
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
